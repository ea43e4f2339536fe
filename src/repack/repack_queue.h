#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <limits>
#include <string>
#include <utility>
#include <vector>

#include "attempt/wall_clocks.h"
#include "repack/location_table.h"
#include "repack/repack_tuning.h"
#include "runtime/runtime.h"

namespace deed {

// The result of reviewing one segment or pack.
struct ObjectReview {
  uint64_t used_bytes = 0;     // By the parts of this leader.
  uint64_t garbage_bytes = 0;  // Used by no part of any leader.
  uint64_t foreign_bytes = 0;  // The sum of the spans of other leaders.
  bool is_full = false;        // The object holds nothing but `used_bytes`.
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
  // An object is reviewed once its references have not changed for `settle_delay`. Its erasure
  // is due `erasure_period` after it was written, unless a review finds it full (S35).
  RepackQueue(Runtime& runtime, const WallClocks& clocks, Duration settle_delay,
              Duration erasure_period, const RepackTuning& tuning);

  void MarkChanged(const SpanChange& change);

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

  // An erasure is due again, with exponential backoff, until a review finds its object unused or
  // full.
  bool HasDueErasures(TimePoint due_time) const;
  std::vector<std::string> TakeDueErasures(TimePoint due_time, size_t max_count);

  // Returns this leader's share of the garbage of all reviewed objects.
  uint64_t unerased_bytes() const { return unerased_bytes_; }

 private:
  struct Entry {
    TimePoint change_time;
    TimePoint review_time = kNoDeadline;
    uint64_t used_bytes = 0;
    uint64_t garbage_bytes = 0;  // Zero unless the object is a candidate.
    uint64_t unerased_bytes = 0;
    TimePoint erasure_time = kNoDeadline;
    // The range of all spans seen. With `has_all_spans`, the rest of the object never held a part,
    // and is not worth a repack before its erasure.
    uint64_t min_offset = std::numeric_limits<uint64_t>::max();
    uint64_t end_offset = 0;
    bool has_all_spans = false;
    uint8_t erasure_try_count = 0;
  };

  void ScheduleErasure(const std::string& object_id, Entry& entry, uint64_t write_time_ms);
  void SetErasureTime(const std::string& object_id, Entry& entry, TimePoint time);
  void RecordErasureReview(const std::string& object_id, Entry& entry, const ObjectReview& review);

  double GetBenefit(const Entry& entry) const;
  void SetReviewTime(const std::string& object_id, Entry& entry, TimePoint time);
  void ScheduleRetry(const std::string& object_id, Entry& entry);
  void RemoveCandidate(const std::string& object_id, Entry& entry);

  Runtime& runtime_;
  const WallClocks& clocks_;
  const Duration settle_delay_;
  const Duration erasure_period_;
  const RepackTuning tuning_;
  absl::btree_map<std::string, Entry> entries_;
  absl::btree_set<std::pair<TimePoint, std::string>> reviews_;
  absl::btree_set<std::pair<double, std::string>> candidates_;  // By GetBenefit.
  absl::btree_set<std::pair<TimePoint, std::string>> erasures_;
  // Sums over `entries_`.
  uint64_t unerased_bytes_ = 0;
  uint64_t used_bytes_ = 0;
  uint64_t garbage_bytes_ = 0;
};

}  // namespace deed
