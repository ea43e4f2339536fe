#include "gc/compaction.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string>

#include "base/errors.h"
#include "gc/index_scanner.h"
#include "gc/run_writer.h"

namespace deed {
namespace {

// Exceeds the write amplification of seven levels, so that compaction keeps up.
constexpr uint64_t kWorkPerAddedEntry = 64;
// Above this many entries per object, most entries cancel each other and are merged away.
constexpr uint64_t kMaxEntriesPerObject = 3;

struct Step {
  TierList inputs;
  uint32_t output_level = 0;
  double cost_per_moved_entry = 0;
};

uint64_t GetCapacity(uint32_t level, const IndexTuning& tuning) {
  return level <= 1 ? tuning.level1_entry_count
                    : tuning.level_ratio * GetCapacity(level - 1, tuning);
}

uint64_t CountAllEntries(const TierList& tiers) {
  uint64_t entry_count = 0;
  for (const pb::Tier& tier : tiers) {
    entry_count += CountEntries(tier);
  }
  return entry_count;
}

TierList SelectTiers(const TierList& tiers, uint32_t max_level) {
  TierList selected;
  for (const pb::Tier& tier : tiers) {
    if (tier.level() <= max_level) {
      *selected.Add() = tier;
    }
  }
  return selected;
}

// Merges level 0 into the first level that is at least as large, with the levels between.
Step PlanLevel0Merge(const TierList& tiers, const IndexTuning& tuning) {
  const uint32_t level = GetLevelForSize(CountAllEntries(SelectTiers(tiers, 0)), tuning);
  return {SelectTiers(tiers, level), level};
}

// Merges the run of `source` that overlaps the fewest entries of `target` into it.
Step PlanRunMerge(const pb::Tier& source, const pb::Tier& target) {
  Step best{.output_level = target.level()};
  auto first = target.runs().begin();
  for (const pb::Run& run : source.runs()) {
    while (first != target.runs().end() && first->upper_bound() < run.lower_bound()) {
      ++first;
    }
    auto last = first;
    uint64_t overlap_count = 0;
    for (; last != target.runs().end() && last->lower_bound() <= run.upper_bound(); ++last) {
      overlap_count += last->entry_count();
    }
    const double cost = static_cast<double>(overlap_count) / static_cast<double>(run.entry_count());
    if (best.inputs.empty() || cost < best.cost_per_moved_entry) {
      best.cost_per_moved_entry = cost;
      best.inputs.Clear();
      *best.inputs.Add()->add_runs() = run;
      best.inputs.Add()->mutable_runs()->Add(first, last);
    }
  }
  return best;
}

// Moves a run out of the level that exceeds its capacity by the greatest factor.
std::optional<Step> PlanOverflow(const TierList& tiers, const IndexTuning& tuning) {
  std::optional<int> fullest_index;
  double max_fill = 1;
  for (int index = 0; index < tiers.size(); ++index) {
    const double fill = static_cast<double>(CountEntries(tiers[index])) /
                        static_cast<double>(GetCapacity(tiers[index].level(), tuning));
    if (tiers[index].level() > 0 && fill > max_fill) {
      max_fill = fill;
      fullest_index = index;
    }
  }
  if (!fullest_index) {
    return std::nullopt;
  }
  const int next_index = *fullest_index + 1;
  pb::Tier empty_level;
  empty_level.set_level(tiers[*fullest_index].level() + 1);
  const bool has_next =
      next_index < tiers.size() && tiers[next_index].level() == empty_level.level();
  return PlanRunMerge(tiers[*fullest_index], has_next ? tiers[next_index] : empty_level);
}

// Returns the cheapest step that brings entries closer to those that cancel them.
std::optional<Step> PlanCancellation(const TierList& tiers, const IndexTuning& tuning) {
  if (tiers[0].level() == 0) {
    return PlanLevel0Merge(tiers, tuning);
  }
  std::optional<Step> best;
  for (int index = 0; index + 1 < tiers.size(); ++index) {
    Step step = PlanRunMerge(tiers[index], tiers[index + 1]);
    if (!best || step.cost_per_moved_entry < best->cost_per_moved_entry) {
      best = std::move(step);
    }
  }
  return best;
}

// `tiers` are sorted by level.
std::optional<Step> PlanStep(const TierList& tiers, uint64_t object_count,
                             const IndexTuning& tuning) {
  if (SelectTiers(tiers, 0).size() >= tuning.max_level0_tier_count) {
    return PlanLevel0Merge(tiers, tuning);
  }
  if (std::optional<Step> step = PlanOverflow(tiers, tuning)) {
    return step;
  }
  const uint64_t tolerated_count = tuning.level1_entry_count / tuning.level_ratio;
  if (CountAllEntries(tiers) > kMaxEntriesPerObject * object_count + tolerated_count) {
    return PlanCancellation(tiers, tuning);
  }
  return std::nullopt;
}

Task<Result<pb::Tier>> MergeInputs(IndexScanner& scanner, RunWriter& writer, TimePoint deadline) {
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(std::vector<IndexEntry> batch, co_await scanner.ReadBatch(deadline));
    if (batch.empty()) {
      co_return co_await writer.Finish(deadline);
    }
    DEED_CO_RETURN_IF_ERROR(co_await writer.Add(std::move(batch), deadline));
  }
}

void ReplaceInputs(const TierList& inputs, pb::Tier output, TierList& tiers) {
  std::set<std::string> consumed_ids;
  for (const pb::Tier& input : inputs) {
    for (const pb::Run& run : input.runs()) {
      consumed_ids.insert(run.object().attempt_id());
    }
  }
  std::vector<pb::Tier> result;
  for (pb::Tier& tier : tiers) {
    pb::Tier& kept = tier.level() == output.level() ? output : result.emplace_back();
    kept.set_level(tier.level());
    for (pb::Run& run : *tier.mutable_runs()) {
      if (!consumed_ids.contains(run.object().attempt_id())) {
        *kept.add_runs() = std::move(run);
      }
    }
  }
  std::sort(output.mutable_runs()->pointer_begin(), output.mutable_runs()->pointer_end(),
            [](const pb::Run* a, const pb::Run* b) { return a->lower_bound() < b->lower_bound(); });
  result.push_back(std::move(output));
  std::ranges::sort(result, {}, &pb::Tier::level);
  tiers.Clear();
  for (pb::Tier& tier : result) {
    if (!tier.runs().empty()) {
      tiers.Add(std::move(tier));
    }
  }
}

}  // namespace

