#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "catalog/shard_map.h"

namespace deed {

// The newest known maps of the namespaces that have been split. A map is a hint: each shard checks
// requests against its own. No map is evicted, because a call keeps the number of a generation
// while it is suspended, and then looks that generation up.
class ShardMapCache {
 public:
  // The reference is valid until the next Update.
  const pb::ShardMap& Get(std::string_view namespace_name) const {
    const auto entry = maps_.find(namespace_name);
    return entry == maps_.end() ? pb::ShardMap::default_instance() : entry->second;
  }

  bool HasSeveralShards(std::string_view namespace_name) const {
    const pb::ShardMap& map = Get(namespace_name);
    return GetShardNumbers(map, GetCurrentGeneration(map)).size() > 1;
  }

  void Update(std::string_view namespace_name, const pb::ShardMap& map) {
    if (GetCurrentGeneration(map) > GetCurrentGeneration(Get(namespace_name))) {
      maps_[std::string(namespace_name)] = map;
    }
  }

 private:
  std::map<std::string, pb::ShardMap, std::less<>> maps_;
};

}  // namespace deed
