#pragma once

#include <memory>
#include <string>

#include "gc/collector.h"
#include "node/leader_directory.h"

namespace deed {

// Connects collector actors to the node's peers and leadership.
class NodeCollectorHost final : public CollectorHost {
 public:
  NodeCollectorHost(NodeContext& context, PeerClient& peers, LeaderDirectory& directory)
      : context_(context), peers_(peers), directory_(directory) {}

  // The actor must be destroyed before this host.
  std::unique_ptr<Collector> CreateActor();

  Task<bool> IsReachable(std::string peer_address) override;
  Task<Status> AdoptNamespace(std::string namespace_name, TimePoint deadline) override;

 private:
  NodeContext& context_;
  PeerClient& peers_;
  LeaderDirectory& directory_;
};

}  // namespace deed
