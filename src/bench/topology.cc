#include "bench/topology.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

namespace deed::bench {
namespace {

std::vector<NodeIndex> DrawWriters(const Workload& workload, size_t home_node, size_t node_count,
                                   Random& random) {
  const uint64_t range = workload.max_writers_per_table - workload.min_writers_per_table + 1;
  const size_t count =
      std::min(node_count, workload.min_writers_per_table + random.DrawBelow(range));
  std::vector<NodeIndex> writers = {NodeIndex{home_node}};
  while (writers.size() < count) {
    const NodeIndex node{random.DrawBelow(node_count)};
    if (std::ranges::find(writers, node) == writers.end()) {
      writers.push_back(node);
    }
  }
  return writers;
}

}  // namespace

Topology::Topology(const Workload& workload, size_t node_count, std::string namespace_prefix,
                   uint64_t seed)
    : node_count_(node_count), namespace_prefix_(std::move(namespace_prefix)), writers_(1) {
  std::vector<double> popularities;
  double popularity_sum = 0;
  for (uint64_t rank = 1; rank <= workload.tables_per_node; ++rank) {
    popularity_sum += popularities.emplace_back(std::pow(rank, -workload.table_zipf_exponent));
  }
  Random random(seed);
  std::vector<std::vector<std::pair<TableIndex, double>>> shares_by_node(
      node_count, {{kSharedTable, workload.shared_table_fraction}});
  for (size_t home_node = 0; home_node < node_count; ++home_node) {
    for (const double popularity : popularities) {
      const TableIndex table{writers_.size()};
      const auto& writers =
          writers_.emplace_back(DrawWriters(workload, home_node, node_count, random));
      const double share = (1 - workload.shared_table_fraction) * popularity / popularity_sum;
      for (const NodeIndex node : writers) {
        shares_by_node[std::to_underlying(node)].emplace_back(
            table, share / static_cast<double>(writers.size()));
      }
    }
  }
  double share_sum = 0;
  for (size_t node = 0; node < node_count; ++node) {
    for (const auto& [table, share] : shares_by_node[node]) {
      targets_.push_back({table, NodeIndex{node}});
      cumulative_shares_.push_back(share_sum += share);
    }
  }
}

Target Topology::GetTarget(double position) const {
  const size_t index =
      std::ranges::upper_bound(cumulative_shares_, position * cumulative_shares_.back()) -
      cumulative_shares_.begin();
  return targets_[std::min(index, targets_.size() - 1)];
}

void Topology::RestrictTargets(const Shard& shard) {
  const auto find_start = [&](size_t node) {
    return std::ranges::lower_bound(targets_, NodeIndex{node}, {}, &Target::node) -
           targets_.begin();
  };
  const ptrdiff_t start = find_start(shard.first_node);
  const ptrdiff_t end = find_start(shard.first_node + shard.node_count);
  const double preceding_share = start == 0 ? 0 : cumulative_shares_[start - 1];
  targets_ = std::vector(targets_.begin() + start, targets_.begin() + end);
  cumulative_shares_ =
      std::vector(cumulative_shares_.begin() + start, cumulative_shares_.begin() + end);
  for (double& share : cumulative_shares_) {
    share -= preceding_share;
  }
}

std::vector<TableIndex> Topology::GetWrittenTables(const Workload& workload) const {
  std::set<TableIndex> tables;
  if (workload.clone_fraction > 0 || workload.derive_fraction > 0 || workload.move_fraction > 0) {
    for (size_t table = 0; table < writers_.size(); ++table) {
      tables.insert(TableIndex{table});
    }
  }
  for (const Target& target : targets_) {
    tables.insert(target.table);
  }
  return {tables.begin(), tables.end()};
}

Target Topology::DrawPrivateTarget(Random& random) const {
  const size_t table = 1 + random.DrawBelow(writers_.size() - 1);
  return {TableIndex{table}, writers_[table][random.DrawBelow(writers_[table].size())]};
}

NodeIndex Topology::GetFirstWriter(TableIndex table) const {
  return table == kSharedTable ? NodeIndex{0} : writers_[std::to_underlying(table)].front();
}

NodeIndex Topology::DrawOtherWriter(Target target, Random& random) const {
  const std::vector<NodeIndex>& writers = writers_[std::to_underlying(target.table)];
  if (writers.size() < 2) {
    return DrawOtherNode(target.node, random);
  }
  const NodeIndex node = writers[random.DrawBelow(writers.size() - 1)];
  return node == target.node ? writers.back() : node;
}

NodeIndex Topology::DrawOtherNode(NodeIndex node, Random& random) const {
  const size_t offset = 1 + random.DrawBelow(std::max<size_t>(node_count_ - 1, 1));
  return NodeIndex{(std::to_underlying(node) + offset) % node_count_};
}

std::string Topology::GetNamespace(TableIndex table) const {
  return namespace_prefix_ +
         (table == kSharedTable ? "shared" : "t" + std::to_string(std::to_underlying(table)));
}

}  // namespace deed::bench
