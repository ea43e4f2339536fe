#include <boost/asio/ip/host_name.hpp>

#include "net/listener.h"
#include "net/peer_channel.h"
#include "net/peer_handshake.h"
#include "net/tls_peer_transport.h"
#include "tests/net/test_support.h"

namespace deed {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

// Returns a Cord of `mebibyte_count` MiB that occupies 1 MiB.
Cord CreateSharedPayload(size_t mebibyte_count) {
  const Cord piece = CreatePattern(size_t{1} << 20);
  Cord payload;
  for (size_t count = 0; count < mebibyte_count; ++count) {
    payload.Append(piece);
  }
  return payload;
}

class PeerTransportTest : public testing::Test {
 protected:
  static std::string GetSecret() { return std::string(kPeerSecretBytes, 's'); }

  // Its handler echoes, and blocks requests that start with "block" until `is_released_` is set.
  std::unique_ptr<PeerTransport> CreateTransport(std::string listen_address = "127.0.0.1:0",
                                                 std::string secret = GetSecret()) {
    auto transport = GetValue(CreateTlsPeerTransport(
        loop_, {.listen_address = std::move(listen_address), .secret = std::move(secret)}));
    transport->SetHandler([this](Cord request) -> Task<Cord> {
      ++started_count_;
      if (request.StartsWith("block")) {
        co_await is_released_.Wait();
      }
      ++finished_count_;
      co_return request == "oversize" ? CreateSharedPayload(257) : request;
    });
    return transport;
  }

  void RunTest(const std::function<Task<>(TaskScope&)>& test) {
    loop_.RunBlocking([&]() -> Task<> {
      client_ = CreateTransport();
      server_ = CreateTransport();
      address_ = server_->GetAddress();
      TaskScope scope(loop_);
      co_await test(scope);
      client_.reset();
      server_.reset();
    });
  }

  Task<Result<Cord>> Call(Cord request, Duration timeout = kTestTimeout) {
    return client_->Call(address_, std::move(request), loop_.GetTime() + timeout);
  }

  Task<Result<Cord>> CallClient(Cord request) {
    return server_->Call(client_->GetAddress(), std::move(request), loop_.GetTime() + kTestTimeout);
  }

  Task<> ConnectClientToServer() {
    const uint64_t adopted_count = GetCounter(loop_, "net.peer_connection_adopted");
    EXPECT_TRUE((co_await Call(Cord())).ok());
    co_await WaitUntil(
        loop_, [&] { return GetCounter(loop_, "net.peer_connection_adopted") > adopted_count; });
  }

  Task<Future<Result<Cord>>> StartBlockedCall(TaskScope& scope) {
    const size_t previous_count = started_count_;
    const auto reply = SpawnFuture(scope, client_->Call(address_, Cord("block"), kNoDeadline));
    co_await WaitUntil(loop_, [&] { return started_count_ > previous_count; });
    co_return reply;
  }

