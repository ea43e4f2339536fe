// The record of a sealed log's end. Unlike the seal, it has a key that the log's writer never
// writes, so a delayed segment cannot replace it on a store that ignores conditions (S131).
#pragma once

#include <cstdint>
#include <optional>

#include "attempt/pool_access.h"
#include "format/ids.h"
#include "runtime/task.h"

namespace deed {

// Keeps an existing record, and gives up at `deadline`.
Task<> RecordLogEnd(PoolAccess& pool, LogId log, uint64_t end_position, TimePoint deadline);

// Returns nullopt if the record is missing or corrupt.
Task<Result<std::optional<uint64_t>>> FindLogEnd(PoolAccess& pool, LogId log, TimePoint deadline);

}  // namespace deed
