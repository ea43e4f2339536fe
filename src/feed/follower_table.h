#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "feed/follower_replica.h"
#include "feed/stream_table.h"

namespace deed {

// A replica that a stream keeps current.
struct Follower {
  enum class State : uint8_t { kLoading, kFollowing, kEnded };

  State state = State::kLoading;
  std::optional<FollowerReplica> replica;  // Is complete in kFollowing.
  uint32_t generation = 0;                 // Of the shard map. A split or a join ends the follower.
  Condition changed;
  size_t counted_bytes = 0;  // Its share of the table's memory.
};

using FollowerPointer = std::shared_ptr<Follower>;

// Decides which shards this node follows, and runs their followers. A shard is followed once the
// node has read more of its parts than a load would, and for as long as that saves transfers.
class FollowerTable {
 public:
  // With a `limit_bytes` of zero, it follows nothing.
  FollowerTable(Runtime& runtime, const FeedTuning& tuning, size_t limit_bytes, PartLister& lister,
                HistoryReader& history, StreamTable& streams)
      : runtime_(runtime),
        tuning_(tuning),
        limit_bytes_(limit_bytes),
        lister_(lister),
        history_(history),
        streams_(streams) {}

  // Records that a caller has read this many parts of `shard`. It may start a follower.
  void RecordRead(const ShardId& shard, uint64_t part_count);

  // Returns null unless the shard's follower is loading or following.
  FollowerPointer Find(const ShardId& shard) const;

  // Returns the shard's replica if it has reached `position`, and has the names that `generation`
  // gives the shard (S148). Otherwise returns null. The result is valid until the next suspension.
  FollowerReplica* FindReplica(const ShardId& shard, uint32_t generation,
                               const pb::ShardPosition& position) const;

  // Keeps the manifest of `part` if the shard's follower has that version, and memory is free.
  void StoreManifest(const ShardId& shard, PartPointer part);

  // Ends the followers, and starts no other.
  void Stop();

 private:
  struct Demand {
    TimePoint start_time;
    uint64_t read_count = 0;      // Since `start_time`.
    uint64_t min_read_count = 0;  // Before it is worth asking for the shard's size again.
    bool is_running = false;
  };

  Task<> RunFollower(ShardId shard, Demand& demand);
  Task<Status> LoadAndFollow(const ShardId& shard, Demand& demand, Follower& follower,
                             const pb::ShardPosition& start);
  Task<Status> LoadParts(const ShardId& shard, Follower& follower);
  // Waits until `deadline` for the events after `position`.
  Task<Result<EventList>> ReadEvents(const Subscription& stream, pb::ShardPosition position,
                                     TimePoint deadline);
  // Fails if the followers exceed their memory.
  Status CountBytes(Follower& follower);
  bool HasSpace(size_t size_bytes) const;

  Runtime& runtime_;
  const FeedTuning tuning_;
  size_t limit_bytes_;
  PartLister& lister_;
  HistoryReader& history_;
  StreamTable& streams_;
  size_t size_bytes_ = 0;
  std::map<ShardId, Demand> demands_;
  std::map<ShardId, FollowerPointer> followers_;
  TaskScope tasks_{runtime_};
};

}  // namespace deed
