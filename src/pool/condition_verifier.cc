#include "pool/condition_verifier.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "pool/store_safety.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// Both are far below the collector's probe_lifetime, after which a key may disappear.
constexpr Duration kConditionCheckTimeout = 30s;
constexpr Duration kConditionKeyLifetime = 10s;
// The false writes get this many median write latencies for their replies.
constexpr int kMaxReplyLatencyFactor = 8;
// No check can exclude a defect that begins just before the seal, so a recent one is as good.
constexpr Duration kMaxSealCheckAge = 1s;
// Bounds the requests of a mass takeover. A caller waits for at most this fraction of a write.
constexpr int kChecksPerWriteLatency = 3;

// Returns a version that has the syntax of `revision`'s, but that the key has never had.
StoredRevision CreateFalseBase(StoredRevision revision) {
  std::string version = revision.token.value_or(VersionToken()).value;
  const size_t index = version.size() / 2;
  version.replace(index, 1, version[index] == '0' ? "1" : "0");
  revision.token = VersionToken{std::move(version)};
  return revision;
}

Task<Status> WaitForConditionCheck(Future<Status> result, TimePoint deadline) {
  if (!co_await result.Wait(deadline)) {
    co_return MakeError(StatusCode::kUnavailable, "timeout while checking the store's conditions");
  }
  co_return result.Get();
}

Task<Status> SendFalseWrites(PoolAccess& pool, std::string key, StoredRevision revision) {
  const TimePoint deadline =
      pool.runtime.GetTime() +
      std::max(kInitialProbeTimeout, kMaxReplyLatencyFactor * pool.control_writes.latency.median());
  const std::array bases = {StoredRevision(), CreateFalseBase(revision)};
  const auto verify = [&](size_t index) {
    return VerifyRejection(pool, PrepareOverwrite(pool, key, bases.at(index), "").second, deadline);
  };
  const Status status = co_await RunInParallel(pool.runtime, bases.size(), bases.size(), verify);
  if (status.ok() || !IsTransient(status.code())) {
    co_return status;
  }
  // All other writes succeed without replies, so a takeover must not depend on these.
  pool.runtime.Count<"probe.unanswered_condition_checks">();
  DEED_CO_ASSIGN_OR_RETURN(
      const ProbeObservation stored,
      co_await ReadProbeObject(pool, {.key = key},
                               pool.runtime.GetTime() + kConditionCheckTimeout));
  co_return stored.attempt_id == revision.attempt_id
      ? Status()
      : MakeStoreDefect(kCreateCheck, "a write with a false condition changed its key");
}

}  // namespace

void ConditionVerifier::PrepareKey() {
  if (key_ == nullptr || key_->is_discarded.IsReady()) {
    key_ = std::make_shared<ProbeKey>(pool_);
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
  key->revision.Set(co_await CreateProbeRegister(pool_, key->name, deadline));
  if (key->revision.Get().ok()) {
    co_await key->is_discarded.Wait(runtime_.GetTime() + kConditionKeyLifetime);
  }
  key->is_discarded.Set(true);
  co_await key->released.WaitUntil([&] { return key->user_count == 0; });
  std::ignore = co_await key->objects.DeleteAll();
}

Task<Status> ConditionVerifier::RunCheck(TimePoint start_time) {
  co_await SleepUntil(start_time);
  next_result_.reset();
  runtime_.Count<"probe.condition_checks">();
  Status status = co_await CheckCurrentKey();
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
  co_await key->revision.Wait();
  DEED_CO_RETURN_IF_ERROR(key->revision.Get().status());
  const Status status = co_await SendFalseWrites(pool_, key->name, *key->revision.Get());
  if (!status.ok()) {
    key->is_discarded.Set(true);
  }
  co_return status;
}

}  // namespace deed
