#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "deed/options.h"
#include "gc/collector_host.h"
#include "gc/collector_tuning.h"
#include "gc/condemnation.h"
#include "gc/index_root.h"
#include "gc/run_cache.h"
#include "gc/state_register.h"
#include "runtime/task_scope.h"

namespace deed {

// What the steps of one actor share. Apart from `state`, it holds only caches and estimates, so
// another actor can continue without it.
struct ActorContext {
  TimePoint GetTime() const { return pool.runtime.GetTime(); }

  // Returns the root named `name`, from memory if it was the last one used.
  Task<Result<IndexRootPointer>> LoadRoot(pb::CollectorObject name, TimePoint deadline);

  // Records why the round after `parent` cannot commit. Returns false if `parent` was replaced.
  Task<Result<bool>> RecordBlocker(pb::CollectorObject parent, std::string reason,
                                   TimePoint deadline);

  // Records an error that delays only some deletions.
  Task<Status> RecordError(Status error, TimePoint deadline);

  // Stops the collector until its index is rebuilt (S22). Returns `error`, or that of the store.
  Task<Status> Stop(Status error, TimePoint deadline);

  PoolAccess& pool;
  CollectorHost& host;
  const uint32_t member_shard_count;
  const CollectorOptions options;
  const CollectorTuning tuning;

  StateRegister state{pool};
  RunCache cache{pool, tuning.index.cache_bytes};
  pb::CollectorObject root_name = {};
  IndexRootPointer root = nullptr;
  // The slots of the seals of logs that are known to be retired. A repair may add seals, and then
  // rebuilds the index, so they hold for one `rebuild_count` of the state.
  RetiredLogs retired_logs = {};
  uint64_t retired_logs_rebuild_count = 0;
  std::map<std::string, TimePoint> probe_listing_times = {};
  // When the actor first saw the unfinished marker of each round named.
  std::map<Epoch, TimePoint> marker_times = {};
  // The time that writers usually need to answer an announcement.
  Duration cut_delay = std::min<Duration>(options.interval / 2, 10s);
  // The start of the newest round that this actor has folded.
  std::optional<TimePoint> fold_start_time = {};
  // The most segments that one log added in the last round.
  uint64_t max_log_growth = 0;
  Epoch min_sweep_round = 0;  // See CollectorRunOptions.
  // The next round enters them as garbage again.
  std::vector<IndexEntry> undeleted_objects = {};
  // The markers up to this round are deleted, apart from `undeleted_objects`. They are finished
  // once a committed root has those, so that the end of this process loses none.
  Epoch attempted_round = 0;
  TaskScope adoptions{pool.runtime};
};

}  // namespace deed
