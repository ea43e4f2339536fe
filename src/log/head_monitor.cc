#include "log/head_monitor.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "attempt/reader.h"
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
constexpr uint64_t kMaxSampledSegmentCount = 4;
constexpr Duration kReadTimeout = 3s;
// While the store limits reads, callers' reads wait for this, and leave the permits to segments.
constexpr Duration kLimitedProofInterval = 500ms;
// A writer counts as busy for this long after it sent a segment.
constexpr Duration kBusyPeriod = 5s;
constexpr Duration kMembershipCheckInterval = 400ms;
constexpr Duration kLimitedMembershipCheckInterval = 900ms;  // While the store limits reads.
// After an idle period, rounds wait for a check that is overdue by more than this.
constexpr Duration kMaxMembershipCheckDelay = 600ms;
// Well below the time after which the collector seals a writer that names no checkpoint.
constexpr Duration kProgressReportInterval = 10s;

}  // namespace

HeadMonitor::HeadMonitor(PoolAccess& pool, LogWriter& writer, const LogOptions& options,
                         Revision<pb::Head> head, ReleaseHandler on_release_request)
    : pool_(pool),
      writer_(writer),
      options_(options),
      head_(std::move(head)),
      on_release_request_(std::move(on_release_request)),
      last_read_time_(pool.runtime.GetTime()),
      segment_checks_(pool.runtime, [this] { return CheckRecentSegments(); }),
      rounds_(pool.runtime),
      poller_(pool.runtime) {
  poller_.Spawn(RunPoller());
  poller_.Spawn(RunSegmentChecks());
}

Task<Status> HeadMonitor::ProveOpen(TimePoint deadline) {
  const StageTimer<"log.read_proof"> timer(pool_.runtime);
  if (!writer_.slots().HasNewRead()) {
    oldest_read_time_ = pool_.runtime.GetTime();
  }
  const SlotTracker::RoundNumber round = writer_.slots().RequireReadProof();
  const auto is_proven = [&] { return writer_.slots().proven_read_round() >= round; };
  writer_.round_needed().NotifyAll();
  co_await writer_.advanced().WaitUntil([&] { return is_proven() || writer_.is_ended(); },
                                        deadline);
  if (is_proven()) {
    co_return Status();
  }
  co_return writer_.is_ended()
      ? GetSealedError()
      : MakeError(StatusCode::kUnavailable, "timeout while reading {}", GetHeadKey(writer_.log()));
}

Task<Status> HeadMonitor::NameCheckpoint(uint64_t checkpoint_number, uint64_t position,
                                         Epoch min_epoch) {
  DEED_CHECK(position <= std::min(writer_.effective_position(), writer_.slots().proven_position()));
  DEED_CO_RETURN_IF_ERROR(co_await segment_checks_.Run(kNoDeadline));
  // The head will state that no record from `position` on has an older pin (S16).
  if (min_epoch > proposed_.min_epoch()) {
    DEED_CO_RETURN_IF_ERROR(co_await ProveOpen(kNoDeadline));
  }
  const bool is_new = checkpoint_number > proposed_.checkpoint_number();
  proposed_.set_checkpoint_number(checkpoint_number);
  proposed_.set_floor(position);
  proposed_.set_min_epoch(min_epoch);
  if (ZonalLog* zonal = writer_.zonal();
      zonal != nullptr && !co_await zonal->MirrorCheckpoint(checkpoint_number, min_epoch)) {
    EndLog();
    co_return GetSealedError();
  }
  const auto edit = [&](pb::Head& head) {
    if (!IsOwnAndOpen(head)) {
      return false;
    }
    auto& requests = *head.mutable_release_requests();
    const auto is_obsolete = [this](const pb::NamespaceTerm& request) {
      return !on_release_request_(request) &&
             !retained_terms_.contains({request.namespace_name(), request.term()});
    };
    requests.erase(std::remove_if(requests.begin(), requests.end(), is_obsolete), requests.end());
    *head.mutable_erasure() = erasure_report_;
    head.set_checkpoint_number(checkpoint_number);
    head.set_floor(position);
    head.set_min_epoch(min_epoch);
    return true;
  };
  verified_revision_ = 0;  // The rounds read the fence beside the head, instead of after it.
  DEED_CO_ASSIGN_OR_RETURN(Revision<pb::Head> head,
                           co_await UpdateRegister<pb::Head>(pool_, GetHeadKey(writer_.log()), edit,
                                                             kNoDeadline, head_));
  const uint64_t answered_revision = head.is_only_copy ? head.stored.contents.revision() : 0;
  DEED_CO_RETURN_IF_ERROR(Observe(std::move(head)));
  TaskScope checks(pool_.runtime);
  if (is_new) {  // A restore may have removed it, and left the head that this write replaced (S27).
    checks.Spawn(CheckExists(ObjectId::ForCheckpoint(writer_.log(), checkpoint_number)));
  }
  if (co_await IsFenceAbsent(std::nullopt)) {
    verified_revision_ = answered_revision;
  }
  co_await checks.Join();
  co_return pool_.guard->status();
}

