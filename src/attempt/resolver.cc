#include "attempt/resolver.h"

#include <algorithm>
#include <utility>

#include "attempt/corruption_detector.h"
#include "attempt/requests.h"
#include "attempt/slot_router.h"
#include "attempt/store_controller.h"
#include "attempt/transfer_set.h"
#include "base/errors.h"
#include "format/zonal_keys.h"
#include "runtime/backoff.h"
#include "runtime/condition.h"
#include "runtime/task_scope.h"

namespace deed {
namespace {

// A proxy with a size limit may be one of several, or may be reconfigured.
constexpr int kMaxBodyRejectionCount = 3;
constexpr int kMaxOverdueDoublingCount = 6;

class Resolution {
 public:
  Resolution(PoolAccess& pool, Attempt attempt, RequestContext context)
      : pool_(pool), attempt_(std::move(attempt)), context_(std::move(context)) {}

  Task<AttemptOutcome> Run() {
    DEED_CHECK(size_bytes_ >= kTrailerBytes);
    DEED_CHECK(!attempt_.request.if_match || attempt_.revision != 1);
    if (const std::optional<Status> error = co_await outcome_.RunUntilReady(SendUntilDeadline());
        error && !outcome_.IsReady()) {
      runtime_.Count<"attempt.unresolved_at_deadline">();
      co_return Unresolved{MakeError(StatusCode::kUnavailable, "write of {} is unresolved: {}",
                                     attempt_.request.key, error->message())};
    }
    if (traffic_class_ == TrafficClass::kControl) {
      controller_.RecordControlDelay(runtime_.GetTime() - start_time_);
    }
    controller_.budget().RecordAnswer(size_bytes_);
    // The wait for an outage to end is not the store's latency. As a sample, it would postpone
    // hedges and flushes by seconds once the store is back.
    policy_.latency.Record(std::min(runtime_.GetTime() - start_time_,
                                    hedge_schedule_.initial_delay() + last_request_latency_),
                           size_bytes_);
    co_return std::move(outcome_.Get());
  }

 private:
  // Returns the reason for the lack of an outcome.
  Task<Status> SendUntilDeadline() {
    DEED_CO_RETURN_IF_ERROR(co_await TransmitWithPermit(std::nullopt));
    start_time_ = runtime_.GetTime();
    if (attempt_.is_repeated) {
      co_await HedgeEarly();
    }
    while (true) {
      const bool has_failed = co_await WaitForFailure(hedge_schedule_.TakeDelay());
      if (has_failed) {
        has_new_failure_ = false;
        if (!IsPacedByLimiter()) {
          co_await retries_.Wait(context_.deadline);
        }
      }
      if (runtime_.GetTime() >= context_.deadline) {
        co_return last_error_;
      }
      DEED_CO_RETURN_IF_ERROR(co_await Retry(has_failed));
    }
  }

  // The limiter has counted each throttled copy of a write-once object, and needs no backoff.
  bool IsPacedByLimiter() const {
    return last_error_.code() == StatusCode::kOverloaded && unrejected_copy_count_ == 0 &&
           attempt_.revision == 0 && SelectWriteLimiter().IsLimited();
  }

  // Returns false after `delay`, or later if a transmission is making progress.
  Task<bool> WaitForFailure(Duration delay) {
    TimePoint time = runtime_.GetTime() + delay;
    while (!has_new_failure_ && runtime_.GetTime() < std::min(time, context_.deadline)) {
      co_await failed_.Wait(std::min(time, context_.deadline));
      time = std::max(time, transfers_.GetStallTime(delay));
    }
    co_return has_new_failure_;
  }

  // The delay counts from the start, like the latencies from which it is derived.
  Task<> HedgeEarly() {
    const TimePoint time = start_time_ + policy_.latency.GetEarlyHedgeDelay(size_bytes_);
    if (!co_await failed_.WaitUntil([this] { return has_new_failure_; },
                                    std::min(time, context_.deadline)) &&
        !transfers_.IsTransferring() && runtime_.GetTime() < context_.deadline &&
        !attempt_.is_repeated() && CanHedgeHelp(pool_)) {
      StartSpareReadBack();
      if (TransmitSpareCopy()) {
        runtime_.Count<"attempt.early_hedges">();
      }
    }
  }

