#pragma once

#include <cstdint>
#include <string>

#include "routing/namespace_reader.h"

namespace deed {

// S91. Fails with kExpired unless the shards up to `max_shard_number` show that no transaction with
// a timestamp above `time_ms` has preceded one with a timestamp up to it.
Task<Status> CheckTimestampOrder(Runtime& runtime, NamespaceReader& reader,
                                 std::string namespace_name, uint32_t max_shard_number,
                                 uint64_t time_ms, TimePoint deadline);

}  // namespace deed
