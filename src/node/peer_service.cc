#include "node/peer_service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "catalog/queries.h"
#include "format/wire.h"
#include "node/inline_limit.h"
#include "node/operation_validation.h"

namespace deed {
namespace {

// The reply shares the stored bytes, so any number of pending replies hold one copy of a manifest.
void AppendPartField(PartPointer part, Cord& reply_bytes) {
  const std::string_view bytes = part->bytes();
  reply_bytes.Append(EncodeFieldHeader(pb::Reply::kPartsFieldNumber, bytes.size()));
  reply_bytes.Append(absl::MakeCordFromExternal(ToAbslView(bytes), [owner = std::move(part)] {}));
}

}  // namespace

PeerService::PeerService(NodeContext& context, OwnLog& own_log, EpochTracker& epochs,
                         LeaderDirectory& directory, Executor& executor)
    : context_(context),
      own_log_(own_log),
      epochs_(epochs),
      directory_(directory),
      executor_(executor) {}

Task<Cord> PeerService::ServePeer(Cord bytes) {
  ++request_count_;
  const absl::Cleanup on_end = [this] { --request_count_; };
  RequiredProof proof;
  PartPointer resolved_part;
  Cord reply_bytes(
      (co_await ServeDecoded(std::move(bytes), proof, resolved_part)).SerializeAsString());
  if (resolved_part != nullptr) {
    AppendPartField(std::move(resolved_part), reply_bytes);
  }
  if (const Status status = proof.IsNeeded() ? co_await proof.Wait() : Status(); !status.ok()) {
    reply_bytes = MakeErrorReply(status).SerializeAsString();
  }
  AppendLoadFields(reply_bytes);
  co_return reply_bytes;
}

// Concatenated protobuf messages parse as their union.
void PeerService::AppendLoadFields(Cord& reply_bytes) const {
  pb::Reply reply;
  const LeaderPointer leader = own_log_.GetLeader();
  reply.set_is_stalled(leader && leader->GetStallDuration() > context_.tuning.stall_threshold);
  if (const auto limit =
          GetInlineLimit(context_.tuning, leader ? leader->writer().unproven_bytes() : 0)) {
    reply.set_inline_limit_bytes(*limit);
  }
  reply.set_asks_for_batches(request_count_ > context_.tuning.batching_request_count);
  reply_bytes.Append(reply.SerializeAsString());
}

Task<pb::Reply> PeerService::ServeDecoded(Cord bytes, RequiredProof& proof,
                                          PartPointer& resolved_part) {
  const Result<PeerRequest> request = DecodePeerRequest(bytes);
  if (!request.ok()) {
    co_return MakeErrorReply(request.status());
  }
  const std::string& name = request->message.namespace_name();
  if (name.empty()) {
    co_return request->message.describe_node() ? DescribeNode() : MakeReply(pb::Reply::OK);
  }
  if (request->message.has_execute()) {
    const Status status =
        ValidatePeerOperation(request->message.execute(), name, request->payload.size());
    if (!status.ok()) {
      co_return MakeErrorReply(status);
    }
  }
  const uint64_t timeout_ms =
      std::min<uint64_t>(request->message.timeout_ms(), kMaxTryDuration / 1ms);
  const TimePoint deadline = context_.runtime.GetTime() + std::chrono::milliseconds(timeout_ms);
  if (request->message.adopt() && context_.is_leaving) {
    co_return MakeReply(pb::Reply::NOT_LEADER);
  }
  if (request->message.await_takeover()) {
    co_await directory_.WaitForSearch(name, deadline);
  } else if (own_log_.Find(name) == nullptr) {
    const auto goal = request->message.adopts_by_rank() ? LeaderDirectory::Goal::kHigherRank
                                                        : LeaderDirectory::Goal::kSuccessor;
    const Status status =
        co_await (request->message.adopt() ? directory_.Establish(name, goal, deadline)
                                           : directory_.AdoptIfBoundHere(name, deadline));
    if (!status.ok()) {
      co_return MakeErrorReply(status);
    }
  }
  if (const LedNamespacePointer led = own_log_.Find(name)) {
    led->last_peer_request_time = context_.runtime.GetTime();
    if (request->message.has_resolve()) {
      const LeaderPointer leader = own_log_.GetLeader();
      co_return co_await leader->Query(led, request->message, deadline, &resolved_part);
    }
    if (IsPayloadRejected(request->payload.size())) {
      context_.runtime.Count<"node.payloads_rejected">();
      co_return MakeErrorReply(MakeError(StatusCode::kOverloaded, "the leader has a backlog"));
    }
  }
  co_return co_await executor_.ServeUnproven(*request, deadline, proof);
}

// Keeps the second half of the log's capacity for the requests that obey the inline limit.
bool PeerService::IsPayloadRejected(size_t payload_bytes) const {
  const size_t unproven_bytes = own_log_.GetLeader()->writer().unproven_bytes();
  return unproven_bytes > context_.tuning.log.max_unproven_bytes / 2 &&
         payload_bytes > GetInlineLimit(context_.tuning, unproven_bytes).value_or(payload_bytes);
}

pb::Reply PeerService::DescribeNode() const {
  pb::Reply reply = MakeReply(pb::Reply::OK);
  pb::NodeReport& report = *reply.mutable_report();
  report.set_epoch(epochs_.epoch());
  report.set_pending_operation_count(context_.pending_start_times.size());
  report.set_is_leaving(context_.is_leaving);
  if (const LeaderPointer leader = own_log_.GetLeader()) {
    report.set_log_id(leader->log().value);
    report.set_led_namespace_count(leader->namespaces().size());
  }
  return reply;
}

}  // namespace deed
