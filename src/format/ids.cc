#include "format/ids.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "base/bytes.h"

namespace deed {
namespace {

constexpr std::string_view kPackedBlobSuffix = "PACK";
constexpr std::string_view kCopySuffix = ".copy";
constexpr size_t kLogBytes = 8;
// Keeps the id of a segment within the inline capacity of std::string.
constexpr size_t kNumberBytes = 6;
constexpr size_t kAttemptBytes = 16;
constexpr size_t kHashBytes = 32;

std::string EncodeLogObject(ObjectId::Kind kind, LogId log, uint64_t number) {
  std::string encoded(1, static_cast<char>(kind));
  AppendBigEndian(log.value, kLogBytes, encoded);
  AppendBigEndian(number, kNumberBytes, encoded);
  return encoded;
}

// Returns the size of the first of the two fields that follow the kind, and their total size.
std::pair<size_t, size_t> GetFieldSizes(ObjectId::Kind kind) {
  switch (kind) {
    case ObjectId::Kind::kSegment:
    case ObjectId::Kind::kCheckpoint:
      return {kLogBytes, kLogBytes + kNumberBytes};
    case ObjectId::Kind::kPack:
      return {kNumberBytes, kNumberBytes + kAttemptBytes};
    case ObjectId::Kind::kBlob:
      return {kHashBytes, kHashBytes + kNumberBytes};
  }
  return {0, 0};
}

}  // namespace

std::string LogId::ToString() const { return absl::StrCat(absl::Hex(value, absl::kZeroPad16)); }

ObjectId ObjectId::ForSegment(LogId log, uint64_t sequence) {
  return ObjectId(EncodeLogObject(Kind::kSegment, log, sequence));
}

ObjectId ObjectId::ForCheckpoint(LogId log, uint64_t number) {
  return ObjectId(EncodeLogObject(Kind::kCheckpoint, log, number));
}

ObjectId ObjectId::ForPack(Epoch generation, const AttemptId& attempt) {
  std::string encoded(1, static_cast<char>(Kind::kPack));
  AppendBigEndian(generation, kNumberBytes, encoded);
  encoded += ViewBytes(attempt.bytes);
  return ObjectId(std::move(encoded));
}

ObjectId ObjectId::ForBlob(const Sha256Digest& hash, Epoch generation) {
  std::string encoded(1, static_cast<char>(Kind::kBlob));
  encoded += ViewBytes(hash);
  AppendBigEndian(generation, kNumberBytes, encoded);
  return ObjectId(std::move(encoded));
}

bool ObjectId::IsValid(std::string_view encoded) {
  return encoded.size() >= 2 &&
         encoded.size() == 1 + GetFieldSizes(static_cast<Kind>(encoded.front())).second;
}

std::optional<ObjectId> ObjectId::Decode(std::string_view encoded) {
  if (!IsValid(encoded)) {
    return std::nullopt;
  }
  return ObjectId(std::string(encoded));
}

std::optional<ObjectId> ObjectId::ParseKey(std::string_view key) {
  const bool is_copy = key.ends_with(kCopySuffix);
  key.remove_suffix(is_copy ? kCopySuffix.size() : 0);
  const std::vector<std::string> components = absl::StrSplit(ToAbslView(key), '/');
  if (components.size() < 3) {
    return std::nullopt;
  }
  const std::optional<std::string> second = DecodeHex(components[1]);
  const std::optional<std::string> last = DecodeHex(components.back());
  if (!second || !last) {
    return std::nullopt;
  }
  for (const Kind kind : {Kind::kSegment, Kind::kCheckpoint, Kind::kPack, Kind::kBlob}) {
    const std::string fields = kind == Kind::kPack ? *last + *second : *second + *last;
    std::optional<ObjectId> id = Decode(static_cast<char>(kind) + fields);
    if (id && id->ToKey() == key && (!is_copy || kind == Kind::kSegment)) {
      return id;
    }
  }
  return std::nullopt;
}

// The random or hashed field comes first, which spreads requests over the store's partitions.
std::string ObjectId::ToKey() const {
  const std::string_view fields = std::string_view(encoded_).substr(1);
  const size_t first_size = GetFieldSizes(kind()).first;
  const std::string first = EncodeHex(fields.substr(0, first_size));
  const std::string second = EncodeHex(fields.substr(first_size));
  switch (kind()) {
    case Kind::kSegment:
      return absl::StrCat("logs/", first, "/", second);
    case Kind::kCheckpoint:
      return absl::StrCat("logs/", first, "/checkpoints/", second);
    case Kind::kPack:
      return absl::StrCat("packs/", second, "/", first);
    case Kind::kBlob:
      return absl::StrCat("blobs/", first, "/", second);
  }
  return {};
}

std::string ObjectId::ToCopyKey() const { return ToKey().append(kCopySuffix); }

LogId ObjectId::GetLog() const {
  return {ParseBigEndian(std::string_view(encoded_).substr(1, kLogBytes))};
}

uint64_t ObjectId::GetNumber() const {
  return ParseBigEndian(std::string_view(encoded_).substr(1 + kLogBytes));
}

Epoch ObjectId::GetGeneration() const {
  const size_t offset = kind() == Kind::kPack ? 1 : 1 + kHashBytes;
  return ParseBigEndian(std::string_view(encoded_).substr(offset, kNumberBytes));
}

Sha256Digest DerivePackedBlobHash(Sha256Digest digest) {
  std::ranges::transform(digest, digest.begin(), std::bit_not<uint8_t>());
  std::ranges::copy(kPackedBlobSuffix, digest.end() - kPackedBlobSuffix.size());
  return digest;
}

bool IsPackedBlob(std::string_view encoded_id) {
  return encoded_id.starts_with(static_cast<char>(ObjectId::Kind::kBlob)) &&
         encoded_id.substr(1, kHashBytes).ends_with(kPackedBlobSuffix);
}

}  // namespace deed
