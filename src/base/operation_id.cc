#include "deed/operation_id.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <openssl/sha.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/errors.h"

namespace deed {
namespace {

constexpr size_t kTimestampBytes = 6;
constexpr size_t kVersionIndex = 6;
constexpr size_t kVariantIndex = 8;
// A derived id has this version and these 12 random bits, and a digest of its key in the other 62.
// A random id that has them too is the only id of an unknown key, which changes nothing for it.
constexpr std::array<uint8_t, 2> kDerivedIdMarker = {0x7d, 0xee};

}  // namespace

Result<OperationId> OperationId::Parse(std::string_view text) {
  if (const auto bytes = DecodeHex(absl::StrReplaceAll(ToAbslView(text), {{"-", ""}}))) {
    const OperationId id{CopyBytes<16>(*bytes)};
    if (id == Create(id.GetTimestampMs(), id.bytes) &&
        id.ToString() == absl::AsciiStrToLower(ToAbslView(text))) {
      return id;
    }
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "operation id must be a UUIDv7 such as 0194a0c2-7b1e-7c3d-8e4f-5a6b7c8d9e0f");
}

OperationId OperationId::Create(uint64_t timestamp_ms, std::array<uint8_t, 16> random_bytes) {
  std::string timestamp;
  AppendBigEndian(timestamp_ms, kTimestampBytes, timestamp);
  OperationId id{random_bytes};
  std::ranges::copy(timestamp, id.bytes.begin());
  id.bytes[kVersionIndex] = (id.bytes[kVersionIndex] & 0x0f) | 0x70;
  id.bytes[kVariantIndex] = (id.bytes[kVariantIndex] & 0x3f) | 0x80;
  return id;
}

OperationId OperationId::Derive(uint64_t timestamp_ms, std::string_view key) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(key.data()), key.size(), digest.data());
  std::ranges::copy(kDerivedIdMarker, digest.begin() + kVersionIndex);
  return Create(timestamp_ms, CopyBytes<16>(ViewBytes(digest)));
}

std::string OperationId::ToString() const {
  std::string text = EncodeHex(ViewBytes(bytes));
  for (const size_t index : {8, 13, 18, 23}) {
    text.insert(index, 1, '-');
  }
  return text;
}

uint64_t OperationId::GetTimestampMs() const {
  return ParseBigEndian(ViewBytes(bytes).substr(0, kTimestampBytes));
}

std::optional<uint64_t> OperationId::GetKeyDigest() const {
  if (!ViewBytes(bytes).substr(kVersionIndex).starts_with(ViewBytes(kDerivedIdMarker))) {
    return std::nullopt;
  }
  return ParseBigEndian(ViewBytes(bytes).substr(kVariantIndex));
}

}  // namespace deed
