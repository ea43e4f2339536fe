// A table as DuckDB's binder sees it in one transaction.
#pragma once

#include <memory>
#include <string>

#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "extensions/duckdb/sql_transaction.h"

namespace duckdb::deedstore {

class TableEntry : public TableCatalogEntry {
 public:
  TableEntry(PoolCatalog& catalog, SqlTransaction& transaction, CreateTableInfo& info,
             std::shared_ptr<const TableDefinition> definition);

  Pool& pool() const { return pool_; }
  SqlTransaction& transaction() const { return transaction_; }
  const std::shared_ptr<const TableDefinition>& definition() const { return definition_; }
  const std::string& namespace_name() const { return namespace_name_; }

  unique_ptr<BaseStatistics> GetStatistics(ClientContext& context, column_t column_id) override;
  TableStorageInfo GetStorageInfo(ClientContext& context) override;
  TableFunction GetScanFunction(ClientContext& context,
                                unique_ptr<FunctionData>& bind_data) override;
  virtual_column_map_t GetVirtualColumns() const override;
  vector<column_t> GetRowIdColumns() const override;
  void BindUpdateConstraints(Binder& binder, LogicalGet& get, LogicalProjection& projection,
                             LogicalUpdate& update, ClientContext& context) override;

 private:
  Pool& pool_;
  SqlTransaction& transaction_;
  std::shared_ptr<const TableDefinition> definition_;
  std::string namespace_name_;
};

}  // namespace duckdb::deedstore
