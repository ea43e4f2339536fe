// Divides the memory limit of a node among its budgets. See journal/memory-budget.md.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "deed/node.h"

namespace deed {

struct NodeTuning;

// The limits that the user has set. The others follow from them.
struct MemorySettings {
  // A limit of `options` counts as set unless it has its default value.
  static MemorySettings FromOptions(const NodeOptions& options);

  std::optional<uint64_t> memory_limit_bytes = {};
  std::optional<uint64_t> buffer_limit_bytes = {};
  std::optional<uint64_t> cache_limit_bytes = {};
  std::optional<uint64_t> catalog_limit_bytes = {};
  uint64_t cache_directory_limit_bytes = 0;  // Zero without a disk cache.
};

struct MemoryPlan {
  // Returns the size of a budget for transfers that has `default_size` at the default limit. A
  // greater limit does not raise it, since that size already fills the node's link.
  uint64_t ScaleDown(uint64_t default_size) const {
    return static_cast<uint64_t>(std::min(scale, 1.0) * static_cast<double>(default_size));
  }
  void ApplyToTuning(NodeTuning& tuning) const;

  uint64_t memory_limit_bytes = 0;
  uint64_t buffer_limit_bytes = 0;
  uint64_t cache_limit_bytes = 0;
  uint64_t catalog_limit_bytes = 0;
  uint64_t max_overdraft_bytes = UINT64_MAX;  // See MemoryBudget.
  double scale = 1;                           // Of the budgets, relative to the default limit.
};

// `available_bytes` is the node's share of its cgroup's limit, if that has one. Fails with
// kInvalidArgument if the set memory limit is too low, by itself or for the other set limits.
Result<MemoryPlan> PlanMemory(const MemorySettings& settings,
                              std::optional<uint64_t> available_bytes);

// Gets the pool's receipt retention before the node upgrades or joins the pool. An error fails the
// opening.
using RetentionCheck = std::function<Status(std::chrono::milliseconds)>;

// Like Node::Open, but ignores the memory limits of `options`. `check` may be null.
Result<std::unique_ptr<Node>> OpenNodeWithPlan(NodeOptions options, const MemoryPlan& plan,
                                               const RetentionCheck& check);

// Like Node::Open, but a transient node checks the store only before its first write.
Result<std::unique_ptr<Node>> OpenNodeForReads(const NodeOptions& options);

}  // namespace deed
