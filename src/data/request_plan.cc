#include "data/request_plan.h"

#include <algorithm>
#include <tuple>

#include "base/errors.h"
#include "data/cached_blocks.h"

namespace deed {
namespace {

// Reading a gap of this size takes about a tenth of a round trip.
constexpr uint64_t kMaxGapBytes = uint64_t{256} << 10;

struct ObjectSlice {
  const ObjectId* object = nullptr;
  ReadSlice slice;
};

std::vector<ObjectSlice> SplitReads(const std::vector<ExtentRead>& reads,
                                    uint64_t max_block_count) {
  std::vector<ObjectSlice> slices;
  slices.reserve(reads.size());
  for (const ExtentRead& read : reads) {
    DEED_CHECK(read.offset + read.output.size() <= read.extent.size);
    uint64_t offset = read.offset;
    for (std::span<char> output = read.output; !output.empty();) {
      const uint64_t length =
          std::min<uint64_t>(output.size(), max_block_count * kBlockBytes - offset % kBlockBytes);
      const BlockRange range{read.extent.hash, read.extent.size, offset, length};
      slices.push_back(
          {&read.extent.object, {read.extent.object_offset, range, output.first(length)}});
      offset += length;
      output = output.subspan(length);
    }
  }
  return slices;
}

}  // namespace

void RangeRequest::ShrinkToSlices() {
  if (!slices.empty()) {
    begin = slices.front().GetBegin();
    end = std::ranges::max(slices, {}, &ReadSlice::GetEnd).GetEnd();
  }
}

std::vector<RangeRequest> PlanRequests(const std::vector<ExtentRead>& reads,
                                       uint64_t max_block_count) {
  std::vector<ObjectSlice> slices = SplitReads(reads, max_block_count);
  std::ranges::sort(slices, [](const ObjectSlice& a, const ObjectSlice& b) {
    return std::forward_as_tuple(*a.object, a.slice.GetBegin()) <
           std::forward_as_tuple(*b.object, b.slice.GetBegin());
  });
  std::vector<RangeRequest> requests;
  for (const auto& [object, slice] : slices) {
    if (requests.empty() || requests.back().object != *object ||
        slice.GetBegin() > requests.back().end + kMaxGapBytes ||
        slice.GetEnd() > requests.back().begin + max_block_count * kStoredBlockBytes) {
      requests.push_back({.object = *object, .begin = slice.GetBegin()});
    }
    requests.back().end = std::max(requests.back().end, slice.GetEnd());
    requests.back().slices.push_back(slice);
  }
  return requests;
}

std::vector<ExtentRead> CopyCachedBlocks(BlockCache& cache, const std::vector<ExtentRead>& reads,
                                         TimePoint now) {
  std::vector<ExtentRead> misses;
  uint64_t hit_bytes = 0;
  for (const ExtentRead& read : reads) {
    bool was_miss = false;
    const auto copy_block = [&](const BlockKey& key, uint64_t offset, uint64_t length) {
      const std::span<char> output = read.output.subspan(offset - read.offset, length);
      const bool is_miss = !cache.CopyBlock(key, offset % kBlockBytes, output, now);
      if (!is_miss) {
        hit_bytes += length;
      } else if (was_miss) {
        misses.back().output = {misses.back().output.begin(), output.end()};
      } else {
        misses.push_back({read.extent, offset, output});
      }
      was_miss = is_miss;
      return true;
    };
    VisitBlocks({read.extent.hash, read.extent.size, read.offset, read.output.size()}, copy_block);
  }
  cache.AddHitBytes(hit_bytes);
  return misses;
}

void CopyCachedSlices(BlockCache& cache, RangeRequest& request, TimePoint now) {
  std::erase_if(request.slices, [&](const ReadSlice& slice) {
    const bool is_hit = CopyCachedRange(cache, slice.range, slice.output, now);
    if (is_hit) {
      cache.AddHitBytes(slice.output.size());
    }
    return is_hit;
  });
  request.ShrinkToSlices();
}

}  // namespace deed
