#include "net/http_server_connection.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <boost/beast/http/status.hpp>
#include <limits>

#include "base/errors.h"
#include "net/http_caller.h"
#include "net/http_wire.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// Up to this many unread body bytes are discarded to keep the connection.
constexpr uint64_t kMaxDrainBytes = uint64_t{1} << 20;
// No memory is reserved for them, so a connection holds only this many at a time.
constexpr size_t kDrainPieceBytes = size_t{4} << 10;
constexpr uint64_t kMaxUnreservedResponseBytes = uint64_t{8} << 10;
constexpr Duration kLingerIdleTimeout = 5s;
constexpr Duration kMaxLingerTime = 60s;

// Discards input until the connection ends or is idle for too long, and returns the cause.
Task<Status> DiscardInput(Stream& stream) {
  while (true) {
    stream.ConsumeInput(stream.GetInput().size());
    DEED_CO_RETURN_IF_ERROR(co_await stream.ReadMoreInput());
  }
}

int GetRejectionStatus(StatusCode head_error_code) {
  if (head_error_code == StatusCode::kOverloaded) {
    return 503;
  }
  return head_error_code == StatusCode::kTooLarge ? 431 : 400;
}

class ServerExchange final : public HttpExchange {
 public:
  ServerExchange(EventLoop& loop, ClientRegistry::Connection& connection)
      : loop_(loop),
        connection_(connection),
        stream_(connection.stream),
        head_reservation_(connection.account),
        reader_(stream_) {}

  // Returns true if the connection can carry another request.
  Task<bool> Serve(const HttpServer::Handler& handler) {
    const Status status = co_await reader_.ReadHead(&head_reservation_);
    if (status.code() == StatusCode::kUnavailable) {
      co_return false;
    }
    if (status.ok()) {
      const std::string_view expectation = FindHeader(GetRequest().headers, "Expect").value_or("");
      // Also for an empty body: otherwise botocore misparses the connection's next response.
      is_continue_pending_ =
          !reader_.IsHttp10() && absl::EqualsIgnoreCase(ToAbslView(expectation), "100-continue");
      trace().start_time = loop_.GetTime();
      SetRequestStartTime(trace().start_time);
      co_await handler(*this);
      SetRequestStartTime(kNoDeadline);
    } else {
      malformed_error_ = status;
    }
    if (!malformed_error_.ok() && !is_response_started_) {
      std::ignore = co_await Respond({.status = GetRejectionStatus(status.code()),
                                      .headers = {{"Content-Type", "text/plain"}},
                                      .body = Cord(malformed_error_.message() + "\n")});
    }
    co_return co_await Finish();
  }

  EventLoop& GetLoop() override { return loop_; }
  std::shared_ptr<MemoryAccount> GetMemoryAccount() const override { return connection_.account; }
  const HttpRequestHead& GetRequest() const override { return reader_.GetHead(); }
  std::optional<uint64_t> GetContentLength() const override { return reader_.GetContentLength(); }

  Task<Result<Cord>> ReadBodyPiece(size_t max_bytes) override {
    return RunBodyRead(reader_.ReadBodyPiece(max_bytes));
  }
  Task<Result<Cord>> ReadAvailableBody(size_t max_bytes) override {
    return RunBodyRead(reader_.ReadAvailableBody(max_bytes));
  }

  Task<Result<Cord>> RunBodyRead(Task<Result<Cord>> read) {
    if (is_input_discarded_) {
      co_return MakeError(StatusCode::kUnavailable, "WaitForDisconnect discarded the body");
    }
    if (std::exchange(is_continue_pending_, false) && !is_response_started_) {
      DEED_CO_RETURN_IF_ERROR(co_await Write(Cord("HTTP/1.1 100 Continue\r\n\r\n")));
    }
    const TimePoint start_time = loop_.GetTime();
    Result<Cord> piece = co_await read;
    trace().AddCallerStage("request.body", loop_.GetTime() - start_time);
    trace().transferred_bytes += piece.ok() ? piece->size() : 0;
    if (!piece.ok() && piece.code() != StatusCode::kUnavailable) {
      malformed_error_ = piece.status();
    }
    co_return piece;
  }

