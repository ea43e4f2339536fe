// Refuses DuckDB's appenders outside BEGIN and COMMIT, where each flush would be a commit. An
// appender repeats a failed flush when it is destroyed, and the ingest of ADBC, which uses one,
// ignores the error of its last flush.
#pragma once

#include <memory>

#include "duckdb/execution/physical_operator.hpp"
#include "duckdb/parser/parsed_data/create_table_info.hpp"

namespace duckdb::deedstore {

// Returns true while the connection runs the INSERT statement of a table's appender.
bool IsAppenderFlush(ClientContext& context);

// Throws in autocommit mode if `input` reads the rows of any kind of appender.
void CheckAppenderInput(ClientContext& context, const PhysicalOperator& input);

bool IsShell(ClientContext& context);
[[noreturn]] void ThrowAutocommitImport();

// Throws if DuckDB's shell prepares a write in autocommit mode, which only `.import` does. That
// command then runs BEGIN and COMMIT itself, and discards the result of the COMMIT.
void CheckShellImport(ClientContext& context);

// Makes the creation of an appender fail in autocommit mode, the only failure that an ingest
// reports. DuckDB has no hook for it. But only an appender looks up a table outside a statement,
// and copies its defaults after that transaction has ended. So this gives one column an equivalent
// default whose copy then throws. `entry_lifetime` must expire with the transaction.
void AddAppenderGuard(ClientContext& context, CreateTableInfo& info,
                      const std::weak_ptr<void>& entry_lifetime);

// The same for a lookup beside an unread result, whose transaction outlasts the creation of the
// appender. Only an appender copies a copy of the default, so that second copy throws.
void AddAppenderGuardBesideResult(CreateTableInfo& info, std::weak_ptr<void> entry_lifetime);

}  // namespace duckdb::deedstore
