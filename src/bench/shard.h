#pragma once

#include <cstddef>
#include <string>

namespace deed::bench {

// The share of a run that one process generates: the arrivals at a range of nodes. Its names have
// a prefix of their own, so its history is complete for those names and needs only its own clock.
struct Shard {
  size_t first_node = 0;
  size_t node_count = 0;
  std::string name_prefix = {};  // Empty if the process generates the whole run.
};

}  // namespace deed::bench
