#include "routing/writes/operation_sender.h"

#include <algorithm>
#include <utility>

#include "attempt/store_controller.h"
#include "catalog/queries.h"
#include "format/shard_name.h"
#include "routing/outcomes/outcome_fanout.h"
#include "sharding/shard_caller.h"

namespace deed {
namespace {

// Only the adoption of an unloaded shard waits: a takeover, a new shard and the search for a
// remote leader add no state to the fleet's memory.
Task<Status> WaitForSpaceIfUnloaded(Runtime& runtime, WokenShards& woken_shards,
                                    BindingCache& bindings, ShardId shard, TimePoint deadline) {
  if ((co_await woken_shards.WaitForSpace(runtime.GetTime())).ok()) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding, co_await bindings.Read(shard, deadline));
  if (!IsUnloaded(binding.value)) {
    co_return Status();
  }
  co_return co_await woken_shards.WaitForSpace(deadline);
}

}  // namespace

OperationSender::OperationSender(PoolAccess& pool, OwnLog& own_log, EpochTracker& epochs,
                                 HoldTable& holds, PeerClient& peers, LeaderDirectory& directory,
                                 Executor& executor, ReferenceSource& references,
                                 AdmissionController& admission, Router& router,
                                 ShardMapCache& maps, WokenShards& woken_shards)
    : runtime_(pool.runtime),
      controller_(*pool.controller),
      own_log_(own_log),
      epochs_(epochs),
      holds_(holds),
      peers_(peers),
      directory_(directory),
      executor_(executor),
      admission_(admission),
      router_(router),
      maps_(maps),
      woken_shards_(woken_shards),
      packs_(pool, references) {}

Task<Result<pb::Reply>> OperationSender::SendOnce(Submission& submission, TimePoint deadline) {
  const TimePoint start_time = runtime_.GetTime();
  Result<pb::Reply> reply = co_await CallLeader(submission, deadline);
  if (!reply.ok() && runtime_.GetTime() >= deadline && deadline > start_time) {
    backlog_end_time_ = runtime_.GetTime() + controller_.tuning().backlog_lifetime;
  }
  if (reply.ok() && reply->has_shard()) {
    const std::string name(GetNamespaceOfShard(submission.request.message.namespace_name()));
    maps_.Update(name, reply->shard().map());
    admission_.ResumeClients(name);
  }
  Status error = reply.ok() ? GetReplyError(*reply) : reply.status();
  if (error.ok()) {
    switch (reply->code()) {
      case pb::Reply::WRONG_SHARD:
        runtime_.Count<"shard.redirections">();
        co_return reply;
      case pb::Reply::OK:
      case pb::Reply::BELOW_HORIZON:
        ReleasePayload(submission);
        co_return reply;
      case pb::Reply::NEEDS_PACK:
        DEED_CO_RETURN_IF_ERROR(co_await ShrinkRequest(submission, deadline));
        break;
      case pb::Reply::STALE_PIN:
        runtime_.Count<"node.stale_pins">();
        epochs_.Observe(reply->min_epoch());
        break;
      default:
        break;
    }
    error = MakeError(StatusCode::kUnavailable, "the leader answered {}",
                      pb::Reply::Code_Name(reply->code()));
  }
  runtime_.Count<"node.resubmissions">();
  co_return error;
}

Task<Result<pb::Reply>> OperationSender::SendAbort(pb::Request request, TimePoint deadline) {
  Submission submission;
  submission.request.message = std::move(request);
  const auto run_try = [&] { return SendOnce(submission, deadline); };
  Result<pb::Reply> reply = co_await router_.RepeatUntilAnswered(
      std::ref(run_try), Backoff(runtime_, 1ms, 250ms), deadline);
  co_return reply.ok() ? std::move(reply)
                       : AddStoreError(reply.status(), submission.leader_store_error);
}

Task<Result<pb::Reply>> OperationSender::AbortInAllHomes(const std::string& namespace_name,
                                                         const pb::Operation& operation,
                                                         std::optional<std::string> first_name,
                                                         TimePoint deadline) {
  const auto abort = [this, &operation, deadline](std::string shard_name, uint32_t generation) {
    pb::Request request;
    request.set_namespace_name(std::move(shard_name));
    request.set_generation(generation);
    request.mutable_execute()->set_operation_id(operation.operation_id());
    if (operation.has_min_try_time_ms()) {
      request.mutable_execute()->set_min_try_time_ms(operation.min_try_time_ms());
    }
    return SendAbort(std::move(request), deadline);
  };
  return AskPossibleHomes(runtime_, maps_, namespace_name,
                          {operation.operation_id(), std::move(first_name)}, abort, deadline);
}

