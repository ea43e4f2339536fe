#include "net/blocking_http_call.h"

#include <utility>

#include "base/errors.h"
#include "net/dialer.h"
#include "net/http_tls.h"
#include "net/http_wire.h"
#include "runtime/combinators.h"

namespace deed {

struct BlockingHttpCall::Connection {
  Connection(EventLoop& loop, std::unique_ptr<Stream> connected)
      : stream(std::move(connected)), tasks(loop) {
    last_write.Set(Status());
  }

  std::unique_ptr<Stream> stream;
  HttpReader<false> reader{*stream};
  // These run while the caller produces or consumes another piece.
  Future<Status> last_write;
  std::optional<Future<Result<Cord>>> next_piece;
  TaskScope tasks;
};

BlockingHttpCall::BlockingHttpCall(EventLoop& loop, HostPort address, Duration idle_timeout)
    : loop_(loop), address_(std::move(address)), idle_timeout_(idle_timeout) {}

BlockingHttpCall::~BlockingHttpCall() {
  loop_.RunBlocking([&]() -> Task<> {
    connection_.reset();
    co_return;
  });
}

Status BlockingHttpCall::Start(const HttpRequestHead& head, uint64_t content_length) {
  std::string text =
      fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\nContent-Length: {}\r\n", head.method, head.target,
                  FormatHostPort(address_), content_length);
  DEED_RETURN_IF_ERROR(AppendHeaders(head.headers, text));
  return loop_.RunBlocking([&]() -> Task<Status> {
    Dialer dialer(loop_, address_);
    auto connected =
        co_await RunWithDeadline(loop_, dialer.Connect(), loop_.GetTime() + idle_timeout_);
    if (!connected) {
      co_return MakeError(StatusCode::kUnavailable, "timeout while connecting");
    }
    DEED_CO_ASSIGN_OR_RETURN(std::unique_ptr<Stream> stream, *std::move(connected));
    stream->SetIdleTimeout(idle_timeout_);
    if (ca_file_) {
      DEED_CO_ASSIGN_OR_RETURN(const TlsContext context, CreateVerifyingContext(*ca_file_));
      DEED_CO_RETURN_IF_ERROR(co_await RunClientHandshake(*stream, context, address_.host));
    }
    connection_ = std::make_unique<Connection>(loop_, std::move(stream));
    co_return co_await connection_->stream->Write(Cord(text + "\r\n"));
  });
}

Status BlockingHttpCall::WriteBody(Cord bytes) {
  return loop_.RunBlocking([&]() -> Task<Status> {
    co_await connection_->last_write.Wait();
    DEED_CO_RETURN_IF_ERROR(connection_->last_write.Get());
    Stream& stream = *connection_->stream;
    // Under TLS, received bytes may be a session ticket instead of a response.
    if (stream.GetSocket().GetUnreadBytes() > 0 &&
        (!ca_file_ || (co_await stream.ReadMoreInput(loop_.GetTime() + 1ms)).ok())) {
      co_return MakeError(StatusCode::kUnavailable, "the server stopped reading the request");
    }
    connection_->last_write = SpawnFuture(connection_->tasks, stream.Write(std::move(bytes)));
    co_return Status();
  });
}

Result<HttpResponse> BlockingHttpCall::ReadResponseHead() {
  HttpReader<false>& reader = connection_->reader;
  const Status status = loop_.RunBlocking([&]() -> Task<Status> {
    co_await connection_->last_write.Wait();
    co_return co_await reader.ReadHead();
  });
  if (!status.ok()) {
    return Status(StatusCode::kUnavailable, status.message());
  }
  return HttpResponse{.status = reader.GetStatusCode(), .headers = reader.GetHead().headers};
}

Result<Cord> BlockingHttpCall::ReadBodyPiece(size_t max_bytes) {
  return loop_.RunBlocking([&]() -> Task<Result<Cord>> {
    Connection& connection = *connection_;
    const auto started = std::exchange(connection.next_piece, std::nullopt);
    Result<Cord> piece =
        co_await (started ? started->Take() : connection.reader.ReadBodyPiece(max_bytes));
    if (piece.ok() && piece->size() == max_bytes) {
      connection.next_piece =
          SpawnFuture(connection.tasks, connection.reader.ReadBodyPiece(max_bytes));
    }
    co_return piece;
  });
}

}  // namespace deed
