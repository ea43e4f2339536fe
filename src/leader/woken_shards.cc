#include "leader/woken_shards.h"

#include <algorithm>

namespace deed {
namespace {

// The use that caused an adoption, its purge and its first checkpoint end within this time.
constexpr Duration kFirstUseDuration = 10s;
constexpr Duration kMinUnusedDuration = 500ms;

}  // namespace

void WokenShards::RecordAdoption(const ShardLeaderPointer& shard) {
  if (shard == nullptr || shard->state().last_index() == 0 || Contains(*shard)) {
    return;
  }
  const uint64_t last_use_ms = shard->state().receipts().FindNewestTimeMs().value_or(0);
  if (last_use_ms + min_idle_duration_ / 1ms > runtime_.GetWallTimeMs()) {
    return;
  }
  Entry& entry = entries_[shard->id()];
  size_bytes_ -= entry.size_bytes;
  entry = {shard, sizeof(ShardLeader) + shard->state().EstimateEncodedBytes()};
  size_bytes_ += entry.size_bytes;
  changed_.NotifyAll();
}

Task<Status> WokenShards::WaitForSpace(TimePoint deadline) {
  const auto has_space = [this] { return size_bytes_ <= limit_bytes_ || !is_unloader_running_; };
  if (!has_space() && !co_await changed_.WaitUntil(has_space, deadline)) {
    co_return MakeError(StatusCode::kOverloaded,
                        "the node is unloading {} bytes of idle namespaces; the limit is {}",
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
      co_return shards;
    }
  }
}

bool WokenShards::IsEvictable(const ShardLeader& shard) const {
  const TimePoint end_time = shard.adoption_time() + kFirstUseDuration;
  const TimePoint use_time = shard.last_use_time().value_or(shard.adoption_time());
  return Contains(shard) && use_time < end_time &&
         runtime_.GetTime() >= use_time + kMinUnusedDuration;
}

bool WokenShards::IsOverdue(const ShardLeader& shard) const {
  return runtime_.GetTime() >= shard.adoption_time() + kFirstUseDuration + kMinUnusedDuration;
}

void WokenShards::Remove(const ShardLeader& shard) {
  if (Contains(shard)) {
    Erase(entries_.find(shard.id()));
  }
}

bool WokenShards::Contains(const ShardLeader& shard) const {
  const auto entry = entries_.find(shard.id());
  return entry != entries_.end() && entry->second.shard.lock().get() == &shard;
}

void WokenShards::Erase(EntryMap::iterator entry) {
  size_bytes_ -= entry->second.size_bytes;
  entries_.erase(entry);
  changed_.NotifyAll();
}

}  // namespace deed
