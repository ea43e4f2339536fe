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

// Returns true if a majority has counted it.
bool CountNextRound(const std::vector<SimNode*>& nodes, const ClaimWitness& chain) {
  const auto count_round = [&](SimNode* node) {
    return std::ranges::count(chain.witness_addresses(), node->address()) > 0 &&
           node->core().components().claim_witness.ServeRound(chain.next_round()).code() ==
               pb::Reply::OK;
  };
  return 2 * std::ranges::count_if(nodes, count_round) > std::ssize(chain.witness_addresses());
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
    if (shard == nullptr || request.namespace_name() == id_shard.namespace_name() ||
        !shard->claim_lease().NeedsWitness(id.GetTimestampMs()) ||
        !shard->claim_lease().Covers(id.GetTimestampMs(),
                                     leader.own_log.GetSession()->writer().effective_position())) {
      continue;
    }
    return CountNextRound(nodes, leader.claim_witness) &&
           ExecuteWithoutClaim(*nodes.front(), submission, put.upload);
  }
  return false;
}

}  // namespace deed::sim
