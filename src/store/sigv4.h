// AWS Signature Version 4, for clients that sign and for servers that recompute a signature.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "deed/status.h"
#include "net/http_message.h"
#include "runtime/hash.h"

namespace deed {

inline constexpr std::string_view kSigningAlgorithm = "AWS4-HMAC-SHA256";

// Values of x-amz-content-sha256.
inline constexpr std::string_view kUnsignedPayload = "UNSIGNED-PAYLOAD";
inline constexpr std::string_view kEmptyPayloadHash =
    "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

// Returns the value of x-amz-date, such as "20130524T000000Z".
std::string FormatSigningTimestamp(uint64_t unix_time_ms);

struct CanonicalRequest {
  std::string text;
  std::string signed_header_names;  // Lowercase, sorted and separated by semicolons.
};

// `target` is the path and query as on the wire. As in S3, the path is not normalized and a plus
// sign in the query is a space. The X-Amz-Signature parameter of a presigned URL is omitted.
// `signed_headers` holds every value of each signed header, with names in any case and order.
// Fails with kInvalidArgument if `target` has a malformed percent-encoding.
Result<CanonicalRequest> BuildCanonicalRequest(std::string_view method, std::string_view target,
                                               const HttpHeaders& signed_headers,
                                               std::string_view payload_hash);

struct SigningScope {
  bool operator==(const SigningScope&) const = default;

  std::string date;  // YYYYMMDD
  std::string region;
  std::string service = "s3";
};

// The key derived from a secret access key for one scope. `timestamp` parameters are values of
// x-amz-date, and signatures are lowercase hexadecimal. Thread-safe.
class SigningKey {
 public:
  SigningKey(std::string_view secret_access_key, const SigningScope& scope);

  std::string SignRequest(std::string_view timestamp, const CanonicalRequest& request) const;

  // Signs one chunk of an aws-chunked body. For the first chunk, `previous_signature` is the
  // signature of the request.
  std::string SignChunk(std::string_view timestamp, std::string_view previous_signature,
                        const Sha256Digest& chunk_digest) const;

  // Signs the trailer of an aws-chunked body. `trailer` has a "name:value\n" line for each header.
  std::string SignTrailer(std::string_view timestamp, std::string_view previous_signature,
                          std::string_view trailer) const;

  // Returns the value of the Authorization header.
  std::string BuildAuthorization(std::string_view access_key_id, std::string_view timestamp,
                                 const CanonicalRequest& request) const;

 private:
  std::string Sign(std::string_view algorithm_suffix, std::string_view timestamp,
                   std::string_view content) const;

  std::string scope_;
  Sha256Digest key_{};
};

// Keeps the most recent key, because a derivation costs four HMACs. Not thread-safe.
class SigningKeyCache {
 public:
  // The reference is valid until the next call.
  const SigningKey& GetKey(std::string_view secret_access_key, const SigningScope& scope);

 private:
  std::string secret_access_key_;
  SigningScope scope_;
  std::optional<SigningKey> key_;
};

}  // namespace deed
