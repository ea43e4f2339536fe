#include "bench/worker.h"

#include <utility>

#include "bench/verifier.h"

namespace deed::bench {

Worker::Worker(const RunPlan& plan, size_t thread_index)
    : plan_(plan), thread_index_(thread_index) {
  loop_.RunBlocking([this]() -> Task<> {
    client_ =
        std::make_unique<Client>(loop_,
                                 *NodePool::Create(loop_, plan_.nodes, plan_.generator.thread_count,
                                                   plan_.client.shard.node_count),
                                 plan_.client);
    generator_ =
        std::make_unique<Generator>(*client_, plan_.topology, plan_.generator, thread_index_);
    co_return;
  });
}

Worker::~Worker() {
  loop_.RunBlocking([this]() -> Task<> {
    phases_.CancelAll();
    generator_.reset();
    client_.reset();
    co_return;
  });
}

std::future<void> Worker::StartLoad() { return StartPhase(generator_->Run()); }

std::future<void> Worker::StartVerification() {
  const size_t thread_count = plan_.generator.thread_count;
  std::vector<std::string> namespaces = generator_->GetSnapshotNamespaces();
  const std::vector<TableIndex> tables = plan_.topology.GetWrittenTables(plan_.generator.workload);
  for (size_t index = thread_index_; index < tables.size(); index += thread_count) {
    namespaces.push_back(plan_.topology.GetNamespace(tables[index]));
  }
  const size_t max_read_count =
      (plan_.max_verified_part_count / thread_count) +
      (thread_index_ < plan_.max_verified_part_count % thread_count ? 1 : 0);
  return StartPhase(VerifyNamespaces(*client_, plan_.nodes.urls.size(), std::move(namespaces),
                                     max_read_count, plan_.verify_timeout));
}

std::future<void> Worker::StartPhase(Task<> phase) {
  std::promise<void> promise;
  std::future<void> future = promise.get_future();
  loop_.Post([this, task = RunPhase(std::move(phase), std::move(promise))]() mutable {
    phases_.Spawn(std::move(task));
  });
  return future;
}

Task<> Worker::RunPhase(Task<> phase, std::promise<void> promise) {
  co_await phase;
  client_->FlushEvents();
  promise.set_value();
}

}  // namespace deed::bench
