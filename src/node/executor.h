#pragma once

#include <optional>

#include "node/operation_preparation.h"
#include "node/required_proof.h"

namespace deed {

// Bounds the time for which one try can defer a release or hold back the collector.
constexpr Duration kMaxTryDuration = 20s;

// The leader's side of requests, from this node's callers and from peers alike.
class Executor {
 public:
  Executor(NodeContext& context, OwnLog& own_log, EpochTracker& epochs, PeerClient& peers,
           LeaderDirectory& directory, NamespaceReader& reader);

  // Answers NOT_LEADER unless this node leads the request's namespace.
  Task<pb::Reply> Serve(const PeerRequest& request, TimePoint deadline);

  // Serve without its last step: the reply holds only if a wait for `proof` is not needed or
  // succeeds.
  Task<pb::Reply> ServeUnproven(const PeerRequest& request, TimePoint deadline,
                                RequiredProof& proof);

 private:
  Task<pb::Reply> Execute(LeaderPointer leader, const PeerRequest& request, TimePoint deadline,
                          RequiredProof& proof);
  // Returns the receipt, or nullopt for a large record, which is appended later.
  std::optional<pb::Receipt> AppendOperation(Preparation& preparation, const PeerRequest& request);

  NodeContext& context_;
  OwnLog& own_log_;
  OperationPreparer preparer_;
};

}  // namespace deed
