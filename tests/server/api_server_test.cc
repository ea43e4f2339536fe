// Overload, slow clients and shutdown. The end-to-end tests cover the endpoints.
#include "server/api_server.h"

#include <future>
#include <thread>

#include "deed/limits.h"
#include "net/blocking_http_call.h"
#include "server/error_encoding.h"
#include "server/json_encoding.h"
#include "server/open_upload.h"
#include "server/tar/tar_writer.h"
#include "service/node_service.h"
#include "tests/library/node_fixture.h"

namespace deed {
namespace {

using Call = std::unique_ptr<BlockingHttpCall>;

std::string CreateTar(size_t file_bytes) {
  TarWriter writer;
  EXPECT_TRUE(writer.BeginFile("f", file_bytes).ok());
  EXPECT_TRUE(writer.Append(std::string(file_bytes, 'x')).ok());
  EXPECT_TRUE(writer.Finish().ok());
  return writer.TakeOutput();
}

class ApiServerTest : public NodeFixture {
 protected:
  static constexpr uint64_t kBufferLimitBytes = 48 * kMiB;

  void StartServer(const ApiServerOptions& options = {}) {
    options_.buffer_limit_bytes = kBufferLimitBytes;
    node_ = OpenNode();
    server_ = *ApiServer::Start(GetServerHost(*node_), options);
  }

  // `suffix` follows the path of the parts. Sends `body` except its last `withheld_bytes`.
  Call StartCall(const std::string& method, const std::string& suffix, const std::string& body = "",
                 size_t withheld_bytes = 0) {
    return StartNamespaceCall(method, "parts" + suffix, body, withheld_bytes);
  }

  // The same for a `path` below that of the namespace.
  Call StartNamespaceCall(const std::string& method, const std::string& path,
                          const std::string& body = "", size_t withheld_bytes = 0) {
    auto call =
        std::make_unique<BlockingHttpCall>(loop_, *ParseHostPort(server_->GetAddress()), 120s);
    const std::string target = fmt::format("/v1/namespaces/{}/{}", kNamespace, path);
    EXPECT_TRUE(call->Start({method, target, {}}, body.size()).ok());
    std::ignore = call->WriteBody(Cord(body.substr(0, body.size() - withheld_bytes)));
    return call;
  }

  static int ReadStatus(const Call& call) {
    const Result<HttpResponse> response = call->ReadResponseHead();
    return response.ok() ? response->status : 0;
  }

  // Opens an upload whose manifest is a large reservation, and sets its `path`.
  void OpenWideUpload(std::string& path, Json& put_numbers) {
    const Call open_call = StartNamespaceCall("POST", "open-uploads");
    ASSERT_EQ(ReadStatus(open_call), 200);
    const Json reply = *ParseJsonObject(std::string(*open_call->ReadBodyPiece(kMaxJsonBytes)));
    path = "uploads/" + reply["upload_id"].get<std::string>();
    const std::string directory = fmt::format("{0}/{0}/{0}/{0}", std::string(240, 'x'));
    for (int number = 1; number <= 4000; ++number) {
      const std::string file =
          fmt::format("{0}/files/{1}/{2}?put_number={2}", path, directory, number);
      ASSERT_EQ(ReadStatus(StartNamespaceCall("PUT", file)), 200);
      put_numbers.push_back(number);
    }
  }

  // Leaves space for neither a large nor an ordinary reservation.
  std::vector<MemoryReservation> OccupyClass(MemoryClass memory_class) {
    std::vector<MemoryReservation> reservations;
    for (const uint64_t divisor : {2, 16, 16, 16, 16, 16, 16, 16, 16}) {
      MemoryReservation& memory =
          reservations.emplace_back(GetServerHost(*node_).service.account());
      memory.SetClass(memory_class);
      memory.SetSize(kBufferLimitBytes / divisor);
    }
    return reservations;
  }

  void WaitForNodeStatus(const std::function<bool(const NodeStatus&)>& predicate) {
    const TimePoint deadline = loop_.GetTime() + 2min;
    while (!predicate(*node_->GetStatus())) {
      ASSERT_LT(loop_.GetTime(), deadline);
      std::this_thread::sleep_for(1ms);
    }
  }

