#include "tests/s3_server/s3_fixture.h"

namespace deed {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::StartsWith;

using ObjectTest = S3Fixture;

TEST_F(ObjectTest, StoresBodyAndMetadataUnderTheMd5) {
  const HttpHeaders metadata{{"Content-Type", "text/plain"}, {"X-Amz-Meta-Source", "a:b"}};
  ASSERT_EQ(Send("PUT", "/deed/a//../b%20%2B", metadata, "123456789").status, 200);
  const TestResponse response = Send("GET", "/deed/a//../b%20+");
  EXPECT_EQ(response.body, "123456789");
  EXPECT_EQ(response.GetHeader("ETag"), "\"25f9e794323b453885f5181f1b624d0b\"");
  EXPECT_EQ(response.GetHeader("Content-Type"), "text/plain");
  EXPECT_EQ(response.GetHeader("x-amz-meta-source"), "a:b");
  EXPECT_EQ(Send("HEAD", "/deed/a//../b%20+").GetHeader("Content-Length"), "9");
}

TEST_F(ObjectTest, DistinguishesAMissingKeyFromAMissingBucket) {
  EXPECT_EQ(Send("GET", "/deed/key").GetError(), "404 NoSuchKey");
  EXPECT_EQ(Send("GET", "/other/key").GetError(), "404 NoSuchBucket");
  EXPECT_EQ(Send("PUT", "/other/key", {}, "body").GetError(), "404 NoSuchBucket");
  EXPECT_EQ(Send("DELETE", "/deed/key").status, 204);
}

TEST_F(ObjectTest, RejectsInvalidKeysAndUnsupportedOperations) {
  EXPECT_EQ(Send("PUT", "/deed/" + std::string(1025, 'k')).GetError(), "400 KeyTooLongError");
  EXPECT_EQ(Send("PUT", "/deed/%FF").GetError(), "400 InvalidArgument");
  EXPECT_EQ(Send("POST", "/deed/key").GetError(), "405 MethodNotAllowed");
  PutObject("key");
  EXPECT_EQ(Send("PUT", "/deed/key?tagging", {}, "<Tagging/>").GetError(), "501 NotImplemented");
  EXPECT_EQ(Send("DELETE", "/deed/key", {{"If-Match", "\"x\""}}).GetError(), "501 NotImplemented");
  EXPECT_EQ(Send("GET", "/deed/key").body, "body");
}

TEST_F(ObjectTest, EnforcesWriteConditions) {
  EXPECT_EQ(Send("PUT", "/deed/key", {{"If-Match", "\"x\""}}).GetError(), "404 NoSuchKey");
  const std::string etag =
      Send("PUT", "/deed/key", {{"If-None-Match", "*"}}, "1").GetHeader("ETag");
  EXPECT_EQ(Send("PUT", "/deed/key", {{"If-None-Match", "*"}}, "1").GetError(),
            "412 PreconditionFailed");
  EXPECT_EQ(Send("PUT", "/deed/key", {{"If-Match", etag}}, "2").status, 200);
  EXPECT_EQ(Send("PUT", "/deed/key", {{"If-Match", etag}}, "3").status, 412);
  EXPECT_EQ(Send("PUT", "/deed/key", {{"If-None-Match", etag}}, "4").status, 501);
  EXPECT_EQ(Send("GET", "/deed/key").body, "2");
}

TEST_F(ObjectTest, EnforcesReadConditions) {
  const std::string etag = PutObject("key");
  const std::string date = Send("HEAD", "/deed/key").GetHeader("Last-Modified");
  const std::string old_date = "Sat, 29 Oct 1994 19:43:31 GMT";
  const auto get_status = [&](std::string name, std::string value) {
    return Send("GET", "/deed/key", {{name, value}}).status;
  };
  EXPECT_EQ(get_status("If-Match", "\"x\", " + etag), 200);
  EXPECT_EQ(get_status("If-Match", "\"x\""), 412);
  EXPECT_EQ(get_status("If-None-Match", etag), 304);
  EXPECT_EQ(get_status("If-None-Match", "\"x\""), 200);
  EXPECT_EQ(get_status("If-Modified-Since", date), 304);
  EXPECT_EQ(get_status("If-Modified-Since", old_date), 200);
  EXPECT_EQ(get_status("If-Unmodified-Since", old_date), 412);
}

TEST_F(ObjectTest, ServesRanges) {
  PutObject("key", "0123456789");
  const auto get_range = [&](std::string range) {
    const TestResponse response = Send("GET", "/deed/key", {{"Range", "bytes=" + range}});
    return fmt::format("{}|{}|{}", response.status, response.GetHeader("Content-Range"),
                       response.body);
  };
  EXPECT_EQ(get_range("2-4"), "206|bytes 2-4/10|234");
  EXPECT_EQ(get_range("7-"), "206|bytes 7-9/10|789");
  EXPECT_EQ(get_range("0-18446744073709551615"), "206|bytes 0-9/10|0123456789");
  EXPECT_EQ(get_range("-2"), "206|bytes 8-9/10|89");
  EXPECT_EQ(get_range("-20"), "206|bytes 0-9/10|0123456789");
  EXPECT_THAT(get_range("10-12"), StartsWith("416|bytes */10|"));
  EXPECT_THAT(get_range("-0"), StartsWith("416|"));
  for (const char* ignored_range : {"4-2", "0-1,3-4", "-", "a-", "1-b"}) {
    EXPECT_EQ(get_range(ignored_range), "200||0123456789");
  }
}

TEST_F(ObjectTest, CopiesAnObject) {
  ASSERT_EQ(Send("PUT", "/deed/a%20b", {{"x-amz-meta-a", "1"}}, "body").status, 200);
  const std::pair<std::string, std::string> source{"x-amz-copy-source", "/deed/a%20b"};
  EXPECT_EQ(Send("PUT", "/deed/copy", {source}).SelectText("//ETag"), PutObject("equal"));
  EXPECT_EQ(Send("GET", "/deed/copy").GetHeader("x-amz-meta-a"), "1");
  EXPECT_EQ(Send("PUT", "/deed/copy", {source, {"If-None-Match", "*"}}).status, 412);
  EXPECT_EQ(Send("PUT", "/deed/copy", {source, {"x-amz-copy-source-if-match", "x"}}).status, 412);
  EXPECT_EQ(Send("PUT", "/deed/copy", {source, {"x-amz-metadata-directive", "REPLACE"}}).status,
            200);
  EXPECT_EQ(Send("GET", "/deed/copy").GetHeader("x-amz-meta-a"), "");
  EXPECT_EQ(Send("PUT", "/deed/copy", {{source.first, "deed/missing"}}).GetError(),
            "404 NoSuchKey");
}

TEST_F(ObjectTest, RoutesByVirtualHost) {
  PutObject("directory/key", "virtual host body");
  const HttpRequestHead head = Sign("GET", "/directory/key", {}, "deed.localhost:9000");
  std::string text = "GET /directory/key HTTP/1.1\r\nHost: deed.localhost:9000\r\n";
  for (const auto& [name, value] : head.headers) {
    text += fmt::format("{}: {}\r\n", name, value);
  }
  const std::string response = loop.RunBlocking([&]() -> Task<std::string> {
    const auto stream = co_await ConnectRaw(loop, GetAddress());
    co_await WriteText(*stream, text + "Connection: close\r\n\r\n");
    co_return co_await ReadText(*stream);
  });
  EXPECT_THAT(response, EndsWith("\r\n\r\nvirtual host body"));
}

class MultipartTest : public S3Fixture {
 public:
  // Returns the Part element for the completion.
  std::string UploadPart(int number, const std::string& body, HttpHeaders headers = {}) {
    const auto response =
        Send("PUT", fmt::format("{}&partNumber={}", target, number), headers, body);
    return fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}{}</ETag></Part>", number,
                       response.GetHeader("ETag"), response.SelectText("//ETag"));
  }

  TestResponse Complete(const std::string& parts, HttpHeaders headers = {}) {
    return Send("POST", target, std::move(headers),
                "<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>");
  }

  const std::string upload_id =
      Send("POST", "/deed/key?uploads", {{"x-amz-meta-a", "1"}}).SelectText("//UploadId");
  const std::string target = "/deed/key?uploadId=" + upload_id;
};

