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
#include "node/retention_clock.h"

namespace deed {

// What all components of a node share.
struct NodeContext {
  // Returns the wall-clock time before which the replaced versions of a namespace are expired.
  // Those from before its `adoption_time` have the times of other nodes' clocks, so they get an
  // allowance for skew until they are certainly older than the retention period.
  uint64_t GetMinRemovalTimeMs(TimePoint adoption_time) {
    constexpr auto kMaxClockSkew = 30min;  // S3 accepts each node's clock within 15 minutes.
    auto max_age = std::max(options.collector.retention, pool_retention);
    const uint64_t now_ms = retention_clock.GetTimeMs(max_age);
    if (runtime.GetTime() - adoption_time < max_age) {
      max_age += kMaxClockSkew;
    }
    return now_ms - std::min<uint64_t>(now_ms, max_age.count());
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
  // The greatest retention period of the servers, as of the last read of `gc/state`.
  std::chrono::milliseconds pool_retention = {};
  RetentionClock retention_clock{runtime};
  bool is_leaving = false;  // The node accepts no handover.
  // The tries of operations that mutate several namespaces and whose home this node led (S12).
  DecayingCount cross_namespace_tries = {};
};

}  // namespace deed
