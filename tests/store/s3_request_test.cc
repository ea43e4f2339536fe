// What the S3 client sends.
#include <gtest/gtest.h>

#include "tests/store/blocking_store.h"
#include "tests/store/matchers.h"
#include "tests/store/scripted_server.h"

namespace deed {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class S3RequestTest : public testing::Test {
 protected:
  ScriptedServer server_;
  BlockingStore store_{server_.GetOptions()};
};

TEST_F(S3RequestTest, PutSignsItsPreconditionAndChecksum) {
  EXPECT_EQ(GetValue(store_.Put({.key = "a b/%é+", .body = Cord("123456789")})).value, "\"tag\"");
  const RecordedRequest request = server_.GetLastRequest();
  EXPECT_EQ(request.head.target, "/bucket/pool/a%20b/%25%C3%A9%2B");
  EXPECT_EQ(request.body, "123456789");
  EXPECT_EQ(request.GetHeader("If-None-Match"), "*");
  EXPECT_EQ(request.GetHeader("x-amz-content-sha256"), "UNSIGNED-PAYLOAD");
  EXPECT_EQ(request.GetHeader("x-amz-checksum-crc32c"), "4waSgw==");  // 0xE3069283
  EXPECT_EQ(request.GetHeader("Content-MD5"), "JfnnlDI7RTiF9RgfG2JNCw==");
  EXPECT_THAT(request.GetHeader("Authorization"),
              HasSubstr("SignedHeaders=content-md5;host;if-none-match;x-amz-checksum-crc32c;"));

  ASSERT_TRUE(store_.Put({.key = "a", .if_match = VersionToken{"\"old\""}}).ok());
  EXPECT_EQ(server_.GetLastRequest().GetHeader("If-Match"), "old");
  EXPECT_EQ(server_.GetLastRequest().GetHeader("If-None-Match"), "(absent)");
}

TEST_F(S3RequestTest, OverwriteWithEmptyTokenIsNotSent) {
  EXPECT_THAT(store_.Put({.key = "a", .if_match = VersionToken{}}),
              FailsWith(StatusCode::kInvalidArgument, "if_match"));
  EXPECT_TRUE(server_.GetRequests().empty());
}

TEST_F(S3RequestTest, SignsSessionToken) {
  StoreOptions options = server_.GetOptions();
  options.session_token = "token";
  ASSERT_TRUE(BlockingStore(options).Get({.key = "a"}).ok());
  EXPECT_EQ(server_.GetLastRequest().GetHeader("x-amz-security-token"), "token");
  EXPECT_THAT(server_.GetLastRequest().GetHeader("Authorization"),
              HasSubstr(";x-amz-security-token,"));
}

TEST_F(S3RequestTest, VirtualHostStyleMovesBucketIntoHost) {
  // The bucket "127" at the host "0.0.1" is 127.0.0.1, which needs no DNS record.
  StoreOptions options = server_.GetOptions();
  options.pool_url = "s3://127/pool";
  options.endpoint.erase(options.endpoint.find("127."), 4);
  options.addressing_style = AddressingStyle::kVirtualHost;
  BlockingStore store(options);
  ASSERT_TRUE(store.Get({.key = "a"}).ok());
  EXPECT_THAT(server_.GetLastRequest().head.target, StartsWith("/pool/a?"));
  EXPECT_THAT(server_.GetLastRequest().GetHeader("Host"), StartsWith("127.0.0.1:"));
  std::ignore = store.IsVersioningEnabled();
  EXPECT_EQ(server_.GetLastRequest().head.target, "/?versioning=");
}

TEST_F(S3RequestTest, ListEncodesItsParameters) {
  std::ignore = store_.List({.prefix = "a&", .start_after = "a&b c"});
  EXPECT_EQ(
      server_.GetLastRequest().head.target,
      "/bucket?list-type=2&encoding-type=url&prefix=pool%2Fa%26&start-after=pool%2Fa%26b%20c");
  std::ignore = store_.List({.start_after = "a", .continuation_token = "x+="});
  EXPECT_THAT(server_.GetLastRequest().head.target,
              EndsWith("prefix=pool%2F&continuation-token=x%2B%3D"));
}

TEST_F(S3RequestTest, DeleteEscapesKeys) {
  std::ignore = store_.Delete({"a<&", "b\r"});
  EXPECT_THAT(
      server_.GetLastRequest().body,
      HasSubstr("<Object><Key>pool/a&lt;&amp;</Key></Object><Object><Key>pool/b&#13;</Key>"));
  EXPECT_THAT(server_.GetLastRequest().GetHeader("Content-MD5"), EndsWith("=="));
}

TEST_F(S3RequestTest, NeverRetransmits) {
  ASSERT_TRUE(store_.Get({.key = "opens-a-connection"}).ok());
  EXPECT_EQ(store_.Put({.key = "reset"}).code(), StatusCode::kUnavailable);
  for (const int status : {307, 409, 500, 503}) {
    server_.SetResponse(status, "", {{"Location", "/bucket/pool/b"}});
    EXPECT_FALSE(store_.Put({.key = "a"}).ok());
  }
  EXPECT_EQ(server_.GetRequests().size(), 6);
}

TEST_F(S3RequestTest, EndsAtDeadline) {
  const auto put = [](EventLoop&, ObjectStore& store, TimePoint deadline) {
    return store.Put({.key = "stall"}, deadline);
  };
  EXPECT_THAT(store_.Run(put, 20ms), FailsWith(StatusCode::kUnavailable, "timeout"));
}

TEST_F(S3RequestTest, BulkTrafficDoesNotBlockControlTraffic) {
  store_.Run([&](EventLoop& loop, ObjectStore& store, TimePoint deadline) -> Task<> {
    TaskScope scope(loop);
    for (int index = 0; index < 428; ++index) {
      SpawnFuture(scope,
                  store.Get({.key = "stall", .traffic_class = TrafficClass::kBulk}, deadline));
    }
    co_await WaitUntil(loop, [&] { return server_.GetRequests().size() >= 384; });
    EXPECT_TRUE((co_await store.Put({.key = "a"}, deadline)).ok());
    EXPECT_EQ(server_.GetRequests().size(), 385);
  });
}

TEST_F(S3RequestTest, ControlTrafficDoesNotBlockLogTraffic) {
  store_.Run([&](EventLoop& loop, ObjectStore& store, TimePoint deadline) -> Task<> {
    TaskScope scope(loop);
    for (int index = 0; index < 150; ++index) {
      SpawnFuture(scope, store.Get({.key = "stall"}, deadline));
    }
    co_await WaitUntil(loop, [&] { return server_.GetRequests().size() >= 128; });
    EXPECT_TRUE(
        (co_await store.Put({.key = "a", .traffic_class = TrafficClass::kLog}, deadline)).ok());
    EXPECT_EQ(server_.GetRequests().size(), 129);
  });
}

TEST_F(S3RequestTest, AdoptsStoreTimeAfterClockSkewError) {
  server_.SetError(403, "RequestTimeTooSkewed", {{"Date", "Fri, 24 May 2013 10:00:00 GMT"}});
  EXPECT_THAT(store_.Get({.key = "a"}), FailsWith(StatusCode::kUnavailable, "clock"));
  std::ignore = store_.Get({.key = "a"});
  EXPECT_THAT(server_.GetLastRequest().GetHeader("x-amz-date"), StartsWith("20130524T10"));
  EXPECT_THAT(server_.GetLastRequest().GetHeader("Authorization"), HasSubstr("key/20130524/"));
}

TEST_F(S3RequestTest, CountsRequestsBytesAndErrors) {
  ASSERT_TRUE(store_.Put({.key = "a", .body = Cord("12345")}).ok());
  server_.SetResponse(200, "abc", {{"ETag", "tag"}});
  ASSERT_TRUE(store_.Get({.key = "a"}).ok());
  EXPECT_EQ(store_.ReadCounter("store.bytes_sent"), 5);
  EXPECT_EQ(store_.ReadCounter("store.bytes_received"), 3);
  server_.SetError(404, "NoSuchKey");
  std::ignore = store_.Get({.key = "a"});
  server_.SetError(503, "SlowDown");
  std::ignore = store_.List({});
  std::ignore = store_.Delete({"a"});
  EXPECT_EQ(store_.ReadCounter("store.put_requests"), 1);
  EXPECT_EQ(store_.ReadCounter("store.get_requests"), 2);
  EXPECT_EQ(store_.ReadCounter("store.list_requests"), 1);
  EXPECT_EQ(store_.ReadCounter("store.delete_requests"), 1);
  EXPECT_EQ(store_.ReadCounter("store.errors"), 2);
  EXPECT_EQ(store_.ReadCounter("store.throttled_requests"), 2);
}

}  // namespace
}  // namespace deed
