#include "sim/seed_features.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "sim/identity_scenarios.h"
#include "sim/settings.h"

namespace deed::sim {
namespace {

// Its seeds run the scenarios of identity_scenarios.h, which draw no settings.
constexpr const char* kIdentityFeature = "identity";

std::map<std::string, bool> GetFeatures(const Settings& settings) {
  const NodeOptions& options = settings.GetCommonOptions();
  const NodeTuning& tuning = settings.nodes.front().tuning;
  const WorkloadSettings& workload = settings.workload;
  return {
      {kIdentityFeature, false},
      {"main", true},
      {"attempts", workload.attempt_writers_per_node > 0},
      {"catalog-runs", tuning.leader.catalog.flush_bytes != CatalogTuning().flush_bytes},
      {"derived-ids", workload.derived_id_probability > 0},
      {"expiring-receipts", options.pool_settings.receipt_retention < settings.duration / 2},
      {"shards", options.max_shard_count > 1},
      {"subscribers", workload.subscriber_probability > 0},
      {"unloading", tuning.unload.idle_timeout != UnloadTuning().idle_timeout},
      {"views", workload.has_views},
      {"zonal", settings.has_zonal_logs},
      {"background-work", settings.focuses.contains(Focus::kBackgroundWork)},
      {"clock-jumps", settings.focuses.contains(Focus::kClockJumps)},
      {"collector-races", settings.focuses.contains(Focus::kCollectorRaces)},
      {"deposed-nodes", settings.focuses.contains(Focus::kDeposedNodes)},
      {"merges", settings.focuses.contains(Focus::kMerges)},
      {"remote-copies", settings.focuses.contains(Focus::kRemoteCopies)},
      {"repeats", settings.focuses.contains(Focus::kRepeats)},
      {"steps", settings.focuses.contains(Focus::kSteps)},
  };
}

}  // namespace

std::vector<std::string> ListFeatureNames() {
  const auto features = GetFeatures({.nodes = {NodeConfig()}});
  const auto names = std::views::keys(features);
  return {names.begin(), names.end()};
}

bool HasFeatures(uint64_t seed, std::span<const std::string> feature_names) {
  if (IsIdentitySeed(seed)) {
    return std::ranges::count(feature_names, kIdentityFeature) == std::ssize(feature_names);
  }
  RandomSource random = CreateRandomSource(seed);
  const auto features = GetFeatures(DrawSettings(random));
  return std::ranges::all_of(feature_names, [&](const auto& name) { return features.at(name); });
}

}  // namespace deed::sim
