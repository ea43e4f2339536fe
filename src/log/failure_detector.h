#pragma once

#include <cstdint>
#include <optional>

#include "runtime/runtime.h"

namespace deed {

// Decides when a log whose writer owes an answer is sealed. A takeover waits for a release, and the
// collector for a cut. It performs no I/O. See journal/takeover.md.
//
// It counts only the time during which the observer's own store requests were timely, so neither a
// slow observer nor an outage of the store is evidence against the writer.
class FailureDetector {
 public:
  struct Timeouts {
    // For an unreachable writer whose log stands still. A few store round trips are added.
    Duration silence{};
    // For any writer.
    Duration answer{};
    // The most by which `silence` starts later than the end of an outage of the store.
    Duration recovery{};
  };

  struct Observation {
    // Of the observer's store requests.
    TimePoint start_time;
    TimePoint end_time;
    Duration median_write_latency{};
    std::optional<uint64_t> end_position = std::nullopt;  // Of the log, if it was read.
    bool is_reachable = false;
  };

  explicit FailureDetector(Timeouts timeouts) : timeouts_(timeouts) {}

  // Restarts both timeouts, after a new request to the writer or a partial answer from it.
  void Restart(TimePoint now);

  // Returns true if the seal is due.
  bool Observe(const Observation& observation);

  // Returns the earliest start of an observation after which a silent writer's log is sealed.
  TimePoint GetSealTime(Duration median_write_latency) const;

  // The observations since the last restart at which the log had advanced.
  int advance_count() const { return advance_count_; }

 private:
  Timeouts timeouts_;
  std::optional<TimePoint> answer_start_time_;
  TimePoint silence_start_time_;
  std::optional<uint64_t> end_position_;
  int advance_count_ = 0;
};

}  // namespace deed
