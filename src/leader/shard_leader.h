#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "catalog/purge_plan.h"
#include "catalog/removed_range.h"
#include "format/peer.pb.h"
#include "leader/change_tap.h"
#include "leader/load_meter.h"
#include "leader/recent_removals.h"
#include "leader/retention_clock.h"
#include "leader/shard_views.h"
#include "leader/ttl_timers.h"
#include "leader/unproven_edits.h"
#include "leader/write_gate.h"
#include "replica/shard_replica.h"

namespace deed {

// One term of a shard, at its leader. Its state includes the records that are appended but not yet
// proven. The LogSession that adopted it appends these records and proves its answers.
class ShardLeader {
 public:
  // The answer to a query, which holds once `position` is in effect (S15).
  struct Answer {
    pb::Reply reply;
    PartPointer part;  // The result of a resolve.
    uint64_t position = 0;
    bool needs_proof = true;
  };

  // The state of the background work on the shard's parts.
  struct CatalogWork {
    bool has_prefetched = false;
    bool is_flushing = false;
    // The runs have all that the shard had at this `change_count`.
    std::optional<uint64_t> flushed_change_count;
    std::set<uint64_t> busy_tiers;  // The newest tier of each running compaction.
    Condition compaction_ended;
    RemovedRangeHints removed_ranges;
    PurgeProgress purge;
    // S116: the split, join or transfer after which no hidden part has needed the shard's runs.
    std::optional<uint64_t> checked_inheritance_index;
    TimePoint next_hidden_part_scan_time = {};
  };

  // Promotes `replica`.
  ShardLeader(ShardReplica replica, uint64_t term, RetentionClock& retention, TimePoint now);

  // Returns a change of this term that has no effect yet.
  Change CreateChange() const;
  // `effective_position` is that of the log.
  void Apply(const Change& change, const pb::Slot& slot, uint64_t effective_position);
  // See ReceiptTable::CompleteSlot.
  void CompleteSlot(const pb::Slot& slot) { replica_.CompleteSlot(slot); }
  Answer AnswerUnproven(const pb::Request& request, BlockSet& blocks) const;
  // Returns true if `reply` is a page that holds without a proof (S15).
  bool IsProvenPage(const pb::Request& request, const pb::Reply& reply) const;
  // Returns true if `request` is a lookup whose `min_position` is in effect here, so that `reply`
  // needs no read proof (S148). A sole shard then adds its latest position in effect to `reply`.
  bool AcceptMinPosition(const pb::Request& request, uint64_t effective_position,
                         pb::Reply& reply) const;
  // Records that the proof of `reply` has succeeded.
  void RecordProof(const pb::Reply& reply);

  // Replaces any earlier tap. The leader fills it for as long as the caller holds it.
  std::shared_ptr<ChangeTap> OpenTap(size_t max_part_count);

  // A listing of a position that has ended before this time has expired.
  uint64_t GetMinHistoryTimeMs() const;
  // Forgets the replaced versions whose retention period has ended.
  void ExpireRemovals();
  // Forgets the cached manifests of removed parts, which an erasure has deleted from the store.
  void ClearRecentRemovals() { recent_removals_.DropBefore(UINT64_MAX); }

  // The first request determines the successor.
  void RequestRelease(std::string successor_address) {
    if (!std::exchange(is_release_requested_, true)) {
      successor_address_ = std::move(successor_address);
    }
  }

  // Records that a checkpoint of this log holds a snapshot of the term.
  void RecordSnapshot() { has_snapshot_ = true; }
  bool has_snapshot() const { return has_snapshot_; }

  // The time of the latest request or change, while LogSession::active_shards has the shard.
  std::optional<TimePoint>& last_activity_time() { return last_activity_time_; }
  // For an operation or a read, but not for maintenance.
  void RecordUse(TimePoint now) { last_use_time_ = now; }
  void RecordPeerRequest(TimePoint now) { last_peer_request_time_ = now; }

  // Returns a position that covers the unproven changes to the part.
  uint64_t GetUnprovenPosition(std::string_view name) const {
    return unproven_edits_.GetLastPosition(name);
  }

  // Returns the shard's version index if that is a position of the whole namespace.
  std::optional<uint64_t> FindNamespaceIndex() const {
    return control_.IsSoleShard() ? std::optional(state().last_index()) : std::nullopt;
  }

