#include "pool/false_writes.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "attempt/requests.h"
#include "pool/store_safety.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// A write gets at least this many median write latencies for its reply.
constexpr int kMinReplyLatencyFactor = 8;
// The batch has this many writes of each false kind, and as many valid ones. A store that drops
// requests at random and ignores one kind of condition passes with a probability of at most 4^-8.
constexpr size_t kBatchWritesPerKind = 8;
// A store may admit one write a second per key, and consecutive checks send this many a second.
constexpr size_t kThrottledRegisterCount = 32;
// These are created first. If the store throttles one, further keys would only add to its load.
constexpr size_t kTrialRegisterCount = 4;
// Fewer throttled replies may be random.
constexpr int kMinKeyLimitReplyCount = 4;

// Returns a version that has the syntax of `revision`'s, but that the key has never had.
StoredRevision CreateFalseBase(StoredRevision revision) {
  std::string version = revision.token.value_or(VersionToken()).value;
  const size_t index = version.size() / 2;
  version.replace(index, 1, version[index] == '0' ? "1" : "0");
  revision.token = VersionToken{std::move(version)};
  return revision;
}

class FalseWriteCheck {
 public:
  FalseWriteCheck(PoolAccess& pool, ProbeRegisters& registers, TimePoint deadline)
      : pool_(pool), registers_(registers), deadline_(deadline) {}

  Task<Status> Run() {
    Backoff backoff(pool_.runtime, 10ms, 200ms);
    Backoff rotation_backoff(pool_.runtime, 10ms, 10ms);
    do {
      DEED_CO_ASSIGN_OR_RETURN(const bool is_ambiguous, co_await SendWrites(PrepareFalseWrites()));
      if (is_ambiguous) {
        DEED_CO_RETURN_IF_ERROR(co_await CompareWithValidWrites());
        timeout_ = std::max(timeout_, std::min(2 * timeout_, kMaxProbeTimeout));
      }
      if (unrefused_kinds_.empty()) {
        co_return has_ambiguous_reply_ ? co_await VerifyKeysAreUnchanged() : Status();
      }
      if (throttled_count_ >= kMinKeyLimitReplyCount &&
          !std::exchange(registers_.was_throttled, true)) {
        if (co_await TryAddRegisters(kTrialRegisterCount)) {
          co_await TryAddRegisters(kThrottledRegisterCount - kTrialRegisterCount);
        }
      }
    } while (co_await (IsRotatingKeys() ? rotation_backoff : backoff).Wait(deadline_));
    co_return MakeError(StatusCode::kUnavailable, "no write with a false condition was refused");
  }

 private:
  enum class Kind { kCreate, kOverwrite };

  // Returns true if the store limits only single keys, and each retry goes to other keys. A longer
  // delay would then relieve no key.
  bool IsRotatingKeys() const {
    return registers_.entries.size() >= kThrottledRegisterCount &&
           !pool_.controller->writes().IsLimited();
  }

  // Sends one write to each of `count` new keys, and adds those that the store acknowledges.
  // Returns false if it throttles one: that limit is the bucket's, since the key had no write.
  Task<bool> TryAddRegisters(size_t count) {
    bool is_throttled = false;
    const TimePoint deadline = std::min(deadline_, pool_.runtime.GetTime() + timeout_);
    const auto create = [&](size_t) -> Task<Status> {
      auto [revision, write] = PrepareOverwrite(pool_, registers_.objects.CreateKey(), {}, "");
      const Result<VersionToken> reply = co_await TransmitAttempt(pool_, write, deadline);
      if (reply.ok()) {
        revision.token = *reply;
        registers_.entries.push_back({write.request.key, std::move(revision)});
      }
      is_throttled = is_throttled || reply.code() == StatusCode::kOverloaded;
      co_return Status();
    };
    co_return (co_await RunInParallel(pool_.runtime, count, count, create)).ok() && !is_throttled;
  }

  std::vector<Attempt> PrepareFalseWrites() {
    std::vector<Attempt> writes;
    for (const Kind kind : unrefused_kinds_) {
      const auto& [key, revision] =
          registers_.entries.at(registers_.write_count++ % registers_.entries.size());
      expected_ids_[key] = revision.attempt_id;
      const StoredRevision base =
          kind == Kind::kCreate ? StoredRevision() : CreateFalseBase(revision);
      writes.push_back(PrepareOverwrite(pool_, key, base, "").second);
    }
    return writes;
  }

