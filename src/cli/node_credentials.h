// The certificate, tokens and gateway keys of `deed node`, which SIGHUP reloads.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/common_options.h"
#include "cli/gateway_arguments.h"
#include "net/http_server.h"
#include "server/access_policy.h"

namespace deed {

struct NodeCredentials {
  PolicyPointer access;
  std::optional<ServerCertificate> certificate;
  std::vector<AccessPolicy> sources = {};  // What each file has added to `access`.
  Status reload_error = {};                // Of a file whose new credentials are ignored.
};

struct CredentialArguments {
  void AddOptions(CLI::App& command);

  // Reads all files. `generated_key` serves a gateway that has no other key. With `previous`, an
  // invalid file or a conflict between the files only prevents new credentials, and no revocation.
  Result<NodeCredentials> Load(const CommonOptions& options, const GatewayArguments& gateway,
                               const std::optional<GatewayCredentials>& generated_key,
                               const NodeCredentials* previous = nullptr) const;

  TlsFiles tls;
  std::string read_token_file;
  std::string access_file;
};

}  // namespace deed
