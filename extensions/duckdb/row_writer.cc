#include "extensions/duckdb/row_writer.h"

#include <algorithm>
#include <string>
#include <utility>

#include "duckdb/catalog/catalog_entry/copy_function_catalog_entry.hpp"
#include "duckdb/common/vector_operations/vector_operations.hpp"
#include "extensions/duckdb/column_bounds.h"
#include "extensions/duckdb/part_file_system.h"

namespace duckdb::deedstore {

struct RowWriter::OpenPart {
  DataPart part;
  idx_t row_count = 0;
  std::vector<ColumnBounds> bounds;
  std::unique_ptr<deed::PartWriter> part_writer;
  std::unique_ptr<deed::FileWriter> file_writer;
  unique_ptr<GlobalFunctionData> global_state;
  unique_ptr<LocalFunctionData> local_state;
};

RowWriter::RowWriter(ClientContext& context, Pool& pool, const TableDefinition& definition,
                     bool keeps_local_copies)
    : thread_(context),
      execution_(context, thread_, nullptr),
      pool_(pool),
      definition_(definition),
      keeps_local_copies_(keeps_local_copies),
      parquet_(Catalog::GetSystemCatalog(context)
                   .GetEntry<CopyFunctionCatalogEntry>(context, DEFAULT_SCHEMA, "parquet")
                   .function) {
  vector<string> names;
  for (const Column& column : definition.columns) {
    names.push_back(column.stored_name);
    stored_types_.push_back(GetStoredType(column.type));
  }
  // A Bloom filter hashes the bits of a number, so a search for 0.0 would skip the rows with -0.0.
  CopyInfo info;
  info.options["write_bloom_filter"] = {
      Value::BOOLEAN(std::ranges::none_of(stored_types_, &LogicalType::IsFloating))};
  CopyFunctionBindInput input(info);
  bind_data_ = parquet_.copy_to_bind(context, input, names, stored_types_);
}

RowWriter::~RowWriter() = default;

void RowWriter::StartPart() {
  open_part_ = std::make_unique<OpenPart>();
  OpenPart& open = *open_part_;
  open.part.info.name = kDataPartPrefix + pool_.CreateUniqueName();
  if (keeps_local_copies_) {
    open.part.local_copy =
        std::make_shared<LocalCopy>(BufferManager::GetBufferManager(execution_.client));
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
  RedirectNewFile(append_bytes, [&](const std::string& path) {
    open.global_state = parquet_.copy_to_initialize_global(execution_.client, *bind_data_, path);
  });
  open.local_state = parquet_.copy_to_initialize_local(execution_, *bind_data_);
}

void RowWriter::AppendRows(DataChunk& rows) {
  if (rows.size() == 0) {
    return;
  }
  if (!open_part_) {
    StartPart();
  }
  OpenPart& open = *open_part_;
  DataChunk stored_rows;
  stored_rows.InitializeEmpty(stored_types_);
  stored_rows.SetCardinality(rows);
  for (idx_t index = 0; index < rows.ColumnCount(); ++index) {
    const Column& column = definition_.columns[index];
    Vector& values = rows.data[index];
    if (!column.is_nullable && VectorOperations::HasNull(values, rows.size())) {
      throw ConstraintException("NOT NULL constraint failed: %s.%s", definition_.name, column.name);
    }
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
  parquet_.copy_to_sink(execution_, *bind_data_, *open.global_state, *open.local_state,
                        stored_rows);
  open.row_count += rows.size();
  if (open.part.info.size >= kTargetPartBytes) {
    FinishPart();
  }
}

void RowWriter::FinishPart() {
  const std::unique_ptr<OpenPart> open = std::move(open_part_);
  parquet_.copy_to_combine(execution_, *bind_data_, *open->global_state, *open->local_state);
  parquet_.copy_to_finalize(execution_.client, *bind_data_, *open->global_state);
  open->part.upload = GetValueOrThrow(open->part_writer->Finish());
  deed::Attributes& attributes = open->part.info.attributes.emplace();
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
