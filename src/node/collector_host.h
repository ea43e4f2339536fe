#pragma once

#include <memory>
#include <string>

#include "gc/collector_host.h"
#include "placement/leader_directory.h"

namespace deed {

// Connects collector actors to the node's peers and leadership.
class NodeCollectorHost final : public CollectorHost {
 public:
  NodeCollectorHost(const NodeIdentity& identity, PeerClient& peers, LeaderDirectory& directory)
      : identity_(identity), peers_(peers), directory_(directory) {}

  Task<bool> IsReachable(std::string peer_address) override;
  Task<Status> AdoptNamespace(std::string namespace_name, TimePoint deadline) override;

 private:
  const NodeIdentity& identity_;
  PeerClient& peers_;
  LeaderDirectory& directory_;
};

}  // namespace deed
