// The paths of the gateway that cross threads or need its options. tests/e2e/test_gateway.py has
// the S3 semantics.
#include "gateway/gateway.h"

#include "gateway/upload_names.h"
#include "gateway/write_markers.h"
#include "runtime/combinators.h"
#include "runtime/hash.h"
#include "tests/data/test_files.h"
#include "tests/s3_server/s3_fixture.h"

namespace deed {
namespace {

class GatewayTest : public S3Fixture {
 protected:
  explicit GatewayTest(std::chrono::milliseconds receipt_retention = 60min) {
    NodeOptions options{.store = {.pool_url = "s3://deed/pool",
                                  .endpoint = emulator->GetEndpoint(),
                                  .region = "us-east-1",
                                  .access_key_id = credentials.access_key_id,
                                  .secret_access_key = credentials.secret_access_key},
                        .server_id = "server",
                        .buffer_limit_bytes = 8 * kMiB};
    options.pool_settings.chunk_bytes = kMiB;
    options.pool_settings.receipt_retention = receipt_retention;
    node_ = GetValue(Node::Open(options));
    credentials = {"gateway-id", "gateway-secret"};
  }

  // Call it once. The memory limit is smaller than the objects of the tests.
  void StartGateway(std::chrono::milliseconds timeout = 5min,
                    std::chrono::milliseconds upload_expiry = GatewayOptions().upload_expiry) {
    const auto access = std::make_shared<AccessPolicy>();
    ASSERT_TRUE(access
                    ->AddGatewayKey(credentials.secret_access_key,
                                    AccessScope::CreateUnrestricted(credentials.access_key_id))
                    .ok());
    gateway_ = GetValue(
        Gateway::Start(GetServerHost(*node_),
                       {.access = access, .timeout = timeout, .upload_expiry = upload_expiry}));
    endpoint = gateway_->GetUrl();
  }

  static HttpHeaders GetTryHeaders(int try_number) {
    return {{"amz-sdk-invocation-id", "call"},
            {"amz-sdk-request", fmt::format("attempt={}; max=3", try_number)},
            {"If-None-Match", "*"}};
  }

  // The SDK for C++ repeats its invocation ids after a fork.
  int SendCollidingTry(int try_number) {
    HttpHeaders headers = GetTryHeaders(try_number);
    headers.back() = {"User-Agent", "aws-sdk-cpp/1.11.833"};
    return Send("PUT", "/deed/key", headers, "1").status;
  }

  // Returns the number of remaining markers.
  size_t ExpireMarkersNow() {
    const ServerHost host = GetServerHost(*node_);
    const PoolClient client(host.service, 5min);
    EXPECT_TRUE(host.loop.RunBlocking([&] { return ExpireMarkers(client, 1ms); }).ok());
    return GetValue(node_->ListParts("deed/s3-writes")).parts.size();
  }

