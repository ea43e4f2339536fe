#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "catalog/namespace_state.h"
#include "leader/view_table.h"

namespace deed {

// Plans the changes by which a leader retains the removed parts that its views contain, ends views,
// and removes the retained parts that no view contains any more. It does no I/O.
class ShardViews {
 public:
  struct SweepStep {
    std::vector<PartPointer> removed;
    size_t removed_bytes = 0;
    size_t visited_count = 0;
  };

  // `state` must outlive the object.
  explicit ShardViews(const NamespaceState& state) : state_(state) {}

  // S65: returns the retained copies of the parts that `change` removes and a view contains.
  std::vector<PartPointer> PlanRetention(const Change& change) const;

  // Returns the parts of the views that have expired, or that a new erasure request ends (S68). It
  // ends none from `erasure_view_epoch` on (S81), and waits for the end of the inherited ones
  // (S117). The caller must append their removal before the next call of PlanSweep.
  std::vector<PartPointer> PlanExpiry(TimePoint now, uint64_t erasure_request_number,
                                      uint64_t erasure_view_epoch);

  // Continues the search for retained parts that no view contains. The caller removes them.
  // The step is empty if `blocks` is incomplete.
  SweepStep PlanSweep(size_t max_part_count, size_t max_bytes, BlockSet& blocks);

  // Returns true if no part that was removed before that erasure request is or will be retained.
  bool IsErased(uint64_t erasure_request_number) const;

  bool is_sweeping() const { return is_sweep_due_ || sweep_start_.has_value(); }

  ViewTable& table() { return table_; }
  const ViewTable& table() const { return table_; }

 private:
  const NamespaceState& state_;
  ViewTable table_;
  bool is_sweep_due_ = true;                // The previous leader may have left a sweep unfinished.
  std::optional<std::string> sweep_start_;  // The least name that the running sweep has not seen.
  bool sweep_finishes_erasure_ = false;
  uint64_t erasure_view_epoch_ = 0;
  uint64_t started_erasure_number_ = 0;
  uint64_t finished_erasure_number_ = 0;
};

}  // namespace deed
