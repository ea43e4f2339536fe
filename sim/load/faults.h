#pragma once

#include <string>
#include <vector>

#include "sim/load/fleet.h"
#include "sim/load/generator.h"

namespace deed::sim::load {

std::vector<std::string> ListFaultNames();

// Applies `parameters.fault` for its duration, and the store's limits for the whole measurement.
// When it returns, every node runs and no fault remains.
Task<> InjectFault(const Parameters& parameters, Fleet& fleet, Generator& generator,
                   Measurements& measurements);

}  // namespace deed::sim::load
