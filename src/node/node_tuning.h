#pragma once

#include "feed/feed_tuning.h"
#include "flow/flow_tuning.h"
#include "gc/collector_tuning.h"
#include "leader/leader_tuning.h"
#include "peer/peer_tuning.h"
#include "placement/placement_tuning.h"
#include "pool/store_safety.h"
#include "repack/repack_tuning.h"
#include "routing/routing_tuning.h"
#include "sharding/sharding_tuning.h"
#include "unload/unload_tuning.h"

namespace deed {

// Sizes and timeouts that users need not set. They decide when a node acts, never what is true, so
// every value is safe; the simulator draws its own.
struct NodeTuning {
  CollectorTuning collector;
  PeerTuning peer;
  LeaderTuning leader;
  PlacementTuning placement;
  ShardingTuning sharding;
  RoutingTuning routing;
  RepackTuning repack;
  UnloadTuning unload;
  StoreMonitorTuning store_monitor;
  FlowTuning admission;
  FeedTuning feed;
};

}  // namespace deed