  Task<Status> StartResponse(HttpResponse response, uint64_t content_length) override {
    if (is_response_started_ || response.body.size() > content_length) {
      co_return MakeError(StatusCode::kInvalidArgument,
                          "response was already started, or its body exceeds content_length {}",
                          content_length);
    }
    DEED_CO_ASSIGN_OR_RETURN(std::string head, FormatHead(response, content_length));
    is_response_started_ = true;
    trace().response_time = loop_.GetTime();
    trace().is_failed = response.status >= 500;
    is_body_omitted_ = GetRequest().method == "HEAD" || !HasBody(response.status);
    Cord bytes(std::move(head));
    bytes.RemovePrefix(caller_ ? caller_->probe_bytes() : 0);
    if (!is_body_omitted_) {
      unsent_bytes_ = content_length - response.body.size();
      trace().transferred_bytes += response.body.size();
      bytes.Append(std::move(response.body));
    }
    co_return co_await Write(std::move(bytes));
  }

  Task<Status> WriteBody(Cord bytes) override { return WriteBodyBytes(std::move(bytes), nullptr); }

  Task<Status> WriteRepeatableBody(Cord bytes,
                                   const std::function<void(size_t)>& on_stall) override {
    return WriteBodyBytes(std::move(bytes), [this, on_stall](size_t discarded_bytes) {
      unsent_bytes_ += discarded_bytes;
      trace().transferred_bytes -= std::min<uint64_t>(discarded_bytes, trace().transferred_bytes);
      on_stall(discarded_bytes);
    });
  }

  Task<Status> WriteBodyBytes(Cord bytes, std::function<void(size_t)> on_stall) {
    if (is_body_omitted_) {
      co_return Status();
    }
    if (bytes.size() > unsent_bytes_) {
      co_return MakeError(StatusCode::kInvalidArgument,
                          "{} bytes exceed the {} bytes that remain of content_length",
                          bytes.size(), unsent_bytes_);
    }
    unsent_bytes_ -= bytes.size();
    trace().transferred_bytes += bytes.size();
    co_return co_await Write(std::move(bytes), std::move(on_stall));
  }

  bool HasClientLeft() override { return stream_.IsHungUp(); }

  Caller* GetCaller(HalfClosePolicy policy) override {
    DEED_CHECK(!is_response_started_);
    return caller_ ? &*caller_ : &caller_.emplace(loop_, stream_, policy);
  }

  Task<> WaitForDisconnect(TimePoint deadline) override {
    // A bounded amount of input is kept, because the handler may still read it.
    while (loop_.GetTime() < deadline && (co_await stream_.ReadMoreInput(deadline)).ok()) {
      if (stream_.GetInput().size() > kMaxDrainBytes) {
        is_input_discarded_ = true;
        stream_.ConsumeInput(stream_.GetInput().size());
      }
    }
  }

 private:
  static bool HasBody(int status_code) { return status_code != 204 && status_code != 304; }

  void SetRequestStartTime(TimePoint time) {
    connection_.request_start_time = time;
    stream_.ResetLag();
  }

  Result<std::string> FormatHead(const HttpResponse& response, uint64_t content_length) {
    namespace http = boost::beast::http;
    const std::string_view reason = http::obsolete_reason(http::int_to_status(response.status));
    std::string head;
    head.reserve(kTypicalHttpHeadBytes);
    absl::StrAppend(&head, "HTTP/1.1 ", response.status, " ", ToAbslView(reason), "\r\n");
    DEED_RETURN_IF_ERROR(AppendHeaders(response.headers, head));
    if (HasBody(response.status)) {
      absl::StrAppend(&head, "Content-Length: ", content_length, "\r\n");
    }
    const auto connection_header = FindHeader(response.headers, "Connection");
    // A saturated node has more connections than it can serve.
    const bool is_shed = response.status == 503 && connection_.registry.cpu_load().is_saturated;
    is_persistent_ =
        !is_shed && connection_header != "close" && CanDrainRequest() && reader_.keep_alive();
    if (!connection_header && (!is_persistent_ || reader_.IsHttp10())) {
      head += is_persistent_ ? "Connection: keep-alive\r\n" : "Connection: close\r\n";
    }
    return std::move(head) + "\r\n";
  }

