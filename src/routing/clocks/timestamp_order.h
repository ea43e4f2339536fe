#pragma once

#include <cstdint>
#include <string>

#include "routing/reads/namespace_reader.h"

namespace deed {

// S91. Fails with kExpired unless the shards up to `max_shard_number` show that no transaction of
// `revision` with a timestamp above its `max_time_ms` has preceded one with a timestamp up to it.
Task<Status> CheckTimestampOrder(Runtime& runtime, NamespaceReader& reader,
                                 std::string namespace_name, uint32_t max_shard_number,
                                 const pb::RevisionToken& revision, TimePoint deadline);

}  // namespace deed
