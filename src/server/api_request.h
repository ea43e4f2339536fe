// What every handler of the HTTP API receives.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "deed/node.h"
#include "net/http_server.h"
#include "net/memory_budget.h"
#include "net/url.h"
#include "server/json.h"
#include "server/json_encoding.h"
#include "server/loop_signal.h"
#include "server/metrics.h"
#include "server/part_cache.h"
#include "server/part_stager.h"
#include "server/request_tracker.h"
#include "server/upload_registry.h"

namespace deed {

// The state that all requests share.
struct ApiContext {
  ApiContext(Node& served_node, uint64_t body_limit_bytes, const UploadLimits& upload_limits)
      : node(served_node),
        request_budget(body_limit_bytes),
        response_budget(body_limit_bytes),
        uploads(upload_limits) {}

  Node& node;
  // Separate, so that slow readers cannot block publishes.
  MemoryBudget request_budget;
  MemoryBudget response_budget;
  UploadRegistry uploads;
  PartStager stager{node, request_budget, ReadTar};
  // The largest part, with 100,000 long paths and 800,000 extents and spans, counts with 520 MiB.
  MemoryBudget manifest_budget{uint64_t{640} << 20, "manifests"};
  PartCache parts{manifest_budget};
  Metrics metrics;
  RequestTracker requests;
  std::atomic<bool> is_unready = false;  // See ApiServer::ReportUnready.
};

struct ApiRequest {
  std::optional<std::string_view> FindHeader(std::string_view header_name) const;
  std::optional<std::string> FindParameter(std::string_view parameter_name) const;
  Result<uint64_t> GetIntegerParameter(std::string_view parameter_name, uint64_t default_value,
                                       uint64_t min_value, uint64_t max_value) const;
  EventLoop& GetLoop() const { return exchange.GetLoop(); }
  Duration GetElapsedTime() const { return GetLoop().GetTime() - start_time; }

  Task<Status> Respond(HttpResponse response);
  Task<Status> RespondWithJson(const Json& body, int status = 200, HttpHeaders headers = {});
  Task<Status> RespondWithError(const Status& error, int status, HttpHeaders headers = {});

  template <typename T>
  Task<Status> RespondWithResult(PendingResult<T>& pending) {
    DEED_CO_ASSIGN_OR_RETURN(const T value, co_await pending.Take());
    co_return co_await RespondWithJson(EncodeResult(value));
  }

  ApiContext& context;
  HttpExchange& exchange;
  TimePoint start_time;
  RequestTarget target;
  // The variable segments of the path. `name` is that of a part, an upload or an operation.
  std::string namespace_name;
  std::string name;
  std::string file_path;
  std::chrono::milliseconds timeout = kDefaultTimeout;
  // Set for a mutation.
  std::optional<OperationId> operation_id;
  // Once it is set, an error can only reset the connection.
  bool is_response_started = false;
};

}  // namespace deed
