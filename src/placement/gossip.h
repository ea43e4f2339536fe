#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "peer/peer_client.h"
#include "placement/leader_directory.h"
#include "placement/member_table.h"
#include "placement/placement_tuning.h"
#include "placement/route_table.h"

namespace deed {

// Spreads the servers' records, and with them the routes of active shards. Each round pulls the
// news from one of about log2(n) neighbors, so a node keeps few connections for it.
class Gossip {
 public:
  Gossip(PoolAccess& pool, uint32_t member_shard_count, const PlacementTuning& tuning,
         PeerClient& peers, MemberTable& members, RouteTable& routes, LeaderDirectory& directory)
      : pool_(pool),
        member_shard_count_(member_shard_count),
        tuning_(tuning),
        peers_(peers),
        members_(members),
        routes_(routes),
        directory_(directory) {}

  Task<> Run();

  // Exchanges records with the node at `address`.
  Task<> Exchange(std::string address);
  // The same with the neighbors and a sample of the registered servers that the view lacks.
  Task<> ExchangeWithMany(TimePoint deadline, bool includes_strangers = true);

  // Both require a verified peer (S25).
  pb::Reply Serve(const pb::Request::Gossip& digest);
  void Merge(const pb::MemberRecord& record);

 private:
  void AddPositions(pb::Request::Gossip& digest) const;
  void MergePositions(const pb::Request::Gossip& digest);
  Task<> ReadSeeds(TimePoint deadline);
  std::vector<std::string> ListNeighbors() const;
  std::vector<std::string> DrawStrangers(size_t count);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const uint32_t member_shard_count_;
  const PlacementTuning tuning_;
  PeerClient& peers_;
  MemberTable& members_;
  RouteTable& routes_;
  LeaderDirectory& directory_;
  std::set<std::string> seeds_;  // The addresses of the strangers; see DrawStrangers.
  bool has_news_ = false;
  Condition news_;
};

}  // namespace deed
