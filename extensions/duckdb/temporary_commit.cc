#include "extensions/duckdb/temporary_commit.h"

#include "duckdb/catalog/catalog_entry/duck_schema_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/catalog/duck_catalog.hpp"
#include "duckdb/common/exception/transaction_exception.hpp"
#include "duckdb/main/attached_database.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "duckdb/transaction/local_storage.hpp"
#include "duckdb/transaction/transaction_manager.hpp"

namespace duckdb::deedstore {
namespace {

using ModifiedTables = reference_map_t<DataTable, shared_ptr<DataTable>>;

// DuckDB has no accessor for these tables. An explicit instantiation may name a private member.
const ModifiedTables& GetModifiedTables(const DuckTransaction& transaction);

template <ModifiedTables DuckTransaction::* kMember>
struct ModifiedTablesAccessor {
  friend const ModifiedTables& GetModifiedTables(const DuckTransaction& transaction) {
    return transaction.*kMember;
  }
};
template struct ModifiedTablesAccessor<&DuckTransaction::modified_tables>;

// DuckDB checks the inserted rows against a unique index that follows the first insert only in its
// commit. Running that step early is unsafe, since its rollback corrupts later strings.
void CheckNewIndexes(DuckTransaction& transaction, DataTable& table) {
  LocalStorage& storage = transaction.GetLocalStorage();
  if (storage.AddedRows(table) == 0) {
    return;
  }
  table.GetDataTableInfo()->GetIndexes().Scan([&](const Index& index) {
    if (index.IsUnique() && !storage.GetStorage(table)->append_indexes.Find(index.GetIndexName())) {
      throw TransactionException(
          "Nothing was committed, because a transaction that writes a deed database cannot add a "
          "unique index or a primary key to the temporary table \"%s\" after it has inserted rows",
          table.GetTableName());
    }
    return false;
  });
}

}  // namespace

void CheckTemporaryCommit(Transaction& temporary) {
  auto& transaction = temporary.Cast<DuckTransaction>();
  // Both errors need DDL of this transaction, since no other connection sees these tables.
  if (!transaction.GetUndoProperties().has_catalog_changes) {
    return;
  }
  AttachedDatabase& database = transaction.manager.GetDB();
  // The connection has no active transaction during its commit.
  const CatalogTransaction reader(database.GetDatabase(), transaction.transaction_id,
                                  transaction.start_time);
  database.GetCatalog().Cast<DuckCatalog>().ScanSchemas([&](SchemaCatalogEntry& schema) {
    CatalogSet& entries = schema.Cast<DuckSchemaEntry>().GetCatalogSet(CatalogType::TABLE_ENTRY);
    entries.Scan(reader, [&](CatalogEntry& entry) {
      if (entry.type == CatalogType::TABLE_ENTRY) {
        CheckNewIndexes(transaction, entry.Cast<TableCatalogEntry>().GetStorage());
      }
    });
  });
  for (const auto& [key, table] : GetModifiedTables(transaction)) {
    if (!table->IsMainTable()) {
      throw TransactionException(
          "Nothing was committed, because DuckDB cannot commit a transaction that alters the "
          "temporary table \"%s\" after it has changed its rows",
          table->GetTableName());
    }
  }
}

}  // namespace duckdb::deedstore
