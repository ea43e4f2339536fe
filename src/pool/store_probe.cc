#include "pool/store_probe.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <optional>
#include <string_view>
#include <utility>

#include "attempt/reader.h"
#include "attempt/register.h"
#include "attempt/requests.h"
#include "base/errors.h"
#include "base/logging.h"
#include "format/keys.h"
#include "pool/bucket_checks.h"
#include "pool/probe_objects.h"
#include "pool/store_safety.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kRoundsPerRace = 3;
constexpr size_t kRacingWriteCount = 4;
constexpr int kMaxTriesPerRound = 50;
constexpr Duration kReachabilityTimeout = 3s;
// Some stores accept one write a second per key. The creation of an overwritten key, the winner and
// one loser then need a second each.
constexpr Duration kKeyWriteInterval = 1100ms;
constexpr int kMaxPacedTransmissionCount = 4;
// Covers the trailer and the checksums of a blob.
constexpr size_t kBodyMarginBytes = size_t{64} << 10;

// A round sends concurrent writes on one true condition.
struct RaceCheck {
  std::string_view description;
  bool is_overwrite = false;
};

constexpr auto kRaces = std::to_array<RaceCheck>({
    {"create-if-absent admits one of several racing writers", false},
    {"overwrite-if-version-matches admits one of several racing writers", true},
});
constexpr std::string_view kBodySizeCheck = "a write of one chunk is accepted";
constexpr std::string_view kRangeCheck = "a ranged read returns only its range";

// The replies to the racing writes of one round.
struct Replies {
  std::vector<AttemptId> accepted;
  std::vector<AttemptId> rejected;
  std::vector<AttemptId> sent;
  Status last_error = {StatusCode::kUnavailable, "no write was applied"};
};

// Any write may be applied without a success reply, and any 412 may be spurious (S2). So a defect
// is proven only by success replies and the stored id. A pass needs the rejection of a write that
// lost; anything else is a transient error. `previous` is the id stored before the racing writes.
Status ClassifyRound(const RaceCheck& race, const Replies& replies,
                     const std::optional<AttemptId>& previous,
                     const std::optional<AttemptId>& stored) {
  const bool has_winner = std::ranges::find(replies.sent, stored) != replies.sent.end();
  if (replies.accepted.size() > 1) {
    return MakeStoreDefect(race.description,
                           fmt::format("{} racing writes succeeded", replies.accepted.size()));
  }
  if (!has_winner && (stored != previous || !replies.accepted.empty())) {
    return MakeStoreDefect(kReadAfterWriteCheck, "a read returned an older state of the key");
  }
  if (!replies.accepted.empty() && stored != replies.accepted.front()) {
    return MakeStoreDefect(race.description, "another write replaced the one that succeeded");
  }
  const bool has_rejected_loser =
      std::ranges::any_of(replies.rejected, [&](const AttemptId& id) { return id != stored; });
  return has_rejected_loser && has_winner ? Status() : replies.last_error;
}

class Probe {
 public:
  Probe(PoolAccess& pool, ProbeObjects& objects, TimePoint deadline)
      : pool_(pool), objects_(objects), deadline_(deadline) {}

  // Runs the rounds of all races, and beside them the check of a large object.
  Task<Status> RunChecks(uint64_t chunk_bytes) {
    constexpr size_t kRoundCount = kRaces.size() * kRoundsPerRace;
    return RunInParallel(pool_.runtime, kRoundCount + 1, kRoundCount + 1,
                         [this, chunk_bytes](size_t index) {
                           return index < kRoundCount ? DecideRound(kRaces[index / kRoundsPerRace])
                                                      : CheckLargeObject(chunk_bytes);
                         });
  }

  // The collector needs both requests to free space, but no promise depends on them.
  Task<std::vector<std::string>> CheckListAndDelete() {
    std::vector<std::string> warnings;
    const auto get_deadline = [this] { return pool_.runtime.GetTime() + kBestEffortTimeout; };
    const Result<ListReply> page = co_await ListPage(pool_, {.prefix = large_key_}, get_deadline());
    if (page.ok() ? page->objects.empty() && page->continuation_token.empty()
                  : !IsTransient(page.code())) {
      warnings.push_back(
          "a listing does not show a new object, so the collector may miss garbage: " +
          (page.ok() ? "it is empty" : page.status().message()));
    }
    const Status deletion = co_await objects_.DeleteAll();
    if (!deletion.ok() && !IsTransient(deletion.code())) {
      warnings.push_back("objects cannot be deleted, so the collector frees no space: " +
                         deletion.message());
    }
    co_return warnings;
  }

  Duration transfer_time() const { return transfer_time_; }

