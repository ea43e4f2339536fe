#pragma once

#include <cstdint>
#include <string>

#include "attempt/pool_access.h"
#include "deed/operation_id.h"
#include "routing/sharded_reader.h"

namespace deed {

// Versions before 0.4 log no claims (S48), so only its home knows an operation of theirs. Returns
// true if `id` may be that old, and has committed in a home that is less than `namespace_name`.
// For such an id, it asks each of those namespaces. It fails with kUnavailable while such a version
// has an open log, since its process can still commit the id.
Task<Result<bool>> HasUnclaimedCommit(PoolAccess& pool, uint32_t member_shard_count,
                                      ShardedReader& reader, std::string namespace_name,
                                      OperationId id, TimePoint deadline);

}  // namespace deed