  Task<Status> Retry(bool has_failed) {
    if (unrejected_copy_count_ == 0) {
      // No copy is likely to be stored. A read-back helps only if the limit is that of one key, for
      // which another writer may have won.
      if (++rejection_count_ > 1 && priority_ != Priority::kLog && hedges_.size() == 0 &&
          (attempt_.revision > 0 || !SelectWriteLimiter().IsLimited())) {
        StartSpareReadBack();
      }
      runtime_.Count<"attempt.rejected_writes_resent">();
      co_return co_await TransmitWithPermit(start_time_);
    }
    const TimePoint now = runtime_.GetTime();
    if (has_failed && MayBeThrottling(last_error_) && SelectWriteLimiter().IsLimited()) {
      // The limiter bounds these copies, and has no spare permit for those of the retry budget.
      hedges_.Spawn(ReadBack());
      runtime_.Count<"attempt.retransmissions">();
      co_return co_await TransmitWithPermit(start_time_);
    }
    const bool is_overdue = IsOverdue(now);
    if (is_overdue && (primary_.size() == 0 || !transfers_.MayWaitForLink())) {
      co_return co_await ReplaceOverdueCopy();
    }
    LimitHedgeCount();
    if (has_failed) {
      hedges_.Spawn(ReadBack());
    } else if (!is_overdue &&
               (!CanHedgeHelp(pool_) || (attempt_.is_repeated && attempt_.is_repeated())) &&
               !std::exchange(has_skipped_hedge_, true)) {
      co_return Status();
    } else {
      StartSpareReadBack();
    }
    if (!TransmitSpareCopy()) {
      // All later records wait for a failed segment, so its retry does not depend on the budget.
      if (!has_failed || priority_ != Priority::kLog) {
        co_return Status();
      }
      co_await write_gate_->WaitUntilCopyCanHelp(last_transmission_time_, context_.deadline);
      DEED_CO_RETURN_IF_ERROR(co_await TransmitWithPermit(start_time_));
    }
    runtime_.Count<"attempt.retransmissions">();
    co_return Status();
  }

  // If only the reply was lost, a read-back ends the resolution, and saves the upload. Uploads
  // that did not wait for it would fill the link during an outage.
  Task<Status> ReplaceOverdueCopy() {
    const Future<bool> is_absent;
    TaskScope read_backs(runtime_);
    read_backs.Spawn(RepeatReadBack(is_absent));
    const bool is_overtaken =
        co_await write_gate_->WaitUntilCopyCanHelp(last_transmission_time_, context_.deadline);
    co_await is_absent.Wait(context_.deadline);
    if (outcome_.IsReady() || runtime_.GetTime() >= context_.deadline) {
      co_return last_error_;
    }
    if (transfers_.GetStallTime(hedge_schedule_.initial_delay()) > runtime_.GetTime()) {
      co_return Status();  // An earlier copy has made progress meanwhile.
    }
    if (is_overtaken) {
      hedge_schedule_.RecordLoss();
    }
    absent_copy_count_ += is_absent.IsReady() && is_absent.Get() ? 1 : 0;
    runtime_.Count<"attempt.retransmissions">();
    co_return co_await TransmitWithPermit(start_time_);
  }

  // Sets `is_absent` once the store has replied to one of the reads.
  Task<> RepeatReadBack(Future<bool> is_absent) {
    for (TimePoint send_time = last_transmission_time_; !is_absent.IsReady();) {
      co_await read_gate_->WaitUntilCopyCanHelp(send_time, context_.deadline);
      Result<Permit> permit = co_await read_gate_->Acquire(context_.deadline, start_time_);
      if (!permit.ok() || runtime_.GetTime() >= context_.deadline) {
        co_return;
      }
      LimitHedgeCount();
      send_time = runtime_.GetTime();
      hedges_.Spawn(ReadBack(*std::move(permit), is_absent));
      co_await is_absent.Wait(send_time + hedge_schedule_.initial_delay());
    }
  }

