#include "extensions/duckdb/table_scan.h"

#include <algorithm>
#include <mutex>
#include <numeric>
#include <optional>
#include <utility>

#include "duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp"
#include "duckdb/common/multi_file/multi_file_function.hpp"
#include "duckdb/execution/operator/scan/physical_table_scan.hpp"
#include "duckdb/optimizer/optimizer.hpp"
#include "duckdb/parallel/pipeline.hpp"
#include "duckdb/parallel/thread_context.hpp"
#include "duckdb/parser/tableref/table_function_ref.hpp"
#include "extensions/duckdb/column_bounds.h"
#include "extensions/duckdb/part_file_system.h"
#include "extensions/duckdb/scan_output.h"
#include "extensions/duckdb/table_identity.h"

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
    child_list_t<LogicalType> file_columns;
    for (const MultiFileColumnDefinition& column : data.reader->GetColumns()) {
      file_columns.emplace_back(column.name, column.type);
    }
    CheckFileColumns(*GetPartFile(data.reader->file).part, file_columns,
                     *GetScanInfo().source().definition);
    // This is the value of the virtual column of the part's index, which must not depend on the
    // filters.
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

// Omits the filters of joins if the rule RemoveUnsafeJoinFilters is disabled.
optional_ptr<TableFilterSet> SelectFilters(ClientContext& context,
                                           const TableFunctionInitInput& input) {
  if (input.op && input.op->type == PhysicalOperatorType::TABLE_SCAN &&
      Optimizer::OptimizerDisabled(context, OptimizerType::EXTENSION)) {
    return input.op->Cast<PhysicalTableScan>().table_filters.get();
  }
  return input.filters;
}

unique_ptr<GlobalTableFunctionState> StartScan(ClientContext& context,
                                               TableFunctionInitInput& input) {
  // The Parquet scan calls DynamicFilterPushdown only if it has a filter set, which it only reads.
  static TableFilterSet empty_filter_set;
  optional_ptr<TableFilterSet> filters = SelectFilters(context, input);
  TableFunctionInitInput parquet_input(input.bind_data, input.column_ids, {},
                                       filters ? filters.get() : &empty_filter_set, nullptr,
                                       input.op);
  auto state = GetParquetScan(context).init_global(context, parquet_input);
  // The filters have selected the parts. ScanOutput applies them to the rows.
  state->Cast<MultiFileGlobalState>().filters = nullptr;
  return state;
}

struct ScanThreadState : LocalTableFunctionState {
  TableFunction parquet_scan;
  unique_ptr<LocalTableFunctionState> parquet_state;  // Null if no row group was left.
  std::optional<ScanOutput> output;
};

unique_ptr<LocalTableFunctionState> StartScanThread(ExecutionContext& context,
                                                    TableFunctionInitInput& input,
                                                    GlobalTableFunctionState* global_state) {
  const auto& bind_data = input.bind_data->Cast<MultiFileBindData>();
  vector<LogicalType> types;
  for (const column_t column : input.column_ids) {
    types.push_back(IsVirtualColumn(column) ? bind_data.virtual_columns.at(column).type
                                            : bind_data.types[column]);
  }
  // Such a sink restores the order of the row groups, and is no GROUP BY.
  const bool needs_batch_index =
      context.pipeline && context.pipeline->GetSink()->RequiredPartitionInfo().AnyRequired();
  auto state = make_uniq<ScanThreadState>();
  state->parquet_scan = GetParquetScan(context.client);
  state->parquet_state = state->parquet_scan.init_local(context, input, global_state);
  state->output.emplace(context.client, types, SelectFilters(context.client, input),
                        !needs_batch_index);
  return state;
}

void ReadScanChunk(ClientContext& context, TableFunctionInput& input, DataChunk& output) {
  auto& state = input.local_state->Cast<ScanThreadState>();
  TableFunctionInput parquet_input(input.bind_data, state.parquet_state, input.global_state);
  state.output->ReadChunk(
      [&](DataChunk& rows) { state.parquet_scan.function(context, parquet_input, rows); }, output);
}

OperatorPartitionData GetBatchIndex(ClientContext& /*context*/,
                                    TableFunctionGetPartitionInput& input) {
  const auto& state = input.local_state->Cast<ScanThreadState>();
  return OperatorPartitionData(state.parquet_state->Cast<MultiFileLocalState>().batch_index);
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
  // The binder prefers these names to an alias and to a column of an outer query.
  return {{ids[0], TableColumn("__deed_part_index", LogicalType::UBIGINT)},
          {ids[1], TableColumn("__deed_row_index", LogicalType::BIGINT)},
          {COLUMN_IDENTIFIER_EMPTY, TableColumn("", LogicalType::BOOLEAN)}};
}

TableFunction BindTableScan(ClientContext& context, ScanSource source,
                            unique_ptr<FunctionData>& bind_data) {
  source.definition->CheckUsable();
  TableFunction scan = GetParquetScan(context);
  scan.name = kScanFunctionName;
  scan.function_info = make_shared_ptr<ScanInfo>(std::move(source));
  scan.get_multi_file_reader = [](const TableFunction& function) -> unique_ptr<MultiFileReader> {
    return make_uniq<PartFileReader>(function.function_info);
  };
  scan.init_global = StartScan;
  scan.init_local = StartScanThread;
  scan.function = ReadScanChunk;
  scan.get_partition_data = GetBatchIndex;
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
  scan.get_partition_info = nullptr;
  scan.filter_prune = false;          // ScanOutput needs the filtered columns.
  scan.late_materialization = false;  // Its second scan would read all rows again.

  vector<Value> arguments = {Value("")};
  // By default, the session's settings of these names would change the values.
  named_parameter_map_t options = {{"binary_as_string", Value::BOOLEAN(false)},
                                   {"variant_legacy_encoding", Value::BOOLEAN(false)}};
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
    rows.Reset();
    scan.function(context, input, rows);
    if (rows.size() == 0) {
      return;
    }
    visit_rows(rows);
  }
}

}  // namespace duckdb::deedstore
