#pragma once

#include <memory>
#include <string>

#include "gc/collector_host.h"
#include "leader/epoch_tracker.h"
#include "placement/leader_directory.h"

namespace deed {

// Connects collector actors to the node's peers and leadership.
class NodeCollectorHost final : public CollectorHost {
 public:
  NodeCollectorHost(const NodeIdentity& identity, const PlacementPolicy& placement,
                    PeerClient& peers, LeaderDirectory& directory, ConditionVerifier& conditions,
                    WitnessQuery& witnesses, const EpochTracker& epochs)
      : identity_(identity),
        placement_(placement),
        peers_(peers),
        directory_(directory),
        conditions_(conditions),
        witnesses_(witnesses),
        epochs_(epochs) {}

  bool IsDegraded() const override { return !placement_.degradation().empty(); }
  const pb::CollectorState* GetPolledState() const override { return epochs_.polled_state(); }
  Task<bool> IsReachable(std::string peer_address) override;
  Task<Status> VerifyConditions(TimePoint deadline) override {
    return conditions_.VerifyConditions(deadline);
  }
  void DiscardProbeKey() override { conditions_.DiscardKey(); }
  Task<Status> CollectWitnessedPositions(LogId log, TimePoint deadline) override {
    return witnesses_.CollectPositions(log, deadline);
  }
  Task<Status> AdoptNamespace(std::string namespace_name, TimePoint deadline) override;

 private:
  const NodeIdentity& identity_;
  const PlacementPolicy& placement_;
  PeerClient& peers_;
  LeaderDirectory& directory_;
  ConditionVerifier& conditions_;
  WitnessQuery& witnesses_;
  const EpochTracker& epochs_;
};

}  // namespace deed
