#pragma once

#include <optional>

#include "leader/required_proof.h"
#include "replica/receipt_reader.h"
#include "replica/replica_loader.h"
#include "sharding/intent_resolver.h"

namespace deed {

// Runs an OutcomeSearch against the state of a leader or of a loader.
class OutcomeFinder {
 public:
  OutcomeFinder(PoolAccess& pool, ReceiptReader& reader, IntentResolver& resolver)
      : pool_(pool), reader_(reader), resolver_(resolver) {}

  // RequiredProof::ForOutcome, which also waits until all shards have applied the operation (S47).
  RequiredProof CreateProof(const SessionPointer& session, const ShardLeaderPointer& home,
                            const pb::Reply& reply, TimePoint deadline);

  // These answer a request with `find_operation_id`.
  Task<pb::Reply> QueryLeader(SessionPointer session, const pb::Request& request,
                              TimePoint deadline);
  // Requires that `loader` has just been refreshed. The caller must check `decided_shards`.
  Task<Result<pb::Reply>> QueryLoader(ReplicaLoader& loader, CatalogReader& catalog_reader,
                                      const pb::Request& request, TimePoint deadline);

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
  IntentResolver& resolver_;
  const TimePoint start_time_ = pool_.runtime.GetTime();
};

}  // namespace deed
