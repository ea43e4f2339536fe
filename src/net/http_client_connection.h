// Internal to the net layer: one connection of an HttpClient.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "net/dialer.h"
#include "net/http_message.h"
#include "net/http_tls.h"
#include "runtime/task_scope.h"
#include "runtime/transfer_progress.h"

namespace deed {

// What the connections to one origin share.
struct HttpOrigin {
  EventLoop& loop;
  std::string host;
  Dialer dialer;
  TlsContext tls_context;  // Null for plain HTTP.
  size_t max_response_bytes = 0;
  std::function<bool(const HttpResponse&)> indicates_server_fault;  // May be null.
  TlsSession tls_session = nullptr;
  // When the latest exchange that failed or is overdue began. A connection that has received no
  // response since then may have failed with it, as after the restart of a NAT gateway.
  TimePoint failure_time = TimePoint::min();
  // The same for a server that answers with errors, if the host has others.
  std::optional<std::pair<Endpoint, TimePoint>> faulty_server = std::nullopt;
  // For each time in this period, a connection that was open then has received a response since.
  TimePoint live_period_start = TimePoint::max();
  TimePoint live_period_end = TimePoint::min();
  Condition abandoned_exchange_ended = {};
  uint64_t abandoned_end_count = 0;
};

// Runs each exchange in a Task of its own, so that it can outlive a cancelled caller.
class HttpClientConnection {
 public:
  explicit HttpClientConnection(HttpOrigin& origin) : origin_(origin), tasks_(origin.loop) {}

  // Connects if necessary, sends the serialized `request` and reads the response.
  Future<Result<HttpResponse>> StartExchange(Cord request, bool is_head_request);

  // Waits until the connection is established, including any handshake, or `deadline` passes.
  Task<bool> WaitUntilConnected(TimePoint deadline) const { return connected_.Wait(deadline); }

  // Prevents the request from being sent if the connection is not yet established.
  void Abandon() { is_abandoned_ = true; }

  // Records the bytes of the present exchange that the server has acknowledged or sent, and
  // returns IsAwaitingResponse. If that is true, the progress counts as of `acknowledgement_time`.
  bool RecordProgress(TransferProgress& progress, TimePoint acknowledgement_time);

  // Returns true if the server has acknowledged the whole request, and has not begun to respond.
  bool IsAwaitingResponse() const;
  Task<bool> WaitForResponseHead(TimePoint deadline);

  // Returns true if the connection has received nothing since a request that failed or is overdue.
  bool IsSuspect() const;

  bool IsBusy() const { return is_busy_; }
  bool IsClosed() const { return !is_busy_ && stream_ == nullptr; }

  // Returns false while the connection is busy, or the server may be about to close it.
  bool IsAvailable() const { return !is_busy_ && origin_.loop.GetTime() >= reuse_time_; }

  // Records a failure in the origin if the response to the present exchange is overdue, unless
  // other connections of that age still work, as when the store is only slow.
  void ReportIfOverdue();

  // Closes the connection if it is idle, and the server closed it or sent unrequested bytes, or it
  // is likely to share the fate of one that failed.
  void CloseIfStale();

 private:
  Task<> RunExchange(Cord request, bool is_head_request, Future<Result<HttpResponse>> result);
  Task<Status> Connect();
  void RecordResponse(const HttpResponse& response);
  void ReportFailure() { origin_.failure_time = std::max(origin_.failure_time, start_time_); }
  Task<Result<HttpResponse>> Exchange(Cord request, bool is_head_request);
  Task<> WriteRequest(Cord request);
  Task<Result<HttpResponse>> ReadResponse(bool is_head_request);

  HttpOrigin& origin_;
  std::unique_ptr<Stream> stream_;
  Future<bool> connected_;
  Endpoint endpoint_;
  TimePoint connect_time_;
  TimePoint start_time_;          // Of the last exchange.
  TimePoint last_response_time_;  // Or when the connection was established.
  TimePoint overdue_time_;
  TimePoint reuse_time_;
  bool has_saved_tls_session_ = false;
  bool is_busy_ = false;
  bool is_abandoned_ = false;
  bool is_reusable_ = false;
  bool is_request_written_ = false;
  bool has_response_head_ = false;
  Condition response_head_received_;
  std::optional<uint64_t> initial_byte_count_;  // Of the stream. Unset until the request is sent.
  TaskScope tasks_;
};

}  // namespace deed
