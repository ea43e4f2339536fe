#include "routing/claims/early_claims.h"

#include "catalog/shard_map.h"

namespace deed {
namespace {

// Aligned ids rarely need a claim, and in return never need a fence.
bool IsLeasedId(const ShardControl& control, const OperationId& id) {
  return !id.IsAligned() && HasSeveralHomes(control.map(), ViewBytes(id.bytes)) &&
         GetShardOfId(control.map(), ViewBytes(id.bytes)) == control.number();
}

// A claim outside the home namespace must survive, because a wait or an abort follows it.
bool IsGrantedHomeClaim(const pb::Operation& operation, const pb::Reply& reply) {
  return operation.mutations().empty() && operation.mutation_digest() != 0 &&
         !operation.has_claim() && reply.receipt().refusal() == pb::Receipt::ABORTED &&
         reply.receipt().mutation_digest() == operation.mutation_digest();
}

}  // namespace

bool MayHaveLostClaim(const ShardLeader& shard, const pb::Operation& operation) {
  const OperationId id{CopyBytes<16>(operation.operation_id())};
  return operation.mutation_digest() != 0 &&
         shard.claim_lease().MayHaveLostClaim(id.GetTimestampMs()) &&
         IsLeasedId(shard.control(), id);
}

bool NeedsWitness(const ShardLeader& shard, const pb::Operation& operation) {
  const OperationId id{CopyBytes<16>(operation.operation_id())};
  return operation.mutation_digest() != 0 &&
         shard.claim_lease().NeedsWitness(id.GetTimestampMs()) && IsLeasedId(shard.control(), id);
}

Task<Status> WitnessClaim(ClaimWitness& witness, ShardLeaderPointer shard,
                          const pb::Operation& operation, TimePoint deadline) {
  const OperationId id{CopyBytes<16>(operation.operation_id())};
  ClaimLease& lease = shard->claim_lease();
  lease.Reserve(id, operation.mutation_digest());
  DEED_CO_RETURN_IF_ERROR(co_await witness.RunRound(deadline));
  lease.SetChain(witness.GetChainId());
  lease.CheckReservation(id, operation.mutation_digest());
  co_return Status();
}

Task<> CloseClaimLease(ClaimWitness& witness, ShardLeaderPointer shard, TimePoint deadline) {
  ClaimLease& lease = shard->claim_lease();
  if (lease.Close() && (co_await witness.RunRound(deadline)).ok()) {
    lease.SetChain(witness.GetChainId());
    lease.ConfirmClosure();
  }
}

bool TryGrantEarly(ClaimWitness& witness, LogSession& session, ShardLeader& shard,
                   const pb::Operation& operation, const pb::Reply& reply) {
  const OperationId id{CopyBytes<16>(operation.operation_id())};
  ClaimLease& lease = shard.claim_lease();
  lease.EraseReservation(id);
  if (!IsGrantedHomeClaim(operation, reply) || !IsLeasedId(shard.control(), id)) {
    return false;
  }
  witness.MaintainChain();
  lease.SetChain(witness.GetChainId());
  const uint64_t effective_position = session.writer().effective_position();
  if (const std::optional<uint64_t> end_time_ms =
          lease.RecordClaim(session.retention().CreateTimestampMs(), effective_position);
      end_time_ms && !witness.IsSlow()) {
    Change renewal = ClaimLease::CreateChange(shard.state(), shard.CreateChange(), *end_time_ms);
    lease.RecordRenewal(*end_time_ms, session.Append({.changes = {std::move(renewal)}}));
  }
  return lease.Covers(id.GetTimestampMs(), effective_position);
}

}  // namespace deed
