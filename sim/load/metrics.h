// Turns measurements into the named values that targets refer to. README.md defines them.
#pragma once

#include <array>
#include <string_view>

#include "sim/load/measurements.h"
#include "sim/load/parameters.h"

namespace deed::sim::load {

// Indexed by CallKind.
inline constexpr auto kCallKindNames = std::to_array<std::string_view>(
    {"publish", "merge", "resolve", "read", "merge_transaction", "rename", "change", "listing"});

struct Period {
  double start_s = 0;
  double end_s = 0;
};

enum class Callers {
  kHealthy,
  kAffected,
  kHealthyInSharedTable,
  kHealthyInOtherTables,
  kHealthyInOtherShards,
};

// Each is NaN if there is no sample.
struct Percentiles {
  double p50_ms;
  double p99_ms;
  double p999_ms;
  double max_ms;
};

// The functions require that `measurements.samples` is sorted by start time.

// Of the calls that started in `period`.
Percentiles GetPercentiles(const Measurements& measurements, CallKind kind, Callers callers,
                           Period period);

// Returns the events per second. `times_s` must be ascending.
double GetEventRate(const std::vector<double>& times_s, Period period);

// Returns the increase of a total per second. The bounds of `period` must be whole seconds.
double GetTotalRate(const Measurements& measurements, const std::string& name, Period period);

Metrics ComputeMetrics(const Parameters& parameters, const Measurements& measurements);

}  // namespace deed::sim::load
