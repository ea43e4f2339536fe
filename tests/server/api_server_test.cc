// Overload and shutdown, against a Node whose answers the test controls. The end-to-end tests cover
// the endpoints on real nodes.
#include "server/api_server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "deed/limits.h"
#include "library/read_plan.h"
#include "net/blocking_http_call.h"
#include "server/json.h"
#include "server/part_cache.h"
#include "server/tar/tar_writer.h"

namespace deed {
namespace {

using std::chrono::milliseconds;
using testing::Return;

class MockWriter : public PartWriter {
 public:
  MOCK_METHOD(Status, BeginFile, (std::string_view), (override));
  MOCK_METHOD(Status, Append, (std::string_view), (override));
  Result<Upload> Finish() override { return Upload(); }
};

class MockNode : public Node {
 public:
  MOCK_METHOD(OperationId, CreateOperationId, (), (override));
  MOCK_METHOD(std::unique_ptr<PartWriter>, CreatePartWriter, (milliseconds), (override));
  MOCK_METHOD(void, CommitAsync, (Transaction, Callback<Outcome>), (override));
  MOCK_METHOD(void, WaitForOperationAsync, (OperationRequest, Callback<Outcome>), (override));
  MOCK_METHOD(void, AbortOperationAsync, (OperationRequest, Callback<Outcome>), (override));
  MOCK_METHOD(void, ResolveAsync, (PartRequest, Callback<Part>), (override));
  MOCK_METHOD(void, ListPartsAsync, (std::string, ListOptions, milliseconds, Callback<PartPage>),
              (override));
  MOCK_METHOD(void, ListNamespacesAsync, (ListOptions, milliseconds, Callback<NamespacePage>),
              (override));
  MOCK_METHOD(void, ReadAsync,
              (const Part&, std::vector<FileRange>, milliseconds,
               Callback<std::vector<std::string>>),
              (override));
  MOCK_METHOD(void, GetStatusAsync, (Callback<NodeStatus>), (override));
  MOCK_METHOD(void, ListMembersAsync, (milliseconds, Callback<std::vector<MemberStatus>>),
              (override));
  MOCK_METHOD(void, GetCollectorStatusAsync, (milliseconds, Callback<CollectorStatus>), (override));
};

std::string CreateTar(size_t file_bytes) {
  TarWriter writer;
  EXPECT_TRUE(writer.BeginFile("f", file_bytes).ok());
  EXPECT_TRUE(writer.Append(std::string(file_bytes, 'x')).ok());
  EXPECT_TRUE(writer.Finish().ok());
  return writer.TakeOutput();
}

class ApiServerTest : public testing::Test {
 protected:
  void StartServer(const ApiServerOptions& options = {}) {
    ON_CALL(node_, CreatePartWriter).WillByDefault([] {
      return std::make_unique<testing::NiceMock<MockWriter>>();
    });
    server_ = *ApiServer::Start(node_, options);
  }

  std::unique_ptr<BlockingHttpCall> StartCall(const HttpRequestHead& head, size_t body_bytes) {
    auto call =
        std::make_unique<BlockingHttpCall>(loop_, *ParseHostPort(server_->GetAddress()), 120s);
    EXPECT_TRUE(call->Start(head, body_bytes).ok());
    return call;
  }

  // Sends all of `body` except its last `withheld_bytes`.
  std::unique_ptr<BlockingHttpCall> StartPublish(const std::string& body,
                                                 size_t withheld_bytes = 0) {
    auto call = StartCall({"PUT", "/v1/namespaces/t/parts/p", {}}, body.size());
    std::ignore = call->WriteBody(Cord(body.substr(0, body.size() - withheld_bytes)));
    return call;
  }

  static void ExpectOverloaded(BlockingHttpCall& call) {
    const Result<HttpResponse> response = call.ReadResponseHead();
    ASSERT_TRUE(response.ok());
    EXPECT_EQ(response->status, 503);
    EXPECT_TRUE(FindHeader(response->headers, "Retry-After"));
    const Json body = *ParseJsonObject(std::string(*call.ReadBodyPiece(kMaxJsonBytes)));
    EXPECT_EQ(body["outcome"], "unresolved");
    EXPECT_EQ(body["reason"], "overloaded");
    EXPECT_TRUE(body.contains("operation_id"));
  }

