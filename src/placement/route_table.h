#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "pool/shard_id.h"

namespace deed {

// The peer addresses of the leaders of shards. A route is a hint: the node at its address checks
// for itself that it leads.
class RouteTable {
 public:
  std::optional<std::string> Find(const ShardId& shard) const {
    const auto route = routes_.find(shard);
    return route == routes_.end() ? std::nullopt : std::optional(route->second);
  }

  void Set(const ShardId& shard, std::string address) {
    if (routes_.size() >= kMaxRouteCount) {
      routes_.clear();
    }
    routes_[shard] = std::move(address);
  }

  void Erase(const ShardId& shard) { routes_.erase(shard); }

  // Erases the route if it still is `address`.
  void Invalidate(const ShardId& shard, const std::string& address) {
    if (Find(shard) == address) {
      Erase(shard);
    }
  }

 private:
  static constexpr size_t kMaxRouteCount = 100'000;

  std::map<ShardId, std::string> routes_;
};

}  // namespace deed
