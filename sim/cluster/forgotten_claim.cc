#include "sim/cluster/forgotten_claim.h"

#include <algorithm>

#include "data/staged_upload.h"
#include "format/shard_name.h"
#include "node/node_components.h"

namespace deed::sim {
namespace {

bool ExecuteWithoutClaim(SimNode& node, Submission& submission, const Upload& upload) {
  const StagedContent& staged = **node.Run(upload->WaitForContent(kNoDeadline));
  *submission.request.message.mutable_execute()->mutable_mutations(0)->mutable_content() =
      staged.content;
  submission.request.payload = staged.inline_bytes;
  const Result<pb::Reply> reply = node.Run(
      node.core().components().sender.SendOnce(submission, node.runtime().GetTime() + 10s));
  return reply.ok() && reply->receipt().has_slot() &&
         reply->receipt().refusal() == pb::Receipt::NONE;
}

}  // namespace

bool CommitWithForgottenClaim(const std::vector<SimNode*>& nodes, const Put& put,
                              const OperationId& id) {
  Submission submission;
  pb::Request& request = submission.request.message;
  pb::Operation& operation = *request.mutable_execute() = EncodeTransaction({put})->operation;
  operation.set_operation_id(std::string(ViewBytes(id.bytes)));
  const pb::ShardMap map = nodes.front()->core().components().shard_maps.Get(put.namespace_name);
  const ShardId id_shard(
      GetShardName(put.namespace_name, GetShardOfId(map, operation.operation_id())));
  request.set_namespace_name(
      GetShardName(put.namespace_name, GetHomeShard(map, put.namespace_name, operation)));
  request.set_generation(GetCurrentGeneration(map));
  for (SimNode* node : nodes) {
    NodeComponents& leader = node->core().components();
    const ShardLeaderPointer shard = leader.own_log.Find(id_shard);
    const auto witness =
        std::ranges::find(nodes, leader.claim_witness.witness_address(), &SimNode::address);
    if (shard == nullptr || witness == nodes.end() ||
        request.namespace_name() == id_shard.namespace_name() ||
        !shard->claim_lease().NeedsWitness(id.GetTimestampMs()) ||
        !shard->claim_lease().Covers(id.GetTimestampMs(),
                                     leader.own_log.GetSession()->writer().effective_position())) {
      continue;
    }
    const pb::Reply round =
        (*witness)->core().components().claim_witness.ServeRound(leader.claim_witness.next_round());
    return round.code() == pb::Reply::OK &&
           ExecuteWithoutClaim(*nodes.front(), submission, put.upload);
  }
  return false;
}

}  // namespace deed::sim