  // Returns the time from the last transaction of the earlier terms to the adoption.
  std::chrono::milliseconds GetIdleTimeBeforeAdoption() const {
    return std::chrono::milliseconds(adoption_timestamp_ms_ -
                                     std::min(adoption_timestamp_ms_, adopted_time_ms_));
  }

  // Returns the commit time for a transaction that changes only this shard (S260).
  uint64_t CreateCommitTimeMs() const {
    return state().timeline().GetNextCommitTimeMs(retention_.CreateTimestampMs());
  }

  // Notes that a snapshot copies the current parts. Only the repacker uses this hint, so it is not
  // logged.
  void MarkPartsShared() { snapshot_index_ = state().last_index(); }
  bool MayBeInSnapshot(const SerializedPart& part) const {
    return part.GetFields().GetBoundIndex() <= snapshot_index_;
  }

  CatalogWork& catalog_work() { return catalog_work_; }
  // Set while the shard is verified: the erased epoch that it can still reach (S123).
  std::optional<uint64_t>& verification_epoch() { return verification_epoch_; }
  LoadMeter& load() { return load_; }
  ShardControl& control() { return control_; }
  const ShardControl& control() const { return control_; }
  TtlTimers& ttl_timers() { return ttl_timers_; }
  const TtlTimers& ttl_timers() const { return ttl_timers_; }
  WriteGate& gate() { return gate_; }
  ShardViews& views() { return views_; }
  const ShardViews& views() const { return views_; }
  // The tries that this leader runs and may still decide (S41).
  std::set<uint64_t>& active_try_ids() { return active_try_ids_; }

  const ShardReplica& replica() const { return replica_; }
  const ShardId& id() const { return replica_.id(); }
  const std::string& namespace_name() const { return id().namespace_name(); }
  uint64_t term() const { return replica_.term(); }
  const NamespaceState& state() const { return replica_.state(); }
  uint64_t appended_position() const { return replica_.position(); }
  bool is_release_requested() const { return is_release_requested_; }
  const std::string& successor_address() const { return successor_address_; }
  TimePoint adoption_time() const { return adoption_time_; }
  uint64_t adoption_index() const { return adoption_index_; }
  bool is_released() const { return replica_.is_released(); }
  uint64_t change_count() const { return change_count_; }  // In this term.
  // Returns true if a transaction across shards needs the shard to have a leader.
  bool HasTries() const {
    return !control_.locks().locks().empty() || !control_.decisions().empty() ||
           !active_try_ids_.empty();
  }
  std::optional<TimePoint> last_use_time() const { return last_use_time_; }
  TimePoint last_peer_request_time() const { return last_peer_request_time_; }

 private:
  pb::Reply AnswerListing(const pb::Request::List& list, BlockSet& blocks) const;

  ShardReplica replica_;
  RetentionClock& retention_;
  const TimePoint adoption_time_;
  const uint64_t adoption_index_ = state().last_index();
  // Of the last transaction of the earlier terms.
  const uint64_t adopted_time_ms_ = state().timeline().GetLastTransactionTimeMs();
  const uint64_t adoption_timestamp_ms_ = retention_.CreateTimestampMs();
  ShardControl control_{namespace_name(), state()};
  WriteGate gate_{control_};
  ShardViews views_{state()};
  std::set<uint64_t> active_try_ids_;
  TtlTimers ttl_timers_;
  LoadMeter load_;
  CatalogWork catalog_work_;
  std::optional<uint64_t> verification_epoch_;
  uint64_t snapshot_index_ = 0;
  UnprovenEdits unproven_edits_;
  std::weak_ptr<ChangeTap> tap_;
  RecentRemovals recent_removals_{state().last_index()};
  // The positions up to this version index are known to be in effect.
  uint64_t proven_index_ = state().last_index();
  std::optional<TimePoint> last_use_time_;
  std::optional<TimePoint> last_activity_time_;
  uint64_t change_count_ = 0;
  bool has_snapshot_ = false;
  bool is_release_requested_ = false;
  std::string successor_address_;
  TimePoint last_peer_request_time_ = TimePoint::min();
};

using ShardLeaderPointer = std::shared_ptr<ShardLeader>;

}  // namespace deed
