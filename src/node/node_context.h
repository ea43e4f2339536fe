#pragma once

#include <algorithm>
#include <cstdint>
#include <list>
#include <string>

#include "attempt/pool_access.h"
#include "deed/options.h"
#include "format/control.pb.h"
#include "node/decaying_count.h"
#include "node/node_tuning.h"

namespace deed {

// What all components of a node share.
struct NodeContext {
  // Returns the wall-clock time before which replaced versions are expired.
  uint64_t GetMinRemovalTimeMs() const {
    const uint64_t now_ms = runtime.GetWallTimeMs();
    return now_ms - std::min<uint64_t>(now_ms, options.collector.retention.count());
  }

  // Namespaces that one transaction mutates move to the leader of the highest rank, or else to the
  // home's leader. Zero while such transactions are too rare to contend.
  uint64_t GetGatherRank() const {
    const uint64_t count = cross_namespace_tries.GetCount(runtime.GetTime());
    return count < tuning.min_gather_rank || is_leaving ? 0 : count;
  }

  Runtime& runtime;
  PoolAccess& pool;
  pb::Pool settings;
  NodeOptions options;
  NodeTuning tuning;
  std::string peer_address;
  // Of the operations of this node's callers, oldest first.
  std::list<TimePoint> pending_start_times = {};
  bool is_leaving = false;  // The node accepts no handover.
  // The tries of operations that mutate several namespaces and whose home this node led (S12).
  DecayingCount cross_namespace_tries = {};
};

}  // namespace deed