// Without a recent timeout, an old operation shows only a slow caller or a wrong clock. A store
// that limits requests needs more operations in each segment, not further packs.
bool OperationSender::IsOverdue(const pb::Operation& operation) const {
  const OperationId id{CopyBytes<16>(operation.operation_id())};
  const uint64_t now_ms = runtime_.GetWallTimeMs();
  const Duration age = (now_ms - std::min(now_ms, id.GetTimestampMs())) * 1ms;
  return runtime_.GetTime() < backlog_end_time_ && age >= controller_.tuning().min_late_duration &&
         !controller_.writes().IsLimited();
}

Task<Result<pb::Reply>> OperationSender::CallLeader(Submission& submission, TimePoint deadline) {
  if (!submission.holds.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await PinReferences(submission, deadline));
  }
  const ShardId home(submission.request.message.namespace_name());
  std::optional<Route> route;  // Unset if this node leads.
  for (bool may_pack = !submission.request.payload.empty();;) {
    const bool is_local = own_log_.Find(home) != nullptr;
    route = is_local ? std::nullopt : directory_.FindRoute(home);
    if (!is_local && !route) {
      const TracedStageTimer<"operation.find_leader"> timer(runtime_, submission.trace);
      DEED_CO_RETURN_IF_ERROR(co_await WaitForSpaceIfUnloaded(
          runtime_, woken_shards_, directory_.bindings(), home, deadline));
      DEED_CO_RETURN_IF_ERROR(co_await WaitForShardSpace(own_log_, directory_, home, deadline));
      DEED_CO_RETURN_IF_ERROR(
          co_await directory_.Establish(home, LeaderDirectory::Goal::kAnyLeader, deadline));
      woken_shards_.RecordAdoption(own_log_.Find(home));
      continue;
    }
    const std::optional<PackQueue> queue =
        std::exchange(may_pack, false) ? PlanPayload(submission, route) : std::nullopt;
    if (!queue) {
      break;
    }
    // The leader may change meanwhile. After a failure, the payload travels inline.
    const Status status = co_await PackPayload(
        submission,
        packs_.StorePayload(*queue, *submission.payload_key, submission.request.payload, deadline));
    if (status.ok()) {
      DEED_CO_RETURN_IF_ERROR(co_await PinReferences(submission, deadline));
    } else if (runtime_.GetTime() >= deadline) {
      co_return status;
    }
  }
  ++submission.try_count;
  if (!route) {
    const TracedStageTimer<"operation.execute"> timer(runtime_, submission.trace);
    const auto serve = [&]() -> Task<Result<pb::Reply>> {
      co_return co_await executor_.Serve(submission.request, deadline);
    };
    co_return co_await router_.ServeLocally(submission.request, std::ref(serve), deadline);
  }
  runtime_.Count<"node.operations_forwarded">();
  const TracedStageTimer<"operation.forward"> timer(runtime_, submission.trace);
  Result<pb::Reply> reply = co_await router_.Forward(*route, submission.request, deadline);
  if (!reply.ok() || reply->code() != pb::Reply::OK) {
    submission.leader_store_error = peers_.GetStoreError(route->address);
  }
  if (reply.ok() && submission.trace != nullptr) {
    submission.trace->AddStage("operation.execute",
                               std::chrono::microseconds(reply->service_time_us()));
  }
  co_return reply;
}

