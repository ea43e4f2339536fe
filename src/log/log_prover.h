#pragma once

#include <cstdint>
#include <optional>

#include "log/own_head.h"
#include "log/restore_detector.h"

namespace deed {

// Sends the rounds of reads that the SlotTracker needs for commits and read proofs (S5, S15), and
// polls the head in between (S7). It decides only when a round starts, so that segments and reads
// share rounds. What the replies prove is up to the SlotTracker and its ConfirmationTracker.
class LogProver {
 public:
  LogProver(PoolAccess& pool, LogWriter& writer, const LogOptions& options, OwnHead& head,
            RestoreDetector& restores);

  // See HeadMonitor.
  Task<Status> ProveOpen(TimePoint deadline);
  Duration GetStallDuration() const;

 private:
  bool IsWriterBusy() const;
  Duration GetReadRoundInterval() const;
  TimePoint GetMinSegmentRoundTime() const;
  bool HasDueSegment() const;
  bool HasDueRead() const;
  bool IsSegmentRoundNeeded() const;
  TimePoint GetReadRoundTime() const;
  TimePoint GetPollTime() const;
  TimePoint GetNextRoundTime() const;
  Task<> RunPoller();
  // Without `permit`, the round reads no head.
  Task<> RunRound(SlotTracker::Round round, std::optional<Permit> permit);
  Task<> ReadHead(const SlotTracker::Round& round, Permit permit, TaskScope& checks);
  Task<> CheckSlot(SlotTracker::RoundNumber round, uint64_t sequence, bool& has_failed);
  Task<> CheckZonalSlots(const SlotTracker::Round& round, bool& has_failed);
  Task<> CheckFence(const SlotTracker::Round& round);

  PoolAccess& pool_;
  LogWriter& writer_;
  const LogOptions options_;
  OwnHead& head_;
  RestoreDetector& restores_;
  SlotTracker& slots_ = writer_.slots();
  ConfirmationTracker& confirmations_ = slots_.confirmations();

  TimePoint last_read_time_ = pool_.runtime.GetTime();
  TimePoint last_head_read_time_ = last_read_time_;
  TimePoint last_segment_round_time_ = last_read_time_;
  // A token bucket: each round for reads adds GetReadRoundInterval, and the bucket is full again at
  // this time.
  TimePoint read_round_refill_time_ = last_read_time_;
  TimePoint oldest_read_time_;  // Of the reads that lack a round.
  std::optional<TimePoint> stall_start_time_;
  TaskScope rounds_{pool_.runtime};
  TaskScope poller_{pool_.runtime};
};

}  // namespace deed
