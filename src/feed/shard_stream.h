#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "feed/history_reader.h"
#include "feed/subscriber_table.h"
#include "placement/placement_policy.h"

namespace deed {

// The recent events of one shard at one node (S61). It takes them from the node's own log if that
// leads the shard, otherwise from the leader or a relay, and from the store where those leave a
// gap.
class ShardStream {
 public:
  // The memory of all streams of a node.
  struct Usage {
    size_t size_bytes = 0;
    size_t stream_count = 0;
  };

  struct Dependencies {
    Runtime& runtime;
    const NodeIdentity& identity;
    const FeedTuning& tuning;
    const PlacementPolicy& placement;
    OwnLog& own_log;
    PeerClient& peers;
    LeaderDirectory& directory;
    HistoryReader& history;
  };

  // `start` need not be valid: the stream then continues at the shard's current position.
  ShardStream(const Dependencies& dependencies, Usage& usage, ShardId id, pb::ShardPosition start);
  ~ShardStream();

  // Fills the buffer until the stream has had no subscription for the idle timeout.
  Task<> Run();

  // Answers the poll of another node.
  Task<pb::Reply> ServePoll(const pb::Request& request, TimePoint deadline);

  void AddSubscription() { ++subscription_count_; }
  void RemoveSubscription();

  // Returns true if this node has heard from the leader lately, and accepts subscribers.
  bool CanRelay() const;

  const ShardId& id() const { return id_; }
  const EventBuffer& buffer() const { return buffer_; }
  // S63: the buffer has reached every change that was in effect at this time.
  TimePoint confirmation_time() const { return confirmation_time_; }
  // Is notified when the buffer or the source changes.
  Condition& changed() { return changed_; }

 private:
  enum class PollResult { kCurrent, kRedirected, kGap, kFailed, kNoRoute };

  bool IsUsed() const;
  bool AcceptsSubscribers() const;
  Task<> FollowOwnLog(SessionPointer session, ShardLeaderPointer shard);
  Task<> AppendChanges(std::vector<Change> changes, LogId log);
  Task<PollResult> PollSource();
  PollResult ApplyPoll(pb::FollowReply& reply, bool has_waited, TimePoint send_time);
  PollResult LeaveSource();
  // Returns false unless the buffer has reached the position that the shard had during the call.
  Task<bool> CatchUp();
  Task<> LoadIfUnloaded();
  void AppendEvents(EventList events);
  void RecordConfirmation(TimePoint time);
  void SetPath(std::vector<uint64_t> path);

  const Dependencies dependencies_;
  Runtime& runtime_ = dependencies_.runtime;
  const FeedTuning& tuning_ = dependencies_.tuning;
  const uint64_t process_id_ = dependencies_.identity.process_id;
  Usage& usage_;
  const ShardId id_;
  EventBuffer buffer_;
  SubscriberTable subscribers_;
  size_t subscription_count_ = 0;
  TimePoint last_use_time_ = runtime_.GetTime();
  TimePoint heartbeat_time_ = TimePoint::min();  // Of the source's last answer.
  TimePoint confirmation_time_ = TimePoint::min();
  std::vector<uint64_t> path_;   // The processes from the leader to this one.
  std::string relay_address_;    // Of the source. Empty for the leader.
  bool is_attached_ = false;     // The source has accepted the last poll.
  size_t redirect_count_ = 0;    // Since the last poll of the leader.
  int relay_failure_count_ = 0;  // Since the last accepted poll.
  Condition changed_;
  Condition adopted_;  // Is notified when a poll finds that this node leads the shard.
};

}  // namespace deed
