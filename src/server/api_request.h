// What every handler of the HTTP API receives.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/errors.h"
#include "library/request_monitor.h"
#include "library/server_host.h"
#include "net/http_server.h"
#include "net/url.h"
#include "runtime/combinators.h"
#include "runtime/local_cache_disk.h"
#include "runtime/offload.h"
#include "server/access_policy.h"
#include "server/credential_limiter.h"
#include "server/json.h"
#include "server/json_encoding.h"
#include "server/request_tracker.h"
#include "server/upload_registry.h"
#include "server/view_json.h"
#include "service/node_service.h"

namespace deed {

// The state that all requests share.
struct ApiContext {
  ApiContext(const ServerHost& host, const UploadLimits& upload_limits)
      : service(host.service),
        clients(host.clients),
        monitor(host.monitor),
        rate_limiter(host.loop),
        disk_threads(CreateDiskThreads(host.loop.CreateHandle())),
        uploads(host.loop, upload_limits,
                std::bind_front(&NodeService::IsUploadCommitted, &service),
                service.account()->budget) {}

  NodeService& service;
  ClientRegistry& clients;
  RequestMonitor& monitor;
  CredentialLimiter rate_limiter;
  DiskOffloader disk_threads;  // For the temporary files of open uploads.
  UploadRegistry uploads;
  PolicyPointer access;
  std::optional<uint64_t> certificate_expiry_time_ms;  // Unset without TLS.
  RequestTracker requests;
  std::atomic<bool> is_unready = false;  // See ApiServer::ReportUnready.
};

struct ApiRequest {
  std::optional<std::string_view> FindHeader(std::string_view header_name) const;
  std::optional<std::string> FindParameter(std::string_view parameter_name) const;
  Result<uint64_t> GetIntegerParameter(std::string_view parameter_name, uint64_t default_value,
                                       uint64_t min_value, uint64_t max_value) const;
  // Returns false for an absent parameter.
  Result<bool> GetBooleanParameter(std::string_view parameter_name) const;
  // For a revision or a page token. It is empty only if it is absent, so that an unset variable of
  // the client does not select the current instant.
  Result<std::string> GetTokenParameter(std::string_view parameter_name) const;
  EventLoop& GetLoop() const { return exchange.GetLoop(); }
  Duration GetElapsedTime() const { return GetLoop().GetTime() - start_time; }
  TimePoint GetDeadline() const { return context.service.GetDeadline(timeout); }
  void SubtractFromTimeout(Duration wait) {
    timeout -= std::min(timeout, std::chrono::floor<std::chrono::milliseconds>(wait));
  }

  // Returns what the request's token permits by the newest reload. A handler uses it after it has
  // waited for the client, who could otherwise delay a body until after a revocation.
  ScopePointer GetCurrentScope() const;
  // Returns an error once the node drains, or the token can no longer read the namespace. A wait
  // can last an hour, which must neither delay a shutdown nor outlive its token.
  Task<Status> WaitForInterruption() const;

  // Returns the result of `wait`, or the error of WaitForInterruption.
  template <typename T>
  Task<Result<T>> RunInterruptibly(Task<Result<T>> wait) const {
    const auto interrupt = [this]() -> Task<Result<T>> {
      co_return co_await WaitForInterruption();
    };
    Result<T> result = co_await Race(GetLoop(), std::move(wait), interrupt());
    DEED_CO_RETURN_IF_ERROR(GetCurrentScope()->Check(Permission::kRead, namespace_name));
    co_return result;
  }

  // Adds the elapsed time to the histograms of resolves.
  void RecordResolveLatency() const;

  Task<Status> Respond(HttpResponse response);
  Task<Status> RespondWithJson(const Json& body, int status = 200, HttpHeaders headers = {});
  Task<Status> RespondWithJsonText(std::string text, int status, HttpHeaders headers);
  Task<Status> RespondWithError(const Status& error, int status, HttpHeaders headers = {});

  // A report on the node never waits, so a large one fails with kOverloaded if it has no memory.
  Task<Status> RespondWithReport(std::string text, std::string content_type = "application/json");

  // Returns the result of `fetch` once `memory` covers its response. One that does not fit is
  // freed, and fetched again after the wait for its size. `fetch` must use the remaining `timeout`.
  template <typename T>
  Task<Result<std::shared_ptr<T>>> FetchReserved(std::function<Task<Result<T>>()> fetch) {
    const TimePoint deadline = GetDeadline();
    while (true) {
      DEED_CO_ASSIGN_OR_RETURN(T value, co_await fetch());
      const uint64_t size = EstimateResponseBytes(value);
      if (memory.TryResize(MemoryClass::kBulkReply, size)) {
        co_return std::make_shared<T>(std::move(value));
      }
      value = T();
      memory.SetSize(0);
      DEED_CO_RETURN_IF_ERROR(
          co_await memory.Resize(GetLoop(), MemoryClass::kBulkReply, size, deadline));
      timeout = std::chrono::ceil<std::chrono::milliseconds>(
          std::max(deadline - GetLoop().GetTime(), Duration::zero()));
    }
  }

  // Sends a `value` whose size grows with `entry_count`. A worker encodes and frees a large one,
  // and `memory` then covers the text.
  template <typename T>
  Task<Status> RespondWithEntries(std::shared_ptr<T> value, size_t entry_count,
                                  HttpHeaders headers = {}, int status = 200) {
    constexpr size_t kMaxLoopEntryCount = 100;
    auto encode = [entries = std::move(value)] { return FormatResult(*entries); };
    std::string text =
        co_await (entry_count > kMaxLoopEntryCount ? RunOnWorker(GetLoop(), std::move(encode))
                                                   : GetLoop().RunIoStep(std::move(encode)));
    memory.SetSize(text.size());
    co_return co_await RespondWithJsonText(std::move(text), status, std::move(headers));
  }

  ApiContext& context;
  HttpExchange& exchange;
  TimePoint start_time;
  // For the JSON of the request or of the response.
  MemoryReservation memory{exchange.GetMemoryAccount()};
  RequestTarget target;
  // The router checks the path against it. A handler checks the namespaces that a body names.
  ScopePointer scope;
  // The variable segments of the path. `name` is that of a part, an upload or an operation.
  std::string namespace_name;
  std::string name;
  std::string file_path;
  std::chrono::milliseconds timeout = kDefaultTimeout;
  // Set for a mutation.
  std::optional<OperationId> operation_id;
  bool is_read = false;  // True if the route changes nothing.
  // Once it is set, an error can only reset the connection.
  bool is_response_started = false;
};

}  // namespace deed
