// A snapshot copies the sequence of a part that its transaction has bound before any shard has
// chosen the version of that part. So the coordinator chooses and states such sequences (S151). It
// can, since it has locked all names of the source. Nothing here performs I/O.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "catalog/planner.h"
#include "sharding/share.h"

namespace deed {

// Lets the planner continue the real version indexes of the locked sources of snapshots. Returns
// their names.
std::set<std::string> StartStatedSequences(const pb::Operation& operation, const ShareMap& shares,
                                           PlannerInput& input);

// Turns the planned version indexes of one such namespace into sequences, and gives its new parts
// provisional versions. `changes` ends with the receipt.
void StateSequences(const std::string& namespace_name, const std::string& home_namespace,
                    std::vector<Change>& changes);

}  // namespace deed
