#pragma once

#include <list>
#include <vector>

#include "sim/context.h"
#include "sim/host.h"

namespace deed::sim {

// Injects the faults of the seed's mix at random times. Its destructor ends them, except that
// requests in flight keep theirs.
class FaultDriver {
 public:
  // Faults of `hosts` last until `end_time` at the latest.
  FaultDriver(Context& context, std::list<Host>& hosts, TimePoint end_time);
  FaultDriver(const FaultDriver&) = delete;
  FaultDriver& operator=(const FaultDriver&) = delete;
  ~FaultDriver();

 private:
  Task<> InjectFaults();
  Task<> VaryLateApplyDelay();
  void InjectFault(FaultKind kind, Host& host, Duration duration);
  void DelayStoreRequests(FaultKind kind, Host& host, Duration duration);
  Task<> SealLog(std::optional<LogId> log, Duration view_age);
  Task<> RunDuplicateServer(size_t node_index, Duration duration);
  Task<> PartitionPeers(Duration duration);
  Task<> IsolateNode(std::string address, Duration duration);
  Task<> AddStoreRule(FaultSettings rule, Duration duration);
  FaultSettings DrawOutage(std::string client);
  FaultSettings DrawBurst();
  void ApplyStoreRules();

  Context& context_;
  RandomSource& random_;
  const FaultMix& mix_;
  std::list<Host>& hosts_;
  const TimePoint end_time_;
  std::list<FaultSettings> store_rules_;  // The last is the constant background.
  uint64_t duplicate_count_ = 0;
  TaskScope tasks_;
};

}  // namespace deed::sim
