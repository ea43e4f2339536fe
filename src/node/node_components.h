#pragma once

#include <memory>

#include "node/collector_host.h"
#include "node/executor.h"
#include "node/node_references.h"
#include "node/part_decoder.h"
#include "node/peer_service.h"
#include "node/submitter.h"

namespace deed {

// The parts of a node, in dependency order.
struct NodeComponents {
  NodeContext context;
  PeerTransport* transport = nullptr;
  EpochTracker epochs{context};
  HoldTable holds{context.runtime};
  LogTailCache tails{context.pool};
  OwnLog own_log{context, epochs, holds, tails};
  PeerClient peers{context, transport};
  LeaderDirectory directory{context, own_log, peers, tails};
  NamespaceReader reader{context, own_log, peers, tails, directory};
  PartDecoder part_decoder{context};
  Executor executor{context, own_log, epochs, peers, directory, reader};
  PeerService peer_service{context, own_log, epochs, directory, executor};
  NodeReferences references{context.pool, own_log, epochs, holds};
  Submitter submitter{context, own_log, epochs, holds, peers, directory, executor, references};
  NodeCollectorHost collector_host{context, peers, directory};
  std::unique_ptr<Collector> collector = nullptr;  // The background actor.
  TaskScope repacker{context.runtime};
};

}  // namespace deed
