#include "extensions/duckdb/merge_lock.h"

#include <chrono>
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

MergeLock::MergeLock(Pool& pool, deed::BoundName part)
    : pool_(pool),
      part_(std::move(part)),
      renewal_thread_([this](const std::stop_token& token) { RenewUntilStopped(token); }) {}

MergeLock::~MergeLock() {
  // If the removal fails, the part expires.
  if (!is_released_) {
    std::ignore = pool_.Commit({PrepareRelease()});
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
    const auto outcome = pool_.Commit({renewal});
    if (!outcome.ok() || outcome->kind != deed::OutcomeKind::kCommitted) {
      return;
    }
    part_ = outcome->parts.back();
  }
}

}  // namespace duckdb::deedstore
