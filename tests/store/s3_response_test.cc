// How the S3 client interprets unusual responses.
#include <gtest/gtest.h>

#include "net/url.h"
#include "tests/store/blocking_store.h"
#include "tests/store/matchers.h"
#include "tests/store/scripted_server.h"

namespace deed {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::Not;
using enum StatusCode;

class S3ResponseTest : public testing::Test {
 protected:
  // Returns "BODY/OBJECT_SIZE", or the name of the error's code.
  std::string GetRange(ByteRange range, int status, std::string_view content_range,
                       std::string_view body) {
    server_.SetResponse(status, body,
                        {{"ETag", "tag"}, {"Content-Range", std::string(content_range)}});
    const Result<GetReply> reply = store_.Get({.key = "a", .range = range});
    return reply.ok() ? fmt::format("{}/{}", std::string(reply->body), reply->object_size)
                      : std::string(GetCodeName(reply.code()));
  }

  Result<ListReply> ListPage(std::string_view elements) {
    server_.SetResponse(200, fmt::format("<ListBucketResult>{}</ListBucketResult>", elements));
    return store_.List({.prefix = "p"});
  }

  ScriptedServer server_;
  BlockingStore store_{server_.GetOptions()};
};

TEST_F(S3ResponseTest, WriteAndMissingObjectReportTheDateOfTheirReply) {
  const std::pair<std::string, std::string> date("Date", "Sun, 06 Nov 1994 08:49:37 GMT");
  constexpr uint64_t kTimeMs = 784'111'777'000;
  server_.SetResponse(404, "<Error><Code>NoSuchKey</Code></Error>", {date});
  EXPECT_EQ(GetStoreTimeMs(store_.Get({.key = "a"}).status()), kTimeMs);

  const auto store_time_ms = std::make_shared<std::optional<uint64_t>>();
  server_.SetResponse(500, "<Error><Code>InternalError</Code></Error>", {date});
  ASSERT_FALSE(store_.Put({.key = "a", .store_time_ms = store_time_ms}).ok());
  EXPECT_EQ(*store_time_ms, std::nullopt);
  server_.SetResponse(200, "", {{"ETag", "\"token\""}, date});
  ASSERT_TRUE(store_.Put({.key = "a", .store_time_ms = store_time_ms}).ok());
  EXPECT_EQ(*store_time_ms, kTimeMs);
}

TEST_F(S3ResponseTest, ErrorsHaveTypedDetails) {
  const std::string message(500, 'm');
  server_.SetResponse(503, "<Error><Code>SlowDown</Code><Message>" + message + "</Message></Error>",
                      {{"x-amz-request-id", "4442587FB7D0A2F9"}});
  const Status status = store_.Put({.key = "a"}).status();
  EXPECT_THAT(status.GetDetail<StoreError>(),
              testing::Pointee(FieldsAre(StoreErrorKind::kThrottled, 503, "SlowDown", message,
                                         "4442587FB7D0A2F9", std::nullopt)));
  EXPECT_THAT(status.message(), HasSubstr("4442587FB7D0A2F9"));

  const auto get_kind = [this](std::string key) {
    auto progress = std::make_shared<TransferProgress>(std::chrono::steady_clock::now(),
                                                       key == "stall" ? 50ms : 60s);
    return GetStoreErrorKind(
        store_.Put({.key = std::move(key), .progress = std::move(progress)}).status());
  };
  server_.SetResponse(413, "<html>too large</html>");
  EXPECT_EQ(get_kind("a"), StoreErrorKind::kBodyTooLarge);
  server_.SetError(507, "XMinioStorageFull");
  EXPECT_EQ(get_kind("a"), StoreErrorKind::kStorageFull);
  server_.SetError(500, "InternalError");
  EXPECT_EQ(get_kind("a"), StoreErrorKind::kOtherResponse);
  EXPECT_EQ(get_kind("reset"), StoreErrorKind::kConnectionFailed);
  EXPECT_EQ(get_kind("stall"), StoreErrorKind::kTimeout);
}

TEST_F(S3ResponseTest, ReportsOnlyLifecycleRulesThatHarmThePool) {
  const auto count_rules = [this](const std::string& elements,
                                  std::string_view status = "Enabled") {
    server_.SetResponse(200, fmt::format("<LifecycleConfiguration><Rule><ID>rule</ID><Status>{}</"
                                         "Status>{}</Rule></LifecycleConfiguration>",
                                         status, elements));
    return GetValue(store_.ListDestructiveRules()).size();
  };
  const std::string expiration = "<Expiration><Days>1</Days></Expiration>";
  for (const char* filter : {"", "<Filter/>", "<Prefix>po</Prefix>",
                             "<Filter><And><Prefix>pool/logs/</Prefix></And></Filter>"}) {
    EXPECT_EQ(count_rules(filter + expiration), 1) << filter;
  }
  for (const char* filter : {"<Prefix>pool2/</Prefix>", "<Filter><Prefix>tmp/</Prefix></Filter>"}) {
    EXPECT_EQ(count_rules(filter + expiration), 0) << filter;
  }
  ASSERT_EQ(count_rules("<Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>" + expiration),
            1);
  EXPECT_TRUE(GetValue(store_.ListDestructiveRules()).front().risk.contains("its tag"));
  EXPECT_EQ(count_rules(expiration, "Disabled"), 0);
  EXPECT_EQ(count_rules("<Transition><StorageClass>DEEP_ARCHIVE</StorageClass></Transition>"), 1);
  EXPECT_EQ(count_rules("<Transition><StorageClass>GLACIER_IR</StorageClass></Transition>"), 0);
  EXPECT_EQ(
      count_rules(
          "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"),
      0);
  server_.SetError(404, "NoSuchLifecycleConfiguration");
  EXPECT_TRUE(GetValue(store_.ListDestructiveRules()).empty());
}

TEST_F(S3ResponseTest, ClassifiesErrors) {
  struct ErrorCase {
    int http_status;
    std::string_view s3_code;
    StatusCode get_code;
    StatusCode put_code;
    std::string_view hint = "HTTP";
  };
  for (const ErrorCase& error : std::vector<ErrorCase>{
           {404, "NoSuchKey", kMissingObject, kPreconditionFailed},
           {500, "NoSuchKey", kUnavailable, kUnavailable},
           {404, "", kUnavailable, kUnavailable, "S3 API"},
           {404, "NoSuchBucket", kMisconfigured, kMisconfigured, "create the bucket"},
           {412, "PreconditionFailed", kUnavailable, kPreconditionFailed},
           {409, "ConditionalRequestConflict", kUnavailable, kPreconditionFailed},
           {503, "SlowDown", kOverloaded, kOverloaded},
           {429, "", kOverloaded, kOverloaded},
           {503, "", kUnavailable, kUnavailable},
           {400, "BadDigest", kUnavailable, kUnavailable},
           {400, "IncompleteBody", kUnavailable, kUnavailable},
           {400, "", kUnavailable, kUnavailable},
           {400, "InvalidArgument", kMisconfigured, kMisconfigured, "InvalidArgument"},
           {304, "", kUnavailable, kUnavailable},
           {403, "AccessDenied", kPermissionDenied, kPermissionDenied, "s3:ListBucket"},
           {403, "SignatureDoesNotMatch", kPermissionDenied, kPermissionDenied,
            "secret access key"},
           {400, "ExpiredToken", kPermissionDenied, kPermissionDenied, "renew"},
           {301, "PermanentRedirect", kMisconfigured, kMisconfigured, "in region \"eu-west-1\""},
           {400, "AuthorizationHeaderMalformed", kMisconfigured, kMisconfigured, "AWS_REGION"},
           {307, "TemporaryRedirect", kUnavailable, kUnavailable, "AWS_REGION"},
           {400, "RequestTimeout", kUnavailable, kUnavailable},
           {409, "OperationAborted", kUnavailable, kPreconditionFailed},
           {400, "EntityTooLarge", kMisconfigured, kMisconfigured, "size limit"},
           {403, "InvalidObjectState", kMisconfigured, kMisconfigured, "archive"},
           {400, "KMS.DisabledException", kMisconfigured, kMisconfigured, "KMS key"},
           {400, "ThrottlingException", kOverloaded, kOverloaded},
           {501, "NotImplemented", kMisconfigured, kMisconfigured}}) {
    SCOPED_TRACE(fmt::format("{} {}", error.http_status, error.s3_code));
    server_.SetError(error.http_status, error.s3_code, {{"x-amz-bucket-region", "eu-west-1"}});
    EXPECT_THAT(store_.Get({.key = "a"}), FailsWith(error.get_code, error.hint));
    EXPECT_THAT(store_.Put({.key = "a"}), FailsWith(error.put_code, error.hint));
  }
}

TEST_F(S3ResponseTest, OnlyCompleteNoSuchKeyErrorProvesAbsence) {
  for (const char* body : {"", "<html>NoSuchKey</html>", "<Error><Code>NoSuchKey</Code>"}) {
    server_.SetResponse(404, body);
    EXPECT_EQ(store_.Get({.key = "a"}).code(), kUnavailable) << body;
  }
  server_.SetError(404, "NoSuchKey");
  EXPECT_EQ(store_.List({}).code(), kUnavailable);
}

TEST_F(S3ResponseTest, ErrorMessageIdentifiesRequestWithoutSecret) {
  server_.SetResponse(403, "<Error><Code>AccessDenied</Code><Message>one\ntwo</Message></Error>");
  EXPECT_THAT(store_.Put({.key = "logs/1"}).status().message(),
              AllOf(HasSubstr("PutObject \"logs/1\" in s3://bucket/pool at " +
                              server_.GetOptions().endpoint),
                    HasSubstr("HTTP 403"), HasSubstr("AccessDenied"), HasSubstr("one\\ntwo"),
                    Not(HasSubstr("top-secret"))));
  EXPECT_THAT(store_.Get({.key = "reset"}), FailsWith(kUnavailable, "reachable"));
}

TEST_F(S3ResponseTest, RejectsTheReplyToAnEarlierRead) {
  ASSERT_TRUE(store_.Get({.key = "a"}).ok());
  const std::string first_target = server_.GetLastRequest().head.target;
  const std::string echo = *PercentDecode(first_target.substr(first_target.find('=') + 1));
  server_.SetResponse(200, "old", {{"ETag", "tag"}, {"Cache-Control", echo}});
  const Result<GetReply> reply = store_.Get({.key = "a"});
  EXPECT_EQ(reply.code(), kUnavailable);
  EXPECT_THAT(reply.status().message(), HasSubstr("a proxy caches replies"));
  EXPECT_NE(server_.GetLastRequest().head.target, first_target);

  // A store may ignore the parameter.
  server_.SetResponse(200, "new", {{"ETag", "tag"}, {"Cache-Control", "private"}});
  EXPECT_TRUE(store_.Get({.key = "a"}).ok());
}

TEST_F(S3ResponseTest, RequiresEtag) {
  server_.SetResponse(200, "<html>Welcome</html>");
  EXPECT_THAT(store_.Get({.key = "a"}), FailsWith(kUnavailable, "no ETag"));
  server_.SetResponse(200);
  EXPECT_THAT(store_.Put({.key = "a"}), FailsWith(kUnavailable, "no ETag"));
}

TEST_F(S3ResponseTest, PutWithErrorInsideStatus200IsNoSuccess) {
  const auto put_with_response_body = [&](std::string_view body) {
    server_.SetResponse(200, body, {{"ETag", "tag"}});
    return store_.Put({.key = "a"});
  };
  EXPECT_THAT(
      put_with_response_body(" \n<?xml version=\"1.0\"?><Error><Code>InternalError</Code></Error>"),
      FailsWith(kUnavailable, "InternalError"));
  EXPECT_EQ(put_with_response_body("<Error><Code>SlowDown</Code></Error>").code(), kOverloaded);
  EXPECT_THAT(put_with_response_body("<Error><Co"), FailsWith(kUnavailable, "unexpected body"));
  EXPECT_TRUE(put_with_response_body("\n").ok());
}

TEST_F(S3ResponseTest, ChecksContentRangeAgainstRequest) {
  EXPECT_EQ(GetRange({2, 3}, 206, "bytes 2-4/10", "234"), "234/10");
  EXPECT_EQ(GetRange({8, 5}, 206, "bytes 8-9/10", "89"), "89/10");
  EXPECT_EQ(GetRange({{}, 2}, 206, "bytes 8-9/10", "89"), "89/10");
  EXPECT_EQ(GetRange({{}, 9}, 206, "bytes 0-1/2", "01"), "01/2");
  for (const char* content_range :
       {"bytes 1-3/10", "bytes 2-4/*", "bytes 2-4/4", "bytes 2-5/10", "10", ""}) {
    EXPECT_EQ(GetRange({2, 3}, 206, content_range, "234"), "unavailable") << content_range;
  }
  EXPECT_EQ(GetRange({2, 3}, 206, "bytes 2-4/10", "23"), "unavailable");
  EXPECT_EQ(GetRange({2, 3}, 206, "bytes 2-3/10", "23"), "unavailable");
  EXPECT_EQ(GetRange({{}, 2}, 206, "bytes 0-1/10", "01"), "unavailable");
  EXPECT_EQ(store_.Get({.key = "a"}).code(), kUnavailable);
}

TEST_F(S3ResponseTest, AcceptsStatus200ForRange) {
  EXPECT_EQ(GetRange({2, 3}, 200, "", "0123456789"), "234/10");
  EXPECT_EQ(GetRange({{}, 3}, 200, "", "0123456789"), "789/10");
  EXPECT_EQ(GetRange({20, 3}, 200, "", "0123456789"), "/10");
  EXPECT_EQ(GetRange({2, 3}, 200, "bytes 2-4/10", "234"), "234/10");
}

TEST_F(S3ResponseTest, UnsatisfiableRangeIsEmptyIfObjectSizeAgrees) {
  EXPECT_EQ(GetRange({10, 1}, 416, "bytes */10", ""), "/10");
  EXPECT_EQ(GetRange({10, 1}, 416, "", "<Error><ActualObjectSize>7</ActualObjectSize></Error>"),
            "/7");
  EXPECT_EQ(GetRange({0, 1}, 416, "", ""), "/0");
  EXPECT_EQ(GetRange({{}, 1}, 416, "", ""), "/0");
  EXPECT_EQ(GetRange({9, 1}, 416, "bytes */10", ""), "unavailable");
  // The client asks for the last byte, which only an empty object lacks.
  EXPECT_EQ(GetRange({9, 1}, 416, "", ""), "/0");
  EXPECT_EQ(server_.GetLastRequest().GetHeader("Range"), "bytes=-1");
}

TEST_F(S3ResponseTest, UnsatisfiableRangeWithoutASizeIsEmptyOnlyIfTheLastByteAgrees) {
  const auto get_range = [this](int suffix_status, std::string_view content_range) {
    server_.SetNextStatus(416);
    return GetRange({9, 1}, suffix_status, content_range, "x");
  };
  EXPECT_EQ(get_range(206, "bytes 8-8/9"), "/9");
  EXPECT_EQ(get_range(206, "bytes 9-9/10"), "unavailable");
  EXPECT_EQ(get_range(416, "bytes */10"), "unavailable");
  EXPECT_EQ(get_range(500, ""), "unavailable");
}

TEST_F(S3ResponseTest, DecodesListedKeysOnlyIfEncoded) {
  const std::string page =
      "<IsTruncated>false</IsTruncated><Contents><Key>pool/p+%2B&amp;</Key><Size>5000000000</"
      "Size></Contents>";
  EXPECT_THAT(GetValue(ListPage(page)).objects,
              ElementsAre(FieldsAre("p+%2B&", 5'000'000'000, VersionToken{}, "")));
  EXPECT_THAT(GetValue(ListPage(page + "<EncodingType>url</EncodingType>")).objects,
              ElementsAre(FieldsAre("p +&", 5'000'000'000, VersionToken{}, "")));
}

TEST_F(S3ResponseTest, EmptyListPageCanContinue) {
  const ListReply reply =
      GetValue(ListPage("<EncodingType>url</EncodingType><IsTruncated>true</IsTruncated>"
                        "<NextContinuationToken>a+%2B</NextContinuationToken>"));
  EXPECT_TRUE(reply.objects.empty());
  EXPECT_EQ(reply.continuation_token, "a+%2B");
}

TEST_F(S3ResponseTest, MalformedListingIsNeverComplete) {
  EXPECT_THAT(ListPage("<IsTruncated>true</IsTruncated>"), FailsWith(kUnavailable, "token"));
  EXPECT_THAT(ListPage(""), FailsWith(kUnavailable, "token"));
  EXPECT_THAT(ListPage("<IsTruncated>false</IsTruncated><Contents>"),
              FailsWith(kUnavailable, "not a complete"));
  for (const char* entry : {"<Key>other/p</Key><Size>1</Size>", "<Key>pool/p</Key>",
                            "<Key>pool/p%</Key><Size>1</Size>"}) {
    EXPECT_THAT(
        ListPage(fmt::format("<IsTruncated>false</IsTruncated><EncodingType>url</EncodingType>"
                             "<Contents>{}</Contents>",
                             entry)),
        FailsWith(kUnavailable, "invalid entry"));
  }
}

TEST_F(S3ResponseTest, ReportsDeleteFailuresInsideStatus200) {
  server_.SetResponse(200,
                      "<DeleteResult><Error><Key>pool/a</Key><Code>AccessDenied</Code></Error>"
                      "<Error><Key>pool/b</Key><Code>NoSuchKey</Code></Error>"
                      "<Error><Key>pool/c</Key><Code>InternalError</Code></Error></DeleteResult>");
  const std::vector<DeleteFailure> failures = GetValue(store_.Delete({"a", "b", "c", "d"}));
  ASSERT_EQ(failures.size(), 2);
  EXPECT_EQ(failures[0].key, "a");
  EXPECT_EQ(failures[0].error.code(), kPermissionDenied);
  EXPECT_EQ(failures[1].error.code(), kUnavailable);
  EXPECT_THAT(failures[1].error.message(), HasSubstr("DeleteObjects \"c\""));
  EXPECT_THAT(store_.Delete({"a"}), FailsWith(kUnavailable, "unrequested key"));
  server_.SetError(200, "SlowDown");
  EXPECT_EQ(store_.Delete({"a"}).code(), kOverloaded);
  server_.SetResponse(200);
  EXPECT_EQ(store_.Delete({"a"}).code(), kUnavailable);
}

TEST_F(S3ResponseTest, ReadsVersioningStatus) {
  server_.SetResponse(
      200, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>");
  EXPECT_TRUE(GetValue(store_.IsVersioningEnabled()));
  server_.SetResponse(
      200, "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>");
  EXPECT_TRUE(GetValue(store_.IsVersioningEnabled()));
  server_.SetResponse(200, "<VersioningConfiguration/>");
  EXPECT_FALSE(GetValue(store_.IsVersioningEnabled()));
  server_.SetError(501, "NotImplemented");
  EXPECT_FALSE(GetValue(store_.IsVersioningEnabled()));
  server_.SetError(403, "AccessDenied");
  EXPECT_THAT(store_.IsVersioningEnabled(), FailsWith(kPermissionDenied, "s3:GetBucketVersioning"));
}

}  // namespace
}  // namespace deed
