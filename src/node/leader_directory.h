#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "node/takeover.h"

namespace deed {

// Knows where namespaces are led, and runs at most one Takeover per namespace. A route is a hint:
// the node at its address checks for itself that it leads.
class LeaderDirectory {
 public:
  // kSuccessor is kLocalLeader with a preload; see Takeover::RequirePreload. kHigherRank is
  // kSuccessor, unless the leader has a higher gather rank than this node.
  enum class Goal { kAnyLeader, kLocalLeader, kSuccessor, kHigherRank };

  LeaderDirectory(NodeContext& context, OwnLog& own_log, PeerClient& peers, LogTailCache& tails);

  std::optional<std::string> FindRoute(const std::string& name) const;
  void SetRoute(const std::string& name, std::string address);
  // Forgets the route if it still is `address`.
  void ForgetRoute(const std::string& name, const std::string& address);

  // Returns once this node has led the namespace or has learned a route. The caller checks which,
  // since neither need last.
  Task<Status> Establish(std::string name, Goal goal, TimePoint deadline);

  // Starts the same search without waiting for it.
  void EstablishInBackground(const std::string& name);

  // Returns when the running search, if any, has ended, or at `deadline`.
  Task<> WaitForSearch(std::string name, TimePoint deadline);

  // Takes over a namespace whose binding names this node's address, unless another node is doing
  // so. For a request that was forwarded here after a restart, a seal or a late binding.
  Task<Status> AdoptIfBoundHere(std::string name, TimePoint deadline);

 private:
  struct Search : Takeover {
    using Takeover::Takeover;

    Future<Status> result;
  };

  std::shared_ptr<Search> StartSearch(const std::string& name, TimePoint deadline);
  Task<> RunSearch(std::string name, std::shared_ptr<Search> search);
  Task<> RunAdoption(std::string name, Future<Status> result);
  Task<Status> Adopt(std::string name, TimePoint deadline);

  NodeContext& context_;
  OwnLog& own_log_;
  PeerClient& peers_;
  LogTailCache& tails_;
  std::map<std::string, std::string> routes_;
  std::map<std::string, std::shared_ptr<Search>> searches_;
  std::map<std::string, Future<Status>> adoptions_;
  TaskScope tasks_;
};

}  // namespace deed
