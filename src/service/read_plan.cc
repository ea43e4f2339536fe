#include "service/read_plan.h"

#include <algorithm>

#include "base/errors.h"

namespace deed {

ReadBatch ReadPlan::TakeBatch(uint64_t max_bytes) {
  constexpr size_t kMaxRangesPerBatch = 1024;
  ReadBatch batch;
  while (!IsDone() && batch.ranges.size() < kMaxRangesPerBatch) {
    const FileInfo& file = files_.front();
    const uint64_t end_offset = file.size - omitted_tail_bytes_;
    // Cuts at multiples of the batch size, so that no stored block is read twice.
    const uint64_t length = std::min(end_offset - offset_, max_bytes - offset_ % max_bytes);
    if (batch.size + length > max_bytes) {
      break;
    }
    batch.ranges.push_back({file.path, offset_, length});
    batch.file_sizes.push_back(file.size);
    batch.size += length;
    offset_ += length;
    if (offset_ == end_offset) {
      files_ = files_.subspan(1);
      offset_ = 0;
    }
  }
  return batch;
}

void ReadPlan::SkipBytes(uint64_t size) {
  offset_ += size;
  DEED_CHECK(!IsDone() && offset_ < files_.front().size - omitted_tail_bytes_);
}

}  // namespace deed
