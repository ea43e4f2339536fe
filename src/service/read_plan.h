#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "deed/part.h"

namespace deed {

inline constexpr uint64_t kReadBatchBytes = uint64_t{4} << 20;

// The ranges of one Node::Read call.
struct ReadBatch {
  std::vector<FileRange> ranges;
  std::vector<uint64_t> file_sizes;  // Of the file of each range.
  uint64_t size = 0;                 // Of all ranges.
};

// Cuts a read of any size into batches of at most kReadBatchBytes, so that adjacent small files
// share one call. The files must outlive the plan.
class ReadPlan {
 public:
  explicit ReadPlan(std::span<const FileInfo> files, uint64_t first_offset = 0)
      : files_(files), offset_(first_offset) {}
  // Covers the bytes of `file` from `begin_offset` up to `end_offset`, both within its size.
  ReadPlan(const FileInfo& file, uint64_t begin_offset, uint64_t end_offset)
      : files_(&file, 1), offset_(begin_offset), omitted_tail_bytes_(file.size - end_offset) {}

  bool IsDone() const { return files_.empty(); }
  // `max_bytes` divides kReadBatchBytes.
  ReadBatch TakeBatch(uint64_t max_bytes = kReadBatchBytes);
  // Requires that more than `size` bytes of the first file remain.
  void SkipBytes(uint64_t size);

 private:
  std::span<const FileInfo> files_;
  uint64_t offset_ = 0;
  uint64_t omitted_tail_bytes_ = 0;
};

}  // namespace deed
