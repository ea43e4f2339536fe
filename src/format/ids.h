// Identifiers of attempts, logs, rounds and collected objects.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "runtime/hash.h"

namespace deed {

// Random, and stored in the object that the attempt writes.
struct AttemptId {
  auto operator<=>(const AttemptId&) const = default;

  std::array<uint8_t, 16> bytes{};
};

// Random and not zero. Creating the log's head proves that it is unique.
struct LogId {
  auto operator<=>(const LogId&) const = default;
  std::string ToString() const;

  uint64_t value = 0;
};

// The number of an announced collector round; 0 before the first.
using Epoch = uint64_t;

// Names an object that the collector counts references to. Encodings sort by kind, then segments
// and checkpoints by (log, number), packs by generation, and blobs by (hash, generation).
class ObjectId {
 public:
  enum class Kind : char { kBlob = 'b', kCheckpoint = 'c', kPack = 'p', kSegment = 's' };

  static ObjectId ForSegment(LogId log, uint64_t sequence);
  static ObjectId ForCheckpoint(LogId log, uint64_t number);
  static ObjectId ForPack(Epoch generation, const AttemptId& attempt);
  static ObjectId ForBlob(const Sha256Digest& hash, Epoch generation);

  // Returns true if Decode accepts `encoded`.
  static bool IsValid(std::string_view encoded);

  // Each returns nullopt for input that encoded(), ToKey() or ToCopyKey() does not produce.
  static std::optional<ObjectId> Decode(std::string_view encoded);
  static std::optional<ObjectId> ParseKey(std::string_view key);

  auto operator<=>(const ObjectId&) const = default;

  const std::string& encoded() const { return encoded_; }
  Kind kind() const { return static_cast<Kind>(encoded_.front()); }
  std::string ToKey() const;
  // For a segment: the key that holds it if it never reached its slot (S29).
  std::string ToCopyKey() const;

  // For a segment or a checkpoint.
  LogId GetLog() const;
  uint64_t GetNumber() const;

  // For a pack or a blob.
  Epoch GetGeneration() const;

 private:
  explicit ObjectId(std::string encoded) : encoded_(std::move(encoded)) {}

  std::string encoded_;
};

// Returns the hash that names a blob of several extents, given the SHA-256 of their concatenated
// hashes. It differs from that digest, which is also the hash of a chunk with those bytes.
Sha256Digest DerivePackedBlobHash(Sha256Digest digest);

// Returns true for the encoded id of a blob whose hash is from DerivePackedBlobHash. That is also
// true for one in 2^32 chunks, so it must decide only whether to examine a blob.
bool IsPackedBlob(std::string_view encoded_id);

// For the object id of a span. A part uses all of a chunk, but may use only some of another object.
inline bool MayHoldSeveralExtents(std::string_view encoded_id) {
  return !encoded_id.starts_with(std::to_underlying(ObjectId::Kind::kBlob)) ||
         IsPackedBlob(encoded_id);
}

}  // namespace deed
