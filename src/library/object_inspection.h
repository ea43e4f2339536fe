#pragma once

#include <string>

#include "attempt/pool_access.h"
#include "runtime/task.h"

namespace deed {

// Implements Admin::InspectObject.
Task<Result<std::string>> DescribeObject(std::string key, PoolAccess& pool, TimePoint deadline);

}  // namespace deed
