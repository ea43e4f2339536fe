#pragma once

#include "attempt/pool_access.h"
#include "leader/leader_tuning.h"
#include "log/log_writer.h"
#include "pool/node_identity.h"
#include "runtime/task_scope.h"

namespace deed {

// Follows the pool's zonal configuration, and decides where this node's logs store their slots.
// A transient node always uses the standard bucket, since it writes too little to gain.
class LogSelector {
 public:
  LogSelector(PoolAccess& pool, const NodeIdentity& identity, const LeaderTuning& tuning);

  // Returns the id of the next log. It is a standard log unless two zonal buckets answer.
  Task<LogId> SelectLog();

  // Follows the registration of `log`. Fails if its set is no longer active, since ReadZonalStatus
  // may then have missed the log, and permitted the deletion of its buckets (S76).
  Task<Status> ConfirmSelection(LogId log);

  // Returns once the configuration asks for another kind of log, and that of `writer` can be
  // replaced. An idle log reads nothing in a pool that has never had zonal logs.
  Task<> WaitUntilOutdated(const LogWriter& writer);

 private:
  Task<> ApplyCleanups();

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const bool is_enabled_;
  const Duration poll_interval_;
  bool has_read_config_ = false;
  uint64_t poll_count_ = 0;
  TaskScope cleanups_{runtime_};
};

}  // namespace deed
