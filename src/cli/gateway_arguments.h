// The options of `deed node` for the S3 gateway.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>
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

struct GatewayArguments {
  void AddOptions(CLI::App& command);

  // Adds the key of the file or the environment to `policy`. Without one, adds `fallback` if it is
  // set. Requires a `listen_address`.
  Status AddKeys(const std::optional<GatewayCredentials>& fallback, AccessPolicy& policy) const;
  // Returns true if neither a file nor the environment has a key.
  bool LacksKey() const;

  Status CheckReceiptRetention(std::chrono::milliseconds retention) const;

  std::string listen_address;  // Empty for no gateway.
  std::string credentials_file;
  std::string domain = S3ServerOptions().domain;
  std::chrono::milliseconds upload_expiry = GatewayOptions().upload_expiry;
  bool allows_short_retention = false;
};

// Fails if a gateway key of `policy` has the secret of the store's credentials.
Status CheckGatewayKeys(const CommonOptions& options, const AccessPolicy& policy);

}  // namespace deed
