#pragma once

#include <string>
#include <vector>

#include "sim/load/measurements.h"
#include "sim/load/parameters.h"

namespace deed::sim::load {

struct RunResult {
  Parameters parameters;  // With the rate that `capacity_fraction` selected.
  Measurements measurements;
  Metrics metrics;
  std::string hottest_key;
  std::vector<std::string> violations;
};

// Starts the nodes, runs the warm-up, the measurement and the settlement, and verifies the tables.
// The result is a function of `parameters`.
RunResult RunSimulation(Parameters parameters);

}  // namespace deed::sim::load
