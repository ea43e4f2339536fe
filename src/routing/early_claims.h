// The leader's side of the claims that are granted before they are in effect (S109, S110).
#pragma once

#include "leader/log_session.h"

namespace deed {

// Returns true if an earlier leader of `shard` may have granted the id of `operation` to another
// use. Without a receipt, the operation or its claim then needs a fence. An abort needs none.
bool MayHaveLostClaim(const ShardLeader& shard, const pb::Operation& operation);

// Returns true if `reply` grants a claim in its home namespace, and may be sent without a proof.
// Renews the lease for later claims, and so requires that `session` can append to `shard`.
bool TryGrantEarly(LogSession& session, ShardLeader& shard, const pb::Operation& operation,
                   const pb::Reply& reply);

}  // namespace deed
