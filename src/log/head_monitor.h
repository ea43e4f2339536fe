#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "attempt/register.h"
#include "log/log_writer.h"

namespace deed {

// The writer's side of its log's head: rereads it for fences, release requests and read proofs,
// and names checkpoints in it. Ends the log when the head is fenced (S7).
class HeadMonitor {
 public:
  using ReleaseHandler = std::function<void(const pb::NamespaceTerm&)>;

  // `on_release_request` may be called repeatedly for the same request.
  HeadMonitor(PoolAccess& pool, LogWriter& writer, const LogOptions& options,
              Revision<pb::Head> head, ReleaseHandler on_release_request);

  // Returns once a head read that was sent after this call shows OPEN (S15).
  Task<Status> ProveOpen(TimePoint deadline);

  // Overwrites the checkpoint, the floor and the epoch of the head, unless it is fenced (S8).
  Task<Status> NameCheckpoint(uint64_t checkpoint_number, uint64_t position, Epoch min_epoch);

  // The following calls of NameCheckpoint also write `report`.
  void SetErasureReport(pb::ErasureReport report) { erasure_report_ = std::move(report); }

  // Returns the time for which head reads have been outstanding without a reply.
  Duration GetStallDuration() const;

  // Returns the newest head that the writer has seen.
  const pb::Head& value() const { return head_.value; }

 private:
  Task<> RunPoller();
  Task<> ReadHead(uint64_t read_number, Permit permit);
  Status Observe(Revision<pb::Head> head);
  Status GetSealedError() const;

  PoolAccess& pool_;
  LogWriter& writer_;
  const LogOptions options_;
  Revision<pb::Head> head_;
  ReleaseHandler on_release_request_;
  pb::ErasureReport erasure_report_;

  // Reads are numbered from 1 in the order in which they are sent.
  uint64_t sent_read_number_ = 0;
  uint64_t required_read_number_ = 0;
  uint64_t open_read_number_ = 0;
  TimePoint last_read_time_;
  std::optional<TimePoint> stall_start_time_;

  Condition poller_wakeup_;
  Condition read_done_;
  TaskScope reads_;
  TaskScope poller_;
};

// Creates the head of a new log. Fails if a sealer created it first.
Task<Result<Revision<pb::Head>>> CreateHead(PoolAccess& pool, LogId log, TimePoint deadline);

// Asks the writer of an open log to release `request`'s term, and returns the head.
Task<Result<Revision<pb::Head>>> RequestRelease(PoolAccess& pool, LogId log,
                                                pb::NamespaceTerm request, TimePoint deadline);

}  // namespace deed
