// The request and the response of POST NS/reads, for the node and for its clients.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "deed/part.h"
#include "server/json.h"

namespace deed {

inline constexpr size_t kMaxBatchReadPartCount = 100'000;
inline constexpr size_t kMaxBatchReadRangeCount = 1'000'000;

struct BatchRead {
  struct Entry {
    std::string name;
    std::optional<std::string> version = {};
    std::optional<std::vector<FileRange>> ranges = {};
  };

  const std::vector<FileRange>& GetRanges(size_t part_index) const {
    const Entry& entry = parts[part_index];
    return entry.ranges ? *entry.ranges : default_ranges;
  }

  std::vector<Entry> parts = {};
  std::vector<FileRange> default_ranges = {};
};

Json EncodeBatchRead(const BatchRead& read);
Result<BatchRead> DecodeBatchRead(const Json& body);

// Returns one line of JSON, the index, followed by `contents`, which has every range of `read`.
// Each part of `read` must have its version.
Cord EncodeBatchResponse(const BatchRead& read, std::vector<std::string> contents);

// Removes the index from a response. Returns false unless it matches `read` and the other bytes.
bool RemoveBatchIndex(const BatchRead& read, Cord& response);

}  // namespace deed
