// A collector actor. Any number may run at once, and each may be destroyed at any time.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <string>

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
  // The sweep runs at full speed until it has completed a pass that started in this round or later.
  uint64_t min_sweep_round = 0;
};

// See gc/erasure.h.
struct ErasureOptions {
  // If set, runs once the views and drops that the erasure would end all exist. Its error ends the
  // erasure before it has ended any.
  std::function<Task<Status>()> check_preconditions = nullptr;
  // If set, gets the number of chunks that the staged uploads of each server have kept throughout.
  std::function<void(const std::string& server_id, uint64_t chunk_count)> on_staged_chunks =
      nullptr;
  bool skips_sweep = false;
};

class Collector {
 public:
  // `pool` and `host` must outlive the actor. It applies the pool's retention period.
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
