#include "pool/condition_verifier.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "attempt/store_controller.h"
#include "pool/store_safety.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// These are far below the collector's probe_lifetime, after which a key may disappear.
constexpr Duration kConditionCheckTimeout = 30s;
constexpr Duration kConditionKeyLifetime = 10s;
constexpr Duration kMaxConditionKeyLifetime = 1min;
// No check can exclude a defect that begins just before the seal, so a recent one is as good.
constexpr Duration kMaxSealCheckAge = 1s;
// Bounds the requests of a mass takeover. A caller waits for at most this fraction of a write.
constexpr int kChecksPerWriteLatency = 3;
// Bounds the checks that wait for a failing store. While it throttles, they would delay each other.
constexpr size_t kMaxRunningCheckCount = 4;

Task<Status> WaitForConditionCheck(Future<Status> result, TimePoint deadline) {
  if (!co_await result.Wait(deadline)) {
    co_return MakeError(StatusCode::kUnavailable, "timeout while checking the store's conditions");
  }
  co_return result.Get();
}

}  // namespace

void ConditionVerifier::PrepareKey() {
  if (key_ == nullptr || key_->is_discarded.IsReady()) {
    key_ = std::make_shared<ProbeKey>(pool_, get_own_log_());
    keys_.Spawn(KeepKey(key_));
  }
}

Task<Status> ConditionVerifier::VerifyConditions(TimePoint deadline) {
  return WaitForConditionCheck(JoinNextCheck(), deadline);
}

std::function<Task<Status>(TimePoint)> ConditionVerifier::StartSealCheck() {
  return [this, result = JoinNextCheck(), start_time = runtime_.GetTime()](TimePoint deadline) {
    const bool is_recent = runtime_.GetTime() <= start_time + kMaxSealCheckAge;
    return WaitForConditionCheck(is_recent ? result : JoinNextCheck(), deadline);
  };
}

Future<Status> ConditionVerifier::JoinNextCheck() {
  if (!next_result_) {
    const Duration spacing = pool_.control_writes.latency.median() / kChecksPerWriteLatency;
    last_start_time_ = std::max(runtime_.GetTime(), last_start_time_ + spacing);
    next_result_ = SpawnFuture(checks_, RunCheck(last_start_time_));
  }
  return *next_result_;
}

void ConditionVerifier::DiscardKey() {
  if (key_ != nullptr) {
    key_->is_discarded.Set(true);
  }
}

Task<> ConditionVerifier::DeleteKey(TimePoint deadline) {
  DiscardKey();
  co_await keys_.Join(0, deadline);
}

Task<> ConditionVerifier::KeepKey(std::shared_ptr<ProbeKey> key) {
  const TimePoint deadline = runtime_.GetTime() + kConditionCheckTimeout;
  key->creation.Set(co_await key->registers.AddRegister(pool_, deadline));
  // A store that limits each key admits no write to a new one for a second. So the keys stay after
  // they were throttled, and during a check, which may yet be.
  const TimePoint max_end_time = runtime_.GetTime() + kMaxConditionKeyLifetime;
  TimePoint end_time = runtime_.GetTime() + kConditionKeyLifetime;
  while (key->creation.Get().ok() && runtime_.GetTime() < end_time &&
         !co_await key->is_discarded.Wait(end_time)) {
    const TimePoint start_time =
        key->user_count > 0 ? runtime_.GetTime() : key->registers.last_throttle_time;
    end_time = std::min(start_time + kConditionKeyLifetime, max_end_time);
  }
  key->is_discarded.Set(true);
  co_await key->released.WaitUntil([&] { return key->user_count == 0; });
  std::ignore = co_await key->registers.objects.DeleteAll();
}

Task<Status> ConditionVerifier::RunCheck(TimePoint start_time) {
  co_await SleepUntil(start_time);
  co_await check_ended_.WaitUntil([this] {
    const bool is_throttled = pool_.controller->writes().IsLimited() ||
                              (key_ != nullptr && key_->registers.was_throttled);
    return running_check_count_ < (is_throttled ? 1 : kMaxRunningCheckCount);
  });
  next_result_.reset();
  runtime_.Count<"probe.condition_checks">();
  ++running_check_count_;
  Status status = co_await CheckCurrentKey();
  --running_check_count_;
  check_ended_.NotifyAll();
  if (status.code() == StatusCode::kMissingObject) {  // The sweep has deleted the key.
    status = Status(StatusCode::kUnavailable, status.message());
  }
  co_return co_await ConfirmStoreDefect(pool_, DescribeUndecidedCheck(kCreateCheck, status),
                                        tuning_.timeout);
}

Task<Status> ConditionVerifier::CheckCurrentKey() {
  PrepareKey();
  const std::shared_ptr<ProbeKey> key = key_;
  ++key->user_count;
  const absl::Cleanup release_key = [&] {
    --key->user_count;
    key->released.NotifyAll();
  };
  co_await key->creation.Wait();
  DEED_CO_RETURN_IF_ERROR(key->creation.Get());
  const Status status = co_await VerifyFalseWritesAreRefused(
      pool_, key->registers, runtime_.GetTime() + kConditionCheckTimeout);
  if (!status.ok()) {
    key->is_discarded.Set(true);
  }
  co_return status;
}

}  // namespace deed
