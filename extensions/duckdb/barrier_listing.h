// Lists tables at one instant although they change all the time.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "extensions/duckdb/pool.h"

namespace duckdb::deedstore {

// Commits a *barrier*: a transaction that binds the identity part of each table again. Every commit
// that changes rows requires that part, so it precedes the barrier in all its tables or follows it
// in all, and the change feed of each table shows which.
//
// Both maps are keyed by namespace name. The revision of a result is from before the barrier, and
// its parts are those at the barrier. Returns nothing if the barrier does not commit, or a
// namespace is split.
std::optional<std::map<std::string, PartListing>> ListPartsAtBarrier(
    Pool& pool, const std::map<std::string, std::string>& identity_part_names);

}  // namespace duckdb::deedstore