  void LimitHedgeCount() {
    if (hedges_.size() >= HedgeSchedule::kMaxCopiesInFlight) {
      hedges_.CancelAll();  // After an outage, a new request succeeds before these time out.
    }
  }

  // If the store answers reads, the copies are more likely in the buffers of a slow proxy than
  // lost.
  bool IsOverdue(TimePoint now) const {
    const int doubling_count =
        primary_.size() > 0 && size_bytes_ >= controller_.tuning().min_large_request_bytes
            ? std::min(absent_copy_count_, kMaxOverdueDoublingCount)
            : 0;
    return hedge_schedule_.IsOverdue((now - last_transmission_time_) / (1 << doubling_count));
  }

  Task<Status> TransmitWithPermit(std::optional<TimePoint> first_try_time) {
    DEED_CO_ASSIGN_OR_RETURN(
        Permit permit, co_await AcquirePermit(pool_, SelectWriteLimiter(), context_, traffic_class_,
                                              first_try_time));
    StartTransmission(std::move(permit));
    co_return Status();
  }

  bool TransmitSpareCopy() {
    RequestLimiter& limiter = SelectWriteLimiter();
    if (limiter.IsLimited() || !write_gate_->TryStartHedge(last_transmission_time_) ||
        !controller_.budget().TrySpend(size_bytes_)) {
      return false;
    }
    StartTransmission(limiter.GrantPermit(pool_.request_cost));
    return true;
  }

  void StartSpareReadBack() {
    if (read_gate_->TryStartHedge(last_transmission_time_)) {
      hedges_.Spawn(ReadBack(read_gate_->Borrow()));
    }
  }

  void StartTransmission(Permit permit) {
    last_transmission_time_ = runtime_.GetTime();
    ++transmission_count_;
    const bool is_key_idle = unrejected_copy_count_++ == 0 && attempt_.revision == 0;
    (primary_.size() == 0 ? primary_ : hedges_).Spawn(Transmit(std::move(permit), is_key_idle));
  }

  Task<> Transmit(Permit permit, bool is_key_idle) {
    const TimePoint start_time = runtime_.GetTime();
    PutRequest request = attempt_.request;
    request.traffic_class = SelectTrafficClass(traffic_class_, context_);
    request.progress = transfers_.AddCopy();
    Result<VersionToken> reply = co_await SendPut(pool_, std::move(request), std::move(permit),
                                                  *write_gate_, is_key_idle, context_.deadline);
    RecordRequestLatency(start_time);
    if (reply.ok()) {
      runtime_.Count<"attempt.committed_by_reply">();
      const auto& store_time_ms = attempt_.request.store_time_ms;
      Finish(Committed{.token = *std::move(reply),
                       .is_only_copy = transmission_count_ == 1,
                       .store_time_ms = store_time_ms ? *store_time_ms : std::nullopt});
      co_return;
    }
    const bool is_rejected =
        reply.code() == StatusCode::kOverloaded || IsDefinitiveRejection(reply.status());
    if (is_rejected && --unrejected_copy_count_ > 0) {
      co_return;  // Another copy decides.
    }
    RecordError(reply.status());
    if (reply.code() == StatusCode::kPreconditionFailed) {
      // S2: the object may be this attempt's own earlier copy. A read is the likely proof, so it
      // precedes any retransmission.
      co_await ReadBack();
    }
    has_new_failure_ = true;
    failed_.NotifyAll();
  }

