#include "store/store_config.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/url/parse.hpp>
#include <cstdlib>

#include "base/errors.h"
#include "base/names.h"
#include "net/url.h"
#include "store/aws_profile.h"
#include "store/directory_bucket.h"

namespace deed {
namespace {

constexpr size_t kMaxBucketBytes = 255;
// S3 allows 1024 bytes for a key, and the rest is for the pool's own keys.
constexpr size_t kMaxPrefixBytes = 200;

// Returns true if `text` has only letters, digits and the characters of `punctuation`.
bool IsIdentifier(std::string_view text, std::string_view punctuation) {
  return std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.contains(character);
  });
}

ProfileSource SelectProfile(const EnvironmentReader& read_variable) {
  const auto get_path = [&](const char* variable, const char* default_path) {
    const std::string path = SelectFirst({read_variable(variable), default_path});
    return path.starts_with("~/") ? read_variable("HOME") + path.substr(1) : path;
  };
  return {
      SelectFirst({read_variable("AWS_PROFILE"), read_variable("AWS_DEFAULT_PROFILE"), "default"}),
      get_path("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials"),
      get_path("AWS_CONFIG_FILE", "~/.aws/config")};
}

Status ParsePoolUrl(std::string_view pool_url, StoreConfig& config) {
  constexpr std::string_view kScheme = "s3://";
  if (pool_url.empty()) {
    return {StatusCode::kInvalidArgument,
            "no pool is set: pass s3://BUCKET/PREFIX or set DEED_POOL"};
  }
  const std::string_view path = pool_url.substr(std::min(kScheme.size(), pool_url.size()));
  config.bucket = path.substr(0, path.find('/'));
  if (!pool_url.starts_with(kScheme) || config.bucket.empty() ||
      config.bucket.size() > kMaxBucketBytes || !IsIdentifier(config.bucket, "-._") ||
      !absl::ascii_isalnum(config.bucket.front())) {
    return MakeError(StatusCode::kInvalidArgument,
                     "pool {} must be s3://BUCKET/PREFIX, where BUCKET has 1 to {} letters, "
                     "digits, '-', '.' or '_' and starts with a letter or digit",
                     QuoteText(pool_url), kMaxBucketBytes);
  }
  std::string_view prefix = path.substr(std::min(config.bucket.size() + 1, path.size()));
  prefix = prefix.substr(0, prefix.find_last_not_of('/') + 1);
  if (prefix.empty()) {
    return {};
  }
  DEED_RETURN_IF_ERROR(ValidateName("pool prefix", prefix, kMaxPrefixBytes));
  // Some stores and proxies normalize such paths, and XML cannot carry control characters.
  if (!ValidateFilePath(prefix).ok() || std::ranges::any_of(prefix, absl::ascii_iscntrl)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "pool prefix {} has a control character or an empty, '.' or '..' component",
                     QuoteText(prefix));
  }
  config.key_prefix = fmt::format("{}/", prefix);
  return {};
}

// Returns the URL of `endpoint`, which must outlive it.
Result<boost::urls::url_view> ParseEndpoint(const std::string& endpoint) {
  if (endpoint.contains('@')) {  // The message omits the URL, which may hold a password.
    return MakeError(StatusCode::kInvalidArgument, "endpoint must not contain credentials");
  }
  if (!endpoint.contains('%')) {
    const auto url = boost::urls::parse_absolute_uri(endpoint);
    if (url && (url->scheme() == "http" || url->scheme() == "https") && !url->has_query() &&
        (url->path().empty() || url->path() == "/") &&
        ParseHostPort(std::string(url->encoded_authority()), 0).ok()) {
      return *url;
    }
  }
  return MakeError(StatusCode::kInvalidArgument, "endpoint {} must be http(s)://HOST[:PORT]",
                   QuoteText(endpoint));
}

// Requires `config.bucket` and `config.region`. An empty `endpoint` selects AWS.
Status ResolveEndpoint(std::string endpoint, AddressingStyle style,
                       const std::string& profile_style, StoreConfig& config) {
  const bool is_aws = endpoint.empty();
  if (is_aws && IsDirectoryBucket(config.bucket)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "bucket {} is a directory bucket; a pool needs a general purpose bucket",
                     QuoteText(config.bucket));
  }
  if (is_aws) {
    endpoint = GetAwsEndpoint("s3", config.region);
  }
  DEED_ASSIGN_OR_RETURN(const boost::urls::url_view url, ParseEndpoint(endpoint));
  config.endpoint = std::string(url.encoded_origin());
  const bool has_host_name = url.host_type() == boost::urls::host_type::name;
  if (style == AddressingStyle::kVirtualHost && !has_host_name) {
    return MakeError(StatusCode::kInvalidArgument,
                     "virtual-host addressing requires a host name, but the endpoint is {}",
                     endpoint);
  }
  // A wildcard certificate covers only a bucket name that is one DNS label.
  const bool is_dns_label =
      IsIdentifier(config.bucket, "-") && std::ranges::none_of(config.bucket, absl::ascii_isupper);
  const bool prefers_virtual_host =
      profile_style == "virtual" || (is_aws && profile_style != "path");
  config.is_path_style = style == AddressingStyle::kAutomatic
                             ? !(prefers_virtual_host && is_dns_label && has_host_name)
                             : style == AddressingStyle::kPath;
  return {};
}

