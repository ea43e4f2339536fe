// JSON text, parsed and printed without exceptions.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "deed/status.h"

namespace deed {

using Json = nlohmann::ordered_json;

inline constexpr size_t kMaxJsonBytes = size_t{16} << 20;
inline constexpr size_t kMaxJsonValueCount = 1'000'000;

// Parses an object from untrusted text. Rejects duplicate keys, and bounds the size, the depth and
// the number of values.
Result<Json> ParseJsonObject(std::string_view text);

// Replaces invalid UTF-8.
std::string FormatCompactJson(const Json& value);

// Returns one line of JSON, with its line feed.
inline std::string FormatJson(const Json& value) { return FormatCompactJson(value) + '\n'; }

// Returns the string at `key`, or an empty one if `object` has none.
std::string GetString(const Json& object, std::string_view key);

}  // namespace deed
