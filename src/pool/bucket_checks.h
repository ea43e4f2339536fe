// Checks of the bucket's lifecycle rules and of its versioning.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "attempt/pool_access.h"
#include "runtime/task.h"

namespace deed {

inline constexpr std::string_view kLifecycleCheck =
    "no lifecycle rule expires or archives the pool's objects";

// Returns warnings, for the rules that may harm the pool and for a store that does not report its
// rules. Fails with kMisconfigured for a harmful rule. Also fails if the store denies the request,
// or has not answered it at `deadline`, since it may have such a rule.
Task<Result<std::vector<std::string>>> CheckLifecycleRules(PoolAccess& pool, TimePoint deadline);

// See ObjectStore::IsVersioningEnabled.
Task<Result<bool>> QueryVersioning(PoolAccess& pool, TimePoint deadline);

}  // namespace deed
