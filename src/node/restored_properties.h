#pragma once

#include <string>

#include "deed/status.h"
#include "deed/view.h"
#include "runtime/task.h"

namespace deed {

class NodeCore;

// Gives the target of a restore the properties of its source, unless it has some. They are those at
// the first drop of the whole source after `revision`, or else the current ones. A deleted target
// gets empty ones if the source has none, so that it accepts parts.
Task<Status> RestoreProperties(NodeCore& node, RestoreRequest request, std::string revision);

}  // namespace deed
