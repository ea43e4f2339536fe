#pragma once

#include <set>
#include <string>

#include "repair/repair_context.h"

namespace deed {

// Makes the unreadable namespaces readable, and retires the unreadable logs (S31, S73). Returns
// false if a namespace stays unreadable, because its losses were not accepted. Requires that the
// collector is stopped, and that the heads and the member shards are repaired. A trace does not
// read all blocks of a run, so `shards_with_lost_runs` count as unreadable too.
Task<Result<bool>> RepairNamespaces(RepairContext& context,
                                    std::set<std::string> shards_with_lost_runs);

}  // namespace deed
