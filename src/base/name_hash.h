#pragma once

#include <cstdint>
#include <string_view>

namespace deed {

// Stored shard maps and the clients that create aligned operation ids depend on this function.
uint32_t HashName(std::string_view name);

// Returns `name` up to and including the first `delimiter`, or all of it if it has none.
inline std::string_view GetShardKey(std::string_view name, std::string_view delimiter) {
  const size_t offset = delimiter.empty() ? std::string_view::npos : name.find(delimiter);
  return offset == std::string_view::npos ? name : name.substr(0, offset + delimiter.size());
}

// Returns the hash that selects the shard of `name`.
inline uint32_t HashShardKey(std::string_view name, std::string_view delimiter) {
  return HashName(GetShardKey(name, delimiter));
}

}  // namespace deed