Status ResolveEncryption(const StoreOptions& options, const EnvironmentReader& read_variable,
                         StoreConfig& config) {
  config.server_side_encryption =
      SelectFirst({options.server_side_encryption, read_variable("DEED_SSE")});
  config.kms_key_id = SelectFirst({options.kms_key_id, read_variable("DEED_SSE_KMS_KEY_ID")});
  const std::string& algorithm = config.server_side_encryption;
  const bool uses_kms = algorithm == "aws:kms" || algorithm == "aws:kms:dsse";
  if (!uses_kms && algorithm != "AES256" && !algorithm.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "server-side encryption {} must be AES256, aws:kms or aws:kms:dsse",
                     QuoteText(algorithm));
  }
  if (!config.kms_key_id.empty() && (!uses_kms || !IsIdentifier(config.kms_key_id, ":/-_."))) {
    return MakeError(StatusCode::kInvalidArgument,
                     "KMS key {} must be an id, an alias or an ARN, and needs the server-side "
                     "encryption aws:kms or aws:kms:dsse",
                     QuoteText(config.kms_key_id));
  }
  return {};
}

// Returns the zonal endpoint of AWS that is a FIPS or dual-stack endpoint if that of `pool` is.
std::string GetZonalEndpoint(const StoreConfig& pool, std::string_view zone_id) {
  const bool uses_fips = pool.endpoint.contains("s3-fips");
  const bool is_dual_stack = pool.endpoint.contains(".dualstack.");
  return GetAwsEndpoint(fmt::format("s3express{}-{}{}", uses_fips ? "-fips" : "", zone_id,
                                    is_dual_stack ? ".dualstack" : ""),
                        pool.region);
}

}  // namespace

std::string StoreConfig::GetPoolUrl() const {
  std::string url = fmt::format("s3://{}/{}", bucket, key_prefix);
  url.pop_back();
  return url;
}

std::string StoreConfig::GetBaseUrl() const {
  std::string url = endpoint;
  return is_path_style ? url : url.insert(url.find("://") + 3, bucket + ".");
}

Result<StoreConfig> LocateZonalDirectory(StoreConfig pool, const std::string& bucket_name,
                                         const std::string& directory) {
  DEED_ASSIGN_OR_RETURN(const std::string zone_id, ParseZoneId(bucket_name));
  StoreConfig config = std::move(pool);
  // A regional endpoint of AWS, in any of its variants, serves no directory bucket.
  if (config.endpoint.ends_with(".amazonaws.com") ||
      config.endpoint.ends_with(".amazonaws.com.cn") ||
      config.endpoint == GetAwsEndpoint("s3", config.region)) {
    config.endpoint = GetZonalEndpoint(config, zone_id);
    config.is_path_style = false;
  }
  config.key_prefix =
      fmt::format("{}{}/{}{}", kZonalKeyPrefix, config.bucket, config.key_prefix, directory);
  config.bucket = bucket_name;
  config.is_directory_bucket = true;
  // A directory bucket always applies its own setting, and rejects any other.
  config.server_side_encryption.clear();
  config.kms_key_id.clear();
  return config;
}

std::string ReadProcessEnvironment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

Result<StoreConfig> ResolveStoreConfig(const StoreOptions& options,
                                       const EnvironmentReader& read_variable) {
  StoreConfig config;
  DEED_RETURN_IF_ERROR(
      ParsePoolUrl(SelectFirst({options.pool_url, read_variable("DEED_POOL")}), config));
  const ProfileSource files = SelectProfile(read_variable);
  DEED_ASSIGN_OR_RETURN(AwsProfile profile,
                        LoadAwsProfile(files.name, files.credentials_path, files.config_path));
  config.region =
      SelectFirst({options.region, read_variable("AWS_REGION"), read_variable("AWS_DEFAULT_REGION"),
                   profile["region"], "us-east-1"});
  if (!IsIdentifier(config.region, "-_")) {
    return MakeError(StatusCode::kInvalidArgument,
                     "region {} must have only letters, digits, '-' and '_'",
                     QuoteText(config.region));
  }
  const std::string endpoint = SelectFirst({options.endpoint, read_variable("AWS_ENDPOINT_URL_S3"),
                                            read_variable("AWS_ENDPOINT_URL"),
                                            profile["s3.endpoint_url"], profile["endpoint_url"]});
  DEED_RETURN_IF_ERROR(
      ResolveEndpoint(endpoint, options.addressing_style, profile["s3.addressing_style"], config));
  DEED_RETURN_IF_ERROR(ResolveEncryption(options, read_variable, config));
  config.accepts_unreadable_lifecycle = options.accepts_unreadable_lifecycle ||
                                        read_variable("DEED_ACCEPT_UNREADABLE_LIFECYCLE") == "true";
  config.ca_file =
      SelectFirst({options.ca_file, read_variable("AWS_CA_BUNDLE"), profile["ca_bundle"]});
  DEED_ASSIGN_OR_RETURN(
      config.credentials,
      SelectCredentialSource(options, read_variable, files, std::move(profile), config.region));
  return config;
}

}  // namespace deed
