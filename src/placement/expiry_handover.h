#pragma once

#include <cstdint>

#include "leader/own_log.h"
#include "peer/peer_client.h"

namespace deed {

// For a transient node, which removes no expired part (S143). Asks a server to take each of its
// shards in which a TTL is about to end. Never returns.
Task<> HandOverExpiringShards(PoolAccess& pool, uint32_t member_shard_count,
                              const NodeIdentity& identity, OwnLog& own_log, PeerClient& peers);

// The same once, for each shard with a TTL, before the node closes. Takes at most 2 s.
Task<> HandOverShardsWithTtls(PoolAccess& pool, uint32_t member_shard_count,
                              const NodeIdentity& identity, OwnLog& own_log, PeerClient& peers,
                              TimePoint deadline);

}  // namespace deed
