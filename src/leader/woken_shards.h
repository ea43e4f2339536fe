#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "leader/shard_leader.h"
#include "runtime/condition.h"

namespace deed {

// Bounds the state of the idle shards that this node has adopted for one use, such as a drop, and
// the large properties of all shards, which no flush frees. Above half of the limit, the unloader
// evicts these shards without waiting for their idle timeout (S36).
class WokenShards {
 public:
  // A shard is idle if its newest receipt is older than `min_idle_duration`, which defaults to the
  // retention period.
  WokenShards(Runtime& runtime, uint64_t limit_bytes, const RetentionClock& retention,
              std::optional<Duration> min_idle_duration, bool counts_properties)
      : runtime_(runtime),
        limit_bytes_(limit_bytes),
        retention_(retention),
        min_idle_duration_(min_idle_duration),
        counts_properties_(counts_properties) {}

  // Ignores a `shard` that is null, or that was not idle and has no large properties.
  void RecordAdoption(const ShardLeaderPointer& shard);

  bool CountsProperties(uint64_t size_bytes) const;
  // Both ignore a `shard` that is null, and small properties. The first counts the shard's own.
  void RecordProperties(const ShardLeaderPointer& shard);
  void RecordProperties(const ShardLeaderPointer& shard, uint64_t size_bytes);

  // Precedes an adoption, or large properties. Waits while the limit is exceeded and an unloader is
  // running.
  Task<Status> WaitForSpace(TimePoint deadline);

  // The remaining methods are for the unloader.
  void SetUnloaderRunning(bool is_running);

  // Returns the shards once they exceed half of the limit. It omits the most recently used ones
  // with properties that fit in three eighths of it.
  Task<std::vector<ShardLeaderPointer>> WaitForExcess();

  // Returns true if `shard` is not in use, and has large properties or was used only just after its
  // adoption.
  bool IsEvictable(const ShardLeader& shard) const;
  // Call it periodically. Returns true once `shard` has had more than one use since its adoption,
  // unless it has large properties.
  bool ObserveRepeatedUse(const ShardLeader& shard);
  // Returns true if `shard` should have become evictable by now.
  bool IsOverdue(const ShardLeader& shard) const;

  // For a shard that is unloaded, or that stays loaded like any other.
  void Remove(const ShardLeader& shard);

 private:
  struct Entry {
    std::weak_ptr<ShardLeader> shard;
    uint64_t size_bytes = 0;
    bool has_properties = false;
    std::optional<TimePoint> observed_use_time = {};
    int observed_use_count = 0;
  };
  using EntryMap = std::map<ShardId, Entry>;

  const Entry* FindEntry(const ShardLeader& shard) const;
  void SetEntry(const ShardLeaderPointer& shard, uint64_t size_bytes, bool has_properties);
  void OmitRecentlyUsed(std::vector<ShardLeaderPointer>& shards) const;
  void Erase(EntryMap::iterator entry);

  Runtime& runtime_;
  const uint64_t limit_bytes_;
  const RetentionClock& retention_;
  const std::optional<Duration> min_idle_duration_;
  const bool counts_properties_;
  EntryMap entries_;
  uint64_t size_bytes_ = 0;
  bool is_unloader_running_ = false;
  Condition changed_;
};

}  // namespace deed
