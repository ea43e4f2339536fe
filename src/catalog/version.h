// The text form of versions, which is opaque to callers.
#pragma once

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "format/records.pb.h"

namespace deed {

inline std::string FormatVersion(const pb::Version& version) {
  return version.term_nonce() == 0
             ? fmt::format("{}-{}", version.term(), version.index())
             : fmt::format("{}-{}-{:08x}", version.term(), version.index(), version.term_nonce());
}

// `message` is a pb::Part or a pb::Receipt::BoundName.
inline uint64_t GetSequence(const auto& message) {
  return message.sequence() == 0 ? message.version().index() : message.sequence();
}

// S153: gives `part` the version that it has after a transfer. It keeps its sequence.
inline void ShiftVersionIndex(uint64_t index_offset, pb::Part& part) {
  if (index_offset > 0) {
    part.set_sequence(GetSequence(part));
    part.mutable_version()->set_index(part.version().index() + index_offset);
  }
}

inline std::optional<uint64_t> ParseVersionIndex(std::string_view text) {
  const size_t separator = text.find('-');
  const std::string_view suffix = text.substr(separator + 1);
  uint64_t index = 0;
  if (separator == std::string_view::npos ||
      !absl::SimpleAtoi(ToAbslView(suffix.substr(0, suffix.find('-'))), &index)) {
    return std::nullopt;
  }
  return index;
}

}  // namespace deed
