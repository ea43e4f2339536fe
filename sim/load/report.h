#pragma once

#include <string>

#include "sim/load/simulation.h"

namespace deed::sim::load {

struct TimelineOptions {
  int row_duration_s = kWindowS;
  std::string counter_prefix;  // Empty for no counters.
};

// Keeps three significant digits or all integer ones. NaN, which stands for no sample, is "-".
std::string FormatValue(double value);

void PrintReport(const RunResult& result, const TimelineOptions& timeline);

}  // namespace deed::sim::load
