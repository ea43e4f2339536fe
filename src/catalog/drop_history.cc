#include "catalog/drop_history.h"

#include <algorithm>
#include <string>

#include "base/bytes.h"
#include "catalog/restore_history.h"
#include "deed/limits.h"
#include "runtime/hash.h"

namespace deed {
namespace {

constexpr uint64_t kSizeMask = 2047;
static_assert(kMaxPartNameBytes < kSizeMask);

}  // namespace

uint64_t ComputeNameDigest(std::string_view name) {
  const uint64_t hash = ParseBigEndian(ViewBytes(ComputeSha256(name)).substr(0, sizeof(uint64_t)));
  return (hash & ~kSizeMask) | std::min<uint64_t>(name.size(), kSizeMask);
}

size_t GetNameSize(uint64_t digest) { return digest & kSizeMask; }

bool HasPrefixWithDigest(std::string_view name, uint64_t prefix_digest) {
  return ComputeNameDigest(name.substr(0, GetNameSize(prefix_digest))) == prefix_digest;
}

void MergeDropHistory(const pb::DropHistory& later, pb::DropHistory& history) {
  const uint64_t last_index = history.indexes().empty() ? 0 : *history.indexes().rbegin();
  for (int entry = 0; entry < std::min(later.indexes_size(), later.prefix_digests_size());
       ++entry) {
    if (later.indexes(entry) > last_index) {
      history.add_indexes(later.indexes(entry));
      history.add_prefix_digests(later.prefix_digests(entry));
    }
  }
  if (const int excess_count = history.indexes_size() - kMaxDropHistorySize; excess_count > 0) {
    for (auto* values : {history.mutable_indexes(), history.mutable_prefix_digests()}) {
      values->erase(values->begin(), values->begin() + excess_count);
    }
    history.set_prefix_digests(0, ComputeNameDigest(""));
  }
}

uint64_t GetFenceIndex(const pb::DropFence& fence, uint32_t shard_number) {
  const auto index = static_cast<int>(shard_number);
  return index < fence.indexes_size() ? fence.indexes(index) : 0;
}

bool ViolatesDropFence(const pb::DropFence& fence, uint32_t shard_number,
                       const pb::Timeline& timeline, const pb::Scope& scope) {
  const uint64_t fence_index = GetFenceIndex(fence, shard_number);
  const pb::DropHistory& drops = timeline.drops();
  for (int entry = drops.indexes_size() - 1; entry >= 0 && drops.indexes(entry) > fence_index;
       --entry) {
    const auto is_dropped = [digest = drops.prefix_digests(entry)](const std::string& name) {
      return HasPrefixWithDigest(name, digest);
    };
    if (std::ranges::any_of(scope.names(), is_dropped)) {
      return true;
    }
  }
  // S104: an import also excludes an undo, which has a record but no state digest.
  return timeline.move_index() > fence_index ||
         (fence.restored_state_digest() == kImportStateDigest &&
          timeline.restores().records().index() > fence_index) ||
         (fence.excludes_other_restores() &&
          FindOtherRestoreIndex(timeline.restores(), fence.restored_state_digest()) > fence_index);
}

}  // namespace deed
