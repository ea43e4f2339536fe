#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "store/credentials.h"
#include "store/sigv4.h"

namespace deed {

// Signs the requests of one client. Not thread-safe.
class RequestSigner {
 public:
  RequestSigner(std::string region, std::string service)
      : scope_{.region = std::move(region), .service = std::move(service)} {}

  // Adds the date, the payload hash and the authorization to `head`, and signs all its headers.
  // `head.target` must have a valid percent-encoding.
  void SignRequest(const Credentials& credentials, uint64_t unix_time_ms, const std::string& host,
                   std::string_view payload_hash, HttpRequestHead& head);

 private:
  std::string BuildAuthorization(const Credentials& credentials, const std::string& host,
                                 std::string_view payload_hash, HttpRequestHead& head);

  SigningScope scope_;
  SigningKeyCache keys_;
  uint64_t unix_time_s_ = UINT64_MAX;
  std::string timestamp_;
};

}  // namespace deed
