// The division of a transaction into shares. Nothing here performs I/O.
#pragma once

#include <map>
#include <set>
#include <string>

#include "catalog/planner.h"
#include "sharding/share.h"

namespace deed {

// Returns the lock on all that `operation` reads or changes in a namespace.
pb::ShardRequest::Lock GetNamespaceLock(const pb::Operation& operation,
                                        const std::string& namespace_name);

// Returns the shares of the namespaces in `maps`, with their locks.
ShareMap DivideLocks(const pb::Operation& operation, const NamespaceMaps& maps);

// Executes `operation` on the parts that the shares have read, and sets their intents and staged
// parts. `input` has no namespaces yet. The versions in the returned receipt are provisional.
Result<pb::Receipt> PlanShares(const pb::Operation& operation, PlannerInput input,
                               const NamespaceMaps& maps, ShareMap& shares);

// Replaces the provisional versions with those that the prepared shares have reserved.
void AssignVersions(const std::string& home_namespace, const NamespaceMaps& maps,
                    const ShareMap& shares, pb::Receipt& receipt);

}  // namespace deed