TEST_F(MultipartTest, ConcatenatesTheNamedParts) {
  const std::string large_body(CreatePattern(5 << 20));
  PutObject("source", "0123456789");
  const std::string last = UploadPart(
      10, "", {{"x-amz-copy-source", "deed/source"}, {"x-amz-copy-source-range", "bytes=2-4"}});
  const std::string first = UploadPart(1, large_body);
  UploadPart(2, "unused");
  EXPECT_THAT(Send("GET", target).SelectTexts("//Part/PartNumber"), ElementsAre("1", "2", "10"));
  EXPECT_THAT(Send("GET", target + "&part-number-marker=1&max-parts=1").SelectTexts("//Size"),
              ElementsAre("6"));
  EXPECT_EQ(Send("GET", "/deed/key").status, 404);

  EXPECT_THAT(Complete(first + last).SelectText("//ETag"), EndsWith("-2\""));
  const TestResponse response = Send("GET", "/deed/key");
  EXPECT_TRUE(response.body == large_body + "234");
  EXPECT_EQ(response.GetHeader("x-amz-meta-a"), "1");
  EXPECT_TRUE(emulator->buckets().uploads()->ListKeys().empty());
}

TEST_F(MultipartTest, RejectsInvalidCompletions) {
  const std::string replaced = UploadPart(1, "old");
  const std::string first = UploadPart(1, "new");
  const std::string second = UploadPart(2, "small");
  EXPECT_EQ(Complete(replaced).GetError(), "400 InvalidPart");
  EXPECT_EQ(Complete(second + first).GetError(), "400 InvalidPartOrder");
  EXPECT_EQ(Complete(first + second).GetError(), "400 EntityTooSmall");
  EXPECT_EQ(Complete("").GetError(), "400 MalformedXML");
  PutObject("key");
  EXPECT_EQ(Complete(first, {{"If-None-Match", "*"}}).status, 412);
  EXPECT_EQ(Complete(first).status, 200);
}

TEST_F(MultipartTest, RepeatsACompletionWhileItsObjectIsCurrent) {
  const std::string replaced = UploadPart(1, "old");
  const std::string part = UploadPart(1, "new");
  const std::string etag = Complete(part).SelectText("//ETag");
  EXPECT_EQ(Complete(part).SelectText("//ETag"), etag);
  EXPECT_EQ(Complete(replaced).GetError(), "404 NoSuchUpload");
  PutObject("key");
  EXPECT_EQ(Complete(part).GetError(), "404 NoSuchUpload");
}

TEST_F(MultipartTest, AbortsOnlyItsOwnUpload) {
  UploadPart(1, "body");
  EXPECT_EQ(Send("PUT", target + "&partNumber=10001").GetError(), "400 InvalidArgument");
  EXPECT_EQ(Send("DELETE", "/deed/other?uploadId=" + upload_id).GetError(), "404 NoSuchUpload");
  EXPECT_EQ(Send("DELETE", target).status, 204);
  EXPECT_EQ(Send("PUT", target + "&partNumber=1").GetError(), "404 NoSuchUpload");
  EXPECT_TRUE(emulator->buckets().uploads()->ListKeys().empty());
}

}  // namespace
}  // namespace deed
