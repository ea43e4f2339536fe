#pragma once

#include <cstdint>
#include <optional>

#include "attempt/latency_tracker.h"
#include "placement/placement_tuning.h"

namespace deed {

enum class LeaderHealth { kServing, kStalled, kAbsent };

// Decides from observations of one term's log when it is sealed. It performs no I/O.
class SealPolicy {
 public:
  SealPolicy(const PlacementTuning& tuning, const LatencyTracker& write_latency)
      : tuning_(&tuning), write_latency_(&write_latency) {}

  void RecordReleaseRequest(TimePoint now);

  // Discards the time for which the log has stood still.
  void RestartObservation() { end_position_.reset(); }

  // Records that a read from `start_time` to `now` found the log's end at `end_position`. Returns
  // true if the seal is due.
  bool ObserveLog(uint64_t end_position, LeaderHealth health, TimePoint start_time, TimePoint now);

  // Returns the earliest start of a read after which the seal of an absent leader's log is due.
  TimePoint GetSealTime() const { return progress_time_ + GetGracePeriod(); }

  bool is_release_requested() const { return request_time_.has_value(); }
  bool has_log_advanced() const { return has_log_advanced_; }

 private:
  Duration GetGracePeriod() const;

  const PlacementTuning* tuning_;
  const LatencyTracker* write_latency_;
  std::optional<TimePoint> request_time_;
  std::optional<uint64_t> end_position_;
  TimePoint progress_time_;
  bool has_log_advanced_ = false;
};

}  // namespace deed
