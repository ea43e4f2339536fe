#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "attempt/attempt.h"
#include "attempt/resolver.h"
#include "format/control.pb.h"
#include "format/segment_kind.h"
#include "runtime/single_flight.h"
#include "zonal/fan_out.h"

namespace deed {

// A bucket counts for a segment only if its mirror's durable position is at most this far behind
// the segment's slot (S52).
inline constexpr uint64_t kMaxMirrorLagSlotCount = 15;

// The writer's side of a zonal log: its segments, and the mirror of its head in each bucket (S52).
class ZonalLog {
 public:
  enum class WriteOutcome {
    kChecked,    // A quorum holds the segment, and then a quorum of mirrors was own and open.
    kUnchecked,  // The segment is proven. Like a checked one, it needs a later read of the head.
    kEnded,      // The log is fenced, or is continued by another run of this process.
  };

  // If it is allowed, the writer's quorum is all three buckets, and it also writes each segment to
  // the standard bucket once any bucket holds it. That write replaces the quorum once a bucket has
  // not answered for at most `delay`, until all answer again. Otherwise the writer waits for two
  // buckets, and reports their absence after `delay` (S96).
  struct Fallback {
    bool is_allowed = false;
    Duration delay;
  };

  ZonalLog(PoolAccess& standard, BucketSet& set, LogId log, Fallback fallback);

  ObjectKind GetSegmentKind() const {
    return fallback_.is_allowed ? kAllCopiesSegmentKind : ObjectKind::kSegment;
  }

  // The segment must have been encoded with that kind. `observer` gets the lasting rejections that
  // may leave it without a quorum, also after the return, until this object is destroyed.
  Task<WriteOutcome> WriteSegment(Attempt attempt, RejectionObserver observer = nullptr);

  // All segments before `position` are durable. Later writes store that in the mirrors.
  void SetDurablePosition(uint64_t position);

  // Precedes the write of these values to the head. Returns false if the log has ended.
  Task<bool> MirrorCheckpoint(uint64_t checkpoint_number, Epoch min_epoch);

  // For the checks of S15. Fails with kMissingObject if the slot holds no segment that is in
  // effect. Otherwise returns the trailer of some copy, which proves no write.
  Task<Result<GetReply>> CheckSlot(std::string key, TimePoint deadline);

 private:
  // Each bucket votes true, or false if the log has ended.
  using Votes = FanOut<bool>;

  bool IsDecided(const Votes& votes) const;
  Task<Status> CreateMirror(size_t index);
  Task<Status> WaitForMirror(size_t index);
  bool IsOwnAndOpen(const pb::Head& mirror) const;
  Task<Result<bool>> ReadMirror(size_t index);
  Task<Result<bool>> RaiseMirror(size_t index);
  Task<Status> MirrorPosition(size_t index);
  Future<Status> StartPositionUpdate(size_t index);
  Task<Status> WaitForMirroredPosition(size_t index, uint64_t sequence);
  Task<Result<bool>> WriteCopy(size_t index, Attempt attempt);
  Task<Result<bool>> VoteForSegment(size_t index, Attempt attempt, Future<bool> has_copy);
  template <typename RequestVote>
  Task<Result<bool>> RepeatUntilVote(size_t index, RequestVote request_vote,
                                     RejectionObserver observer = nullptr);
  Task<WriteOutcome> WriteStandardCopy(Attempt attempt, Future<bool> has_copy,
                                       RejectionObserver observer);
  Task<> WaitForStandardWrites(size_t max_write_count);
  Task<WriteOutcome> WaitForVotes(Votes& votes);
  Task<WriteOutcome> CheckMirrors();

  // Records a missing quorum if `is_decided` does not hold in time.
  template <typename T, typename Predicate>
  Task<> WaitForTimelyQuorum(FanOut<T>& results, Predicate is_decided);
  // Returns false if the fallback is allowed, `is_decided` does not hold in time, and a bucket has
  // answered.
  template <typename T, typename Predicate>
  Task<bool> WaitBeforeFallback(FanOut<T>& results, Predicate is_decided);
  void RecordMissingQuorum();

  PoolAccess& standard_;
  Runtime& runtime_ = standard_.runtime;
  BucketSet& set_;
  const LogId log_;
  const Fallback fallback_;
  const size_t quorum_ = fallback_.is_allowed ? kZonalBucketCount : kZonalQuorum;
  pb::Head proposed_;
  bool lacks_quorum_ = false;  // Only the answers of a quorum end it.
  Condition quorum_lost_;
  std::array<bool, kZonalBucketCount> has_mirror_{};
  std::array<uint64_t, kZonalBucketCount> mirrored_positions_{};
  bool has_position_veto_ = false;  // An update of the position has found the log ended.
  Condition position_advanced_;
  SingleFlight<size_t> mirror_creations_{runtime_};
  SingleFlight<size_t> position_updates_{runtime_};
  TaskScope requests_{runtime_};
  // Each runs the write of one proven segment to the standard bucket. The oldest is the first.
  std::vector<std::shared_ptr<TaskScope>> standard_writes_;
};

}  // namespace deed
