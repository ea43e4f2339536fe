// The answers to a write that must not be executed, because its call may already have an answer
// (S80). They come from reads of the current objects.
#pragma once

#include <optional>
#include <vector>

#include "deed/transaction.h"
#include "gateway/pool_client.h"

namespace deed {

// Returns the refusal that the write would get now, or nullopt if its conditions hold.
Task<Result<std::optional<Outcome>>> FindFailedCondition(const PoolClient& client,
                                                         const std::vector<Mutation>& mutations);

// Returns a commit if the write would change no content or metadata, and has no condition on its
// target. Otherwise returns a transient error.
Task<Result<Outcome>> ConfirmEffect(const PoolClient& client,
                                    const std::vector<Mutation>& mutations);

}  // namespace deed
