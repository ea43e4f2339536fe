#include "net/listener.h"
#include "tests/net/test_support.h"

namespace deed {
namespace {

using testing::HasSubstr;

constexpr const char* kOkResponse = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";

// The test plays the server on raw sockets.
class HttpClientTest : public testing::Test {
 protected:
  void RunTest(const std::function<Task<>()>& test, HttpClientOptions options = {}) {
    loop_.RunBlocking([&]() -> Task<> {
      listener_.emplace(GetValue(Listener::Bind(loop_, "127.0.0.1:0")));
      options.base_url = "http://" + FormatHostPort(listener_->GetAddress());
      client_ = GetValue(HttpClient::Create(loop_, options));
      co_await test();
      client_.reset();
      scope_.CancelAll();
      listener_.reset();
    });
  }

  Future<Result<HttpResponse>> StartSend(Cord body = {}, Duration timeout = kTestTimeout) {
    return SpawnFuture(scope_,
                       client_->Send({"PUT", "/", {}}, std::move(body), loop_.GetTime() + timeout));
  }

  // Accepts a connection and reads a request head from it.
  Task<std::unique_ptr<Stream>> AcceptRequest() {
    auto stream = std::make_unique<Stream>(loop_, co_await listener_->Accept());
    stream->SetIdleTimeout(kTestTimeout);
    co_await ReadText(*stream, "\r\n\r\n");
    co_return stream;
  }

  // Answers a request on a new connection with `text`, then closes the connection.
  Task<Result<HttpResponse>> ReceiveResponse(std::string text) {
    const auto response = StartSend();
    co_await WriteText(*co_await AcceptRequest(), std::move(text));
    co_return co_await response.Take();
  }

