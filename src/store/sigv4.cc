#include "store/sigv4.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/chrono.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <vector>

#include "base/errors.h"
#include "net/url.h"

namespace deed {
namespace {

// HMAC() looks up two algorithms by name in each call, which takes far longer than the hash.
EVP_MAC_CTX* CreateHmacContext() {
  static EVP_MAC* const kAlgorithm = EVP_MAC_fetch(nullptr, "HMAC", nullptr);
  EVP_MAC_CTX* context = EVP_MAC_CTX_new(kAlgorithm);
  std::string digest_name = "SHA256";
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  DEED_CHECK(context != nullptr && EVP_MAC_CTX_set_params(context, parameters.data()) == 1);
  return context;
}

Sha256Digest ComputeHmac(std::string_view key, std::string_view message) {
  thread_local const std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> kContext(
      CreateHmacContext(), EVP_MAC_CTX_free);
  const auto as_bytes = [](std::string_view text) {
    return reinterpret_cast<const uint8_t*>(text.data());
  };
  Sha256Digest digest{};
  size_t digest_size = 0;
  DEED_CHECK(EVP_MAC_init(kContext.get(), as_bytes(key), key.size(), nullptr) == 1 &&
             EVP_MAC_update(kContext.get(), as_bytes(message), message.size()) == 1 &&
             EVP_MAC_final(kContext.get(), digest.data(), &digest_size, digest.size()) == 1);
  return digest;
}

std::string ComputeSha256Hex(std::string_view bytes) {
  return EncodeHex(ViewBytes(ComputeSha256(bytes)));
}

std::string BuildCanonicalQuery(const RequestTarget& target) {
  std::vector<std::pair<std::string, std::string>> parameters;
  for (const auto& [name, value] : target.parameters) {
    if (name != "X-Amz-Signature") {
      parameters.emplace_back(PercentEncode(name), PercentEncode(value));
    }
  }
  std::ranges::sort(parameters);
  return absl::StrJoin(parameters, "&", absl::PairFormatter("="));
}

// Maps each lowercase name to its values, with whitespace collapsed, joined by commas.
std::map<std::string, std::string> MergeHeaders(const HttpHeaders& headers) {
  std::map<std::string, std::string> merged;
  for (auto [name, value] : headers) {
    absl::AsciiStrToLower(&name);
    absl::RemoveExtraAsciiWhitespace(&value);
    if (const auto [entry, is_new] = merged.try_emplace(name, value); !is_new) {
      entry->second += "," + value;
    }
  }
  return merged;
}

}  // namespace

std::string FormatSigningTimestamp(uint64_t unix_time_ms) {
  return fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(static_cast<time_t>(unix_time_ms / 1000)));
}

Result<CanonicalRequest> BuildCanonicalRequest(std::string_view method, std::string_view target,
                                               const HttpHeaders& signed_headers,
                                               std::string_view payload_hash) {
  DEED_ASSIGN_OR_RETURN(const RequestTarget parsed, ParseRequestTarget(target));
  CanonicalRequest request;
  request.text =
      fmt::format("{}\n/{}\n{}\n", method, PercentEncodePath(absl::StrJoin(parsed.segments, "/")),
                  BuildCanonicalQuery(parsed));
  for (const auto& [name, value] : MergeHeaders(signed_headers)) {
    absl::StrAppend(&request.text, name, ":", value, "\n");
    absl::StrAppend(&request.signed_header_names, request.signed_header_names.empty() ? "" : ";",
                    name);
  }
  request.text += fmt::format("\n{}\n{}", request.signed_header_names, payload_hash);
  return request;
}

SigningKey::SigningKey(std::string_view secret_access_key, const SigningScope& scope)
    : scope_(fmt::format("{}/{}/{}/aws4_request", scope.date, scope.region, scope.service)),
      key_(ComputeHmac(fmt::format("AWS4{}", secret_access_key), scope.date)) {
  key_ = ComputeHmac(ViewBytes(key_), scope.region);
  key_ = ComputeHmac(ViewBytes(key_), scope.service);
  key_ = ComputeHmac(ViewBytes(key_), "aws4_request");
}

std::string SigningKey::SignRequest(std::string_view timestamp,
                                    const CanonicalRequest& request) const {
  return Sign("", timestamp, ComputeSha256Hex(request.text));
}

std::string SigningKey::SignChunk(std::string_view timestamp, std::string_view previous_signature,
                                  const Sha256Digest& chunk_digest) const {
  return Sign("-PAYLOAD", timestamp,
              fmt::format("{}\n{}\n{}", previous_signature, kEmptyPayloadHash,
                          EncodeHex(ViewBytes(chunk_digest))));
}

std::string SigningKey::SignTrailer(std::string_view timestamp, std::string_view previous_signature,
                                    std::string_view trailer) const {
  return Sign("-TRAILER", timestamp,
              fmt::format("{}\n{}", previous_signature, ComputeSha256Hex(trailer)));
}

std::string SigningKey::BuildAuthorization(std::string_view access_key_id,
                                           std::string_view timestamp,
                                           const CanonicalRequest& request) const {
  return fmt::format("{} Credential={}/{}, SignedHeaders={}, Signature={}", kSigningAlgorithm,
                     access_key_id, scope_, request.signed_header_names,
                     SignRequest(timestamp, request));
}

std::string SigningKey::Sign(std::string_view algorithm_suffix, std::string_view timestamp,
                             std::string_view content) const {
  const std::string string_to_sign = fmt::format("{}{}\n{}\n{}\n{}", kSigningAlgorithm,
                                                 algorithm_suffix, timestamp, scope_, content);
  return EncodeHex(ViewBytes(ComputeHmac(ViewBytes(key_), string_to_sign)));
}

const SigningKey& SigningKeyCache::GetKey(std::string_view secret_access_key,
                                          const SigningScope& scope) {
  if (!key_ || scope != scope_ || secret_access_key != secret_access_key_) {
    secret_access_key_ = secret_access_key;
    scope_ = scope;
    return key_.emplace(secret_access_key, scope);
  }
  return *key_;
}

}  // namespace deed