  std::unique_ptr<Node> node_;
  std::unique_ptr<Gateway> gateway_;
};

TEST_F(GatewayTest, StreamsObjectsThatExceedItsMemory) {
  StartGateway();
  std::string body(20 * kMiB, '\0');
  for (size_t index = 0; index < body.size(); ++index) {
    body[index] = static_cast<char>(index % 251);
  }
  PutObject("source", body);
  const std::string upload_id = Send("POST", "/deed/key?uploads").SelectText("//UploadId");
  const std::string target = "/deed/key?uploadId=" + upload_id;
  const TestResponse copied =
      Send("PUT", target + "&partNumber=1",
           {{"x-amz-copy-source", "deed/source"}, {"x-amz-copy-source-range", "bytes=3-9999999"}});
  const TestResponse uploaded = Send("PUT", target + "&partNumber=2", {}, "end");
  const std::string completion = fmt::format(
      "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{}</ETag></Part>"
      "<Part><PartNumber>2</PartNumber><ETag>{}</ETag></Part></CompleteMultipartUpload>",
      copied.SelectText("//ETag"), uploaded.GetHeader("ETag"));
  EXPECT_EQ(Send("POST", target, {}, completion).status, 200);
  EXPECT_TRUE(Send("GET", "/deed/source").body == body);
  EXPECT_TRUE(Send("GET", "/deed/key").body == body.substr(3, 9'999'997) + "end");
}

TEST_F(GatewayTest, AWriteWithoutProofIs503) {
  StartGateway(/*timeout=*/200ms);
  emulator->model().SetFaults({{.error_after_apply = 1, .read_error = 1}});
  EXPECT_EQ(Send("PUT", "/deed/key", GetTryHeaders(1), "1").GetError(), "503 ServiceUnavailable");
  EXPECT_EQ(Send("DELETE", "/deed/key").GetError(), "503 ServiceUnavailable");
  emulator->model().SetFaults({});
}

TEST_F(GatewayTest, RetriesPassALostUploadAndCommitOnce) {
  StartGateway();
  // The operation of the first try, as if its node had lost the upload.
  const Transaction lost{
      .mutations = {Put{"deed", "key", nullptr}},
      .operation_id = OperationId::Derive(loop.GetWallTimeMs(), "0 PUT key  call")};
  ASSERT_EQ(GetValue(node_->Commit(lost)).reason, Reason::kUploadLost);
  EXPECT_EQ(Send("PUT", "/deed/key", GetTryHeaders(1), "1").GetError(), "503 ServiceUnavailable");
  const TestResponse second = Send("PUT", "/deed/key", GetTryHeaders(2), "1");
  EXPECT_EQ(second.status, 200);
  EXPECT_EQ(Send("PUT", "/deed/key", GetTryHeaders(3), "1").GetHeader("ETag"),
            second.GetHeader("ETag"));
}

TEST_F(GatewayTest, ACrtRetryPassesALostUpload) {
  StartGateway();
  const Transaction lost{
      .mutations = {Put{"deed", "key", nullptr}},
      .operation_id = OperationId::Derive(loop.GetWallTimeMs(), "0 PUT key  call")};
  ASSERT_EQ(GetValue(node_->Commit(lost)).reason, Reason::kUploadLost);
  HttpHeaders headers = GetTryHeaders(1);
  headers.emplace_back("User-Agent", "aws-cli/2.36.47 CRTS3NativeClient/0.1.x");
  EXPECT_EQ(Send("PUT", "/deed/key", headers, "1").status, 200);
}

TEST(InvocationTest, AnUnverifiedFirstTrySearchesArchivedReceipts) {
  constexpr uint64_t kTimeMs = 10 * kRetryWindowMs;
  Invocation invocation{.key = "call", .signing_time_ms = kTimeMs, .try_number = 1};
  EXPECT_EQ(invocation.DeriveOperationId(0).GetMinTryTimeMs(), kTimeMs);
  invocation.has_verified_try_number = false;
  EXPECT_LT(invocation.DeriveOperationId(0).GetMinTryTimeMs(), kTimeMs);
}

std::string FormatCompletion(const std::string& etag) {
  return fmt::format("<{0}><Part><PartNumber>1</PartNumber><ETag>{1}</ETag></Part></{0}>",
                     "CompleteMultipartUpload", etag);
}

TEST_F(GatewayTest, APartWithoutAFileIsInvalid) {
  StartGateway();
  const std::string upload_id = Send("POST", "/deed/key?uploads").SelectText("//UploadId");
  const UploadNames names = GetValue(UploadNames::Create("deed", "key", upload_id));
  const std::string etag = FormatPartEtag(1, "manifest");
  const Clone part{names.namespace_name, names.record_name, names.part_prefix + "00001/" + etag};
  ASSERT_EQ(GetValue(node_->Commit({{part}})).kind, OutcomeKind::kCommitted);
  EXPECT_EQ(Send("POST", "/deed/key?uploadId=" + upload_id, {{"x-amz-checksum-crc32", "AAAAAA=="}},
                 FormatCompletion(etag))
                .GetError(),
            "400 InvalidPart");
}

TEST_F(GatewayTest, AResentPartCopyGetsTheFirstAnswerAfterItsSourceChanged) {
  StartGateway();
  const std::string target =
      "/deed/key?uploadId=" + Send("POST", "/deed/key?uploads").SelectText("//UploadId");
  HttpHeaders headers = GetTryHeaders(1);
  headers.back() = {"x-amz-copy-source", "deed/source"};
  const auto copy_part = [&](int number) {
    return Send("PUT", fmt::format("{}&partNumber={}", target, number), headers);
  };
  EXPECT_EQ(copy_part(1).GetError(), "404 NoSuchKey");
  PutObject("source", "first");
  EXPECT_EQ(copy_part(1).status, 503);  // A delayed duplicate of the refused try.
  const std::string etag = copy_part(2).SelectText("//ETag");
  PutObject("source", "second");
  EXPECT_EQ(copy_part(2).SelectText("//ETag"), etag);
  ASSERT_EQ(Send("DELETE", "/deed/source").status, 204);
  EXPECT_EQ(copy_part(2).SelectText("//ETag"), etag);
  EXPECT_EQ(Send("GET", target).SelectTexts("//Part/ETag"), std::vector{etag});
}

TEST_F(GatewayTest, ADelayedCompletionHasNoEffectAfterItsCallWasRefused) {
  StartGateway();
  for (const bool has_object_size : {false, true}) {
    const std::string path = fmt::format("/deed/{}", has_object_size);
    const std::string target =
        path + "?uploadId=" + Send("POST", path + "?uploads").SelectText("//UploadId");
    const auto upload_part = [&](const std::string& body) {
      return Send("PUT", target + "&partNumber=1", {}, body).GetHeader("ETag");
    };
    const std::string completion = FormatCompletion(upload_part("a"));
    const auto send_try = [&](int try_number) {
      HttpHeaders headers = GetTryHeaders(try_number);
      if (has_object_size) {
        headers.emplace_back("x-amz-mp-object-size", "1");
      }
      return Send("POST", target, headers, completion);
    };
    upload_part("b");
    EXPECT_EQ(send_try(2).GetError(), "400 InvalidPart");
    upload_part("a");
    EXPECT_EQ(send_try(1).status, 503);
    EXPECT_EQ(send_try(2).status, 503);
    EXPECT_EQ(Send("GET", path).status, 404);
    // A later try shows that the client has not received the refusal.
    EXPECT_EQ(send_try(3).status, 200);
    EXPECT_EQ(Send("GET", path).body, "a");
  }
}

TEST_F(GatewayTest, ListsUploadsWhoseKeysContainTheRecordSeparator) {
  StartGateway();
  using Entries = std::vector<std::pair<std::string, std::string>>;
  // Percent-encoded, and in byte order.
  const std::vector<std::string> keys = {"%01",      "%01%01", "a",     "a%01", "a%01%01", "a%010",
                                         "a%010%01", "a%018",  "a%01z", "a%02", "ab"};
  Entries all_entries;
  for (const std::string& key : keys) {
    for (int index = 0; index < 3; ++index) {
      all_entries.emplace_back(key,
                               Send("POST", "/deed/" + key + "?uploads").SelectText("//UploadId"));
    }
    std::sort(all_entries.end() - 3, all_entries.end());
  }
  const auto list_uploads = [&](const std::string& query, const std::string& first_marker) {
    Entries entries;
    std::string markers = first_marker;
    for (bool is_truncated = true; is_truncated && entries.size() <= all_entries.size();) {
      const TestResponse page =
          Send("GET", fmt::format("/deed?uploads&encoding-type=url&{}{}", query, markers));
      const std::vector<std::string> page_keys = page.SelectTexts("//Upload/Key");
      const std::vector<std::string> upload_ids = page.SelectTexts("//Upload/UploadId");
      for (size_t index = 0; index < page_keys.size(); ++index) {
        entries.emplace_back(page_keys[index], upload_ids.at(index));
      }
      is_truncated = page.SelectText("//IsTruncated") == "true";
      markers =
          fmt::format("&key-marker={}&upload-id-marker={}", page.SelectText("//NextKeyMarker"),
                      page.SelectText("//NextUploadIdMarker"));
    }
    return entries;
  };
  for (const int max_count : {1, 4, 1000}) {
    EXPECT_EQ(list_uploads(fmt::format("max-uploads={}", max_count), ""), all_entries);
  }
  for (size_t index = 0; index < keys.size(); ++index) {
    Entries matches = all_entries;
    std::erase_if(matches,
                  [&](const auto& entry) { return !entry.first.starts_with(keys[index]); });
    EXPECT_EQ(list_uploads("max-uploads=2&prefix=" + keys[index], ""), matches);
    EXPECT_EQ(list_uploads("max-uploads=2", "&key-marker=" + keys[index]),
              Entries(all_entries.begin() + 3 * std::ptrdiff_t(index + 1), all_entries.end()));
  }
}

TEST_F(GatewayTest, AMarkerOfAnotherOperationProvesNoCompletion) {
  StartGateway();
  const std::string target =
      "/deed/key?uploadId=" + Send("POST", "/deed/key?uploads").SelectText("//UploadId");
  const std::string completion =
      FormatCompletion(Send("PUT", target + "&partNumber=1", {}, "part").GetHeader("ETag"));
  ASSERT_EQ(Send("POST", target, {}, completion).status, 200);
  const Snapshot save{.namespace_name = "deed/s3-writes", .to_namespace = "saved"};
  ASSERT_EQ(GetValue(node_->Commit({{save}})).kind, OutcomeKind::kCommitted);
  const Snapshot restore{.namespace_name = "saved", .to_namespace = "deed/s3-writes"};
  ASSERT_EQ(GetValue(node_->Commit({{Drop{"deed"}, Drop{"deed/s3-writes"}, restore}})).kind,
            OutcomeKind::kCommitted);
  EXPECT_EQ(Send("POST", target, {}, completion).GetError(), "404 NoSuchUpload");
}

TEST_F(GatewayTest, ARepeatedConditionalUploadIsNotReportedAsALoser) {
  StartGateway();
  const auto upload_object = [&](const std::string& body, const std::string& owner) {
    const std::string target =
        "/deed/key?uploadId=" +
        Send("POST", "/deed/key?uploads", {{"x-amz-meta-owner", owner}}).SelectText("//UploadId");
    const std::string etag = Send("PUT", target + "&partNumber=1", {}, body).GetHeader("ETag");
    return Send("POST", target, {{"If-None-Match", "*"}}, FormatCompletion(etag)).status;
  };
  EXPECT_EQ(upload_object("1", "a"), 200);
  EXPECT_EQ(upload_object("1", "a"), 503);
  EXPECT_EQ(upload_object("2", "a"), 412);
  EXPECT_EQ(upload_object("1", "b"), 412);
}

TEST_F(GatewayTest, VerifiesAContentHashThatTheCanonicalRequestLacks) {
  StartGateway();
  const std::string target =
      "/deed/key?X-Amz-Content-Sha256=" + EncodeHex(ViewBytes(ComputeSha256("expected")));
  EXPECT_EQ(Send("PUT", target, {}, "other").GetError(), "400 XAmzContentSHA256Mismatch");
  EXPECT_EQ(Send("GET", "/deed/key").status, 404);
  EXPECT_EQ(Send("PUT", target, {}, "expected").status, 200);
}

TEST_F(GatewayTest, LimitsHeadersAndParametersBeforeAuthentication) {
  StartGateway();
  EXPECT_EQ(SendHead({"GET", "/deed/key", HttpHeaders(1001, {"a", "1"})}).status, 431);
  std::string target = "/deed/key?a";
  for (int index = 0; index < 100; ++index) {
    target += "&a";
  }
  EXPECT_EQ(SendHead({"GET", target, {}}).GetError(), "400 InvalidURI");
}

TEST(GetResourceTest, SelectsTheLongestOfSeveralDomains) {
  const auto get_bucket = [](const std::string& host) {
    const S3Resource resource =
        GetResource({.domain = "example.test,s3.example.test."}, {"GET", "/a/b", {{"Host", host}}},
                    GetValue(ParseRequestTarget("/a/b")));
    return resource.has_unknown_domain ? "unknown" : resource.bucket;
  };
  EXPECT_EQ(get_bucket("s3.example.test:80"), "a");
  EXPECT_EQ(get_bucket("logs.s3.example.test"), "logs");
  EXPECT_EQ(get_bucket("logs.example.test"), "logs");
  EXPECT_EQ(get_bucket("[::ffff:10.0.0.1]:80"), "a");
  EXPECT_EQ(get_bucket("a+b.otherexample.test"), "unknown");
}

TEST_F(GatewayTest, DrainRejectsNewRequests) {
  StartGateway();
  PutObject("key");
  EXPECT_TRUE(gateway_->Drain(5min));
  EXPECT_EQ(Send("GET", "/deed/key").GetError(), "503 ServiceUnavailable");
}

TEST_F(GatewayTest, AnExpiryIsRefusedAfterAPartThatItHasNotSeen) {
  StartGateway();
  const std::string upload_id = Send("POST", "/deed/key?uploads").SelectText("//UploadId");
  const std::string target = "/deed/key?uploadId=" + upload_id;
  const UploadNames names = GetValue(UploadNames::Create("deed", "key", upload_id));
  const Upload no_files = GetValue(node_->CreatePartWriter()->Finish());
  std::optional<std::string> version;
  for (const char* parameter : {"&partNumber=1", "&partNumber=2", "&partNumber=2"}) {
    ASSERT_EQ(Send("PUT", target + parameter, {}, "part").status, 200);
    EXPECT_EQ(GetValue(node_->Commit({names.BuildExpiry(version, no_files)})).kind,
              OutcomeKind::kRefused);
    version = GetValue(node_->Resolve({names.namespace_name, names.part_prefix})).info.version;
  }
  EXPECT_EQ(GetValue(node_->Commit({names.BuildExpiry(version, no_files)})).kind,
            OutcomeKind::kCommitted);
  EXPECT_TRUE(GetValue(node_->ListParts(names.namespace_name)).parts.empty());
}

TEST_F(GatewayTest, CompletesAnUploadOfFormat2) {
  StartGateway();
  const std::string upload_id = Send("POST", "/deed/key?uploads").SelectText("//UploadId");
  const std::string target = "/deed/key?uploadId=" + upload_id;
  PutObject("source");
  const Rename part{"deed", "source", "part/" + upload_id + "/00001", "deed/s3-uploads"};
  const std::string version = GetValue(node_->Commit({{part}})).parts.at(0).version;
  const std::string etag = Send("GET", target).SelectText("//ETag");
  EXPECT_THAT(etag, testing::HasSubstr(version));
  const std::string completion =
      fmt::format("<{0}><Part><PartNumber>1</PartNumber><ETag>{1}</ETag></Part></{0}>",
                  "CompleteMultipartUpload", etag);
  EXPECT_EQ(Send("POST", target, {}, completion).status, 200);
  EXPECT_EQ(Send("GET", "/deed/key").body, "body");
}

TEST_F(GatewayTest, AMarkerEndsWithItsLifetime) {
  StartGateway();
  const HttpHeaders condition = {{"If-None-Match", "*"}};
  ASSERT_EQ(Send("PUT", "/deed/key", condition, "first").status, 200);
  PutObject("key");
  const Clone foreign{"deed", "key", "native", "deed/s3-writes"};
  ASSERT_EQ(GetValue(node_->Commit({{foreign}})).kind, OutcomeKind::kCommitted);
  const ServerHost host = GetServerHost(*node_);
  const PoolClient client(host.service, 5min);
  host.loop.RunBlocking([&]() -> Task<> {
    EXPECT_FALSE(co_await RunWithDeadline(host.loop, ExpireMarkers(client, kMarkerLifetime),
                                          loop.GetTime() + 200ms));
  });
  EXPECT_EQ(Send("PUT", "/deed/key", condition, "first").status, 503);
  EXPECT_TRUE(host.loop.RunBlocking([&] { return ExpireMarkers(client, 1ms); }).ok());
  EXPECT_THAT(GetValue(node_->ListParts("deed/s3-writes")).parts,
              testing::ElementsAre(testing::Field(&PartInfo::name, "native")));
  EXPECT_EQ(Send("PUT", "/deed/key", condition, "first").status, 412);
}

TEST_F(GatewayTest, TheMarkersOfACollidingIdLastAsLongAsReceipts) {
  StartGateway();
  ASSERT_EQ(SendCollidingTry(1), 200);
  ASSERT_EQ(SendCollidingTry(2), 200);
  EXPECT_EQ(ExpireMarkersNow(), 2);
}

class ShortRetentionGatewayTest : public GatewayTest {
 protected:
  ShortRetentionGatewayTest() : GatewayTest(/*receipt_retention=*/2s) {}
};

TEST_F(ShortRetentionGatewayTest, TheMarkersOfACollidingIdExpireAfterReceipts) {
  const ServerHost host = GetServerHost(*node_);
  const PoolClient client(host.service, 5min);
  const WriteMarker marker(client, "deed", {"reuse"}, MarkerLifetime::kReceiptRetention);
  ASSERT_TRUE(host.loop.RunBlocking([&] { return marker.Bind(); }).ok());
  const OperationRequest expiry{"deed/s3-writes", OperationId::Create(0, {}), 5min};
  ASSERT_EQ(GetValue(node_->WaitForOperation(expiry)).reason, Reason::kBelowHorizon);
  EXPECT_EQ(ExpireMarkersNow(), 0);
}

TEST_F(GatewayTest, ExpiresOnlyUploadsWithoutARecentPart) {
  constexpr auto kExpiry = 2s;
  // A native part in the upload namespace is no upload.
  const Put foreign{"deed/s3-uploads", "key/native", GetValue(node_->CreatePartWriter()->Finish())};
  ASSERT_EQ(GetValue(node_->Commit({{foreign}})).kind, OutcomeKind::kCommitted);
  StartGateway(/*timeout=*/5min, kExpiry);
  PutObject("object");
  const auto create_upload = [&](const std::string& path) {
    return path + "?uploadId=" + Send("POST", path + "?uploads").SelectText("//UploadId");
  };
  // A starved test process can let the upload expire, so a failure only has to come late enough.
  TimePoint last_write_time = loop.GetTime();
  const auto upload_part = [&](const std::string& target) {
    const TimePoint start_time = loop.GetTime();
    if (Send("PUT", target + "&partNumber=1", {}, "part").status == 200) {
      last_write_time = start_time;
    } else {
      EXPECT_GE(loop.GetTime() - last_write_time, kExpiry);
    }
  };
  const std::string active = create_upload("/deed/active");
  const std::string empty = create_upload("/other/empty");
  const std::string abandoned = create_upload("/deed/abandoned");
  Send("PUT", abandoned + "&partNumber=1", {}, "part");
  const TimePoint deadline = loop.GetTime() + kTestTimeout;
  while (Send("GET", abandoned).status == 200 || Send("GET", empty).status == 200) {
    ASSERT_LT(loop.GetTime(), deadline);
    upload_part(active);
  }
  upload_part(active);
  while (Send("GET", active).status == 200) {
    ASSERT_LT(loop.GetTime(), deadline);
  }
  EXPECT_EQ(Send("GET", abandoned).GetError(), "404 NoSuchUpload");
  EXPECT_THAT(GetValue(node_->ListParts("deed/s3-uploads")).parts,
              testing::ElementsAre(testing::Field(&PartInfo::name, "key/native")));
  EXPECT_EQ(Send("GET", "/deed/object").body, "body");
}

TEST(RetryTableTest, KeepsTheStartOfItsNewestCalls) {
  constexpr uint64_t kStartMs = 10 * kRetryWindowMs;
  constexpr uint64_t kLateMs = 20 * kRetryWindowMs;
  RetryTable table(/*max_call_count=*/2);
  table.RecordTry({"first", kStartMs, 1});
  table.RecordTry({"second", kStartMs, 2});
  EXPECT_EQ(table.RecordTry({"first", kLateMs, 3}), kStartMs);
  EXPECT_EQ(table.RecordTry({"second", kLateMs, 3}), kStartMs - kRetryWindowMs);
  EXPECT_EQ(table.RecordTry({"third", kLateMs, 2}), kLateMs - kRetryWindowMs);
  EXPECT_EQ(table.RecordTry({"first", kLateMs, 4}), kLateMs - kRetryWindowMs);
}

}  // namespace
}  // namespace deed