// Returns nullopt if the payload travels inline. Otherwise `submission.payload_key` is set.
std::optional<PackQueue> OperationSender::PlanPayload(Submission& submission,
                                                      const std::optional<Route>& route) {
  const pb::Operation& operation = submission.request.message.execute();
  const Cord& payload = submission.request.payload;
  const LeaderPath path = router_.GetLeaderPath(route, submission.request);
  // In a log, an overdue payload would delay all later records.
  const std::optional<PackQueue> queue =
      IsOverdue(operation) ? PackQueue::kBackground
                           : SelectPackQueue(controller_.tuning(), operation,
                                             {payload.size(), submission.is_background}, path);
  submission.request.message.set_bypasses_leader(
      queue == PackQueue::kForeground && !path.is_local &&
      (path.state == LinkState::kCongested || path.exceeds_inline_limit));
  if (!queue && !packs_.HasOperation(operation.operation_id())) {
    return std::nullopt;
  }
  submission.payload_key = PackWriter::PayloadKey::Create(operation, payload);
  if (packs_.HasPayload(*submission.payload_key)) {
    return PackQueue::kForeground;  // An earlier try has queued it already.
  }
  // A node without a log learns only from its leaders that a pack would take a write from them.
  if (queue && (!packs_.CanAcceptPayload(payload.size()) ||
                (route && peers_.AreWritesLimited(route->address)))) {
    runtime_.Count<"node.payloads_kept_inline">();
    return std::nullopt;
  }
  return queue;
}

void OperationSender::ReleasePayload(const Submission& submission) {
  if (submission.payload_key) {
    packs_.ReleasePayload(*submission.payload_key);
  }
}

// Replaces the payload by its location in the pack of `upload`. Changes nothing if that fails.
Task<Status> OperationSender::PackPayload(Submission& submission,
                                          Task<Result<PackWriter::Location>> upload) {
  const TracedStageTimer<"operation.pack"> timer(runtime_, submission.trace);
  Cord& payload = submission.request.payload;
  DEED_CO_ASSIGN_OR_RETURN(const PackWriter::Location location, co_await upload);
  runtime_.Count<"node.payloads_packed">();
  auto& mutations = *submission.request.message.mutable_execute()->mutable_mutations();
  submission.packed.emplace(location.pack, std::exchange(payload, {}), mutations);
  for (pb::Mutation& mutation : mutations) {
    for (int index = 0; index < mutation.content().spans_size(); ++index) {
      if (pb::Span& span = *mutation.mutable_content()->mutable_spans(index);
          span.object_id().empty()) {
        span.set_object_id(location.pack->id.encoded());
        span.set_offset(location.offset + span.offset());
        span.set_object_size(location.pack_size);
      }
    }
  }
  submission.holds.push_back(location.pack->hold.get());
  co_return Status();
}

// The leader's store limits the size of a body. A rejected pack, unlike a segment, blocks nothing.
Task<Status> OperationSender::ShrinkRequest(Submission& submission, TimePoint deadline) {
  Status status(
      StatusCode::kMisconfigured,
      "the leader's store limits the size of a body, and the operation's manifests exceed it");
  if (!submission.request.payload.empty()) {
    status = co_await PackPayload(submission,
                                  packs_.StorePayloadAlone(submission.request.payload, deadline));
    if (GetStoreErrorKind(status) != StoreErrorKind::kBodyTooLarge) {
      co_return status;
    }
  }
  if (!submission.content_error.ok()) {
    co_return status;
  }
  submission.content_error = status;
  DiscardContent(submission);
  co_return Status();
}

// S13: an earlier copy may have committed, so only the home can refuse the operation.
void OperationSender::DiscardContent(Submission& submission) {
  pb::Operation& operation = *submission.request.message.mutable_execute();
  for (pb::Mutation& mutation : *operation.mutable_mutations()) {
    mutation.clear_content();
  }
  operation.clear_pin();
  submission.request.payload.Clear();
  submission.holds.clear();
}

Task<Status> OperationSender::PinReferences(Submission& submission, TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR((co_await own_log_.WaitForSession(deadline)).status());
  pb::Operation& operation = *submission.request.message.mutable_execute();
  const Epoch pin = epochs_.epoch();
  const Status status = co_await holds_.Renew(submission.holds, pin, deadline);
  if (status.ok()) {
    operation.set_pin(pin);
  }
  if (status.code() != StatusCode::kNotFound) {
    co_return status;
  }
  if (submission.packed) {
    // The lost hold may be the pack's, whose bytes are still here.
    submission.request.payload = std::move(submission.packed->payload);
    *operation.mutable_mutations() = std::move(submission.packed->mutations);
    operation.clear_pin();
    submission.holds.pop_back();
    submission.packed.reset();
    ReleasePayload(submission);
    co_return Status(StatusCode::kUnavailable, status.message());
  }
  DiscardContent(submission);
  co_return Status();
}

}  // namespace deed
