#include "store/credential_source.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "net/url.h"

namespace deed {
namespace {

constexpr const char* kEcsAgentHost = "169.254.170.2";

struct Partition {
  std::string_view region_prefix;
  std::string_view domain;
};

// The last entry matches every region.
constexpr auto kPartitions = std::to_array<Partition>({
    {"cn-", "amazonaws.com.cn"},
    {"eusc-", "amazonaws.eu"},
    {"eu-isoe-", "cloud.adc-e.uk"},
    {"us-iso-", "c2s.ic.gov"},
    {"us-isob-", "sc2s.sgov.gov"},
    {"us-isof-", "csp.hci.ic.gov"},
    {"", "amazonaws.com"},
});

template <typename Source>
Result<CredentialSource> ConvertSource(Result<Source> source) {
  DEED_RETURN_IF_ERROR(source.status());
  return CredentialSource(*std::move(source));
}

Result<WebIdentitySource> CompleteWebIdentity(WebIdentitySource source,
                                              const EnvironmentReader& read_variable,
                                              AwsProfile& profile, std::string_view region) {
  if (source.role_arn.empty()) {
    return MakeError(StatusCode::kPermissionDenied,
                     "a web identity token file requires AWS_ROLE_ARN, or role_arn in the profile");
  }
  source.session_name = SelectFirst({source.session_name, "deedstore"});
  source.endpoint = SelectFirst({read_variable("AWS_ENDPOINT_URL_STS"),
                                 read_variable("AWS_ENDPOINT_URL"), profile["sts.endpoint_url"],
                                 profile["endpoint_url"], GetAwsEndpoint("sts", region)});
  return source;
}

// Plain HTTP would expose the token and the credentials, so it must not leave the machine.
Result<ContainerSource> ParseContainerUrl(const std::string& url,
                                          const EnvironmentReader& read_variable) {
  const size_t target_offset = url.find_first_of("/?", url.find("://") + 3);
  ContainerSource source{
      .endpoint = url.substr(0, target_offset),
      .target = target_offset == std::string::npos ? "" : url.substr(target_offset),
      .token = read_variable("AWS_CONTAINER_AUTHORIZATION_TOKEN"),
      .token_file = read_variable("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE")};
  source.target.insert(0, source.target.starts_with('/') ? "" : "/");
  const Result<OriginUrl> origin = ParseOriginUrl(source.endpoint);
  const std::string host = origin.ok() ? origin->address.host : "";
  const bool is_agent = host == kEcsAgentHost || host == "169.254.170.23" || host == "fd00:ec2::23";
  if (!origin.ok() || !(origin->is_secure || is_agent || IsLoopbackHost(host))) {
    return MakeError(StatusCode::kPermissionDenied,
                     "the container credentials endpoint {} must use HTTPS, or HTTP on loopback or "
                     "on the address of the ECS or EKS agent",
                     QuoteText(source.endpoint));
  }
  return source;
}

Result<CredentialSource> SelectMachineSource(const EnvironmentReader& read_variable,
                                             AwsProfile& profile) {
  const std::string relative_uri = read_variable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI");
  const std::string url = relative_uri.empty()
                              ? read_variable("AWS_CONTAINER_CREDENTIALS_FULL_URI")
                              : fmt::format("http://{}{}", kEcsAgentHost, relative_uri);
  if (!url.empty()) {
    return ConvertSource(ParseContainerUrl(url, read_variable));
  }
  if (absl::EqualsIgnoreCase(read_variable("AWS_EC2_METADATA_DISABLED"), "true")) {
    return MakeError(StatusCode::kPermissionDenied, "{}", kNoCredentialsMessage);
  }
  const bool is_ipv6 =
      absl::EqualsIgnoreCase(SelectFirst({read_variable("AWS_EC2_METADATA_SERVICE_ENDPOINT_MODE"),
                                          profile["ec2_metadata_service_endpoint_mode"]}),
                             "IPv6");
  return CredentialSource(InstanceSource{SelectFirst(
      {read_variable("AWS_EC2_METADATA_SERVICE_ENDPOINT"), profile["ec2_metadata_service_endpoint"],
       is_ipv6 ? "http://[fd00:ec2::254]" : "http://169.254.169.254"})});
}

}  // namespace

std::string SelectFirst(std::initializer_list<std::string> candidates) {
  const auto* found = std::ranges::find_if_not(candidates, &std::string::empty);
  return found == candidates.end() ? "" : *found;
}

std::string GetAwsEndpoint(std::string_view service, std::string_view region) {
  const auto* partition = std::ranges::find_if(kPartitions, [&](const Partition& candidate) {
    return region.starts_with(candidate.region_prefix);
  });
  return fmt::format("https://{}.{}.{}", service, region, partition->domain);
}

Result<CredentialSource> SelectCredentialSource(const StoreOptions& options,
                                                const EnvironmentReader& read_variable,
                                                const ProfileSource& profile_source,
                                                AwsProfile profile, std::string_view region) {
  const Credentials from_options{options.access_key_id, options.secret_access_key,
                                 options.session_token};
  if (from_options != Credentials()) {
    return ConvertSource(ValidateCredentials(from_options, "the store options"));
  }
  const Credentials from_environment{read_variable("AWS_ACCESS_KEY_ID"),
                                     read_variable("AWS_SECRET_ACCESS_KEY"),
                                     read_variable("AWS_SESSION_TOKEN")};
  if (!from_environment.access_key_id.empty() || !from_environment.secret_access_key.empty()) {
    return ConvertSource(
        ValidateCredentials(from_environment, "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"));
  }
  for (const WebIdentitySource& source :
       {WebIdentitySource{"", read_variable("AWS_ROLE_ARN"), read_variable("AWS_ROLE_SESSION_NAME"),
                          read_variable("AWS_WEB_IDENTITY_TOKEN_FILE")},
        WebIdentitySource{"", profile["role_arn"], profile["role_session_name"],
                          profile["web_identity_token_file"]}}) {
    if (!source.token_file.empty()) {
      return ConvertSource(CompleteWebIdentity(source, read_variable, profile, region));
    }
  }
  // Any later source would be another identity than the one that AWS tools use.
  for (const char* setting : {"role_arn", "sso_session", "sso_start_url"}) {
    if (!profile[setting].empty()) {
      return MakeError(
          StatusCode::kPermissionDenied,
          "the AWS profile uses {}, which is not supported; select another profile with "
          "`credential_process = aws configure export-credentials --profile NAME`",
          setting);
    }
  }
  if (const Credentials keys = GetProfileCredentials(profile); keys != Credentials()) {
    DEED_RETURN_IF_ERROR(ValidateCredentials(keys, "the AWS profile").status());
    return CredentialSource(profile_source);
  }
  if (!profile["credential_process"].empty()) {
    return CredentialSource(ProcessSource{profile["credential_process"]});
  }
  return SelectMachineSource(read_variable, profile);
}

Result<Credentials> ValidateCredentials(Credentials credentials, std::string_view source) {
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return MakeError(StatusCode::kPermissionDenied, "the credentials in {} have no {}", source,
                     credentials.access_key_id.empty() ? "access key id" : "secret access key");
  }
  if (!std::ranges::all_of(credentials.access_key_id + credentials.session_token,
                           absl::ascii_isgraph) ||
      std::ranges::any_of(credentials.secret_access_key, absl::ascii_iscntrl)) {
    return MakeError(StatusCode::kPermissionDenied,
                     "the credentials in {} contain whitespace or a non-printable character",
                     source);
  }
  return credentials;
}

Credentials GetProfileCredentials(AwsProfile profile) {
  return {profile["aws_access_key_id"], profile["aws_secret_access_key"],
          profile["aws_session_token"]};
}

}  // namespace deed
