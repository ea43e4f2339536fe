#include "cli/node_credentials.h"

#include <memory>

#include "base/errors.h"
#include "cli/access_file.h"
#include "cli/program.h"

namespace deed {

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
    const std::optional<GatewayCredentials>& generated_key) const {
  const auto policy = std::make_shared<AccessPolicy>();
  DEED_ASSIGN_OR_RETURN(const std::string token, GetToken(options));
  if (!token.empty()) {
    DEED_RETURN_IF_ERROR(policy->AddToken(token, AccessScope::CreateUnrestricted("token-file")));
  }
  if (!read_token_file.empty()) {
    DEED_ASSIGN_OR_RETURN(const std::string read_token, ReadTokenFile(read_token_file));
    DEED_RETURN_IF_ERROR(
        policy->AddToken(read_token, {.name = "read-token-file", .read_prefixes = {""}}));
  }
  if (!access_file.empty()) {
    DEED_RETURN_IF_ERROR(ReadAccessFile(access_file, *policy));
  }
  if (!gateway.listen_address.empty()) {
    DEED_RETURN_IF_ERROR(gateway.AddKeys(options, generated_key, *policy));
  } else if (!gateway.credentials_file.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "--s3-credentials-file requires --s3-listen");
  }
  if (tls.certificate_file.empty() != tls.key_file.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--tls-certificate-file and --tls-key-file require each other");
  }
  NodeCredentials credentials{.access = policy};
  if (!tls.key_file.empty()) {
    DEED_ASSIGN_OR_RETURN(credentials.certificate, LoadServerCertificate(tls));
  }
  return credentials;
}

}  // namespace deed