  // Returns true if no reply tells whether its write was executed. All permits come first, so that
  // the writes meet the same faults, and the wait for the limiter is no part of their timeout.
  Task<Result<bool>> SendWrites(std::vector<Attempt> writes) {
    std::vector<Permit> permits;
    for (RequestContext context(deadline_); permits.size() < writes.size();) {
      DEED_CO_ASSIGN_OR_RETURN(Permit permit,
                               co_await AcquirePermit(pool_, pool_.controller->writes(), context,
                                                      TrafficClass::kControl, start_time_));
      permits.push_back(std::move(permit));
    }
    size_t ambiguous_count = 0;
    const TimePoint deadline = std::min(deadline_, pool_.runtime.GetTime() + timeout_);
    const auto send = [&](size_t index) -> Task<Status> {
      const Attempt& write = writes[index];
      const Status reply = (co_await TransmitAttempt(
                                pool_, write, {deadline, std::nullopt, std::move(permits[index])}))
                               .status();
      if (reply.ok()) {
        co_return expected_ids_.contains(write.request.key) ? MakeAcceptedWriteDefect(write)
                                                            : Status();
      }
      if (IsConditionRefusal(reply)) {
        unrefused_kinds_.erase(write.request.if_match ? Kind::kOverwrite : Kind::kCreate);
      }
      if (reply.code() == StatusCode::kOverloaded) {
        ++throttled_count_;
        registers_.last_throttle_time = pool_.runtime.GetTime();
      }
      ambiguous_count += reply.code() == StatusCode::kUnavailable ? 1 : 0;
      co_return IsTransient(reply.code()) || reply.code() == StatusCode::kPreconditionFailed
          ? Status()
          : reply;
    };
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(pool_.runtime, writes.size(), writes.size(), send));
    has_ambiguous_reply_ = has_ambiguous_reply_ || ambiguous_count > 0;
    co_return ambiguous_count == writes.size();
  }

  Task<Status> CompareWithValidWrites() {
    pool_.runtime.Count<"probe.unanswered_condition_checks">();
    std::vector<Attempt> writes;
    std::vector<std::string> valid_keys;
    while (valid_keys.size() < kBatchWritesPerKind) {
      std::ranges::move(PrepareFalseWrites(), std::back_inserter(writes));
      writes.push_back(
          PrepareOverwrite(pool_, valid_keys.emplace_back(registers_.objects.CreateKey()), {}, "")
              .second);
    }
    const Result<bool> is_ambiguous = co_await SendWrites(std::move(writes));
    size_t applied_count = 0;
    const auto read = [&](size_t index) -> Task<Status> {
      DEED_CO_ASSIGN_OR_RETURN(
          const ProbeObservation stored,
          co_await ReadProbeObject(pool_, {.key = valid_keys[index]}, deadline_));
      applied_count += stored.attempt_id ? 1 : 0;
      co_return Status();
    };
    Status status = is_ambiguous.status();
    if (status.ok() && *is_ambiguous) {
      status = co_await RunInParallel(pool_.runtime, valid_keys.size(), valid_keys.size(), read);
    }
    if (applied_count == valid_keys.size()) {
      unrefused_kinds_.clear();
    }
    co_return status;
  }

  // A write without a reply may have been applied.
  Task<Status> VerifyKeysAreUnchanged() {
    for (const auto& [key, expected_id] : expected_ids_) {
      DEED_CO_ASSIGN_OR_RETURN(const ProbeObservation stored,
                               co_await ReadProbeObject(pool_, {.key = key}, deadline_));
      if (stored.attempt_id != expected_id) {
        co_return MakeStoreDefect(kCreateCheck, "a write with a false condition changed its key");
      }
    }
    co_return Status();
  }

  PoolAccess& pool_;
  ProbeRegisters& registers_;
  const TimePoint deadline_;
  const TimePoint start_time_ = pool_.runtime.GetTime();
  Duration timeout_ =
      std::max(kInitialProbeTimeout, kMinReplyLatencyFactor* pool_.control_writes.latency.median());
  std::set<Kind> unrefused_kinds_ = {Kind::kCreate, Kind::kOverwrite};
  std::map<std::string, AttemptId> expected_ids_;  // By the keys of the false writes.
  bool has_ambiguous_reply_ = false;
  int throttled_count_ = 0;
};

}  // namespace

Task<Status> ProbeRegisters::AddRegister(PoolAccess& pool, TimePoint deadline) {
  std::string key = objects.CreateKey();
  DEED_CO_ASSIGN_OR_RETURN(StoredRevision revision,
                           co_await CreateProbeRegister(pool, key, deadline));
  entries.push_back({std::move(key), std::move(revision)});
  co_return Status();
}

Task<Status> VerifyFalseWritesAreRefused(PoolAccess& pool, ProbeRegisters& registers,
                                         TimePoint deadline) {
  FalseWriteCheck check(pool, registers, deadline);
  co_return co_await check.Run();
}

}  // namespace deed
