#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "leader/shard_leader.h"
#include "runtime/condition.h"

namespace deed {

// Bounds the state of the idle shards that this node has adopted for one use, such as a drop. Above
// half of the limit, the unloader evicts them without waiting for their idle timeout (S36).
class WokenShards {
 public:
  // A shard is idle if its newest receipt is older than `min_idle_duration`.
  WokenShards(Runtime& runtime, uint64_t limit_bytes, Duration min_idle_duration)
      : runtime_(runtime), limit_bytes_(limit_bytes), min_idle_duration_(min_idle_duration) {}

  // Ignores a `shard` that is null or was not idle.
  void RecordAdoption(const ShardLeaderPointer& shard);

  // Precedes an adoption. Waits while the limit is exceeded and an unloader is running.
  Task<Status> WaitForSpace(TimePoint deadline);

  // The remaining methods are for the unloader.
  void SetUnloaderRunning(bool is_running);

  // Returns the shards once they exceed half of the limit.
  Task<std::vector<ShardLeaderPointer>> WaitForExcess();

  // Returns true if `shard` was used only just after its adoption, and is not in use.
  bool IsEvictable(const ShardLeader& shard) const;
  // Returns true if `shard` should have become evictable by now.
  bool IsOverdue(const ShardLeader& shard) const;

  // For a shard that is unloaded, or that stays loaded like any other.
  void Remove(const ShardLeader& shard);

 private:
  struct Entry {
    std::weak_ptr<ShardLeader> shard;
    uint64_t size_bytes = 0;
  };
  using EntryMap = std::map<ShardId, Entry>;

  bool Contains(const ShardLeader& shard) const;
  void Erase(EntryMap::iterator entry);

  Runtime& runtime_;
  const uint64_t limit_bytes_;
  const Duration min_idle_duration_;
  EntryMap entries_;
  uint64_t size_bytes_ = 0;
  bool is_unloader_running_ = false;
  Condition changed_;
};

}  // namespace deed
