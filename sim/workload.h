// A workload calls the nodes of a cluster, and checks their answers against its own model. It
// starts no node and injects no fault, so it runs both in its own scenario and, beside the others,
// in the combined simulation.
#pragma once

#include <functional>
#include <string_view>
#include <utility>
#include <vector>

#include "runtime/combinators.h"
#include "sim/cluster/cluster.h"
#include "sim/random_source.h"
#include "sim/reporter.h"

namespace deed::sim {

// Of the namespaces of all workloads. CatalogOracle has no model of their operations, and omits
// them.
inline constexpr std::string_view kWorkloadPrefix = "w.";

struct WorkloadEnvironment {
  Cluster& cluster;
  Reporter& reporter;
  RandomSource& random;
  // Returns a started node that may write, or null if there is none.
  std::function<SimNode*()> draw_node;
  SimNode& store_reader;  // A read-only node that never ends.
  // If set, any call may fail with a transient error, and any node may end during a call.
  bool has_all_faults = false;
  // A list of namespaces is only as complete as a LIST of the store.
  bool may_omit_namespaces = false;
};

class Workload {
 public:
  explicit Workload(WorkloadEnvironment environment)
      : cluster_(environment.cluster),
        reporter_(environment.reporter),
        random_(environment.random),
        store_reader_(&environment.store_reader),
        has_all_faults_(environment.has_all_faults),
        may_omit_namespaces_(environment.may_omit_namespaces),
        draw_node_(std::move(environment.draw_node)) {}
  virtual ~Workload() = default;

  // Runs the simulation, without faults, until the workload's tables exist.
  virtual void CreateTables() {}
  // Sends the calls that must follow one another. It ends some time after Stop.
  virtual Task<bool> RunSerialCalls() { co_return true; }
  // Starts one call on `node`.
  virtual void StartCall(SimNode& /*node*/) {}
  void Stop() { is_stopping_ = true; }

  // These run the simulation without faults, before and after an idle phase with an erasure.
  virtual void RunFinalCalls() {}
  virtual void CheckFinalState() {}

 protected:
  SimNode* DrawNode() { return draw_node_(); }

  // Requires that a call has succeeded, unless a fault explains its error.
  bool CheckStatus(std::string_view call_name, const Status& status) {
    reporter_.Check(status.ok() || (has_all_faults_ && IsTransient(status.code())),
                    "{} has failed: {}", call_name, status.message());
    return status.ok();
  }

  // Runs `call` on random nodes until `is_final` accepts a result that has arrived within
  // `timeout`. An abandoned try may continue, so each one owns a copy of `call`.
  template <typename T>
  Task<T> CallUntilFinal(std::function<Task<T>(SimNode&)> call,
                         std::function<bool(const T&)> is_final, Duration timeout) {
    while (true) {
      if (SimNode* node = DrawNode()) {
        const Future<T> result = SpawnFuture(node->tasks(), RunCopy(call, *node));
        if (co_await result.Wait(cluster_.runtime().GetTime() + timeout) &&
            is_final(result.Get())) {
          co_return result.Get();
        }
      }
      co_await Sleep(cluster_.runtime(), 50ms);
    }
  }

  // Repeats one operation until it has an outcome, also if its node crashes.
  Task<Outcome> CommitUntilResolved(std::vector<Mutation> mutations) {
    const Transaction transaction{std::move(mutations), store_reader_->core().CreateOperationId(),
                                  5s};
    const auto is_final = [this](const Result<Outcome>& outcome) {
      reporter_.Trace("a try of a serial operation ends: {}",
                      outcome.ok() ? outcome->message : outcome.status().message());
      return IsResolved(outcome);
    };
    co_return *co_await CallUntilFinal<Result<Outcome>>(
        [transaction](SimNode& node) { return node.core().Commit(transaction); }, is_final, 6s);
  }

  static bool IsResolved(const Result<Outcome>& outcome) {
    return outcome.ok() && outcome->kind != OutcomeKind::kUnresolved;
  }

  Cluster& cluster_;
  Reporter& reporter_;
  RandomSource& random_;
  SimNode* const store_reader_;
  const bool has_all_faults_;
  const bool may_omit_namespaces_;
  bool is_stopping_ = false;

 private:
  template <typename T>
  static Task<T> RunCopy(std::function<Task<T>(SimNode&)> call, SimNode& node) {
    co_return co_await call(node);
  }

  std::function<SimNode*()> draw_node_;
};

}  // namespace deed::sim
