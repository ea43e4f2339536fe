// The certificate, tokens and gateway keys of `deed node`, which SIGHUP reloads.
#pragma once

#include <optional>
#include <string>

#include "cli/common_options.h"
#include "cli/gateway_arguments.h"
#include "net/http_server.h"
#include "server/access_policy.h"

namespace deed {

struct NodeCredentials {
  PolicyPointer access;
  std::optional<ServerCertificate> certificate;
};

struct CredentialArguments {
  void AddOptions(CLI::App& command);

  // Reads all files. `generated_key` serves a gateway that has no other key.
  Result<NodeCredentials> Load(const CommonOptions& options, const GatewayArguments& gateway,
                               const std::optional<GatewayCredentials>& generated_key) const;

  TlsFiles tls;
  std::string read_token_file;
  std::string access_file;
};

}  // namespace deed
