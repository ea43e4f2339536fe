#pragma once

#include <cstdint>
#include <string_view>

#include "pool/shard_id.h"

namespace deed {

// FNV-1a with the finalizer of SplitMix64. Nodes must agree on it, which rules out std::hash.
inline uint64_t HashText(std::string_view text, uint64_t seed = 0) {
  uint64_t hash = 0xcbf29ce484222325 ^ seed;
  for (const char byte : text) {
    hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  }
  hash = (hash ^ (hash >> 30)) * 0xbf58476d1ce4e5b9;
  hash = (hash ^ (hash >> 27)) * 0x94d049bb133111eb;
  return hash ^ (hash >> 31);
}

inline uint64_t HashShard(const ShardId& shard) { return HashText(shard.namespace_name()); }

}  // namespace deed
