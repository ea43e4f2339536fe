#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "sim/load/fleet.h"
#include "sim/load/ledger.h"
#include "sim/load/measurements.h"

namespace deed::sim::load {

struct Operation {
  size_t caller = 0;  // The index of the node that it tries first.
  std::vector<Mutation> mutations;
  size_t payload_bytes = 0;
  bool is_race = false;
};

// The callers of all nodes. They retry and fail over like those of `deed bench`.
class Client {
 public:
  Client(const Parameters& parameters, Fleet& fleet, Measurements& measurements);

  // No try starts after `deadline`.
  void SetRetryDeadline(TimePoint deadline) { retry_deadline_ = deadline; }

  // `observer` receives each final outcome.
  void SetOutcomeObserver(std::function<void(const Outcome&)> observer) {
    outcome_observer_ = std::move(observer);
  }

  // Repeats the operation with one id until it is committed or refused.
  Task<Outcome> Commit(Operation operation);
  Task<Result<Part>> Resolve(size_t caller, std::string table, std::string name);
  // Reads all files, whose checksums the node verifies.
  Task<Status> Read(size_t caller, Part part);
  // Reads all pages.
  Task<Status> List(size_t caller, std::string table);

  // Lists every table, and resolves and reads a sample of its parts.
  Task<> VerifyTables();

  Ledger& ledger() { return ledger_; }

 private:
  size_t SelectNode(size_t caller, size_t failover_count);
  template <typename Handler>
  std::invoke_result_t<Handler, SimNode&, Timeout> SendRequest(size_t node, CallHead head,
                                                               Handler handler);
  template <typename Handler>
  std::invoke_result_t<Handler, SimNode&, Timeout> SendRead(size_t caller, std::string table,
                                                            size_t body_bytes, Handler handler);
  Task<> ProbeUntilHealthy(size_t node);
  void RecordSuccess(ProbeMap& probes, const std::string& table, TimePoint start_time);
  Task<Status> VerifyTable(SimNode& node, std::string table);

  Fleet& fleet_;
  SimRuntime& runtime_;
  Measurements& measurements_;
  const std::chrono::milliseconds request_timeout_;
  const bool spreads_failover_;
  const double aligned_id_fraction_;
  bench::Random random_;
  double& retry_count_ = measurements_.values["retries"];
  double& unresolved_count_ = measurements_.values["unresolved"];
  double& read_timeout_count_ = measurements_.values["read_timeouts"];
  TimePoint retry_deadline_ = kNoDeadline;
  Ledger ledger_;
  std::function<void(const Outcome&)> outcome_observer_;
  std::vector<bool> is_node_down_;
  TaskScope health_probes_{runtime_};
};

}  // namespace deed::sim::load
