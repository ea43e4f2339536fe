#pragma once

#include <chrono>

#include "runtime/runtime.h"

namespace deed::bench {

// The phases of a run.
struct Schedule {
  TimePoint load_start;     // The warm-up starts. Times in the history count from here.
  TimePoint measure_start;  // The warm-up ends.
  TimePoint load_end;       // No more parts arrive, and open operations are still retried.
  TimePoint abort_start;    // Open operations are awaited once, then aborted.
  TimePoint settle_end;     // Open operations stay unresolved.
};

// Multiplies the rate of new parts during a period.
struct RateChange {
  double start_s = 0;  // From the start of the measurement.
  double duration_s = 0;
  double factor = 1;
};

inline double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration FromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace deed::bench
