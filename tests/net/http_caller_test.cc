// S92: the checks of a client that has shut down its output.
#include <sys/socket.h>

#include <future>

#include "runtime/caller.h"
#include "tests/net/test_support.h"

namespace deed {
namespace {

// Checks the caller `check_count` times, and responds with the number of positive results.
Task<> CountPositiveChecks(int check_count, HttpExchange& exchange) {
  Caller& caller = *exchange.GetCaller(HalfClosePolicy::kProbe);
  co_await exchange.WaitForDisconnect(kNoDeadline);
  int positive_count = 0;
  for (int index = 0; index < check_count; ++index) {
    positive_count += co_await caller.IsWaiting() ? 1 : 0;
  }
  std::ignore = co_await exchange.Respond({.body = Cord(std::to_string(positive_count))});
}

Task<std::unique_ptr<Stream>> SendAndShutDown(EventLoop& loop, std::string address) {
  std::unique_ptr<Stream> stream = co_await ConnectRaw(loop, std::move(address));
  co_await WriteText(*stream, "DELETE / HTTP/1.1\r\nConnection: close\r\n\r\n");
  EXPECT_EQ(shutdown(stream->GetSocket().descriptor(), SHUT_WR), 0);
  co_return stream;
}

TEST(HttpCallerTest, NineChecksSucceedAndLeaveTheResponseIntact) {
  EventLoop loop;
  const auto server = GetValue(HttpServer::Start({}, std::bind_front(CountPositiveChecks, 12)));
  const std::string response = loop.RunBlocking([&]() -> Task<std::string> {
    const auto stream = co_await SendAndShutDown(loop, server->GetAddress());
    co_return co_await ReadText(*stream);
  });
  EXPECT_THAT(response, testing::StartsWith("HTTP/1.1 200 OK\r\n"));
  EXPECT_THAT(response, testing::EndsWith("\r\n\r\n9"));
}

TEST(HttpCallerTest, ACloseAfterTheFirstProbeIsNoticed) {
  EventLoop loop;
  std::atomic<bool> has_checked = false;
  std::atomic<bool> has_closed = false;
  std::promise<bool> is_waiting;
  const auto server = GetValue(HttpServer::Start({}, [&](HttpExchange& exchange) -> Task<> {
    Caller& caller = *exchange.GetCaller(HalfClosePolicy::kProbe);
    co_await exchange.WaitForDisconnect(kNoDeadline);
    EXPECT_TRUE(co_await caller.IsWaiting());
    has_checked = true;
    co_await WaitUntil(exchange.GetLoop(), [&] { return has_closed.load(); });
    is_waiting.set_value(co_await caller.IsWaiting());
  }));
  loop.RunBlocking([&]() -> Task<> {
    const auto stream = co_await SendAndShutDown(loop, server->GetAddress());
    co_await WaitUntil(loop, [&] { return has_checked.load(); });
    co_await ReadText(*stream, "H");  // With unread bytes, the close would send a reset.
  });
  has_closed = true;
  EXPECT_FALSE(is_waiting.get_future().get());
}

}  // namespace
}  // namespace deed
