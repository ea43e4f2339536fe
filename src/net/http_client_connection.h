// Internal to the net layer: one connection of an HttpClient.
#pragma once

#include <memory>
#include <string>

#include "net/dialer.h"
#include "net/http_message.h"
#include "runtime/task_scope.h"
#include "runtime/transfer_progress.h"

namespace deed {

// What the connections of one client share.
struct HttpOrigin {
  EventLoop& loop;
  std::string host;
  Dialer dialer;
  TlsContext tls_context;  // Null for plain HTTP.
  size_t max_response_bytes = 0;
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

  // Records the bytes of the present exchange that the server has acknowledged or sent.
  void RecordProgress(TransferProgress& progress) const;

  bool IsBusy() const { return is_busy_; }
  bool IsClosed() const { return !is_busy_ && stream_ == nullptr; }

  // Closes the connection if it is idle and the server closed it or sent unrequested bytes.
  void CloseIfStale();

 private:
  Task<> RunExchange(Cord request, bool is_head_request, Future<Result<HttpResponse>> result);
  Task<Status> Connect();
  Task<Result<HttpResponse>> Exchange(Cord request, bool is_head_request);
  Task<Result<HttpResponse>> ReadResponse(bool is_head_request);

  HttpOrigin& origin_;
  std::unique_ptr<Stream> stream_;
  Future<bool> connected_;
  bool is_busy_ = false;
  bool is_abandoned_ = false;
  bool is_reusable_ = false;
  bool has_response_head_ = false;
  std::optional<uint64_t> initial_byte_count_;  // Of the stream. Unset until the request is sent.
  TaskScope tasks_;
};

}  // namespace deed
