// A store, a peer network and any number of nodes, on virtual time.
//
//   sim::Cluster cluster({.latency = kS3Latency, .seed = 1});
//   sim::SimNode& first = cluster.StartNode("first");
//   sim::SimNode& second = cluster.StartNode("second");
//   const Result<Outcome> outcome = first.Run(first.Publish({"table", "part", {}}, {{"a", "1"}}));
//   cluster.CrashNode(first);
//   const Result<sim::FileMap> files = second.Run(second.Fetch({"table", "part"}));
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <string>

#include "sim/cluster/sim_node.h"

namespace deed::sim {

class Cluster {
 public:
  // `store_options.seed` seeds the whole cluster.
  explicit Cluster(const StoreModelOptions& store_options = {.latency = kS3Latency});

  Scheduler& scheduler() { return scheduler_; }
  ModelServer& server() { return server_; }
  ZonalBuckets& zonal_buckets() { return zonal_buckets_; }
  Network& network() { return network_; }
  std::list<SimNode>& nodes() { return nodes_; }
  // A runtime that belongs to no node.
  SimRuntime& runtime() { return runtime_; }
  // The settings of the nodes that StartNode starts from now on.
  NodeConfig& default_config() { return default_config_; }

  // Adds a process that has not started.
  SimNode& AddNode(NodeConfig config);

  // Runs the simulation until a new node has started, and aborts if it fails to. To restart a node,
  // pass its server id again.
  SimNode& StartNode(const std::string& server_id, NodeMode mode = NodeMode::kServer);

  // Runs the simulation until the pool has zonal logs. Running servers follow later.
  void EnableZonalLogs();

  // Destroys `node`. A Task of any other runtime may call this.
  void CrashNode(SimNode& node);

  // Runs the simulation until `node` has closed, and destroys it.
  void CloseNode(SimNode& node);

  // Returns the sums over all processes, including those that have ended.
  std::map<std::string, uint64_t> GetCounters();

 private:
  Scheduler scheduler_;
  SimRuntime runtime_{scheduler_};
  ModelServer server_;
  ZonalBuckets zonal_buckets_;
  Network network_{scheduler_};
  NodeConfig default_config_;
  std::map<std::string, uint64_t> ended_node_counters_;
  std::list<SimNode> nodes_;
};

}  // namespace deed::sim
