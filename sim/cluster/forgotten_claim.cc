#include "sim/cluster/forgotten_claim.h"

#include <algorithm>

#include "catalog/internal_parts.h"
#include "data/staged_upload.h"
#include "format/shard_name.h"
#include "node/node_components.h"

namespace deed::sim {
namespace {

Change CreateLeaseChange(const ShardLeader& shard, uint64_t end_time_ms) {
  Change change = shard.CreateChange();
  change.header.set_is_relocation(true);
  pb::ClaimLease lease;
  if (PartPointer previous = shard.state().FindPart(kClaimLeasePartName)) {
    ParseControlPart(*previous, lease);
    change.removed.push_back(std::move(previous));
  }
  lease.set_end_time_ms(std::max(lease.end_time_ms(), end_time_ms));
  change.added.push_back(CreateControlPart(kClaimLeasePartName, lease));
  return change;
}

}  // namespace

std::optional<pb::ShardMap> StoreClaimLease(const std::vector<SimNode*>& nodes,
                                            const std::string& namespace_name,
                                            const OperationId& id) {
  for (SimNode* node : nodes) {
    NodeComponents& leader = node->core().components();
    const pb::ShardMap map = leader.shard_maps.Get(namespace_name);
    const ShardLeaderPointer shard = leader.own_log.Find(
        ShardId(GetShardName(namespace_name, GetShardOfId(map, ViewBytes(id.bytes)))));
    const SessionPointer session = leader.own_log.GetSession();
    if (shard != nullptr && HasSeveralHomes(map, ViewBytes(id.bytes)) &&
        session->CanAppend(shard->id())) {
      const uint64_t position =
          session->Append({.changes = {CreateLeaseChange(*shard, id.GetTimestampMs() + 1)}});
      const Status status =
          node->Run(session->writer().WaitUntilEffective(position, node->runtime().GetTime() + 1s));
      return status.ok() ? std::optional(map) : std::nullopt;
    }
  }
  return std::nullopt;
}

Task<bool> CommitWithoutClaim(SimNode& node, pb::ShardMap map, Put put, OperationId id) {
  const StagedContent& staged = **co_await put.upload->WaitForContent(kNoDeadline);
  Submission submission;
  pb::Request& request = submission.request.message;
  pb::Operation& operation = *request.mutable_execute() = EncodeTransaction({put})->operation;
  operation.set_operation_id(std::string(ViewBytes(id.bytes)));
  *operation.mutable_mutations(0)->mutable_content() = staged.content;
  submission.request.payload = staged.inline_bytes;
  request.set_namespace_name(
      GetShardName(put.namespace_name, GetHomeShard(map, put.namespace_name, operation)));
  request.set_generation(GetCurrentGeneration(map));
  const Result<pb::Reply> reply =
      co_await node.core().components().sender.SendOnce(submission, node.runtime().GetTime() + 10s);
  co_return reply.ok() && reply->receipt().has_slot() &&
      reply->receipt().refusal() == pb::Receipt::NONE &&
      reply->receipt().mutation_digest() == operation.mutation_digest();
}

}  // namespace deed::sim
