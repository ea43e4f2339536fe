#pragma once

#include <set>

#include "repair/repair_context.h"

namespace deed {

// Asks the writers of the open logs among `logs` for a checkpoint of everything in their memory,
// and waits for it up to the timeout. Returns the logs whose writers did not respond.
Task<Result<std::set<LogId>>> RequestRewrites(RepairContext& context, const std::set<LogId>& logs);

}  // namespace deed
