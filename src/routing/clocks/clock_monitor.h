#pragma once

#include <optional>
#include <set>

#include "leader/own_log.h"
#include "placement/leader_directory.h"
#include "routing/clocks/clock_record.h"

namespace deed {

// Answers a request with `sample_after_index`. It does not count as a use of `shard`.
Task<pb::Reply> SampleClock(SessionPointer session, ShardLeaderPointer shard,
                            const pb::Request& request, TimePoint deadline);

// Compares the clocks of the leaders of each split namespace whose clock record this node leads,
// and logs which timestamps that verifies (S91).
class ClockMonitor {
 public:
  ClockMonitor(Runtime& runtime, OwnLog& own_log, PeerClient& peers, LeaderDirectory& directory)
      : runtime_(runtime), own_log_(own_log), peers_(peers), directory_(directory) {}

  Task<> Run();

 private:
  Task<> MonitorNamespace(SessionPointer session, ShardLeaderPointer shard);
  // Returns true if it has classified changes.
  Task<bool> CompareClocks(const ShardLeader& shard, pb::ClockRecord& record);
  Task<Result<pb::Reply>> CallLeader(const ShardId& id, PeerRequest& request, TimePoint deadline);

  Runtime& runtime_;
  OwnLog& own_log_;
  PeerClient& peers_;
  LeaderDirectory& directory_;
  std::set<ShardId> monitored_shards_;
};

}  // namespace deed
