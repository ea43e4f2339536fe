#pragma once

#include <map>
#include <memory>
#include <optional>

#include "placement/route_table.h"
#include "placement/takeover.h"
#include "runtime/single_flight.h"

namespace deed {

// Finds or establishes the leaders of shards, with at most one Takeover for each, and keeps the
// routes to the remote ones.
class LeaderDirectory {
 public:
  using Goal = Takeover::Goal;

  LeaderDirectory(const Takeover::Dependencies& dependencies, RouteTable& routes,
                  WitnessQuery& witnesses);

  // Returns the route to a remote leader, unless it has failed. Requires that this node does not
  // lead the shard.
  std::optional<Route> FindRoute(const ShardId& shard);

  void AddHint(const ShardId& shard, const pb::Route& route) {
    routes_.AddHint(HashShard(shard), route.address(), route.term());
  }
  // For a route along which a call has just succeeded.
  void SetRoute(const ShardId& shard, Route route) { routes_.Set(shard, std::move(route)); }
  BindingCache& bindings() { return dependencies_.bindings; }
  WitnessQuery& witnesses() { return witnesses_; }

  // Updates the route from the result of a call along it. Overload leaves it unchanged.
  void RecordResult(const ShardId& shard, const Route& route, const Result<pb::Reply>& reply);

  // Sends `request` along a route of its shard, without a credit, and records the result.
  Task<Result<pb::Reply>> CallLeader(Route route, PeerRequest& request, TimePoint deadline);

  // Returns once this node has led the shard or has learned a route. The caller checks which, since
  // neither need last. `suspect_address` is that of a leader that some node could not reach.
  Task<Status> Establish(ShardId shard, Goal goal, TimePoint deadline,
                         std::string suspect_address = {});

  // Establish with kLocalLeader, for a move that the leader at `sender_address` has asked for.
  Task<Status> AcceptMove(ShardId shard, std::string sender_address, TimePoint deadline);

  // Starts the same search without waiting for it.
  void EstablishInBackground(const ShardId& shard);

  // Returns true if the leader of `shard` has failed, or a search is running.
  bool NeedsReplacement(const ShardId& shard);

  // For a read: waits for a search, here or at the successor of an unreachable leader. A read
  // starts one only if the leader refuses the connections of both this node and the successor, so
  // it takes no shard from a leader that is paused or cut off.
  Task<> AwaitReplacement(ShardId shard, TimePoint deadline);

  // Precedes the execution of a peer's request. Returns the reply if this node does not lead the
  // shard and is not about to, or if the request only asks for a route.
  Task<std::optional<pb::Reply>> Admit(const pb::Request& request, TimePoint deadline);

  // Returns OK if this node leads the shard and NOT_LEADER otherwise, with the newest route.
  pb::Reply DescribeRoute(const ShardId& shard);

 private:
  const RouteTable::Entry* FindEntry(const ShardId& shard);
  Future<Status> StartSearch(const ShardId& shard, TimePoint deadline);
  Task<Status> RunSearch(ShardId shard, std::shared_ptr<Takeover> takeover);
  // Runs until the binding no longer lists `term`, which this node has released.
  Task<> WatchRelease(ShardId shard, uint64_t term);
  Task<Status> ReclaimIfAbandoned(ShardId shard, uint64_t released_term, pb::Binding binding,
                                  TimePoint deadline);
  Task<Status> AwaitSuccessor(ShardId shard, std::string leader_address);
  // Starts to replace the leader at `address` if it is bound, and refuses this server's
  // connections.
  Task<> ReplaceIfRefusing(ShardId shard, std::string address);
  Task<bool> IsRefusingPings(std::string address);
  Task<> WaitForSearch(ShardId shard, TimePoint deadline);
  Task<Status> AdoptIfBoundHere(ShardId shard, uint64_t route_term, TimePoint deadline);
  Task<Status> AdoptLateBinding(ShardId shard);

  const Takeover::Dependencies dependencies_;
  Runtime& runtime_ = dependencies_.pool.runtime;
  const std::string& own_address_ = dependencies_.identity.peer_address;
  RouteTable& routes_;
  WitnessQuery& witnesses_;
  std::map<ShardId, std::shared_ptr<Takeover>> takeovers_;
  SingleFlight<ShardId> searches_{runtime_};
  SingleFlight<ShardId> successor_waits_{runtime_};
  SingleFlight<ShardId> late_adoptions_{runtime_};
  TaskScope reclaims_{runtime_};
};

}  // namespace deed
