#include "extensions/duckdb/table_entry.h"

#include <utility>

#include "duckdb/planner/operator/logical_update.hpp"
#include "duckdb/storage/table_storage_info.hpp"
#include "extensions/duckdb/pool_catalog.h"
#include "extensions/duckdb/table_scan.h"

namespace duckdb::deedstore {

TableEntry::TableEntry(PoolCatalog& catalog, SqlTransaction& transaction,
                       std::shared_ptr<const TableDefinition> definition)
    : TableCatalogEntry(catalog, catalog.schema(),
                        *definition->CreateCatalogInfo(catalog.schema())),
      pool_(catalog.pool()),
      transaction_(transaction),
      definition_(std::move(definition)),
      namespace_name_(GetNamespaceName(name)) {}

unique_ptr<BaseStatistics> TableEntry::GetStatistics(ClientContext& /*context*/,
                                                     column_t /*column_id*/) {
  return nullptr;
}

TableStorageInfo TableEntry::GetStorageInfo(ClientContext& /*context*/) { return {}; }

TableFunction TableEntry::GetScanFunction(ClientContext& context,
                                          unique_ptr<FunctionData>& bind_data) {
  const auto list_parts = [this] { return transaction_.ListParts(*this); };
  return BindTableScan(context, {&pool_, namespace_name_, definition_, list_parts, this},
                       bind_data);
}

virtual_column_map_t TableEntry::GetVirtualColumns() const { return GetScanVirtualColumns(); }

vector<column_t> TableEntry::GetRowIdColumns() const {
  // This is the only call that announces a DELETE or an UPDATE before the optimizer lists the
  // parts.
  transaction_.PauseMerges(*this);
  return GetRowIdColumnIds();
}

void TableEntry::BindUpdateConstraints(Binder& /*binder*/, LogicalGet& get,
                                       LogicalProjection& projection, LogicalUpdate& update,
                                       ClientContext& /*context*/) {
  // An update deletes each row and inserts it again, so it needs the unchanged columns too.
  physical_index_set_t all_columns;
  for (const auto& column : columns.Physical()) {
    all_columns.insert(column.Physical());
  }
  LogicalUpdate::BindExtraColumns(*this, get, projection, update, all_columns);
}

}  // namespace duckdb::deedstore
