#include "log/log_writer.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "attempt/resolver.h"
#include "base/errors.h"
#include "format/wire.h"

namespace deed {
namespace {

// Nearly every wait ends long before its deadline, and a timer for each would cost a leader 4% of
// its thread. So a wait with a later deadline starts its timer only within this delay.
constexpr Duration kMaxTimerDelay = 1s;

}  // namespace

LogWriter::LogWriter(PoolAccess& pool, LogId log, const LogOptions& options)
    : pool_(pool), log_(log), options_(options), tasks_(pool.runtime) {
  DEED_CHECK(options.pipeline_depth <= kMaxPipelineDepth);
  OpenBatch(0);
  tasks_.Spawn(RunFlusher());
  tasks_.Spawn(StartDeferredTimers());
}

uint64_t LogWriter::Append(Record& record, ChangeVisitor visit) {
  BeginRecord(std::move(record.payload));
  for (Change& change : record.changes) {
    AppendChange(change, visit);
  }
  return EndRecord();
}

void LogWriter::BeginRecord(Cord payload) {
  DEED_CHECK(!is_ended_ && !open_record_);
  open_record_ = {.payload_object = GetSegmentId(open_batch_.segment.slot()),
                  .payload_offset = open_batch_.payload.size()};
  open_batch_.total_bytes += payload.size();
  unproven_bytes_ += payload.size();
  open_batch_.payload.Append(std::move(payload));
}

void LogWriter::AppendChange(Change& change, ChangeVisitor visit) {
  for (PartPointer& part : change.added) {
    part = LocateSpans(std::move(part), open_record_->payload_object, open_record_->payload_offset);
  }
  if (std::exchange(open_record_->has_change, true) &&
      open_batch_.changes.size() >= options_.max_segment_metadata_bytes) {
    pool_.runtime.Count<"log.continued_segments">();
    open_batch_.segment.set_is_continued(true);
    CloseBatch();
  }
  visit(change, open_batch_.segment.slot());
  const size_t change_offset = open_batch_.changes.size();
  if (change_offset == 0) {
    // Each reallocation would copy the batch to pages that are not mapped yet.
    open_batch_.changes.reserve(std::min(last_metadata_bytes_, options_.flush_bytes) * 9 / 8);
  }
  AppendField(pb::Segment::kChangesFieldNumber, change, open_batch_.changes);
  const size_t change_bytes = open_batch_.changes.size() - change_offset;
  open_batch_.total_bytes += change_bytes;
  unproven_bytes_ += change_bytes;
}

uint64_t LogWriter::EndRecord() {
  DEED_CHECK(open_record_->has_change);
  open_record_.reset();
  ++open_batch_.record_count;
  const uint64_t position = GetAppendedPosition();
  const bool is_limited = pool_.controller->writes().IsLimited();
  if (open_batch_.total_bytes >=
      (is_limited ? options_.limited_flush_bytes : options_.flush_bytes)) {
    CloseBatch();
  } else if (!std::exchange(is_flush_needed_, true) || is_flusher_blocked_ ||
             GetNextSendTime() <= pool_.runtime.GetTime()) {
    flusher_wakeup_.NotifyAll();
  }
  return position;
}

void LogWriter::AppendHoldDelta(pb::ReferenceDelta delta) {
  open_batch_.segment.mutable_hold_deltas()->Add(std::move(delta));
}

uint64_t LogWriter::GetAppendedPosition() const {
  return open_batch_.segment.slot().sequence() + (IsOpenBatchEmpty() ? 0 : 1);
}

Task<Status> LogWriter::WaitUntilEffective(uint64_t position, TimePoint deadline) {
  if (position > open_batch_.segment.slot().sequence() && !std::exchange(is_flush_needed_, true)) {
    flusher_wakeup_.NotifyAll();
  }
  bool defers_timer =
      deadline > pool_.runtime.GetTime() + kMaxTimerDelay && deadline != kNoDeadline;
  while (effective_position_ < position) {
    if (is_ended_) {
      co_return MakeError(StatusCode::kUnavailable, "log {} is sealed", log_.ToString());
    }
    if (std::exchange(defers_timer, false)) {
      has_deferred_timer_ = true;
      timer_deferred_.NotifyAll();
      co_await waiters_[position].without_timer.Wait();
    } else if (!co_await waiters_[position].with_timer.Wait(deadline)) {
      co_return MakeError(StatusCode::kUnavailable, "the write of {} is not proven yet",
                          ObjectId::ForSegment(log_, proven_position_).ToKey());
    }
  }
  co_return Status();
}

void LogWriter::CloseOpenBatch() {
  DEED_CHECK(!open_record_);
  if (!IsOpenBatchEmpty()) {
    CloseBatch();
  }
}

std::vector<Cord> LogWriter::TakeSegments() {
  CloseOpenBatch();
  untaken_metadata_bytes_ = 0;
  return std::exchange(untaken_segments_, {});
}

void LogWriter::End() {
  is_ended_ = true;
  flusher_wakeup_.NotifyAll();
  NotifyWaiters(std::numeric_limits<uint64_t>::max());
  ended_.NotifyAll();
}

Task<> LogWriter::WaitUntilEnded() {
  co_await ended_.WaitUntil([this] { return is_ended_; });
}

bool LogWriter::IsCheckpointDue() const {
  return untaken_segments_.size() >= options_.checkpoint_segment_count ||
         untaken_metadata_bytes_ >= options_.checkpoint_metadata_bytes;
}

Duration LogWriter::GetStallDuration() const {
  return sent_position_ == proven_position_
             ? Duration::zero()
             : pool_.runtime.GetTime() - closed_batches_.front().send_time;
}

void LogWriter::OpenBatch(uint64_t sequence) {
  open_batch_ = {};
  is_flush_needed_ = false;
  pb::Slot& slot = *open_batch_.segment.mutable_slot();
  slot.set_log_id(log_.value);
  slot.set_sequence(sequence);
}

void LogWriter::CloseBatch() {
  pb::Segment& segment = open_batch_.segment;
  // S1: no record is added from here on, so a restored process cannot give this id to another body.
  segment.mutable_slot()->set_attempt_id(std::string(ViewBytes(pool_.CreateAttemptId().bytes)));
  close_observer_(segment.slot());
  segment.set_proven_position(proven_position_);
  segment.set_payload_size(open_batch_.payload.size());
  // Concatenated protobuf messages parse as their union.
  segment.AppendToString(&open_batch_.changes);
  last_metadata_bytes_ = open_batch_.changes.size();
  untaken_metadata_bytes_ += last_metadata_bytes_;
  open_batch_.metadata = untaken_segments_.emplace_back(std::move(open_batch_.changes));
  OpenBatch(closed_batches_.emplace_back(std::move(open_batch_)).segment.slot().sequence() + 1);
  flusher_wakeup_.NotifyAll();
}

void LogWriter::NotifyWaiters(uint64_t max_position) {
  while (!waiters_.empty() && waiters_.begin()->first <= max_position) {
    waiters_.begin()->second.with_timer.NotifyAll();
    waiters_.begin()->second.without_timer.NotifyAll();
    waiters_.erase(waiters_.begin());
  }
}

bool LogWriter::IsOpenBatchEmpty() const {
  return open_batch_.changes.empty() && open_batch_.segment.hold_deltas().empty();
}

TimePoint LogWriter::GetNextSendTime() const {
  const uint64_t in_flight_count = sent_position_ - proven_position_;
  if (in_flight_count >= options_.pipeline_depth) {
    return kNoDeadline;
  }
  if (in_flight_count < closed_batches_.size()) {
    return TimePoint::min();
  }
  if (!is_flush_needed_ || open_record_) {
    return kNoDeadline;
  }
  if (in_flight_count == 0) {
    return TimePoint::min();
  }
  // Later segments cannot take effect before a stalled one, so they wait longer and grow.
  const Duration latency = std::max(pool_.control_writes.latency.median(),
                                    (last_send_time_ - closed_batches_.front().send_time) / 4);
  const double record_count = std::max(static_cast<double>(open_batch_.record_count), 1.0);
  const double fraction = std::min(
      options_.max_flush_interval_fraction,
      std::max(options_.min_flush_interval_fraction, options_.flush_wait_factor / record_count));
  return last_send_time_ + std::chrono::duration_cast<Duration>(latency * fraction);
}

Task<> LogWriter::RunFlusher() {
  std::optional<Permit> permit;
  while (!is_ended_) {
    const TimePoint now = pool_.runtime.GetTime();
    if (const TimePoint send_time = GetNextSendTime(); send_time > now) {
      is_flusher_blocked_ = open_record_.has_value();
      co_await flusher_wakeup_.Wait(send_time);
      continue;
    }
    if (!permit) {  // The open batch grows meanwhile.
      permit = co_await pool_.controller->AcquireSegmentPermit();
      continue;
    }
    const size_t index = sent_position_ - proven_position_;
    if (index == closed_batches_.size()) {
      CloseBatch();
    }
    closed_batches_[index].send_time = now;
    last_send_time_ = now;
    ++sent_position_;
    tasks_.Spawn(WriteBatch(closed_batches_[index], std::exchange(permit, {})));
  }
}

Task<> LogWriter::StartDeferredTimers() {
  while (true) {
    co_await timer_deferred_.WaitUntil([this] { return has_deferred_timer_; });
    co_await Sleep(pool_.runtime, kMaxTimerDelay);
    has_deferred_timer_ = false;
    for (auto& [position, waiters] : waiters_) {
      pool_.runtime.Count<"log.deferred_timers_started">(waiters.without_timer.HasWaiters() ? 1
                                                                                            : 0);
      waiters.without_timer.NotifyAll();
    }
  }
}

Task<> LogWriter::WriteBatch(Batch& batch, std::optional<Permit> permit) {
  const pb::Slot& slot = batch.segment.slot();
  Attempt attempt =
      Attempt::Create(GetSegmentId(slot).ToKey(),
                      {ObjectKind::kSegment, std::move(batch.metadata), std::move(batch.payload)},
                      {CopyBytes<16>(slot.attempt_id())});
  attempt.hedges_early = options_.hedges_early;
  pool_.runtime.Count<"log.segments">();
  const AttemptOutcome outcome =
      co_await ResolveAttemptToEnd(pool_, std::move(attempt), Priority::kLog, std::move(permit));
  if (!std::holds_alternative<Committed>(outcome)) {
    pool_.runtime.Count<"log.seal_found">();  // S6: the only foreign object in a log is a seal.
    End();
    co_return;
  }
  batch.is_proven = true;
  while (!closed_batches_.empty() && closed_batches_.front().is_proven) {
    unproven_bytes_ -= closed_batches_.front().total_bytes;
    ++proven_position_;
    if (!closed_batches_.front().segment.is_continued()) {
      effective_position_ = proven_position_;
      NotifyWaiters(effective_position_);
    }
    closed_batches_.pop_front();
  }
  flusher_wakeup_.NotifyAll();
}

}  // namespace deed
