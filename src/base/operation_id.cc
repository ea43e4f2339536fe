#include "deed/operation_id.h"

#include <absl/strings/ascii.h>
#include <openssl/sha.h>

#include <algorithm>
#include <ranges>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/name_hash.h"

namespace deed {
namespace {

constexpr std::string_view kUuidPattern = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";
constexpr size_t kTimestampBytes = 6;
constexpr size_t kVersionIndex = 6;
constexpr size_t kVariantIndex = 8;
constexpr uint8_t kRandomVersion = 7;
// A derived id has its timestamp, this version, a window code of 12 bits, the variant, and 62 bits
// of the SHA-256 of its key.
constexpr uint8_t kDerivedVersion = 8;
// Code 0 states nothing. Any other states that no try is more than DecodeWindow older.
constexpr uint64_t kMaxWindowCode = 0xfff;
constexpr uint64_t kMantissaCount = 128;
// An aligned id ends with a hash of its home and a hash of its first name. Every bit pattern of
// versions 7 and 8 may be the id of a stored receipt, so it has a version that RFC 9562 reserves.
constexpr uint8_t kAlignedVersion = 10;
constexpr size_t kHashBytes = 2;
constexpr size_t kHomeHashIndex = 12;

OperationId BuildId(uint64_t timestamp_ms, uint8_t version, std::array<uint8_t, 16> other_bits) {
  std::string timestamp;
  AppendBigEndian(timestamp_ms, kTimestampBytes, timestamp);
  OperationId id{other_bits};
  std::ranges::copy(timestamp, id.bytes.begin());
  id.bytes[kVersionIndex] = (id.bytes[kVersionIndex] & 0x0f) | (version << 4);
  id.bytes[kVariantIndex] = (id.bytes[kVariantIndex] & 0x3f) | 0x80;
  return id;
}

uint8_t GetVersion(const OperationId& id) { return id.bytes[kVersionIndex] >> 4; }

bool IsDerived(const OperationId& id) { return GetVersion(id) == kDerivedVersion; }

std::string EncodeNameHash(std::string_view name) {
  std::string bytes;
  AppendBigEndian(HashName(name) >> 16, kHashBytes, bytes);
  return bytes;
}

// Returns milliseconds. `code` - 1 is a floating-point number, and the last code is unbounded.
uint64_t DecodeWindow(uint64_t code) {
  const uint64_t exponent = (code - 1) / kMantissaCount;
  const uint64_t mantissa = (code - 1) % kMantissaCount;
  if (code == kMaxWindowCode) {
    return UINT64_MAX;
  }
  return exponent == 0 ? mantissa : (kMantissaCount + mantissa) << (exponent - 1);
}

uint64_t EncodeWindow(uint64_t timestamp_ms, uint64_t min_try_time_ms) {
  const uint64_t window_ms = timestamp_ms - std::min(timestamp_ms, min_try_time_ms);
  return *std::ranges::lower_bound(std::views::iota(uint64_t{1}, kMaxWindowCode + 1), window_ms, {},
                                   DecodeWindow);
}

std::optional<OperationId> ParseUuid(std::string_view text) {
  if (text.size() != kUuidPattern.size()) {
    return std::nullopt;
  }
  OperationId id{};
  for (size_t index = 0, digit_count = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (kUuidPattern[index] == '-' ? character != '-' : !absl::ascii_isxdigit(character)) {
      return std::nullopt;
    }
    if (character != '-') {
      uint8_t& byte = id.bytes[digit_count++ / 2];
      byte = (byte << 4) | (character <= '9' ? character - '0' : (character | 0x20) - 'a' + 10);
    }
  }
  return id;
}

}  // namespace

Result<OperationId> OperationId::Parse(std::string_view text) {
  if (const std::optional<OperationId> id = ParseUuid(text)) {
    const uint8_t version = IsDerived(*id) || id->IsAligned() ? GetVersion(*id) : kRandomVersion;
    if (*id == BuildId(id->GetTimestampMs(), version, id->bytes)) {
      return *id;
    }
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "operation id must be a UUIDv7 such as 0194a0c2-7b1e-7c3d-8e4f-5a6b7c8d9e0f, "
                   "or an aligned id");
}

OperationId OperationId::Create(uint64_t timestamp_ms, std::array<uint8_t, 16> random_bytes) {
  return BuildId(timestamp_ms, kRandomVersion, random_bytes);
}

OperationId OperationId::Derive(uint64_t timestamp_ms, std::string_view key,
                                std::optional<uint64_t> min_try_time_ms) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(key.data()), key.size(), digest.data());
  const uint64_t window_code = min_try_time_ms ? EncodeWindow(timestamp_ms, *min_try_time_ms) : 0;
  digest[kVersionIndex] = static_cast<uint8_t>(window_code >> 8);
  digest[kVersionIndex + 1] = static_cast<uint8_t>(window_code);
  return BuildId(timestamp_ms, kDerivedVersion, CopyBytes<16>(ViewBytes(digest)));
}

OperationId OperationId::AlignWith(std::string_view home_namespace,
                                   std::string_view first_name) const {
  OperationId id = BuildId(GetTimestampMs(), kAlignedVersion, bytes);
  std::ranges::copy(EncodeNameHash(home_namespace) + EncodeNameHash(first_name),
                    id.bytes.begin() + kHomeHashIndex);
  return id;
}

bool OperationId::IsAligned() const { return GetVersion(*this) == kAlignedVersion; }

bool OperationId::PermitsHome(std::string_view namespace_name) const {
  return !IsAligned() ||
         ViewBytes(bytes).substr(kHomeHashIndex, kHashBytes) == EncodeNameHash(namespace_name);
}

std::string OperationId::ToString() const {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text(kUuidPattern);
  for (size_t digit_count = 0; char& character : text) {
    if (character != '-') {
      const uint8_t byte = bytes[digit_count / 2];
      character = kDigits[digit_count++ % 2 == 0 ? byte >> 4 : byte & 0x0f];
    }
  }
  return text;
}

uint64_t OperationId::GetTimestampMs() const {
  return ParseBigEndian(ViewBytes(bytes).substr(0, kTimestampBytes));
}

std::optional<uint64_t> OperationId::GetKeyDigest() const {
  if (!IsDerived(*this)) {
    return std::nullopt;
  }
  return ParseBigEndian(ViewBytes(bytes).substr(kVariantIndex));
}

std::optional<uint64_t> OperationId::GetMinTryTimeMs() const {
  const uint64_t window_code =
      ParseBigEndian(ViewBytes(bytes).substr(kVersionIndex, 2)) & kMaxWindowCode;
  if (!IsDerived(*this) || window_code == 0) {
    return std::nullopt;
  }
  const uint64_t timestamp_ms = GetTimestampMs();
  return timestamp_ms - std::min(timestamp_ms, DecodeWindow(window_code));
}

}  // namespace deed
