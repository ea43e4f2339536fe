#include "cli/gateway_arguments.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "cli/file_io.h"
#include "cli/program.h"
#include "store/store_config.h"

namespace deed {
namespace {

constexpr size_t kMaxCredentialsFileBytes = 4096;
constexpr std::chrono::seconds kMinReceiptRetention = std::chrono::hours(1);

// Returns nullopt if neither the file nor a variable is given.
Result<std::optional<GatewayCredentials>> ReadCredentials(const std::string& path) {
  std::pair<std::string, std::string> fields = {ReadProcessEnvironment(kGatewayAccessKeyVariable),
                                                ReadProcessEnvironment(kGatewaySecretVariable)};
  auto& [access_key_id, secret] = fields;
  if (!path.empty()) {
    DEED_ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path, kMaxCredentialsFileBytes));
    fields = absl::StrSplit(absl::StripAsciiWhitespace(text), absl::MaxSplits(':', 1));
  } else if (access_key_id.empty() && secret.empty()) {
    return std::optional<GatewayCredentials>();
  }
  if (access_key_id.empty() || secret.empty() ||
      access_key_id.find_first_of("/,") != std::string::npos ||
      !std::ranges::all_of(access_key_id + secret, absl::ascii_isgraph)) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "the gateway needs both {} and {}, or a file with ID:SECRET, in printable ASCII "
        "without spaces, and with no '/' or ',' in the id",
        kGatewayAccessKeyVariable, kGatewaySecretVariable);
  }
  return std::optional(GatewayCredentials{access_key_id, secret});
}

// Returns the error message, or an empty string.
std::string CheckDomains(const std::string& domains) {
  const auto is_allowed = [](char c) {
    return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_';
  };
  for (const absl::string_view domain : absl::StrSplit(domains, ',')) {
    if (domain.empty() || domain.front() == '.' || !std::ranges::all_of(domain, is_allowed)) {
      return fmt::format("{} must be a DNS name without a scheme or port, such as s3.example.com",
                         QuoteText(ToStdView(domain)));
    }
  }
  return "";
}

// Returns an empty string for a source of temporary credentials.
std::string GetLongTermSecret(const CredentialSource& source) {
  if (const auto* files = std::get_if<ProfileSource>(&source)) {
    const auto profile = LoadAwsProfile(files->name, files->credentials_path, files->config_path);
    return profile.ok() ? GetProfileCredentials(*profile).secret_access_key : "";
  }
  const auto* keys = std::get_if<Credentials>(&source);
  return keys == nullptr ? "" : keys->secret_access_key;
}

}  // namespace

GatewayCredentials GatewayCredentials::Generate() {
  std::array<uint8_t, 20> secret{};
  DEED_CHECK(RAND_bytes(secret.data(), secret.size()) == 1);
  return {"deed-gateway", EncodeHex(ViewBytes(secret))};
}

void GatewayArguments::AddOptions(CLI::App& command) {
  command.add_option("--s3-listen", listen_address, "Address of the S3 gateway")
      ->type_name("HOST:PORT");
  command
      .add_option("--s3-credentials-file", credentials_file,
                  fmt::format("File with the gateway's ID:SECRET; default: {} and {}",
                              kGatewayAccessKeyVariable, kGatewaySecretVariable))
      ->type_name("FILE");
  command
      .add_option("--s3-domain", domain,
                  "The gateway's DNS names; a Host of BUCKET.DOMAIN selects that bucket")
      ->type_name("DOMAIN[,DOMAIN...]")
      ->check(CLI::Validator(CheckDomains, ""))
      ->capture_default_str();
  AddSecondsOption(command, "--s3-upload-expiry", upload_expiry,
                   "Idle time after which a multipart upload is aborted; 0 for never");
  command
      .add_flag("--s3-allow-short-retention", allows_short_retention,
                "Start the gateway although the pool's receipt retention is below an hour")
      ->envname("DEED_S3_ALLOW_SHORT_RETENTION");
}

Status GatewayArguments::AddKeys(const std::optional<GatewayCredentials>& fallback,
                                 AccessPolicy& policy) const {
  DEED_ASSIGN_OR_RETURN(const auto given, ReadCredentials(credentials_file));
  DEED_ASSIGN_OR_RETURN(const bool is_loopback, IsLoopbackAddress(listen_address));
  if (!given && fallback && !is_loopback) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--s3-listen {} is not loopback, so the gateway needs credentials: use "
                     "--access-file, --s3-credentials-file, or {} and {}",
                     QuoteText(listen_address), kGatewayAccessKeyVariable, kGatewaySecretVariable);
  }
  if (const auto& credentials = given ? given : fallback) {
    DEED_RETURN_IF_ERROR(
        policy.AddGatewayKey(credentials->secret_access_key,
                             AccessScope::CreateUnrestricted(credentials->access_key_id)));
  }
  return {};
}

Status CheckGatewayKeys(const CommonOptions& options, const AccessPolicy& policy) {
  DEED_ASSIGN_OR_RETURN(const StoreOptions store, GetStoreOptions(options));
  DEED_ASSIGN_OR_RETURN(const StoreConfig store_config, ResolveStoreConfig(store));
  const std::string store_secret = GetLongTermSecret(store_config.credentials);
  for (const auto& [id, key] : policy.gateway_keys()) {
    if (key.secret == store_secret) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the gateway's secret access key is also the store's, with which a client "
                       "could bypass the pool; choose another for {}",
                       QuoteText(id));
    }
  }
  return {};
}

// An S3 retry does not state when its call began, so only a receipt prevents its second execution.
Status GatewayArguments::CheckReceiptRetention(std::chrono::milliseconds retention) const {
  if (retention < kMinReceiptRetention && !allows_short_retention) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the pool's receipt-retention is {} s, and --s3-listen needs {} s: a later "
                     "retry of an S3 write could execute twice and replace a newer object; pass "
                     "--s3-allow-short-retention to accept that",
                     std::chrono::duration<double>(retention).count(),
                     kMinReceiptRetention.count());
  }
  return {};
}

bool GatewayArguments::LacksKey() const {
  return credentials_file.empty() && ReadProcessEnvironment(kGatewayAccessKeyVariable).empty();
}

}  // namespace deed
