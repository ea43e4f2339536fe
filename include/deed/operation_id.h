#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "deed/status.h"

namespace deed {

// The UUID that identifies one request across all its retries. Its version is 7 if it is plain, 8
// if it is derived, and 10 if it is aligned. Ids sort by timestamp.
struct OperationId {
  // Parses the hyphenated form. Fails with kInvalidArgument unless it has one of those versions.
  static Result<OperationId> Parse(std::string_view text);

  // Sets the timestamp, version and variant fields of `random_bytes`.
  static OperationId Create(uint64_t timestamp_ms, std::array<uint8_t, 16> random_bytes);

  // For a caller that cannot keep an id between tries. All ids that are derived from one `key`
  // identify the same operation, whatever their timestamps. The id carries `min_try_time_ms` (see
  // Transaction), so that a retry or an abort needs nothing but the id.
  static OperationId Derive(uint64_t timestamp_ms, std::string_view key,
                            std::optional<uint64_t> min_try_time_ms = std::nullopt);

  // Returns an aligned id with the timestamp and 42 random bits of this plain one. It is valid only
  // for an operation whose home is `home_namespace`. A hash of `first_name` fills the other bits,
  // so that equal ids are rarer. No node checks that name.
  [[nodiscard]] OperationId AlignWith(std::string_view home_namespace,
                                      std::string_view first_name) const;
  bool IsAligned() const;
  // Returns false if the id is aligned with another home. It compares hashes of 16 bits.
  bool PermitsHome(std::string_view namespace_name) const;

  std::string ToString() const;
  uint64_t GetTimestampMs() const;

  // Returns the digest of the key if this is a derived id.
  std::optional<uint64_t> GetKeyDigest() const;

  // Returns the `min_try_time_ms` of Derive, lowered by less than 1% of its distance from the
  // timestamp, or to 0 if that distance exceeds 8 years.
  std::optional<uint64_t> GetMinTryTimeMs() const;

  friend bool operator==(const OperationId& a, const OperationId& b) { return a.bytes == b.bytes; }
  friend bool operator!=(const OperationId& a, const OperationId& b) { return a.bytes != b.bytes; }
  friend bool operator<(const OperationId& a, const OperationId& b) { return a.bytes < b.bytes; }

  std::array<uint8_t, 16> bytes{};
};

}  // namespace deed
