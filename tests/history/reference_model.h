#pragma once

#include <cstdint>
#include <vector>

#include "history/event.h"

namespace deed::history {

struct ModelOptions {
  uint64_t seed = 0;
  int step_count = 100;
  // A call starts and ends up to this many steps away from the instant at which it takes effect.
  int max_overlap_steps = 4;
  int unresolved_percent = 5;
};

// Executes random calls one at a time on a map, and returns them as a legal concurrent history that
// ends with a listing of each namespace.
std::vector<Event> GenerateLegalHistory(const ModelOptions& options);

}  // namespace deed::history
