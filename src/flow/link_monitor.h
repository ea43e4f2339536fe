#pragma once

#include <cstddef>

#include "flow/flow_tuning.h"
#include "flow/latency_tracker.h"
#include "flow/recent_delay.h"
#include "flow/standing_delay.h"

namespace deed {

// The queueing delay on a node's network link, in ascending order.
enum class LinkState {
  kSpare,      // Almost none. Bytes may be spent to lower the latency or the request count.
  kBusy,       // Transfers delay each other, so optional bytes raise the latency.
  kCongested,  // A standing queue: the link carries less than is offered.
};

// Derives the one congestion signal of a node from the latencies of its requests.
//
// The store's median latency shows no queue, since a brownout raises it too. A short queue shows in
// the round trips of small calls to peers, a full link in large writes that are far slower than
// small requests, and a saturated store in small reads of which none is fast.
class LinkMonitor {
 public:
  // What the calls to one peer have shown. The caller keeps it.
  struct Path {
    explicit Path(const FlowTuning& tuning) : excess_delay({}, tuning.interval) {}

    StandingDelay excess_delay;
    RecentDelay max_transit;
    Duration min_transit = Duration::max() / 2;
    TimePoint congestion_end_time = TimePoint::min();
  };

  explicit LinkMonitor(const FlowTuning& tuning) : tuning_(tuning) {}

  // `transit` is the time of a call to a peer without the time that the peer took.
  void RecordCall(TimePoint now, Path& path, Duration transit, size_t size_bytes);
  void RecordWrite(TimePoint now, Duration latency, size_t size_bytes);
  void RecordRead(TimePoint now, Duration latency, size_t size_bytes);

  LinkState GetState(TimePoint now) const;
  // The same for a payload that crosses `path` too. A queue of a few milliseconds does not count,
  // since a pack would take longer. `path` is null for a local leader.
  LinkState GetPathState(TimePoint now, const Path* path) const;
  // Returns true if most calls or reads wait in a queue. A second copy of a request would only join
  // it.
  bool HasStandingQueue(TimePoint now) const { return now < queue_end_time_; }
  // Returns true if that queue is longer than a store write, and not that of one slow callee.
  bool HasLongQueue(TimePoint now) const;
  // Returns the longest transit that the calls to two peers have lately reached. It is high if the
  // network or this node is congested, and replacing leaders would then only add load.
  Duration GetTailTransit(TimePoint now) const { return second_transit_.Get(now); }
  // Returns the same signal as a number: 1 without any queue, and 0 for a congested link.
  double GetHeadroom(TimePoint now) const;
  // Returns the time for which the optional bytes of one write may occupy the link.
  Duration GetSpareTime(TimePoint now) const;
  // Returns the latency of a write that meets no queue.
  Duration GetBaseLatency() const;

 private:
  void UpdateHeadroom(TimePoint now, Duration transit);
  void RecordTraffic(TimePoint now, size_t size_bytes);
  double GetBytesPerSecond(TimePoint now) const;
  bool AreWritesSlow(TimePoint now) const;
  double GetTransitHeadroom(TimePoint now) const;

  const FlowTuning& tuning_;

  double headroom_ = 1;  // At `decrease_time_`.
  TimePoint decrease_time_;
  RecentMinimum min_transit_{tuning_.min_transit_lifetime};

  double bytes_per_second_ = 0;  // Of this node's calls and writes, at `traffic_time_`.
  TimePoint traffic_time_;

  LatencyTracker queue_delays_{Duration::zero()};
  TimePoint queue_end_time_ = TimePoint::min();
  const Path* slowest_path_ = nullptr;  // Only compared.
  RecentDelay slowest_transit_;
  RecentDelay second_transit_;

  LatencyTracker small_reads_{30ms};
  LatencyTracker small_writes_{60ms};
  RecentMinimum usual_read_latency_{tuning_.min_transit_lifetime};  // Of their medians.
  TimePoint fast_read_time_;
  size_t queued_read_count_ = 0;  // Since then.
  TimePoint store_queue_end_time_ = TimePoint() - 1min;
  int slow_write_count_ = tuning_.min_slow_write_count / 2;
  TimePoint large_write_expiry_time_ = TimePoint::min();
};

}  // namespace deed
