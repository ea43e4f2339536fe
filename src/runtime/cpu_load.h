#pragma once

#include "runtime/runtime.h"

namespace deed {

// A saturated node still accepts one connection in each interval, such as a monitor's.
inline constexpr Duration kSaturatedAcceptInterval = 250ms;
// While the CPU is scarce, the kernel keeps only this many connections, so none of them gets old.
inline constexpr int kShortAcceptBacklog = 128;

// Whether a node's thread keeps up with its requests. The RequestScheduler writes it.
struct CpuLoad {
  // Returns true if optional work, such as a redundant write, would take CPU time from requests.
  bool IsScarce(TimePoint now) const { return now < scarcity_end_time; }

  // The time for which requests wait for the thread. Zero while the thread keeps up.
  Duration queue_delay{};
  TimePoint scarcity_end_time = TimePoint::min();
  // The queue of clients' requests is full. A rejection costs CPU time too, and callers that retry
  // can send many times the capacity. So the servers leave new connections to the kernel.
  bool is_saturated = false;
};

}  // namespace deed
