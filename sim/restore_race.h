#pragma once

#include <chrono>

#include "sim/context.h"

namespace deed::sim {

// Fills a new namespace, and restores it into another with several calls that overlap, stop and
// repeat their requests, beside merges and drops. Checks the history of the target (S90, S101,
// S102).
Task<> RunRestoreRace(Context& context, SimNode& node, std::chrono::milliseconds timeout);

}  // namespace deed::sim
