#include "pool/store_probe.h"

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>
#include <utility>

#include "attempt/reader.h"
#include "attempt/register.h"
#include "base/errors.h"
#include "base/logging.h"
#include "format/keys.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kRoundsPerRace = 3;
constexpr size_t kRacingWriteCount = 4;
constexpr int kMaxTriesPerRound = 50;
// Doubles with each try, so that a lost reply costs little and a slow store still passes.
constexpr Duration kInitialReplyTimeout = 500ms;
constexpr Duration kMaxReplyTimeout = 8s;
constexpr Duration kBestEffortTimeout = 2s;
constexpr Duration kReachabilityTimeout = 3s;

// A round writes `revision_count` revisions of a new key, one after the other. Then it sends
// concurrent writes on the condition that the key has `base_revision`, where 0 is absence.
struct Check {
  bool IsRace() const { return base_revision == revision_count; }

  std::string_view description;
  size_t revision_count = 0;
  size_t base_revision = 0;
};

constexpr auto kChecks = std::to_array<Check>({
    {"create-if-absent rejects an existing key", 1, 0},
    {"create-if-absent admits one of several racing writers", 0, 0},
    {"overwrite-if-version-matches rejects a stale version", 2, 1},
    {"overwrite-if-version-matches admits one of several racing writers", 1, 1},
});
// Every round depends on these two.
constexpr std::string_view kReadAfterWriteCheck = "a read sees the latest acknowledged write";
constexpr std::string_view kSuffixReadCheck = "a suffix range returns the end of an object";

Status MakeDefect(std::string_view check, std::string_view observation) {
  return MakeError(StatusCode::kMisconfigured,
                   "the store is unsafe for a pool: the check \"{}\" failed because {}", check,
                   observation);
}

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
Status ClassifyRound(const Check& check, const Replies& replies,
                     const std::optional<AttemptId>& previous,
                     const std::optional<AttemptId>& stored) {
  const bool has_winner = std::ranges::find(replies.sent, stored) != replies.sent.end();
  if (!check.IsRace() && (has_winner || !replies.accepted.empty())) {
    return MakeDefect(check.description, "a write with a false condition was accepted");
  }
  if (replies.accepted.size() > 1) {
    return MakeDefect(check.description,
                      fmt::format("{} racing writes succeeded", replies.accepted.size()));
  }
  if (!has_winner && (stored != previous || !replies.accepted.empty())) {
    return MakeDefect(kReadAfterWriteCheck, "a read returned an older state of the key");
  }
  if (!replies.accepted.empty() && stored != replies.accepted.front()) {
    return MakeDefect(check.description, "another write replaced the one that succeeded");
  }
  const bool has_rejected_loser =
      std::ranges::any_of(replies.rejected, [&](const AttemptId& id) { return id != stored; });
  return has_rejected_loser && has_winner == check.IsRace() ? Status() : replies.last_error;
}

class Probe {
 public:
  Probe(PoolAccess& pool, TimePoint deadline)
      : pool_(pool),
        deadline_(deadline),
        key_prefix_(fmt::format("probe/{}/", EncodeHex(ViewBytes(pool.CreateAttemptId().bytes)))) {}

  Task<Status> RunChecks() {
    std::vector<Check> rounds;
    for (const Check& check : kChecks) {
      rounds.insert(rounds.end(), check.IsRace() ? kRoundsPerRace : 1, check);
    }
    co_return co_await RunInParallel(pool_.runtime, rounds.size(), rounds.size(),
                                     [&](size_t index) { return DecideRound(rounds[index]); });
  }

  Task<> DeleteObjects() {
    const auto failures =
        co_await pool_.store.Delete(std::move(keys_), pool_.runtime.GetTime() + kBestEffortTimeout);
    if (!failures.ok() || !failures->empty()) {
      pool_.runtime.Count<"probe.failed_cleanups">();
    }
  }

 private:
  Task<Status> DecideRound(Check check) {
    Backoff backoff(pool_.runtime);
    Duration reply_timeout = kInitialReplyTimeout;
    for (int try_count = 1;; ++try_count) {
      const Status status = co_await RunRound(check, reply_timeout);
      if (!IsTransient(status.code()) && status.code() != StatusCode::kCorrupt) {
        co_return status;
      }
      pool_.runtime.Count<"probe.undecided_rounds">();
      if (try_count == kMaxTriesPerRound || !co_await backoff.Wait(deadline_)) {
        co_return MakeError(StatusCode::kUnavailable,
                            "the store check \"{}\" could not be evaluated: {}", check.description,
                            status.message());
      }
      reply_timeout = std::min(2 * reply_timeout, kMaxReplyTimeout);
    }
  }

