#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "copy/node_client.h"
#include "service/node_service.h"
#include "sim/cluster/sim_node.h"

namespace deed::sim {

// What a process needs to join one pool.
struct PoolEnvironment {
  ModelServer& server;
  ZonalBuckets& zonal_buckets;
  Network& network;
  const NodeConfig& config;
};

// A process like that of a `deed` command: a protocol on its own runtime, and a transient node in
// each pool that it uses.
class CommandProcess {
 public:
  // It receives a client for each pool.
  using Command = std::function<Task<Status>(const std::vector<NodeClient>&)>;

  // Opens the nodes, runs `command`, and closes them.
  CommandProcess(Scheduler& scheduler, std::string server_id,
                 const std::vector<const PoolEnvironment*>& pools, Command command);
  CommandProcess(const CommandProcess&) = delete;
  CommandProcess& operator=(const CommandProcess&) = delete;
  // A kill, unless it has exited.
  ~CommandProcess();

  // Without `pauses_nodes`, they keep serving other processes.
  void Pause(bool pauses_nodes);
  void Resume();

  // Those of the protocol, without those of the nodes.
  std::map<std::string, uint64_t> GetCounters() const { return runtime_.counters().GetAll(); }

  const std::string& server_id() const { return server_id_; }
  bool is_paused() const { return runtime_.is_paused(); }
  bool has_exited() const { return has_exited_; }
  // Requires has_exited().
  const Status& exit_status() const { return exit_status_; }

 private:
  struct EmbeddedNode {
    EmbeddedNode(Scheduler& scheduler, const PoolEnvironment& pool, NodeConfig config,
                 Runtime& caller);

    Task<Status> Open();
    Task<Status> Close();

    SimNode node;
    const std::shared_ptr<RuntimeHandle> handle = std::make_shared<RuntimeHandle>();
    const RuntimeLink link;
    ExtentReader reader{node.pool()};
    std::unique_ptr<NodeService> service;
  };

  Task<Status> OpenNodesAndRun();
  Task<> RunUntilExit();

  const std::string server_id_;
  const Command command_;
  SimRuntime runtime_;
  std::deque<EmbeddedNode> nodes_;
  bool has_exited_ = false;
  Status exit_status_;
  TaskScope tasks_{runtime_};
};

}  // namespace deed::sim
