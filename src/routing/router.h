#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "peer/admission_controller.h"
#include "peer/peer_client.h"
#include "placement/leader_directory.h"
#include "routing/packs/payload_policy.h"
#include "runtime/backoff.h"

namespace deed {

// The way of operations and reads to a leader: credits, the call, the route's fate and the retries.
// They differ only in what they do without a route. An operation takes the shard over, and a read
// goes to the store.
class Router {
 public:
  using Try = std::function<Task<Result<pb::Reply>>()>;

  Router(Runtime& runtime, LeaderDirectory& directory, PeerClient& peers,
         AdmissionController& admission)
      : runtime_(runtime), directory_(directory), peers_(peers), admission_(admission) {}

  // Repeats `run_try` while it fails with a transient error. A FAILED reply becomes the error.
  Task<Result<pb::Reply>> RepeatUntilAnswered(Try run_try, Backoff backoff, TimePoint deadline);

  // Sends an operation or a read along `route`, once it has a credit. Gives up the route
  // if that node does not lead or does not answer, but not if it is overloaded.
  Task<Result<pb::Reply>> Forward(Route route, PeerRequest& request, TimePoint deadline);

  // Runs `serve` for an operation that this node leads, once it has a credit.
  Task<Result<pb::Reply>> ServeLocally(PeerRequest& request, Try serve, TimePoint deadline);

  // Describes the path of an operation to its leader. `route` is unset if this node leads.
  LeaderPath GetLeaderPath(const std::optional<Route>& route, const PeerRequest& request);

 private:
  // S92. Runs `send` after a check of the request's caller, and again whenever the leader asks for
  // another check. Call it after the last wait, during which this process may have been paused.
  Task<Result<pb::Reply>> SendWhileCallerWaits(PeerRequest& request, Try send, TimePoint deadline);
  Task<Result<pb::Reply>> RepeatCallerChecks(PeerRequest& request, Try send, TimePoint deadline);

  Runtime& runtime_;
  LeaderDirectory& directory_;
  PeerClient& peers_;
  AdmissionController& admission_;
  // The latest fence of each home shard, by a hash of its name. One of another shard only costs a
  // round trip.
  std::vector<pb::CallerFence> caller_fences_;
};

}  // namespace deed
