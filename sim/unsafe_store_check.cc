#include "sim/unsafe_store_check.h"

#include <algorithm>

#include "runtime/combinators.h"

namespace deed::sim {

void CheckUnsafeStoreIsRefused(Context& context, const std::list<Host>& hosts) {
  constexpr Duration kTimeout = 20min;
  Cluster& cluster = context.cluster;
  context.reporter.Trace("the store ignores conditions");
  // No rule holds on such a store, and an oracle that saw only some buckets would have a false
  // model.
  cluster.server().SetObserver(nullptr);
  for (size_t index = 0; index < kZonalBucketCount; ++index) {
    cluster.zonal_buckets().server(index).SetObserver(nullptr);
  }
  cluster.server().SetDefects({.ignores_conditions = true});

  NodeConfig config = context.settings.nodes.front();
  config.address = "late:1";
  config.options.server_id = "late";
  config.options.mode = context.random.DrawOneOf({NodeMode::kServer, NodeMode::kTransient});
  SimNode& node = cluster.AddNode(std::move(config));
  const Future<Status> start = SpawnFuture(node.tasks(), node.Start());
  cluster.scheduler().RunUntil([&] { return start.IsReady(); }, kTimeout);
  context.reporter.Check(start.IsReady() && start.Get().code() == StatusCode::kMisconfigured,
                         "S28: a node does not refuse a store that ignores conditions");
  cluster.CrashNode(node);

  const auto has_stopped_writing = [](const Host& host) {
    return host.node()->config().options.mode == NodeMode::kReadOnly ||
           !host.node()->pool().guard->status().ok();
  };
  context.reporter.Check(
      cluster.scheduler().RunUntil([&] { return std::ranges::all_of(hosts, has_stopped_writing); },
                                   kTimeout),
      "S28: a running node keeps using a store that ignores conditions");
}

}  // namespace deed::sim
