#include "placement/expiry_handover.h"

#include <algorithm>
#include <string>
#include <tuple>
#include <vector>

#include "base/names.h"
#include "log/members.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kMinHandoverInterval = 1s;
// Each pass reads the registry, and a pool such as a backup never has a server.
constexpr Duration kMaxHandoverInterval = 16s;
constexpr Duration kHandoverTimeout = 10s;
constexpr Duration kFinalHandoverTimeout = 2s;
constexpr size_t kMaxHandoversInFlight = 16;

std::vector<ShardId> ListExpiringShards(const OwnLog& own_log, uint64_t max_time_ms) {
  const SessionPointer session = own_log.GetSession();
  std::vector<ShardId> shards;
  if (session == nullptr) {
    return shards;
  }
  for (const ShardId& id : session->expiring_shards()) {
    if (const ShardLeaderPointer shard = session->Find(id);
        shard != nullptr && !IsInternalNamespace(id.namespace_name()) &&
        shard->state().GetMinExpiryTimeMs() <= max_time_ms) {
      shards.push_back(id);
    }
  }
  return shards;
}

// The registry also has the logs of servers that have ended.
Task<Result<std::vector<std::string>>> ReadServerAddresses(PoolAccess& pool,
                                                           uint32_t member_shard_count) {
  DEED_CO_ASSIGN_OR_RETURN(
      const std::vector<pb::Member> members,
      co_await ReadMembers(pool, member_shard_count, pool.runtime.GetTime() + kHandoverTimeout));
  std::vector<std::string> addresses;
  for (const pb::Member& member : members) {
    if (member.has_retention_ms()) {
      addresses.push_back(member.peer_address());
    }
  }
  co_return addresses;
}

// Erases the servers that fail from `addresses`.
Task<Status> OfferShard(Runtime& runtime, const NodeIdentity& identity, PeerClient& peers,
                        const ShardId& shard, std::vector<std::string>& addresses) {
  PeerRequest request;
  request.message.set_namespace_name(shard.namespace_name());
  request.message.mutable_move()->set_leader_address(identity.peer_address);
  while (!addresses.empty()) {
    const std::string address = addresses[runtime.GenerateBelow(addresses.size())];
    const Result<pb::Reply> reply =
        co_await peers.Call(address, request, runtime.GetTime() + kHandoverTimeout);
    if (reply.ok() && reply->code() == pb::Reply::OK) {
      runtime.Count<"node.expiry_handovers">();
      break;
    }
    std::erase(addresses, address);
  }
  co_return Status();
}

// Returns false if no server is left to ask.
Task<bool> OfferShards(PoolAccess& pool, uint32_t member_shard_count, const NodeIdentity& identity,
                       PeerClient& peers, std::vector<ShardId> shards) {
  Result<std::vector<std::string>> addresses =
      co_await ReadServerAddresses(pool, member_shard_count);
  if (addresses.ok()) {
    std::ignore = co_await RunInParallel(
        pool.runtime, shards.size(), kMaxHandoversInFlight, [&](size_t index) {
          return OfferShard(pool.runtime, identity, peers, shards[index], *addresses);
        });
  }
  co_return addresses.ok() && !addresses->empty();
}

}  // namespace

Task<> HandOverExpiringShards(PoolAccess& pool, uint32_t member_shard_count,
                              const NodeIdentity& identity, OwnLog& own_log, PeerClient& peers) {
  for (Duration interval = kMinHandoverInterval;;) {
    co_await Sleep(pool.runtime, interval);
    const std::vector<ShardId> shards =
        ListExpiringShards(own_log, pool.clocks.GetUpperBoundMs() + kMinHandoverInterval / 1ms);
    if (shards.empty()) {
      interval = kMinHandoverInterval;
      continue;
    }
    const bool has_server = co_await OfferShards(pool, member_shard_count, identity, peers, shards);
    interval = has_server ? kMinHandoverInterval : std::min(2 * interval, kMaxHandoverInterval);
  }
}

Task<> HandOverShardsWithTtls(PoolAccess& pool, uint32_t member_shard_count,
                              const NodeIdentity& identity, OwnLog& own_log, PeerClient& peers,
                              TimePoint deadline) {
  if (std::vector<ShardId> shards = ListExpiringShards(own_log, UINT64_MAX - 1); !shards.empty()) {
    TaskScope scope(pool.runtime);
    SpawnFuture(scope, OfferShards(pool, member_shard_count, identity, peers, std::move(shards)));
    co_await scope.Join(0, std::min(deadline, pool.runtime.GetTime() + kFinalHandoverTimeout));
  }
}

}  // namespace deed
