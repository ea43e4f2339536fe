#include "leader/woken_shards.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "catalog/internal_parts.h"

namespace deed {
namespace {

// The use that caused an adoption, its purge and its first checkpoint end within this time.
constexpr Duration kFirstUseDuration = 10s;
constexpr Duration kMinUnusedDuration = 500ms;
// The lock, the record and the outcome of one transaction can each appear as a use.
constexpr int kMaxFirstUseCount = 3;
// Smaller properties take less memory than the rest of a shard.
constexpr uint64_t kMinCountedPropertyBytes = 4096;

TimePoint GetUseTime(const ShardLeader& shard) {
  return shard.last_use_time().value_or(shard.adoption_time());
}

}  // namespace

void WokenShards::RecordAdoption(const ShardLeaderPointer& shard) {
  RecordProperties(shard);
  if (shard == nullptr || shard->state().last_index() == 0 || FindEntry(*shard) != nullptr) {
    return;
  }
  const uint64_t last_use_ms = shard->state().receipts().FindNewestTimeMs().value_or(0);
  if (last_use_ms + min_idle_duration_.value_or(retention_.GetRetention()) / 1ms >
      runtime_.GetWallTimeMs()) {
    return;
  }
  SetEntry(shard, shard->state().EstimateEncodedBytes(), /*has_properties=*/false);
}

bool WokenShards::CountsProperties(uint64_t size_bytes) const {
  return counts_properties_ && size_bytes >= kMinCountedPropertyBytes;
}

void WokenShards::RecordProperties(const ShardLeaderPointer& shard) {
  if (counts_properties_ && shard != nullptr && shard->control().shared_properties() != nullptr) {
    const PartPointer part = shard->state().FindPart(kPropertiesPartName);
    RecordProperties(shard, part == nullptr ? 0 : part->bytes().size());
  }
}

// A leader has the properties both encoded and decoded.
void WokenShards::RecordProperties(const ShardLeaderPointer& shard, uint64_t size_bytes) {
  if (shard == nullptr || !CountsProperties(size_bytes)) {
    return;
  }
  const uint64_t state_bytes = shard->state().EstimateEncodedBytes();
  SetEntry(shard, size_bytes + std::max(size_bytes, state_bytes), /*has_properties=*/true);
}

void WokenShards::SetEntry(const ShardLeaderPointer& shard, uint64_t size_bytes,
                           bool has_properties) {
  Entry& entry = entries_[shard->id()];
  size_bytes_ -= entry.size_bytes;
  entry = {shard, sizeof(ShardLeader) + size_bytes, has_properties};
  size_bytes_ += entry.size_bytes;
  changed_.NotifyAll();
}

Task<Status> WokenShards::WaitForSpace(TimePoint deadline) {
  const auto has_space = [this] { return size_bytes_ <= limit_bytes_ || !is_unloader_running_; };
  if (!has_space() && !co_await changed_.WaitUntil(has_space, deadline)) {
    co_return MakeError(
        StatusCode::kOverloaded,
        "the node is unloading {} bytes of idle namespaces and properties; the limit is {}",
        size_bytes_, limit_bytes_);
  }
  co_return Status();
}

void WokenShards::SetUnloaderRunning(bool is_running) {
  is_unloader_running_ = is_running;
  changed_.NotifyAll();
}

Task<std::vector<ShardLeaderPointer>> WokenShards::WaitForExcess() {
  const auto has_excess = [this] { return size_bytes_ > limit_bytes_ / 2; };
  while (true) {
    co_await changed_.WaitUntil(has_excess);
    std::vector<ShardLeaderPointer> shards;
    for (auto next = entries_.begin(); next != entries_.end();) {
      const auto entry = next++;
      if (ShardLeaderPointer shard = entry->second.shard.lock(); shard && !shard->is_released()) {
        shards.push_back(std::move(shard));
      } else {
        Erase(entry);
      }
    }
    if (has_excess()) {
      OmitRecentlyUsed(shards);
      co_return shards;
    }
  }
}

void WokenShards::OmitRecentlyUsed(std::vector<ShardLeaderPointer>& shards) const {
  if (!counts_properties_) {
    return;
  }
  std::ranges::sort(shards, std::greater(),
                    [](const ShardLeaderPointer& shard) { return GetUseTime(*shard); });
  uint64_t size_bytes = 0;
  std::erase_if(shards, [&](const ShardLeaderPointer& shard) {
    const Entry& entry = *FindEntry(*shard);
    size_bytes += entry.has_properties ? entry.size_bytes : 0;
    return entry.has_properties && size_bytes <= limit_bytes_ / 8 * 3;
  });
}

bool WokenShards::IsEvictable(const ShardLeader& shard) const {
  const TimePoint end_time = shard.adoption_time() + kFirstUseDuration;
  const Entry* entry = FindEntry(shard);
  return entry != nullptr && (entry->has_properties || GetUseTime(shard) < end_time) &&
         runtime_.GetTime() >= GetUseTime(shard) + kMinUnusedDuration;
}

bool WokenShards::ObserveRepeatedUse(const ShardLeader& shard) {
  if (FindEntry(shard) == nullptr) {
    return false;
  }
  Entry& entry = entries_.at(shard.id());
  if (std::exchange(entry.observed_use_time, shard.last_use_time()) != shard.last_use_time()) {
    ++entry.observed_use_count;
  }
  return !entry.has_properties && entry.observed_use_count > kMaxFirstUseCount;
}

bool WokenShards::IsOverdue(const ShardLeader& shard) const {
  const Entry* entry = FindEntry(shard);
  return (entry == nullptr || !entry->has_properties) &&
         runtime_.GetTime() >= shard.adoption_time() + kFirstUseDuration + kMinUnusedDuration;
}

void WokenShards::Remove(const ShardLeader& shard) {
  if (FindEntry(shard) != nullptr) {
    Erase(entries_.find(shard.id()));
  }
}

const WokenShards::Entry* WokenShards::FindEntry(const ShardLeader& shard) const {
  const auto entry = entries_.find(shard.id());
  return entry != entries_.end() && entry->second.shard.lock().get() == &shard ? &entry->second
                                                                               : nullptr;
}

void WokenShards::Erase(EntryMap::iterator entry) {
  size_bytes_ -= entry->second.size_bytes;
  entries_.erase(entry);
  changed_.NotifyAll();
}

}  // namespace deed
