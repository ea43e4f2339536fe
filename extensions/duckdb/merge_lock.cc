#include "extensions/duckdb/merge_lock.h"

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <utility>

#include "extensions/duckdb/stoppable_sleep.h"

namespace duckdb::deedstore {
namespace {

constexpr char kPausePrefix[] = "merge/pause/";
constexpr std::chrono::seconds kLockTtl{9};
constexpr std::chrono::seconds kMaxWaitForMerges{5};
constexpr std::chrono::milliseconds kPauseRetryDelay{50};

deed::Put CreateLockPut(const std::string& namespace_name, const std::string& name) {
  return {.namespace_name = namespace_name, .name = name, .is_empty = true, .ttl = kLockTtl};
}

deed::Outcome CommitOrThrow(Pool& pool, std::vector<deed::Mutation> mutations) {
  deed::Outcome outcome = GetValueOrThrow(pool.Commit(std::move(mutations)));
  if (outcome.kind == deed::OutcomeKind::kUnresolved) {
    CheckStatus({deed::StatusCode::kUnavailable, "cannot lock the merges: " + outcome.message});
  }
  return outcome;
}

deed::Result<deed::Outcome> CommitUnlessStopped(Pool& pool, deed::Mutation mutation,
                                                const std::stop_token& stop_token) {
  struct Reply {
    std::mutex mutex;
    std::condition_variable_any condition;
    std::optional<deed::Result<deed::Outcome>> outcome;
  };
  const auto reply = std::make_shared<Reply>();
  pool.node().CommitAsync({.mutations = {std::move(mutation)}, .timeout = pool.timeout()},
                          [reply](deed::Result<deed::Outcome> outcome) {
                            const std::lock_guard lock(reply->mutex);
                            reply->outcome = std::move(outcome);
                            reply->condition.notify_one();
                          });
  std::unique_lock lock(reply->mutex);
  reply->condition.wait(lock, stop_token, [&] { return reply->outcome.has_value(); });
  return reply->outcome.value_or(deed::Outcome{.kind = deed::OutcomeKind::kUnresolved});
}

std::unique_ptr<MergeLock> AdoptLock(Pool& pool, const deed::Outcome& outcome) {
  if (outcome.kind != deed::OutcomeKind::kCommitted) {
    return nullptr;
  }
  return std::make_unique<MergeLock>(pool, outcome.parts.back());
}

}  // namespace

std::unique_ptr<MergeLock> MergeLock::AcquireClaim(Pool& pool, const std::string& namespace_name,
                                                   const SizeClass& size_class) {
  return AdoptLock(pool,
                   CommitOrThrow(pool, {CreateLockPut(namespace_name, size_class.claim_name)}));
}

std::unique_ptr<MergeLock> MergeLock::AcquirePause(Pool& pool, const std::string& namespace_name) {
  const auto deadline = std::chrono::steady_clock::now() + kMaxWaitForMerges;
  while (true) {
    const bool cancels_merges = std::chrono::steady_clock::now() >= deadline;
    std::vector<deed::Mutation> mutations;
    for (const SizeClass& size_class : kSizeClasses) {
      // A put and a removal of one name require that the name is absent.
      if (!cancels_merges) {
        mutations.emplace_back(CreateLockPut(namespace_name, size_class.claim_name));
      }
      mutations.emplace_back(deed::Remove{
          .namespace_name = namespace_name, .name = size_class.claim_name, .ignore_missing = true});
    }
    mutations.emplace_back(CreateLockPut(namespace_name, kPausePrefix + pool.CreateUniqueName()));
    const deed::Outcome outcome = CommitOrThrow(pool, std::move(mutations));
    if (cancels_merges || outcome.reason != deed::Reason::kAlreadyExists) {
      return AdoptLock(pool, outcome);
    }
    std::this_thread::sleep_for(kPauseRetryDelay);
  }
}

bool MergeLock::IsPause(const deed::PartInfo& part) { return part.name.starts_with(kPausePrefix); }

bool MergeLock::IsClaim(const std::string& part_name) {
  return std::ranges::any_of(kSizeClasses, [&](const SizeClass& size_class) {
    return part_name == size_class.claim_name;
  });
}

void MergeLock::RemoveIfExpired(Pool& pool, const std::string& namespace_name,
                                const deed::PartInfo& part) {
  if (pool.MeasureVersionAge(namespace_name, part) > kLockTtl) {
    std::ignore = CommitOrThrow(pool, {deed::Remove{.namespace_name = namespace_name,
                                                    .name = part.name,
                                                    .if_version = part.version}});
  }
}

MergeLock::MergeLock(Pool& pool, deed::BoundName part)
    : pool_(pool),
      part_(std::move(part)),
      renewal_thread_([this](const std::stop_token& token) { RenewUntilStopped(token); }) {}

MergeLock::~MergeLock() {
  // If the removal fails, the part expires.
  if (!is_released_) {
    pool_.node().CommitAsync({.mutations = {PrepareRelease()}, .timeout = pool_.timeout()},
                             [](const deed::Result<deed::Outcome>&) {});
  }
}

deed::Remove MergeLock::PrepareRelease() {
  renewal_thread_ = {};
  deed::Remove removal{.namespace_name = part_.namespace_name, .name = part_.name};
  if (part_.name.starts_with(kPausePrefix)) {
    removal.ignore_missing = true;
  } else {
    removal.if_version = part_.version;
  }
  return removal;
}

void MergeLock::RenewUntilStopped(const std::stop_token& stop_token) {
  while (SleepUnlessStopped(stop_token, kLockTtl / 3)) {
    deed::Put renewal = CreateLockPut(part_.namespace_name, part_.name);
    renewal.if_version = part_.version;
    // The release of a pause needs no version, so it does not wait for a renewal.
    const auto outcome = CommitUnlessStopped(pool_, std::move(renewal),
                                             IsClaim(part_.name) ? std::stop_token() : stop_token);
    if (!outcome.ok() || outcome->kind != deed::OutcomeKind::kCommitted) {
      return;
    }
    part_ = outcome->parts.back();
  }
}

}  // namespace duckdb::deedstore
