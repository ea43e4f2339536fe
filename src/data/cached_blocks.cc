#include "data/cached_blocks.h"

#include <memory>
#include <utility>

namespace deed {

bool CopyCachedRange(BlockCache& cache, const BlockRange& range, std::span<char> output,
                     TimePoint now) {
  return VisitBlocks(range, [&](const BlockKey& key, uint64_t offset, uint64_t length) {
    return cache.CopyBlock(key, offset % kBlockBytes, output.subspan(offset - range.offset, length),
                           now);
  });
}

// Copies each block, because a reference would keep the whole reply in memory.
void InsertVerifiedBlocks(BlockCache& cache, const BlockRange& range, const Cord& blocks,
                          TimePoint request_time) {
  VisitBlocks(range, [&](const BlockKey& key, uint64_t /*offset*/, uint64_t /*length*/) {
    // NOLINTNEXTLINE(modernize-avoid-c-arrays)
    BlockCache::BlockBytes bytes = std::make_unique_for_overwrite<char[]>(key.size);
    const Cord content =
        blocks.Subcord(key.index * kStoredBlockBytes - range.GetStoredBegin(), key.size);
    char* output = bytes.get();
    for (const absl::string_view chunk : content.Chunks()) {
      output += chunk.copy(output, chunk.size());
    }
    cache.InsertBlock(key, std::move(bytes), request_time);
    return true;
  });
}

}  // namespace deed
