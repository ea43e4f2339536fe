#pragma once

#include <optional>

#include "leader/log_session.h"
#include "replica/receipt_reader.h"
#include "replica/replica_loader.h"

namespace deed {

// Runs an OutcomeSearch against the state of a leader or of a loader.
class OutcomeFinder {
 public:
  OutcomeFinder(PoolAccess& pool, ReceiptReader& reader) : pool_(pool), reader_(reader) {}

  // These answer a request with `find_operation_id`.
  Task<pb::Reply> QueryLeader(SessionPointer session, const pb::Request& request,
                              TimePoint deadline);
  // Requires that `loader` has just been refreshed.
  Task<Result<pb::Reply>> QueryLoader(ReplicaLoader& loader, const pb::Request& request,
                                      TimePoint deadline);

  // OutcomeSearch::FindOutcome for an operation that is executed if it has no receipt. Lowers the
  // horizon if an earlier format left it in the future, and so requires that `session` can append
  // to `home`.
  std::optional<pb::Reply> FindBeforeExecution(LogSession& session, const ShardLeader& home,
                                               OutcomeSearch& search);

  // Reads the runs for which a search at a leader has asked.
  Task<Status> ReadMissingState(LogSession& session, ShardLeaderPointer home, OutcomeSearch& search,
                                TimePoint deadline);

 private:
  PoolAccess& pool_;
  ReceiptReader& reader_;
  const TimePoint start_time_ = pool_.runtime.GetTime();
};

}  // namespace deed