  EventLoop loop_;
  std::optional<Listener> listener_;
  std::unique_ptr<HttpClient> client_;
  TaskScope scope_{loop_};
};

TEST_F(HttpClientTest, ReadsEveryKindOfFraming) {
  RunTest([&]() -> Task<> {
    for (const char* text :
         {"HTTP/1.0 200 OK\r\n\r\nok",
          "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\nok",
          "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\no\r\n1\r\nk\r\n0\r\n\r\n"}) {
      EXPECT_EQ(GetValue(co_await ReceiveResponse(text)).body, "ok");
    }
  });
}

TEST_F(HttpClientTest, BrokenResponseFailsWithoutARetry) {
  RunTest([&]() -> Task<> {
    for (const char* text :
         {"", "garbage\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nok",
          "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n"}) {
      EXPECT_EQ((co_await ReceiveResponse(text)).code(), StatusCode::kUnavailable) << text;
    }
    EXPECT_EQ(GetCounter(loop_, "net.http_connection_opened"), 4);
    listener_.reset();
    EXPECT_THAT((co_await StartSend().Take()).status().message(), HasSubstr("refused"));
  });
}

TEST_F(HttpClientTest, OversizedResponseFails) {
  const auto test = [&]() -> Task<> {
    for (const char* text : {kOkResponse, "HTTP/1.0 200 OK\r\n\r\nok"}) {
      EXPECT_EQ((co_await ReceiveResponse(text)).code(), StatusCode::kTooLarge);
    }
  };
  RunTest(test, {.max_response_bytes = 1});
}

TEST_F(HttpClientTest, ConnectionClosedWhileIdleIsNotReused) {
  RunTest([&]() -> Task<> {
    EXPECT_TRUE((co_await ReceiveResponse(kOkResponse)).ok());
    EXPECT_TRUE((co_await ReceiveResponse(kOkResponse)).ok());
    EXPECT_EQ(GetCounter(loop_, "net.stale_connection_closed"), 1);
  });
}

// Unlike a FIN, a reset leaves no port in TIME_WAIT.
TEST_F(HttpClientTest, ResetsTheConnectionAfterAServerFault) {
  const auto test = [&]() -> Task<> {
    const auto response = StartSend();
    const auto stream = co_await AcceptRequest();
    co_await WriteText(*stream, "HTTP/1.1 503 Unavailable\r\nContent-Length: 0\r\n\r\n");
    EXPECT_TRUE((co_await response.Take()).ok());
    const Status status = co_await stream->ReadMoreInput(loop_.GetTime() + kTestTimeout);
    EXPECT_THAT(status.message(), HasSubstr("reset"));
  };
  RunTest(test, {.indicates_server_fault = [](const HttpResponse& response) {
            return response.status == 503;
          }});
}

TEST_F(HttpClientTest, ClosesTheConnectionAfterConnectionCloseOrAServerFault) {
  const auto test = [&]() -> Task<> {
    for (const char* head : {"HTTP/1.1 200 OK\r\nConnection: close", "HTTP/1.1 502 Bad Gateway"}) {
      const auto response = StartSend();
      const auto stream = co_await AcceptRequest();
      co_await WriteText(*stream, std::string(head) + "\r\nContent-Length: 0\r\n\r\n");
      EXPECT_TRUE((co_await response.Take()).ok());
      co_await SleepUntil(TimePoint::min());  // The loop polls once.
      EXPECT_FALSE(stream->IsOpenAndIdle());
    }
  };
  RunTest(test, {.indicates_server_fault = [](const HttpResponse& response) {
            return response.status == 502;
          }});
}

TEST_F(HttpClientTest, ReusesTheConnectionSomeTimeAfterA412) {
  RunTest([&]() -> Task<> {
    const auto rejection = StartSend();
    const auto stream = co_await AcceptRequest();
    co_await WriteText(*stream, "HTTP/1.1 412 Failed\r\nContent-Length: 0\r\n\r\n");
    EXPECT_TRUE((co_await rejection.Take()).ok());
    co_await Sleep(loop_, 300ms);
    const auto response = StartSend();
    co_await ReadText(*stream, "\r\n\r\n");
    co_await WriteText(*stream, kOkResponse);
    EXPECT_TRUE((co_await response.Take()).ok());
    EXPECT_EQ(GetCounter(loop_, "net.http_connection_opened"), 1);
  });
}

TEST_F(HttpClientTest, RetryAvoidsIdleConnectionsAfterAFailureOrAnOverdueResponse) {
  RunTest([&]() -> Task<> {
    for (const Duration timeout : {Duration(600ms), kTestTimeout}) {
      const std::array responses = {StartSend(), StartSend(), StartSend()};
      std::vector<std::unique_ptr<Stream>> streams;
      while (streams.size() < responses.size()) {
        streams.push_back(co_await AcceptRequest());
      }
      for (const auto& stream : streams) {
        co_await WriteText(*stream, kOkResponse);
      }
      for (const auto& response : responses) {
        EXPECT_TRUE((co_await response.Take()).ok());
      }
      const uint64_t closed_count = GetCounter(loop_, "net.suspect_connection_closed");
      StartSend({}, timeout);  // The server no longer answers on any of the three connections.
      co_await Sleep(loop_, 100ms);
      co_await Sleep(loop_, 600ms);
      EXPECT_TRUE((co_await ReceiveResponse(kOkResponse)).ok());
      EXPECT_EQ(GetCounter(loop_, "net.suspect_connection_closed") - closed_count, 2);
      streams.clear();
      co_await scope_.Join();
    }
  });
}

TEST_F(HttpClientTest, OverdueResponseClosesNoConnectionWhileOthersReceiveResponses) {
  RunTest([&]() -> Task<> {
    const auto first = StartSend();
    const auto idle_stream = co_await AcceptRequest();
    const auto second = StartSend();
    const auto busy_stream = co_await AcceptRequest();
    const auto third = StartSend();
    const auto slow_stream = co_await AcceptRequest();
    co_await WriteText(*idle_stream, kOkResponse);
    EXPECT_TRUE((co_await first.Take()).ok());
    co_await WriteText(*slow_stream, kOkResponse);
    EXPECT_TRUE((co_await third.Take()).ok());
    StartSend();
    co_await ReadText(*slow_stream, "\r\n\r\n");
    co_await WriteText(*busy_stream, kOkResponse);
    EXPECT_TRUE((co_await second.Take()).ok());
    for (int count = 0; count < 12; ++count) {
      co_await Sleep(loop_, 50ms);
      const auto response = StartSend();
      co_await ReadText(*busy_stream, "\r\n\r\n");
      co_await WriteText(*busy_stream, kOkResponse);
      EXPECT_TRUE((co_await response.Take()).ok());
    }
    StartSend();
    StartSend();
    EXPECT_THAT(co_await ReadText(*idle_stream, "\r\n\r\n"), HasSubstr("PUT"));
    EXPECT_EQ(GetCounter(loop_, "net.suspect_connection_closed"), 0);
  });
}

TEST_F(HttpClientTest, ProgressPostponesTheTimeoutUntilTheTransferStalls) {
  RunTest([&]() -> Task<> {
    const auto progress = std::make_shared<TransferProgress>(loop_.GetTime(), 1s);
    const TimePoint first_timeout_time = progress->GetTimeoutTime();
    const auto response =
        SpawnFuture(scope_, client_->Send({"GET", "/", {}}, {}, kNoDeadline, progress));
    const auto stream = co_await AcceptRequest();
    co_await WriteText(*stream, "HTTP/1.1 200 OK\r\nContent-Length: 1000\r\n\r\n");
    while (loop_.GetTime() < first_timeout_time + 100ms) {
      co_await WriteText(*stream, "x");
      co_await Sleep(loop_, 50ms);
    }
    EXPECT_FALSE(response.IsReady());
    EXPECT_THAT((co_await response.Take()).status().message(), HasSubstr("timeout"));
  });
}

TEST_F(HttpClientTest, EarlyResponseEndsALargeUpload) {
  RunTest([&]() -> Task<> {
    for (const bool is_reset : {false, true}) {
      const auto response = StartSend(CreatePattern(32 << 20));
      auto stream = co_await AcceptRequest();
      co_await WriteText(*stream, "HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n");
      if (is_reset) {
        stream->GetSocket().EnableResetOnClose();
        stream.reset();
      }
      EXPECT_EQ(GetValue(co_await response.Take()).status, 403);
    }
  });
}

TEST_F(HttpClientTest, CancelledRequestKeepsItsConnectionIfTheResponseArrives) {
  RunTest([&]() -> Task<> {
    StartSend();
    const auto stream = co_await AcceptRequest();
    scope_.CancelAll();
    co_await WriteText(*stream, "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nold");
    co_await WaitUntil(loop_,
                       [&] { return GetCounter(loop_, "net.abandoned_connection_kept") > 0; });
    const auto response = StartSend();
    co_await ReadText(*stream, "\r\n\r\n");
    co_await WriteText(*stream, kOkResponse);
    EXPECT_EQ(GetValue(co_await response.Take()).body, "ok");
  });
}

TEST_F(HttpClientTest, CancelledRequestLosesItsConnectionWithoutAResponse) {
  RunTest([&]() -> Task<> {
    StartSend();
    const auto stream = co_await AcceptRequest();
    scope_.CancelAll();
    co_await ReadText(*stream);
    EXPECT_TRUE(stream->IsAtEnd());
  });
}

TEST_F(HttpClientTest, CallsWaitForLiveRequestsButEvictAbandonedOnes) {
  const auto test = [&]() -> Task<> {
    StartSend();
    const auto stream = co_await AcceptRequest();
    EXPECT_THAT((co_await StartSend({}, 10ms).Take()).status().message(),
                HasSubstr("timeout before the request was sent"));
    scope_.CancelAll();
    EXPECT_TRUE((co_await ReceiveResponse(kOkResponse)).ok());
    EXPECT_EQ(GetCounter(loop_, "net.abandoned_connection_evicted"), 1);
  };
  RunTest(test, {.max_connection_count = 1});
}

TEST_F(HttpClientTest, WaitingCallEvictsAnOverdueGetButNoWrite) {
  RunTest([&]() -> Task<> {
    client_ = client_->CreateSibling(2, HttpClient::OverdueGetPolicy::kFail);
    const auto read =
        SpawnFuture(scope_, client_->Send({"GET", "/", {}}, {}, loop_.GetTime() + kTestTimeout));
    const auto read_stream = co_await AcceptRequest();
    const auto write = StartSend();
    const auto write_stream = co_await AcceptRequest();
    EXPECT_TRUE((co_await ReceiveResponse(kOkResponse)).ok());
    EXPECT_THAT((co_await read.Take()).status().message(), HasSubstr("the response is overdue"));
    EXPECT_FALSE(write.IsReady());
  });
}

TEST_F(HttpClientTest, OverloadOpensFewConnectionsAndReusesThoseOfAbandonedRequests) {
  constexpr size_t kConnectionCount = 4;
  const auto test = [&]() -> Task<> {
    TaskScope server(loop_);
    const auto respond_late = [&](std::unique_ptr<Stream> stream) -> Task<> {
      do {
        co_await Sleep(loop_, 30ms);
      } while ((co_await stream->Write(Cord(kOkResponse))).ok() &&
               !(co_await ReadText(*stream, "\r\n\r\n")).empty());
    };
    const auto accept = [&]() -> Task<> {
      while (true) {
        server.Spawn(respond_late(co_await AcceptRequest()));
      }
    };
    server.Spawn(accept());
    for (int count = 0; count < 200; ++count) {
      std::ignore = co_await StartSend({}, 2ms).Take();
    }
    EXPECT_EQ(GetCounter(loop_, "net.http_connection_opened"), kConnectionCount);
    EXPECT_GT(GetCounter(loop_, "net.abandoned_connection_kept"), 0);
    EXPECT_EQ(GetValue(co_await StartSend().Take()).body, "ok");
    server.CancelAll();
  };
  RunTest(test, {.max_connection_count = kConnectionCount});
}

TEST_F(HttpClientTest, SequentialRequestsKeepTheConnectionsOfARecentBurst) {
  constexpr size_t kBurstSize = 4;
  RunTest([&]() -> Task<> {
    TaskScope server(loop_);
    const auto respond = [&](std::unique_ptr<Stream> stream) -> Task<> {
      while ((co_await stream->Write(Cord(kOkResponse))).ok() &&
             !(co_await ReadText(*stream, "\r\n\r\n")).empty()) {
      }
    };
    const auto accept = [&]() -> Task<> {
      while (true) {
        server.Spawn(respond(co_await AcceptRequest()));
      }
    };
    const auto send_requests = [&](size_t count) -> Task<> {
      std::vector<Future<Result<HttpResponse>>> responses(count);
      std::ranges::generate(responses, [&] { return StartSend(); });
      for (const auto& response : responses) {
        EXPECT_TRUE((co_await response.Take()).ok());
      }
    };
    server.Spawn(accept());
    co_await send_requests(kBurstSize);
    // Longer than an unused connection stays open.
    for (const TimePoint end_time = loop_.GetTime() + 5s; loop_.GetTime() < end_time;) {
      co_await send_requests(1);
      co_await Sleep(loop_, 10ms);
    }
    co_await send_requests(kBurstSize);
    EXPECT_EQ(GetCounter(loop_, "net.http_connection_opened"), kBurstSize);
    server.CancelAll();
  });
}

TEST_F(HttpClientTest, DeadlineAndDestructionFailRunningAndWaitingCalls) {
  const auto test = [&]() -> Task<> {
    const auto running = StartSend();
    const auto waiting = StartSend();
    const auto stream = co_await AcceptRequest();
    EXPECT_EQ((co_await StartSend({}, 0ms).Take()).code(), StatusCode::kUnavailable);
    const auto unstarted = StartSend();
    client_.reset();
    for (const auto& response : {running, waiting, unstarted}) {
      EXPECT_THAT((co_await response.Take()).status().message(), HasSubstr("destroyed"));
    }
  };
  RunTest(test, {.max_connection_count = 1});
}

TEST_F(HttpClientTest, RejectsInvalidRequestsAndUrls) {
  RunTest([&]() -> Task<> {
    const std::vector<HttpRequestHead> heads = {
        {"GET", "/a b", {}}, {"G\nET", "/", {}}, {"GET", "/", {{"A", "1\nB: 2"}}}};
    for (const HttpRequestHead& head : heads) {
      EXPECT_EQ((co_await client_->Send(head, {}, kNoDeadline)).code(),
                StatusCode::kInvalidArgument);
    }
    for (const char* url : {"", "localhost:1", "ftp://localhost", "http://localhost/path"}) {
      EXPECT_EQ(HttpClient::Create(loop_, {.base_url = url}).code(), StatusCode::kInvalidArgument)
          << url;
    }
    EXPECT_EQ(GetValue(HttpClient::Create(loop_, {.base_url = "http://[::1]:80/"}))->GetHost(),
              "[::1]");
  });
}

// Echoes bodies of several sizes until a call fails. Every other call is cancelled after 1 ms.
Task<Status> EchoUntilFailure(EventLoop& loop, HttpClient& client, const Cord& pattern,
                              size_t& success_count) {
  while (true) {
    const Cord body = pattern.Subcord(0, size_t{1} << loop.GenerateBelow(24));
    co_await RunWithDeadline(loop, client.Send({"PUT", "/", {}}, body, kNoDeadline),
                             loop.GetTime() + 1ms);
    DEED_CO_ASSIGN_OR_RETURN(const HttpResponse response,
                             co_await client.Send({"PUT", "/", {}}, body, kNoDeadline));
    EXPECT_TRUE(response.body == body);
    ++success_count;
  }
}

TEST(HttpLoadTest, ServerIsDestroyedUnderLoad) {
  EventLoop loop;
  auto server = GetValue(HttpServer::Start({"localhost:0", 3}, EchoBody));
  const Cord pattern = CreatePattern(5 << 20);
  loop.RunBlocking([&]() -> Task<> {
    const auto client =
        GetValue(HttpClient::Create(loop, {"http://" + server->GetAddress(), "", 8}));
    size_t success_count = 0;
    TaskScope scope(loop);
    for (int count = 0; count < 16; ++count) {
      SpawnFuture(scope, EchoUntilFailure(loop, *client, pattern, success_count));
    }
    co_await WaitUntil(loop, [&] { return success_count >= 300; });
    EXPECT_EQ(scope.size(), 16);
    server.reset();
    EXPECT_TRUE(co_await scope.Join(0, loop.GetTime() + kTestTimeout));
  });
}

}  // namespace
}  // namespace deed
