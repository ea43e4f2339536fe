#pragma once

#include "node/epoch_tracker.h"
#include "node/namespace_reader.h"

namespace deed {

// The leader's side of requests, from this node's callers and from peers alike.
class Executor {
 public:
  Executor(NodeContext& context, OwnLog& own_log, EpochTracker& epochs, LeaderDirectory& directory,
           NamespaceReader& reader);

  // Answers NOT_LEADER unless this node leads the request's namespace.
  Task<pb::Reply> Serve(const PeerRequest& request, TimePoint deadline);

  // The handler of the PeerTransport.
  Task<Cord> ServePeer(Cord bytes);

 private:
  class Preparation;

  Task<pb::Reply> Execute(LeaderPointer leader, const PeerRequest& request, TimePoint deadline);
  Task<Status> ReadCopiedParts(Preparation& preparation, const pb::Operation& operation,
                               TimePoint deadline);
  Task<Status> GatherNamespaces(Preparation& preparation, TimePoint deadline);
  void AppendOperation(Preparation& preparation, const PeerRequest& request);
  Task<pb::Reply> ServeDecoded(Cord bytes);
  bool IsPayloadRejected(size_t payload_bytes) const;
  pb::Reply DescribeNode() const;

  NodeContext& context_;
  OwnLog& own_log_;
  EpochTracker& epochs_;
  LeaderDirectory& directory_;
  NamespaceReader& reader_;
};

}  // namespace deed
