#include "emulator/model/model_store.h"

#include "base/errors.h"
#include "base/names.h"

namespace deed {
namespace {

// Makes a continuation token non-empty even if the listing continues at its start.
constexpr char kContinuationMarker = '>';

Status MakeResponseError(StatusCode status_code, int http_status, std::string_view code,
                         StoreErrorKind kind = StoreErrorKind::kOtherResponse) {
  return MakeError(status_code, "{} {}", http_status, code)
      .WithDetail(StoreError{.kind = kind, .http_status = http_status, .code = std::string(code)});
}

// Follows the error contract of ObjectStore.
Status ConvertOutcome(StoreOutcome outcome, StoreMethod method) {
  using enum StatusCode;
  switch (outcome) {
    case StoreOutcome::kOk:
      return {};
    case StoreOutcome::kNoSuchKey:
      return MakeResponseError(method == StoreMethod::kPut ? kPreconditionFailed : kMissingObject,
                               404, "NoSuchKey");
    case StoreOutcome::kConflict:
      return MakeResponseError(kPreconditionFailed, 409, "ConditionalRequestConflict");
    case StoreOutcome::kPreconditionFailed:
      return MakeResponseError(kPreconditionFailed, 412, "PreconditionFailed");
    case StoreOutcome::kBodyTooLarge:
      return MakeResponseError(kMisconfigured, 413, "EntityTooLarge",
                               StoreErrorKind::kBodyTooLarge);
    case StoreOutcome::kInternalError:
      return MakeResponseError(kUnavailable, 500, "InternalError");
    case StoreOutcome::kServiceUnavailable:
      return MakeResponseError(kUnavailable, 503, "ServiceUnavailable");
    case StoreOutcome::kSlowDown:
      return MakeResponseError(kOverloaded, 503, "SlowDown", StoreErrorKind::kThrottled);
    case StoreOutcome::kConnectionReset:
    case StoreOutcome::kTruncatedBody:
      return Status(kUnavailable, "connection reset")
          .WithDetail(StoreError{.kind = StoreErrorKind::kConnectionFailed});
    case StoreOutcome::kNoReply:
      return Status(kUnavailable, "no reply before the deadline")
          .WithDetail(StoreError{.kind = StoreErrorKind::kTimeout});
  }
  std::unreachable();
}

}  // namespace

ModelServer::ModelServer(Runtime& runtime, const StoreModelOptions& options)
    : runtime_(runtime),
      model_(options),
      objects_(std::make_shared<ObjectTable>(options.shard_count)),
      requests_(runtime) {}

Future<StoreReply> ModelServer::Submit(StoreRequest request) {
  request.table = objects_;
  request.arrival_time = runtime_.GetTime() + kNetworkDelay;
  Future<StoreReply> future;
  requests_.Spawn(Serve(std::move(request), future));
  return future;
}

Task<> ModelServer::Serve(StoreRequest request, Future<StoreReply> future) {
  co_await SleepUntil(request.arrival_time);
  StoreReply reply = co_await model_.Execute(runtime_, request);
  if (reply.late_apply_time) {
    requests_.Spawn(model_.ApplyLate(runtime_, std::move(request), *reply.late_apply_time));
  }
  if (reply.outcome != StoreOutcome::kNoReply) {
    co_await Sleep(runtime_, kNetworkDelay);
    future.Set(std::move(reply));
  }
}

Task<Result<VersionToken>> ModelStore::Put(PutRequest request, TimePoint deadline) {
  StoreRequest put{
      .method = StoreMethod::kPut,
      .keys = {std::move(request.key)},
      .object = MakeStoredObject(std::move(request.body), server_.options().max_etag_input_bytes),
      .condition = {.requires_absence = !request.if_match},
      .progress = std::move(request.progress)};
  if (request.if_match) {
    put.condition.required_etag = request.if_match->value;
  }
  VersionToken token{put.object.etag};
  DEED_CO_RETURN_IF_ERROR((co_await Send(std::move(put), deadline)).status());
  if (request.store_time_ms != nullptr) {
    *request.store_time_ms = server_.GetWallTimeMs();
  }
  co_return token;
}

Task<Result<GetReply>> ModelStore::Get(GetRequest request, TimePoint deadline) {
  DEED_CHECK(!request.range || request.range->length > 0);
  StoreRequest get{.keys = {std::move(request.key)},
                   .range = request.range,
                   .progress = std::move(request.progress)};
  DEED_CO_ASSIGN_OR_RETURN(StoreReply reply, co_await Send(std::move(get), deadline));
  if (request.range && reply.object.body.size() > max_reply_bytes_) {
    co_return MakeError(StatusCode::kTooLarge, "the reply exceeds {} bytes", max_reply_bytes_);
  }
  co_return GetReply{.body = std::move(reply.object.body),
                     .token = {reply.object.etag},
                     .object_size = reply.object.size,
                     .store_time_ms = server_.GetWallTimeMs(),
                     .modified_time_ms = reply.object.modified_time_ms};
}

Task<Result<ListReply>> ModelStore::List(ListRequest request, TimePoint deadline) {
  const std::string& token = request.continuation_token;
  StoreRequest list{
      .method = StoreMethod::kList,
      .keys = {request.prefix},
      .list_query = {.prefix = request.prefix,
                     .start_after = token.empty() ? request.start_after : token.substr(1)}};
  DEED_CO_ASSIGN_OR_RETURN(StoreReply reply, co_await Send(std::move(list), deadline));
  ListReply result;
  for (ListEntry& entry : reply.page.entries) {
    result.objects.push_back({std::move(entry.key), entry.object ? entry.object->size : 0});
  }
  if (reply.page.next_start_after) {
    result.continuation_token = kContinuationMarker + *reply.page.next_start_after;
  }
  co_return result;
}

Task<Result<std::vector<DeleteFailure>>> ModelStore::Delete(std::vector<std::string> keys,
                                                            TimePoint deadline) {
  DEED_CHECK(!keys.empty() && keys.size() <= kMaxKeysPerDelete);
  StoreRequest request{.method = StoreMethod::kDelete, .keys = std::move(keys)};
  DEED_CO_ASSIGN_OR_RETURN(StoreReply reply, co_await Send(std::move(request), deadline));
  co_return ListDeleteFailures(reply,
                               ConvertOutcome(StoreOutcome::kInternalError, StoreMethod::kDelete),
                               ConvertOutcome(StoreOutcome::kSlowDown, StoreMethod::kDelete));
}

Task<Result<bool>> ModelStore::IsVersioningEnabled(TimePoint /*deadline*/) {
  co_return server_.options().defects.is_versioned;
}

Task<Result<std::vector<LifecycleRule>>> ModelStore::ListDestructiveRules(TimePoint /*deadline*/) {
  co_return std::vector<LifecycleRule>();
}

Task<Result<StoreReply>> ModelStore::Send(StoreRequest request, TimePoint deadline) {
  const StoreMethod method = request.method;
  const std::string key = request.keys.front();
  request.client = client_;
  const std::shared_ptr<TransferProgress> progress = request.progress;
  const Future<StoreReply> future = server_.Submit(std::move(request));
  bool has_reply = false;
  for (TimePoint timeout_time = TimePoint::min(); !has_reply;) {
    const TimePoint next_time =
        progress ? std::min(deadline, progress->GetTimeoutTime()) : deadline;
    if (std::exchange(timeout_time, next_time) >= next_time) {
      break;
    }
    has_reply = co_await future.Wait(timeout_time);
  }
  Status status = ConvertOutcome(has_reply ? future.Get().outcome : StoreOutcome::kNoReply, method);
  if (status.code() == StatusCode::kMissingObject) {
    status = AddStoreTime(status, server_.GetWallTimeMs());
  }
  if (!status.ok()) {
    co_return AddContext(status, fmt::format("{} {}", kStoreMethodNames[std::to_underlying(method)],
                                             QuoteText(key)));
  }
  co_return std::move(future.Get());
}

}  // namespace deed
