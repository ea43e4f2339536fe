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

namespace deed {
namespace {

constexpr uint64_t kMaxTimeoutMs = 3'600'000;

using Names = std::vector<std::string_view>;

struct Route {
  std::string_view method;  // GET includes HEAD.
  // "{namespace}" and "{name}" match one segment, and "{path}" matches all that remain.
  Names pattern;
  Task<Status> (*handler)(ApiRequest&);
  Names parameters = {};         // Besides timeout_ms.
  Names condition_headers = {};  // Those of kConditionHeaders that a mutation evaluates.
  bool has_operation_id = false;
};

// A mutation that ignored one of these would be less conditional than its client expects.
constexpr std::array<std::string_view, 3> kConditionHeaders = {"If-Match", "If-None-Match",
                                                               "If-Unmodified-Since"};

Names InNamespace(const Names& suffix) {
  Names pattern = {"v1", "namespaces", "{namespace}"};
  pattern.insert(pattern.end(), suffix.begin(), suffix.end());
  return pattern;
}

std::vector<Route> CreateRoutes() {
  const Names part = InNamespace({"parts", "{name}"});
  const Names operation = InNamespace({"operations", "{name}"});
  const Names list_parameters = {"prefix", "start_after", "limit"};
  return {
      {"PUT", part, HandlePublish, {"overwrite"}, {"If-Match", "If-None-Match"}, true},
      {"POST", {"v1", "transactions"}, HandleTransaction, {}, {}, true},
      {"DELETE", part, HandleRemove, {}, {"If-Match"}, true},
      {"DELETE", InNamespace({}), HandleDrop, {}, {}, true},
      {"POST", InNamespace({"snapshots"}), HandleSnapshot, {}, {}, true},
      {"POST", InNamespace({"uploads"}), HandleCreateUpload},
      {"DELETE", InNamespace({"uploads", "{name}"}), HandleDeleteUpload},
      {"GET", operation, HandleWaitForOperation},
      {"DELETE", operation, HandleAbortOperation},
      {"GET", part, HandleResolve, {"version"}},
      {"GET", InNamespace({"parts", "{name}", "files", "{path}"}), HandleReadFile, {"version"}},
      {"GET", InNamespace({"parts", "{name}", "archive"}), HandleReadArchive, {"version"}},
      {"GET",
       InNamespace({"parts"}),
       HandleListParts,
       {"prefix", "start_after", "limit", "delimiter"}},
      {"GET", {"v1", "namespaces"}, HandleListNamespaces, list_parameters},
      {"GET", {"v1", "status"}, HandleStatus},
      {"GET", {"v1", "fleet"}, HandleFleet},
      {"GET", {"healthz"}, HandleHealth},
      {"GET", {"metrics"}, HandleMetrics},
  };
}

bool Contains(const Names& names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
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

Status CheckParameters(const Route& route, const RequestTarget& target) {
  Names seen_names;
  for (const auto& [name, value] : target.parameters) {
    if (name != "timeout_ms" && !Contains(route.parameters, name)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "unknown query parameter {}; expected one of: timeout_ms{}{}",
                       QuoteText(name), route.parameters.empty() ? "" : ", ",
                       fmt::join(route.parameters, ", "));
    }
    if (Contains(seen_names, name)) {
      return MakeError(StatusCode::kInvalidArgument, "duplicate query parameter {}", name);
    }
    seen_names.push_back(name);
  }
  return {};
}

Status BindOperationId(const Route& route, ApiRequest& request) {
  for (const std::string_view header : kConditionHeaders) {
    if (request.FindHeader(header) && !Contains(route.condition_headers, header)) {
      return MakeError(StatusCode::kInvalidArgument, "this request does not support the {} header",
                       header);
    }
  }
  const std::optional<std::string_view> key = request.FindHeader("Idempotency-Key");
  const Result<OperationId> id =
      key ? OperationId::Parse(UnquoteEtag(*key)) : request.context.node.CreateOperationId();
  if (!id.ok()) {
    return AddContext(id.status(), "Idempotency-Key");
  }
  request.operation_id = *id;
  return {};
}

Status BindArguments(const Route& route, ApiRequest& request) {
  DEED_RETURN_IF_ERROR(BindPath(route, request));
  DEED_RETURN_IF_ERROR(CheckParameters(route, request.target));
  DEED_ASSIGN_OR_RETURN(
      const uint64_t timeout_ms,
      request.GetIntegerParameter("timeout_ms", kDefaultTimeout.count(), 0, kMaxTimeoutMs));
  request.timeout = std::chrono::milliseconds(timeout_ms);
  return route.has_operation_id ? BindOperationId(route, request) : Status();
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
      DEED_CO_RETURN_IF_ERROR(BindArguments(route, request));
      co_return co_await route.handler(request);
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
