// Turns reads of extents into ranged store requests. Every function is thread-safe.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "data/blocks.h"
#include "format/ids.h"
#include "runtime/block_cache.h"

namespace deed {

struct LocatedExtent {
  ObjectId object;
  uint64_t object_offset = 0;  // Of the first block.
  Sha256Digest hash{};
  uint64_t size = 0;  // Of the content.
};

// Asks for the content of `extent` from `offset`, as much as fills `output`.
struct ExtentRead {
  LocatedExtent extent;
  uint64_t offset = 0;
  std::span<char> output;
};

// The part of an ExtentRead that one request serves.
struct ReadSlice {
  uint64_t GetBegin() const { return extent_offset + range.GetStoredBegin(); }
  uint64_t GetEnd() const { return extent_offset + range.GetStoredEnd(); }

  uint64_t extent_offset = 0;  // In the object.
  BlockRange range;
  std::span<char> output;
};

// Consecutive bytes of one object.
struct RangeRequest {
  // Call it after removing slices.
  void ShrinkToSlices();

  ObjectId object;
  uint64_t begin = 0;
  uint64_t end = 0;
  std::vector<ReadSlice> slices = {};  // Sorted. The first one starts at `begin`.
};

// Nearby reads of one object share a request of at most `max_block_count` blocks.
std::vector<RangeRequest> PlanRequests(const std::vector<ExtentRead>& reads,
                                       uint64_t max_block_count);

// Copies the cached blocks of `reads` to their outputs, and returns the reads of the other blocks.
std::vector<ExtentRead> CopyCachedBlocks(BlockCache& cache, const std::vector<ExtentRead>& reads,
                                         TimePoint now);

// Copies the wholly cached slices of `request` to their outputs, and shrinks it to the others.
void CopyCachedSlices(BlockCache& cache, RangeRequest& request, TimePoint now);

}  // namespace deed
