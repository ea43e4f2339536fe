// What a node does with the list of members: describing them, and finding successors among them.
#pragma once

#include <vector>

#include "deed/member_status.h"
#include "node/node_components.h"

namespace deed {

Task<Result<std::vector<MemberStatus>>> DescribeMembers(NodeComponents& node, TimePoint deadline);

// Asks the servers that lead the fewest namespaces to take over this node's. Each does so by an
// ordinary takeover with a release (S10), so a failure costs only time.
Task<> HandOverToPeers(NodeComponents& node, TimePoint deadline);

}  // namespace deed
