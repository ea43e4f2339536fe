#pragma once

#include <absl/cleanup/cleanup.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "attempt/register.h"
#include "log/log_writer.h"
#include "runtime/coalescer.h"

namespace deed {

// The writer's side of its log's head: sends the reads that its SlotTracker needs, looks for fences
// and release requests, and names checkpoints. Ends the log when the head is fenced (S7), or shows
// that this process or its pool was restored from an earlier state (S5, S27).
class HeadMonitor {
 public:
  // Returns false if the request is obsolete, so that it can leave the head.
  using ReleaseHandler = std::function<bool(const pb::NamespaceTerm&)>;

  // `on_release_request` may be called repeatedly for the same request.
  HeadMonitor(PoolAccess& pool, LogWriter& writer, const LogOptions& options,
              Revision<pb::Head> head, ReleaseHandler on_release_request);

  // Returns once reads that were sent after this call show that the log is open and has no segment
  // in effect that this process lacks (S15).
  Task<Status> ProveOpen(TimePoint deadline);

  // Overwrites the checkpoint, the floor and the epoch of the head, unless it is fenced (S8).
  Task<Status> NameCheckpoint(uint64_t checkpoint_number, uint64_t position, Epoch min_epoch);

  // The following calls of NameCheckpoint also write `report`.
  void SetErasureReport(pb::ErasureReport report) { erasure_report_ = std::move(report); }

  // Returns the record of progress for an object of the next checkpoint. The head is rewritten
  // while such an upload, or that of a segment, takes long but advances.
  std::shared_ptr<UploadProgress> TrackCheckpointUpload();

  // Also reads the member shard `key`, which lists the log, while the writer is busy. A copy from
  // before the log may be written over the pool and leave the log's own objects intact (S27).
  void WatchMemberShard(std::string key) { member_shard_key_ = std::move(key); }

  // Keeps release requests for `term` in the head while the result exists. Others see the binding
  // of a term before this log serves it, and they request its release only once.
  [[nodiscard]] auto RetainRequests(std::string namespace_name, uint64_t term) {
    const auto entry = retained_terms_.emplace(std::move(namespace_name), term);
    return absl::Cleanup([this, entry] { retained_terms_.erase(entry); });
  }

  // Returns the time for which head reads have been outstanding without a reply.
  Duration GetStallDuration() const;

  // Returns the newest head that the writer has seen.
  const pb::Head& value() const { return head_.value; }

 private:
  Task<> RunPoller();
  bool IsLongUploadAdvancing() const;
  Task<> ReportUploadProgress();
  bool IsWriterBusy() const;
  Duration GetReadRoundInterval() const;
  TimePoint GetMinSegmentRoundTime() const;
  bool IsSegmentRoundNeeded() const;
  TimePoint GetReadRoundTime() const;
  TimePoint GetNextRoundTime() const;
  Task<> RunRound(SlotTracker::Round round, Permit permit);
  Task<Status> ReadHead(std::optional<Permit> permit);
  Task<bool> IsFenceAbsent(std::optional<Permit> permit);
  Task<> CheckFence(SlotTracker::RoundNumber round);
  bool MayHeadBeReopened() const;
  Task<Result<GetReply>> ReadTrailer(std::string key, std::optional<Permit> permit = {});
  Task<> CheckSlot(SlotTracker::RoundNumber round, uint64_t sequence, bool& has_failed);
  void StartMembershipCheck();
  Task<> CheckMembership();
  Task<> RunSegmentChecks();
  Task<Status> CheckRecentSegments();
  Task<> CheckExists(ObjectId object);
  bool IsOwnAndOpen(const pb::Head& head) const;
  void EndLog();
  Status Observe(Revision<pb::Head> head);
  Status GetSealedError() const;

  PoolAccess& pool_;
  LogWriter& writer_;
  const LogOptions options_;
  Revision<pb::Head> head_;
  ReleaseHandler on_release_request_;
  std::multiset<std::pair<std::string, uint64_t>> retained_terms_;
  pb::ErasureReport erasure_report_;

  TimePoint last_read_time_;
  TimePoint last_segment_round_time_ = last_read_time_;
  // A token bucket: each round for reads adds GetReadRoundInterval, and the bucket is full again at
  // this time.
  TimePoint read_round_refill_time_ = last_read_time_;
  TimePoint oldest_read_time_;  // Of the reads that lack a round.
  TimePoint last_sample_time_ = last_read_time_;
  uint64_t last_sampled_sequence_ = 0;
  // The greatest values that this process has tried to write to the head.
  pb::Head proposed_;
  // A revision of the head that has replaced no fenced one, and of which this process has no copy
  // in transit, or 0. While the head has it, the log has never been fenced (S131).
  uint64_t verified_revision_ = 0;
  std::optional<TimePoint> stall_start_time_;
  std::string member_shard_key_;
  TimePoint last_membership_time_ = last_read_time_;  // The end of the last check.
  bool is_membership_outdated_ = false;               // Rounds wait for the running check.

  // The floor rises only after the running check, which could no longer tell a lost segment from a
  // collected one.
  std::vector<std::weak_ptr<UploadProgress>> checkpoint_uploads_;
  TimePoint last_report_time_;  // Or the start of `checkpoint_uploads_`, if that is later.
  Coalescer segment_checks_;
  TaskScope membership_check_{pool_.runtime};
  TaskScope rounds_;
  TaskScope poller_;
};

// Creates the head of a new log. Fails if a sealer created it first.
Task<Result<Revision<pb::Head>>> CreateHead(PoolAccess& pool, LogId log, TimePoint deadline);

}  // namespace deed
