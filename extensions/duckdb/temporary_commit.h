// Finds the errors of the temporary tables' commit, which follows that of a pool, in advance.
#pragma once

#include "duckdb/transaction/transaction.hpp"

namespace duckdb::deedstore {

// Throws if DuckDB may reject the commit of `temporary`, the transaction of the temporary tables.
// It changes nothing. ReportCommit covers the errors that it cannot predict.
void CheckTemporaryCommit(Transaction& temporary);

}  // namespace duckdb::deedstore
