// Makes the result of COMMIT state the outcome of a transaction that has used a pool.
#pragma once

#include "duckdb/optimizer/optimizer_extension.hpp"
#include "duckdb/parser/parsed_data/transaction_info.hpp"
#include "duckdb/transaction/transaction.hpp"

namespace duckdb::deedstore {

// DuckDB's own operator commits within a pipeline, so an interrupt can fail the statement after its
// commit. It also reports success if it rolls back a failed transaction. This optimizer rule
// replaces it.
void ReplaceCommitOperator(OptimizerExtensionInput& input, unique_ptr<LogicalOperator>& plan);

// Replaces that operator in the later plans of the connection while the rule is disabled.
void ReplaceCommitWithoutOptimizer(ClientContext& context);

optional_ptr<AttachedDatabase> FindUsedPool(MetaTransaction& transaction);

// Returns true if the running statement, which must exist, is a transaction statement of `type`.
bool IsTransactionQuery(ClientContext& context, TransactionType type);

// Returns true while the connection runs a COMMIT statement. Without the optimizer, that has
// DuckDB's own operator.
bool IsRunningCommit(ClientContext& context, const Transaction& transaction);

}  // namespace duckdb::deedstore
