// The stored names of shards. Below src/sharding, a shard is a namespace with such a name.
//
// Shard 0, the root, has the name of its namespace. The name of a child appends NUL, which callers
// cannot use, and its number.
#pragma once

#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

namespace deed {

inline constexpr uint32_t kMaxShardCount = 256;

inline std::string GetShardName(std::string_view namespace_name, uint32_t shard_number) {
  std::string name(namespace_name);
  return shard_number == 0 ? name : name + '\0' + std::to_string(shard_number);
}

inline std::string_view GetNamespaceOfShard(std::string_view shard_name) {
  return shard_name.substr(0, shard_name.find('\0'));
}

inline uint32_t GetShardNumber(std::string_view shard_name) {
  uint32_t number = 0;
  if (const size_t offset = shard_name.find('\0'); offset != std::string_view::npos) {
    std::from_chars(shard_name.data() + offset + 1, shard_name.data() + shard_name.size(), number);
  }
  return number;
}

// Returns the name that users see: the namespace, with "#" and the number for a child.
inline std::string FormatShardName(std::string_view shard_name) {
  std::string text(shard_name);
  if (const size_t offset = text.find('\0'); offset != std::string::npos) {
    text[offset] = '#';
  }
  return text;
}

// Returns the `count`-th version index above `index` that a shard may issue. Children issue
// disjoint indexes, so that an index identifies one version of the namespace (S44).
inline uint64_t AdvanceIndex(uint32_t shard_number, uint64_t index, uint64_t count = 1) {
  if (shard_number == 0) {
    return index + count;
  }
  const uint64_t distance = (index + kMaxShardCount - shard_number) % kMaxShardCount;
  return index + count * kMaxShardCount - distance;
}

}  // namespace deed
