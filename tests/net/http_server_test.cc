#include <sys/resource.h>

#include <atomic>

#include "net/listener.h"
#include "tests/net/test_support.h"

namespace deed {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr const char* kLastRequest = "GET / HTTP/1.1\r\nConnection: close\r\n\r\n";

Task<> RejectRequest(HttpExchange& exchange) {
  std::ignore = co_await exchange.Respond({.status = 403, .body = Cord("denied")});
}

class HttpServerTest : public testing::Test {
 protected:
  void StartServer(HttpServer::Handler handler, HttpServerOptions options = {}) {
    server_ = GetValue(HttpServer::Start(std::move(options), std::move(handler)));
  }

  // Writes all of `request` before the first read, then reads until the connection ends.
  std::string SendRaw(const std::string& request, size_t piece_bytes = size_t{1} << 30) {
    return loop_.RunBlocking([&]() -> Task<std::string> {
      const auto stream = co_await ConnectRaw(loop_, server_->GetAddress());
      for (size_t offset = 0; offset < request.size(); offset += piece_bytes) {
        co_await WriteText(*stream, request.substr(offset, piece_bytes));
        co_await Sleep(loop_, 1ms);
      }
      std::string response = co_await ReadText(*stream);
      was_reset_ = !stream->IsAtEnd();
      co_return response;
    });
  }

