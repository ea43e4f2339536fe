#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>

#include "runtime/runtime.h"

namespace deed {

// The load that this node's callers have offered to one namespace in the last fraction of a
// second, in operations per second. Requests report it, because an overloaded leader sees only the
// load that it serves, while the rest waits in the network or at the callers.
class DemandMeter {
 public:
  // Returns the load without this arrival, which would overstate that of a caller with few.
  // A negative `operation_count` takes an arrival back.
  double RecordArrival(double operation_count, TimePoint now) {
    const double load = load_ * std::exp((time_ - now) / kTimeConstant);
    load_ = load + operation_count / kTimeConstant.count();
    time_ = now;
    return std::max(load, 0.0);
  }

 private:
  static constexpr std::chrono::duration<double> kTimeConstant = 250ms;

  double load_ = 0;  // At `time_`.
  TimePoint time_;
};

}  // namespace deed
