#include "pool/store_safety.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "attempt/register.h"
#include "attempt/requests.h"
#include "base/errors.h"
#include "base/logging.h"
#include "base/names.h"
#include "pool/bucket_checks.h"
#include "pool/probe_objects.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"
#include "zonal/zonal_store.h"

namespace deed {
namespace {

constexpr const char* kZonalProbeKey = "probe";
// A single 412 may be spurious (S2).
constexpr int kMaxRejectionCount = 16;
constexpr uint64_t kRoundsPerLifecycleCheck = 10;
// Finds a defect again even if only one of several proxies has it.
constexpr int kMaxConfirmationCount = 16;
// Below the collector's probe_lifetime. A check that fails later may have lost its key to a sweep.
constexpr Duration kMaxProbeKeyAge = 4min;

// Doubles `timeout` if it passes.
Task<Result<VersionToken>> TransmitProbe(PoolAccess& pool, const Attempt& attempt,
                                         Duration& timeout, TimePoint deadline) {
  Result<VersionToken> reply =
      co_await TransmitAttempt(pool, attempt, std::min(deadline, pool.runtime.GetTime() + timeout));
  if (GetStoreErrorKind(reply.status()) == StoreErrorKind::kTimeout) {
    timeout = std::min(2 * timeout, kMaxProbeTimeout);
  }
  co_return reply;
}

// Sends `false_write`, whose condition does not hold, until the store refuses it.
Task<Status> VerifyRejection(PoolAccess& pool, Attempt false_write, TimePoint deadline) {
  Backoff backoff(pool.runtime);
  Duration timeout = kInitialProbeTimeout;
  while (true) {
    const Result<VersionToken> reply = co_await TransmitProbe(pool, false_write, timeout, deadline);
    if (reply.ok()) {
      co_return MakeAcceptedWriteDefect(false_write);
    }
    if (IsConditionRefusal(reply.status())) {
      co_return Status();
    }
    if (!IsTransient(reply.code()) && reply.code() != StatusCode::kPreconditionFailed) {
      co_return reply.status();
    }
    if (!co_await backoff.Wait(deadline)) {
      co_return Status(StatusCode::kUnavailable, reply.status().message());
    }
  }
}

// The key is permanent, because no sweep would delete it after a crash.
Task<Status> CheckZonalBucket(ZonalBucket& bucket, TimePoint deadline) {
  PoolAccess& pool = bucket.pool();
  DEED_CO_RETURN_IF_ERROR(
      co_await EnsureObject(pool, kZonalProbeKey, {ObjectKind::kProbe}, deadline));
  const Status status = co_await VerifyRejection(
      pool, Attempt::Create(kZonalProbeKey, {ObjectKind::kProbe}, pool.CreateAttemptId()),
      deadline);
  if (!status.ok()) {  // A bucket that has just lost its objects accepts the write too.
    DEED_CO_RETURN_IF_ERROR(co_await bucket.CheckIdentity(deadline));
  }
  co_return status;
}

// Ignores an active zonal bucket that is unreachable, since logs need only two of them.
Task<Status> FindZonalDefect(PoolAccess& pool, TimePoint deadline) {
  ZonalStore* const zonal = GetZonalStore(pool);
  if (zonal == nullptr || zonal->config().active_number() == 0) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(BucketSet* const set, zonal->GetSet(zonal->config().active_number()));
  const auto check = [&](size_t index) -> Task<Status> {
    ZonalBucket& bucket = *set->buckets.at(index);
    const Status status = co_await CheckZonalBucket(bucket, deadline);
    co_return status.GetDetail<StoreDefect>() == nullptr
        ? Status()
        : MakeStoreDefect(kCreateCheck,
                          fmt::format("the zonal bucket {} accepted the write", bucket.name()));
  };
  co_return co_await RunInParallel(pool.runtime, kZonalBucketCount, kZonalBucketCount, check);
}

// Returns the first error of `run_check(0)` and `run_check(1)`. The other check gets some time to
// end, since a write that is cancelled may be applied after the deletion of its key.
Task<Status> RunBothChecks(Runtime& runtime, TimePoint deadline,
                           std::function<Task<Status>(size_t)> run_check) {
  const Future<Status> first_error;
  const auto run = [&](size_t index) -> Task<Status> {
    if (Status status = co_await run_check(index); !status.ok() && !first_error.IsReady()) {
      first_error.Set(std::move(status));
    }
    co_return Status();
  };
  const auto wait_after_error = [&]() -> Task<Status> {
    co_await first_error.Wait();
    co_await Sleep(runtime,
                   std::min<Duration>(kInitialProbeTimeout, (deadline - runtime.GetTime()) / 4));
    co_return Status();
  };
  std::ignore = co_await Race(runtime, RunInParallel(runtime, 2, 2, run), wait_after_error());
  co_return first_error.IsReady() ? first_error.Get() : Status();
}

// Each read precedes a write and is repeated after it, so a cache of any reply is noticed.
class ConsistencyCheck {
 public:
  ConsistencyCheck(PoolAccess& pool, std::string key, TimePoint deadline)
      : pool_(pool), key_(std::move(key)), deadline_(deadline) {}

