#include "extensions/duckdb/table_entry.h"

#include <algorithm>
#include <utility>

#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "duckdb/planner/operator/logical_projection.hpp"
#include "duckdb/planner/operator/logical_update.hpp"
#include "duckdb/storage/table_storage_info.hpp"
#include "extensions/duckdb/connection_state.h"
#include "extensions/duckdb/pool_catalog.h"
#include "extensions/duckdb/table_scan.h"

namespace duckdb::deedstore {

TableEntry::TableEntry(PoolCatalog& catalog, SqlTransaction& transaction, CreateTableInfo& info,
                       std::shared_ptr<const TableDefinition> definition)
    : TableCatalogEntry(catalog, catalog.schema(), info),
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
  transaction_.AnnounceScan(*this);
  const auto list_parts = [this] { return transaction_.ListParts(*this); };
  return BindTableScan(context, {&pool_, namespace_name_, definition_, list_parts, this},
                       bind_data);
}

virtual_column_map_t TableEntry::GetVirtualColumns() const { return GetScanVirtualColumns(); }

vector<column_t> TableEntry::GetRowIdColumns() const {
  // This is the only call that announces a DELETE or an UPDATE before the optimizer lists the
  // parts.
  CheckRelationWrite(*transaction_.context.lock());
  transaction_.PauseMerges(*this);
  return GetRowIdColumnIds();
}

void TableEntry::BindUpdateConstraints(Binder& /*binder*/, LogicalGet& get,
                                       LogicalProjection& projection, LogicalUpdate& update,
                                       ClientContext& /*context*/) {
  // An update deletes each row and inserts it again, so it needs the unchanged columns too.
  // LogicalUpdate::BindExtraColumns would scan a column twice, which the Parquet reader rejects.
  for (const auto& column : columns.Physical()) {
    if (std::ranges::count(update.columns, column.Physical()) > 0) {
      continue;
    }
    const auto& scanned = get.GetColumnIds();
    const idx_t scan_index =
        std::ranges::find(scanned, column.Oid(), &ColumnIndex::GetPrimaryIndex) - scanned.begin();
    if (scan_index == scanned.size()) {
      get.AddColumnId(column.Oid());
    }
    update.columns.push_back(column.Physical());
    update.expressions.push_back(make_uniq<BoundColumnRefExpression>(
        column.Type(), ColumnBinding(projection.table_index, projection.expressions.size())));
    projection.expressions.push_back(make_uniq<BoundColumnRefExpression>(
        column.Type(), ColumnBinding(get.table_index, scan_index)));
  }
}

}  // namespace duckdb::deedstore
