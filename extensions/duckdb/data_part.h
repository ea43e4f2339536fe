// The Parquet file of a part, and the sources of its bytes.
#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "duckdb/storage/buffer_manager.hpp"
#include "extensions/duckdb/pool.h"

namespace duckdb::deedstore {

// Lets a transaction read a file that it has not committed. DuckDB moves the blocks to its
// temporary directory when its memory is full.
class LocalCopy {
 public:
  explicit LocalCopy(BufferManager& buffer_manager) : buffer_manager_(buffer_manager) {}

  void AppendBytes(std::string_view bytes);
  void ReadRange(char* output, idx_t offset, idx_t length);

 private:
  BufferManager& buffer_manager_;
  std::vector<shared_ptr<BlockHandle>> full_blocks_;
  std::string last_block_;
};

struct DataPart {
  idx_t GetRowCount() const;
  const deed::Attributes& GetAttributes() const;
  deed::Put CreatePut(const std::string& namespace_name) const;
  deed::Remove CreateRemoval(const std::string& namespace_name) const;

  // Of an uncommitted part, only the name, the size and the attributes are set.
  deed::PartInfo info;
  deed::Upload upload = {};                    // Set if the part is uncommitted.
  std::shared_ptr<LocalCopy> local_copy = {};  // Set if a later statement may read that upload.
  bool lacks_table_id = false;                 // Version 0.5 wrote the part.
};

using DataParts = std::vector<std::shared_ptr<const DataPart>>;

// Returns the data parts of a listing.
DataParts SelectDataParts(std::vector<deed::PartInfo> listing);

// Consecutive parts of a scan. The first read resolves them all, and loads the small ones into the
// node's cache with shared store requests. ReadRange is thread-safe.
class PartBatch {
 public:
  PartBatch(Pool& pool, std::string namespace_name)
      : pool_(pool),
        request_{.namespace_name = std::move(namespace_name), .timeout = pool.timeout()} {}

  bool IsFull() const;
  size_t AddPart(const deed::PartInfo& info);  // Returns the index of the part in the batch.
  void ReadRange(size_t part_index, char* output, idx_t offset, idx_t length);

 private:
  void ResolveParts();

  Pool& pool_;
  deed::ResolveRequest request_;
  uint64_t total_bytes_ = 0;
  std::mutex mutex_;
  std::vector<deed::Part> parts_;
};

}  // namespace duckdb::deedstore