  EventLoop loop_;
  testing::NiceMock<MockNode> node_;
  std::unique_ptr<ApiServer> server_;
};

TEST_F(ApiServerTest, BodyAboveTheMemoryBudgetIsUnresolved) {
  StartServer({.body_limit_bytes = 10'000});
  EXPECT_CALL(node_, CommitAsync).Times(0);
  ExpectOverloaded(*StartPublish(CreateTar(10'000)));
}

TEST_F(ApiServerTest, OverloadedNodeIsUnresolved) {
  StartServer({.body_limit_bytes = 10'000});
  // Together the bodies exceed the budget, so each request must return its share.
  constexpr int kRequestCount = 10;
  EXPECT_CALL(node_, CommitAsync)
      .Times(kRequestCount)
      .WillRepeatedly([](const Transaction&, const Callback<Outcome>& callback) {
        callback(Outcome{.reason = Reason::kOverloaded});
      });
  for (int index = 0; index < kRequestCount; ++index) {
    ExpectOverloaded(*StartPublish(CreateTar(5000)));
  }
}

TEST_F(ApiServerTest, OutcomeBelowTheHorizonCarriesIt) {
  StartServer();
  EXPECT_CALL(node_, CommitAsync)
      .WillOnce([](const Transaction&, const Callback<Outcome>& callback) {
        callback(Outcome{.reason = Reason::kBelowHorizon, .horizon_ms = 123});
      });
  const auto call = StartPublish(CreateTar(1));
  EXPECT_EQ(call->ReadResponseHead()->status, 504);
  const Json body = *ParseJsonObject(std::string(*call->ReadBodyPiece(kMaxJsonBytes)));
  EXPECT_EQ(body["reason"], "below_horizon");
  EXPECT_EQ(body["horizon_ms"], 123);
}

TEST_F(ApiServerTest, WriterErrorOnABlockingThreadReachesTheClient) {
  StartServer();
  auto writer = std::make_unique<testing::NiceMock<MockWriter>>();
  EXPECT_CALL(*writer, Append).WillOnce(Return(Status(StatusCode::kOverloaded, "full")));
  EXPECT_CALL(node_, CreatePartWriter).WillOnce(Return(testing::ByMove(std::move(writer))));
  EXPECT_CALL(node_, CommitAsync).Times(0);
  ExpectOverloaded(*StartPublish(CreateTar(2 * kNonBlockingPartBytes)));
}

TEST_F(ApiServerTest, LargeReadsWaitForMemoryAndSmallOnesPass) {
  StartServer({.body_limit_bytes = 3 * kReadBatchBytes / 2});
  ON_CALL(node_, ResolveAsync)
      .WillByDefault([](const PartRequest&, const Callback<Part>& callback) {
        callback(Part{.files = {{"large", kReadBatchBytes}, {"small", 1}}});
      });
  using ReadCallback = Callback<std::vector<std::string>>;
  const auto send_content = [](const Part&, const std::vector<FileRange>& ranges, milliseconds,
                               const ReadCallback& callback) {
    callback(std::vector{std::string(ranges[0].length, 'x')});
  };
  std::promise<ReadCallback> first_callback;
  EXPECT_CALL(node_, ReadAsync)
      .WillOnce([&](const Part&, const auto&, milliseconds, ReadCallback callback) {
        first_callback.set_value(std::move(callback));
      })
      .WillRepeatedly(send_content);
  const auto start_read = [&](const std::string& path) {
    return StartCall({"GET", "/v1/namespaces/t/parts/p/files/" + path, {}}, 0);
  };

  const auto first = start_read("large");
  const ReadCallback finish_first = first_callback.get_future().get();
  const auto waiting = start_read("large");
  EXPECT_EQ(start_read("large?timeout_ms=20")->ReadResponseHead()->status, 503);
  EXPECT_EQ(start_read("small")->ReadResponseHead()->status, 200);
  finish_first(Status(StatusCode::kExpired, "expired"));
  EXPECT_EQ(first->ReadResponseHead()->status, 410);
  EXPECT_EQ(waiting->ReadResponseHead()->status, 200);
}

TEST_F(ApiServerTest, ReadAheadStopsAtItsShareOfTheBudget) {
  StartServer({.body_limit_bytes = 12 * kReadBatchBytes});
  EXPECT_CALL(node_, ResolveAsync).WillOnce([](const PartRequest&, const Callback<Part>& callback) {
    callback(Part{.files = {{"f", 100 * kReadBatchBytes}}});
  });
  // 69% of the budget holds eight batches.
  EXPECT_CALL(node_, ReadAsync)
      .Times(8)
      .WillRepeatedly([](const Part&, const auto&, milliseconds, const auto& callback) {
        callback(Status(StatusCode::kExpired, "expired"));
      });
  EXPECT_EQ(
      StartCall({"GET", "/v1/namespaces/t/parts/p/files/f", {}}, 0)->ReadResponseHead()->status,
      410);
}

Part CreatePartWithFiles(const std::string& version, size_t file_count) {
  return {.namespace_name = "t",
          .info = {.name = "p", .version = version},
          .files = std::vector<FileInfo>(file_count)};
}

TEST(PartCacheTest, LargePartCountsOnceWhileItIsInUse) {
  MemoryBudget budget(300'000);
  PartCache cache(budget);
  const TimePoint now;
  PartCache::Admission first = cache.Add(CreatePartWithFiles("1", 1000), now);
  ASSERT_NE(first.part, nullptr);
  EXPECT_EQ(cache.Add(CreatePartWithFiles("1", 1000), now).part, first.part);
  EXPECT_EQ(cache.Find({"t", "p", "1"}, now), first.part);
  EXPECT_EQ(budget.GetUsedBytes(), first.size_bytes);
  EXPECT_EQ(cache.Add(CreatePartWithFiles("2", 1000), now).part, nullptr);
  EXPECT_EQ(cache.Find({"t", "p", "2"}, now), nullptr);

  first.part = nullptr;
  EXPECT_EQ(budget.GetUsedBytes(), 0);
  auto reservation = std::make_unique<MemoryReservation>(budget);
  ASSERT_TRUE(reservation->Grow(300'000).ok());
  EXPECT_NE(cache.Add(CreatePartWithFiles("small", 10), now).part, nullptr);
  EXPECT_NE(cache.Add(CreatePartWithFiles("2", 1000), now, std::move(reservation)).part, nullptr);
  EXPECT_EQ(budget.GetUsedBytes(), 0);
}

TEST(PartCacheTest, ExpiresEntriesAndEvictsTheOldest) {
  MemoryBudget budget(1'000);
  PartCache cache(budget, /*max_bytes=*/100'000, /*max_age=*/10s);
  const TimePoint start;
  const auto add = [&](const std::string& version, size_t file_count) {
    cache.Add(CreatePartWithFiles(version, file_count), start);
  };
  add("1", 200);
  add("2", 200);
  EXPECT_NE(cache.Find({"t", "p", "1"}, start + 9s), nullptr);
  EXPECT_EQ(cache.Find({"t", "other", "1"}, start), nullptr);
  EXPECT_EQ(cache.Find({"other", "p", "1"}, start), nullptr);
  add("3", 200);
  EXPECT_EQ(cache.Find({"t", "p", "1"}, start), nullptr);
  EXPECT_NE(cache.Find({"t", "p", "2"}, start), nullptr);
  EXPECT_EQ(cache.Find({"t", "p", "3"}, start + 10s), nullptr);
}

TEST_F(ApiServerTest, CallbackMayRunAfterTheServerIsDestroyed) {
  StartServer();
  std::promise<Callback<Outcome>> pending_callback;
  EXPECT_CALL(node_, CommitAsync).WillOnce([&](const Transaction&, Callback<Outcome> callback) {
    pending_callback.set_value(std::move(callback));
  });
  const auto call = StartPublish(CreateTar(1));
  const Callback<Outcome> callback = pending_callback.get_future().get();
  EXPECT_FALSE(server_->Drain(1ms));
  server_.reset();
  callback(Outcome{.kind = OutcomeKind::kCommitted});
  EXPECT_FALSE(call->ReadResponseHead().ok());
}

TEST_F(ApiServerTest, DestructorCancelsAStalledLargeUpload) {
  StartServer();
  std::promise<void> file_begun;
  auto writer = std::make_unique<testing::NiceMock<MockWriter>>();
  EXPECT_CALL(*writer, BeginFile).WillOnce([&] {
    file_begun.set_value();
    return Status();
  });
  EXPECT_CALL(node_, CreatePartWriter).WillOnce(Return(testing::ByMove(std::move(writer))));
  EXPECT_CALL(node_, CommitAsync).Times(0);
  const auto call = StartPublish(CreateTar(2 * kNonBlockingPartBytes), /*withheld_bytes=*/1);
  file_begun.get_future().wait();
  server_.reset();
  EXPECT_FALSE(call->ReadResponseHead().ok());
}

TEST(UploadRegistryTest, EnforcesItsLimits) {
  UploadRegistry registry({.max_count = 2, .max_bytes = kNonBlockingPartBytes + 10});
  EXPECT_TRUE(registry.Add("large", nullptr, kMaxPartBytes).ok());
  EXPECT_EQ(registry.Add("a", nullptr, 11).code(), StatusCode::kOverloaded);
  EXPECT_TRUE(registry.Add("a", nullptr, 10).ok());
  EXPECT_EQ(registry.Add("b", nullptr, 0).code(), StatusCode::kOverloaded);
  EXPECT_TRUE(registry.Remove("a"));
  EXPECT_TRUE(registry.Add("b", nullptr, 10).ok());
}

TEST(UploadRegistryTest, ReleasesAnIdleUploadWithoutAnyFurtherCall) {
  std::promise<void> released;
  UploadRegistry registry({.idle_timeout = 10ms});
  Upload upload(nullptr, [&](StagedUpload*) { released.set_value(); });
  ASSERT_TRUE(registry.Add("a", std::move(upload), 1).ok());
  released.get_future().wait();
  EXPECT_EQ(registry.GetCount(), 0);
}

}  // namespace
}  // namespace deed
