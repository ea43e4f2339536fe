#include "extensions/duckdb/connection_state.h"

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <utility>

#include "duckdb/execution/operator/scan/physical_table_scan.hpp"
#include "duckdb/main/attached_database.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/connection_manager.hpp"
#include "duckdb/main/prepared_statement_data.hpp"
#include "duckdb/planner/extension_callback.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "extensions/duckdb/appender_guard.h"
#include "extensions/duckdb/commit_statement.h"
#include "extensions/duckdb/table_definition.h"

namespace duckdb::deedstore {
namespace {

constexpr const char* kConnectionStateKey = "deed";
// Only this text shows that the ADBC driver may have started a transaction.
constexpr std::string_view kAdbcBeginQuery = "START TRANSACTION";

// The shell's `.import` sends this text and the name of its table. If that table is missing, its
// next statement creates it, with one column of the type TEXT on each line.
constexpr std::string_view kImportQueryPrefix = "SELECT * FROM ";

// These functions keep a reference to a table's entry, which in a pool ends with its transaction.
// They do not register that read, so DuckDB would not bind them again in a later transaction.
constexpr std::array<std::string_view, 4> kEntryFunctionNames = {
    "duckdb_table_sample", "pragma_show", "pragma_storage_info", "pragma_table_info"};

bool HasEntryFunction(const PhysicalOperator& plan) {
  if (plan.type == PhysicalOperatorType::TABLE_SCAN &&
      std::ranges::count(kEntryFunctionNames, plan.Cast<PhysicalTableScan>().function.name) > 0) {
    return true;
  }
  return std::ranges::any_of(plan.GetChildren(), HasEntryFunction);
}

RebindQueryInfo SelectRebind(const PreparedStatementData& statement,
                             RebindQueryInfo current_rebind) {
  return current_rebind == RebindQueryInfo::DO_NOT_REBIND && statement.physical_plan &&
                 HasEntryFunction(statement.physical_plan->Root())
             ? RebindQueryInfo::ATTEMPT_TO_REBIND
             : current_rebind;
}

bool MayHaveCommitted(const std::string& message) {
  return StringUtil::Contains(message, "deed_unresolved:") ||
         StringUtil::Contains(message, "deed_committed:");
}

class ConnectionState : public ClientContextState {
 public:
  // A transaction that precedes the extension has an unknown text.
  explicit ConnectionState(ClientContext& context)
      : is_adbc_transaction_(!context.transaction.IsAutoCommit()) {}

  bool has_started_planning() const { return has_started_planning_; }
  bool is_import_creation() const { return is_import_creation_; }
  const std::string& previous_commit_error() const { return previous_commit_error_; }
  void RecordCommit() { has_committed_ = true; }
  void RecordFailedCommit() { must_throw_error_ = is_relation_; }

  // DuckDB calls this before it plans a statement, but not before it binds a relation.
  bool CanRequestRebind() override {
    has_started_planning_ = true;
    // Only then does DuckDB call OnFinalizePrepare, which costs a copy of the statement.
    return may_be_relation_;
  }

  RebindQueryInfo OnFinalizePrepare(ClientContext& /*context*/, PreparedStatementData& statement,
                                    PreparedStatementMode /*mode*/) override {
    is_relation_ = statement.statement_type == StatementType::RELATION_STATEMENT;
    return RebindQueryInfo::DO_NOT_REBIND;
  }

  // A logical plan cannot be copied, so DuckDB must plan the original.
  RebindQueryInfo OnPlanningError(ClientContext& /*context*/, SQLStatement& statement,
                                  ErrorData& /*error*/) override {
    return statement.type == StatementType::LOGICAL_PLAN_STATEMENT
               ? RebindQueryInfo::ATTEMPT_TO_REBIND
               : RebindQueryInfo::DO_NOT_REBIND;
  }

  RebindQueryInfo OnExecutePrepared(ClientContext& /*context*/, PreparedStatementCallbackInfo& info,
                                    RebindQueryInfo current_rebind) override {
    return SelectRebind(info.prepared_statement, current_rebind);
  }

  RebindQueryInfo OnRebindPreparedStatement(ClientContext& /*context*/,
                                            BindPreparedStatementCallbackInfo& info,
                                            RebindQueryInfo current_rebind) override {
    return SelectRebind(info.prepared_statement, current_rebind);
  }

  void TransactionBegin(MetaTransaction& /*transaction*/, ClientContext& /*context*/) override {
    has_started_planning_ = is_adbc_transaction_ = is_reopened_ = false;
    previous_commit_error_.clear();
  }

  void QueryBegin(ClientContext& context) override {
    // A client that has sent the driver's text itself repeats its transaction without a ROLLBACK.
    if (std::exchange(is_reopened_, false)) {
      if (IsTransactionQuery(context, TransactionType::BEGIN_TRANSACTION)) {
        // A prepared query may have fixed the instant of the reopened transaction.
        const transaction_t query = context.transaction.GetActiveQuery();
        is_adbc_transaction_ = false;
        context.transaction.Rollback(nullptr);
        context.transaction.BeginTransaction();
        context.transaction.SetActiveQuery(query);
      } else {
        ValidChecker::Invalidate(context.ActiveTransaction(), "The previous commit has failed");
      }
    }
    if (context.transaction.IsAutoCommit()) {
      is_adbc_transaction_ = context.GetCurrentQuery() == kAdbcBeginQuery;
    }
    has_committed_ = must_throw_error_ = false;
    is_flushing_ = IsAppenderFlush(context);
    if (is_flushing_) {  // The next COMMIT is for other rows, and so no repetition.
      previous_commit_error_.clear();
    }
    if (IsShell(context)) {
      const std::string& query = context.GetCurrentQuery();
      is_import_creation_ = query.starts_with("CREATE TABLE " + queried_table_ + "(\n  \"") &&
                            query.ends_with("\" TEXT\n)");
      queried_table_ =
          query.starts_with(kImportQueryPrefix) ? query.substr(kImportQueryPrefix.size()) : "";
    }
    // A relation that writes has no text, and neither have the statements of a PIVOT.
    may_be_relation_ = context.transaction.IsAutoCommit() && context.GetCurrentQuery().empty();
  }

