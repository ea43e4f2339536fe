// Ranges of extents in a BlockCache. Every function is thread-safe.
#pragma once

#include <algorithm>
#include <span>

#include "data/blocks.h"
#include "runtime/block_cache.h"

namespace deed {

// Calls `visit(const BlockKey&, uint64_t offset, uint64_t length)` for each block of `range`, with
// the part of `range` in that block as offsets in the extent. Returns false as soon as `visit`
// does.
template <typename Visitor>
bool VisitBlocks(const BlockRange& range, Visitor visit) {
  const uint64_t end_offset = range.offset + range.length;
  for (uint64_t offset = range.offset; offset < end_offset;) {
    const uint64_t index = offset / kBlockBytes;
    const uint64_t block_size = std::min(kBlockBytes, range.extent_size - index * kBlockBytes);
    const uint64_t length = std::min(end_offset - offset, kBlockBytes - offset % kBlockBytes);
    const BlockKey key{range.extent_hash, static_cast<uint32_t>(index),
                       static_cast<uint32_t>(block_size)};
    if (!visit(key, offset, length)) {
      return false;
    }
    offset += length;
  }
  return true;
}

// Copies `range` to `output`. Returns false at the first miss.
bool CopyCachedRange(BlockCache& cache, const BlockRange& range, std::span<char> output,
                     TimePoint now);

// Inserts `blocks`, which DecodeBlocks has verified for `range`.
void InsertVerifiedBlocks(BlockCache& cache, const BlockRange& range, const Cord& blocks,
                          TimePoint request_time);

}  // namespace deed
