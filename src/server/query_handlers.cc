#include <utility>

#include "deed/limits.h"
#include "server/handlers.h"
#include "server/scoped_listing.h"
#include "server/stage_encoding.h"
#include "server/top_encoding.h"

namespace deed {
namespace {

Result<ListOptions> ParseListOptions(const ApiRequest& request) {
  ListOptions options{.prefix = request.FindParameter("prefix").value_or(""),
                      .start_after = request.FindParameter("start_after").value_or(""),
                      .delimiter = request.FindParameter("delimiter").value_or("")};
  DEED_ASSIGN_OR_RETURN(options.page_token, request.GetTokenParameter("page_token"));
  DEED_ASSIGN_OR_RETURN(options.revision, request.GetTokenParameter("revision"));
  DEED_ASSIGN_OR_RETURN(options.min_revision, request.GetTokenParameter("min_revision"));
  DEED_ASSIGN_OR_RETURN(options.include_attributes,
                        request.GetBooleanParameter("include_attributes"));
  DEED_ASSIGN_OR_RETURN(options.include_deleted, request.GetBooleanParameter("include_deleted"));
  DEED_ASSIGN_OR_RETURN(options.limit,
                        request.GetIntegerParameter("limit", options.limit, 1, kMaxListLimit));
  return options;
}

}  // namespace

Task<Status> HandleListParts(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(ListOptions options, ParseListOptions(request));
  DEED_CO_ASSIGN_OR_RETURN(PartPage page, co_await request.context.service.ListParts(
                                              request.namespace_name, std::move(options),
                                              request.memory, request.GetDeadline()));
  const size_t entry_count = page.parts.size() + page.common_prefixes.size();
  co_return co_await request.RespondWithEntries(std::make_shared<PartPage>(std::move(page)),
                                                entry_count);
}

Task<Status> HandleGetProperties(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(const VersionedProperties properties,
                           co_await request.context.service.GetProperties(request.namespace_name,
                                                                          request.GetDeadline()));
  Json json = EncodeResult(properties);
  json["namespace"] = request.namespace_name;
  co_return co_await request.RespondWithReport(FormatJson(std::exchange(json, {})));
}

Task<Status> HandleListNamespaces(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(ListOptions options, ParseListOptions(request));
  DEED_CO_ASSIGN_OR_RETURN(
      NamespacePage page,
      co_await ListReadableNamespaces(request.context.service, *request.scope, std::move(options),
                                      request.memory, request.GetDeadline()));
  const size_t entry_count = page.namespace_names.size();
  co_return co_await request.RespondWithEntries(std::make_shared<NamespacePage>(std::move(page)),
                                                entry_count);
}

Task<Status> HandleStatus(ApiRequest& request) {
  Json status = EncodeResult(request.context.service.GetStatus());
  status["stages"] = EncodeStages(request.GetLoop().stages());
  return request.RespondWithReport(FormatJson(status));
}

Task<Status> HandleFleet(ApiRequest& request) {
  NodeService& service = request.context.service;
  TaskScope scope(service.runtime());
  const auto pending_members = SpawnFuture(scope, service.ListMembers(request.GetDeadline()));
  DEED_CO_ASSIGN_OR_RETURN(const CollectorStatus collector,
                           co_await service.GetCollectorStatus(request.GetDeadline()));
  DEED_CO_ASSIGN_OR_RETURN(const auto members, co_await pending_members.Take());
  Json fleet = EncodeFleet(members, collector);
  if (!request.scope->Permits(Permission::kRead, "")) {
    fleet["scoped"] = true;  // The totals cover namespaces that the caller cannot list.
  }
  co_return co_await request.RespondWithReport(FormatJson(std::exchange(fleet, {})));
}

Task<Status> HandleTop(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(
      pb::RequestReport report,
      co_await request.context.service.SumRequestReports(request.GetDeadline()));
  auto encode = [report = std::move(report)] { return FormatJson(EncodeResult(report)); };
  std::string text = co_await RunOnWorker(request.GetLoop(), std::move(encode));
  co_return co_await request.RespondWithReport(std::move(text));
}

Task<Status> HandleHealth(ApiRequest& request) {
  if (request.context.is_unready) {
    co_return MakeError(StatusCode::kUnavailable, "the node is shutting down");
  }
  const NodeStatus status = request.context.service.GetStatus();
  if (!status.stop_reason.empty()) {
    co_return Status(StatusCode::kCorrupt, status.stop_reason);
  }
  if (status.is_store_access_denied) {
    co_return MakeError(StatusCode::kUnavailable, "the store rejects the node's credentials");
  }
  if (const auto expiry_time_ms = request.context.certificate_expiry_time_ms;
      expiry_time_ms && *expiry_time_ms < request.GetLoop().GetWallTimeMs()) {
    co_return MakeError(StatusCode::kUnavailable, "the node's TLS certificate has expired");
  }
  if (!status.degraded_reason.empty()) {
    co_return MakeError(StatusCode::kUnavailable, "the node is degraded: {}",
                        status.degraded_reason);
  }
  co_return co_await request.RespondWithJson({{"status", "ready"}});
}

Task<Status> HandleMetrics(ApiRequest& request) {
  ApiContext& context = request.context;
  const ServerGauges gauges{.active_request_count = context.requests.GetActiveCount(),
                            .staged_upload_count = context.uploads.GetCount(),
                            .body_bytes = context.clients.GetReservedBytes(),
                            .certificate_expiry_time_ms = context.certificate_expiry_time_ms};
  std::string text =
      co_await context.monitor.metrics().Scrape(context.service, gauges, request.timeout);
  co_return co_await request.RespondWithReport(std::move(text),
                                               "text/plain; version=0.0.4; charset=utf-8");
}

}  // namespace deed
