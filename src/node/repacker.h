#pragma once

#include "node/node_components.h"

namespace deed {

// Moves the surviving files of sparse segments and packs into new packs (S23), for the namespaces
// that this node leads. It runs until it is cancelled.
//
// The leader's own parts tell which objects changed and which of their bytes it needs. The
// collector's index adds the sizes of segments and the references of other leaders.
Task<> RunRepacker(NodeComponents& node);

}  // namespace deed
