#pragma once

#include <map>
#include <set>
#include <string>

#include "repair/repair_context.h"

namespace deed {

// The keys of the packs with lost receipt runs, by namespace.
using LostRunMap = std::map<std::string, std::set<std::string>>;

// Makes the unreadable namespaces readable, and retires the unreadable logs (S31). Returns false if
// a namespace stays unreadable, because its losses were not accepted. Requires that the collector
// is stopped, and that the heads and the member shards are repaired.
// The namespaces of `lost_runs` are rebuilt without those runs.
Task<Result<bool>> RepairNamespaces(RepairContext& context, const LostRunMap& lost_runs);

}  // namespace deed
