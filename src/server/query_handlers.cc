#include <algorithm>
#include <utility>

#include "deed/limits.h"
#include "server/handlers.h"

namespace deed {
namespace {

// A scrape must succeed during an outage of the store too.
constexpr std::chrono::milliseconds kScrapeStoreTimeout = 2s;

Result<ListOptions> ParseListOptions(const ApiRequest& request) {
  ListOptions options{.prefix = request.FindParameter("prefix").value_or(""),
                      .start_after = request.FindParameter("start_after").value_or(""),
                      .delimiter = request.FindParameter("delimiter").value_or("")};
  DEED_ASSIGN_OR_RETURN(options.limit,
                        request.GetIntegerParameter("limit", options.limit, 1, kMaxListLimit));
  return options;
}

Task<Result<NodeStatus>> GetNodeStatus(ApiRequest& request) {
  PendingResult<NodeStatus> pending(request.GetLoop());
  request.context.node.GetStatusAsync(pending.GetCallback());
  co_return co_await pending.Take();
}

Task<Result<CollectorStatus>> GetCollectorStatus(ApiRequest& request,
                                                 std::chrono::milliseconds timeout) {
  PendingResult<CollectorStatus> pending(request.GetLoop());
  request.context.node.GetCollectorStatusAsync(timeout, pending.GetCallback());
  co_return co_await pending.Take();
}

}  // namespace

Task<Status> HandleListParts(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(ListOptions options, ParseListOptions(request));
  PendingResult<PartPage> pending(request.GetLoop());
  request.context.node.ListPartsAsync(request.namespace_name, std::move(options), request.timeout,
                                      pending.GetCallback());
  co_return co_await request.RespondWithResult(pending);
}

Task<Status> HandleListNamespaces(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(ListOptions options, ParseListOptions(request));
  PendingResult<NamespacePage> pending(request.GetLoop());
  request.context.node.ListNamespacesAsync(std::move(options), request.timeout,
                                           pending.GetCallback());
  co_return co_await request.RespondWithResult(pending);
}

Task<Status> HandleStatus(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(const NodeStatus status, co_await GetNodeStatus(request));
  co_return co_await request.RespondWithJson(EncodeResult(status));
}

Task<Status> HandleFleet(ApiRequest& request) {
  PendingResult<std::vector<MemberStatus>> pending(request.GetLoop());
  request.context.node.ListMembersAsync(request.timeout, pending.GetCallback());
  DEED_CO_ASSIGN_OR_RETURN(const CollectorStatus collector,
                           co_await GetCollectorStatus(request, request.timeout));
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<MemberStatus> members, co_await pending.Take());
  co_return co_await request.RespondWithJson(EncodeFleet(members, collector));
}

Task<Status> HandleHealth(ApiRequest& request) {
  if (request.context.is_unready) {
    co_return MakeError(StatusCode::kUnavailable, "the node is shutting down");
  }
  // The answer shows that the node's thread is running too.
  DEED_CO_ASSIGN_OR_RETURN(const NodeStatus status, co_await GetNodeStatus(request));
  if (!status.stop_reason.empty()) {
    co_return Status(StatusCode::kCorrupt, status.stop_reason);
  }
  co_return co_await request.RespondWithJson({{"status", "ready"}});
}

Task<Status> HandleMetrics(ApiRequest& request) {
  const Result<CollectorStatus> collector =
      co_await GetCollectorStatus(request, std::min(request.timeout, kScrapeStoreTimeout));
  DEED_CO_ASSIGN_OR_RETURN(const NodeStatus status, co_await GetNodeStatus(request));
  ApiContext& context = request.context;
  const ServerGauges gauges{
      .active_request_count = context.requests.GetActiveCount(),
      .staged_upload_count = context.uploads.GetCount(),
      .body_bytes = context.request_budget.GetUsedBytes() + context.response_budget.GetUsedBytes()};
  co_return co_await request.Respond(
      {.headers = {{"Content-Type", "text/plain; version=0.0.4; charset=utf-8"}},
       .body = Cord(context.metrics.Format(status, gauges, collector))});
}

}  // namespace deed
