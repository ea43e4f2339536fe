#include "library/request_monitor.h"

#include <algorithm>

#include "base/logging.h"
#include "base/names.h"
#include "deed/limits.h"
#include "peer/request_statistics.h"

namespace deed {
namespace {

// A write may take the threshold once more for each such number of bytes.
constexpr uint64_t kWrittenBytesPerThreshold = uint64_t{16} << 20;

// W3C Trace Context has 55 characters in version 00, and later versions may append fields.
bool IsTraceparent(std::string_view text) {
  constexpr size_t kMinSize = 55;
  constexpr size_t kMaxSize = 128;
  return text.size() >= kMinSize && text.size() <= kMaxSize &&
         text.find_first_not_of("0123456789abcdef-") == std::string_view::npos;
}

}  // namespace

RequestMonitor::RequestMonitor(Runtime& runtime, RequestStatistics& statistics,
                               const NodeOptions& options)
    : runtime_(runtime),
      statistics_(statistics),
      own_principal_("node:" + options.server_id),
      // The standard error of a command is for its user.
      slow_threshold_(options.mode == NodeMode::kServer ? options.slow_request_threshold : 0ms),
      metrics_(statistics) {
  tasks_.Spawn(StartWindows());
}

void RequestMonitor::RecordHttpRequest(RequestTrace& trace, const HttpRequestHead& head) {
  if (RecordRequest(trace)) {
    // The query is omitted, because that of a presigned URL is a credential.
    const std::string_view path = std::string_view(head.target).substr(0, head.target.find('?'));
    LogSlowRequest(trace, fmt::format("{} {}", head.method, QuoteText(path)),
                   FindHeader(head.headers, "traceparent").value_or(""));
  }
}

void RequestMonitor::RecordLibraryCall(RequestTrace& trace, std::string_view method_name) {
  // A call may have failed for these names, and a label must be UTF-8.
  if (!ValidateName("namespace", trace.namespace_name, kMaxNamespaceBytes).ok()) {
    trace.namespace_name.clear();
  }
  if (!trace.principal.empty() &&
      !ValidateName("principal", trace.principal, kMaxPrincipalBytes).ok()) {
    trace.principal.clear();
  }
  if (RecordRequest(trace)) {
    LogSlowRequest(trace, method_name, /*traceparent=*/"");
  }
}

bool RequestMonitor::RecordRequest(RequestTrace& trace) {
  if (!trace.kind) {
    return false;
  }
  if (trace.response_time == kNoDeadline) {
    trace.response_time = runtime_.GetTime();
  }
  if (trace.principal.empty()) {
    trace.principal = own_principal_;
  }
  const Duration latency = trace.response_time - trace.start_time;
  statistics_.RecordRequest(trace, latency);
  const uint64_t written_bytes = trace.kind == CallKind::kWrite ? trace.transferred_bytes : 0;
  const auto threshold_count = static_cast<int64_t>(1 + written_bytes / kWrittenBytesPerThreshold);
  if (trace.kind == CallKind::kWait || slow_threshold_ == Duration::zero() ||
      (latency - trace.caller_delay) / threshold_count < slow_threshold_) {
    return false;
  }
  runtime_.Count<"node.slow_requests">();
  const bool is_logged = slow_warnings_.ShouldLog(runtime_.GetTime());
  unlogged_count_ += is_logged ? 0 : 1;
  return is_logged;
}

void RequestMonitor::LogSlowRequest(const RequestTrace& trace, std::string_view action,
                                    std::string_view traceparent) {
  std::string fields = fmt::format("total_ms={} namespace={} principal={}",
                                   (trace.response_time - trace.start_time) / 1ms,
                                   QuoteText(trace.namespace_name), QuoteText(trace.principal));
  if (trace.operation_id) {
    fields += " operation_id=" + trace.operation_id->ToString();
  }
  if (IsTraceparent(traceparent)) {
    fields += fmt::format(" traceparent={}", traceparent);
  }
  for (const RequestTrace::Stage& stage : trace.stages()) {
    fields += fmt::format(" {}_ms={}", stage.name, stage.duration / 1ms);
  }
  GetLogger().warn("slow request: {} {} failed={} unlogged_count={}", action, fields,
                   trace.is_failed, std::exchange(unlogged_count_, 0));
}

Task<> RequestMonitor::StartWindows() {
  while (true) {
    co_await Sleep(runtime_, RequestStatistics::kWindowDuration);
    statistics_.StartWindow();
  }
}

}  // namespace deed
