#include "catalog/catalog_run_list.h"

#include <algorithm>
#include <map>

#include "base/errors.h"
#include "catalog/internal_parts.h"
#include "format/ids.h"
#include "format/size_limits.h"

namespace deed {
namespace {

bool IsWellFormedRun(const pb::CatalogRun& run) {
  const auto is_valid = [&](const pb::Span& copy) {
    return ObjectId::IsValid(copy.object_id()) && copy.size() == run.copies(0).size() &&
           copy.size() > run.index_size() &&
           std::max(copy.size(), copy.offset()) <= kMaxMessageBytes;
  };
  return !run.copies().empty() && std::ranges::all_of(run.copies(), is_valid) &&
         run.index_size() > 0 && IsFlushableName(run.first_name()) &&
         run.first_name() <= run.last_name();
}

bool HasOverlappingRuns(const CatalogTier& tier) {
  const auto overlap = [](const CatalogRunPointer& run, const CatalogRunPointer& next) {
    return run->last_name() >= next->first_name();
  };
  return std::ranges::adjacent_find(tier.runs, overlap) != tier.runs.end();
}

}  // namespace

std::vector<CatalogTier> GroupIntoTiers(std::vector<CatalogRunPointer> runs) {
  std::ranges::sort(runs, [](const CatalogRunPointer& a, const CatalogRunPointer& b) {
    return a->tier() != b->tier() ? a->tier() > b->tier() : a->first_name() < b->first_name();
  });
  std::vector<CatalogTier> tiers;
  for (CatalogRunPointer& run : runs) {
    if (tiers.empty() || tiers.back().GetNumber() != run->tier()) {
      tiers.emplace_back();
    }
    tiers.back().size_bytes += run->copies(0).size();
    tiers.back().runs.push_back(std::move(run));
  }
  return tiers;
}

Status CatalogRunList::ApplyEdit(const CatalogRunMessages& removed,
                                 const CatalogRunMessages& added) {
  if (removed.empty() && added.empty()) {
    return {};
  }
  // The checksums of the indexes, by tier and first name.
  std::map<std::pair<uint64_t, std::string_view>, uint32_t> removed_checksums;
  for (const pb::CatalogRun& run : removed) {
    removed_checksums[{run.tier(), run.first_name()}] = run.index_crc32c();
  }
  std::vector<CatalogRunPointer> runs = GetRuns();
  const size_t removed_count = std::erase_if(runs, [&](const CatalogRunPointer& run) {
    const auto entry = removed_checksums.find({run->tier(), run->first_name()});
    return entry != removed_checksums.end() && entry->second == run->index_crc32c();
  });
  if (std::cmp_not_equal(removed_count, removed.size())) {
    return MakeError(StatusCode::kCorrupt, "corrupt record: it removes an unlisted catalog run");
  }
  for (const pb::CatalogRun& run : added) {
    if (!IsWellFormedRun(run)) {
      return MakeError(StatusCode::kCorrupt, "corrupt record: it adds a malformed catalog run");
    }
    runs.push_back(std::make_shared<pb::CatalogRun>(run));
  }
  std::vector<CatalogTier> tiers = GroupIntoTiers(std::move(runs));
  if (std::ranges::any_of(tiers, HasOverlappingRuns)) {
    return MakeError(StatusCode::kCorrupt, "corrupt record: two catalog runs of one tier overlap");
  }
  tiers_ = tiers.empty() ? nullptr : std::make_shared<std::vector<CatalogTier>>(std::move(tiers));
  return {};
}

std::vector<CatalogRunPointer> CatalogRunList::GetRuns() const {
  std::vector<CatalogRunPointer> runs;
  for (const CatalogTier& tier : tiers()) {
    runs.insert(runs.end(), tier.runs.begin(), tier.runs.end());
  }
  return runs;
}

}  // namespace deed