  EventLoop loop_;
  std::unique_ptr<PeerTransport> client_;
  std::unique_ptr<PeerTransport> server_;
  std::string address_;
  Future<bool> is_released_;
  size_t started_count_ = 0;
  size_t finished_count_ = 0;
};

TEST_F(PeerTransportTest, BothSidesOfAConnectionReportThatTheOtherHasClosedIt) {
  for (const bool closes_client : {false, true}) {
    RunTest([&](TaskScope&) -> Task<> {
      co_await ConnectClientToServer();
      std::unique_ptr<PeerTransport>& closing_side = closes_client ? client_ : server_;
      const std::string expected_address = closing_side->GetAddress();
      std::vector<std::string> addresses;
      (closes_client ? server_ : client_)->SetCloseObserver([&](const std::string& address) {
        addresses.push_back(address);
      });
      closing_side.reset();
      co_await WaitUntil(loop_, [&] { return !addresses.empty(); });
      EXPECT_THAT(addresses, testing::ElementsAre(expected_address));
    });
  }
}

TEST_F(PeerTransportTest, RefusedConnectionIsNotReportedAsClosed) {
  RunTest([&](TaskScope&) -> Task<> {
    size_t close_count = 0;
    client_->SetCloseObserver([&](const std::string&) { ++close_count; });
    server_.reset();
    EXPECT_EQ((co_await Call(Cord())).code(), StatusCode::kNotFound);
    EXPECT_EQ(close_count, 0);
  });
}

TEST_F(PeerTransportTest, IoThreadsKeepMessagesIntactWhileTheServerRestarts) {
  const Cord pattern = CreatePattern(size_t{2} << 20);
  RunTest([&](TaskScope& scope) -> Task<> {
    scope.Spawn(ToggleIoThreads(loop_));
    size_t failure_count = 0;
    const auto echo = [&](size_t index) -> Task<Status> {
      if (index % 200 == 199) {
        server_ = CreateTransport();
        address_ = server_->GetAddress();
      }
      const Cord request = pattern.Subcord(index, (size_t{1} << index % 20) - 1);
      Result<Cord> reply = co_await Call(request, index % 7 == 0 ? Duration(100us) : kTestTimeout);
      for (; !reply.ok() && failure_count < 5000; ++failure_count) {
        reply = co_await Call(request);
      }
      EXPECT_TRUE(reply.ok() && *reply == request) << index;
      co_return reply.status();
    };
    EXPECT_TRUE((co_await RunInParallel(loop_, 2000, 64, echo)).ok());
    EXPECT_GT(failure_count, 0);
    EXPECT_GT(GetCounter(loop_, "net.io_jobs"), 0);
  });
}

TEST_F(PeerTransportTest, MultiplexesCallsOfAllSizesOnOneConnection) {
  RunTest([&](TaskScope& scope) -> Task<> {
    co_await StartBlockedCall(scope);
    const Cord pattern = CreatePattern(4 << 20);
    const std::vector<size_t> sizes = {0, 1, 1000, 65'535, 65'536, 65'537, 131'072, 1'000'000};
    const Status status = co_await RunInParallel(loop_, 200, 50, [&](size_t index) -> Task<Status> {
      const Cord request = pattern.Subcord(index, sizes[index % sizes.size()]);
      EXPECT_TRUE(GetValue(co_await Call(request)) == request);
      co_return Status();
    });
    EXPECT_TRUE(status.ok());
    EXPECT_EQ(GetCounter(loop_, "net.peer_connection_opened"), 1);
  });
}

TEST_F(PeerTransportTest, OneConnectionCarriesLargeCallsInBothDirections) {
  for (const char* listen_address : {"127.0.0.1:0", "localhost:0"}) {
    RunTest([&](TaskScope&) -> Task<> {
      client_ = CreateTransport(listen_address);
      const uint64_t opened_count = GetCounter(loop_, "net.peer_connection_opened");
      co_await ConnectClientToServer();
      const Cord pattern = CreatePattern(1 << 20);
      const auto echo = [&](size_t index) -> Task<Status> {
        const Cord request = pattern.Subcord(index, index * 5000);
        EXPECT_TRUE(GetValue(co_await (index % 2 == 0 ? Call(request) : CallClient(request))) ==
                    request);
        co_return Status();
      };
      EXPECT_TRUE((co_await RunInParallel(loop_, 200, 50, echo)).ok());
      EXPECT_EQ(GetCounter(loop_, "net.peer_connection_opened"), opened_count + 1);
    });
  }
}

TEST_F(PeerTransportTest, CallsOnAnAcceptedConnectionFailWithIt) {
  RunTest([&](TaskScope& scope) -> Task<> {
    co_await ConnectClientToServer();
    const std::string client_address = client_->GetAddress();
    const auto reply = SpawnFuture(scope, CallClient(Cord("block")));
    co_await WaitUntil(loop_, [&] { return started_count_ == 2; });
    client_.reset();
    EXPECT_EQ((co_await reply.Take()).code(), StatusCode::kUnavailable);
    EXPECT_EQ((co_await server_->Call(client_address, Cord(), kNoDeadline)).code(),
              StatusCode::kNotFound);
    client_ = CreateTransport(client_address);
    co_await ConnectClientToServer();
    const auto orphaned_reply = SpawnFuture(scope, CallClient(Cord("block")));
    co_await WaitUntil(loop_, [&] { return started_count_ == 4; });
    server_.reset();
    EXPECT_EQ((co_await orphaned_reply.Take()).code(), StatusCode::kUnavailable);
  });
}

TEST_F(PeerTransportTest, RepliesOvertakeABacklogOfRequests) {
  RunTest([&](TaskScope& scope) -> Task<> {
    co_await ConnectClientToServer();
    constexpr size_t kBacklogCount = 900;
    const Cord payload = CreatePattern(kPeerFragmentBytes);
    for (size_t count = 0; count < kBacklogCount; ++count) {
      SpawnFuture(scope, Call(payload));
    }
    EXPECT_EQ(GetValue(co_await CallClient(Cord("ping"))), "ping");
    EXPECT_LT(started_count_, kBacklogCount / 2);
  });
}

TEST_F(PeerTransportTest, AnnouncedAddressOfAnotherProcessIsNotAdopted) {
  RunTest([&](TaskScope&) -> Task<> {
    const auto owner = CreateTransport("127.0.0.2:0");
    const std::string port = owner->GetAddress().substr(owner->GetAddress().find(':'));
    const auto local_owner = CreateTransport();
    // The first has the owner's port on another host, and the second its host with another port.
    for (const auto& [listen_address, advertised] :
         {std::pair("127.0.0.1" + port, owner->GetAddress()),
          {"127.0.0.1:0", local_owner->GetAddress()}}) {
      client_ = GetValue(CreateTlsPeerTransport(loop_, {listen_address, advertised, GetSecret()}));
      EXPECT_TRUE((co_await Call(Cord("a"))).ok());
      EXPECT_TRUE((co_await Call(Cord("b"))).ok());
      EXPECT_EQ(GetValue(co_await CallClient(Cord("c"))), "c");  // `client_` has no handler.
    }
    EXPECT_EQ(GetCounter(loop_, "net.peer_connection_opened"), 4);
  });
}

TEST_F(PeerTransportTest, SmallerMessagesOvertakeALargeOne) {
  RunTest([&](TaskScope& scope) -> Task<> {
    EXPECT_TRUE((co_await Call(Cord())).ok());
    const auto large_reply = SpawnFuture(scope, Call(CreateSharedPayload(64)));
    co_await SleepUntil(TimePoint::min());
    EXPECT_EQ(GetValue(co_await Call(Cord("ping"))), "ping");
    EXPECT_TRUE((co_await Call(CreatePattern(200'000))).ok());
    EXPECT_EQ(started_count_, 3);
    EXPECT_TRUE(GetValue(co_await large_reply.Take()) == CreateSharedPayload(64));
  });
}

TEST_F(PeerTransportTest, WrongSecretIsRejected) {
  RunTest([&](TaskScope&) -> Task<> {
    client_ = CreateTransport("127.0.0.1:0", std::string(kPeerSecretBytes, 'x'));
    EXPECT_THAT((co_await Call(Cord("a"))).status().message(), HasSubstr("secret"));
    EXPECT_EQ(started_count_, 0);
  });
}

TEST_F(PeerTransportTest, PlaintextAndSilentClientsAreDisconnected) {
  RunTest([&](TaskScope&) -> Task<> {
    const auto silent = co_await ConnectRaw(loop_, address_);
    const auto plaintext = co_await ConnectRaw(loop_, address_);
    co_await WriteText(*plaintext, "GET / HTTP/1.1\r\n\r\n");
    co_await ReadText(*plaintext);
    EXPECT_TRUE((co_await Call(Cord("a"))).ok());
    co_await ReadText(*silent);
    EXPECT_TRUE(silent->IsAtEnd());
    EXPECT_EQ(GetCounter(loop_, "net.peer_handshake_failed"), 2);
    EXPECT_EQ(started_count_, 1);
  });
}

TEST_F(PeerTransportTest, OversizedFrameClosesTheConnection) {
  RunTest([&](TaskScope&) -> Task<> {
    PeerHandshake handshake(loop_, GetSecret());
    const auto stream = co_await ConnectRaw(loop_, address_);
    EXPECT_TRUE((co_await handshake.Run(*stream, TlsRole::kClient)).ok());
    co_await WriteText(*stream, std::string(14, '\1'));
    EXPECT_THAT((co_await stream->ReadMoreInput()).message(), HasSubstr("closed"));
  });
}

TEST_F(PeerTransportTest, PendingCallsFailAndTheNextCallReconnects) {
  RunTest([&](TaskScope& scope) -> Task<> {
    const auto reply = co_await StartBlockedCall(scope);
    server_.reset();
    EXPECT_EQ((co_await reply.Take()).code(), StatusCode::kUnavailable);
    EXPECT_THAT((co_await Call(Cord("a"))).status().message(), HasSubstr("refused"));
    server_ = CreateTransport(address_);
    EXPECT_TRUE((co_await Call(Cord("a"))).ok());
  });
}

TEST_F(PeerTransportTest, ConnectionThatAcceptsNoBytesFailsWithoutADeadline) {
  RunTest([&](TaskScope& scope) -> Task<> {
    Listener listener = GetValue(Listener::Bind(loop_, "127.0.0.1:0"));
    const auto reply = SpawnFuture(scope, client_->Call(FormatHostPort(listener.GetAddress()),
                                                        CreateSharedPayload(64), kNoDeadline));
    PeerHandshake handshake(loop_, GetSecret());
    Stream stream(loop_, co_await listener.Accept());
    EXPECT_TRUE((co_await handshake.Run(stream, TlsRole::kServer)).ok());
    EXPECT_EQ((co_await reply.Take()).code(), StatusCode::kUnavailable);
  });
}

TEST_F(PeerTransportTest, HandlerOutlivesItsConnection) {
  RunTest([&](TaskScope& scope) -> Task<> {
    const auto reply = co_await StartBlockedCall(scope);
    client_ = CreateTransport();
    EXPECT_EQ((co_await reply.Take()).code(), StatusCode::kUnavailable);
    EXPECT_TRUE((co_await Call(Cord("a"))).ok());
    is_released_.Set(true);
    co_await WaitUntil(loop_, [&] { return finished_count_ == 2; });
  });
}

TEST_F(PeerTransportTest, RemovingTheHandlerFailsRunningAndLaterCalls) {
  RunTest([&](TaskScope& scope) -> Task<> {
    const auto reply = co_await StartBlockedCall(scope);
    server_->SetHandler(nullptr);
    EXPECT_THAT((co_await reply.Take()).status().message(), HasSubstr("does not serve"));
    EXPECT_THAT((co_await Call(Cord("a"))).status().message(), HasSubstr("does not serve"));
  });
}

TEST_F(PeerTransportTest, TimeoutsAndCancellationsLeaveTheConnectionUsable) {
  RunTest([&](TaskScope& scope) -> Task<> {
    EXPECT_THAT((co_await Call(Cord("block"), 20ms)).status().message(), HasSubstr("timeout"));
    for (int count = 0; count < 10; ++count) {
      SpawnFuture(scope, Call(CreateSharedPayload(4)));
    }
    co_await Sleep(loop_, 1ms);
    scope.CancelAll();
    is_released_.Set(true);
    EXPECT_TRUE(GetValue(co_await Call(CreateSharedPayload(8))) == CreateSharedPayload(8));
    EXPECT_EQ(GetCounter(loop_, "net.peer_connection_opened"), 1);
  });
}

TEST_F(PeerTransportTest, SizesAndQueuesAreBounded) {
  RunTest([&](TaskScope& scope) -> Task<> {
    EXPECT_EQ((co_await Call(CreateSharedPayload(257))).code(), StatusCode::kTooLarge);
    EXPECT_EQ((co_await Call(Cord("oversize"))).code(), StatusCode::kTooLarge);
    SpawnFuture(scope, Call(CreateSharedPayload(200)));
    SpawnFuture(scope, Call(CreateSharedPayload(200)));
    const auto rejected = SpawnFuture(scope, Call(CreateSharedPayload(200)));
    EXPECT_EQ((co_await rejected.Take()).code(), StatusCode::kOverloaded);
    EXPECT_TRUE((co_await Call(Cord("ping"))).ok());
  });
}

TEST_F(PeerTransportTest, HandlerCountIsBounded) {
  RunTest([&](TaskScope& scope) -> Task<> {
    for (int count = 0; count < 65'536; ++count) {
      SpawnFuture(scope, Call(Cord("block")));
    }
    co_await WaitUntil(loop_, [&] { return started_count_ == 65'536; });
    EXPECT_EQ((co_await Call(Cord("a"))).code(), StatusCode::kOverloaded);
  });
}

TEST_F(PeerTransportTest, AdvertiseAddressFollowsTheOptions) {
  RunTest([&](TaskScope&) -> Task<> {
    server_.reset();
    const std::string port = address_.substr(address_.find(':'));
    const auto get_address = [&](const std::string& host, const std::string& advertised) {
      return GetValue(CreateTlsPeerTransport(loop_, {host + port, advertised, GetSecret()}))
          ->GetAddress();
    };
    EXPECT_EQ(get_address("localhost", ""), "localhost" + port);
    EXPECT_EQ(get_address("127.0.0.1", "node"), "node" + port);
    EXPECT_EQ(get_address("127.0.0.1", "[::1]:7"), "[::1]:7");
    EXPECT_THAT(CreateTransport("0.0.0.0:0")->GetAddress(),
                StartsWith(boost::asio::ip::host_name() + ":"));
    EXPECT_FALSE(CreateTlsPeerTransport(loop_, {address_, "", "short"}).ok());
    co_return;
  });
}

}  // namespace
}  // namespace deed
