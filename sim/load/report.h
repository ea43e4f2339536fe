#pragma once

#include <string>

#include "sim/load/simulation.h"

namespace deed::sim::load {

// Keeps three significant digits or all integer ones. NaN, which stands for no sample, is "-".
std::string FormatValue(double value);

void PrintReport(const RunResult& result);

}  // namespace deed::sim::load
