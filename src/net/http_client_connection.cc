#include "net/http_client_connection.h"

#include <openssl/ssl.h>

#include "base/errors.h"
#include "net/http_tls.h"
#include "net/http_wire.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr int kMaxInterimResponseCount = 8;
// Beyond the latency tail of a healthy store.
constexpr Duration kOverdueTime = 500ms;
// MinIO closes the connection after a 412 without notice. Its FIN must not race the next request.
constexpr Duration kReuseDelayAfter412 = 250ms;

}  // namespace

Future<Result<HttpResponse>> HttpClientConnection::StartExchange(Cord request,
                                                                 bool is_head_request) {
  is_busy_ = true;
  is_abandoned_ = false;
  start_time_ = origin_.loop.GetTime();
  overdue_time_ = start_time_ + kOverdueTime;
  is_request_written_ = false;
  has_response_head_ = false;
  initial_byte_count_.reset();
  Future<Result<HttpResponse>> result;
  tasks_.Spawn(RunExchange(std::move(request), is_head_request, result));
  return result;
}

bool HttpClientConnection::RecordProgress(TransferProgress& progress,
                                          TimePoint acknowledgement_time) {
  if (!initial_byte_count_ || stream_ == nullptr) {
    return false;
  }
  const uint64_t byte_count = stream_->GetByteCount() - *initial_byte_count_;
  const uint64_t unacknowledged_bytes =
      std::min(byte_count, stream_->GetSocket().GetUnacknowledgedBytes());
  const bool is_mid_body = unacknowledged_bytes > 0 || has_response_head_;
  const bool is_awaiting_response = is_busy_ && is_request_written_ && !is_mid_body;
  progress.Record(is_awaiting_response ? acknowledgement_time : origin_.loop.GetTime(),
                  byte_count - unacknowledged_bytes, is_mid_body);
  overdue_time_ = std::max(overdue_time_, progress.GetStallTime(kOverdueTime));
  return is_awaiting_response;
}

bool HttpClientConnection::IsAwaitingResponse() const {
  return is_busy_ && is_request_written_ && !has_response_head_ &&
         stream_->GetSocket().GetUnacknowledgedBytes() == 0;
}

Task<bool> HttpClientConnection::WaitForResponseHead(TimePoint deadline) {
  co_return co_await response_head_received_.Wait(deadline);
}

void HttpClientConnection::ReportIfOverdue() {
  if (!is_busy_ || !initial_byte_count_ || has_response_head_ ||
      origin_.loop.GetTime() < overdue_time_) {
    return;
  }
  if (start_time_ < origin_.live_period_start || start_time_ >= origin_.live_period_end ||
      origin_.loop.GetTime() >= origin_.live_period_end + kOverdueTime) {
    ReportFailure();
  } else if (origin_.dialer.HasSeveralAddresses() &&
             (!origin_.faulty_server || origin_.faulty_server->second < start_time_)) {
    origin_.faulty_server = {endpoint_, start_time_};
  }
}

bool HttpClientConnection::IsSuspect() const {
  const auto& faulty_server = origin_.faulty_server;
  const TimePoint silence_start_time =
      is_busy_ ? std::min(start_time_, last_response_time_) : last_response_time_;
  return silence_start_time <= origin_.failure_time ||
         (faulty_server && faulty_server->first == endpoint_ &&
          silence_start_time <= faulty_server->second);
}

void HttpClientConnection::CloseIfStale() {
  if (is_busy_ || stream_ == nullptr) {
    return;
  }
  if (IsSuspect()) {
    origin_.loop.Count<"net.suspect_connection_closed">();
    stream_->GetSocket().EnableResetOnClose();  // See RecordResponse.
    stream_.reset();
  } else if (!stream_->IsOpenAndIdle()) {
    origin_.loop.Count<"net.stale_connection_closed">();
    stream_.reset();
  }
}

Task<> HttpClientConnection::RunExchange(Cord request, bool is_head_request,
                                         Future<Result<HttpResponse>> result) {
  is_reusable_ = false;
  Result<HttpResponse> response = co_await Exchange(std::move(request), is_head_request);
  if (response.ok()) {
    RecordResponse(*response);
  } else if (initial_byte_count_ && response.code() == StatusCode::kUnavailable) {
    ReportFailure();
  }
  result.Set(std::move(response));
  if (!is_reusable_) {
    stream_.reset();
  } else if (is_abandoned_) {
    origin_.loop.Count<"net.abandoned_connection_kept">();
  }
  is_busy_ = false;
  if (is_abandoned_) {
    ++origin_.abandoned_end_count;
    origin_.abandoned_exchange_ended.NotifyAll();
  }
}