  // Sets `is_absent` if the store replies, even with an error.
  Task<> ReadBack(std::optional<Permit> spare_permit = std::nullopt,
                  std::optional<Future<bool>> is_absent = std::nullopt) {
    Result<Permit> permit = spare_permit
                                ? *std::move(spare_permit)
                                : co_await read_gate_->Acquire(context_.deadline, start_time_);
    if (!permit.ok()) {
      co_return;
    }
    runtime_.Count<"attempt.read_backs">();
    GetRequest request{.key = attempt_.request.key,
                       .traffic_class = SelectTrafficClass(traffic_class_, context_)};
    if (attempt_.revision == 0) {
      request.range = ByteRange{.length = kTrailerBytes};
    }
    const TimePoint start_time = runtime_.GetTime();
    request.progress = std::make_shared<TransferProgress>(start_time, kInactivityTimeout);
    const Result<GetReply> object =
        co_await SendGet(pool_, std::move(request), *std::move(permit), context_.deadline);
    RecordRequestLatency(start_time);
    const auto* error = object.status().GetDetail<StoreError>();
    if (is_absent &&
        (!IsTransient(object.code()) || (error != nullptr && error->http_status != 0))) {
      is_absent->Set(object.code() == StatusCode::kMissingObject);
    }
    if (object.code() == StatusCode::kMissingObject) {
      runtime_.Count<"attempt.read_back_absent">();  // S2: the write may still be applied.
      co_return;
    }
    if (!object.ok()) {
      RecordError(object.status());
      co_return;
    }
    const Result<std::optional<AttemptOutcome>> verdict = ClassifyReadBack(attempt_, *object);
    if (verdict.code() == StatusCode::kCorrupt && !corruption_.RecordCorruptReply(object->body)) {
      last_error_ = verdict.status();
    } else if (!verdict.ok()) {
      RecordError(AddContext(verdict.status(), attempt_.request.key));
    } else if (const std::optional<AttemptOutcome>& outcome = *verdict;
               outcome && !outcome_.IsReady()) {
      CountVerdict(*outcome);
      Finish(*outcome);
    }
  }

  void CountVerdict(const AttemptOutcome& outcome) {
    if (const auto* committed = std::get_if<Committed>(&outcome)) {
      committed->token ? runtime_.Count<"attempt.committed_by_read_back">()
                       : runtime_.Count<"attempt.committed_by_history">();
    } else if (std::holds_alternative<Conflict>(outcome)) {
      runtime_.Count<"attempt.conflicts">();
    } else {
      runtime_.Count<"attempt.history_overflows">();
    }
  }

  void RecordRequestLatency(TimePoint start_time) {
    if (!outcome_.IsReady()) {
      last_request_latency_ = runtime_.GetTime() - start_time;
    }
  }

  void RecordError(const Status& error) {
    if (!IsTransient(error.code()) && error.code() != StatusCode::kPreconditionFailed) {
      Finish(Unresolved{error});
    } else if (runtime_.GetTime() < context_.deadline) {  // Otherwise it is the caller's timeout.
      last_error_ = error;
      retries_.RecordError(error);
    }
  }

  RequestLimiter& SelectWriteLimiter() const {
    return controller_.SelectWriteLimiter(attempt_.request.key, traffic_class_);
  }

  void Finish(AttemptOutcome outcome) { outcome_.Set(std::move(outcome)); }

  PoolAccess& pool_;
  const Attempt attempt_;
  RequestContext context_;
  Runtime& runtime_ = pool_.runtime;
  const TrafficClass traffic_class_ = attempt_.request.traffic_class;
  const size_t size_bytes_ = attempt_.request.body.size();
  RequestPolicy& policy_ = pool_.GetWritePolicy(traffic_class_);
  StoreController& controller_ = *pool_.controller;
  const Priority priority_ = GetPriority(pool_, context_, traffic_class_);
  const std::shared_ptr<WindowGate> write_gate_ =
      controller_.write_windows().SelectGate(attempt_.request.key, priority_);
  const std::shared_ptr<WindowGate> read_gate_ =
      controller_.read_windows().SelectGate(attempt_.request.key, priority_);
  HedgeSchedule hedge_schedule_{policy_.latency.GetHedgeDelay(size_bytes_)};
  RetrySchedule retries_{pool_};
  TransferSet transfers_{pool_, traffic_class_, size_bytes_};

