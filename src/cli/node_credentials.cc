#include "cli/node_credentials.h"

#include <functional>
#include <memory>

#include "base/errors.h"
#include "cli/access_file.h"
#include "cli/program.h"

namespace deed {
namespace {

Result<PolicyPointer> MergeCredentialSources(const CommonOptions& options, bool checks_gateway_keys,
                                             const std::vector<AccessPolicy>& sources) {
  const auto policy = std::make_shared<AccessPolicy>();
  for (const AccessPolicy& source : sources) {
    DEED_RETURN_IF_ERROR(policy->AddAll(source));
  }
  DEED_RETURN_IF_ERROR(checks_gateway_keys ? CheckGatewayKeys(options, *policy) : Status());
  return PolicyPointer(policy);
}

}  // namespace

void CredentialArguments::AddOptions(CLI::App& command) {
  AddTextOption(command, "--tls-certificate-file", tls.certificate_file, "FILE",
                "PEM certificate chain; enables HTTPS");
  command.add_option("--tls-key-file", tls.key_file, "Its unencrypted PEM key")->type_name("FILE");
  AddTextOption(command, "--read-token-file", read_token_file, "FILE",
                "API bearer token that permits only reads");
  AddTextOption(command, "--access-file", access_file, "FILE",
                "TOML file of tokens and gateway keys that are limited to namespace prefixes");
}

Result<NodeCredentials> CredentialArguments::Load(
    const CommonOptions& options, const GatewayArguments& gateway,
    const std::optional<GatewayCredentials>& generated_key, const NodeCredentials* previous) const {
  const bool has_gateway = !gateway.listen_address.empty();
  if (!has_gateway && !gateway.credentials_file.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "--s3-credentials-file requires --s3-listen");
  }
  if (tls.certificate_file.empty() != tls.key_file.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--tls-certificate-file and --tls-key-file require each other");
  }
  constexpr size_t kAccessFileIndex = 2;
  const std::vector<std::function<Status(AccessPolicy&)>> readers = {
      [&](AccessPolicy& source) -> Status {
        DEED_ASSIGN_OR_RETURN(const std::string token, GetToken(options));
        return token.empty()
                   ? Status()
                   : source.AddToken(token, AccessScope::CreateUnrestricted("token-file"));
      },
      [&](AccessPolicy& source) -> Status {
        if (read_token_file.empty()) {
          return {};
        }
        DEED_ASSIGN_OR_RETURN(const std::string token, ReadTokenFile(read_token_file));
        return source.AddToken(token,
                               {.name = "read-token-file", .read_patterns = {NamespacePattern()}});
      },
      [&](AccessPolicy& source) {
        return access_file.empty() ? Status() : ReadAccessFile(access_file, source);
      },
      [&](AccessPolicy& source) {
        return has_gateway ? gateway.AddKeys(generated_key, source) : Status();
      }};
  NodeCredentials credentials;
  for (size_t index = 0; index < readers.size(); ++index) {
    AccessPolicy& source = credentials.sources.emplace_back();
    if (const Status status = readers[index](source); !status.ok()) {
      if (previous == nullptr) {
        return status;
      }
      credentials.reload_error = status;
      source = previous->sources[index];
      if (index == kAccessFileIndex) {
        ApplyRevocations(access_file, source);
      }
    }
  }
  Result<PolicyPointer> policy = MergeCredentialSources(options, has_gateway, credentials.sources);
  if (!policy.ok() && previous != nullptr) {
    credentials.reload_error = policy.status();
    for (size_t index = 0; index < readers.size(); ++index) {
      credentials.sources[index].RetainCommonCredentials(previous->sources[index]);
    }
    // These credentials have passed the checks before.
    policy = MergeCredentialSources(options, /*checks_gateway_keys=*/false, credentials.sources);
  }
  DEED_ASSIGN_OR_RETURN(credentials.access, std::move(policy));
  if (!tls.key_file.empty()) {
    const Result<ServerCertificate> certificate = LoadServerCertificate(tls);
    if (!certificate.ok() && previous == nullptr) {
      return certificate.status();
    }
    credentials.certificate = certificate.ok() ? *certificate : previous->certificate;
    credentials.reload_error = certificate.ok() ? credentials.reload_error : certificate.status();
  }
  return credentials;
}

}  // namespace deed
