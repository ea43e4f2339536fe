#include "gateway/transfer_times.h"

#include <algorithm>

#include "base/errors.h"
#include "catalog/properties.h"
#include "catalog/version.h"

namespace deed {
namespace {

constexpr size_t kMaxCachedBucketCount = 10'000;

uint64_t GetObjectIndex(const PartInfo& part) {
  return ParseVersionIndex(part.version).value_or(0);
}

}  // namespace

uint64_t BucketTransfer::GetModifiedTimeMs(const PartInfo& part) const {
  const uint64_t index = GetObjectIndex(part);
  if (index <= base_index || (max_index > 0 && index > max_index)) {
    return part.commit_time_ms;
  }
  return max_index > 0 ? time_ms : std::max(part.commit_time_ms, time_ms);
}

Task<Result<BucketTransfer>> TransferCache::FindTransfer(PoolClient client, std::string bucket,
                                                         std::span<const PartInfo> parts) {
  if (parts.empty()) {
    co_return BucketTransfer();
  }
  const uint64_t max_index = GetObjectIndex(*std::ranges::max_element(parts, {}, GetObjectIndex));
  if (const auto entry = entries_.find(bucket);
      entry != entries_.end() && entry->second.max_index >= max_index) {
    co_return entry->second.transfer;
  }
  DEED_CO_ASSIGN_OR_RETURN(const pb::Properties properties, co_await client.ReadProperties(bucket));
  const BucketTransfer transfer{properties.base_index(), GetTransferTimeMs(properties),
                                properties.max_transferred_index()};
  if (entries_.size() >= kMaxCachedBucketCount) {
    entries_.clear();
  }
  if (Entry& entry = entries_[bucket]; entry.max_index < max_index) {
    entry = {max_index, transfer};
  }
  co_return transfer;
}

}  // namespace deed
