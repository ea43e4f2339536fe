#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "deed/status.h"
#include "net/url.h"
#include "s3_server/s3_backend.h"
#include "store/sigv4.h"

namespace deed {

// The greatest difference between x-amz-date and the server's time.
inline constexpr int kMaxClockSkewMinutes = 15;

// A verified request signature, and what the verification of the body needs.
struct RequestSignature {
  std::string access_key_id;
  SigningKey key;
  std::string timestamp;
  std::string signature;
  std::string payload_hash;                 // The value of x-amz-content-sha256.
  std::optional<uint64_t> signing_time_ms;  // Unset for a presigned URL.
  std::string service = "s3";
  std::string secret_key = {};
};

// Verifies the Signature Version 4 in the Authorization header or the query. Accepts any region.
Result<RequestSignature> AuthenticateRequest(S3Backend& backend, const HttpRequestHead& head,
                                             const RequestTarget& target, uint64_t wall_time_ms);

// Returns true for the query parameters that carry the signature of a presigned URL.
bool IsSignatureParameter(std::string_view name);

// Compares in a time that does not depend on the contents.
bool AreSecretsEqual(std::string_view a, std::string_view b);

}  // namespace deed
