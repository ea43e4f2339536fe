#include "routing/router.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/name_hash.h"
#include "base/names.h"
#include "catalog/queries.h"
#include "format/shard_name.h"
#include "runtime/caller.h"

namespace deed {
namespace {

constexpr size_t kCachedFenceCount = 1024;
constexpr int kMaxCachedPositionCount = 4;

Task<Status> AdmitSend(const PeerRequest& request) {
  return request.caller->AdmitSend(
      {std::string(GetNamespaceOfShard(request.message.namespace_name())),
       {CopyBytes<16>(request.message.execute().operation_id())}});
}

FlowKey GetFlow(const PeerRequest& request) {
  std::optional<FlowKey> key = ClassifyRequest(request.message);
  DEED_CHECK(key.has_value());
  return *std::move(key);  // NOLINT(bugprone-unchecked-optional-access)
}

pb::Reply MakeBacklogReply(const FlowKey& key) {
  return MakeErrorReply(MakeError(StatusCode::kOverloaded,
                                  "the leader of namespace {} has a backlog",
                                  QuoteText(key.namespace_name)));
}

}  // namespace

Task<Result<pb::Reply>> Router::RepeatUntilAnswered(Try run_try, Backoff backoff,
                                                    TimePoint deadline) {
  while (true) {
    Result<pb::Reply> reply = co_await run_try();
    Status error = reply.ok() ? GetReplyError(*reply) : reply.status();
    if (error.ok()) {
      co_return reply;
    }
    if (!IsTransient(error.code()) || !co_await backoff.Wait(deadline)) {
      co_return error;
    }
  }
}

Task<Result<pb::Reply>> Router::Forward(Route route, PeerRequest& request, TimePoint deadline) {
  if (!ClassifyRequest(request.message)) {  // Writes wait for the later rounds of a cut.
    co_return co_await directory_.CallLeader(route, request, deadline);
  }
  const FlowKey key = GetFlow(request);
  const ShardId shard(key.namespace_name);
  const std::shared_ptr<CreditWindow> window = admission_.GetWindow(key);
  if (request.message.has_execute()) {
    window->EnterTerm(route.term);
  }
  CreditWindow::Credit credit(window, key.kind);
  const bool is_delayed = !credit.IsGranted() || window->credit_count() == 1;
  if (!credit.IsGranted()) {
    if (!co_await credit.WaitUntilGranted(deadline)) {
      co_return MakeBacklogReply(key);
    }
    if (directory_.FindRoute(shard) != route) {
      co_return MakeError(StatusCode::kUnavailable, "the leader of namespace {} has changed",
                          QuoteText(key.namespace_name));
    }
  }
  request.message.set_used_credit_count(window->used_count());
  request.message.set_send_time_ms(runtime_.GetRawTime().time_since_epoch() / 1ms);
  request.message.set_route_term(route.term);
  TimePoint send_time = runtime_.GetTime();
  if (is_delayed && request.message.has_execute()) {
    request.message.set_offered_load(static_cast<float>(
        admission_.RecordArrival(std::string(GetNamespaceOfShard(key.namespace_name)), 0)));
  }
  const auto send = [&] {
    send_time = runtime_.GetTime();
    return peers_.Call(route.address, request, deadline);
  };
  Result<pb::Reply> reply = co_await SendWhileCallerWaits(request, std::ref(send), deadline);
  if (!reply.ok() && request.caller != nullptr && request.caller->has_refused_send()) {
    co_return reply;  // It says nothing about the route.
  }
  const TimePoint now = runtime_.GetTime();
  if (reply.ok() && reply->has_grant()) {
    const Duration transit = now - send_time - reply->service_time_us() * Duration(1us);
    runtime_.RecordStage<"peer.transit">(transit);
    admission_.ObeyGrant(reply->grant(), *window);
  }
  const bool is_timeout = !reply.ok() && now >= deadline;
  const bool is_overloaded =
      is_timeout && (window->IsLeaderOverloaded() || peers_.IsNetworkCongested() ||
                     admission_.GetWindow({key.namespace_name})->IsLeaderOverloaded());
  if (is_overloaded && key.kind == RequestKind::kRead) {
    co_return MakeBacklogReply(key);  // Only a read is certain to have no effect.
  }
  if (is_overloaded || (is_timeout && !peers_.IsStalled(route.address))) {
    co_return reply;  // The leader is slow, and only a failed ping would show more.
  }
  directory_.RecordResult(shard, route, reply);
  co_return reply;
}

Task<Result<pb::Reply>> Router::ServeLocally(PeerRequest& request, Try serve, TimePoint deadline) {
  const FlowKey key = GetFlow(request);
  const std::shared_ptr<CreditWindow> window = admission_.GetWindow(key);
  CreditWindow::Credit credit(window, key.kind);
  if (!credit.IsGranted() && !co_await credit.WaitUntilGranted(deadline)) {
    co_return MakeBacklogReply(key);
  }
  request.message.set_used_credit_count(window->used_count());
  Result<pb::Reply> reply = co_await SendWhileCallerWaits(request, std::move(serve), deadline);
  if (reply.ok()) {
    window->RecordGrant(reply->grant());
  }
  co_return reply;
}

Task<Result<pb::Reply>> Router::SendWhileCallerWaits(PeerRequest& request, Try send,
                                                     TimePoint deadline) {
  if (request.caller == nullptr) {
    return send();
  }
  return RepeatCallerChecks(request, std::move(send), deadline);
}

// The try keeps its credit, since the requests that would take it may wait for its locks.
Task<Result<pb::Reply>> Router::RepeatCallerChecks(PeerRequest& request, Try send,
                                                   TimePoint deadline) {
  caller_fences_.resize(kCachedFenceCount);
  pb::CallerFence& cached_fence =
      caller_fences_[HashName(request.message.namespace_name()) % kCachedFenceCount];
  pb::CallerFence& fence = *request.message.mutable_caller_fence() = cached_fence;
  for (uint32_t check_count = 1;; ++check_count) {
    DEED_CO_RETURN_IF_ERROR(co_await AdmitSend(request));  // The fence must precede this check.
    DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply, co_await send());
    if (const auto& positions = reply.caller_fence().positions();
        !positions.empty() && positions.size() <= kMaxCachedPositionCount) {
      *cached_fence.mutable_positions() = positions;
    }
    if (reply.code() != pb::Reply::CHECK_CALLER || runtime_.GetTime() >= deadline) {
      co_return reply;
    }
    fence = reply.caller_fence();
    fence.set_check_count(check_count);
  }
}

LeaderPath Router::GetLeaderPath(const std::optional<Route>& route, const PeerRequest& request) {
  const bool has_spare_bandwidth = peers_.HasSpareBandwidth();
  if (!route) {
    return {peers_.GetPathState(""), has_spare_bandwidth, /*is_local=*/true};
  }
  return {.state = peers_.GetPathState(route->address),
          .has_spare_bandwidth = has_spare_bandwidth,
          .exceeds_inline_limit =
              admission_.GetWindow(GetFlow(request))->ExceedsInlineLimit(request.payload.size())};
}

}  // namespace deed