  Task<Status> Run() {
    DEED_CO_RETURN_IF_ERROR(co_await VerifyReads());
    DEED_CO_ASSIGN_OR_RETURN(current_, co_await CreateProbeRegister(pool_, key_, deadline_));
    DEED_CO_RETURN_IF_ERROR(co_await VerifyRejectionAndReads({}));
    // The protocol takes versions both from reads and from the replies to writes.
    const bool has_two_versions = read_token_ != current_.token;
    StoredRevision stale = current_;
    stale.token = read_token_;
    DEED_CO_RETURN_IF_ERROR(co_await Overwrite(stale));
    if (has_two_versions) {
      DEED_CO_RETURN_IF_ERROR(co_await Overwrite(current_));
    }
    co_return co_await VerifyRejectionAndReads(std::move(stale));
  }

 private:
  // ResolveAttempt would retransmit a write that is always rejected until the deadline.
  Task<Status> Overwrite(StoredRevision base) {
    auto [next, attempt] = PrepareOverwrite(pool_, key_, base, "");
    Backoff backoff(pool_.runtime, 1ms, 50ms);
    Duration timeout = kInitialProbeTimeout;
    for (int rejection_count = 0; rejection_count < kMaxRejectionCount;) {
      const Result<VersionToken> reply = co_await TransmitProbe(pool_, attempt, timeout, deadline_);
      const bool is_rejected = reply.code() == StatusCode::kPreconditionFailed;
      if (reply.ok()) {
        next.token = *reply;
      } else if (!is_rejected && !IsTransient(reply.code())) {
        co_return reply.status();
      } else {
        DEED_CO_ASSIGN_OR_RETURN(const ProbeObservation stored, co_await Read(std::nullopt));
        next.token = stored.attempt_id == attempt.id ? std::optional(stored.token) : std::nullopt;
      }
      if (next.token) {
        current_ = std::move(next);
        co_return Status();
      }
      rejection_count += IsConditionRefusal(reply.status()) ? 1 : 0;
      if (!co_await backoff.Wait(deadline_)) {
        co_return Status(StatusCode::kUnavailable, reply.status().message());
      }
    }
    co_return MakeUnusableStoreError(
        kCurrentVersionCheck,
        fmt::format("{} writes with the ETag {} were rejected; a proxy may rewrite ETags",
                    kMaxRejectionCount,
                    QuoteText(attempt.request.if_match.value_or(VersionToken()).value)));
  }

  // Sends a write on the false condition `base`, beside the reads.
  Task<Status> VerifyRejectionAndReads(StoredRevision base) {
    false_write_ = PrepareOverwrite(pool_, key_, base, "").second;
    co_return co_await RunBothChecks(pool_.runtime, deadline_, [&](size_t index) {
      return index == 0 ? VerifyRejection(pool_, false_write_, deadline_) : VerifyReads();
    });
  }

  // A cache may treat whole objects and ranges differently.
  Task<Status> VerifyReads() {
    return RunInParallel(pool_.runtime, 2, 2, [this](size_t index) {
      return VerifyRead(index == 0 ? std::nullopt
                                   : std::optional(ByteRange{.length = kTrailerBytes}));
    });
  }