  EventLoop loop_;
  std::unique_ptr<HttpServer> server_;
  bool was_reset_ = false;
};

TEST_F(HttpServerTest, ServesPipelinedRequestsInAnySegmentation) {
  StartServer(EchoBody);
  for (const size_t piece_bytes : {1, 7, 1000}) {
    EXPECT_EQ(SendRaw(std::string("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                                  "2;x=y\r\nab\r\n1\r\nc\r\n0\r\nTrailer: 1\r\n\r\n"
                                  "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"
                                  "PUT / HTTP/1.1\r\nContent-Length: 2\r\n\r\nde") +
                          kLastRequest,
                      piece_bytes),
              "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nabc"
              "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"
              "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nde"
              "HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
  }
}

TEST_F(HttpServerTest, RejectsLargeHeadsWhileOthersFillTheLimit) {
  StartServer(EchoBody, {.head_limit_bytes = 60'000});
  const std::string head = "PUT / HTTP/1.1\r\nPadding: " + std::string(50'000, 'x');
  loop_.RunBlocking([&]() -> Task<> {
    const auto stalled = co_await ConnectRaw(loop_, server_->GetAddress());
    co_await WriteText(*stalled, head + "\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n");
    EXPECT_THAT(co_await ReadText(*stalled, "\r\n\r\n"), StartsWith("HTTP/1.1 100"));

    const auto incomplete = co_await ConnectRaw(loop_, server_->GetAddress());
    co_await WriteText(*incomplete, head);
    EXPECT_THAT(co_await ReadText(*incomplete),
                testing::AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("60000 bytes")));

    const auto ordinary = co_await ConnectRaw(loop_, server_->GetAddress());
    co_await WriteText(*ordinary, kLastRequest);
    EXPECT_THAT(co_await ReadText(*ordinary), StartsWith("HTTP/1.1 200"));

    co_await WriteText(*stalled, "x" + head + "\r\nConnection: close\r\n\r\n");
    EXPECT_THAT(co_await ReadText(*stalled), HasSubstr("xHTTP/1.1 200"));
  });
}

TEST_F(HttpServerTest, SendsContinueOnlyWhenTheHandlerReads) {
  const std::string head = "PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n";
  StartServer(EchoBody);
  loop_.RunBlocking([&]() -> Task<> {
    const auto stream = co_await ConnectRaw(loop_, server_->GetAddress());
    co_await WriteText(*stream, head);
    EXPECT_EQ(co_await ReadText(*stream, "\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
    co_await WriteText(*stream, "xy");
    EXPECT_THAT(co_await ReadText(*stream, "xy"), StartsWith("HTTP/1.1 200"));
  });
  StartServer(RejectRequest);
  EXPECT_EQ(SendRaw(head),
            "HTTP/1.1 403 Forbidden\r\nContent-Length: 6\r\nConnection: close\r\n\r\ndenied");
}

TEST_F(HttpServerTest, SendsContinueForAnEmptyBody) {
  StartServer(EchoBody);
  const std::string head = "PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 0\r\n\r\n";
  EXPECT_THAT(SendRaw(head + kLastRequest),
              StartsWith("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200"));
}

TEST_F(HttpServerTest, HeadResponseHasTheLengthButNoBody) {
  StartServer(RejectRequest);
  EXPECT_THAT(SendRaw(std::string("HEAD / HTTP/1.1\r\n\r\n") + kLastRequest),
              StartsWith("HTTP/1.1 403 Forbidden\r\nContent-Length: 6\r\n\r\nHTTP/1.1 403"));
}

TEST_F(HttpServerTest, EarlyResponseReachesAClientThatWritesItsWholeBodyFirst) {
  StartServer(RejectRequest);
  for (const size_t size : {size_t{1000}, size_t{32} << 20}) {
    const std::string response =
        SendRaw(fmt::format("PUT / HTTP/1.1\r\nContent-Length: {}\r\n\r\n{}{}", size,
                            std::string(size, 'x'), kLastRequest));
    EXPECT_THAT(response, EndsWith("denied"));
    EXPECT_EQ(response.contains("deniedHTTP/1.1 403"), size == 1000);
  }
}

TEST_F(HttpServerTest, RejectsMalformedAndOversizedRequests) {
  StartServer(EchoBody);
  for (const char* request :
       {"\x16\x03\x01 x\r\n\r\n", "GET / HTTP/1.1\r\nNo colon\r\n\r\n",
        "PUT / HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
        "PUT / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n",
        "PUT / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n",
        "PUT / HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n",
        "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"}) {
    EXPECT_THAT(SendRaw(request), StartsWith("HTTP/1.1 400")) << request;
  }
  const auto send_target = [&](size_t size) {
    return SendRaw(fmt::format("GET /{} HTTP/1.0\r\n\r\n", std::string(size, 'a')));
  };
  EXPECT_THAT(send_target(32 << 10), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(send_target(100 << 10), StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServerTest, ReadBodyEnforcesItsLimit) {
  StartServer([](HttpExchange& exchange) -> Task<> {
    const Result<Cord> body = co_await exchange.ReadBody(2);
    std::ignore = co_await exchange.Respond({.body = Cord(body.status().message())});
  });
  for (const char* rest : {"Content-Length: 3\r\n\r\nabc",
                           "Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n\r\n"}) {
    EXPECT_THAT(SendRaw(std::string("PUT / HTTP/1.1\r\nConnection: close\r\n") + rest),
                EndsWith("exceeds 2 bytes"));
  }
}

TEST_F(HttpServerTest, IncompleteResponseResetsTheConnection) {
  StartServer([](HttpExchange& exchange) -> Task<> {
    std::ignore = co_await exchange.StartResponse({.body = Cord("a")}, 2);
    EXPECT_FALSE((co_await exchange.WriteBody(Cord("bc"))).ok());
  });
  SendRaw(kLastRequest);
  EXPECT_TRUE(was_reset_);
}

TEST_F(HttpServerTest, HeaderWithLineBreakIsNeverSent) {
  StartServer([](HttpExchange& exchange) -> Task<> {
    const Status status = co_await exchange.Respond({.headers = {{"A", "1\r\nB: 2"}}});
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
  });
  EXPECT_EQ(SendRaw(kLastRequest), "");
}

TEST_F(HttpServerTest, IdleTimeoutFreesTheSlotForAWaitingConnection) {
  StartServer(EchoBody, {.max_connection_count = 1, .idle_timeout = 500ms});
  loop_.RunBlocking([&]() -> Task<> {
    const auto idle = co_await ConnectRaw(loop_, server_->GetAddress());
    const auto waiting = co_await ConnectRaw(loop_, server_->GetAddress());
    co_await WriteText(*waiting, kLastRequest);
    EXPECT_THAT(co_await ReadText(*waiting), StartsWith("HTTP/1.1 200"));
    EXPECT_FALSE(idle->IsOpenAndIdle());
  });
}

TEST_F(HttpServerTest, HandlerObservesADisconnect) {
  std::atomic<bool> is_disconnected = false;
  StartServer([&](HttpExchange& exchange) -> Task<> {
    co_await exchange.WaitForDisconnect(kNoDeadline);
    is_disconnected = true;
  });
  loop_.RunBlocking([&]() -> Task<> {
    co_await WriteText(*co_await ConnectRaw(loop_, server_->GetAddress()), kLastRequest);
    co_await WaitUntil(loop_, [&] { return is_disconnected.load(); });
  });
  server_.reset();
}

TEST_F(HttpServerTest, RebindsItsPortAtOnceAndReportsAPortInUse) {
  StartServer(EchoBody);
  SendRaw(kLastRequest);
  const HttpServerOptions options{.listen_address = server_->GetAddress()};
  EXPECT_THAT(HttpServer::Start(options, EchoBody).status().message(), HasSubstr("in use"));
  server_.reset();
  StartServer(EchoBody, options);
  EXPECT_THAT(SendRaw(kLastRequest), StartsWith("HTTP/1.1 200"));
}

TEST(ListenerTest, AcceptsAgainAfterDescriptorExhaustion) {
  EventLoop loop;
  loop.RunBlocking([&]() -> Task<> {
    Listener listener = GetValue(Listener::Bind(loop, "127.0.0.1:0"));
    const auto client = co_await ConnectRaw(loop, FormatHostPort(listener.GetAddress()));
    rlimit original_limit{};
    getrlimit(RLIMIT_NOFILE, &original_limit);
    const rlimit zero_limit{0, original_limit.rlim_max};
    TaskScope scope(loop);
    const auto socket = SpawnFuture(scope, listener.Accept());
    setrlimit(RLIMIT_NOFILE, &zero_limit);
    co_await WaitUntil(loop, [&] { return GetCounter(loop, "net.accept_failed") > 1; });
    setrlimit(RLIMIT_NOFILE, &original_limit);
    EXPECT_GE((co_await socket.Take()).descriptor(), 0);
  });
}

TEST(ListenAddressTest, DetectsLoopback) {
  EXPECT_TRUE(*IsLoopbackAddress("localhost:1"));
  EXPECT_TRUE(*IsLoopbackAddress("[::1]:1"));
  EXPECT_FALSE(*IsLoopbackAddress("0.0.0.0:1"));
}

}  // namespace
}  // namespace deed
