#include "library/memory_plan.h"

#include "base/errors.h"
#include "base/logging.h"
#include "catalog/resolved_size.h"
#include "node/node_tuning.h"
#include "runtime/memory_budget.h"

namespace deed {
namespace {

// The default of every budget is its size at this limit.
constexpr uint64_t kDefaultMemoryLimitBytes = uint64_t{2} << 30;
constexpr uint64_t kMinMemoryLimitBytes = uint64_t{256} << 20;
// The program, its threads, and its connections to the store and to peers.
constexpr uint64_t kFixedMemoryBytes = uint64_t{96} << 20;
// With the buffers, it covers the largest read of many parts.
constexpr uint64_t kDefaultOverdraftBytes = uint64_t{512} << 20;
// The disk cache has a write queue and read buffers, and an index that is largest for small blocks.
constexpr uint64_t kDiskCacheBufferBytes = uint64_t{80} << 20;
constexpr uint64_t kDiskBytesPerIndexByte = 64;
// Both are measured as resident memory.
constexpr uint64_t kBytesPerLedShard = uint64_t{9} << 10;
constexpr uint64_t kBytesPerDropView = uint64_t{1} << 10;

double GetMemoryScale(uint64_t limit_bytes) {
  return static_cast<double>(limit_bytes - kFixedMemoryBytes) /
         static_cast<double>(kDefaultMemoryLimitBytes - kFixedMemoryBytes);
}

// The cache borrows the free buffers, except for an eighth.
uint64_t GetLendableBytes(uint64_t buffer_limit_bytes) {
  return buffer_limit_bytes - buffer_limit_bytes / 8;
}

// Returns the scale of the other budgets, once the set ones have taken their bytes.
double GetRemainingScale(const MemorySettings& settings, uint64_t limit_bytes) {
  const NodeOptions defaults;
  auto free_bytes = static_cast<double>(limit_bytes - kFixedMemoryBytes);
  auto default_bytes = static_cast<double>(kDefaultMemoryLimitBytes - kFixedMemoryBytes);
  const auto subtract = [&](std::optional<uint64_t> size, uint64_t default_size, double factor) {
    free_bytes -= size ? factor * static_cast<double>(*size) : 0;
    default_bytes -= size ? factor * static_cast<double>(default_size) : 0;
  };
  subtract(settings.buffer_limit_bytes, defaults.buffer_limit_bytes,
           1 + FeedTuning().follower_memory_fraction);
  subtract(settings.catalog_limit_bytes, defaults.catalog_limit_bytes, 1);
  const uint64_t cache_bytes = settings.cache_limit_bytes.value_or(0);
  const uint64_t lent_bytes = GetLendableBytes(settings.buffer_limit_bytes.value_or(0));
  subtract(cache_bytes - std::min(cache_bytes, lent_bytes), 0, 1);
  if (settings.cache_directory_limit_bytes > 0) {
    subtract(kDiskCacheBufferBytes + settings.cache_directory_limit_bytes / kDiskBytesPerIndexByte,
             0, 1);
  }
  return free_bytes / default_bytes;
}

}  // namespace

MemorySettings MemorySettings::FromOptions(const NodeOptions& options) {
  const auto find_limit = [&](uint64_t NodeOptions::* field) {
    return options.*field == NodeOptions().*field ? std::nullopt : std::optional(options.*field);
  };
  return {find_limit(&NodeOptions::memory_limit_bytes),
          find_limit(&NodeOptions::buffer_limit_bytes), find_limit(&NodeOptions::cache_limit_bytes),
          find_limit(&NodeOptions::catalog_limit_bytes),
          options.cache_directory.empty() ? 0 : options.cache_directory_limit_bytes};
}

void MemoryPlan::ApplyToTuning(NodeTuning& tuning) const {
  const auto scale_down = [this](auto&... sizes) { ((sizes = ScaleDown(sizes)), ...); };
  scale_down(tuning.routing.resolve_budget_bytes, tuning.routing.listing_cache_bytes,
             tuning.leader.receipts.cache_bytes, tuning.leader.log.max_unproven_bytes,
             tuning.admission.max_leader_queue_bytes, tuning.feed.max_buffer_bytes,
             tuning.feed.max_tap_part_count, tuning.collector.index.cache_bytes,
             tuning.repack.tracked_manifest_bytes, tuning.feed.max_event_bytes);
  if (max_overdraft_bytes != UINT64_MAX) {
    tuning.leader.max_snapshot_memory_bytes = (memory_limit_bytes - kFixedMemoryBytes) / 4 * 3;
    const MemoryBudget budget(buffer_limit_bytes, /*handle=*/nullptr, 0, max_overdraft_bytes);
    tuning.leader.max_resolved_bytes =
        GetMaxResolvedBytes(budget.GetMaxReservationBytes(MemoryClass::kManifest));
    tuning.leader.limits_source_manifests = true;
    tuning.unload.evicts_properties = true;
    const uint64_t state_bytes = (memory_limit_bytes - kFixedMemoryBytes) / 4;
    tuning.leader.max_shard_count = state_bytes / kBytesPerLedShard;
    tuning.leader.max_drop_count = state_bytes / kBytesPerDropView;
  }
  tuning.feed.batch_segment_count =
      static_cast<uint32_t>(ScaleDown(tuning.feed.batch_segment_count));
}

Result<MemoryPlan> PlanMemory(const MemorySettings& settings,
                              std::optional<uint64_t> available_bytes) {
  // Other processes may share a larger cgroup, so the default never exceeds that without one.
  const uint64_t limit_bytes = settings.memory_limit_bytes.value_or(std::clamp(
      available_bytes.value_or(UINT64_MAX), kMinMemoryLimitBytes, kDefaultMemoryLimitBytes));
  if (limit_bytes < kMinMemoryLimitBytes) {
    return MakeError(StatusCode::kInvalidArgument,
                     "memory_limit_bytes is {}; it must be at least {}", limit_bytes,
                     kMinMemoryLimitBytes);
  }
  const double min_scale = GetMemoryScale(kMinMemoryLimitBytes) / 2;
  MemoryPlan plan{.memory_limit_bytes = limit_bytes, .scale = GetMemoryScale(limit_bytes)};
  if (settings.memory_limit_bytes) {
    plan.scale = GetRemainingScale(settings, limit_bytes);
    if (plan.scale < min_scale) {
      return MakeError(
          StatusCode::kInvalidArgument,
          "memory_limit_bytes is {}, which does not cover the given limits of the buffers, the "
          "caches and the catalog besides the other budgets; raise it, or lower those",
          limit_bytes);
    }
  } else if (available_bytes && (*available_bytes < limit_bytes ||
                                 GetRemainingScale(settings, *available_bytes) < min_scale)) {
    // A program of version 0.4 may never have filled the limits that it sets.
    GetLogger().warn("the node's budgets exceed its share of the cgroup's memory, {} bytes",
                     *available_bytes);
  }
  const auto get_scaled = [&](uint64_t default_size) {
    return static_cast<uint64_t>(plan.scale * static_cast<double>(default_size));
  };
  const NodeOptions defaults;
  plan.buffer_limit_bytes =
      settings.buffer_limit_bytes.value_or(get_scaled(defaults.buffer_limit_bytes));
  plan.catalog_limit_bytes =
      settings.catalog_limit_bytes.value_or(get_scaled(defaults.catalog_limit_bytes));
  plan.cache_limit_bytes = settings.cache_limit_bytes.value_or(
      std::min(get_scaled(defaults.cache_limit_bytes), GetLendableBytes(plan.buffer_limit_bytes)));
  // Without a limit that the node must respect, it refuses no request for its size.
  if (settings.memory_limit_bytes ||
      available_bytes.value_or(UINT64_MAX) <= kDefaultMemoryLimitBytes) {
    plan.max_overdraft_bytes = get_scaled(kDefaultOverdraftBytes);
  }
  return plan;
}

}  // namespace deed
