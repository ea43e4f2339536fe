// Reads the parts of a table with DuckDB's Parquet scan.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "duckdb/function/table_function.hpp"
#include "extensions/duckdb/data_part.h"

namespace duckdb::deedstore {

inline constexpr const char* kScanFunctionName = "deed_scan";

struct ScanSource {
  Pool* pool;
  std::string namespace_name;
  std::shared_ptr<const TableDefinition> definition;
  // Called at most once, and not while a statement is bound.
  std::function<DataParts()> list_parts;
  optional_ptr<TableCatalogEntry> table_entry = nullptr;
};

// The virtual columns that identify a row: the index of its part in the result of `list_parts`, and
// its index in that part.
vector<column_t> GetRowIdColumnIds();
virtual_column_map_t GetScanVirtualColumns();

TableFunction BindTableScan(ClientContext& context, ScanSource source,
                            unique_ptr<FunctionData>& bind_data);

// Passes all rows to `visit_rows` on the calling thread, in the order of the parts.
void ReadAllRows(ClientContext& context, const ScanSource& source,
                 const std::function<void(DataChunk&)>& visit_rows);

}  // namespace duckdb::deedstore
