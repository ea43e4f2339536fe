#include "extensions/duckdb/commit_statement.h"

#include <utility>

#include "duckdb/execution/operator/helper/physical_transaction.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/prepared_statement_data.hpp"
#include "duckdb/optimizer/optimizer.hpp"
#include "duckdb/parser/parser.hpp"
#include "duckdb/parser/statement/transaction_statement.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "duckdb/planner/operator/logical_simple.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "extensions/duckdb/connection_state.h"
#include "extensions/duckdb/pool_catalog.h"

namespace duckdb::deedstore {
namespace {

class CommitOperator : public PhysicalTransaction {
 public:
  using PhysicalTransaction::PhysicalTransaction;

  SourceResultType GetData(ExecutionContext& context, DataChunk& chunk,
                           OperatorSourceInput& input) const override {
    TransactionContext& transaction = context.client.transaction;
    if (transaction.IsAutoCommit() || !FindUsedPool(transaction.ActiveTransaction())) {
      return PhysicalTransaction::GetData(context, chunk, input);
    }
    // DuckDB now ends the transaction after the pipeline: with a commit only if that has succeeded.
    transaction.SetAutoCommit(true);
    if (ValidChecker::IsInvalidated(transaction.ActiveTransaction())) {
      ThrowFailedTransaction(context.client);
    }
    return SourceResultType::FINISHED;
  }
};

class LogicalCommit : public LogicalExtensionOperator {
 public:
  PhysicalOperator& CreatePlan(ClientContext& /*context*/,
                               PhysicalPlanGenerator& planner) override {
    return planner.Make<CommitOperator>(make_uniq<TransactionInfo>(TransactionType::COMMIT), 1);
  }
  bool SupportSerialization() const override { return false; }

 protected:
  void ResolveTypes() override { types = {LogicalType::BOOLEAN}; }
};

class CommitPlanEditor : public ClientContextState {
 public:
  explicit CommitPlanEditor(ClientContext& context) : context_(context) {}

  // Only then does DuckDB call OnFinalizePrepare, which costs a copy of each statement.
  bool CanRequestRebind() override {
    return !context_.transaction.IsAutoCommit() &&
           (!ClientConfig::GetConfig(context_).enable_optimizer ||
            Optimizer::OptimizerDisabled(context_, OptimizerType::EXTENSION));
  }

  RebindQueryInfo OnFinalizePrepare(ClientContext& /*context*/, PreparedStatementData& statement,
                                    PreparedStatementMode /*mode*/) override {
    ReplaceRoot(statement);
    return RebindQueryInfo::DO_NOT_REBIND;
  }

  RebindQueryInfo OnExecutePrepared(ClientContext& /*context*/, PreparedStatementCallbackInfo& info,
                                    RebindQueryInfo /*current_rebind*/) override {
    ReplaceRoot(info.prepared_statement);
    return RebindQueryInfo::DO_NOT_REBIND;
  }

 private:
  static void ReplaceRoot(PreparedStatementData& statement) {
    if (statement.statement_type != StatementType::TRANSACTION_STATEMENT ||
        !statement.physical_plan) {
      return;
    }
    PhysicalPlan& plan = *statement.physical_plan;
    if (plan.Root().Cast<PhysicalTransaction>().info->type == TransactionType::COMMIT &&
        dynamic_cast<CommitOperator*>(&plan.Root()) == nullptr) {
      plan.SetRoot(
          plan.Make<CommitOperator>(make_uniq<TransactionInfo>(TransactionType::COMMIT), 1));
    }
  }

  ClientContext& context_;
};

}  // namespace

void ReplaceCommitWithoutOptimizer(ClientContext& context) {
  context.registered_state->GetOrCreate<CommitPlanEditor>("deed_commit", context);
}

void ReplaceCommitOperator(OptimizerExtensionInput& /*input*/, unique_ptr<LogicalOperator>& plan) {
  if (plan->type == LogicalOperatorType::LOGICAL_TRANSACTION &&
      plan->Cast<LogicalSimple>().info->Cast<TransactionInfo>().type == TransactionType::COMMIT) {
    plan = make_uniq<LogicalCommit>();
  }
}

// A write that fails before its execution does not mark its database as modified.
optional_ptr<AttachedDatabase> FindUsedPool(MetaTransaction& transaction) {
  for (AttachedDatabase& database : transaction.OpenedTransactions()) {
    if (!database.IsSystem() && database.GetCatalog().GetCatalogType() == kCatalogType) {
      return database;
    }
  }
  return nullptr;
}

bool IsTransactionQuery(ClientContext& context, TransactionType type) {
  Parser parser;
  parser.ParseQuery(context.GetCurrentQuery());
  return parser.statements.size() == 1 &&
         parser.statements[0]->type == StatementType::TRANSACTION_STATEMENT &&
         parser.statements[0]->Cast<TransactionStatement>().info->type == type;
}

bool IsRunningCommit(ClientContext& context, const Transaction& transaction) {
  return transaction.active_query != MAXIMUM_QUERY_ID &&
         IsTransactionQuery(context, TransactionType::COMMIT);
}

}  // namespace duckdb::deedstore
