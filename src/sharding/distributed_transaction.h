#pragma once

#include "sharding/commit_try.h"
#include "sharding/transaction_plan.h"

namespace deed {

// One try of an operation whose names are not all led by the leader of its home shard (S40).
class DistributedTransaction {
 public:
  DistributedTransaction(const CommitTry::Dependencies& dependencies, SessionPointer session,
                         ShardLeaderPointer home)
      : dependencies_(dependencies), try_(dependencies, std::move(session), std::move(home)) {}

  // Locks `namespace_names`, plans the operation of `request`, and prepares all shares. `input` has
  // the parts that are copied from other namespaces, which were read under `copy_pin`.
  Task<Status> Prepare(const PeerRequest& request, const std::set<std::string>& namespace_names,
                       PlannerInput input, std::optional<Epoch> copy_pin, TimePoint deadline);

  // Returns the record with the decision and the receipt. See CommitTry::Decide.
  Record Decide();

  const CommitTry& commit_try() const { return try_; }

 private:
  // Locks, plans and prepares the shares. No lock is deferred once a shard has refused one.
  Task<Status> RunRounds(const PeerRequest& request, const std::set<std::string>& namespace_names,
                         PlannerInput input, std::optional<Epoch> copy_pin, TimePoint deadline);
  // Returns the maps of the locked namespaces.
  Task<Result<NamespaceMaps>> LockNamespaces(const pb::Operation& operation,
                                             std::set<std::string> names, TimePoint deadline);
  Task<Status> PlanOperation(const pb::Operation& operation, PlannerInput input,
                             const NamespaceMaps& maps);

  const CommitTry::Dependencies& dependencies_;
  CommitTry try_;
  pb::Receipt receipt_;
};

}  // namespace deed
