#include "sim/backup/command_process.h"

#include <tuple>
#include <utility>

namespace deed::sim {
namespace {

constexpr Duration kCloseTimeout = 5s;

}  // namespace

CommandProcess::EmbeddedNode::EmbeddedNode(Scheduler& scheduler, const PoolEnvironment& pool,
                                           NodeConfig config, Runtime& caller)
    : node(scheduler, pool.server, pool.zonal_buckets, pool.network, std::move(config)),
      link({caller, std::make_shared<RuntimeHandle>()}, {node.runtime(), handle}) {}

Task<Status> CommandProcess::EmbeddedNode::Open() {
  DEED_CO_RETURN_IF_ERROR(co_await node.Start());
  const NodeConfig& config = node.config();
  service = std::make_unique<NodeService>(
      node.pool(), node.core(), reader, handle,
      ServiceOptions{config.options.mode, config.options.buffer_limit_bytes, config.encoder});
  co_return Status();
}

Task<Status> CommandProcess::EmbeddedNode::Close() {
  if (service != nullptr) {
    service->CloseWriters();
    co_await node.core().HandOverNamespaces(node.runtime().GetTime() + kCloseTimeout);
    co_await node.core().Close(node.runtime().GetTime() + kCloseTimeout);
  }
  co_return Status();
}

CommandProcess::CommandProcess(Scheduler& scheduler, std::string server_id,
                               const std::vector<const PoolEnvironment*>& pools, Command command)
    : server_id_(std::move(server_id)), command_(std::move(command)), runtime_(scheduler) {
  for (const PoolEnvironment* pool : pools) {
    NodeConfig config = pool->config;
    config.address = config.options.server_id = server_id_;
    config.options.mode = NodeMode::kTransient;
    nodes_.emplace_back(scheduler, *pool, std::move(config), runtime_);
  }
  tasks_.Spawn(RunUntilExit());
}

CommandProcess::~CommandProcess() {
  tasks_.CancelAll();
  runtime_.CancelOffloadedWork();
  for (EmbeddedNode& embedded : nodes_) {
    embedded.node.runtime().CancelOffloadedWork();
  }
}

void CommandProcess::Pause(bool pauses_nodes) {
  runtime_.Pause();
  for (EmbeddedNode& embedded : nodes_) {
    if (pauses_nodes) {
      embedded.node.runtime().Pause();
    }
  }
}

void CommandProcess::Resume() {
  runtime_.Resume();
  for (EmbeddedNode& embedded : nodes_) {
    embedded.node.runtime().Resume();
  }
}

Task<Status> CommandProcess::OpenNodesAndRun() {
  std::vector<NodeClient> clients;
  for (EmbeddedNode& embedded : nodes_) {
    DEED_CO_RETURN_IF_ERROR(co_await embedded.link.Run([&embedded] { return embedded.Open(); }));
    clients.emplace_back(embedded.link, *embedded.service, embedded.node.core(), kDefaultTimeout);
  }
  co_return co_await command_(clients);
}

Task<> CommandProcess::RunUntilExit() {
  exit_status_ = co_await OpenNodesAndRun();
  for (EmbeddedNode& embedded : nodes_) {
    std::ignore = co_await embedded.link.Run([&embedded] { return embedded.Close(); });
  }
  has_exited_ = true;
}

}  // namespace deed::sim
