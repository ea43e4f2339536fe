#include "unload/waker.h"

#include <algorithm>
#include <string>
#include <tuple>
#include <vector>

#include "pool/unloaded_directory.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr uint64_t kPassesPerRetention = 4;
constexpr Duration kMinStepInterval = 250ms;
constexpr Duration kStepTimeout = 30s;
constexpr size_t kMaxShardsPerStep = 4096;
constexpr size_t kMaxAdoptionsInFlight = 32;

Task<Status> WakeDueShards(PoolAccess& pool, CollectorHost& host, uint32_t directory_index,
                           uint64_t receipt_retention_ms) {
  std::vector<std::string> names;
  // The entries are postponed first, so that other servers skip them. If the adoption fails, or the
  // shard stays in use, its entry is due again later.
  const auto postpone = [&](UnloadedEntryMap& entries) {
    const uint64_t now_ms = pool.runtime.GetWallTimeMs();
    names.clear();
    for (auto& [name, entry] : entries) {
      if (entry.wake_time_ms() != 0 && entry.wake_time_ms() <= now_ms &&
          names.size() < kMaxShardsPerStep) {
        entry.set_wake_time_ms(now_ms + receipt_retention_ms);
        names.push_back(name);
      }
    }
    return !names.empty();
  };
  DEED_CO_RETURN_IF_ERROR(co_await UpdateUnloadedDirectory(pool, directory_index, postpone,
                                                           pool.runtime.GetTime() + kStepTimeout));
  const auto adopt = [&](size_t index) -> Task<Status> {
    pool.runtime.Count<"node.shards_woken">();
    std::ignore = co_await host.AdoptNamespace(names[index], pool.runtime.GetTime() + kStepTimeout);
    co_return Status();
  };
  co_return co_await RunInParallel(pool.runtime, names.size(), kMaxAdoptionsInFlight, adopt);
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
                                         receipt_retention_ms);
  }
}

}  // namespace deed
