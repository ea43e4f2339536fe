// The versioned properties of a namespace.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "deed/part.h"

namespace deed {

struct NamespaceProperties {
  Attributes attributes = {};  // The caller's own, such as a schema. At most kMaxPropertyBytes.
  // If positive, a further limit besides NodeOptions::max_shard_count.
  uint32_t max_shard_count = 0;
  // The shard key of a name is its prefix up to and including the first delimiter, or else the
  // whole name. The names of one key are in one shard. At most kMaxShardKeyDelimiterBytes.
  std::string shard_key_delimiter = {};
  // The undo period of this namespace's drops, if it is longer than the pool's. At most
  // kMaxPeriodMs.
  std::chrono::milliseconds undo_period = {};

  friend bool operator==(const NamespaceProperties& a, const NamespaceProperties& b) {
    return a.attributes == b.attributes && a.max_shard_count == b.max_shard_count &&
           a.shard_key_delimiter == b.shard_key_delimiter && a.undo_period == b.undo_period;
  }
  friend bool operator!=(const NamespaceProperties& a, const NamespaceProperties& b) {
    return !(a == b);
  }
};

struct VersionedProperties {
  std::string version;  // Opaque. It is never reused within a namespace.
  NamespaceProperties properties;
};

}  // namespace deed
