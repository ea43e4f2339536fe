#include "routing/claims/claim_lease.h"

#include "catalog/internal_parts.h"
#include "catalog/shard_map.h"

namespace deed {

bool MayHaveLostClaim(const ShardLeader& shard, const pb::Operation& operation) {
  const OperationId id{CopyBytes<16>(operation.operation_id())};
  const pb::ShardMap& map = shard.control().map();
  if (operation.mutation_digest() == 0 || id.IsAligned() ||
      !HasSeveralHomes(map, operation.operation_id()) ||
      GetShardOfId(map, operation.operation_id()) != shard.control().number()) {
    return false;
  }
  pb::ClaimLease lease;
  if (const PartPointer part = shard.state().FindPart(kClaimLeasePartName)) {
    ParseControlPart(*part, lease);
  }
  return id.GetTimestampMs() < lease.end_time_ms();
}

}  // namespace deed
