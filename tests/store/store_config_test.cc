#include "store/store_config.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "tests/net/test_support.h"
#include "tests/store/matchers.h"

namespace deed {
namespace {

using testing::HasSubstr;
using testing::Not;

class StoreConfigTest : public testing::Test {
 protected:
  StoreConfigTest() {
    DEED_CHECK(mkdtemp(home_.data()) != nullptr);
    std::filesystem::create_directory(home_ + "/.aws");
    variables_["HOME"] = home_;
  }
  ~StoreConfigTest() override { std::filesystem::remove_all(home_); }

  void WriteFile(const std::string& path, const std::string& content) {
    std::ofstream(home_ + "/" + path) << content;
  }

  void UseProfileCredentials() {
    variables_.erase("AWS_ACCESS_KEY_ID");
    variables_.erase("AWS_SECRET_ACCESS_KEY");
  }

  Result<StoreConfig> Resolve(const StoreOptions& options = {}) {
    return ResolveStoreConfig(options, [&](const char* name) { return variables_[name]; });
  }

  template <typename Source = Credentials>
  Source GetSource(const StoreOptions& options = {}) {
    return std::get<Source>(GetValue(Resolve(options)).credentials);
  }

  Credentials LoadProfileCredentials() {
    const auto source = GetSource<ProfileSource>();
    return GetProfileCredentials(
        GetValue(LoadAwsProfile(source.name, source.credentials_path, source.config_path)));
  }

  std::string GetBaseUrl(const StoreOptions& options = {}) {
    return GetValue(Resolve(options)).GetBaseUrl();
  }

