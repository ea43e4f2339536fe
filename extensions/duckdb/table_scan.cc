#include "extensions/duckdb/table_scan.h"

#include <algorithm>
#include <mutex>
#include <numeric>
#include <optional>
#include <utility>

#include "duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp"
#include "duckdb/common/multi_file/multi_file_function.hpp"
#include "duckdb/parallel/thread_context.hpp"
#include "duckdb/parser/tableref/table_function_ref.hpp"
#include "extensions/duckdb/column_bounds.h"
#include "extensions/duckdb/part_file_system.h"

namespace duckdb::deedstore {
namespace {

class ScanInfo : public TableFunctionInfo {
 public:
  explicit ScanInfo(ScanSource source) : source_(std::move(source)) {}

  const ScanSource& source() const { return source_; }

  const DataParts& GetParts() {
    const std::lock_guard lock(mutex_);
    if (!parts_) {
      parts_ = source_.list_parts();
    }
    return *parts_;
  }

 private:
  ScanSource source_;
  std::mutex mutex_;
  std::optional<DataParts> parts_;
};

// The files that a scan reads. The list in the bind data is empty, since the filters that select
// the files are complete only when the scan starts.
class PartFileList : public SimpleMultiFileList {
 public:
  using SimpleMultiFileList::SimpleMultiFileList;

  // For a single file, the Parquet scan would use one thread, since it has not read the footer.
  FileExpandResult GetExpandResult() override { return FileExpandResult::MULTIPLE_FILES; }
  unique_ptr<MultiFileList> Copy() override { return make_uniq<PartFileList>(paths); }
};

class PartFileReader : public MultiFileReader {
 public:
  explicit PartFileReader(shared_ptr<TableFunctionInfo> info) : info_(std::move(info)) {}

  ScanInfo& GetScanInfo() const { return info_->Cast<ScanInfo>(); }

  unique_ptr<MultiFileReader> Copy() const override { return make_uniq<PartFileReader>(info_); }

  shared_ptr<MultiFileList> CreateFileList(ClientContext& /*context*/,
                                           const vector<string>& /*paths*/,
                                           const FileGlobInput& /*glob_input*/) override {
    return make_shared_ptr<PartFileList>(vector<OpenFileInfo>());
  }

  bool Bind(MultiFileOptions& /*options*/, MultiFileList& /*files*/, vector<LogicalType>& types,
            vector<string>& names, MultiFileReaderBindData& bind_data) override {
    for (const Column& column : GetScanInfo().source().definition->columns) {
      types.push_back(column.type);
      names.push_back(column.stored_name);
      // Without children, a nested column is read whole, and then cast from its stored type.
      auto& mapped = bind_data.schema.emplace_back(column.stored_name, column.type);
      mapped.default_expression = make_uniq<ConstantExpression>(column.initial_value);
    }
    return true;
  }

  unique_ptr<MultiFileList> DynamicFilterPushdown(ClientContext& /*context*/,
                                                  const MultiFileList& /*files*/,
                                                  const MultiFileOptions& /*options*/,
                                                  const vector<string>& /*names*/,
                                                  const vector<LogicalType>& types,
                                                  const vector<column_t>& column_ids,
                                                  TableFilterSet& filters) override {
    const ScanSource& source = GetScanInfo().source();
    const DataParts& parts = GetScanInfo().GetParts();
    vector<OpenFileInfo> files;
    std::shared_ptr<PartBatch> batch;
    for (idx_t index = 0; index < parts.size(); ++index) {
      PartFile file{.part = parts[index], .index_in_table = index};
      const bool may_match = std::ranges::all_of(filters.filters, [&](const auto& filter) {
        const column_t column = column_ids[filter.first];
        return IsVirtualColumn(column) ||
               MayMatchFilter(file.part->GetAttributes(), column, types[column], *filter.second);
      });
      if (!may_match) {
        continue;
      }
      if (!file.part->upload) {
        if (!batch || batch->IsFull()) {
          batch = std::make_shared<PartBatch>(*source.pool, source.namespace_name);
        }
        file.batch = batch;
        file.index_in_batch = batch->AddPart(file.part->info);
      }
      files.push_back(CreateFileInfo(std::move(file)));
    }
    return make_uniq<PartFileList>(std::move(files));
  }

  void FinalizeBind(MultiFileReaderData& data, const MultiFileOptions& file_options,
                    const MultiFileReaderBindData& options,
                    const vector<MultiFileColumnDefinition>& columns,
                    const vector<ColumnIndex>& column_ids, ClientContext& context,
                    optional_ptr<MultiFileReaderGlobalState> state) override {
    // This is the value of the column file_index, which must not depend on the filters.
    data.reader->file_list_idx = GetPartFile(data.reader->file).index_in_table;
    MultiFileReader::FinalizeBind(data, file_options, options, columns, column_ids, context, state);
  }

