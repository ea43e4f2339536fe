// A collector actor. Any number may run at once, and each may be destroyed at any time.
#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>

#include "attempt/pool_access.h"
#include "deed/admin.h"
#include "deed/options.h"
#include "gc/collector_host.h"
#include "gc/collector_tuning.h"

namespace deed {

struct CollectorRunOptions {
  // Writes and deletes nothing, and only estimates `reclaimable_*`.
  bool is_dry_run = false;
  // The run ends earlier if a round leaves nothing to do. Garbage is condemned by the second round
  // after its removal, and a pack or a blob not before the second round after its upload.
  int max_round_count = 1;
  // Replaces the servers' retention period for the deletions of this run. Set it only on an
  // operator's explicit request.
  std::optional<Duration> retention_override;
  // Waits for a retention period that ends within this time.
  Duration max_retention_wait = Duration::zero();
  // Waits for no retention period of a later round.
  uint64_t last_deleted_round = std::numeric_limits<uint64_t>::max();
};

class Collector {
 public:
  // `pool` and `host` must outlive the actor. `options.retention` applies only to a pool in which
  // no server has registered a retention period.
  Collector(PoolAccess& pool, CollectorHost& host, uint32_t member_shard_count,
            const CollectorOptions& options, const CollectorTuning& tuning = {});
  ~Collector();

  // Runs rounds and deletions in the background whenever no other background actor does.
  void Start();

  // Runs rounds at once, in competition with any other actor, then the deletions that are due.
  // Fails with kUnavailable while the collector is paused, and with kCorrupt while it is stopped.
  // Calls must not overlap, and must not follow Start.
  Task<Result<CollectorRunReport>> RunOnce(CollectorRunOptions options, TimePoint deadline);

 private:
  class Actor;

  std::unique_ptr<Actor> actor_;
};

}  // namespace deed
