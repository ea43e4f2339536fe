#include "extensions/duckdb/transaction_manager.h"

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>

#include "extensions/duckdb/commit_statement.h"
#include "extensions/duckdb/connection_state.h"
#include "extensions/duckdb/sql_transaction.h"

namespace duckdb::deedstore {
namespace {

class SqlTransactionManager : public TransactionManager {
 public:
  SqlTransactionManager(AttachedDatabase& database, PoolCatalog& catalog)
      : TransactionManager(database), catalog_(catalog) {}

  Transaction& StartTransaction(ClientContext& context) override {
    const std::lock_guard lock(mutex_);
    // See SqlTransaction::CommitBeforeTemporaryTables.
    for (const auto& [started, transaction] : transactions_) {
      if (transaction->BelongsTo(context)) {
        return *started;
      }
    }
    ReplaceCommitWithoutOptimizer(context);
    auto transaction = std::make_unique<SqlTransaction>(*this, context, catalog_);
    Transaction& started = *transaction;
    transactions_[&started] = std::move(transaction);
    return started;
  }

  ErrorData CommitTransaction(ClientContext& context, Transaction& transaction) override {
    try {
      ExtractTransaction(transaction)->Commit();
      return {};
    } catch (const std::exception& exception) {
      ReportFailedCommit(context);
      return {exception};
    }
  }

  void RollbackTransaction(Transaction& transaction) override {
    ExtractTransaction(transaction)->Rollback();
  }

  // Merges each table until a plan is empty. The bound on the merges ends it under constant
  // inserts.
  void Checkpoint(ClientContext& context, bool /*force*/) override {
    constexpr int kMaxMergeCount = 100;
    if (db.IsReadOnly()) {
      return;
    }
    if (!context.transaction.IsAutoCommit()) {
      ThrowUnsupported("CHECKPOINT within a transaction");
    }
    for (const std::string& namespace_name : catalog_.pool().ListNamespaces()) {
      for (const SizeClass& size_class : kSizeClasses) {
        for (int merge_count = 0; merge_count < kMaxMergeCount;) {
          if (context.interrupted) {
            throw InterruptException();
          }
          const MergeResult result =
              MergeTable(context, catalog_.pool(), namespace_name, size_class);
          if (result.is_finished) {
            break;
          }
          if (result.new_parts.empty()) {
            std::this_thread::sleep_for(std::chrono::milliseconds(100));
          } else {
            ++merge_count;
          }
        }
      }
    }
  }

 private:
  std::unique_ptr<SqlTransaction> ExtractTransaction(Transaction& transaction) {
    const std::lock_guard lock(mutex_);
    return std::move(transactions_.extract(&transaction).mapped());
  }

  PoolCatalog& catalog_;
  std::mutex mutex_;
  std::map<Transaction*, std::unique_ptr<SqlTransaction>> transactions_;
};

}  // namespace

unique_ptr<TransactionManager> CreateTransactionManager(AttachedDatabase& database,
                                                        PoolCatalog& catalog) {
  return make_uniq<SqlTransactionManager>(database, catalog);
}

}  // namespace duckdb::deedstore
