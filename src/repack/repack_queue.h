#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "repack/repack_tuning.h"
#include "runtime/runtime.h"

namespace deed {

// The result of reviewing one segment or pack.
struct ObjectReview {
  uint64_t used_bytes = 0;     // By the parts of this leader.
  uint64_t garbage_bytes = 0;  // Used by no part of any leader.
  // `garbage_bytes` may grow without a change on this leader: the index is older than the last
  // change, or another leader references the object too.
  bool is_provisional = false;
  Duration data_age = Duration::zero();
  Duration deletion_delay = Duration::zero();  // The least time for which garbage stays stored.
};

// Decides when a leader reviews its segments and packs, and which of them it repacks. Objects are
// named by their encoded ids. journal/repacking.md compares the rules with others.
class RepackQueue {
 public:
  // An object is reviewed once its references have not changed for `settle_delay`.
  RepackQueue(Runtime& runtime, Duration settle_delay, const RepackTuning& tuning);

  void MarkChanged(std::string_view object_id);

  // Both Take methods schedule another review of the objects that they return, with exponential
  // backoff, so a caller that fails need not report it.
  bool HasDueReviews(TimePoint due_time) const;
  std::vector<std::string> TakeDueReviews(TimePoint due_time, size_t max_count);

  // Ignores the review of an object that changed after `start_time`, when it was taken.
  void RecordReview(const std::string& object_id, TimePoint start_time, const ObjectReview& review);

  // Returns the objects that free the most bytes for their cost, until the remaining garbage is
  // tolerable or they fill a batch.
  bool HasExcessGarbage() const;
  std::vector<std::string> TakeCandidates(size_t max_count);

 private:
  struct Entry {
    TimePoint change_time;
    TimePoint review_time = kNoDeadline;
    uint64_t used_bytes = 0;
    uint64_t garbage_bytes = 0;  // Zero unless the object is a candidate.
  };

  double GetBenefit(const Entry& entry) const;
  void SetReviewTime(const std::string& object_id, Entry& entry, TimePoint time);
  void ScheduleRetry(const std::string& object_id, Entry& entry);
  void RemoveCandidate(const std::string& object_id, Entry& entry);

  Runtime& runtime_;
  const Duration settle_delay_;
  const RepackTuning tuning_;
  absl::btree_map<std::string, Entry> entries_;
  absl::btree_set<std::pair<TimePoint, std::string>> reviews_;
  absl::btree_set<std::pair<double, std::string>> candidates_;  // By GetBenefit.
  // Sums over `entries_`.
  uint64_t used_bytes_ = 0;
  uint64_t garbage_bytes_ = 0;
};

}  // namespace deed
