#pragma once

#include <map>
#include <memory>

#include "placement/route_table.h"
#include "placement/takeover.h"
#include "runtime/single_flight.h"

namespace deed {

// Finds or establishes the leaders of shards, with at most one Takeover for each, and records the
// remote ones in the RouteTable.
class LeaderDirectory {
 public:
  using Goal = Takeover::Goal;

  LeaderDirectory(const Takeover::Dependencies& dependencies, RouteTable& routes);

  // Returns once this node has led the shard or has learned a route. The caller checks which, since
  // neither need last.
  Task<Status> Establish(ShardId shard, Goal goal, TimePoint deadline);

  // Starts the same search without waiting for it.
  void EstablishInBackground(const ShardId& shard);

  // Returns when the running search, if any, has ended, or at `deadline`.
  Task<> WaitForSearch(ShardId shard, TimePoint deadline);

  // Takes over a shard whose binding names this node's address, unless another node is doing so.
  // For a request that was forwarded here after a restart, a seal or a late binding.
  Task<Status> AdoptIfBoundHere(ShardId shard, TimePoint deadline);

 private:
  Future<Status> StartSearch(const ShardId& shard, TimePoint deadline);
  Task<Status> RunSearch(ShardId shard, std::shared_ptr<Takeover> takeover);
  Task<Status> Adopt(ShardId shard);

  const Takeover::Dependencies dependencies_;
  Runtime& runtime_ = dependencies_.pool.runtime;
  RouteTable& routes_;
  std::map<ShardId, std::shared_ptr<Takeover>> takeovers_;
  SingleFlight<ShardId> searches_{runtime_};
  SingleFlight<ShardId> adoptions_{runtime_};
};

}  // namespace deed