  TimePoint start_time_;  // Of the first transmission.
  TimePoint last_transmission_time_;
  Duration last_request_latency_{};  // In the end, of the request that decided the outcome.
  // The transmissions that the store has not throttled or rejected. It decides which requests
  // follow, never the outcome (S2).
  int unrejected_copy_count_ = 0;
  int transmission_count_ = 0;
  int rejection_count_ = 0;
  int absent_copy_count_ = 0;  // The overdue copies before which a read-back found no object.
  Status last_error_{StatusCode::kUnavailable, "no reply"};
  CorruptionDetector corruption_;
  bool has_new_failure_ = false;
  bool has_skipped_hedge_ = false;
  Condition failed_;
  Future<AttemptOutcome> outcome_;
  TaskScope primary_{runtime_};  // One transmission, which gets its full timeout.
  TaskScope hedges_{runtime_};
};

}  // namespace

Task<AttemptOutcome> ResolveAttempt(PoolAccess& pool, Attempt attempt, RequestContext context) {
  if (pool.slot_router != nullptr && IsZonalSlotKey(attempt.request.key)) {
    co_return co_await pool.slot_router->ResolveAttempt(std::move(attempt), context.deadline);
  }
  if (pool.guard->NeedsStoreCheck(attempt.request.key)) {
    if (const Status status = co_await pool.guard->CheckStore(context.deadline); !status.ok()) {
      co_return Unresolved{status};
    }
  }
  Resolution resolution(pool, std::move(attempt), std::move(context));
  co_return co_await resolution.Run();
}

Task<AttemptOutcome> CreateObject(PoolAccess& pool, std::string key, ObjectBody body,
                                  TimePoint deadline, TrafficClass traffic_class) {
  return ResolveAttempt(
      pool, Attempt::Create(std::move(key), std::move(body), pool.CreateAttemptId(), traffic_class),
      deadline);
}

Task<Status> EnsureObject(PoolAccess& pool, std::string key, ObjectBody body, TimePoint deadline) {
  const AttemptOutcome outcome =
      co_await CreateObject(pool, std::move(key), std::move(body), deadline);
  const auto* unresolved = std::get_if<Unresolved>(&outcome);
  co_return unresolved == nullptr ? Status() : unresolved->cause;
}

Task<AttemptOutcome> ResolveAttemptToEnd(PoolAccess& pool, Attempt attempt,
                                         std::optional<Priority> priority,
                                         std::optional<Permit> permit, RejectionObserver observer) {
  RequestContext context(kNoDeadline, priority, std::move(permit));
  Backoff backoff(pool.runtime, 100ms, 5s);
  int body_rejection_count = 0;
  int rejection_count = 0;
  while (true) {
    const TimePoint start_time = pool.runtime.GetTime();
    AttemptOutcome outcome = co_await ResolveAttempt(pool, attempt, context.CreateChild());
    const auto* unresolved = std::get_if<Unresolved>(&outcome);
    if (unresolved == nullptr || !pool.guard->status().ok()) {
      co_return outcome;
    }
    pool.controller->RecordRepeatedError(unresolved->cause);
    if (GetStoreErrorKind(unresolved->cause) == StoreErrorKind::kBodyTooLarge &&
        ++body_rejection_count == kMaxBodyRejectionCount) {
      co_return outcome;
    }
    if (!IsTransient(unresolved->cause.code()) &&
        ++rejection_count > kMaxUnreportedRejectionCount && observer) {
      observer(unresolved->cause, start_time);
    }
    co_await backoff.Wait();
  }
}

Task<Result<VersionToken>> TransmitAttempt(PoolAccess& pool, const Attempt& attempt,
                                           RequestContext context) {
  if (pool.guard->NeedsStoreCheck(attempt.request.key)) {
    DEED_CO_RETURN_IF_ERROR(co_await pool.guard->CheckStore(context.deadline));
  }
  DEED_CO_ASSIGN_OR_RETURN(Permit permit,
                           co_await AcquirePermit(pool, pool.controller->writes(), context,
                                                  attempt.request.traffic_class));
  const std::shared_ptr<WindowGate> gate = pool.controller->write_windows().SelectGate(
      attempt.request.key, GetPriority(pool, context, attempt.request.traffic_class));
  co_return co_await SendPut(pool, attempt.request, std::move(permit), *gate, /*is_key_idle=*/false,
                             context.deadline);
}

}  // namespace deed
