#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "deed/status.h"

namespace deed {

// The UUIDv7 that identifies one request across all its retries. Ids sort by timestamp.
struct OperationId {
  // Parses the hyphenated form. Fails with kInvalidArgument unless the UUID has version 7.
  static Result<OperationId> Parse(std::string_view text);

  // Sets the timestamp, version and variant fields of `random_bytes`.
  static OperationId Create(uint64_t timestamp_ms, std::array<uint8_t, 16> random_bytes);

  // For a caller that cannot keep an id between tries. All ids that are derived from one `key`
  // identify the same operation, whatever their timestamps. See Transaction::min_try_time_ms.
  static OperationId Derive(uint64_t timestamp_ms, std::string_view key);

  std::string ToString() const;
  uint64_t GetTimestampMs() const;

  // Returns the digest of the key if this is a derived id.
  std::optional<uint64_t> GetKeyDigest() const;

  friend bool operator==(const OperationId& a, const OperationId& b) { return a.bytes == b.bytes; }
  friend bool operator!=(const OperationId& a, const OperationId& b) { return a.bytes != b.bytes; }
  friend bool operator<(const OperationId& a, const OperationId& b) { return a.bytes < b.bytes; }

  std::array<uint8_t, 16> bytes{};
};

}  // namespace deed
