// Follows each connection, to correct two callers in DuckDB that mishandle a failed commit.
#pragma once

#include "duckdb/main/client_context.hpp"

namespace duckdb::deedstore {

// Covers the open connections of `instance` and all later ones.
//
// DuckDB's ADBC driver starts no new transaction after a failed commit, so each later statement
// would commit on its own. Such a connection gets an aborted transaction, which ROLLBACK ends.
void RegisterConnectionStates(DatabaseInstance& instance);

// The `update` and `delete` of a relation ignore the error of their statement. They report only
// that of an earlier binding, so this throws if the binder runs for one of them in autocommit mode.
void CheckRelationWrite(ClientContext& context);

}  // namespace duckdb::deedstore
