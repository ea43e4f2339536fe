#pragma once

#include <string>
#include <string_view>

#include "deed/status.h"
#include "s3_server/s3_backend.h"
#include "store/sigv4.h"

namespace deed {

// A verified request signature, and what the verification of the body needs.
struct RequestSignature {
  std::string access_key_id;
  SigningKey key;
  std::string timestamp;
  std::string signature;
  std::string payload_hash;  // The value of x-amz-content-sha256.
};

// Verifies the Signature Version 4 in the Authorization header. Accepts any region.
Result<RequestSignature> AuthenticateRequest(S3Backend& backend, const HttpRequestHead& head,
                                             uint64_t wall_time_ms);

// Compares in a time that does not depend on the contents.
bool AreSecretsEqual(std::string_view a, std::string_view b);

}  // namespace deed