void HttpClientConnection::RecordResponse(const HttpResponse& response) {
  last_response_time_ = origin_.loop.GetTime();
  origin_.live_period_start = connect_time_ <= origin_.live_period_end
                                  ? std::min(origin_.live_period_start, connect_time_)
                                  : connect_time_;
  origin_.live_period_end = last_response_time_;
  if (response.status == 412) {
    reuse_time_ = last_response_time_ + kReuseDelayAfter412;
  }
  if (origin_.indicates_server_fault && origin_.indicates_server_fault(response)) {
    is_reusable_ = false;
    // After a FIN, the port would stay in TIME_WAIT, and an outage would use up all ports.
    stream_->GetSocket().EnableResetOnClose();
    // One address may be a load balancer, whose other connections lead to other servers.
    if (origin_.dialer.HasSeveralAddresses()) {
      origin_.faulty_server = {endpoint_, last_response_time_};
    }
  }
  if (origin_.tls_context != nullptr && !std::exchange(has_saved_tls_session_, true)) {
    if (TlsSession session = CopyResumableSession(*stream_)) {
      origin_.tls_session = std::move(session);
    }
  }
}

Task<Status> HttpClientConnection::Connect() {
  const StageTimer<"store.connect"> timer(origin_.loop);
  DEED_CO_ASSIGN_OR_RETURN(stream_, co_await origin_.dialer.Connect());
  origin_.loop.Count<"net.http_connection_opened">();
  endpoint_ = stream_->GetSocket().GetRemoteEndpoint();
  if (origin_.tls_context != nullptr) {
    const Status status = co_await RunClientHandshake(*stream_, origin_.tls_context, origin_.host,
                                                      origin_.tls_session);
    if (!status.ok()) {
      origin_.tls_session = nullptr;
      co_return status;
    }
    origin_.loop.Count<"net.tls_session_resumed">(SSL_session_reused(stream_->GetTls()));
  }
  connect_time_ = last_response_time_ = origin_.loop.GetTime();
  co_return Status();
}

Task<Result<HttpResponse>> HttpClientConnection::Exchange(Cord request, bool is_head_request) {
  if (stream_ == nullptr) {
    DEED_CO_RETURN_IF_ERROR(co_await Connect());
    connected_.Set(true);
  }
  if (is_abandoned_) {
    is_reusable_ = true;
    co_return MakeError(StatusCode::kUnavailable, "request was cancelled");
  }
  initial_byte_count_ = stream_->GetByteCount();
  // The server may respond before it reads the body. A failed write also ends the read.
  TaskScope writer(origin_.loop);
  is_request_written_ = stream_->TryWriteAll(request);
  if (!is_request_written_) {
    writer.Spawn(WriteRequest(std::move(request)));
  }
  Result<HttpResponse> response = co_await ReadResponse(is_head_request);
  is_reusable_ = is_reusable_ && is_request_written_;
  co_return response;
}

Task<> HttpClientConnection::WriteRequest(Cord request) {
  is_request_written_ = (co_await stream_->Write(std::move(request))).ok();
}

Task<Result<HttpResponse>> HttpClientConnection::ReadResponse(bool is_head_request) {
  const size_t max_bytes = origin_.max_response_bytes;
  for (int count = 0; count <= kMaxInterimResponseCount; ++count) {
    HttpReader<false> reader(*stream_);
    reader.skip(is_head_request);
    if (const Status status = co_await reader.ReadHead(); !status.ok()) {
      co_return Status(StatusCode::kUnavailable, status.message());
    }
    if (reader.GetStatusCode() < 200) {
      continue;
    }
    has_response_head_ = true;
    response_head_received_.NotifyAll();
    Result<Cord> body = Cord();
    if (reader.GetUnreadBytes().value_or(0) <= max_bytes) {
      body = co_await reader.ReadBodyPiece(std::max(max_bytes, max_bytes + 1));
    }
    if (!body.ok()) {
      co_return Status(StatusCode::kUnavailable, body.status().message());
    }
    if (body->size() > max_bytes || reader.GetUnreadBytes() != 0) {
      co_return MakeError(StatusCode::kTooLarge, "response body exceeds {} bytes", max_bytes);
    }
    is_reusable_ = reader.keep_alive();
    co_return HttpResponse{.status = reader.GetStatusCode(),
                           .headers = std::move(reader.GetHead().headers),
                           .body = *std::move(body)};
  }
  co_return MakeError(StatusCode::kUnavailable, "more than {} interim responses",
                      kMaxInterimResponseCount);
}

}  // namespace deed
