#pragma once

#include <cstddef>

#include "flow/flow_tuning.h"
#include "flow/latency_tracker.h"
#include "flow/link_state.h"

namespace deed {

// Derives the one congestion signal of a node from the latencies of its requests.
//
// The store's latency alone shows no queue, since a brownout raises it too. A short queue shows in
// the round trips of small calls to peers, and a full link in large writes that are far slower than
// small requests.
class LinkMonitor {
 public:
  explicit LinkMonitor(const FlowTuning& tuning) : tuning_(tuning) {}

  // `transit` is the time of a small call to a peer without the time that the peer took.
  void RecordTransit(TimePoint now, Duration transit);
  void RecordWrite(TimePoint now, Duration latency, size_t size_bytes);
  void RecordRead(Duration latency, size_t size_bytes);
  // A segment that is seconds late is part of a backlog, which will fill the link.
  void RecordLateSegment(TimePoint now);

  LinkState GetState(TimePoint now) const;
  // Returns the same signal as a number: 1 without any queue, and 0 for a congested link.
  double GetHeadroom(TimePoint now) const;
  // Returns the latency of a write that meets no queue.
  Duration GetBaseLatency() const;
  // Returns the time that a congested link adds to a write of `size_bytes`.
  Duration EstimateQueueDelay(TimePoint now, size_t size_bytes) const;

 private:
  bool AreWritesSlow(TimePoint now) const;
  double GetTransitHeadroom(TimePoint now) const;

  const FlowTuning& tuning_;

  double headroom_ = 1;  // At `decrease_time_`.
  TimePoint decrease_time_;
  Duration min_transit_ = Duration::max() / 2;
  Duration previous_min_transit_ = Duration::max() / 2;
  TimePoint min_transit_expiry_time_ = TimePoint::min();

  LatencyTracker small_reads_{30ms};
  LatencyTracker small_writes_{60ms};
  int slow_write_count_ = tuning_.min_slow_write_count / 2;
  double delay_seconds_per_byte_ = 0;  // Of the recent slow writes.
  TimePoint large_write_expiry_time_ = TimePoint::min();
};

}  // namespace deed