  // A client that waits for "100 Continue" may or may not send its body.
  bool CanDrainRequest() const {
    return malformed_error_.ok() && !is_continue_pending_ && !is_input_discarded_ &&
           reader_.GetUnreadBytes().value_or(kMaxDrainBytes + 1) <= kMaxDrainBytes;
  }

  Task<Status> Write(Cord bytes, std::function<void(size_t)> on_stall = nullptr) {
    if (std::exchange(is_write_incomplete_, true)) {
      co_return MakeError(StatusCode::kUnavailable, "an earlier write did not complete");
    }
    if (stream_.TryWriteAll(bytes)) {
      is_write_incomplete_ = false;
      co_return Status();
    }
    // The bytes count while the client receives them, even if the handler has not reserved them.
    MemoryReservation memory(connection_.account);
    if (const uint64_t reserved_bytes = connection_.account->reserved_bytes;
        bytes.size() > reserved_bytes + kMaxUnreservedResponseBytes) {
      memory.SetClass(MemoryClass::kMessage);
      memory.SetSize(bytes.size() - reserved_bytes);
    }
    DEED_CO_RETURN_IF_ERROR(co_await stream_.Write(std::move(bytes), std::move(on_stall)));
    is_write_incomplete_ = false;
    co_return Status();
  }

  Task<bool> Finish() {
    if (!is_response_started_ || is_write_incomplete_ || unsent_bytes_ > 0) {
      stream_.GetSocket().EnableResetOnClose();
      co_return false;
    }
    if (is_persistent_ && CanDrainRequest()) {
      while (reader_.GetUnreadBytes() != 0) {
        if (!(co_await reader_.ReadBodyPiece(kDrainPieceBytes)).ok()) {
          co_return false;
        }
      }
      co_return true;
    }
    // Closing with unread input would send RST, which can destroy the response in transit.
    stream_.GetSocket().ShutDownOutput();
    stream_.SetIdleTimeout(kLingerIdleTimeout);
    co_await RunWithDeadline(loop_, DiscardInput(stream_), loop_.GetTime() + kMaxLingerTime);
    co_return false;
  }

  EventLoop& loop_;
  ClientRegistry::Connection& connection_;
  Stream& stream_;
  MemoryReservation head_reservation_;
  HttpReader<true> reader_;
  std::optional<HttpCaller> caller_;
  Status malformed_error_;
  uint64_t unsent_bytes_ = 0;
  bool is_continue_pending_ = false;
  bool is_input_discarded_ = false;
  bool is_response_started_ = false;
  bool is_body_omitted_ = false;
  bool is_write_incomplete_ = false;
  bool is_persistent_ = false;
};

}  // namespace

Task<Result<Cord>> HttpExchange::ReadBody(size_t max_bytes) {
  if (GetContentLength().value_or(0) <= max_bytes) {
    const size_t probe_bytes = std::min(max_bytes, std::numeric_limits<size_t>::max() - 1) + 1;
    Result<Cord> body = co_await ReadBodyPiece(probe_bytes);
    if (!body.ok() || body->size() <= max_bytes) {
      co_return body;
    }
  }
  co_return MakeError(StatusCode::kTooLarge, "request body exceeds {} bytes", max_bytes);
}

Task<Status> HttpExchange::Respond(HttpResponse response) {
  const uint64_t content_length = response.body.size();
  return StartResponse(std::move(response), content_length);
}

Task<> ServeHttpConnection(EventLoop& loop, ClientRegistry::Connection& connection,
                           const HttpServer::Handler& handler) {
  bool is_persistent = true;
  while (is_persistent) {
    ServerExchange exchange(loop, connection);
    is_persistent = co_await exchange.Serve(handler);
  }
}

}  // namespace deed
