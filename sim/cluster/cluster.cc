#include "sim/cluster/cluster.h"

#include <utility>

#include "zonal/zonal_config.h"

namespace deed::sim {
namespace {

void AddCounters(const Runtime& runtime, std::map<std::string, uint64_t>& sums) {
  for (const auto& [name, value] : runtime.counters().GetAll()) {
    sums[name] += value;
  }
}

}  // namespace

Cluster::Cluster(const StoreModelOptions& store_options)
    : scheduler_(store_options.seed),
      server_(runtime_, store_options),
      zonal_buckets_(runtime_, store_options) {}

SimNode& Cluster::AddNode(NodeConfig config) {
  if (config.address.empty()) {
    config.address = config.options.server_id;
  }
  return nodes_.emplace_back(scheduler_, server_, zonal_buckets_, network_, std::move(config));
}

SimNode& Cluster::StartNode(const std::string& server_id, NodeMode mode) {
  NodeConfig config = default_config_;
  config.options.server_id = server_id;
  config.options.mode = mode;
  SimNode& node = AddNode(std::move(config));
  const Status status = node.Run(node.Start());
  if (!status.ok()) {
    AbortOnFailedCheck(AddContext(status, server_id).message().c_str(), __FILE__, __LINE__);
  }
  return node;
}

void Cluster::EnableZonalLogs() {
  ModelStore store(server_, "operator");
  PoolAccess pool{runtime_, store};
  ZonalStore zonal(pool, zonal_buckets_.CreateFactory("operator"));
  DEED_CHECK(runtime_.Run(deed::EnableZonalLogs(pool, ZonalBuckets::GetNames(), kNoDeadline)).ok());
}

void Cluster::CrashNode(SimNode& node) {
  AddCounters(node.runtime(), ended_node_counters_);
  nodes_.remove_if([&](const SimNode& other) { return &other == &node; });
}

void Cluster::CloseNode(SimNode& node) {
  node.Run(node.core().Close(scheduler_.GetTime() + kDefaultTimeout));
  CrashNode(node);
}

std::map<std::string, uint64_t> Cluster::GetCounters() {
  std::map<std::string, uint64_t> sums = ended_node_counters_;
  AddCounters(runtime_, sums);
  for (SimNode& node : nodes_) {
    AddCounters(node.runtime(), sums);
  }
  return sums;
}

}  // namespace deed::sim
