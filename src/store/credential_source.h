// Where credentials come from. docs/configuration.md gives the order of the sources.
#pragma once

#include <functional>
#include <initializer_list>
#include <string>
#include <string_view>
#include <variant>

#include "deed/options.h"
#include "store/aws_profile.h"
#include "store/credentials.h"

namespace deed {

// Keys in the shared files, which another program may replace.
struct ProfileSource {
  std::string name;
  std::string credentials_path;
  std::string config_path;
};

struct ProcessSource {
  std::string command;
};

// AssumeRoleWithWebIdentity of STS.
struct WebIdentitySource {
  std::string endpoint;
  std::string role_arn;
  std::string session_name;
  std::string token_file;
};

// The agent of ECS or of EKS Pod Identity.
struct ContainerSource {
  std::string endpoint;
  std::string target;
  std::string token;
  std::string token_file;  // Takes precedence over `token`.
};

// Version 2 of the EC2 instance metadata service.
struct InstanceSource {
  std::string endpoint;
};

// Plain Credentials never change.
using CredentialSource = std::variant<Credentials, ProfileSource, ProcessSource, WebIdentitySource,
                                      ContainerSource, InstanceSource>;

inline constexpr std::string_view kNoCredentialsMessage =
    "no credentials are set: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, add them to a "
    "profile in ~/.aws/credentials, or assign a role";

// Returns the value of an environment variable, or an empty string.
using EnvironmentReader = std::function<std::string(const char* name)>;

// Returns the first candidate that is not empty.
std::string SelectFirst(std::initializer_list<std::string> candidates);

// Returns https://SERVICE.REGION.DOMAIN.
std::string GetAwsEndpoint(std::string_view service, std::string_view region);

// Returns the first source that is configured. `profile` is the content of `profile_source`. Uses
// no network.
Result<CredentialSource> SelectCredentialSource(const StoreOptions& options,
                                                const EnvironmentReader& read_variable,
                                                const ProfileSource& profile_source,
                                                AwsProfile profile, std::string_view region);

// Fails with kPermissionDenied, naming `source` but no value, if a key is missing or malformed.
Result<Credentials> ValidateCredentials(Credentials credentials, std::string_view source);

Credentials GetProfileCredentials(AwsProfile profile);

}  // namespace deed
