#include "leader/shard_views.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/part_cursor.h"
#include "catalog/run_inheritance.h"
#include "catalog/view_parts.h"

namespace deed {
namespace {

// A step takes about half a millisecond.
constexpr size_t kMaxVisitedCount = 1000;

bool HasInheritedViewBelow(const ViewTable& table, uint64_t epoch) {
  return std::ranges::any_of(std::views::values(table.leases()), [epoch](const auto& entry) {
    return entry.view.has_inheritance() && entry.view.epoch() < epoch;
  });
}

}  // namespace

std::vector<PartPointer> ShardViews::PlanRetention(const Change& change) const {
  std::vector<PartPointer> retained;
  if (table_.empty() || change.header.is_relocation()) {
    return retained;
  }
  const uint64_t position = change.header.last_index();  // For a purge, that of its drop.
  for (const PartPointer& part : change.removed) {
    if (table_.Contains(*part, part->name(), position)) {
      retained.push_back(CreateRetainedPart(*part, position));
    }
  }
  return retained;
}

std::vector<PartPointer> ShardViews::PlanExpiry(TimePoint now, uint64_t erasure_request_number,
                                                uint64_t erasure_view_epoch) {
  // S117: a split, a join or a transfer during the request also lets views keep former runs.
  bool ends_views = erasure_request_number != 0 && HasFormerRuns(state_.part_table());
  if (erasure_request_number > started_erasure_number_) {
    started_erasure_number_ = erasure_request_number;
    sweep_start_.reset();
    is_sweep_due_ = true;
    erasure_view_epoch_ = erasure_view_epoch;
    ends_views =
        ends_views || HasRetainedContent(state_.part_table()) || state_.part_table().has_drops();
  }
  uint64_t min_index = 0;
  if (ends_views) {
    min_index = state_.last_index();
  }
  return table_.FindEndedViews(now, min_index, erasure_view_epoch);
}

ShardViews::SweepStep ShardViews::PlanSweep(size_t max_part_count, size_t max_bytes,
                                            BlockSet& blocks) {
  is_sweep_due_ = table_.TakeHasEndedView() || is_sweep_due_;
  // An erasure waits for each earlier inherited view to end, or to get a later epoch.
  const bool may_finish_erasure = finished_erasure_number_ < started_erasure_number_ &&
                                  !HasInheritedViewBelow(table_, erasure_view_epoch_);
  if (!sweep_start_ && (std::exchange(is_sweep_due_, false) || may_finish_erasure)) {
    sweep_start_ = kRetainedPrefix;
    sweep_finishes_erasure_ = may_finish_erasure;
  }
  SweepStep step;
  if (!sweep_start_) {
    return step;
  }
  const PartTable& parts = state_.part_table();
  PartCursor cursor(parts, {.prefix = std::string(kRetainedPrefix), .needs_contents = false},
                    blocks);
  cursor.SeekTo(*sweep_start_);
  std::optional<std::string> next_start;
  for (size_t found_count = 0; cursor.Advance(); ++step.visited_count) {
    if (step.visited_count == kMaxVisitedCount || found_count >= max_part_count ||
        step.removed_bytes >= max_bytes) {
      next_start = cursor.GetName();
      break;
    }
    const PartPointer& part = cursor.part();
    if (const RetainedName retained = RetainedName::Parse(cursor.GetName());
        part != nullptr && !table_.Contains(*part, retained.name, retained.removal_position)) {
      ++found_count;
      if (PartPointer whole = parts.Find(part->name(), blocks)) {
        step.removed_bytes += whole->bytes().size();
        step.removed.push_back(std::move(whole));
      }
    }
  }
  if (!blocks.is_complete()) {
    return {};
  }
  sweep_start_ = std::move(next_start);
  if (!sweep_start_ && sweep_finishes_erasure_) {
    finished_erasure_number_ = started_erasure_number_;
  }
  return step;
}

bool ShardViews::IsErased(uint64_t erasure_request_number) const {
  return finished_erasure_number_ >= erasure_request_number ||
         (!HasRetainedContent(state_.part_table()) && !HasFormerRuns(state_.part_table()) &&
          !state_.part_table().has_drops());
}

}  // namespace deed
