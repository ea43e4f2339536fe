// Follows each connection, to correct the callers in DuckDB that mishandle a failed commit.
#pragma once

#include "duckdb/main/client_context.hpp"

namespace duckdb::deedstore {

// Covers the open connections of `instance` and all later ones.
//
// DuckDB's ADBC driver starts no new transaction after a failed commit, so each later statement
// would commit on its own. Such a connection gets an aborted transaction, which ROLLBACK ends.
void RegisterConnectionStates(DatabaseInstance& instance);

// Makes a later error of the running statement state that the pool has committed. The commit of the
// temporary tables follows, and can fail while it fills an index or runs out of memory.
void ReportCommit(ClientContext& context);

// Python's `insert_into` and `create` discard the result of their statement, which has the error of
// its commit. If the running statement is a relation, this makes it throw that error at its end.
void ReportFailedCommit(ClientContext& context);

// Throws the error of a COMMIT of an aborted transaction. If that transaction replaces one that may
// have committed, the COMMIT is a repetition, and so the error includes that of the first one.
[[noreturn]] void ThrowFailedTransaction(ClientContext& context);

// Throws if the shell's `.import` creates its table in autocommit mode. CheckShellImport would
// refuse only its rows, and a repetition would take the header for a row of the existing table.
void CheckTableCreation(ClientContext& context);

// Returns true in autocommit mode from the end of a statement's planning to the end of its result.
bool HasUnreadAutocommitResult(ClientContext& context);

// The `update` and `delete` of a relation ignore the error of their statement. They report only
// that of an earlier binding, so this throws if the binder runs for one of them in autocommit mode.
void CheckRelationWrite(ClientContext& context);

}  // namespace duckdb::deedstore
