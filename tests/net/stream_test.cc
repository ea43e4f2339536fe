#include "net/stream.h"

#include "net/listener.h"
#include "tests/net/test_support.h"

namespace deed {
namespace {

TEST(StreamTest, AReadThatIsCancelledOnAnIoThreadLosesNoInput) {
  EventLoop loop;
  loop.RunBlocking([&]() -> Task<> {
    loop.SetIoOptions({.busy_percent = 0});
    Listener listener = GetValue(Listener::Bind(loop, "127.0.0.1:0"));
    const auto client = co_await ConnectRaw(loop, FormatHostPort(listener.GetAddress()));
    Stream server(loop, co_await listener.Accept());
    server.SetIdleTimeout(kTestTimeout);
    co_await WriteText(*client, "first");
    co_await WaitUntil(loop, [&] { return server.GetSocket().GetUnreadBytes() == 5; });
    const auto end_at_once = []() -> Task<Status> {
      co_return Status(StatusCode::kUnavailable, "cancelled");
    };
    EXPECT_EQ((co_await Race(loop, server.ReadMoreInput(), end_at_once())).message(), "cancelled");
    co_await WriteText(server, "reply");
    EXPECT_EQ(co_await ReadText(server, "first"), "first");
    EXPECT_EQ(co_await ReadText(*client, "reply"), "reply");
  });
}

}  // namespace
}  // namespace deed
