#include "attempt/resolver.h"

#include <algorithm>
#include <utility>

#include "attempt/corruption_detector.h"
#include "base/errors.h"
#include "base/logging.h"
#include "runtime/backoff.h"
#include "runtime/condition.h"
#include "runtime/task_scope.h"

namespace deed {
namespace {

// Bounds the extra copies and read-backs in flight for one attempt.
constexpr size_t kMaxHedgesInFlight = 8;
// Without retry budget, transmissions are this many hedge delays apart.
constexpr int kUnbudgetedDelayFactor = 4;
constexpr Duration kMaxHedgeDelayGrowth = 1s;

class Resolution {
 public:
  Resolution(PoolAccess& pool, Attempt attempt, TimePoint deadline)
      : pool_(pool),
        runtime_(pool.runtime),
        policy_(pool.GetWritePolicy(attempt.request.traffic_class)),
        attempt_(std::move(attempt)),
        deadline_(deadline),
        primary_(runtime_),
        hedges_(runtime_) {}

  Task<AttemptOutcome> Run() {
    DEED_CHECK(attempt_.request.body.size() >= kTrailerBytes);
    DEED_CHECK(!attempt_.request.if_match || attempt_.revision != 1);
    const TimePoint start_time = runtime_.GetTime();
    const Duration initial_delay = policy_.latency.GetHedgeDelay(attempt_.request.body.size());
    Duration hedge_delay = initial_delay;
    Backoff backoff(runtime_, 2ms);
    policy_.retry_budget.RecordFirstTransmission();
    StartTransmission();
    if (attempt_.hedges_early) {
      co_await HedgeEarly();
    }
    while (true) {
      co_await WaitForReply(hedge_delay);
      if (!outcome_ && std::exchange(has_new_failure_, false)) {
        co_await changed_.WaitUntil([this] { return outcome_.has_value(); },
                                    GetTimeAfter(backoff.TakeDelay()));
      }
      if (outcome_) {
        // The wait for an outage to end is not the store's latency. As a sample, it would postpone
        // hedges and flushes by seconds once the store is back.
        policy_.latency.Record(
            std::min(runtime_.GetTime() - start_time, initial_delay + last_request_latency_),
            attempt_.request.body.size());
        co_return std::move(*outcome_);
      }
      if (runtime_.GetTime() >= deadline_) {
        runtime_.Count<"attempt.unresolved_at_deadline">();
        co_return Unresolved{MakeError(StatusCode::kUnavailable, "write of {} is unresolved: {}",
                                       attempt_.request.key, last_error_message_)};
      }
      Hedge(initial_delay);
      hedge_delay = std::min(hedge_delay * 5 / 4, initial_delay + kMaxHedgeDelayGrowth);
    }
  }

 private:
  TimePoint GetTimeAfter(Duration delay) { return std::min(deadline_, runtime_.GetTime() + delay); }

  Task<bool> WaitForReply(Duration timeout) {
    return changed_.WaitUntil([this] { return outcome_ || has_new_failure_; },
                              GetTimeAfter(timeout));
  }

  Task<> HedgeEarly() {
    policy_.early_hedge_budget.RecordFirstTransmission();
    if (!co_await WaitForReply(policy_.latency.GetEarlyHedgeDelay(attempt_.request.body.size())) &&
        runtime_.GetTime() < deadline_) {
      hedges_.Spawn(ReadBack());
      if (policy_.early_hedge_budget.TryWithdraw()) {
        runtime_.Count<"attempt.early_hedges">();
        StartTransmission();
      }
    }
  }

  void Hedge(Duration initial_delay) {
    if (hedges_.size() >= kMaxHedgesInFlight) {
      hedges_.CancelAll();  // After an outage, a new request succeeds before these time out.
    }
    hedges_.Spawn(ReadBack());
    // A bulk transfer in flight may be slow for lack of bandwidth, which more copies would worsen.
    const bool is_overdue =
        runtime_.GetTime() - last_transmission_time_ >= kUnbudgetedDelayFactor * initial_delay &&
        (primary_.size() == 0 || attempt_.request.traffic_class == TrafficClass::kControl);
    if (is_overdue || policy_.retry_budget.TryWithdraw()) {
      runtime_.Count<"attempt.retransmissions">();
      StartTransmission();
    }
  }

