#pragma once

#include <string>

#include "deed/status.h"
#include "format/ids.h"
#include "runtime/task.h"

namespace deed {

namespace pb {
class CollectorState;
}  // namespace pb

// What a collector actor needs from the node that runs it.
class CollectorHost {
 public:
  virtual ~CollectorHost() = default;

  // Returns true while the node is far slower than its peers, which should then run the rounds.
  virtual bool IsDegraded() const { return false; }

  // Returns the result of the node's latest poll of `gc/state`, or null.
  virtual const pb::CollectorState* GetPolledState() const { return nullptr; }

  // Returns true if the node at `peer_address` answers a ping within a short timeout.
  virtual Task<bool> IsReachable(std::string peer_address) = 0;

  // Fails, and stops the process, if the store has begun to ignore conditions (S99).
  virtual Task<Status> VerifyConditions(TimePoint deadline) = 0;
  // Starts to delete the object that consecutive calls of VerifyConditions share.
  virtual void DiscardProbeKey() {}

  // Asks the servers how far `log` is in effect, so that its seal hides no lost segments (S134).
  virtual Task<Status> CollectWitnessedPositions(LogId /*log*/, TimePoint /*deadline*/) {
    co_return Status();
  }

  // Gives the namespace a leader with an open log, unless it has one. That leader later drops the
  // earlier terms from the binding (S11).
  virtual Task<Status> AdoptNamespace(std::string namespace_name, TimePoint deadline) = 0;
};

}  // namespace deed
