// Objects that bound the generations of a namespace's shard map, even if all its shards are lost.
// A running node accepts only a later generation than its cached one, so a repair must pass them.
#pragma once

#include <cstdint>
#include <string>

#include "attempt/pool_access.h"

namespace deed {

// No generation exceeds that of the newest marker, or 0, by this number or more.
inline constexpr uint32_t kGenerationsPerMarker = 1024;

// Precedes the first use of each generation that is a multiple of kGenerationsPerMarker.
Task<Status> CreateGenerationMarker(PoolAccess& pool, std::string namespace_name,
                                    uint32_t generation, TimePoint deadline);

// Returns 0 if the namespace has no marker.
Task<Result<uint32_t>> FindNewestMarkedGeneration(PoolAccess& pool, std::string namespace_name,
                                                  Duration timeout);

}  // namespace deed
