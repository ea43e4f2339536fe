#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>

#include "flow/flow_tuning.h"
#include "peer/fair_queue.h"
#include "runtime/cpu_load.h"
#include "runtime/task_scope.h"

namespace deed {

// Gives running requests precedence over new ones. Only a few requests start in each round, which
// is one iteration of the event loop, so an overload builds up here, where it costs no CPU time,
// and not among the steps of the log and of the pings.
class RequestScheduler {
 public:
  // The requests of one stage, which has its own share of each round.
  class Lane {
   public:
    using Predicate = std::function<bool(const FlowKey&)>;

    // After `is_blocked` has become false for a namespace, call ResumeFlows.
    Lane(RequestScheduler& scheduler, size_t requests_per_round, Predicate is_blocked);

    // Returns true if a request may start without queueing, and counts it.
    bool TryStart(const FlowKey& key);
    // Returns false if the request has not had its turn by `deadline`.
    Task<bool> WaitForTurn(FlowKey key, size_t size_bytes, TimePoint deadline);
    void ResumeFlows(const std::string& namespace_name);

    const FairQueue& queue() const { return queue_; }

   private:
    friend class RequestScheduler;

    // Returns the longest delay among the flows that it served.
    Duration StartRound(TimePoint now);

    RequestScheduler& scheduler_;
    const size_t requests_per_round_;
    const Predicate is_blocked_;
    FairQueue queue_;
    size_t started_count_ = 0;  // In this round.
    uint64_t idle_count_ = 0;   // Of the runtime, at the start of this round.
  };

  RequestScheduler(Runtime& runtime, const FlowTuning& tuning, CpuLoad& load,
                   Lane::Predicate is_client_flow_blocked);

  // The requests of this node's clients, before their bodies are read.
  Lane& clients() { return clients_; }
  // The requests that this node executes as a leader.
  Lane& leader() { return leader_; }

 private:
  bool HasReadyFlow() const;
  Task<> RunRounds();

  Runtime& runtime_;
  const FlowTuning& tuning_;
  CpuLoad& load_;
  Lane clients_;
  Lane leader_;
  Condition flow_ready_;
  TaskScope tasks_{runtime_};
};

}  // namespace deed
