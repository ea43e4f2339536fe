#include "routing/peer_service.h"

#include <algorithm>
#include <utility>

#include "attempt/store_controller.h"
#include "catalog/queries.h"
#include "format/envelope.h"
#include "format/unknown_fields.h"
#include "format/wire.h"
#include "peer/request_statistics.h"
#include "routing/writes/operation_validation.h"

namespace deed {
namespace {

// The reply shares the stored bytes, so any number of pending replies hold one copy of a manifest.
void AppendPartField(PartPointer part, Cord& reply_bytes) {
  const std::string_view bytes = part->bytes();
  reply_bytes.Append(EncodeFieldHeader(pb::Reply::kPartsFieldNumber, bytes.size()));
  reply_bytes.Append(absl::MakeCordFromExternal(ToAbslView(bytes), [owner = std::move(part)] {}));
}

}  // namespace

PeerService::PeerService(PoolAccess& pool, const NodeIdentity& identity, const PeerTuning& tuning,
                         const PlacementPolicy& placement,
                         const PendingOperations& pending_operations, PeerVerifier& verifier,
                         OwnLog& own_log, EpochTracker& epochs, PlacementService& placement_service,
                         Executor& executor, AdmissionController& admission,
                         RequestStatistics& statistics)
    : runtime_(pool.runtime),
      guard_(*pool.guard),
      store_controller_(*pool.controller),
      cpu_load_(*pool.cpu_load),
      identity_(identity),
      tuning_(tuning),
      placement_(placement),
      pending_operations_(pending_operations),
      verifier_(verifier),
      own_log_(own_log),
      epochs_(epochs),
      placement_service_(placement_service),
      executor_(executor),
      admission_(admission),
      statistics_(statistics) {}

Task<Cord> PeerService::ServePeer(Cord bytes) {
  const TimePoint arrival_time = runtime_.GetTime();
  RequiredProof proof;
  PartPointer resolved_part;
  std::optional<CreditClaim> claim;
  Cord reply_bytes(
      (co_await ServeDecoded(std::move(bytes), proof, resolved_part, claim)).SerializeAsString());
  if (resolved_part != nullptr) {
    AppendPartField(std::move(resolved_part), reply_bytes);
  }
  if (const Status status = proof.IsNeeded() ? co_await proof.Wait() : Status(); !status.ok()) {
    reply_bytes = MakeErrorReply(status).SerializeAsString();
  } else {
    pb::Reply addition;
    proof.AddAttemptId(addition);
    reply_bytes.Append(addition.SerializeAsString());
  }
  AppendLoadFields(claim, arrival_time, reply_bytes);
  co_return reply_bytes;
}

// Concatenated protobuf messages parse as their union.
void PeerService::AppendLoadFields(const std::optional<CreditClaim>& claim, TimePoint arrival_time,
                                   Cord& reply_bytes) const {
  pb::Reply reply;
  const SessionPointer session = own_log_.GetSession();
  // A successor would share the bucket's limit, so slow progress under it is no reason to take
  // over.
  const RequestLimiter& writes = store_controller_.writes();
  reply.set_is_stalled(session && (!writes.IsLimited() || writes.IsAtMinLimit()) &&
                       session->GetInactiveDuration() > tuning_.stall_threshold);
  reply.set_are_writes_limited(writes.IsLimited());
  if (session) {  // S97
    reply.mutable_own_position()->set_log_id(session->log().value);
    reply.mutable_own_position()->set_position(session->writer().effective_position());
  }
  if (claim) {
    *reply.mutable_grant() = executor_.GrantCredits(*claim);
  }
  reply.set_queue_delay_us(cpu_load_.queue_delay / 1us);
  reply.set_service_time_us((runtime_.GetTime() - arrival_time) / 1us);
  reply.set_zone(identity_.zone);
  reply.set_store_error(store_controller_.GetRepeatedError());
  reply_bytes.Append(reply.SerializeAsString());
}

Task<pb::Reply> PeerService::ServeDecoded(Cord bytes, RequiredProof& proof,
                                          PartPointer& resolved_part,
                                          std::optional<CreditClaim>& claim) {
  if (!guard_.status().ok()) {  // The caller's pool may be intact, so it should take over.
    co_return MakeErrorReply({StatusCode::kUnavailable, guard_.status().message()});
  }
  const Result<PeerRequest> request = DecodePeerRequest(bytes);
  if (!request.ok()) {
    co_return MakeErrorReply(request.status());
  }
  if (const Status status = CheckRequestIsKnown(request->message); !status.ok()) {
    co_return MakeErrorReply(status);
  }
  const std::string& name = request->message.namespace_name();
  if (name.empty() && (request->message.describe_node() ||
                       request->message.body_case() == pb::Request::BODY_NOT_SET)) {
    co_return request->message.describe_node() ? DescribeNode() : MakeReply(pb::Reply::OK);
  }
  if (name.empty() && request->message.describe_requests()) {
    pb::Reply reply = DescribeNode();
    reply.set_request_report(statistics_.CreateReport().SerializeAsString());
    co_return reply;
  }
  const pb::Process& caller = request->message.caller();
  if (const Status status = verifier_.CheckVersion(caller); !status.ok()) {
    co_return MakeErrorReply(status);
  }
  const TimePoint deadline = executor_.GetTryDeadline(request->message.timeout_ms());
  if (request->message.callee_process_id() != identity_.process_id ||
      (!verifier_.IsVerified(caller) &&
       !(co_await verifier_.VerifyProcess(caller, deadline)).ok())) {
    pb::Reply reply = MakeReply(pb::Reply::UNVERIFIED);  // S25
    *reply.mutable_callee() = verifier_.DescribeCallee();
    co_return reply;
  }
  if (const Status status =
          request->message.has_execute()
              ? ValidatePeerOperation(request->message.execute(), name, request->payload.size())
              : ValidateShardRequest(request->message.shard(), request->payload.size());
      !status.ok()) {
    co_return MakeErrorReply(status);
  }
  if (request->message.has_relay_to_address()) {
    co_return co_await placement_service_.peers.ServeRelay(*request, deadline);
  }
  const ShardId id(name);
  if (!request->message.follow().is_to_relay() &&
      (!request->message.has_execute() || own_log_.Find(id) == nullptr)) {
    if (auto reply = co_await placement_service_.Serve(request->message, deadline)) {
      co_return *std::move(reply);
    }
  }
  if (request->message.has_follow() || request->message.has_find_cut()) {
    co_return co_await follow_handler_(request->message, deadline);
  }
  if (const ShardLeaderPointer shard = own_log_.Find(id)) {
    shard->RecordPeerRequest(runtime_.GetTime());
    claim = GetCreditClaim(*request);
  }
  co_return co_await executor_.ServeUnproven(*request, deadline, proof, &resolved_part);
}

pb::Reply PeerService::DescribeNode() const {
  pb::Reply reply = MakeReply(pb::Reply::OK);
  *reply.mutable_callee() = verifier_.DescribeCallee();
  pb::NodeReport& report = *reply.mutable_report();
  report.set_epoch(epochs_.epoch());
  report.set_pending_operation_count(pending_operations_.size());
  report.set_is_leaving(placement_.is_leaving());
  report.set_is_degraded(!placement_.degradation().empty());
  report.set_degraded_reason(placement_.degradation());
  const auto add_limit = [&](const std::string& resource, uint64_t requests_per_second) {
    pb::NodeReport::Limit& limit = *report.add_limits();
    limit.set_resource(resource);
    limit.set_requests_per_second(requests_per_second);
  };
  if (const AdmissionStatus status = admission_.GetStatus(); !status.reason.empty()) {
    add_limit(status.reason, status.requests_per_second);
  }
  for (const StoreLimit& limit : store_controller_.DescribeLimits()) {
    add_limit("store_" + limit.kind, static_cast<uint64_t>(limit.requests_per_second));
  }
  for (const PlacementChange& change : placement_.changes()) {
    pb::NodeReport::Change& encoded = *report.add_changes();
    encoded.set_time_ms(change.time_ms);
    encoded.set_kind(change.kind);
    encoded.set_namespace_name(change.namespace_name);
    encoded.set_description(change.description);
    encoded.set_reason(change.reason);
  }
  if (const SessionPointer session = own_log_.GetSession()) {
    report.set_log_id(session->log().value);
    report.set_led_namespace_count(session->shards().size());
  }
  return reply;
}

}  // namespace deed
