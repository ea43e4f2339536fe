// The options of `deed node` for the S3 gateway.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "cli/common_options.h"
#include "gateway/gateway.h"

namespace deed {

inline constexpr const char* kGatewayAccessKeyVariable = "DEED_S3_ACCESS_KEY_ID";
inline constexpr const char* kGatewaySecretVariable = "DEED_S3_SECRET_ACCESS_KEY";

struct GatewayCredentials {
  static GatewayCredentials Generate();

  std::string access_key_id;
  std::string secret_access_key;
};

struct GatewayConfig {
  GatewayOptions options;
  bool has_generated_credentials = false;  // Nobody knows them until they are printed.
};

struct GatewayArguments {
  void AddOptions(CLI::App& command);

  // Requires a `listen_address`.
  Result<GatewayConfig> Resolve(const CommonOptions& options) const;

  std::string listen_address;  // Empty for no gateway.
  std::string credentials_file;
  std::string domain = S3ServerOptions().domain;
  std::chrono::milliseconds upload_expiry = GatewayOptions().upload_expiry;
};

}  // namespace deed
