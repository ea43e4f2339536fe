// The chunks that the staged uploads of running nodes keep stored.
#pragma once

#include <map>
#include <string>

#include "attempt/pool_access.h"
#include "format/collector.pb.h"
#include "runtime/task.h"

namespace deed {

// Maps the encoded id of an object to one of the logs that hold it.
using OpenHoldMap = std::map<std::string, LogId>;

// Returns the holds of the open logs at the cut of `root`. A log has recorded all holds from before
// the round of that cut (S19).
Task<Result<OpenHoldMap>> ReadOpenHolds(PoolAccess& pool, const pb::IndexRoot& root,
                                        TimePoint deadline);

}  // namespace deed