  using ClientContextState::TransactionRollback;
  void TransactionRollback(MetaTransaction& transaction, ClientContext& /*context*/) override {
    if (optional_ptr<AttachedDatabase> pool = FindUsedPool(transaction);
        pool && is_adbc_transaction_) {
      rolled_back_pool_ = pool->shared_from_this();
    }
  }

  using ClientContextState::QueryEnd;
  void QueryEnd(ClientContext& context, optional_ptr<ErrorData> error) override {
    // An error of the catalog aborts no transaction, and the destructor of an appender hides it.
    if (std::exchange(is_flushing_, false) && error && error->HasError() &&
        context.transaction.HasActiveTransaction() && FindUsedPool(context.ActiveTransaction())) {
      ValidChecker::Invalidate(context.ActiveTransaction(), "The flush of an appender has failed");
    }
    if (std::exchange(has_committed_, false) && error && error->HasError()) {
      *error = ErrorData(ExceptionType::TRANSACTION,
                         "deed_committed: the transaction has committed in the deed database, so "
                         "do not repeat it. DuckDB has then rejected its changes of temporary "
                         "tables: " +
                             error->RawMessage());
      must_throw_error_ = is_relation_;
    }
    const shared_ptr<AttachedDatabase> pool = std::move(rolled_back_pool_);
    if (pool && error && error->HasError()) {
      std::string commit_error = std::exchange(previous_commit_error_, {});
      if (commit_error.empty() && MayHaveCommitted(error->RawMessage())) {
        commit_error = error->RawMessage();
      }
      context.transaction.SetAutoCommit(false);
      context.ActiveTransaction().GetTransaction(*pool);  // So that a further COMMIT fails.
      is_adbc_transaction_ = is_reopened_ = true;
      previous_commit_error_ = std::move(commit_error);
    }
    may_be_relation_ = is_relation_ = false;
    if (std::exchange(must_throw_error_, false) && error && error->HasError()) {
      error->Throw();
    }
  }

 private:
  // These four describe the current transaction.
  std::string previous_commit_error_;  // Of the commit that it replaces, if that may have happened.
  bool has_started_planning_ = false;
  bool is_adbc_transaction_ = false;
  bool is_reopened_ = false;                       // And it has run no statement.
  shared_ptr<AttachedDatabase> rolled_back_pool_;  // By the running statement.
  bool is_flushing_ = false;                       // That statement is the INSERT of an appender.
  bool has_committed_ = false;  // That statement has committed changes of a pool.
  bool may_be_relation_ = false;
  bool is_relation_ = false;
  bool must_throw_error_ = false;    // That relation's commit has failed.
  bool is_import_creation_ = false;  // That statement is the CREATE TABLE of `.import`.
  std::string queried_table_;  // By the latest statement, if that may be the query of `.import`.
};

ConnectionState& GetConnectionState(ClientContext& context) {
  return *context.registered_state->GetOrCreate<ConnectionState>(kConnectionStateKey, context);
}

// Returns true from the end of a statement's planning until its result has been read to the end.
// No callback reports that end without the optimizer, and this accessor throws outside that period.
bool HasExecutor(ClientContext& context) {
  try {
    context.GetExecutor();
    return true;
  } catch (const InternalException&) {
    return false;
  }
}

class ConnectionCallback : public ExtensionCallback {
 public:
  void OnConnectionOpened(ClientContext& context) override { GetConnectionState(context); }
};

}  // namespace

void RegisterConnectionStates(DatabaseInstance& instance) {
  instance.config.extension_callbacks.push_back(make_uniq<ConnectionCallback>());
  for (const auto& context : ConnectionManager::Get(instance).GetConnectionList()) {
    GetConnectionState(*context);
  }
}

void ReportCommit(ClientContext& context) { GetConnectionState(context).RecordCommit(); }

void ReportFailedCommit(ClientContext& context) {
  GetConnectionState(context).RecordFailedCommit();
}

void ThrowFailedTransaction(ClientContext& context) {
  if (const std::string& error = GetConnectionState(context).previous_commit_error();
      !error.empty()) {
    throw TransactionException("The connection needs a rollback after its previous commit: " +
                               error);
  }
  throw TransactionException(
      "Nothing was committed, because a statement or an appender of the transaction has failed");
}

void CheckTableCreation(ClientContext& context) {
  if (context.transaction.IsAutoCommit() && GetConnectionState(context).is_import_creation()) {
    ThrowAutocommitImport();
  }
}

bool HasUnreadAutocommitResult(ClientContext& context) {
  return context.transaction.IsAutoCommit() && HasExecutor(context);
}

void CheckRelationWrite(ClientContext& context) {
  // Beside an unread result, a relation is bound in the transaction of that result's statement.
  if (context.transaction.IsAutoCommit() &&
      (!GetConnectionState(context).has_started_planning() || HasExecutor(context))) {
    ThrowUnsupported("the update or delete of a relation outside BEGIN and COMMIT");
  }
}

}  // namespace duckdb::deedstore
