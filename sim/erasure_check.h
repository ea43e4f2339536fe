#pragma once

#include <set>
#include <string>
#include <utility>

#include "sim/context.h"

namespace deed::sim {

// What a request must remove. A repeated check adds to those of its predecessors, whose objects may
// have lost their references meanwhile.
struct ErasureExpectations {
  std::set<ObjectId> objects;
  std::set<std::pair<std::string, std::string>> retained_parts;
};

// S35: the objects that hold both live and removed data are released within the erasure period, and
// deleted when a request on `node` returns. Requires that faults and clients have ended.
// Returns false if it must be repeated, because the request has timed out behind a backlog of the
// collector that has shrunk meanwhile.
Task<bool> CheckErasure(Context& context, SimNode& node, ErasureExpectations& expectations);

}  // namespace deed::sim
