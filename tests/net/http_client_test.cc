#include <atomic>

#include "tests/net/test_support.h"

namespace deed {
namespace {

TEST(HttpClientSmoke, Echo) {
  EventLoop loop;
  auto server = GetValue(HttpServer::Start({.thread_count = 3}, EchoBody));
  loop.RunBlocking([&]() -> Task<> {
    auto client =
        GetValue(HttpClient::Create(loop, {.base_url = "http://" + server->GetAddress()}));
    for (const size_t size : {0, 1, 5000, 20 << 20}) {
      const Cord body = CreatePattern(size);
      EXPECT_TRUE(GetValue(co_await client->Send({"PUT", "/", {}}, body, kNoDeadline)).body ==
                  body);
      EXPECT_EQ(GetValue(co_await client->Send({"HEAD", "/", {}}, body, kNoDeadline)).status, 200);
    }
    EXPECT_EQ(GetCounter(loop, "net.http_connection_opened"), 1);
  });
}

}  // namespace
}  // namespace deed
