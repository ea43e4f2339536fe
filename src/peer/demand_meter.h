#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <string>

#include "runtime/runtime.h"

namespace deed {

// The load that this node's callers have offered to each namespace in the last fraction of a
// second, in operations per second. Requests report it, because an overloaded leader sees only the
// load that it serves, while the rest waits in the network or at the callers.
class DemandMeter {
 public:
  // Returns the load without this arrival, which would overstate that of a caller with few.
  // A negative `operation_count` takes an arrival back.
  double RecordArrival(const std::string& namespace_name, double operation_count, TimePoint now) {
    if (now >= next_sweep_time_) {
      absl::erase_if(demands_,
                     [&](const auto& entry) { return entry.second.time < now - kSweepInterval; });
      next_sweep_time_ = now + kSweepInterval;
    }
    Demand& demand = demands_.try_emplace(namespace_name, Demand{0, now}).first->second;
    const double load = demand.load * std::exp((demand.time - now) / kTimeConstant);
    demand = {load + operation_count / kTimeConstant.count(), now};
    return std::max(load, 0.0);
  }

 private:
  static constexpr std::chrono::duration<double> kTimeConstant = 250ms;
  static constexpr Duration kSweepInterval = 2s;

  struct Demand {
    double load = 0;
    TimePoint time;
  };

  absl::flat_hash_map<std::string, Demand> demands_;
  TimePoint next_sweep_time_ = TimePoint::min();
};

}  // namespace deed