Duration HeadMonitor::GetStallDuration() const {
  return stall_start_time_ ? pool_.runtime.GetTime() - *stall_start_time_ : Duration::zero();
}

bool HeadMonitor::IsWriterBusy() const {
  return pool_.runtime.GetTime() - writer_.last_send_time() < kBusyPeriod ||
         writer_.slots().HasWaiters();
}

Duration HeadMonitor::GetReadRoundInterval() const {
  return pool_.control_reads.latency.median() / kSpacingDivisor;
}

// A round beside the write of a standard log has time to spare. Any other delays its segments.
TimePoint HeadMonitor::GetMinSegmentRoundTime() const {
  const bool delays_segments =
      writer_.zonal() != nullptr || writer_.slots().HasUnconfirmedSegment();
  const Duration latency =
      (delays_segments ? pool_.control_reads : pool_.control_writes).latency.median();
  return last_segment_round_time_ + latency / kSpacingDivisor;
}

bool HeadMonitor::IsSegmentRoundNeeded() const {
  return writer_.slots().HasUnconfirmedSegment() || writer_.slots().HasNewRepeatedSegment();
}

// The round that checks a segment also proves the reads that wait, at no further cost.
TimePoint HeadMonitor::GetReadRoundTime() const {
  const TimePoint time =
      read_round_refill_time_ - (kMaxReadRoundBurst - 1) * GetReadRoundInterval();
  if (writer_.slots().HasUnconfirmedRead()) {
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

TimePoint HeadMonitor::GetNextRoundTime() const {
  const SlotTracker& slots = writer_.slots();
  TimePoint time = last_read_time_ + (IsWriterBusy() ? options_.busy_head_poll_interval
                                                     : options_.idle_head_poll_interval);
  if (IsSegmentRoundNeeded()) {
    time = std::min(time, GetMinSegmentRoundTime());
  }
  if ((slots.HasNewRead() || slots.HasUnconfirmedRead()) &&
      !pool_.controller->reads().IsLimited()) {
    time = std::min(time, GetReadRoundTime());
  }
  return time;
}

Task<> HeadMonitor::RunPoller() {
  TimePoint next_proof_time = TimePoint::min();
  while (!writer_.is_ended()) {
    const TimePoint now = pool_.runtime.GetTime();
    if (const TimePoint read_time = GetNextRoundTime(); now < read_time) {
      co_await writer_.round_needed().Wait(read_time);
      continue;
    }
    co_await rounds_.Join(kMaxRoundsInFlight - 1);
    // The segments and reads that arrive meanwhile share this round.
    Permit permit = *co_await pool_.controller->reads().Acquire(Priority::kLog, kNoDeadline);
    last_read_time_ = pool_.runtime.GetTime();
    stall_start_time_ = stall_start_time_.value_or(last_read_time_);
    const bool serves_reads =
        !pool_.controller->reads().IsLimited() || last_read_time_ >= next_proof_time;
    const bool starts_proof = serves_reads && writer_.slots().HasNewRead();
    if (starts_proof) {
      next_proof_time = last_read_time_ + kLimitedProofInterval;
    }
    if (starts_proof || writer_.slots().HasUnconfirmedRead()) {
      // A round that a segment has started may find the bucket empty.
      const Duration interval = GetReadRoundInterval();
      read_round_refill_time_ =
          interval + std::clamp(read_round_refill_time_, last_read_time_,
                                last_read_time_ + (kMaxReadRoundBurst - 1) * interval);
    }
    if (IsSegmentRoundNeeded()) {
      last_segment_round_time_ = last_read_time_;
    }
    rounds_.Spawn(RunRound(writer_.slots().StartRound(serves_reads), std::move(permit)));
  }
}

Task<> HeadMonitor::RunRound(SlotTracker::Round round, Permit permit) {
  const TimePoint send_time = pool_.runtime.GetTime();
  bool has_failed = false;
  TaskScope checks(pool_.runtime);
  for (const uint64_t sequence : round.slots) {
    checks.Spawn(CheckSlot(round.number, sequence, has_failed));
  }
  StartMembershipCheck();
  const bool has_fence_check = round.reads_fence && MayHeadBeReopened();
  if (has_fence_check) {
    checks.Spawn(CheckFence(round.number));
  }
  const bool is_open = (co_await ReadHead(std::move(permit))).ok();
  if (is_open) {
    stall_start_time_.reset();
    if (!MayHeadBeReopened()) {
      writer_.slots().RecordAbsentFence(round.number);
    } else if (round.reads_fence && !has_fence_check) {
      checks.Spawn(CheckFence(round.number));
    }
  }
  if (is_membership_outdated_) {
    co_await membership_check_.Join();
  }
  if (is_open && pool_.guard->status().ok()) {
    writer_.slots().RecordOpenHead(round.number, send_time);
    writer_.Advance();
  }
  co_await checks.Join();
  writer_.slots().EndRound(round, has_failed);
  if (writer_.slots().HasNewRead()) {
    writer_.round_needed().NotifyAll();
  }
}

Task<> HeadMonitor::CheckSlot(SlotTracker::RoundNumber round, uint64_t sequence, bool& has_failed) {
  pool_.runtime.Count<"log.slot_checks">();
  const ObjectId slot = ObjectId::ForSegment(writer_.log(), sequence);
  ZonalLog* const zonal = writer_.zonal();
  const Result<GetReply> reply =
      co_await (zonal != nullptr
                    ? zonal->CheckSlot(slot.ToKey(), pool_.runtime.GetTime() + kReadTimeout)
                    : ReadTrailer(slot.ToKey(), pool_.controller->reads().Borrow(Priority::kLog)));
  if (reply.ok()) {
    writer_.ObserveSlot(sequence, *reply);
  } else if (reply.code() == StatusCode::kMissingObject) {
    writer_.slots().RecordEmptySlot(round, sequence);
    writer_.Advance();
  } else {
    has_failed = true;
  }
}

Task<Status> HeadMonitor::ReadHead(std::optional<Permit> permit) {
  Result<Revision<pb::Head>> head = co_await ReadRegister<pb::Head>(
      pool_, GetHeadKey(writer_.log()),
      {pool_.runtime.GetTime() + kReadTimeout, Priority::kLog, std::move(permit)});
  if (head.code() == StatusCode::kCorrupt || !pool_.guard->status().ok()) {
    EndLog();
    co_return pool_.guard->Stop(head.status().message());
  }
  co_return head.ok() ? Observe(*std::move(head)) : head.status();
}

// S131: on a store that ignores conditions, a delayed write can replace a fenced head. The guard
// notices that of an earlier revision.
bool HeadMonitor::MayHeadBeReopened() const {
  return head_.stored.contents.revision() != verified_revision_;
}

Task<bool> HeadMonitor::IsFenceAbsent(std::optional<Permit> permit) {
  const Result<GetReply> fence =
      co_await ReadTrailer(GetFenceKey(writer_.log()), std::move(permit));
  if (fence.ok()) {
    EndLog();
  }
  co_return fence.code() == StatusCode::kMissingObject;
}

Task<> HeadMonitor::CheckFence(SlotTracker::RoundNumber round) {
  if (co_await IsFenceAbsent(pool_.controller->reads().Borrow(Priority::kLog))) {
    writer_.slots().RecordAbsentFence(round);
    writer_.Advance();
  }
}

Task<Result<GetReply>> HeadMonitor::ReadTrailer(std::string key, std::optional<Permit> permit) {
  GetRequest request{.key = std::move(key), .range = ByteRange{.length = kTrailerBytes}};
  return ReadVerified(pool_, std::move(request), [](const GetReply&) { return Status(); },
                      {pool_.runtime.GetTime() + kReadTimeout, Priority::kLog, std::move(permit)});
}

void HeadMonitor::StartMembershipCheck() {
  const Duration age = pool_.runtime.GetTime() - last_membership_time_;
  const Duration interval = pool_.controller->reads().IsLimited() ? kLimitedMembershipCheckInterval
                                                                  : kMembershipCheckInterval;
  if (!member_shard_key_.empty() && IsWriterBusy() && age >= interval &&
      membership_check_.size() == 0) {
    is_membership_outdated_ = age > interval + kMaxMembershipCheckDelay;
    membership_check_.Spawn(CheckMembership());
  }
}

// The guard notices a rollback of the shard, unless later revisions hide it. A shard that is lost
// or corrupt is no sign of a restore, and the repair rebuilds it.
Task<> HeadMonitor::CheckMembership() {
  const Result<Revision<pb::MemberShard>> shard = co_await ReadRegister<pb::MemberShard>(
      pool_, member_shard_key_, {pool_.runtime.GetTime() + kReadTimeout, Priority::kControl});
  // A log leaves the shard only after its head is retired.
  if (shard.ok() &&
      std::ranges::count(shard->value.members(), writer_.log().value, &pb::Member::log_id) == 0 &&
      (co_await ReadHead(std::nullopt)).ok()) {
    std::ignore = pool_.guard->Stop(
        fmt::format("{} omits the open log {}", member_shard_key_, writer_.log().ToString()));
  }
  if (!pool_.guard->status().ok()) {
    EndLog();
  }
  last_membership_time_ = pool_.runtime.GetTime();
  is_membership_outdated_ = false;
}

Task<> HeadMonitor::RunSegmentChecks() {
  while (!writer_.is_ended()) {
    co_await Sleep(pool_.runtime,
                   last_sample_time_ + options_.idle_head_poll_interval - pool_.runtime.GetTime());
    if (pool_.runtime.GetTime() >= last_sample_time_ + options_.idle_head_poll_interval) {
      std::ignore = co_await segment_checks_.Run(kNoDeadline);
    }
    if (pool_.runtime.GetTime() >= last_report_time_ + kProgressReportInterval &&
        IsLongUploadAdvancing()) {
      last_report_time_ = pool_.runtime.GetTime();
      poller_.Spawn(ReportUploadProgress());
    }
  }
}

std::shared_ptr<UploadProgress> HeadMonitor::TrackCheckpointUpload() {
  std::erase_if(checkpoint_uploads_, [](const auto& upload) { return upload.expired(); });
  last_report_time_ = pool_.runtime.GetTime();
  const auto upload = std::make_shared<UploadProgress>();
  checkpoint_uploads_.push_back(upload);
  return upload;
}

bool HeadMonitor::IsLongUploadAdvancing() const {
  const auto is_advancing = [this](const std::weak_ptr<UploadProgress>& pointer) {
    const std::shared_ptr<UploadProgress> upload = pointer.lock();
    return upload != nullptr && pool_.runtime.GetTime() < upload->GetStallTime();
  };
  return std::ranges::any_of(checkpoint_uploads_, is_advancing) ||
         (writer_.GetStallDuration() >= kProgressReportInterval &&
          writer_.GetInactiveDuration() == Duration::zero());
}

// A revision that changes nothing tells the collector that the next checkpoint is in progress.
Task<> HeadMonitor::ReportUploadProgress() {
  pool_.runtime.Count<"log.progress_reports">();
  Result<Revision<pb::Head>> head = co_await UpdateRegister<pb::Head>(
      pool_, GetHeadKey(writer_.log()),
      [this](const pb::Head& value) { return IsOwnAndOpen(value); },
      pool_.runtime.GetTime() + kProgressReportInterval, head_);
  if (head.ok()) {
    std::ignore = Observe(*std::move(head));
  }
}

// A restore from a copy that is newer than the last checkpoint leaves the head as it is, and the
// writer may add segments after the ones that it removed (S27).
Task<Status> HeadMonitor::CheckRecentSegments() {
  const uint64_t end_position = writer_.slots().proven_position();
  const uint64_t count =
      end_position - std::min(end_position, std::max(last_sampled_sequence_, proposed_.floor()));
  last_sample_time_ = pool_.runtime.GetTime();
  last_sampled_sequence_ = std::max<uint64_t>(end_position, 1) - 1;
  const uint64_t sample_count =
      std::min(count, pool_.controller->reads().IsLimited() ? 1 : kMaxSampledSegmentCount);
  TaskScope checks(pool_.runtime);
  for (uint64_t index = 0; index < sample_count; ++index) {
    checks.Spawn(CheckExists(
        ObjectId::ForSegment(writer_.log(), end_position - 1 - index * count / sample_count)));
  }
  co_await checks.Join();
  co_return pool_.guard->status();
}

Task<> HeadMonitor::CheckExists(ObjectId object) {
  const bool is_segment = object.kind() == ObjectId::Kind::kSegment;
  if ((co_await ReadTrailer(object.ToKey())).code() == StatusCode::kMissingObject &&
      (co_await ReadHead(std::nullopt)).ok() &&
      object.GetNumber() >= (is_segment ? proposed_.floor() : proposed_.checkpoint_number())) {
    EndLog();
    std::ignore = pool_.guard->Stop(object.ToKey() + " was written, but is missing from the store");
  }
}

bool HeadMonitor::IsOwnAndOpen(const pb::Head& head) const {
  return head.state() == pb::Head::OPEN &&
         head.checkpoint_number() <= proposed_.checkpoint_number() &&
         head.min_epoch() <= proposed_.min_epoch();
}

void HeadMonitor::EndLog() {
  if (!writer_.is_ended()) {
    pool_.runtime.Count<"log.seal_found">();
    writer_.End();
  }
}

Status HeadMonitor::Observe(Revision<pb::Head> head) {
  if (!IsOwnAndOpen(head.value)) {
    EndLog();
    return GetSealedError();
  }
  if (head.stored.contents.revision() > head_.stored.contents.revision()) {
    head_ = std::move(head);
  }
  for (const pb::NamespaceTerm& request : head_.value.release_requests()) {
    on_release_request_(request);
  }
  return {};
}

Status HeadMonitor::GetSealedError() const {
  return MakeError(StatusCode::kUnavailable, "log {} is sealed", writer_.log().ToString());
}

Task<Result<Revision<pb::Head>>> CreateHead(PoolAccess& pool, LogId log, TimePoint deadline) {
  pb::Head value;
  value.set_has_writer(true);
  DEED_CO_ASSIGN_OR_RETURN(Revision<pb::Head> head,
                           co_await CreateRegister(pool, GetHeadKey(log), value, deadline));
  if (!head.is_own_write) {
    co_return MakeError(StatusCode::kUnavailable, "log {} was sealed before it opened",
                        log.ToString());
  }
  co_return head;
}

}  // namespace deed