uint64_t CountEntries(const pb::Tier& tier) {
  uint64_t entry_count = 0;
  for (const pb::Run& run : tier.runs()) {
    entry_count += run.entry_count();
  }
  return entry_count;
}

uint32_t GetLevelForSize(uint64_t entry_count, const IndexTuning& tuning) {
  uint32_t level = 1;
  while (GetCapacity(level, tuning) < entry_count) {
    ++level;
  }
  return level;
}

Task<Result<CompactedTiers>> CompactTiers(PoolAccess& pool, RunCache& cache,
                                          const pb::IndexRoot& parent, IndexTuning tuning,
                                          TimePoint deadline) {
  CompactedTiers result{.tiers = parent.tiers()};
  const uint64_t max_work = kWorkPerAddedEntry * CountAllEntries(SelectTiers(parent.tiers(), 0)) /
                            std::max(1, SelectTiers(parent.tiers(), 0).size());
  const auto object_count = static_cast<uint64_t>(parent.totals().object_count());
  for (uint64_t work = 0; work <= max_work;) {
    const std::optional<Step> step = PlanStep(result.tiers, object_count, tuning);
    if (!step) {
      break;
    }
    const uint64_t input_count = CountAllEntries(step->inputs);
    IndexScanner scanner(pool, step->inputs, &cache);
    RunWriter writer(pool, parent.round() + 1, step->output_level, tuning,
                     input_count <= tuning.max_run_entry_count ? &cache : nullptr);
    DEED_CO_ASSIGN_OR_RETURN(pb::Tier output, co_await MergeInputs(scanner, writer, deadline));
    for (const pb::Run& run : output.runs()) {
      result.written_objects.push_back(run.object());
    }
    ReplaceInputs(step->inputs, std::move(output), result.tiers);
    work += input_count;
    pool.runtime.Count<"gc.compacted_entries">(input_count);
  }
  co_return result;
}

}  // namespace deed