 private:
  Task<AttemptOutcome> UploadLargeObject(Cord payload) {
    Attempt attempt =
        Attempt::Create(large_key_, {.kind = ObjectKind::kProbe, .payload = std::move(payload)},
                        pool_.CreateAttemptId(), TrafficClass::kBulk);
    const auto progress = attempt.request.upload_progress = std::make_shared<UploadProgress>();
    const TimePoint start_time = pool_.runtime.GetTime();
    TaskScope scope(pool_.runtime);
    const auto outcome = SpawnFuture(scope, ResolveAttempt(pool_, std::move(attempt), kNoDeadline));
    while (!co_await outcome.Wait(std::max(deadline_ + transfer_time_, progress->GetStallTime()))) {
      transfer_time_ = std::max(progress->GetProgressTime(), start_time) - start_time;
      if (pool_.runtime.GetTime() >=
          std::max(deadline_ + transfer_time_, progress->GetStallTime())) {
        co_return Unresolved{pool_.controller->AddRepeatedError(
            {StatusCode::kUnavailable, "the upload makes no progress"})};
      }
    }
    transfer_time_ = pool_.runtime.GetTime() - start_time;
    co_return outcome.Get();
  }

  Task<Status> CheckLargeObject(uint64_t chunk_bytes) {
    std::string block;
    while (block.size() < kBodyMarginBytes) {
      AppendBigEndian(block.size(), sizeof(uint64_t), block);
    }
    const Cord shared_block(std::move(block));
    Cord payload;
    while (payload.size() < chunk_bytes + kBodyMarginBytes) {
      payload.Append(shared_block);
    }
    large_key_ = objects_.CreateKey();
    const AttemptOutcome outcome = co_await UploadLargeObject(payload);
    if (const auto* unresolved = std::get_if<Unresolved>(&outcome)) {
      co_return GetStoreErrorKind(unresolved->cause) == StoreErrorKind::kBodyTooLarge
          ? MakeUnusableStoreError(
                kBodySizeCheck, fmt::format("a body of {} bytes was rejected: {}", payload.size(),
                                            unresolved->cause.message()))
          : DescribeUndecidedCheck(kBodySizeCheck, unresolved->cause);
    }
    constexpr ByteRange kRange{.offset = 1000, .length = 100};
    const auto verify = [&](const GetReply& reply) {
      if (reply.is_range_ignored || reply.body.size() != kRange.length) {
        return MakeUnusableStoreError(
            kRangeCheck, "the reply holds the whole object; a proxy may drop the Range header");
      }
      return reply.body == payload.Subcord(kRange.offset.value_or(0), kRange.length)
                 ? Status()
                 : Status(StatusCode::kCorrupt, "the reply holds other bytes");
    };
    const Result<GetReply> reply = co_await ReadVerified(
        pool_, {.key = large_key_, .range = kRange}, verify, deadline_ + transfer_time_);
    if (reply.code() == StatusCode::kMissingObject) {
      co_return MakeStoreDefect(kReadAfterWriteCheck, "a read returned 404 for an existing key");
    }
    co_return DescribeUndecidedCheck(kRangeCheck, reply.status());
  }

  Task<Status> DecideRound(RaceCheck race) {
    Backoff backoff(pool_.runtime);
    Duration reply_timeout = kInitialProbeTimeout;
    bool is_paced = false;
    for (int try_count = 1;; ++try_count) {
      const Status status = co_await RunRound(race, reply_timeout, is_paced);
      is_paced = status.code() == StatusCode::kOverloaded;
      if (!IsTransient(status.code()) && status.code() != StatusCode::kCorrupt) {
        co_return status;
      }
      pool_.runtime.Count<"probe.undecided_rounds">();
      if (try_count == kMaxTriesPerRound || !co_await backoff.Wait(deadline_)) {
        co_return DescribeUndecidedCheck(race.description, status);
      }
      reply_timeout = std::min(2 * reply_timeout, kMaxProbeTimeout);
    }
  }

