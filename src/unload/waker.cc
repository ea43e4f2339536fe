#include "unload/waker.h"

#include <algorithm>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "catalog/view_parts.h"
#include "pool/binding.h"
#include "pool/namespace_listing.h"
#include "pool/unloaded_directory.h"
#include "replica/marker_snapshot.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr uint64_t kPassesPerRetention = 4;
constexpr Duration kMinStepInterval = 250ms;
constexpr Duration kWakeStepTimeout = 30s;
constexpr size_t kMaxShardsPerStep = 4096;
constexpr size_t kMaxAdoptionsInFlight = 32;
constexpr size_t kMaxReadsInFlight = 64;

enum class WakeScope : uint8_t { kAllShards, kRetainingShards };

// The leader decides what has expired. Receipts and parts expire by the slower of both clocks, so
// this node's clock must not wake a shard for them in every pass. The end of an undo period is due
// by the faster clock, so that one that is behind does not delay it.
bool IsEntryDue(const WallClocks& clocks, const UnloadedEntryMap::mapped_type& entry) {
  return entry.wake_time_ms() != 0 &&
         entry.wake_time_ms() <=
             (entry.has_retained_parts() ? clocks.GetMaxTimeMs() : clocks.GetCorrectedTimeMs());
}

Task<Status> WakeDueShards(PoolAccess& pool, CollectorHost& host, uint32_t directory_index,
                           uint64_t receipt_retention_ms, WakeScope scope, TimePoint deadline) {
  const auto get_deadline = [&] {
    return std::min(deadline, pool.runtime.GetTime() + kWakeStepTimeout);
  };
  std::vector<std::string> names;
  // The entries are postponed first, so that other servers skip them. If the adoption fails, or the
  // shard stays in use, its entry is due again after one pass.
  const auto postpone = [&](UnloadedEntryMap& entries) {
    names.clear();
    for (auto& [name, entry] : entries) {
      if (IsEntryDue(pool.clocks, entry) &&
          (scope == WakeScope::kAllShards || entry.has_retained_parts()) &&
          names.size() < kMaxShardsPerStep) {
        entry.set_wake_time_ms(pool.clocks.GetMinTimeMs() +
                               GetWakerPassDuration(receipt_retention_ms) / 1ms);
        names.push_back(name);
      }
    }
    return !names.empty();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await UpdateUnloadedDirectory(pool, directory_index, postpone, get_deadline()));
  const auto adopt = [&](size_t index) -> Task<Status> {
    pool.runtime.Count<"node.shards_woken">();
    std::ignore = co_await host.AdoptNamespace(names[index], get_deadline());
    co_return Status();
  };
  co_return co_await RunInParallel(pool.runtime, names.size(), kMaxAdoptionsInFlight, adopt);
}

Task<Result<UnloadedEntryMap>> ReadAllEntries(PoolAccess& pool, TimePoint deadline) {
  UnloadedEntryMap all_entries;
  const auto read = [&](size_t index) -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(UnloadedEntryMap entries,
                             co_await ReadUnloadedDirectory(pool, index, deadline));
    all_entries.merge(entries);
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(pool.runtime, kUnloadedDirectoryCount, kUnloadedDirectoryCount, read));
  co_return all_entries;
}

// Returns true if `shard` was unloaded after `entry_term` and may have retained parts.
Task<Result<bool>> RetainsPartsAfterTerm(PoolAccess& pool, ShardId shard, uint64_t entry_term,
                                         TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                           co_await ReadBinding(pool, shard, deadline));
  const uint64_t term = GetCurrentTerm(binding.value).term();
  if (!IsUnloaded(binding.value) || entry_term + 1 >= term) {
    co_return false;
  }
  DEED_CO_ASSIGN_OR_RETURN(pb::BindingMarker marker, co_await FindMarker(pool, shard, deadline));
  if (marker.term() + 1 != term || marker.snapshot().empty()) {
    co_return true;  // The shard has a leader by now, or its waking reports the damage.
  }
  DEED_CO_ASSIGN_OR_RETURN(const ShardReplica replica,
                           co_await DecodeMarker(pool.runtime, shard, std::move(marker)));
  co_return HasRetainedContent(replica.state().part_table());
}

}  // namespace

Duration GetWakerPassDuration(uint64_t receipt_retention_ms) {
  return std::max<Duration>(kUnloadedDirectoryCount * kMinStepInterval,
                            receipt_retention_ms / kPassesPerRetention * 1ms);
}

Task<> RunWaker(PoolAccess& pool, CollectorHost& host, uint64_t receipt_retention_ms) {
  PoolAccess background = pool.CreateBackgroundAccess(pool.store);
  const Duration interval = GetWakerPassDuration(receipt_retention_ms) / kUnloadedDirectoryCount;
  for (uint64_t step = pool.runtime.GenerateBelow(kUnloadedDirectoryCount);; ++step) {
    co_await Sleep(pool.runtime, interval);
    std::ignore = co_await WakeDueShards(background, host, step % kUnloadedDirectoryCount,
                                         receipt_retention_ms, WakeScope::kAllShards, kNoDeadline);
  }
}

Task<> WakeDueRetainingShards(PoolAccess& pool, CollectorHost& host, uint64_t receipt_retention_ms,
                              TimePoint deadline) {
  const auto wake = [&](size_t index) -> Task<Status> {
    std::ignore = co_await WakeDueShards(pool, host, index, receipt_retention_ms,
                                         WakeScope::kRetainingShards, deadline);
    co_return Status();
  };
  std::ignore =
      co_await RunInParallel(pool.runtime, kUnloadedDirectoryCount, kUnloadedDirectoryCount, wake);
}

Task<Result<std::vector<ShardId>>> ListRetainingShards(PoolAccess& pool, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const UnloadedEntryMap entries, co_await ReadAllEntries(pool, deadline));
  std::vector<ShardId> shards;
  for (const auto& [name, entry] : entries) {
    if (entry.has_retained_parts()) {
      shards.emplace_back(name);
    }
  }
  const auto check = [&](std::string name) -> Task<Status> {
    const auto stored = entries.find(name);
    const UnloadedEntry& entry =
        stored == entries.end() ? UnloadedEntry::default_instance() : stored->second;
    if (!entry.has_retained_parts()) {
      DEED_CO_ASSIGN_OR_RETURN(
          const bool retains_parts,
          co_await RetainsPartsAfterTerm(pool, ShardId(name), entry.term(), deadline));
      if (retains_parts) {
        shards.emplace_back(std::move(name));
      }
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await VisitBoundShards(pool, kMaxReadsInFlight, check, deadline));
  co_return shards;
}

}  // namespace deed
