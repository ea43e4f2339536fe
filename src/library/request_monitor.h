#pragma once

#include <cstdint>
#include <functional>
#include <numeric>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/log_throttle.h"
#include "library/metrics.h"
#include "net/http_message.h"
#include "runtime/request_trace.h"
#include "runtime/task_scope.h"

namespace deed {

class RequestStatistics;

inline uint64_t CountContentBytes(const std::vector<std::string>& contents) {
  return std::transform_reduce(contents.begin(), contents.end(), uint64_t{0}, std::plus(),
                               [](const std::string& content) { return content.size(); });
}

// Attributes the requests of the library, the HTTP API and the gateway to their namespaces and
// principals, and logs the slow ones. Use it on the node's thread.
class RequestMonitor {
 public:
  // `statistics` must outlive the monitor.
  RequestMonitor(Runtime& runtime, RequestStatistics& statistics, const NodeOptions& options);

  // These do nothing unless `trace` has a kind.
  void RecordHttpRequest(RequestTrace& trace, const HttpRequestHead& head);
  void RecordLibraryCall(RequestTrace& trace, std::string_view method_name);

  // Returns the result of `read`, and records it as a call of the library. `count_bytes` takes a T.
  template <typename T, typename CountBytes>
  Task<Result<T>> MeasureRead(std::string_view method_name, std::string namespace_name,
                              Task<Result<T>> read, CountBytes count_bytes) {
    RequestTrace trace;
    trace.kind = CallKind::kRead;
    trace.namespace_name = std::move(namespace_name);
    trace.start_time = runtime_.GetTime();
    Result<T> result = co_await std::move(read);
    trace.is_failed = IsTransient(result.code());
    trace.transferred_bytes = result.ok() ? count_bytes(*result) : 0;
    RecordLibraryCall(trace, method_name);
    co_return result;
  }

  // The same for a read of no file bytes.
  template <typename T>
  Task<Result<T>> MeasureRead(std::string_view method_name, std::string namespace_name,
                              Task<Result<T>> read) {
    return MeasureRead(method_name, std::move(namespace_name), std::move(read),
                       [](const T&) { return uint64_t{0}; });
  }

  // The same for a resolve, whose latency has a histogram of its own.
  template <typename T>
  Task<Result<T>> MeasureResolve(std::string_view method_name, std::string namespace_name,
                                 Task<Result<T>> resolve) {
    const TimePoint start_time = runtime_.GetTime();
    Result<T> result =
        co_await MeasureRead(method_name, std::move(namespace_name), std::move(resolve));
    metrics_.RecordResolve(runtime_.GetTime() - start_time);
    co_return result;
  }

  Metrics& metrics() { return metrics_; }

 private:
  // Returns true if the request must be logged.
  bool RecordRequest(RequestTrace& trace);
  void LogSlowRequest(const RequestTrace& trace, std::string_view action,
                      std::string_view traceparent);
  Task<> StartWindows();

  Runtime& runtime_;
  RequestStatistics& statistics_;
  const std::string own_principal_;
  const Duration slow_threshold_;  // Zero logs nothing.
  Metrics metrics_;
  LogThrottle slow_warnings_{1s};
  uint64_t unlogged_count_ = 0;
  TaskScope tasks_{runtime_};
};

}  // namespace deed
