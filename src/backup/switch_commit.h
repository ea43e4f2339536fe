// Commits the transactions of a switch whatever the shards and the memory of the destination's
// leaders, since a refusal would leave an enabled update divided.
#pragma once

#include <string>
#include <vector>

#include "backup/destination.h"

namespace deed {

// The detail of the error for a switch without a snapshot that needs too much memory. It has had no
// effect.
struct OversizedSwitch {};

// Commits `mutations` in their order, in several transactions if one needs too much memory.
Task<Status> CommitInSteps(const Destination& destination, std::vector<Mutation> mutations);

// Has the effect of a snapshot, in several transactions if one needs too much memory.
Task<Status> CopyNamespace(const Destination& destination, Snapshot snapshot);

// Builds the result of `mutations`, which change only `namespace_name`, in another namespace, and
// returns a switch that swaps it in.
Task<Result<std::vector<Mutation>>> AssembleSwitch(const Destination& destination,
                                                   std::string namespace_name,
                                                   std::vector<Mutation> mutations);

// Commits `mutations` as `operation_id`, and returns true. If their snapshot or drop needs too much
// memory, or a split table gets another delimiter, it commits others with that effect, and returns
// false. An interruption can then leave a table with `max_shards` 1, or an internal namespace
// incomplete, so such a switch must be stored and enabled.
Task<Result<bool>> CommitSwitchMutations(const Destination& destination,
                                         std::vector<Mutation> mutations, OperationId operation_id);

}  // namespace deed