  // Each round has a new key, so that a late write of an earlier round cannot affect it.
  Task<Status> RunRound(Check check, Duration reply_timeout) {
    const std::string key = keys_.emplace_back(fmt::format("{}{}", key_prefix_, keys_.size()));
    std::vector<StoredRevision> revisions(1);
    std::optional<AttemptId> previous;
    while (revisions.size() <= check.revision_count) {
      DEED_CO_ASSIGN_OR_RETURN(StoredRevision next, co_await WriteRevision(key, revisions.back()));
      previous = next.attempt_id;
      revisions.push_back(std::move(next));
    }
    Replies replies;
    const TimePoint reply_deadline = std::min(deadline_, pool_.runtime.GetTime() + reply_timeout);
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(pool_.runtime, kRacingWriteCount, kRacingWriteCount, [&](size_t) {
          return SendRacingWrite(key, revisions[check.base_revision], reply_deadline, replies);
        }));
    DEED_CO_ASSIGN_OR_RETURN(const std::optional<AttemptId> stored, co_await ReadAttemptId(key));
    co_return ClassifyRound(check, replies, previous, stored);
  }

  Task<Result<StoredRevision>> WriteRevision(const std::string& key, const StoredRevision& base) {
    auto [next, attempt] = PrepareOverwrite(pool_, key, base, "");
    const AttemptOutcome outcome = co_await ResolveAttempt(pool_, std::move(attempt), deadline_);
    if (const auto* unresolved = std::get_if<Unresolved>(&outcome)) {
      co_return unresolved->cause;
    }
    const auto* committed = std::get_if<Committed>(&outcome);
    if (committed == nullptr || !committed->token) {
      co_return MakeDefect(kReadAfterWriteCheck, "a key with one writer holds a foreign object");
    }
    next.token = committed->token;
    co_return std::move(next);
  }

  Task<Status> SendRacingWrite(const std::string& key, const StoredRevision& base,
                               TimePoint deadline, Replies& replies) {
    const Attempt attempt = PrepareOverwrite(pool_, key, base, "").second;
    replies.sent.push_back(attempt.id);
    const Result<VersionToken> reply = co_await TransmitAttempt(pool_, attempt, deadline);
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

  // Returns nullopt if `key` is absent.
  Task<Result<std::optional<AttemptId>>> ReadAttemptId(const std::string& key) {
    std::optional<AttemptId> attempt_id;
    const auto decode = [&](const GetReply& reply) -> Status {
      if (reply.body.size() > kTrailerBytes) {
        return MakeDefect(kSuffixReadCheck, "the reply is longer than the range");
      }
      DEED_ASSIGN_OR_RETURN(const Trailer trailer, DecodeTrailer(reply.body));
      attempt_id = trailer.attempt_id;
      return {};
    };
    const Result<GetReply> reply = co_await ReadVerified(
        pool_, {.key = key, .range = ByteRange{.length = kTrailerBytes}}, decode, deadline_);
    if (!reply.ok() && reply.code() != StatusCode::kMissingObject) {
      co_return reply.status();
    }
    co_return attempt_id;
  }

  PoolAccess& pool_;
  TimePoint deadline_;
  std::string key_prefix_;
  std::vector<std::string> keys_;
};

Task<Result<bool>> QueryVersioning(PoolAccess& pool) {
  const TimePoint deadline = pool.runtime.GetTime() + kBestEffortTimeout;
  Backoff backoff(pool.runtime);
  while (true) {
    Result<bool> is_versioned = co_await pool.store.IsVersioningEnabled(deadline);
    if (!IsTransient(is_versioned.code()) || !co_await backoff.Wait(deadline)) {
      co_return is_versioned;
    }
  }
}

}  // namespace

Task<Result<ProbeReport>> RunStoreProbe(PoolAccess& pool, TimePoint deadline) {
  TaskScope scope(pool.runtime);
  const Future<Result<bool>> versioning = SpawnFuture(scope, QueryVersioning(pool));
  Probe probe(pool, deadline);
  const Status status = co_await probe.RunChecks();
  co_await probe.DeleteObjects();
  DEED_CO_RETURN_IF_ERROR(status);

  ProbeReport report;
  for (const Check& check : kChecks) {
    report.passed_checks.emplace_back(check.description);
  }
  report.passed_checks.emplace_back(kReadAfterWriteCheck);
  report.passed_checks.emplace_back(kSuffixReadCheck);
  const Result<bool> is_versioned = co_await versioning.Take();
  if (is_versioned.ok() && *is_versioned) {
    report.warnings.emplace_back(
        "the bucket is versioned, so DELETE frees no space, or leaves a delete marker if "
        "versioning is suspended; add a lifecycle rule that expires noncurrent versions and delete "
        "markers");
  } else if (is_versioned.ok()) {
    report.passed_checks.emplace_back("the bucket is not versioned");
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
