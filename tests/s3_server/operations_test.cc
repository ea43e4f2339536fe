// What each operation honors, accepts as harmless, and refuses; and the fields of its response.
#include "tests/s3_server/s3_fixture.h"

namespace deed {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

using OperationsTest = S3Fixture;

TEST_F(OperationsTest, EveryOperationRefusesWhatItDoesNotList) {
  PutObject("key");
  const HttpHeaders requests = {{"GET", "/?"},
                                {"GET", "/deed?"},
                                {"GET", "/deed?list-type=2"},
                                {"GET", "/deed?uploads"},
                                {"GET", "/deed?location"},
                                {"GET", "/deed?versioning"},
                                {"HEAD", "/deed?"},
                                {"PUT", "/new?"},
                                {"DELETE", "/deed?"},
                                {"POST", "/deed?delete"},
                                {"GET", "/deed/key?"},
                                {"HEAD", "/deed/key?"},
                                {"GET", "/deed/key?tagging"},
                                {"PUT", "/deed/key?"},
                                {"DELETE", "/deed/key?"},
                                {"POST", "/deed/key?uploads"},
                                {"PUT", "/deed/key?uploadId=1&partNumber=1"},
                                {"GET", "/deed/key?uploadId=1"},
                                {"POST", "/deed/key?uploadId=1"},
                                {"DELETE", "/deed/key?uploadId=1"}};
  for (const auto& [method, target] : requests) {
    SCOPED_TRACE(fmt::format("{} {}", method, target));
    for (const char* name : {"x-amz-expected-bucket-owner", "X-Amz-Future", "Content-Range"}) {
      EXPECT_EQ(Send(method, target, {{name, "1"}}).status, 501) << name;
    }
    for (const char* parameter : {"&versionId=1", "&x-amz-expected-bucket-owner=1"}) {
      EXPECT_EQ(Send(method, target + parameter).status, 501) << parameter;
    }
  }
  EXPECT_EQ(Send("GET", "/deed/key").body, "body");
}

TEST_F(OperationsTest, RefusesWhatOnlyAnotherOperationHonors) {
  PutObject("key");
  const std::pair<std::string, std::string> source{"x-amz-copy-source", "deed/key"};
  EXPECT_EQ(Send("PUT", "/deed/new", {source, {"x-amz-copy-source-range", "bytes=0-1"}}).status,
            501);
  EXPECT_EQ(Send("PUT", "/deed/new", {{"x-amz-copy-source-if-match", "a"}}).status, 501);
  EXPECT_EQ(Send("PUT", "/deed/new?partNumber=1").status, 501);
  EXPECT_EQ(Send("PUT", "/deed/new?x-amz-meta-a=1").status, 501);
  EXPECT_EQ(Send("POST", "/deed/new?uploads", {{"If-None-Match", "*"}}).status, 501);
  EXPECT_EQ(Send("GET", "/deed/new").status, 404);
  for (const char* target : {"/?list-type=2", "/deed?list-type=3", "/deed?start-after=a",
                             "/deed?list-type=2&marker=a"}) {
    EXPECT_EQ(Send("GET", target).status, 501) << target;
  }
}

TEST_F(OperationsTest, AcceptsOnlyTheHarmlessValuesOfAHeader) {
  const HttpHeaders harmless = {{"x-amz-acl", "private"},
                                {"x-amz-storage-class", "STANDARD"},
                                {"x-amz-tagging", ""},
                                {"X-Forwarded-For", "a"}};
  EXPECT_EQ(Send("PUT", "/deed/key", harmless).status, 200);
  EXPECT_EQ(Send("PUT", "/deed/key", {{"x-amz-acl", "public-read"}}).status, 501);
  EXPECT_EQ(Send("PUT", "/deed/key", {{"x-amz-storage-class", "GLACIER"}}).status, 501);
  const TestResponse response =
      Send("PUT", "/deed/key", {{"x-amz-server-side-encryption-customer-key", "secret"}});
  EXPECT_EQ(response.GetError(), "501 NotImplemented");
  EXPECT_THAT(response.body, Not(HasSubstr("secret")));
}

TEST_F(OperationsTest, RefusesASecondValue) {
  const std::string etag = PutObject("key");
  EXPECT_EQ(Send("PUT", "/deed/key", {{"If-Match", etag}, {"If-Match", "\"a\""}}).GetError(),
            "400 InvalidArgument");
  EXPECT_EQ(Send("PUT", "/deed/key", {{"If-Match", etag + ", \"a\""}}).status, 501);
  EXPECT_EQ(Send("GET", "/deed?prefix=a&prefix=b").GetError(), "400 InvalidArgument");
}

TEST_F(OperationsTest, IgnoresNoBody) {
  PutObject("key");
  EXPECT_EQ(Send("DELETE", "/deed/key", {}, "a").GetError(), "400 UnexpectedContent");
  EXPECT_EQ(Send("PUT", "/deed/new", {{"x-amz-copy-source", "deed/key"}}, "a").GetError(),
            "400 UnexpectedContent");
  const auto create_bucket = [&](std::string_view elements) {
    return Send("PUT", "/new", {},
                fmt::format("<{0}>{1}</{0}>", "CreateBucketConfiguration", elements));
  };
  EXPECT_EQ(Send("PUT", "/new", {}, "content").GetError(), "400 MalformedXML");
  EXPECT_EQ(create_bucket("<Tags/>").GetError(), "501 NotImplemented");
  EXPECT_EQ(create_bucket("<LocationConstraint>eu-west-1</LocationConstraint>").status, 200);
  EXPECT_THAT(Send("GET", "/deed").SelectTexts("//Key"), ElementsAre("key"));
}

TEST_F(OperationsTest, IgnoresNoStatementAboutABody) {
  const std::string chunks = "1\r\na\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n";
  const auto put_chunks = [&](const char* name, const char* value) {
    return Send("PUT", "/deed/key", {{name, value}}, chunks).GetError();
  };
  EXPECT_EQ(put_chunks("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"),
            "400 MalformedTrailerError");
  EXPECT_EQ(put_chunks("x-amz-decoded-content-length", "1"), "400 IncompleteBody");
  EXPECT_EQ(put_chunks("x-amz-sdk-checksum-algorithm", "CRC32"), "400 InvalidRequest");
  EXPECT_EQ(Send("GET", "/deed/key").status, 404);
}

TEST_F(OperationsTest, AppliesTheRulesForBucketNames) {
  for (const char* target : {"/a..b", "/192.168.5.4", "/xn--a", "/a-s3alias", "/Upper", "/ab"}) {
    EXPECT_EQ(Send("PUT", target).GetError(), "400 InvalidBucketName") << target;
  }
  EXPECT_EQ(Send("PUT", "/1.2.3-a").status, 200);
}

TEST_F(OperationsTest, ResponsesHaveTheFieldsOfTheReference) {
  PutObject("key");
  for (const char* target : {"/", "/deed/key", "/deed/missing"}) {
    const TestResponse response = Send("GET", target);
    EXPECT_THAT(response.GetHeader("Date"), EndsWith(" GMT"));
    EXPECT_NE(response.GetHeader("x-amz-request-id"), "");
  }
  const TestResponse error = Send("GET", "/deed/a%20b?tagging");
  EXPECT_EQ(error.SelectText("/Error/Resource"), "/deed/a%20b");
  EXPECT_EQ(error.SelectText("/Error/RequestId"), error.GetHeader("x-amz-request-id"));
  EXPECT_EQ(Send("HEAD", "/deed").GetHeader("x-amz-bucket-region"), "us-east-1");
  for (const char* target : {"/", "/deed", "/deed?list-type=2&fetch-owner=true"}) {
    EXPECT_NE(Send("GET", target).SelectText("//Owner/ID"), "") << target;
  }
  EXPECT_THAT(Send("GET", "/deed?list-type=2").SelectTexts("//Owner"), IsEmpty());
  EXPECT_EQ(SendHead({"GET", "/deed/%zz", {}}).GetError(), "400 InvalidURI");
  EXPECT_EQ(SendHead({"GET", "/deed/key?X-Amz-Signature=a", {}}).GetError(),
            "400 AuthorizationQueryParametersError");
}

}  // namespace
}  // namespace deed
