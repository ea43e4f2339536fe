// Presents parts as files to DuckDB's Parquet reader and writer. SQL cannot name these files.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "duckdb/common/file_system.hpp"
#include "extensions/duckdb/data_part.h"

namespace duckdb::deedstore {

struct PartFile : ExtendedOpenFileInfo {
  std::shared_ptr<const DataPart> part;
  idx_t index_in_table = 0;          // Before pruning.
  std::shared_ptr<PartBatch> batch;  // Null for an uncommitted part.
  size_t index_in_batch = 0;
};

OpenFileInfo CreateFileInfo(PartFile file);
const PartFile& GetPartFile(const OpenFileInfo& info);

using FileSink = std::function<void(std::string_view)>;

// `open_file` must open `path` for writing on the calling thread. `sink` gets that file's bytes.
void RedirectNewFile(FileSink sink, const std::function<void(const std::string& path)>& open_file);

unique_ptr<FileSystem> CreatePartFileSystem();

}  // namespace duckdb::deedstore