 private:
  shared_ptr<TableFunctionInfo> info_;
};

ScanInfo& GetScanInfo(const FunctionData& bind_data) {
  return bind_data.Cast<MultiFileBindData>()
      .multi_file_reader->Cast<PartFileReader>()
      .GetScanInfo();
}

TableFunction GetParquetScan(ClientContext& context) {
  return Catalog::GetSystemCatalog(context)
      .GetEntry<TableFunctionCatalogEntry>(context, DEFAULT_SCHEMA, "parquet_scan")
      .functions.GetFunctionByOffset(0);
}

unique_ptr<GlobalTableFunctionState> StartScan(ClientContext& context,
                                               TableFunctionInitInput& input) {
  // The Parquet scan calls DynamicFilterPushdown only if it has a filter set, which it only reads.
  static TableFilterSet empty_filter_set;
  TableFunctionInitInput input_with_filters = input;
  if (!input.filters) {
    input_with_filters.filters = &empty_filter_set;
  }
  auto state = GetParquetScan(context).init_global(context, input_with_filters);
  state->Cast<MultiFileGlobalState>().filters = input.filters;
  return state;
}

unique_ptr<NodeStatistics> CountRows(ClientContext& /*context*/, const FunctionData* bind_data) {
  idx_t row_count = 0;
  for (const auto& part : GetScanInfo(*bind_data).GetParts()) {
    row_count += part->GetRowCount();
  }
  return make_uniq<NodeStatistics>(row_count, row_count);
}

}  // namespace

vector<column_t> GetRowIdColumnIds() {
  return {MultiFileReader::COLUMN_IDENTIFIER_FILE_INDEX,
          MultiFileReader::COLUMN_IDENTIFIER_FILE_ROW_NUMBER};
}

virtual_column_map_t GetScanVirtualColumns() {
  const vector<column_t> ids = GetRowIdColumnIds();
  return {{ids[0], TableColumn("file_index", LogicalType::UBIGINT)},
          {ids[1], TableColumn("file_row_number", LogicalType::BIGINT)},
          {COLUMN_IDENTIFIER_EMPTY, TableColumn("", LogicalType::BOOLEAN)}};
}

TableFunction BindTableScan(ClientContext& context, ScanSource source,
                            unique_ptr<FunctionData>& bind_data) {
  TableFunction scan = GetParquetScan(context);
  scan.name = "deed_scan";
  scan.function_info = make_shared_ptr<ScanInfo>(std::move(source));
  scan.get_multi_file_reader = [](const TableFunction& function) -> unique_ptr<MultiFileReader> {
    return make_uniq<PartFileReader>(function.function_info);
  };
  scan.init_global = StartScan;
  scan.cardinality = CountRows;
  scan.get_bind_info = [](const optional_ptr<FunctionData> data) {
    return BindInfo(*GetScanInfo(*data).source().table_entry.get_mutable());
  };
  // The optimizer catches this exception, and then materializes a subquery instead of copying it.
  scan.serialize = [](Serializer&, const optional_ptr<FunctionData>, const TableFunction&) {
    ThrowUnsupported("serialized query plans");
  };
  scan.get_virtual_columns = nullptr;
  scan.get_partition_stats = nullptr;
  scan.pushdown_complex_filter = nullptr;
  scan.statistics = nullptr;

  vector<Value> arguments = {Value("")};
  // The bounds in a Parquet footer omit NaN, which DuckDB sorts above all numbers.
  named_parameter_map_t options = {{"can_have_nan", Value::BOOLEAN(true)}};
  vector<LogicalType> types;
  vector<string> names;
  const TableFunctionRef reference;
  TableFunctionBindInput input(arguments, options, types, names, nullptr, nullptr, scan, reference);
  bind_data = scan.bind(context, input, types, names);
  bind_data->Cast<MultiFileBindData>().virtual_columns = GetScanVirtualColumns();
  return scan;
}

void ReadAllRows(ClientContext& context, const ScanSource& source,
                 const std::function<void(DataChunk&)>& visit_rows) {
  unique_ptr<FunctionData> bind_data;
  const TableFunction scan = BindTableScan(context, source, bind_data);
  vector<column_t> column_ids(source.definition->columns.size());
  std::iota(column_ids.begin(), column_ids.end(), 0);
  TableFunctionInitInput init_input(bind_data.get(), column_ids, {}, nullptr);
  ThreadContext thread(context);
  ExecutionContext execution(context, thread, nullptr);
  const auto global_state = scan.init_global(context, init_input);
  const auto local_state = scan.init_local(execution, init_input, global_state.get());
  TableFunctionInput input(bind_data.get(), local_state.get(), global_state.get());
  DataChunk rows;
  rows.Initialize(context, source.definition->GetTypes());
  while (true) {
    if (context.interrupted) {
      throw InterruptException();
    }
    rows.Reset();
    scan.function(context, input, rows);
    if (rows.size() == 0) {
      return;
    }
    visit_rows(rows);
  }
}

}  // namespace duckdb::deedstore
