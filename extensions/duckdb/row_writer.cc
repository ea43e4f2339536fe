#include "extensions/duckdb/row_writer.h"

#include <algorithm>
#include <string>
#include <utility>

#include "duckdb/catalog/catalog_entry/copy_function_catalog_entry.hpp"
#include "duckdb/common/vector_operations/vector_operations.hpp"
#include "extensions/duckdb/column_bounds.h"
#include "extensions/duckdb/part_file_system.h"
#include "extensions/duckdb/stored_values.h"

namespace duckdb::deedstore {
namespace {

// A row group ends with the chunk that reaches this size in memory, or DuckDB's number of rows.
constexpr idx_t kTargetRowGroupBytes = idx_t{32} << 20;

}  // namespace

struct RowWriter::OpenPart {
  DataPart part;
  idx_t row_count = 0;
  std::vector<ColumnBounds> bounds;
  std::unique_ptr<deed::PartWriter> part_writer;
  std::unique_ptr<deed::FileWriter> file_writer;
  unique_ptr<FunctionData> bind_data;
  unique_ptr<GlobalFunctionData> global_state;
  unique_ptr<ColumnDataCollection> row_group;  // The rows that are not written yet, or null.
};

RowWriter::RowWriter(ClientContext& context, Pool& pool, const TableDefinition& definition,
                     bool keeps_local_copies)
    : context_(context),
      pool_(pool),
      definition_(definition),
      keeps_local_copies_(keeps_local_copies),
      parquet_(Catalog::GetSystemCatalog(context)
                   .GetEntry<CopyFunctionCatalogEntry>(context, DEFAULT_SCHEMA, "parquet")
                   .function) {
  for (const Column& column : definition.columns) {
    stored_types_.push_back(GetStoredType(column.type));
  }
}

RowWriter::~RowWriter() = default;

void RowWriter::StartPart() {
  open_part_ = std::make_unique<OpenPart>();
  OpenPart& open = *open_part_;
  open.part.info.name = kDataPartPrefix + pool_.CreateUniqueName();
  if (keeps_local_copies_) {
    open.part.local_copy = std::make_shared<LocalCopy>(BufferManager::GetBufferManager(context_));
  }
  for (const Column& column : definition_.columns) {
    if (open.bounds.size() < kMaxBoundedColumnCount) {
      open.bounds.emplace_back(column.type);
    }
  }
  open.part_writer = pool_.node().CreatePartWriter(pool_.timeout());
  // Unlike BeginFile, OpenFile waits for buffer space while other threads fill the buffer.
  open.file_writer = GetValueOrThrow(open.part_writer->OpenFile(kDataFilePath));
  const auto append_bytes = [&open](std::string_view bytes) {
    CheckStatus(open.file_writer->Append(bytes));
    if (open.part.local_copy) {
      open.part.local_copy->AppendBytes(bytes);
    }
    open.part.info.size += bytes.size();
  };
  CopyInfo info;
  info.options["write_bloom_filter"] = {Value::BOOLEAN(false)};  // The reader gets no filters.
  if (!uses_dictionaries_) {
    info.options["dictionary_size_limit"] = {Value::BIGINT(0)};
  }
  vector<string> names;
  for (const Column& column : definition_.columns) {
    names.push_back(column.stored_name);
  }
  CopyFunctionBindInput input(info);
  open.bind_data = parquet_.copy_to_bind(context_, input, names, stored_types_);
  RedirectNewFile(append_bytes, [&](const std::string& path) {
    open.global_state = parquet_.copy_to_initialize_global(context_, *open.bind_data, path);
  });
}

void RowWriter::AppendRows(DataChunk& rows) {
  if (rows.size() == 0) {
    return;
  }
  bool permits_dictionaries = true;
  for (idx_t index = 0; index < rows.ColumnCount(); ++index) {
    const Column& column = definition_.columns[index];
    if (!column.is_nullable && VectorOperations::HasNull(rows.data[index], rows.size())) {
      throw ConstraintException("NOT NULL constraint failed: %s.%s", definition_.name, column.name);
    }
    permits_dictionaries &= CheckStoredValues(column, rows.data[index], rows.size());
  }
  // The Parquet writer has this option only for a whole file.
  if (!permits_dictionaries && std::exchange(uses_dictionaries_, false) && open_part_) {
    FinishPart();
  }
  if (!open_part_) {
    StartPart();
  }
  OpenPart& open = *open_part_;
  DataChunk stored_rows;
  stored_rows.InitializeEmpty(stored_types_);
  stored_rows.SetCardinality(rows);
  for (idx_t index = 0; index < rows.ColumnCount(); ++index) {
    Vector& values = rows.data[index];
    if (index < open.bounds.size()) {
      open.bounds[index].AddValues(values, rows.size());
    }
    if (values.GetType() == stored_types_[index]) {
      stored_rows.data[index].Reference(values);
    } else {
      stored_rows.data[index].Initialize();
      VectorOperations::DefaultCast(values, stored_rows.data[index], rows.size());
    }
  }
  if (!open.row_group) {
    open.row_group = make_uniq<ColumnDataCollection>(context_, stored_types_);
  }
  open.row_group->Append(stored_rows);
  open.row_count += rows.size();
  if (open.row_group->Count() >= DEFAULT_ROW_GROUP_SIZE ||
      open.row_group->SizeInBytes() >= kTargetRowGroupBytes) {
    WriteRowGroup();
  }
  if (open.part.info.size >= kTargetPartBytes) {
    FinishPart();
  }
}

void RowWriter::WriteRowGroup() {
  OpenPart& open = *open_part_;
  const auto batch = parquet_.prepare_batch(context_, *open.bind_data, *open.global_state,
                                            std::move(open.row_group));
  parquet_.flush_batch(context_, *open.bind_data, *open.global_state, *batch);
}

void RowWriter::FinishPart() {
  if (open_part_->row_group) {
    WriteRowGroup();
  }
  const std::unique_ptr<OpenPart> open = std::move(open_part_);
  parquet_.copy_to_finalize(context_, *open->bind_data, *open->global_state);
  open->part.upload = GetValueOrThrow(open->part_writer->Finish());
  deed::Attributes& attributes = open->part.info.attributes.emplace();
  attributes[kTableIdAttribute] = definition_.id;
  attributes[kRowCountAttribute] = std::to_string(open->row_count);
  for (idx_t index = 0; index < open->bounds.size(); ++index) {
    open->bounds[index].WriteAttributes(index, attributes);
  }
  finished_parts_.push_back(std::make_shared<const DataPart>(std::move(open->part)));
}

DataParts RowWriter::FinishParts() {
  if (open_part_) {
    FinishPart();
  }
  return std::move(finished_parts_);
}

DataParts RewriteParts(ClientContext& context, const ScanSource& source,
                       const std::vector<bool>& is_deleted, bool keeps_local_copies) {
  idx_t expected_row_count = 0;
  for (const auto& part : source.list_parts()) {
    expected_row_count += part->GetRowCount();
  }
  RowWriter writer(context, *source.pool, *source.definition, keeps_local_copies);
  idx_t read_row_count = 0;
  ReadAllRows(context, source, [&](DataChunk& rows) {
    const idx_t first_row = std::exchange(read_row_count, read_row_count + rows.size());
    if (!is_deleted.empty()) {
      SelectionVector kept_rows(rows.size());
      idx_t kept_count = 0;
      for (idx_t row = 0; row < rows.size(); ++row) {
        if (!is_deleted.at(first_row + row)) {
          kept_rows.set_index(kept_count++, row);
        }
      }
      rows.Slice(kept_rows, kept_count);
    }
    writer.AppendRows(rows);
  });
  // The caller removes the sources, so a scan that ended early would lose rows.
  if (read_row_count != expected_row_count) {
    throw IOException("Parts of table \"%s\" have %d rows, but their attributes state %d",
                      source.definition->name, read_row_count, expected_row_count);
  }
  return writer.FinishParts();
}

}  // namespace duckdb::deedstore
