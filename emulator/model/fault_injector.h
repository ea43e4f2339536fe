#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <shared_mutex>
#include <string>
#include <vector>

#include "emulator/model/fault_settings.h"
#include "emulator/model/store_request.h"

namespace deed {

struct FaultDecision {
  std::optional<Fault> fault;
  uint64_t fault_seed = 0;  // Selects the details of the fault, such as the corrupt byte.
  double latency_multiplier = 1;
  uint64_t client_bytes_per_second = 0;  // Of the last matching rule that sets it.
  Duration late_apply_delay{};
  std::vector<std::string> undeleted_keys;  // For kDeleteKeyError.
};

// Decides the fault of each request. Decisions depend only on the seeds and on the order and the
// arrival times of the requests. Thread-safe.
class FaultInjector {
 public:
  explicit FaultInjector(uint64_t seed);
  ~FaultInjector();

  // Replaces all rules. The first rule that injects a fault decides; multipliers multiply.
  void SetRules(const std::vector<FaultSettings>& rules);

  FaultDecision Decide(const StoreRequest& request);

 private:
  class Rule;

  std::shared_mutex mutex_;
  std::atomic<bool> has_rules_ = false;  // Lets requests skip the lock when there is no rule.
  uint64_t next_seed_;
  std::vector<std::unique_ptr<Rule>> rules_;
};

}  // namespace deed
