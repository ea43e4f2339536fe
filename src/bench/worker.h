#pragma once

#include <future>
#include <memory>
#include <string>
#include <vector>

#include "bench/generator.h"

namespace deed::bench {

// Everything that the threads of a run share.
struct RunPlan {
  NodeAccess nodes;
  ClientContext client;
  Topology topology;
  GeneratorOptions generator;
  size_t max_verified_part_count = 0;
  Duration verify_timeout{};
};

// One thread of the benchmark. The destructor cancels the phase that is running.
class Worker {
 public:
  // Requires valid node URLs.
  Worker(const RunPlan& plan, size_t thread_index);
  ~Worker();

  std::future<void> StartLoad();

  // Call it after the loads of all workers have ended.
  std::future<void> StartVerification();

  // Call it after the verification has ended.
  const Statistics& GetStatistics() { return client_->GetStatistics(); }

 private:
  std::future<void> StartPhase(Task<> phase);
  Task<> RunPhase(Task<> phase, std::promise<void> promise);

  const RunPlan& plan_;
  const size_t thread_index_;
  EventLoop loop_;
  std::unique_ptr<Client> client_;
  std::unique_ptr<Generator> generator_;
  TaskScope phases_{loop_};
};

}  // namespace deed::bench
