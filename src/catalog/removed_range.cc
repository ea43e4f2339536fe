#include "catalog/removed_range.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace deed {
namespace {

// A range has at most this many live names, and one more for this many dead ones.
constexpr size_t kDeadNamesPerLiveName = 16;
constexpr size_t kMaxLiveNameCount = 16'384;
constexpr size_t kMaxHintCount = 16;

}  // namespace

bool RemovedRange::Covers(const pb::CatalogRun& run) const {
  const auto live_name = live_names.lower_bound(run.first_name());
  return first_name <= run.first_name() && run.last_name() <= last_name &&
         (live_name == live_names.end() || *live_name > run.last_name());
}

RemovedRangeFinder::RemovedRangeFinder(std::vector<CatalogTier> tiers, std::string_view start_name)
    : cursor_(std::move(tiers), kListingSection, "", blocks_) {
  cursor_.SeekTo(start_name);
}

void RemovedRangeFinder::ScanNext() {
  while (blocks_.is_complete() && !is_finished_) {
    const CursorState state = cursor_.Load();
    is_finished_ = state == CursorState::kAtEnd;
    if (state != CursorState::kAtEntry) {
      continue;
    }
    CatalogEntry entry = cursor_.DecodeEntry();
    cursor_.Skip();
    if (entry.part != nullptr) {
      range_.live_names.insert(std::move(entry.name));
      is_finished_ =
          range_.live_names.size() >
          std::min<uint64_t>(kMaxLiveNameCount,
                             kDeadNamesPerLiveName + range_.dead_count / kDeadNamesPerLiveName);
      continue;
    }
    if (range_.dead_count++ == 0) {
      range_.first_name = entry.name;
    }
    range_.last_name = std::move(entry.name);
  }
}

void RemovedRangeHints::AddName(std::string_view name) {
  if (names_.size() < kMaxHintCount && !taken_names_.contains(name)) {
    names_.emplace(name);
  }
}

void RemovedRangeHints::RecordFlush(std::span<const CatalogEntry> entries, uint64_t min_count) {
  taken_names_.clear();
  uint64_t count = 0;
  for (size_t index = 0; index < entries.size(); ++index) {
    count = entries[index].part == nullptr ? count + 1 : 0;
    if (count == min_count) {
      AddName(entries[index + 1 - count].name);
    }
  }
}

std::string RemovedRangeHints::TakeName() {
  DEED_CHECK(has_name());
  if (taken_names_.size() >= kMaxHintCount) {
    taken_names_.clear();
  }
  return *taken_names_.insert(names_.extract(names_.begin())).position;
}

void RemovedRangeHints::EraseNames(const RemovedRange& range) {
  names_.erase(names_.lower_bound(range.first_name), names_.upper_bound(range.last_name));
}

}  // namespace deed