  void WaitForMemoryWaiter() {
    WaitForNodeStatus([](const auto& status) { return status.counters.at("memory.waits") > 0; });
  }

  void WaitUntilBudgetIsFree() {
    WaitForNodeStatus([](const NodeStatus& status) { return status.buffered_bytes == 0; });
  }

  uint64_t GetCounter(const std::string& name) { return node_->GetStatus()->counters.at(name); }

  static void ExpectOverloaded(const Call& call) {
    const Result<HttpResponse> response = call->ReadResponseHead();
    ASSERT_TRUE(response.ok());
    EXPECT_EQ(response->status, 503);
    EXPECT_TRUE(FindHeader(response->headers, "Retry-After"));
    const Json body = *ParseJsonObject(std::string(*call->ReadBodyPiece(kMaxJsonBytes)));
    EXPECT_EQ(body["outcome"], "unresolved");
    EXPECT_EQ(body["reason"], "overloaded");
    EXPECT_TRUE(body.contains("operation_id"));
  }

  EventLoop loop_;
  std::unique_ptr<Node> node_;
  std::unique_ptr<ApiServer> server_;
};

TEST_F(ApiServerTest, PublishWithoutMemoryIsUnresolvedAndEachPublishReturnsItsMemory) {
  StartServer();
  for (const auto& [memory_class, size] : {std::pair(MemoryClass::kSmall, 10 * kKiB),
                                           {MemoryClass::kMediumPart, kMiB},
                                           {MemoryClass::kUploadInput, 8 * kMiB},
                                           {MemoryClass::kLargePart, 8 * kMiB}}) {
    auto occupied = OccupyClass(memory_class);
    ExpectOverloaded(StartCall("PUT", "/p?timeout_ms=20", CreateTar(size)));
    occupied.clear();
    EXPECT_EQ(ReadStatus(StartCall("PUT", "/p?overwrite=true", CreateTar(size))), 200);
    WaitUntilBudgetIsFree();
  }
}

TEST(OutcomeEncodingTest, UnresolvedOutcomeHasTheStatusAndTheFieldsOfItsReason) {
  EXPECT_EQ(GetHttpStatus(Outcome{.reason = Reason::kOverloaded}), 503);
  const Outcome outcome{.reason = Reason::kBelowHorizon, .horizon_ms = 123};
  EXPECT_EQ(GetHttpStatus(outcome), 504);
  EXPECT_EQ(EncodeResult(outcome)["reason"], "below_horizon");
  EXPECT_EQ(EncodeResult(outcome)["horizon_ms"], 123);
}

TEST_F(ApiServerTest, LargeReadsWaitForMemoryAndSmallOnesPass) {
  StartServer();
  Publish(*node_, "p", GenerateFiles({kReadBatchBytes, 1}));
  auto occupied = OccupyClass(MemoryClass::kRead);
  const Call waiting = StartCall("GET", "/p/files/file-0");
  WaitForMemoryWaiter();
  EXPECT_EQ(ReadStatus(StartCall("GET", "/p/files/file-0?timeout_ms=200")), 503);
  EXPECT_EQ(ReadStatus(StartCall("GET", "/p/files/file-1")), 200);
  occupied.clear();
  EXPECT_EQ(ReadStatus(waiting), 200);
}

TEST_F(ApiServerTest, ListingsOfTheServerAndOfTheLibraryWaitForMemory) {
  StartServer();
  auto occupied = OccupyClass(MemoryClass::kMessage);
  const Call waiting = StartCall("GET", "?limit=10000");
  WaitForMemoryWaiter();
  EXPECT_THAT(node_->ListParts(kNamespace, {}, 20ms),
              FailsWith(StatusCode::kOverloaded, "buffer_limit_bytes"));
  EXPECT_EQ(ReadStatus(StartCall("GET", "?limit=10")), 200);
  occupied.clear();
  EXPECT_EQ(ReadStatus(waiting), 200);
}

TEST_F(ApiServerTest, LargeOutcomesAndListsOfViewsWaitForMemory) {
  StartServer();
  Publish(*node_, "p", GenerateFiles({1}));
  Transaction clones;
  for (int index = 0; index < 400; ++index) {
    clones.mutations.emplace_back(Clone{kNamespace, "p", fmt::format("{:01000}", index)});
  }
  const Outcome outcome = *node_->Commit(clones);
  for (const BoundName& part : outcome.parts) {
    ASSERT_EQ(node_->Commit({{Drop{kNamespace, part.name}}})->kind, OutcomeKind::kCommitted);
  }
  const std::string operation = "operations/" + outcome.operation_id.ToString();
  for (const auto& [method, path] : std::vector<std::pair<std::string, std::string>>{
           {"GET", operation}, {"DELETE", operation}, {"GET", "views"}}) {
    auto occupied = OccupyClass(MemoryClass::kBulkReply);
    EXPECT_EQ(ReadStatus(StartNamespaceCall(method, path + "?timeout_ms=200")), 503) << path;
    const uint64_t wait_count = GetCounter("memory.waits");
    ASSERT_GT(wait_count, 0);
    const Call waiting = StartNamespaceCall(method, path);
    WaitForNodeStatus(
        [&](const NodeStatus& status) { return status.counters.at("memory.waits") > wait_count; });
    occupied.clear();
    EXPECT_EQ(ReadStatus(waiting), 200);
  }
}

TEST_F(ApiServerTest, AnOverloadedReadIsNoUnresolvedOperation) {
  StartServer();
  const auto occupied = OccupyClass(MemoryClass::kMessage);
  EXPECT_EQ(ReadStatus(StartCall("GET", "?limit=10000&timeout_ms=20")), 503);
  EXPECT_TRUE(server_->Drain(1min));
  EXPECT_EQ(ReadStatus(StartCall("GET", "/p")), 503);
  EXPECT_EQ(GetCounter("node.operations_unresolved"), 0);
  EXPECT_EQ(GetCounter("api.overloaded_reads"), 2);
  EXPECT_EQ(ReadStatus(StartCall("DELETE", "/p")), 503);
  EXPECT_EQ(GetCounter("node.operations_unresolved"), 1);
}

TEST_F(ApiServerTest, StalledUploadsLoseTheMemoryThatAnotherNeeds) {
  StartServer();
  for (const size_t size : {4 * kMiB - 2 * kKiB, 8 * kMiB}) {
    const uint64_t closed_count = GetCounter("net.clients_closed_for_memory");
    const uint64_t wait_count = GetCounter("memory.waits");
    const std::string body = CreateTar(size);
    std::vector<Call> stalled_calls;
    while (GetCounter("memory.waits") == wait_count) {
      stalled_calls.push_back(StartCall("PUT", "/stalled", body, size - 2 * kMiB));
    }
    EXPECT_EQ(ReadStatus(StartCall("PUT", "/p?overwrite=true&timeout_ms=100000", body)), 200);
    EXPECT_GT(GetCounter("net.clients_closed_for_memory"), closed_count);
    stalled_calls.clear();
    WaitUntilBudgetIsFree();
  }
}

TEST_F(ApiServerTest, IdleOpenUploadLosesTheManifestMemoryThatAnotherNeeds) {
  StartServer({.uploads = {.displacement_idle_time = 0ms}});
  std::string path;
  Json put_numbers;
  ASSERT_NO_FATAL_FAILURE(OpenWideUpload(path, put_numbers));
  const ServerHost host = GetServerHost(*node_);
  MemoryReservation memory(host.service.account());
  const Status status = host.loop.RunBlocking([&] {
    return memory.Resize(host.loop, MemoryClass::kManifest, kBufferLimitBytes,
                         host.loop.GetTime() + 1min);
  });
  EXPECT_EQ(status.message(), "");
  EXPECT_EQ(ReadStatus(StartNamespaceCall("DELETE", path)), 404);
}

TEST_F(ApiServerTest, IdleFinishedUploadAboveTheLimitIsReleasedWithoutAnotherUpload) {
  StartServer({.uploads = {.max_bytes = kNonBlockingPartBytes, .displacement_idle_time = 0ms}});
  std::string path;
  Json put_numbers;
  ASSERT_NO_FATAL_FAILURE(OpenWideUpload(path, put_numbers));
  EXPECT_EQ(GetCounter("api.displaced_uploads"), 0);
  const std::string body = Json{{"put_numbers", put_numbers}}.dump();
  ASSERT_EQ(ReadStatus(StartNamespaceCall("POST", path, body)), 200);
  WaitForNodeStatus(
      [](const NodeStatus& status) { return status.counters.at("api.displaced_uploads") == 1; });
  EXPECT_EQ(ReadStatus(StartNamespaceCall("DELETE", path)), 404);
}

TEST_F(ApiServerTest, SlowUploadFinishesWhileNobodyLacksMemory) {
  StartServer();
  const std::string body = CreateTar(8 * kMiB);
  const Call slow = StartCall("PUT", "/slow", body, /*withheld_bytes=*/kMiB);
  std::this_thread::sleep_for(ClientRegistry::kMaxLag * 3 / 2);
  EXPECT_EQ(ReadStatus(StartCall("PUT", "/fast", body)), 200);
  ASSERT_TRUE(slow->WriteBody(Cord(body.substr(body.size() - kMiB))).ok());
  EXPECT_EQ(ReadStatus(slow), 200);
}

TEST_F(ApiServerTest, IdleConnectionsAreClosedAtTheConnectionLimit) {
  StartServer({.http = {.max_connection_count = 2, .idle_timeout = 60min}});
  std::vector<Call> calls;
  while (calls.size() < 4) {
    EXPECT_EQ(ReadStatus(calls.emplace_back(StartCall("GET", ""))), 200);
  }
  EXPECT_EQ(GetCounter("net.clients_closed_at_connection_limit"), 2);
}

TEST_F(ApiServerTest, DestructorCancelsARequestThatWaitsForItsCommit) {
  StartServer();
  FailWrites("pool/");
  const Call call = StartCall("PUT", "/p", CreateTar(1));
  WaitForNodeStatus([](const NodeStatus& status) { return status.pending_operation_count > 0; });
  EXPECT_FALSE(server_->Drain(1ms));
  server_.reset();
  emulator_->model().SetFaults({});
  EXPECT_EQ(ReadStatus(call), 0);
}

TEST_F(ApiServerTest, DestructorCancelsAStalledLargeUpload) {
  StartServer();
  const Call call =
      StartCall("PUT", "/p", CreateTar(2 * kNonBlockingPartBytes), /*withheld_bytes=*/1);
  WaitForNodeStatus([](const NodeStatus& status) { return status.buffered_bytes > 4 * kMiB; });
  server_.reset();
  EXPECT_EQ(ReadStatus(call), 0);
  WaitUntilBudgetIsFree();
}

TEST(UploadRegistryTest, EnforcesItsLimits) {
  EventLoop loop;
  loop.Invoke([&] {
    UploadRegistry registry(loop, {.max_count = 2, .max_bytes = kNonBlockingPartBytes + 10});
    EXPECT_TRUE(registry.Add("large", nullptr, kMaxPartBytes).ok());
    EXPECT_EQ(registry.Add("a", nullptr, 11).code(), StatusCode::kOverloaded);
    EXPECT_EQ(registry.Add("a", nullptr, 0, /*manifest_bytes=*/11).code(), StatusCode::kOverloaded);
    EXPECT_TRUE(registry.Add("a", nullptr, 10).ok());
    EXPECT_EQ(registry.Add("b", nullptr, 0).code(), StatusCode::kOverloaded);
    EXPECT_TRUE(registry.Remove("a"));
    EXPECT_TRUE(registry.Add("b", nullptr, 10).ok());
  });
}

TEST(UploadRegistryTest, DisplacesTheLeastRecentlyUsedIdleUpload) {
  EventLoop loop;
  loop.Invoke([&] {
    UploadRegistry registry(loop, {.max_count = 3, .max_bytes = 30, .displacement_idle_time = 0ms});
    const Upload used(nullptr, [](StagedUpload*) {});
    EXPECT_TRUE(registry.Add("used", used, 10).ok());
    EXPECT_TRUE(registry.Add("renewed", nullptr, 10).ok());
    EXPECT_TRUE(registry.Add("idle", nullptr, 10).ok());
    registry.Find("renewed");
    EXPECT_EQ(registry.Add("large", nullptr, 21).code(), StatusCode::kOverloaded);
    EXPECT_EQ(registry.GetCount(), 3);
    EXPECT_TRUE(registry.Add("new", nullptr, 10).ok());
    EXPECT_FALSE(registry.Remove("idle"));
    EXPECT_TRUE(registry.Remove("used") && registry.Remove("renewed"));
  });
}

TEST(UploadRegistryTest, DisplacesNoUploadOfAnOwnerWithASmallerShare) {
  EventLoop loop;
  loop.Invoke([&] {
    UploadRegistry registry(loop, {.max_count = 4, .displacement_idle_time = 0ms});
    EXPECT_TRUE(registry.Add("first", nullptr, 1, 0, "quiet").ok());
    for (int index = 0; index < 10; ++index) {
      EXPECT_TRUE(registry.Add(std::to_string(index), nullptr, 1, 0, "busy").ok());
    }
    EXPECT_TRUE(registry.Remove("first"));
  });
}

TEST_F(ApiServerTest, ExcessOfAnotherOwnerReleasesNoFinishedUpload) {
  StartServer();
  const ServerHost host = GetServerHost(*node_);
  const Status status = host.loop.RunBlocking([&]() -> Task<Status> {
    DiskOffloader disk_threads;  // No upload gets a file.
    UploadRegistry registry(host.loop,
                            {.max_bytes = 3 * kNonBlockingPartBytes, .displacement_idle_time = 0ms},
                            nullptr, host.service.account()->budget);
    for (const auto& [owner, manifest_bytes] :
         {std::pair("quiet", size_t{1}), std::pair("busy", 2 * kNonBlockingPartBytes)}) {
      const auto upload = std::make_shared<OpenUpload>(
          host.loop, disk_threads, host.service.CreatePartWriter(host.service.account()));
      DEED_CO_RETURN_IF_ERROR(registry.AddOpenUpload(owner, upload, owner));
      registry.FinishOpenUpload(owner, nullptr, kNonBlockingPartBytes, manifest_bytes, "digest");
    }
    for (const TimePoint deadline = host.loop.GetTime() + 1min;
         registry.GetCount() == 2 && host.loop.GetTime() < deadline;) {
      co_await Sleep(host.loop, 10ms);
    }
    EXPECT_FALSE(registry.Remove("busy"));
    EXPECT_TRUE(registry.Remove("quiet"));
    co_return Status();
  });
  EXPECT_EQ(status.message(), "");
}

TEST(UploadRegistryTest, ReleasesAnIdleUploadWithoutAnyFurtherCall) {
  EventLoop loop;
  loop.RunBlocking([&]() -> Task<> {
    const Future<bool> is_released;
    UploadRegistry registry(loop, {.idle_timeout = 10ms});
    Upload upload(nullptr, [&](StagedUpload*) { is_released.Set(true); });
    EXPECT_TRUE(registry.Add("a", std::move(upload), 1).ok());
    co_await is_released.Wait();
    EXPECT_EQ(registry.GetCount(), 0);
  });
}

TEST(UploadRegistryTest, ReleasesAnUploadOnceItsUnresolvedOperationHasCommitted) {
  EventLoop loop;
  loop.RunBlocking([&]() -> Task<> {
    // Upload "a" has no owner, so it is the uncommitted one.
    const auto find_commit = [](std::weak_ptr<StagedUpload> upload) -> Task<Result<bool>> {
      co_return !upload.expired();
    };
    const Future<bool> is_released;
    UploadRegistry registry(loop, {.lookup_interval = 1ms}, find_commit);
    EXPECT_TRUE(registry.Add("a", nullptr, 1).ok());
    registry.RemoveAfterCommit("a");
    Upload upload(nullptr, [&](StagedUpload*) { is_released.Set(true); });
    EXPECT_TRUE(registry.Add("b", std::move(upload), 1).ok());
    registry.RemoveAfterCommit("b");
    co_await is_released.Wait();
    EXPECT_TRUE(registry.Remove("a"));
  });
}

}  // namespace
}  // namespace deed
