#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "deed/member_status.h"
#include "leader/own_log.h"
#include "peer/peer_client.h"
#include "placement/route_table.h"

namespace deed {

// What a node does with the list of members: describing them, and finding successors among them.
class Fleet {
 public:
  Fleet(PoolAccess& pool, const pb::Pool& settings, const NodeIdentity& identity, OwnLog& own_log,
        PeerClient& peers, RouteTable& routes)
      : pool_(pool),
        settings_(settings),
        identity_(identity),
        own_log_(own_log),
        peers_(peers),
        routes_(routes) {}

  Task<Result<std::vector<MemberStatus>>> DescribeMembers(TimePoint deadline);

  // Asks the servers that lead the fewest shards to take over this node's. Each does so by an
  // ordinary takeover with a release (S10), so a failure costs only time.
  Task<> HandOverShards(TimePoint deadline);

 private:
  // The number of led shards, by peer address.
  using PeerLoads = std::map<std::string, uint64_t>;

  Task<std::optional<MemberReport>> RequestReport(const pb::Member& member, TimePoint deadline);
  Task<Status> DescribeMember(const pb::Member& member, MemberStatus& status, TimePoint deadline);
  Task<PeerLoads> FindSuccessors(TimePoint deadline);
  Task<Status> HandOverShard(const ShardId& shard, PeerLoads& loads, TimePoint deadline);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const pb::Pool& settings_;
  const NodeIdentity& identity_;
  OwnLog& own_log_;
  PeerClient& peers_;
  RouteTable& routes_;
};

}  // namespace deed
