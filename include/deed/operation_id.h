#pragma once

#include <array>
#include <cstdint>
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

  std::string ToString() const;
  uint64_t GetTimestampMs() const;

  friend bool operator==(const OperationId& a, const OperationId& b) { return a.bytes == b.bytes; }
  friend bool operator!=(const OperationId& a, const OperationId& b) { return a.bytes != b.bytes; }
  friend bool operator<(const OperationId& a, const OperationId& b) { return a.bytes < b.bytes; }

  std::array<uint8_t, 16> bytes{};
};

}  // namespace deed
