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

TEST_F(MultipartTest, IgnoresNoElementOfACompletion) {
  const std::string part = UploadPart(1, "123456789");
  const auto add_element = [&](const std::string& element) {
    return "<Part>" + element + part.substr(sizeof("<Part>") - 1);
  };
  EXPECT_EQ(Complete(part + "<part/>").GetError(), "501 NotImplemented");
  EXPECT_EQ(Complete(add_element("<ChecksumXXHASH3>a</ChecksumXXHASH3>")).status, 501);
  EXPECT_EQ(Complete(add_element("<PartNumber>1</PartNumber>")).GetError(), "400 MalformedXML");
  EXPECT_EQ(Complete("<Part><PartNumber>1a</PartNumber></Part>").GetError(), "400 MalformedXML");
  EXPECT_EQ(Complete(add_element("<ChecksumCRC32>AAAAAA==</ChecksumCRC32>")).GetError(),
            "400 InvalidPart");
  EXPECT_EQ(Complete(add_element("<ChecksumCRC32>y/Q5Jg==</ChecksumCRC32>")).status, 200);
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

TEST_F(ObjectTest, SendsTheWholeObjectUnlessIfRangeMatches) {
  const std::string old_etag = PutObject("key", "old content");
  const std::string etag = PutObject("key", "0123456789");
  const auto read_range = [&](const std::string& range, const std::string& validator) {
    const auto response = Send("GET", "/deed/key", {{"Range", range}, {"If-Range", validator}});
    return fmt::format("{} {}", response.status, response.body);
  };
  EXPECT_EQ(read_range("bytes=7-", etag), "206 789");
  for (const std::string& validator :
       {old_etag, "W/" + etag, Send("HEAD", "/deed/key").GetHeader("Last-Modified")}) {
    EXPECT_EQ(read_range("bytes=7-", validator), "200 0123456789") << validator;
  }
  EXPECT_EQ(read_range("bytes=10-", old_etag), "200 0123456789");
}

TEST_F(ObjectTest, QueryOverridesResponseHeaders) {
  Send("PUT", "/deed/key", {{"Content-Type", "a/b"}, {"Cache-Control", "stored"}}, "body");
  for (const char* method : {"GET", "HEAD"}) {
    const TestResponse response =
        Send(method, "/deed/key?response-content-type=c%2Fd&response-content-disposition=inline");
    EXPECT_EQ(response.GetHeader("Content-Type"), "c/d");
    EXPECT_EQ(response.GetHeader("Content-Disposition"), "inline");
    EXPECT_EQ(response.GetHeader("Cache-Control"), "stored");
  }
  EXPECT_EQ(Send("GET", "/deed/key?response-expires=a%0D%0Ab").GetError(), "400 InvalidArgument");
  EXPECT_EQ(Send("GET", "/deed/key?response-etag=a").GetError(), "501 NotImplemented");
}

TEST_F(ObjectTest, AcceptsTheHeadersThatPresignersMoveIntoTheQuery) {
  PutObject("key");
  EXPECT_EQ(
      Send("GET", "/deed/key?X-Amz-Content-Sha256=UNSIGNED-PAYLOAD&x-amz-checksum-mode=ENABLED")
          .body,
      "body");
}

TEST_F(ObjectTest, RejectsAnUnknownChecksumOrMetadataDirective) {
  PutObject("key");
  EXPECT_EQ(Send("PUT", "/deed/key", {{"x-amz-checksum-xxhash64", "AAAAAAAAAAA="}}).GetError(),
            "501 NotImplemented");
  EXPECT_EQ(Send("PUT", "/deed/copy",
                 {{"x-amz-copy-source", "deed/key"}, {"x-amz-metadata-directive", "replace"}})
                .GetError(),
            "400 InvalidArgument");
}

TEST_F(ObjectTest, PutWithoutContentLengthChangesNothing) {
  PutObject("key");
  std::string request = fmt::format("PUT /deed/key HTTP/1.1\r\nHost: {}\r\n", GetAddress());
  for (const auto& [name, value] : Sign("PUT", "/deed/key", {}).headers) {
    request += fmt::format("{}: {}\r\n", name, value);
  }
  const std::string response = loop.RunBlocking([&]() -> Task<std::string> {
    const auto stream = co_await ConnectRaw(loop, GetAddress());
    co_await WriteText(*stream, request + "\r\n");
    co_return co_await ReadText(*stream, "\r\n\r\n");
  });
  EXPECT_THAT(response, StartsWith("HTTP/1.1 411"));
  EXPECT_EQ(Send("GET", "/deed/key").body, "body");
}

TEST_F(ObjectTest, ClockSkewErrorStatesTheServerTime) {
  timestamp = "20130524T000000Z";
  const TestResponse response = Send("GET", "/deed/key");
  EXPECT_EQ(response.GetError(), "403 RequestTimeTooSkewed");
  EXPECT_THAT(response.GetHeader("Date"), EndsWith(" GMT"));
}

}  // namespace
}  // namespace deed
