// The state of one SQL transaction, which commits as one transaction of the pool.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "duckdb/transaction/transaction.hpp"
#include "extensions/duckdb/data_part.h"
#include "extensions/duckdb/merge_lock.h"
#include "extensions/duckdb/transaction_snapshot.h"

namespace duckdb::deedstore {

class PoolCatalog;
class TableEntry;

// Thread-safe, since the operators of one statement run on several threads.
class SqlTransaction : public Transaction {
 public:
  static SqlTransaction& GetCurrent(ClientContext& context, Catalog& catalog);

  SqlTransaction(TransactionManager& manager, ClientContext& context, PoolCatalog& catalog);
  ~SqlTransaction() override;

  bool BelongsTo(const ClientContext& context) const { return &context == &client_; }

  // Entries stay valid until the transaction ends. FindTable returns null for an absent table.
  TableEntry* FindTable(const std::string& table_name);
  std::vector<TableEntry*> ListTables();
  // Returns a copy of `entry` with AddAppenderGuardBesideResult, which no later lookup returns.
  TableEntry* CreateEntryBesideResult(const TableEntry& entry);

  // The name must be absent.
  TableEntry& CreateTable(TableDefinition definition);
  void AlterTable(const TableEntry& entry, TableDefinition definition);
  void RenameTable(const TableEntry& entry, const std::string& new_name);
  // If the transaction has read the table's rows, the commit requires that they are unchanged.
  void DropTable(const TableEntry& entry);

  // Keeps merges from replacing the table's parts until the transaction ends.
  void PauseMerges(const TableEntry& entry);

  // See TransactionSnapshot::AnnounceScan.
  void AnnounceScan(const TableEntry& entry);
  // The result includes this transaction's changes.
  DataParts ListParts(const TableEntry& entry);
  void ReplaceParts(const TableEntry& entry, const DataParts& removed, const DataParts& added);

  // Joins the table's small uncommitted parts once they are many. A commit carries the bytes of
  // such parts itself, and has a limit for them.
  void MergeSmallParts(const TableEntry& entry);

  // DuckDB commits the databases of a transaction one by one, the last one used first, and rolls
  // back the others after a failure. This makes the pool precede the temporary tables.
  void CommitBeforeTemporaryTables();
  // The commit fails if a flush of an appender has begun and not finished, since ADBC hides errors.
  void BeginAppenderFlush();
  void FinishAppenderFlush();
  bool HasUnfinishedAppenderFlush() const { return unfinished_flush_query_.has_value(); }

  // Throws unless the commit is proven.
  void Commit();
  // Throws if it is the effect of a COMMIT statement, which would otherwise report success.
  void Rollback();

 private:
  struct TableState {
    deed::NamespaceProperties GetProperties() const {
      return stored ? stored->properties : deed::NamespaceProperties();
    }

    TableEntry* entry = nullptr;                // Null if the table is absent.
    std::shared_ptr<const StoredTable> stored;  // What the transaction read; null if absent.
    bool is_modified = false;
    bool is_altered = false;
    bool is_rename_target = false;
    bool requires_identity = false;
    std::optional<DataParts> committed_parts = {};
    DataParts added_parts = {};
    std::unique_ptr<MergeLock> pause = {};
  };

  TableState& LoadTable(const std::string& namespace_name);
  TableEntry* CreateEntry(std::shared_ptr<const TableDefinition> definition);
  TableState& GetState(const TableEntry& entry);
  // Makes the commit require the definition that the transaction has read.
  TableState& BeginModification(const TableEntry& entry);
  // Makes the commit require the table's identity part.
  void RequireIdentity(TableState& state);
  void RequireSameRows(const TableEntry& entry);
  // Makes the commit require that the table has no data part at this index of `mutations_`.
  void RequireNoDataParts(const std::string& namespace_name);
  // Makes the commit require that `parts` are the only data parts, and keeps them.
  void RequireOnlyParts(const std::string& namespace_name, const DataParts& parts);
  void DeleteNamespace(const TableEntry& entry);
  TableState& CreateNamespace(TableDefinition definition, deed::NamespaceProperties properties);

  ClientContext& client_;
  PoolCatalog& catalog_;
  Pool& pool_;
  std::recursive_mutex mutex_;
  TransactionSnapshot snapshot_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // See AddAppenderGuard.
  Transaction* temporary_transaction_ = nullptr;  // Once set, its commit follows this one.
  std::optional<transaction_t> unfinished_flush_query_;
  std::map<std::string, TableState> tables_;  // By namespace name.
  std::vector<std::unique_ptr<TableEntry>> entries_;
  // All mutations but the puts of `added_parts`, which a later statement may still remove.
  std::vector<deed::Mutation> mutations_;
  // By the index of the mutation that requires their identity part.
  std::map<size_t, std::shared_ptr<const TableDefinition>> identity_requirements_;
  // The same as `mutations_` if the transaction only renames a table, in constant time. Any other
  // statement may use one of the two namespaces, which a RenameNamespace does not permit.
  std::vector<deed::Mutation> sole_rename_;
  size_t sole_rename_mutation_count_ = 0;  // Of `mutations_`.
};

}  // namespace duckdb::deedstore
