#pragma once

#include "duckdb/transaction/transaction_manager.hpp"
#include "extensions/duckdb/pool_catalog.h"

namespace duckdb::deedstore {

unique_ptr<TransactionManager> CreateTransactionManager(AttachedDatabase& database,
                                                        PoolCatalog& catalog);

}  // namespace duckdb::deedstore