  std::string home_ = testing::TempDir() + "store_config_XXXXXX";
  std::map<std::string, std::string> variables_ = {{"DEED_POOL", "s3://bucket/pool"},
                                                   {"AWS_EC2_METADATA_DISABLED", "true"},
                                                   {"AWS_ACCESS_KEY_ID", "key"},
                                                   {"AWS_SECRET_ACCESS_KEY", "secret"}};
};

TEST_F(StoreConfigTest, ZonalEndpointKeepsTheVariantOfTheRegionalEndpoint) {
  for (const auto& [regional, zonal] :
       {std::pair("s3", "s3express-usw2-az1"),
        {"s3-fips", "s3express-fips-usw2-az1"},
        {"s3.dualstack", "s3express-usw2-az1.dualstack"},
        {"s3-fips.dualstack", "s3express-fips-usw2-az1.dualstack"}}) {
    const StoreConfig pool{.endpoint = fmt::format("https://{}.us-west-2.amazonaws.com", regional),
                           .region = "us-west-2"};
    EXPECT_EQ(GetValue(LocateZonalDirectory(pool, "logs--usw2-az1--x-s3", "1/")).GetBaseUrl(),
              fmt::format("https://logs--usw2-az1--x-s3.{}.us-west-2.amazonaws.com", zonal));
  }
}

TEST_F(StoreConfigTest, ParsesPoolUrls) {
  EXPECT_EQ(GetValue(Resolve()).GetPoolUrl(), "s3://bucket/pool");
  EXPECT_EQ(GetValue(Resolve({.pool_url = "s3://b/a b/%é/"})).key_prefix, "a b/%é/");
  for (const char* url : {"s3://other", "s3://other/"}) {
    const StoreConfig config = GetValue(Resolve({.pool_url = url}));
    EXPECT_EQ(config.key_prefix, "");
    EXPECT_EQ(config.GetPoolUrl(), "s3://other");
  }
}

TEST_F(StoreConfigTest, RejectsMalformedSettings) {
  for (const char* url : {"b", "http://b/p", "s3://", "s3:///p", "s3://a b/p", "s3://../p",
                          "s3://b//p", "s3://b/p/../q", "s3://b/p\r", "s3://b/\xff"}) {
    EXPECT_THAT(Resolve({.pool_url = url}), FailsWith(StatusCode::kInvalidArgument, "pool")) << url;
  }
  EXPECT_THAT(Resolve({.pool_url = "s3://b/" + std::string(201, 'p')}),
              FailsWith(StatusCode::kTooLarge, "limit is 200"));
  for (const char* url : {"localhost:9000", "ftp://h", "http://", "http://h/path", "http://h?q",
                          "http://h:99999", "http://h%", "http://h\r\n"}) {
    EXPECT_THAT(Resolve({.endpoint = url}), FailsWith(StatusCode::kInvalidArgument, "endpoint"))
        << url;
  }
  EXPECT_THAT(Resolve({.endpoint = "http://user:password@h"}).status().message(),
              Not(HasSubstr("password")));
  EXPECT_THAT(Resolve({.region = "a.example/"}), FailsWith(StatusCode::kInvalidArgument, "region"));
  variables_.erase("DEED_POOL");
  EXPECT_THAT(Resolve(), FailsWith(StatusCode::kInvalidArgument, "DEED_POOL"));
}

TEST_F(StoreConfigTest, SelectsAddressingStyle) {
  EXPECT_EQ(GetBaseUrl(), "https://bucket.s3.us-east-1.amazonaws.com");
  EXPECT_EQ(GetBaseUrl({.region = "cn-north-1"}), "https://bucket.s3.cn-north-1.amazonaws.com.cn");
  EXPECT_EQ(GetBaseUrl({.pool_url = "s3://a.b"}), "https://s3.us-east-1.amazonaws.com");
  EXPECT_EQ(GetBaseUrl({.addressing_style = AddressingStyle::kPath}),
            "https://s3.us-east-1.amazonaws.com");
  EXPECT_EQ(GetBaseUrl({.endpoint = "http://h:9000/"}), "http://h:9000");
  EXPECT_EQ(
      GetBaseUrl({.endpoint = "http://h:9000", .addressing_style = AddressingStyle::kVirtualHost}),
      "http://bucket.h:9000");
  EXPECT_THAT(
      Resolve({.endpoint = "http://[::1]", .addressing_style = AddressingStyle::kVirtualHost}),
      FailsWith(StatusCode::kInvalidArgument, "host name"));
  WriteFile(".aws/config", "[default]\ns3 =\n  addressing_style = virtual\n");
  EXPECT_EQ(GetBaseUrl({.endpoint = "http://h"}), "http://bucket.h");
  EXPECT_EQ(GetBaseUrl({.endpoint = "http://127.0.0.1:9000"}), "http://127.0.0.1:9000");
}

TEST_F(StoreConfigTest, PrefersOptionsThenVariablesThenProfile) {
  const auto describe = [&](const StoreOptions& options) {
    const StoreConfig config = GetValue(Resolve(options));
    return fmt::format("{} {} {}", config.endpoint, config.region, config.ca_file);
  };
  WriteFile(".aws/config", "[default]\nendpoint_url=http://a:1\nregion=a\nca_bundle=a.pem");
  EXPECT_EQ(describe({}), "http://a:1 a a.pem");
  variables_["AWS_ENDPOINT_URL"] = "http://b";
  variables_["AWS_DEFAULT_REGION"] = "b";
  variables_["AWS_CA_BUNDLE"] = "b.pem";
  EXPECT_EQ(describe({}), "http://b b b.pem");
  variables_["AWS_ENDPOINT_URL_S3"] = "http://c";
  variables_["AWS_REGION"] = "c";
  EXPECT_EQ(describe({}), "http://c c b.pem");
  EXPECT_EQ(describe({.endpoint = "http://d", .region = "d", .ca_file = "d.pem"}),
            "http://d d d.pem");
}

TEST_F(StoreConfigTest, TakesCredentialsFromOneSource) {
  WriteFile(".aws/credentials",
            "[default]\naws_access_key_id=a\naws_secret_access_key=b\naws_session_token=c==");
  EXPECT_EQ(GetSource(), Credentials("key", "secret", ""));
  variables_["AWS_SESSION_TOKEN"] = "token";
  EXPECT_EQ(GetSource(), Credentials("key", "secret", "token"));
  EXPECT_EQ(GetSource({.access_key_id = "x", .secret_access_key = "y"}), Credentials("x", "y", ""));
  EXPECT_THAT(Resolve({.access_key_id = "x"}),
              FailsWith(StatusCode::kPermissionDenied, "no secret access key"));
  UseProfileCredentials();
  EXPECT_EQ(LoadProfileCredentials(), Credentials("a", "b", "c=="));
}

// Selecting a source sends no request.
TEST_F(StoreConfigTest, SelectsRoleSourcesInOrder) {
  UseProfileCredentials();
  variables_["AWS_EC2_METADATA_SERVICE_ENDPOINT"] = "http://127.0.0.1:1";
  EXPECT_THAT(Resolve(), FailsWith(StatusCode::kPermissionDenied, "no credentials"));
  variables_["AWS_EC2_METADATA_DISABLED"] = "false";
  EXPECT_EQ(GetSource<InstanceSource>().endpoint, "http://127.0.0.1:1");
  variables_["AWS_CONTAINER_CREDENTIALS_FULL_URI"] = "http://agent.invalid/path";
  EXPECT_THAT(Resolve(), FailsWith(StatusCode::kPermissionDenied, "must use HTTPS"));
  variables_["AWS_CONTAINER_CREDENTIALS_FULL_URI"] = "http://127.0.0.1:2?query";
  EXPECT_EQ(GetSource<ContainerSource>().endpoint, "http://127.0.0.1:2");
  EXPECT_EQ(GetSource<ContainerSource>().target, "/?query");
  variables_["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"] = "/v2/credentials/id";
  EXPECT_EQ(GetSource<ContainerSource>().target, "/v2/credentials/id");
  WriteFile(".aws/config", "[default]\ncredential_process = program --flag=1");
  EXPECT_EQ(GetSource<ProcessSource>().command, "program --flag=1");
  WriteFile(".aws/config", "[default]\nrole_arn = arn:a\nweb_identity_token_file = a");
  variables_["AWS_ENDPOINT_URL"] = "http://127.0.0.1:3";
  variables_["AWS_ENDPOINT_URL_STS"] = "http://127.0.0.1:4";
  EXPECT_EQ(GetSource<WebIdentitySource>().role_arn, "arn:a");
  EXPECT_EQ(GetSource<WebIdentitySource>().endpoint, "http://127.0.0.1:4");
  variables_["AWS_WEB_IDENTITY_TOKEN_FILE"] = "b";
  EXPECT_THAT(Resolve(), FailsWith(StatusCode::kPermissionDenied, "AWS_ROLE_ARN"));
}

TEST_F(StoreConfigTest, ExplainsUnusableCredentials) {
  variables_["AWS_SECRET_ACCESS_KEY"] = "secret\r";
  EXPECT_THAT(Resolve(), FailsWith(StatusCode::kPermissionDenied, "non-printable"));
  UseProfileCredentials();
  EXPECT_THAT(Resolve(), FailsWith(StatusCode::kPermissionDenied, "set AWS_ACCESS_KEY_ID"));
  WriteFile(".aws/config", "[default]\nrole_arn=r\naws_access_key_id=a\naws_secret_access_key=b");
  EXPECT_THAT(Resolve(), FailsWith(StatusCode::kPermissionDenied, "role_arn"));
}

TEST_F(StoreConfigTest, ReadsNamedProfileWithCrlfAndByteOrderMark) {
  UseProfileCredentials();
  variables_["AWS_PROFILE"] = "my work";
  variables_["AWS_SHARED_CREDENTIALS_FILE"] = home_ + "/keys";
  variables_["AWS_CONFIG_FILE"] = "~/settings";
  WriteFile("keys",
            "\xEF\xBB\xBF[my work]\r\n; comment\r\nAWS_ACCESS_KEY_ID = a\r\n"
            "aws_secret_access_key = b/+=\r\n\r\n[default]\r\naws_access_key_id = other\r\n");
  WriteFile("settings",
            "\xEF\xBB\xBF# comment\r\n[profile \"my work\"] # comment\r\n"
            "aws_access_key_id = overridden\r\nservices = local\r\nsts =\r\n  region = nested\r\n"
            "region = eu-west-1\r\n[services local]\r\ns3 =\r\n  endpoint_url = http://h:9000\r\n");
  const StoreConfig config = GetValue(Resolve());
  EXPECT_EQ(LoadProfileCredentials(), Credentials("a", "b/+=", ""));
  EXPECT_EQ(config.region, "eu-west-1");
  EXPECT_EQ(config.endpoint, "http://h:9000");
}

TEST_F(StoreConfigTest, ExplainsUnusableFiles) {
  variables_["AWS_PROFILE"] = "absent";
  EXPECT_THAT(Resolve(), FailsWith(StatusCode::kMisconfigured, "profile \"absent\""));
  WriteFile(".aws/credentials", "[absent]\nwJalrXUtnFEMI\n");
  EXPECT_THAT(Resolve(), FailsWith(StatusCode::kMisconfigured, "line 2"));
  EXPECT_THAT(Resolve().status().message(), Not(HasSubstr("wJalrXUtnFEMI")));
  WriteFile(".aws/credentials", std::string("\xFF\xFE[\0", 4));
  EXPECT_THAT(Resolve(), FailsWith(StatusCode::kMisconfigured, "UTF-8"));
  WriteFile(".aws/credentials", std::string(5 << 20, '\n'));
  EXPECT_THAT(Resolve(), FailsWith(StatusCode::kMisconfigured, "limit"));
  variables_["AWS_SHARED_CREDENTIALS_FILE"] = home_;
  EXPECT_THAT(Resolve(), FailsWith(StatusCode::kMisconfigured, "cannot read"));
}

TEST_F(StoreConfigTest, SelectsTheDomainOfTheRegionsPartition) {
  EXPECT_EQ(GetBaseUrl({.region = "eusc-de-east-1"}),
            "https://bucket.s3.eusc-de-east-1.amazonaws.eu");
  EXPECT_EQ(GetBaseUrl({.region = "us-isob-east-1"}),
            "https://bucket.s3.us-isob-east-1.sc2s.sgov.gov");
  EXPECT_EQ(GetBaseUrl({.region = "us-gov-west-1"}),
            "https://bucket.s3.us-gov-west-1.amazonaws.com");
}

TEST_F(StoreConfigTest, RejectsDirectoryBucket) {
  EXPECT_THAT(Resolve({.pool_url = "s3://name--usw2-az1--x-s3/pool"}),
              FailsWith(StatusCode::kInvalidArgument, "directory bucket"));
}

TEST_F(StoreConfigTest, ReadsDefaultProfileVariable) {
  WriteFile(".aws/config", "[profile first]\nregion = one\n[profile second]\nregion = two\n");
  variables_["AWS_DEFAULT_PROFILE"] = "first";
  EXPECT_EQ(GetValue(Resolve()).region, "one");
  variables_["AWS_PROFILE"] = "second";
  EXPECT_EQ(GetValue(Resolve()).region, "two");
}

}  // namespace
}  // namespace deed
