#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <string>
#include <vector>

#include "deed/view.h"
#include "node/node_core.h"

namespace deed {

struct PoolViewsRequest {
  std::string prefix = {};  // Of the namespaces.
  // If set, it returns true for a namespace that needs no view.
  std::function<bool(const std::string&)> is_excluded = nullptr;
  std::chrono::milliseconds lease = kDefaultViewLease;
  size_t concurrency = 256;                             // The most namespaces at a time.
  std::chrono::milliseconds timeout = kDefaultTimeout;  // For each step in each namespace.
  std::vector<std::string> further_prefixes = {};       // They select namespaces like `prefix`.
};

// Opens a view of each selected namespace, sorted by name. The views have different instants, but
// contain each transaction in all of its selected namespaces or in none (S85). After an error, it
// tries to release them.
Task<Result<std::vector<View>>> OpenPoolViews(NodeCore& node, PoolViewsRequest request);

}  // namespace deed
