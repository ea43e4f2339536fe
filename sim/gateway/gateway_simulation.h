// S3 clients that retry their writes through three gateways, while replies are lost, the store and
// the network fail, and nodes pause and crash. The run is a function of the seed.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace deed::sim {

struct GatewayReport {
  // A call that executed twice, or an answer that contradicts the final object.
  std::vector<std::string> violations;
  // Tries that were answered with the commit of an earlier try.
  uint64_t repeated_commit_count = 0;
  // Calls without an invocation id that committed, and whose retry got a 503 instead of a 412.
  uint64_t withheld_refusal_count = 0;
  uint64_t refusal_count = 0;
  // Pairs of acknowledged calls on one key, of which the later had to prevail.
  uint64_t checked_sequence_count = 0;
};

GatewayReport RunGatewaySimulation(uint64_t seed);

}  // namespace deed::sim
