// Finds the errors of the temporary tables' commit, which follows that of a pool, in advance.
#pragma once

#include "duckdb/transaction/transaction.hpp"

namespace duckdb::deedstore {

// Throws if DuckDB would reject the commit of `temporary`, the transaction of the temporary tables.
// That transaction can still be rolled back, but must run no further statement.
void PrepareTemporaryCommit(Transaction& temporary);

}  // namespace duckdb::deedstore