  // Each round has a new key, so that a late write of an earlier round cannot affect it.
  Task<Status> RunRound(RaceCheck race, Duration reply_timeout, bool is_paced) {
    const std::string key = objects_.CreateKey();
    StoredRevision base;
    std::optional<AttemptId> previous;
    if (race.is_overwrite) {
      DEED_CO_ASSIGN_OR_RETURN(base, co_await CreateProbeRegister(pool_, key, deadline_));
      previous = base.attempt_id;
    }
    Replies replies;
    DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(
        pool_.runtime, kRacingWriteCount, kRacingWriteCount,
        [&](size_t) { return SendRacingWrite(key, base, reply_timeout, is_paced, replies); }));
    DEED_CO_ASSIGN_OR_RETURN(const ProbeObservation stored,
                             co_await ReadProbeObject(pool_, {.key = key}, deadline_));
    co_return ClassifyRound(race, replies, previous, stored.attempt_id);
  }

  // If `is_paced`, repeats a throttled write until the round has a rejection. Ceph RGW answers 500
  // to a write that loses after the check of its condition, and 412 only to its retransmission.
  Task<Status> SendRacingWrite(const std::string& key, const StoredRevision& base,
                               Duration reply_timeout, bool is_paced, Replies& replies) {
    const Attempt attempt = PrepareOverwrite(pool_, key, base, "").second;
    replies.sent.push_back(attempt.id);
    const auto transmit = [&] {
      return TransmitAttempt(pool_, attempt,
                             std::min(deadline_, pool_.runtime.GetTime() + reply_timeout));
    };
    Result<VersionToken> reply = co_await transmit();
    if (const auto* error = reply.status().GetDetail<StoreError>();
        error != nullptr && error->http_status == 500) {
      reply = co_await transmit();
    }
    for (int count = 1; is_paced && reply.code() == StatusCode::kOverloaded &&
                        replies.rejected.empty() && count < kMaxPacedTransmissionCount &&
                        pool_.runtime.GetTime() + kKeyWriteInterval < deadline_;
         ++count) {
      co_await Sleep(pool_.runtime, kKeyWriteInterval);
      reply = co_await transmit();
    }
    if (reply.ok()) {
      replies.accepted.push_back(attempt.id);
    } else if (reply.code() == StatusCode::kPreconditionFailed) {
      replies.rejected.push_back(attempt.id);
    } else if (IsTransient(reply.code())) {
      replies.last_error = reply.status();
    } else {
      co_return reply.status();
    }
    co_return Status();
  }

  PoolAccess& pool_;
  ProbeObjects& objects_;
  TimePoint deadline_;
  Duration transfer_time_{};
  std::string large_key_;
};

}  // namespace

Task<Result<ProbeReport>> RunStoreProbe(PoolAccess& pool, uint64_t chunk_bytes,
                                        TimePoint deadline) {
  ProbeObjects objects(pool);
  Probe probe(pool, objects, deadline);
  TaskScope scope(pool.runtime);
  const Future<Result<bool>> versioning =
      SpawnFuture(scope, QueryVersioning(pool, pool.runtime.GetTime() + kBestEffortTimeout));
  const auto lifecycle = SpawnFuture(scope, CheckLifecycleRules(pool, deadline));
  DEED_CO_RETURN_IF_ERROR(co_await CheckConsistency(pool, deadline));
  DEED_CO_ASSIGN_OR_RETURN(const auto lifecycle_warnings, co_await lifecycle.Take());
  if (const Status status = co_await probe.RunChecks(chunk_bytes); !status.ok()) {
    std::ignore = co_await objects.DeleteAll();
    co_return status;
  }

  ProbeReport report{.passed_checks = {kConsistencyChecks.begin(), kConsistencyChecks.end()},
                     .warnings = co_await probe.CheckListAndDelete(),
                     .transfer_time = probe.transfer_time()};
  for (const RaceCheck& race : kRaces) {
    report.passed_checks.emplace_back(race.description);
  }
  report.passed_checks.emplace_back(kBodySizeCheck);
  report.passed_checks.emplace_back(kRangeCheck);
  if (lifecycle_warnings.empty()) {
    report.passed_checks.emplace_back(kLifecycleCheck);
  }
  std::ranges::copy(lifecycle_warnings, std::back_inserter(report.warnings));
  const Result<bool> is_versioned = co_await versioning.Take();
  if (is_versioned.ok() && *is_versioned) {
    report.warnings.emplace_back(
        "the bucket is versioned, so DELETE frees no space, or leaves a delete marker if "
        "versioning is suspended; add a lifecycle rule that expires noncurrent versions and delete "
        "markers");
  } else if (is_versioned.ok()) {
    report.passed_checks.emplace_back("the bucket is not versioned");
  } else {
    report.warnings.push_back(
        "the bucket's versioning cannot be read, and DELETE frees no space if it is enabled: " +
        is_versioned.status().message());
  }
  co_return report;
}

Task<Status> CheckStoreIsReachable(PoolAccess& pool, OutagePolicy policy, TimePoint deadline) {
  while (true) {
    const Result<GetReply> reply = co_await ReadVerified(
        pool, {.key = kPoolKey}, [](const GetReply&) { return Status(); },
        std::min(deadline, pool.runtime.GetTime() + kReachabilityTimeout));
    if (reply.ok() || reply.code() == StatusCode::kMissingObject) {
      co_return Status();
    }
    const bool may_wait = reply.code() == StatusCode::kOverloaded ||
                          (policy == OutagePolicy::kWarnAndWait && IsTransient(reply.code()));
    if (!may_wait || pool.runtime.GetTime() >= deadline) {
      co_return AddContext(reply.status(), "cannot read from the store");
    }
    GetLogger().warn("waiting for the store: {}", reply.status().message());
  }
}

}  // namespace deed