  void StartTransmission() {
    last_transmission_time_ = runtime_.GetTime();
    (primary_.size() == 0 ? primary_ : hedges_).Spawn(Transmit());
  }

  Task<> Transmit() {
    const TimePoint start_time = runtime_.GetTime();
    Result<VersionToken> reply = co_await TransmitAttempt(
        pool_, attempt_, GetTimeAfter(GetRequestTimeout(attempt_.request.body.size())));
    RecordRequestLatency(start_time);
    if (reply.ok()) {
      runtime_.Count<"attempt.committed_by_reply">();
      Finish(Committed{*std::move(reply)});
      co_return;
    }
    RecordError(reply.status());
    if (reply.code() == StatusCode::kPreconditionFailed) {
      // S2: the object may be this attempt's own earlier copy. A read is the likely proof, so it
      // precedes any retransmission.
      co_await ReadBack();
    }
    has_new_failure_ = true;
    changed_.NotifyAll();
  }

  Task<> ReadBack() {
    runtime_.Count<"attempt.read_backs">();
    GetRequest request{.key = attempt_.request.key,
                       .traffic_class = attempt_.request.traffic_class};
    if (attempt_.revision == 0) {
      request.range = ByteRange{.length = kTrailerBytes};
    }
    const TimePoint start_time = runtime_.GetTime();
    const Result<GetReply> object =
        co_await pool_.store.Get(std::move(request), GetTimeAfter(GetRequestTimeout(0)));
    RecordRequestLatency(start_time);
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
      last_error_message_ = verdict.status().message();
    } else if (!verdict.ok()) {
      RecordError(AddContext(verdict.status(), attempt_.request.key));
    } else if (const std::optional<AttemptOutcome>& outcome = *verdict; outcome && !outcome_) {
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
    if (!outcome_) {
      last_request_latency_ = runtime_.GetTime() - start_time;
    }
  }

  void RecordError(const Status& error) {
    last_error_message_ = error.message();
    if (!IsTransient(error.code()) && error.code() != StatusCode::kPreconditionFailed) {
      Finish(Unresolved{error});
    }
  }

  void Finish(AttemptOutcome outcome) {
    if (!outcome_) {
      outcome_ = std::move(outcome);
      changed_.NotifyAll();
    }
  }

  PoolAccess& pool_;
  Runtime& runtime_;
  RequestPolicy& policy_;
  const Attempt attempt_;
  const TimePoint deadline_;
  TimePoint last_transmission_time_;
  Duration last_request_latency_{};  // In the end, of the request that decided the outcome.
  std::string last_error_message_ = "no reply";
  CorruptionDetector corruption_;
  bool has_new_failure_ = false;
  std::optional<AttemptOutcome> outcome_;
  Condition changed_;
  TaskScope primary_;  // One transmission, which gets its full timeout.
  TaskScope hedges_;
};

}  // namespace

Task<AttemptOutcome> ResolveAttempt(PoolAccess& pool, Attempt attempt, TimePoint deadline) {
  Resolution resolution(pool, std::move(attempt), deadline);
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

Task<bool> ResolveAttemptToEnd(PoolAccess& pool, Attempt attempt) {
  Backoff backoff(pool.runtime, 100ms, 5s);
  while (true) {
    const AttemptOutcome outcome = co_await ResolveAttempt(pool, attempt, kNoDeadline);
    const auto* unresolved = std::get_if<Unresolved>(&outcome);
    if (unresolved == nullptr || !pool.guard->status().ok()) {
      co_return std::holds_alternative<Committed>(outcome);
    }
    GetLogger().warn("retrying the write of {}: {}", attempt.request.key,
                     unresolved->cause.message());
    co_await backoff.Wait();
  }
}

Task<Result<VersionToken>> TransmitAttempt(PoolAccess& pool, const Attempt& attempt,
                                           TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(pool.guard->status());
  co_return co_await pool.store.Put(attempt.request, deadline);
}

}  // namespace deed
