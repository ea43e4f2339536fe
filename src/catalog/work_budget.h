#pragma once

#include <cstddef>
#include <limits>

namespace deed {

// Bounds the CPU time for planning and appending one record. By default there is no bound.
class WorkBudget {
 public:
  WorkBudget() = default;
  explicit WorkBudget(size_t max_part_count)
      : max_part_count_(max_part_count), max_bytes_(kMaxBytes) {}

  // Each returns false if the budget is exceeded.
  bool SpendOnParts(size_t count) {
    part_count_ += count;
    return !IsExceeded();
  }
  bool SpendOnCopying(size_t manifest_bytes) {
    bytes_ += manifest_bytes;
    return !IsExceeded();
  }
  bool SpendOnRebuilding(size_t manifest_bytes) {
    return SpendOnCopying(kRebuildCostFactor * manifest_bytes);
  }

  bool IsExceeded() const { return part_count_ > max_part_count_ || bytes_ > max_bytes_; }
  size_t max_part_count() const { return max_part_count_; }

 private:
  static constexpr size_t kMaxBytes = size_t{4} << 20;
  // The cost of decoding, sorting, hashing and encoding a manifest, relative to copying it.
  static constexpr size_t kRebuildCostFactor = 16;

  size_t max_part_count_ = std::numeric_limits<size_t>::max();
  size_t max_bytes_ = std::numeric_limits<size_t>::max();
  size_t part_count_ = 0;
  size_t bytes_ = 0;
};

}  // namespace deed
