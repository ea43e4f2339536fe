// Resolution of StoreOptions against the environment and the shared AWS files.
#pragma once

#include <string>

#include "deed/options.h"
#include "deed/status.h"
#include "store/credential_source.h"

namespace deed {

// The start of every key in a zonal bucket.
inline constexpr const char* kZonalKeyPrefix = "deedstore/";

// A complete and validated location of a pool.
struct StoreConfig {
  // Returns s3://BUCKET[/PREFIX].
  std::string GetPoolUrl() const;

  // Returns the origin that receives requests: `endpoint`, with the bucket in virtual-host style.
  std::string GetBaseUrl() const;

  std::string bucket;
  std::string key_prefix;  // Empty, or ends with '/'.
  std::string endpoint;    // http(s)://HOST[:PORT]
  std::string region;
  std::string ca_file;
  bool is_path_style = true;
  bool is_directory_bucket = false;  // Its requests need a session.
  CredentialSource credentials;
  std::string server_side_encryption = {};
  std::string kms_key_id = {};
  bool accepts_unreadable_lifecycle = false;
};

// Returns the location of `directory` of `pool` in a directory bucket. It includes the bucket and
// the prefix of the pool, so a copy of the pool cannot reach it (S25).
Result<StoreConfig> LocateZonalDirectory(StoreConfig pool, const std::string& bucket_name,
                                         const std::string& directory);

// An EnvironmentReader.
std::string ReadProcessEnvironment(const char* name);

// Takes each setting from the first source that has it. Uses no network.
//
//   setting      environment variables                      profile settings
//   pool_url     DEED_POOL
//   endpoint     AWS_ENDPOINT_URL_S3, AWS_ENDPOINT_URL      s3.endpoint_url, endpoint_url
//   region       AWS_REGION, AWS_DEFAULT_REGION             region (default: us-east-1)
//   ca_file      AWS_CA_BUNDLE                              ca_bundle
//   encryption   DEED_SSE, DEED_SSE_KMS_KEY_ID
//   addressing                                              s3.addressing_style
//
// `options` comes first. The profile is AWS_PROFILE, AWS_DEFAULT_PROFILE or "default", in
// AWS_SHARED_CREDENTIALS_FILE and AWS_CONFIG_FILE, by default ~/.aws/credentials and ~/.aws/config.
Result<StoreConfig> ResolveStoreConfig(
    const StoreOptions& options, const EnvironmentReader& read_variable = ReadProcessEnvironment);

}  // namespace deed
