#include "catalog/compaction_plan.h"

#include <algorithm>

#include "base/errors.h"

namespace deed {
namespace {

bool IsNarrowedRun(const CatalogRunPointer& run) { return run->inheritance().is_narrowed(); }

// Returns true if half of the stored parts are removed, so that a full merge frees as much as it
// writes.
bool IsMostlyRemoved(std::span<const CatalogTier> tiers) {
  uint64_t part_count = 0;
  uint64_t shadow_count = 0;
  for (const CatalogTier& tier : tiers) {
    for (const CatalogRunPointer& run : tier.runs) {
      part_count += run->part_count();
      shadow_count += run->shadow_count();
    }
  }
  return shadow_count > 0 && 2 * shadow_count >= part_count;
}

size_t GetSizeClass(uint64_t size_bytes, const CompactionOptions& options) {
  size_t size_class = 0;
  for (; size_bytes > options.min_class_bytes; size_bytes /= options.merge_width) {
    ++size_class;
  }
  return size_class;
}

}  // namespace

bool HasNarrowedRun(std::span<const CatalogTier> tiers) {
  return std::ranges::any_of(
      tiers, [](const CatalogTier& tier) { return std::ranges::any_of(tier.runs, IsNarrowedRun); });
}

std::span<const CatalogTier> SelectCompaction(std::span<const CatalogTier> tiers,
                                              uint64_t max_busy_tier,
                                              const CompactionOptions& options) {
  DEED_CHECK(options.merge_width >= 2);
  if (max_busy_tier == 0 && (IsMostlyRemoved(tiers) || HasNarrowedRun(tiers))) {
    return tiers;
  }
  // A tier that is smaller than a newer one counts in the class of that one. So the classes rise
  // with age, and their number bounds the number of tiers.
  for (size_t begin = 0; begin < tiers.size() && tiers[begin].GetNumber() > max_busy_tier;) {
    const size_t size_class = GetSizeClass(tiers[begin].size_bytes, options);
    size_t end = begin + 1;
    while (end < tiers.size() && tiers[end].GetNumber() > max_busy_tier &&
           GetSizeClass(tiers[end].size_bytes, options) <= size_class) {
      ++end;
    }
    if (end - begin >= options.merge_width) {
      return tiers.subspan(begin, end - begin);
    }
    begin = end;
  }
  return {};
}

CompactionPlan PlanCompaction(std::span<const CatalogTier> tiers, uint64_t min_kept_bytes,
                              bool has_oldest_tier) {
  std::vector<CatalogRunPointer> runs;
  for (const CatalogTier& tier : tiers) {
    runs.insert(runs.end(), tier.runs.begin(), tier.runs.end());
  }
  std::ranges::sort(
      runs, {}, [](const CatalogRunPointer& run) { return std::string_view(run->first_name()); });
  CompactionPlan plan;
  std::string_view max_name;  // Of the runs before the current one.
  bool starts_merge = true;
  for (size_t index = 0; index < runs.size(); ++index) {
    const CatalogRunPointer& run = runs[index];
    const bool overlaps =
        run->first_name() <= max_name ||
        (index + 1 < runs.size() && runs[index + 1]->first_name() <= run->last_name());
    max_name = std::max<std::string_view>(max_name, run->last_name());
    if (!overlaps && run->copies(0).size() >= min_kept_bytes && !IsNarrowedRun(run) &&
        (!has_oldest_tier || run->shadow_count() == 0)) {
      plan.kept_runs.push_back(run);
      starts_merge = true;
      continue;
    }
    if (std::exchange(starts_merge, false)) {
      plan.merges.emplace_back();
    }
    plan.merges.back().push_back(run);
  }
  return plan;
}

CatalogMerger::CatalogMerger(std::vector<CatalogRunPointer> runs, bool has_oldest_tier,
                             const CatalogRunOptions& options,
                             std::shared_ptr<const RemovedRange> excised)
    : has_oldest_tier_(has_oldest_tier),
      excised_(std::move(excised)),
      cursor_(GroupIntoTiers(std::move(runs)), kContentSection, "", blocks_),
      builder_(options) {}

std::vector<BuiltCatalogRun> CatalogMerger::MergeNext() {
  while (blocks_.is_complete() && !builder_.has_ended_runs() && !is_finished_) {
    const CursorState state = cursor_.Load();
    if (state == CursorState::kAtEnd) {
      builder_.EndRun();
      is_finished_ = true;
    } else if (state == CursorState::kAtEntry) {
      CatalogEntry entry = cursor_.DecodeEntry();
      if (has_oldest_tier_) {  // Only a repair leaves a shadow without a part below it.
        entry.shadow.reset();
      }
      if ((entry.part != nullptr || entry.shadow) &&
          (excised_ == nullptr || !excised_->IsDead(entry.name))) {
        builder_.AddEntry(entry);
      }
      cursor_.Skip();
    }
  }
  return builder_.TakeEndedRuns();
}

}  // namespace deed
