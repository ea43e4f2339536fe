#include "server/router.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "base/names.h"
#include "deed/limits.h"
#include "s3_server/object_headers.h"
#include "server/handlers.h"
#include "server/route_inputs.h"

namespace deed {
namespace {

constexpr uint64_t kMaxTimeoutMs = 3'600'000;
constexpr Duration kDepartureCheckInterval = 1s;
constexpr Duration kMinMutationDuration = kDefaultTimeout + 5s;

using Names = std::vector<std::string_view>;

// What the caller's scope must permit before the handler runs.
enum class Access {
  kRead,   // The path's namespace, or all if it has none. A handler checks a target.
  kWrite,  // The same.
  kWriteAll,
  kMonitor,
  kCheckedByHandler,  // It checks each namespace that it uses or returns.
};

struct Route {
  std::string_view method;  // GET includes HEAD.
  // "{namespace}" and "{name}" match one segment, and "{path}" matches all that remain.
  Names pattern;
  Task<Status> (*handler)(ApiRequest&);
  RouteInputs inputs = {};
  bool has_operation_id = false;
  bool is_read = method == "GET";
  // The body of a mutation may name other namespaces than the path, so such a route is closed to
  // limited scopes unless it states otherwise.
  Access access = is_read ? Access::kRead : inputs.has_body ? Access::kWriteAll : Access::kWrite;
  bool is_wait = false;  // See CallKind::kWait.
};

Names InNamespace(const Names& suffix) {
  Names pattern = {"v1", "namespaces", "{namespace}"};
  pattern.insert(pattern.end(), suffix.begin(), suffix.end());
  return pattern;
}

std::vector<Route> CreateRoutes() {
  const Names part = InNamespace({"parts", "{name}"});
  const Names operation = InNamespace({"operations", "{name}"});
  return {
      {.method = "PUT",
       .pattern = part,
       .handler = HandlePublish,
       .inputs = {.parameters = {"overwrite", "background"},
                  .headers = {"If-Match", "If-None-Match"},
                  .has_body = true},
       .has_operation_id = true,
       .access = Access::kWrite},
      {.method = "POST",
       .pattern = {"v1", "transactions"},
       .handler = HandleTransaction,
       .inputs = {.has_body = true},
       .has_operation_id = true,
       .access = Access::kCheckedByHandler},
      {"DELETE", part, HandleRemove, {.headers = {"If-Match"}}, true},
      {"DELETE", InNamespace({}), HandleDrop, {}, true},
      {.method = "POST",
       .pattern = InNamespace({"snapshots"}),
       .handler = HandleSnapshot,
       .inputs = {.has_body = true},
       .has_operation_id = true,
       .access = Access::kRead},
      {.method = "POST",
       .pattern = InNamespace({"uploads"}),
       .handler = HandleCreateUpload,
       .inputs = {.has_body = true},
       .access = Access::kWrite},
      {"POST", InNamespace({"open-uploads"}), HandleOpenUpload},
      {.method = "PUT",
       .pattern = InNamespace({"uploads", "{name}", "files", "{path}"}),
       .handler = HandleUploadFile,
       .inputs = {.parameters = {"put_number"}, .has_body = true},
       .access = Access::kWrite},
      {.method = "POST",
       .pattern = InNamespace({"uploads", "{name}"}),
       .handler = HandleFinishUpload,
       .inputs = {.has_body = true},
       .access = Access::kWrite},
      {"DELETE", InNamespace({"uploads", "{name}"}), HandleDeleteUpload},
      {.method = "POST",
       .pattern = InNamespace({"views"}),
       .handler = HandleOpenView,
       .inputs = {.parameters = {"lease_ms"}},
       .access = Access::kRead},
      {.method = "POST",
       .pattern = InNamespace({"views", "{name}"}),
       .handler = HandleRenewView,
       .access = Access::kRead},
      {.method = "DELETE",
       .pattern = InNamespace({"views", "{name}"}),
       .handler = HandleReleaseView,
       .access = Access::kRead},
      {"GET", InNamespace({"views"}), HandleListViews},
      {"GET", InNamespace({"properties"}), HandleGetProperties},
      {.method = "POST",
       .pattern = InNamespace({"restores"}),
       .handler = HandleRestore,
       .inputs = {.has_body = true},
       .access = Access::kRead},
      {.method = "GET",
       .pattern = operation,
       .handler = HandleWaitForOperation,
       .inputs = {.parameters = {"first_name"}},
       .is_wait = true},
      {"DELETE", operation, HandleAbortOperation, {.parameters = {"first_name"}}},
      {"GET",
       part,
       HandleResolve,
       {.parameters = {"version", "revision", "min_revision"}, .headers = {"If-Match"}}},
      {"GET",
       InNamespace({"parts", "{name}", "files", "{path}"}),
       HandleReadFile,
       {.parameters = {"version", "revision", "min_revision"},
        .headers = {"If-Match", "Range", "If-Range"}}},
      {"GET",
       InNamespace({"parts", "{name}", "archive"}),
       HandleReadArchive,
       {.parameters = {"version", "revision", "min_revision", "start_after"},
        .headers = {"If-Match"}}},
      {.method = "POST",
       .pattern = InNamespace({"reads"}),
       .handler = HandleBatchRead,
       .inputs = {.parameters = {"revision", "min_revision"}, .has_body = true},
       .is_read = true},
      {"GET",
       InNamespace({"parts"}),
       HandleListParts,
       {.parameters = {"prefix", "start_after", "limit", "delimiter", "page_token", "revision",
                       "min_revision", "include_attributes"}}},
      {.method = "POST",
       .pattern = InNamespace({"resolves"}),
       .handler = HandleResolveParts,
       .inputs = {.parameters = {"revision", "min_revision"}, .has_body = true},
       .is_read = true},
      {.method = "GET",
       .pattern = InNamespace({"changes"}),
       .handler = HandleReadChanges,
       .inputs = {.parameters = {"after", "include_attributes"}},
       .is_wait = true},
      {"GET", InNamespace({"log"}), HandleReadLog, {.parameters = {"after", "include_attributes"}}},
      {.method = "GET",
       .pattern = {"v1", "namespaces"},
       .handler = HandleListNamespaces,
       .inputs = {.parameters = {"prefix", "start_after", "limit", "include_deleted"}},
       .access = Access::kCheckedByHandler},
      {.method = "GET",
       .pattern = {"v1", "status"},
       .handler = HandleStatus,
       .access = Access::kMonitor},
      {.method = "GET",
       .pattern = {"v1", "fleet"},
       .handler = HandleFleet,
       .access = Access::kMonitor},
      {.method = "GET", .pattern = {"v1", "top"}, .handler = HandleTop, .access = Access::kMonitor},
      {.method = "GET",
       .pattern = {"healthz"},
       .handler = HandleHealth,
       .access = Access::kCheckedByHandler},
      {.method = "GET",
       .pattern = {"metrics"},
       .handler = HandleMetrics,
       .access = Access::kMonitor},
  };
}

bool MatchesPath(const Names& pattern, std::span<const std::string> segments) {
  if (pattern.back() == "{path}" && segments.size() > pattern.size()) {
    segments = segments.first(pattern.size());
  }
  return std::ranges::equal(pattern, segments, [](std::string_view expected, const auto& actual) {
    return expected.starts_with('{') || expected == actual;
  });
}

Status BindPath(const Route& route, ApiRequest& request) {
  const std::span<const std::string> segments = request.target.segments;
  for (size_t index = 0; index < route.pattern.size(); ++index) {
    if (route.pattern[index] == "{namespace}") {
      request.namespace_name = segments[index];
      DEED_RETURN_IF_ERROR(ValidateName("namespace", segments[index], kMaxNamespaceBytes));
    } else if (route.pattern[index] == "{name}") {
      request.name = segments[index];
    } else if (route.pattern[index] == "{path}") {
      request.file_path = fmt::to_string(fmt::join(segments.subspan(index), "/"));
    }
  }
  return {};
}

Status BindOperationId(ApiRequest& request) {
  const std::optional<std::string_view> key = request.FindHeader("Idempotency-Key");
  const Result<OperationId> id =
      key ? OperationId::Parse(UnquoteEtag(*key)) : request.context.service.CreateOperationId();
  if (!id.ok()) {
    return AddContext(id.status(), "Idempotency-Key");
  }
  request.operation_id = *id;
  return {};
}

Status CheckAccess(const Route& route, const ApiRequest& request) {
  const AccessScope& scope = *request.scope;
  switch (route.access) {
    case Access::kRead:
      return scope.Check(Permission::kRead, request.namespace_name);
    case Access::kWrite:
      return scope.Check(Permission::kWrite, request.namespace_name);
    case Access::kWriteAll:
      return scope.Check(Permission::kWrite, "");
    case Access::kMonitor:
      return scope.CheckMonitoring();
    case Access::kCheckedByHandler:
      break;
  }
  // A credential that can write nothing must not make the node parse a transaction.
  return route.inputs.has_body && scope.write_patterns.empty()
             ? scope.Check(Permission::kWrite, request.namespace_name)
             : Status();
}

// Reports on the node are not attributed, so that a scrape shows no tenant.
void StartTrace(const Route& route, ApiRequest& request) {
  if (route.access != Access::kMonitor && route.handler != HandleHealth) {
    RequestTrace& trace = request.exchange.trace();
    trace.kind = route.is_wait   ? CallKind::kWait
                 : route.is_read ? CallKind::kRead
                                 : CallKind::kWrite;
    trace.namespace_name = request.namespace_name;
    trace.principal = request.scope->principal;
  }
}

Status BindArguments(const Route& route, ApiRequest& request) {
  DEED_RETURN_IF_ERROR(BindPath(route, request));
  DEED_RETURN_IF_ERROR(CheckAccess(route, request));
  StartTrace(route, request);
  DEED_ASSIGN_OR_RETURN(
      const uint64_t timeout_ms,
      request.GetIntegerParameter("timeout_ms", kDefaultTimeout.count(), 0, kMaxTimeoutMs));
  request.timeout = std::chrono::milliseconds(timeout_ms);
  return route.has_operation_id ? BindOperationId(request) : Status();
}

Task<Status> WaitForRateLimit(const Route& route, ApiRequest& request) {
  constexpr std::array kFileHandlers = {HandlePublish,  HandleCreateUpload, HandleUploadFile,
                                        HandleReadFile, HandleReadArchive,  HandleBatchRead};
  const bool transfers_files = std::ranges::count(kFileHandlers, route.handler) > 0;
  const TimePoint start_time = request.GetLoop().GetTime();
  const Status status = co_await request.context.rate_limiter.WaitForTurn(
      request.scope, transfers_files, start_time + request.timeout, request.exchange.trace());
  request.SubtractFromTimeout(request.GetLoop().GetTime() - start_time);
  co_return status;
}

// Reports on the node never wait, so that they show an overload.
Task<Status> AdmitRequest(const Route& route, ApiRequest& request) {
  FlowKey flow{request.namespace_name, RequestKind::kTransaction};
  if (route.method == "PUT") {
    flow.kind = RequestKind::kPublish;
  } else if (route.is_read) {
    flow.kind = RequestKind::kRead;
    if (request.namespace_name.empty()) {
      co_return Status();
    }
  }
  const TracedStageTimer<"request.admission"> timer(request.GetLoop(), &request.exchange.trace());
  const TimePoint start_time = request.GetLoop().GetTime();
  const Status status = co_await request.context.service.AdmitRequest(
      std::move(flow), start_time + request.timeout,
      [&] { return request.exchange.HasClientLeft(); });
  request.SubtractFromTimeout(request.GetLoop().GetTime() - start_time);
  co_return status;
}

// Frees the connection and the memory of a request whose client has closed its side. Some clients
// do that and still read, so a mutation gets the default timeout after it, and a response
// continues.
Task<Status> WaitForDeparture(const Route& route, ApiRequest& request) {
  for (std::optional<TimePoint> departure_time;;) {
    co_await Sleep(request.GetLoop(), kDepartureCheckInterval);
    if (request.is_response_started || !request.exchange.HasClientLeft()) {
      continue;
    }
    const TimePoint now = request.GetLoop().GetTime();
    departure_time = departure_time.value_or(now);
    if (route.is_read || now - *departure_time >= kMinMutationDuration) {
      break;
    }
  }
  // A cancelled mutation may take effect, under an id that only its handler knows. So no response
  // is true, and the connection is reset.
  request.is_response_started = !route.is_read;
  co_return MakeError(StatusCode::kOverloaded, "the client has closed its side of the connection");
}

}  // namespace

Task<Status> RouteRequest(ApiRequest& request) {
  static const std::vector<Route> kRoutes = CreateRoutes();
  const HttpRequestHead& head = request.exchange.GetRequest();
  DEED_CO_ASSIGN_OR_RETURN(request.target, ParseRequestTarget(head.target));
  const std::string_view method = head.method == "HEAD" ? "GET" : std::string_view(head.method);
  Names allowed_methods;
  for (const Route& route : kRoutes) {
    if (!MatchesPath(route.pattern, request.target.segments)) {
      continue;
    }
    if (route.method == method) {
      request.is_read = route.is_read;
      if (request.context.requests.IsDraining()) {
        co_return MakeError(StatusCode::kOverloaded, "the node is shutting down");
      }
      DEED_CO_RETURN_IF_ERROR(co_await CheckInputs(route.inputs, request.target, request.exchange));
      DEED_CO_RETURN_IF_ERROR(BindArguments(route, request));
      if (request.scope->HasRateLimit() && request.exchange.trace().kind) {
        DEED_CO_RETURN_IF_ERROR(co_await WaitForRateLimit(route, request));
      }
      DEED_CO_RETURN_IF_ERROR(co_await AdmitRequest(route, request));
      co_return co_await Race(request.GetLoop(), route.handler(request),
                              WaitForDeparture(route, request));
    }
    allowed_methods.push_back(route.method);
  }
  // Not 404: that would pass for the proven absence of a name whose '/' was left unencoded.
  if (allowed_methods.empty()) {
    co_return MakeError(StatusCode::kInvalidArgument,
                        "no endpoint has the path {}; a '/' within a name must be sent as %2F",
                        QuoteText(head.target));
  }
  const std::string allowed = fmt::to_string(fmt::join(allowed_methods, ", "));
  co_return co_await request.RespondWithError(
      MakeError(StatusCode::kInvalidArgument, "the method must be one of: {}", allowed), 405,
      {{"Allow", allowed}});
}

}  // namespace deed
