// How the S3 client reacts to expired credentials and to errors of their source. The store and the
// source are both scripted servers.
#include <gtest/gtest.h>

#include "store/s3_store.h"
#include "tests/store/matchers.h"
#include "tests/store/scripted_server.h"

namespace deed {
namespace {

using enum StatusCode;

class CredentialRefreshTest : public testing::Test {
 protected:
  ~CredentialRefreshTest() override {
    loop_.RunBlocking([this]() -> Task<> {
      store_.reset();
      co_return;
    });
  }

  // Replaces the client.
  void UseSource(CredentialSource source) {
    loop_.RunBlocking([&]() -> Task<> {
      store_ = GetValue(CreateResolvedS3Store(loop_, {.bucket = "bucket",
                                                      .endpoint = server_.GetOptions().endpoint,
                                                      .region = "us-east-1",
                                                      .credentials = std::move(source)}));
      co_return;
    });
  }

  // By the local clock, these credentials are far from their expiry.
  void IssueCredentials(std::string_view token) {
    source_.SetResponse(200, fmt::format(R"({{"AccessKeyId": "id", "SecretAccessKey": "secret",
        "Token": "{}", "Expiration": "2200-01-01T00:00:00Z"}})",
                                         token));
  }

  Result<GetReply> GetObject() {
    return loop_.RunBlocking(
        [&] { return store_->Get({.key = "a"}, loop_.GetTime() + kTestTimeout); });
  }

  ScriptedServer server_;
  ScriptedServer source_;
  const std::string source_url_ = source_.GetOptions().endpoint;
  const ContainerSource container_{.endpoint = source_url_, .target = "/"};
  EventLoop loop_;
  std::unique_ptr<ObjectStore> store_;
};

TEST_F(CredentialRefreshTest, RejectedCredentialsAreReplacedBeforeTheRetry) {
  IssueCredentials("first");
  UseSource(container_);
  ASSERT_TRUE(GetObject().ok());
  IssueCredentials("second");
  server_.SetError(400, "ExpiredToken");
  EXPECT_THAT(GetObject(), FailsWith(kUnavailable, "ExpiredToken"));
  EXPECT_EQ(server_.GetRequests().size(), 2);

  // The source has nothing newer than the second token.
  EXPECT_THAT(GetObject(), FailsWith(kPermissionDenied, "renew"));
  EXPECT_EQ(server_.GetLastRequest().GetHeader("x-amz-security-token"), "second");
  source_.SetResponse(503);
  EXPECT_EQ(GetObject().code(), kUnavailable);
}

TEST_F(CredentialRefreshTest, AccessDeniedCausesNoRefresh) {
  IssueCredentials("first");
  UseSource(container_);
  server_.SetError(403, "AccessDenied");
  EXPECT_EQ(GetObject().code(), kPermissionDenied);
  EXPECT_EQ(source_.GetRequests().size(), 1);
}

TEST_F(CredentialRefreshTest, ThrottledInstanceTokenRequestIsTransient) {
  for (const auto& [http_status, expected_code] :
       {std::pair(503, kUnavailable), {429, kUnavailable}, {403, kPermissionDenied}}) {
    source_.SetResponse(http_status);
    UseSource(InstanceSource{source_url_});
    EXPECT_THAT(GetObject(), FailsWith(expected_code, "instance metadata service"));
  }
}

TEST_F(CredentialRefreshTest, ReportsTheErrorDocumentOfTheSource) {
  source_.SetResponse(200, R"({"Code": "AssumeRoleUnauthorizedAccess", "Message": "untrusted"})");
  UseSource(container_);
  EXPECT_THAT(GetObject(), FailsWith(kPermissionDenied, "AssumeRoleUnauthorizedAccess: untrusted"));
  source_.SetResponse(400, R"({"code": "InvalidIdInRequest", "message": "no such id"})");
  UseSource(container_);
  EXPECT_THAT(GetObject(), FailsWith(kPermissionDenied, "InvalidIdInRequest: no such id"));
  source_.SetResponse(
      400, "<ErrorResponse><Error><Code>ThrottlingException</Code></Error></ErrorResponse>");
  UseSource(container_);
  EXPECT_THAT(GetObject(), FailsWith(kUnavailable, "ThrottlingException"));
}

}  // namespace
}  // namespace deed
