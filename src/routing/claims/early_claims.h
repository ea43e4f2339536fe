// The leader's side of the claims that are granted before they are in effect (S109, S110, S139).
#pragma once

#include "leader/log_session.h"
#include "routing/claims/claim_witness.h"

namespace deed {

// Returns true if an earlier leader of `shard` may have granted the id of `operation` to another
// use. Without a receipt, the operation or its claim then needs a fence. An abort needs none.
bool MayHaveLostClaim(const ShardLeader& shard, const pb::Operation& operation);

// Returns true if `operation` or its claim, which has no receipt, needs WitnessClaim first.
bool NeedsWitness(const ShardLeader& shard, const pb::Operation& operation);

// Afterwards, MayHaveLostClaim also covers the claims that this process has granted before it was
// restored from a memory snapshot. Fails only at `deadline`.
Task<Status> WitnessClaim(ClaimWitness& witness, ShardLeaderPointer shard,
                          const pb::Operation& operation, TimePoint deadline);

// Precedes a release, so that the successor needs no fences.
Task<> CloseClaimLease(ClaimWitness& witness, ShardLeaderPointer shard, TimePoint deadline);

// Returns true if `reply` grants a claim in its home namespace, and may be sent without a proof.
// Renews the lease for later claims unless `witness` is slow, and so requires that `session` can
// append to `shard`.
bool TryGrantEarly(ClaimWitness& witness, LogSession& session, ShardLeader& shard,
                   const pb::Operation& operation, const pb::Reply& reply);

}  // namespace deed