  Task<Status> VerifyRead(std::optional<ByteRange> range) {
    DEED_CO_ASSIGN_OR_RETURN(ProbeObservation stored, co_await Read(range));
    if (stored.attempt_id == false_write_.id) {
      co_return MakeAcceptedWriteDefect(false_write_);
    }
    if (stored.attempt_id != (current_.token ? std::optional(current_.attempt_id) : std::nullopt)) {
      co_return MakeStoreDefect(
          kReadAfterWriteCheck,
          fmt::format("a read returned {}; a proxy may cache replies",
                      stored.attempt_id ? "a replaced object" : "404 for an existing key"));
    }
    if (range) {  // As in a read of a register.
      read_token_ = std::move(stored.token);
    }
    co_return Status();
  }

  Task<Result<ProbeObservation>> Read(std::optional<ByteRange> range) {
    return ReadProbeObject(pool_, {.key = key_, .range = range}, deadline_);
  }

  PoolAccess& pool_;
  const std::string key_;
  const TimePoint deadline_;
  StoredRevision current_;
  VersionToken read_token_;
  Attempt false_write_;
};

// Unless the store has rejected a wrong CRC32C, each write has an MD5, which it must then verify.
Task<Status> CheckChecksums(PoolAccess& pool, ProbeObjects& objects, TimePoint deadline) {
  Backoff backoff(pool.runtime);
  Duration timeout = kInitialProbeTimeout;
  while (true) {
    Status error;
    for (const BodyChecksum checksum : {BodyChecksum::kCrc32c, BodyChecksum::kMd5}) {
      DEED_CO_RETURN_IF_ERROR(pool.guard->status());
      const Result<bool> is_rejected = co_await pool.store.RejectsWrongChecksum(
          checksum, objects.CreateKey(), std::min(deadline, pool.runtime.GetTime() + timeout));
      if (is_rejected.ok() && *is_rejected) {
        co_return Status();
      }
      error = is_rejected.ok() ? error : is_rejected.status();
    }
    if (error.ok()) {
      co_return MakeStoreDefect(kChecksumCheck,
                                "a wrong x-amz-checksum-crc32c and a wrong Content-MD5 were "
                                "accepted, so a body that is damaged in transit would be stored");
    }
    if (!IsTransient(error.code()) && error.code() != StatusCode::kPreconditionFailed) {
      co_return error;
    }
    if (!co_await backoff.Wait(deadline)) {
      co_return Status(StatusCode::kUnavailable, error.message());
    }
    timeout = std::min(2 * timeout, kMaxProbeTimeout);
  }
}

// Returns the defect that one round proves. Any other failure is only logged.
Task<Status> FindDefect(PoolAccess& pool, Duration timeout, bool checks_lifecycle) {
  const TimePoint deadline = pool.runtime.GetTime() + timeout;
  Status status = co_await (checks_lifecycle ? CheckStoreSafety(pool, deadline)
                                             : CheckConsistency(pool, deadline));
  if (status.ok()) {
    status = co_await FindZonalDefect(pool, deadline);
  }
  pool.runtime.Count<"probe.periodic_checks">();
  if (status.GetDetail<StoreDefect>() != nullptr && pool.runtime.GetTime() < deadline) {
    co_return status;
  }
  if (!status.ok() && !IsTransient(status.code())) {
    GetLogger().warn("{}", status.message());
  }
  co_return Status();
}

// A process that was restored from a snapshot may resume a check whose key is long deleted, so one
// check proves nothing.
Task<> StopIfDefectRecurs(PoolAccess& pool, Duration timeout, bool checks_lifecycle) {
  for (int count = 0; count < kMaxConfirmationCount && pool.guard->status().ok(); ++count) {
    if (const Status defect = co_await FindDefect(pool, timeout, checks_lifecycle); !defect.ok()) {
      std::ignore = pool.guard->StopWithError(AddContext(defect, "this process has stopped"));
    }
  }
}

// A failure is not remembered, so that a process recovers with its store.
Task<Status> CheckStoreIfDue(PoolAccess& pool, std::shared_ptr<TimePoint> due_time,
                             TimePoint deadline) {
  if (pool.runtime.GetTime() >= *due_time) {
    DEED_CO_RETURN_IF_ERROR(co_await CheckStoreSafety(pool, deadline));
    *due_time = pool.runtime.GetTime() + StoreMonitorTuning().interval;
  }
  co_return Status();
}

}  // namespace

bool IsConditionRefusal(const Status& reply) {
  const auto* error = reply.GetDetail<StoreError>();
  return reply.code() == StatusCode::kPreconditionFailed &&
         (error == nullptr || error->http_status != 409);
}

Status MakeAcceptedWriteDefect(const Attempt& false_write) {
  return MakeStoreDefect(false_write.request.if_match ? kStaleVersionCheck : kCreateCheck,
                         "a write with a false condition was accepted");
}

Task<Status> CheckConsistency(PoolAccess& pool, TimePoint deadline) {
  Status status;
  for (bool has_verdict = false; !has_verdict;) {
    const TimePoint start_time = pool.runtime.GetTime();
    ProbeObjects objects(pool);
    ConsistencyCheck check(pool, objects.CreateKey(), deadline);
    status = co_await RunBothChecks(pool.runtime, deadline, [&](size_t index) {
      return index == 0 ? check.Run() : CheckChecksums(pool, objects, deadline);
    });
    has_verdict = status.code() != StatusCode::kMisconfigured ||
                  pool.runtime.GetTime() - start_time < kMaxProbeKeyAge;
    if (pool.runtime.GetTime() < deadline) {
      std::ignore = co_await objects.DeleteAll();
    }
  }
  co_return DescribeUndecidedCheck("conditions and reads are consistent", status);
}

Task<Status> CheckStoreSafety(PoolAccess& pool, TimePoint deadline) {
  TaskScope scope(pool.runtime);
  const auto lifecycle = SpawnFuture(scope, CheckLifecycleRules(pool, deadline));
  DEED_CO_RETURN_IF_ERROR(co_await CheckConsistency(pool, deadline));
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<std::string> warnings, co_await lifecycle.Take());
  for (const std::string& warning : warnings) {
    GetLogger().warn("{}", warning);
  }
  co_return Status();
}

