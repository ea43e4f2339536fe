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
  return fmt::format("{}-{}", version.term(), version.index());
}

inline std::optional<uint64_t> ParseVersionIndex(std::string_view text) {
  const size_t separator = text.find('-');
  uint64_t index = 0;
  if (separator == std::string_view::npos ||
      !absl::SimpleAtoi(ToAbslView(text.substr(separator + 1)), &index)) {
    return std::nullopt;
  }
  return index;
}

}  // namespace deed
