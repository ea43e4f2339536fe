#include "store/sigv4.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <fmt/chrono.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <memory>
#include <vector>

#include "base/errors.h"
#include "net/url.h"

namespace deed {
namespace {

constexpr size_t kTypicalSignedHeaderCount = 8;
constexpr size_t kTypicalCanonicalBytes = 511;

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

Result<std::string> BuildCanonicalPathAndQuery(std::string_view target) {
  const auto needs_no_encoding = [](char character) {
    return absl::ascii_isalnum(character) || character == '/' || character == '-' ||
           character == '.' || character == '_';
  };
  if (target.starts_with('/') && std::ranges::all_of(target, needs_no_encoding)) {
    return absl::StrCat(ToAbslView(target), "\n");
  }
  DEED_ASSIGN_OR_RETURN(const RequestTarget parsed, ParseRequestTarget(target));
  return absl::StrCat("/", PercentEncodePath(absl::StrJoin(parsed.segments, "/")), "\n",
                      BuildCanonicalQuery(parsed));
}

// Appends a line for each lowercase name, with its values joined by commas and their whitespace
// collapsed.
void AppendCanonicalHeaders(const HttpHeaders& headers, CanonicalRequest& request) {
  absl::InlinedVector<std::pair<std::string, size_t>, kTypicalSignedHeaderCount> names;
  for (const auto& [name, value] : headers) {
    names.emplace_back(absl::AsciiStrToLower(name), names.size());
  }
  std::ranges::sort(names);
  std::string value;
  for (size_t index = 0; index < names.size(); ++index) {
    const auto& [name, header_index] = names[index];
    value = headers[header_index].second;
    absl::RemoveExtraAsciiWhitespace(&value);
    if (index > 0 && name == names[index - 1].first) {
      request.text.back() = ',';
    } else {
      absl::StrAppend(&request.text, name, ":");
      absl::StrAppend(&request.signed_header_names, index > 0 ? ";" : "", name);
    }
    absl::StrAppend(&request.text, value, "\n");
  }
}

}  // namespace

std::string FormatSigningTimestamp(uint64_t unix_time_ms) {
  return fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(static_cast<time_t>(unix_time_ms / 1000)));
}

Result<CanonicalRequest> BuildCanonicalRequest(std::string_view method, std::string_view target,
                                               const HttpHeaders& signed_headers,
                                               std::string_view payload_hash) {
  DEED_ASSIGN_OR_RETURN(const std::string path_and_query, BuildCanonicalPathAndQuery(target));
  CanonicalRequest request;
  request.text.reserve(kTypicalCanonicalBytes);
  absl::StrAppend(&request.text, ToAbslView(method), "\n", path_and_query, "\n");
  AppendCanonicalHeaders(signed_headers, request);
  absl::StrAppend(&request.text, "\n", request.signed_header_names, "\n", ToAbslView(payload_hash));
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
  return absl::StrCat(ToAbslView(kSigningAlgorithm), " Credential=", ToAbslView(access_key_id), "/",
                      scope_, ", SignedHeaders=", request.signed_header_names,
                      ", Signature=", SignRequest(timestamp, request));
}

std::string SigningKey::Sign(std::string_view algorithm_suffix, std::string_view timestamp,
                             std::string_view content) const {
  const std::string string_to_sign =
      absl::StrCat(ToAbslView(kSigningAlgorithm), ToAbslView(algorithm_suffix), "\n",
                   ToAbslView(timestamp), "\n", scope_, "\n", ToAbslView(content));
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
