#include "log/log_prover.h"

#include <algorithm>
#include <utility>

#include "attempt/store_controller.h"
#include "format/keys.h"
#include "zonal/zonal_log.h"

namespace deed {
namespace {

constexpr size_t kMaxRoundsInFlight = 32;
constexpr int kMaxReadRoundBurst = 8;
// A round costs up to four requests, so a read waits for that of a segment if it is due within this
// fraction of a round trip. journal/read-proofs.md has the latency and the cost of other values.
constexpr int kSharingDelayDivisor = 3;
// Segments that arrive within this fraction of their round trip share a round. So do reads, once
// they have used up their burst.
constexpr int kSpacingDivisor = 4;
// While the store limits reads, callers' reads wait for this, and leave the permits to segments.
constexpr Duration kLimitedProofInterval = 500ms;
// A writer counts as busy for this long after it sent a segment.
constexpr Duration kBusyPeriod = 5s;

}  // namespace

LogProver::LogProver(PoolAccess& pool, LogWriter& writer, const LogOptions& options, OwnHead& head,
                     RestoreDetector& restores)
    : pool_(pool), writer_(writer), options_(options), head_(head), restores_(restores) {
  poller_.Spawn(RunPoller());
}

Task<Status> LogProver::ProveOpen(TimePoint deadline) {
  const StageTimer<"log.read_proof"> timer(pool_.runtime);
  if (!slots_.HasNewRead()) {
    oldest_read_time_ = pool_.runtime.GetTime();
  }
  const SlotTracker::RoundNumber round = slots_.RequireReadProof();
  const auto is_proven = [&] { return slots_.proven_read_round() >= round; };
  writer_.round_needed().NotifyAll();
  co_await writer_.advanced().WaitUntil([&] { return is_proven() || writer_.is_ended(); },
                                        deadline);
  if (is_proven()) {
    co_return Status();
  }
  co_return writer_.is_ended()
      ? head_.GetSealedError()
      : MakeError(StatusCode::kUnavailable, "timeout while reading {}", GetHeadKey(writer_.log()));
}

Duration LogProver::GetStallDuration() const {
  return stall_start_time_ ? pool_.runtime.GetTime() - *stall_start_time_ : Duration::zero();
}

bool LogProver::IsWriterBusy() const {
  return pool_.runtime.GetTime() - writer_.last_send_time() < kBusyPeriod || slots_.HasWaiters();
}

Duration LogProver::GetReadRoundInterval() const {
  return pool_.control_reads.latency.median() / kSpacingDivisor;
}

// A round beside the write of a standard log has time to spare. Any other delays its segments.
TimePoint LogProver::GetMinSegmentRoundTime() const {
  const bool delays_segments = writer_.zonal() != nullptr || HasDueSegment();
  const Duration latency =
      (delays_segments ? pool_.control_reads : pool_.control_writes).latency.median();
  return last_segment_round_time_ + latency / kSpacingDivisor;
}

// Each returns true if a conclusion of its kind needs a round for its later read of the head.
bool LogProver::HasDueSegment() const {
  return confirmations_.GetSegmentFallbackTime() <= pool_.runtime.GetTime();
}

bool LogProver::HasDueRead() const {
  return confirmations_.GetReadFallbackTime() <= pool_.runtime.GetTime();
}

bool LogProver::IsSegmentRoundNeeded() const {
  return HasDueSegment() || slots_.NeedsRoundBesideWrite();
}

// The round that checks a segment also proves the reads that wait, at no further cost.
TimePoint LogProver::GetReadRoundTime() const {
  const TimePoint time =
      read_round_refill_time_ - (kMaxReadRoundBurst - 1) * GetReadRoundInterval();
  if (HasDueRead()) {
    return time;
  }
  const TimePoint sharing_deadline =
      oldest_read_time_ + (pool_.cpu_load->IsScarce(oldest_read_time_)
                               ? pool_.control_writes.latency.median()
                               : pool_.control_reads.latency.median() / kSharingDelayDivisor);
  const bool shares_round =
      writer_.zonal() == nullptr && GetMinSegmentRoundTime() < sharing_deadline &&
      (IsSegmentRoundNeeded() || writer_.GetNextSendTime() < sharing_deadline);
  return shares_round ? std::max(time, sharing_deadline) : time;
}

TimePoint LogProver::GetPollTime() const {
  return last_head_read_time_ +
         (IsWriterBusy() ? options_.busy_head_poll_interval : options_.idle_head_poll_interval);
}

// The result may also be the time at which a conclusion becomes due.
TimePoint LogProver::GetNextRoundTime() const {
  const TimePoint now = pool_.runtime.GetTime();
  TimePoint time = GetPollTime();
  for (const TimePoint fallback_time :
       {confirmations_.GetSegmentFallbackTime(), confirmations_.GetReadFallbackTime()}) {
    time = fallback_time > now ? std::min(time, fallback_time) : time;
  }
  if (IsSegmentRoundNeeded()) {
    time = std::min(time, GetMinSegmentRoundTime());
  }
  if ((slots_.HasNewRead() || HasDueRead()) && !pool_.controller->AreReadsThrottled()) {
    time = std::min(time, GetReadRoundTime());
  }
  return time;
}

Task<> LogProver::RunPoller() {
  TimePoint next_proof_time = TimePoint::min();
  while (!writer_.is_ended()) {
    const TimePoint now = pool_.runtime.GetTime();
    if (const TimePoint read_time = GetNextRoundTime(); now < read_time) {
      co_await writer_.round_needed().Wait(read_time);
      continue;
    }
    co_await rounds_.Join(kMaxRoundsInFlight - 1);
    std::optional<Permit> permit;
    // The mirrors replace the head in a round of a zonal log that only checks slots (S210).
    if (writer_.zonal() == nullptr || confirmations_.HasNewConclusion() ||
        pool_.runtime.GetTime() >= GetPollTime()) {
      // The segments and reads that arrive meanwhile share this round.
      permit = *co_await pool_.controller->log_reads().Acquire(kNoDeadline);
      last_head_read_time_ = pool_.runtime.GetTime();
      stall_start_time_ = stall_start_time_.value_or(last_head_read_time_);
    }
    last_read_time_ = pool_.runtime.GetTime();
    const bool serves_reads =
        !pool_.controller->AreReadsThrottled() || last_read_time_ >= next_proof_time;
    const bool starts_proof = serves_reads && slots_.HasNewRead();
    if (starts_proof) {
      next_proof_time = last_read_time_ + kLimitedProofInterval;
    }
    if (starts_proof || HasDueRead()) {
      // A round that a segment has started may find the bucket empty.
      const Duration interval = GetReadRoundInterval();
      read_round_refill_time_ =
          interval + std::clamp(read_round_refill_time_, last_read_time_,
                                last_read_time_ + (kMaxReadRoundBurst - 1) * interval);
    }
    if (IsSegmentRoundNeeded()) {
      last_segment_round_time_ = last_read_time_;
    }
    rounds_.Spawn(RunRound(slots_.StartRound(last_read_time_, serves_reads), std::move(permit)));
  }
}

Task<> LogProver::RunRound(SlotTracker::Round round, std::optional<Permit> permit) {
  bool has_failed = false;
  TaskScope checks(pool_.runtime);
  if (writer_.zonal() == nullptr) {
    for (const uint64_t sequence : round.slots) {
      checks.Spawn(CheckSlot(round.number, sequence, has_failed));
    }
  } else if (!round.slots.empty()) {
    checks.Spawn(CheckZonalSlots(round, has_failed));
  }
  if (permit) {
    co_await ReadHead(round, *std::move(permit), checks);
  }
  co_await checks.Join();
  slots_.EndRound(round, has_failed);
  if (slots_.HasNewRead()) {
    writer_.round_needed().NotifyAll();
  }
}

Task<> LogProver::ReadHead(const SlotTracker::Round& round, Permit permit, TaskScope& checks) {
  if (IsWriterBusy()) {
    restores_.StartMembershipCheck();
  }
  const bool has_fence_check = round.reads_fence && head_.MayBeReopened();
  if (has_fence_check) {
    checks.Spawn(CheckFence(round));
  }
  const Result<std::optional<uint64_t>> store_time_ms = co_await head_.Read(std::move(permit));
  if (store_time_ms.ok()) {
    stall_start_time_.reset();
    if (!head_.MayBeReopened()) {
      confirmations_.RecordAbsentFence(round.number, round.send_time);
    } else if (round.reads_fence && !has_fence_check) {
      checks.Spawn(CheckFence(round));
    }
  }
  if (restores_.is_membership_outdated()) {
    co_await restores_.WaitForMembershipCheck();
  }
  if (store_time_ms.ok() && pool_.guard->status().ok()) {
    confirmations_.RecordOpenHead(round.number, round.send_time, *store_time_ms);
    writer_.Advance();
  }
}

Task<> LogProver::CheckSlot(SlotTracker::RoundNumber round, uint64_t sequence, bool& has_failed) {
  pool_.runtime.Count<"log.slot_checks">();
  const ObjectId slot = ObjectId::ForSegment(writer_.log(), sequence);
  const Result<GetReply> reply =
      co_await head_.ReadTrailer(slot.ToKey(), pool_.controller->log_reads().Borrow());
  if (reply.ok()) {
    writer_.ObserveSlot(sequence, *reply);
  } else if (reply.code() == StatusCode::kMissingObject) {
    slots_.RecordEmptySlot(round, sequence, GetStoreTimeMs(reply.status()));
    writer_.Advance();
  } else {
    has_failed = true;
  }
}

Task<> LogProver::CheckZonalSlots(const SlotTracker::Round& round, bool& has_failed) {
  pool_.runtime.Count<"log.slot_checks">(round.slots.size());
  std::vector<std::string> keys;
  keys.reserve(round.slots.size());
  for (const uint64_t sequence : round.slots) {
    keys.push_back(ObjectId::ForSegment(writer_.log(), sequence).ToKey());
  }
  const Result<ZonalLog::SlotCheck> check = co_await writer_.zonal()->CheckSlots(
      std::move(keys), pool_.runtime.GetTime() + OwnHead::kReadTimeout);
  if (!check.ok()) {
    has_failed = true;
    co_return;
  }
  if (check->outcome == ZonalLog::Outcome::kEnded) {
    head_.EndLog();
  } else if (check->outcome == ZonalLog::Outcome::kUnchecked) {
    confirmations_.RecordObservation(/*store_time_ms=*/std::nullopt);
  }
  for (size_t index = 0; index < round.slots.size(); ++index) {
    for (const GetReply& copy : check->copies[index]) {
      writer_.ObserveSlot(round.slots[index], copy);  // A foreign object ends the log.
    }
    slots_.RecordZonalRead(round.number, round.slots[index], check->copies[index].empty());
  }
  writer_.Advance();
}

Task<> LogProver::CheckFence(const SlotTracker::Round& round) {
  if (co_await head_.IsFenceAbsent(pool_.controller->log_reads().Borrow())) {
    confirmations_.RecordAbsentFence(round.number, round.send_time);
    writer_.Advance();
  }
}

}  // namespace deed
