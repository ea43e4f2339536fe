#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "bench/random.h"
#include "bench/shard.h"
#include "bench/workload.h"

namespace deed::bench {

enum class NodeIndex : size_t {};
enum class TableIndex : size_t {};

inline constexpr TableIndex kSharedTable{0};

// A table and one of the nodes that write it.
struct Target {
  TableIndex table;
  NodeIndex node;
};

// The tables of a run, their writers and their shares of the load.
class Topology {
 public:
  Topology(const Workload& workload, size_t node_count, std::string namespace_prefix,
           uint64_t seed);

  // Maps a uniform `position` in [0, 1) to a target, by its share. Targets are ordered by node, so
  // a thread that draws from a subrange connects to few nodes.
  Target GetTarget(double position) const;

  // Removes the targets at other nodes than those of `shard`. Call it at most once.
  void RestrictTargets(const Shard& shard);

  // Returns the targets' fraction of the whole cluster's load.
  double GetLoadShare() const {
    return cumulative_shares_.back() / static_cast<double>(node_count_);
  }

  // Returns the tables that `workload` can write, starting from the targets.
  std::vector<TableIndex> GetWrittenTables(const Workload& workload) const;

  // Returns a table that is not the shared one, and one of its writers.
  Target DrawPrivateTarget(Random& random) const;

  NodeIndex GetFirstWriter(TableIndex table) const;

  // Returns a writer of the table, other than `target.node` if there is one. For a table with one
  // writer it returns any other node.
  NodeIndex DrawOtherWriter(Target target, Random& random) const;

  // Returns `node` only if the cluster has no other.
  NodeIndex DrawOtherNode(NodeIndex node, Random& random) const;

  std::string GetNamespace(TableIndex table) const;
  size_t GetTableCount() const { return writers_.size(); }

 private:
  size_t node_count_;
  std::string namespace_prefix_;
  std::vector<std::vector<NodeIndex>> writers_;  // By table; empty for the shared one.
  std::vector<Target> targets_;
  std::vector<double> cumulative_shares_;  // By target.
};

}  // namespace deed::bench