Task<Status> ConfirmStoreDefect(PoolAccess& pool, Status check_status, Duration timeout) {
  if (check_status.GetDetail<StoreDefect>() == nullptr) {
    co_return check_status;
  }
  co_await StopIfDefectRecurs(pool, timeout, /*checks_lifecycle=*/false);
  DEED_CO_RETURN_IF_ERROR(pool.guard->status());
  co_return MakeError(StatusCode::kUnavailable,
                      "a check of the store failed, but its repetitions did not");
}

void CheckStoreBeforeWrites(PoolAccess& pool) {
  pool.guard->SetStoreCheck(std::bind_front(CheckStoreIfDue, std::ref(pool),
                                            std::make_shared<TimePoint>(TimePoint::min())));
}

Task<Status> CheckStoreAcceptsWrites(PoolAccess& pool, TimePoint deadline) {
  ProbeObjects objects(pool);
  DEED_CO_RETURN_IF_ERROR(
      (co_await CreateProbeRegister(pool, objects.CreateKey(), deadline)).status());
  std::ignore = co_await objects.DeleteAll();
  co_return Status();
}

Task<> MonitorStoreSafety(PoolAccess& pool, StoreMonitorTuning tuning) {
  for (uint64_t round = 1; pool.guard->status().ok(); ++round) {
    co_await Sleep(pool.runtime, pool.runtime.AddJitter(tuning.interval));
    const bool checks_lifecycle = round % kRoundsPerLifecycleCheck == 0;
    const Status suspicion = co_await FindDefect(pool, tuning.timeout, checks_lifecycle);
    if (!suspicion.ok()) {
      co_await StopIfDefectRecurs(pool, tuning.timeout, checks_lifecycle);
    }
  }
}

}  // namespace deed
