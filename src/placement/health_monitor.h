#pragma once

#include <string>
#include <vector>

#include "leader/own_log.h"
#include "placement/bandwidth_history.h"
#include "placement/congestion_detector.h"
#include "placement/gossip.h"
#include "placement/placement_policy.h"
#include "placement/store_check.h"
#include "placement/traffic_meter.h"
#include "runtime/coalescer.h"

namespace deed {

// Decides whether this server is degraded: slow in its thread, network or path to the store, while
// most of its peers are not. Its real work raises the suspicion, and a comparison with a few peers
// at the same instant confirms it. See journal/slow-nodes.md.
class HealthMonitor {
 public:
  struct Dependencies {
    PoolAccess& pool;
    PlacementPolicy& policy;
    const MemberTable& members;
    const TrafficMeter& traffic;
    Gossip& gossip;
    OwnLog& own_log;
    PeerClient& peers;
    StoreCheck& store_check;
  };

  explicit HealthMonitor(const Dependencies& dependencies) : dependencies_(dependencies) {}

  Task<> Run();

  // Returns when the node becomes degraded or congested, or at `deadline`.
  Task<> WaitForChange(TimePoint deadline) { co_await changed_.Wait(deadline); }

  // Returns true if this node's log or much of the fleet has a backlog, or the store limits writes.
  // A move then takes seconds, and the loads and writers of shards are not the usual ones.
  bool WouldMovesAddLoad() const;
  bool AreWritesThrottled() const;

  // Returns kSpare only if nearly all servers have spare bandwidth, since the writers of a merged
  // log forward all of their payloads.
  Bandwidth GetBandwidth() const;
  bool is_congested() const { return congestion_.is_congested(); }
  // Returns true if the thread is congested, or the log or a takeover has lately been late.
  bool HasBacklog() const;
  bool is_store_path_slow() const { return is_store_path_slow_; }
  // The load that this node should lead. Congestion lowers it for some minutes.
  double capacity() const { return capacity_; }

 private:
  void UpdateCapacity(bool was_congested);
  Task<> CheckSuspicion();
  Task<bool> IsStorePathSlow();
  Task<> CheckNetwork();
  bool IsThreadSlowUnderLoad();
  Task<bool> IsThreadAnOutlier();
  Task<bool> IsNetworkAnOutlier();
  Task<bool> IsStorePathAnOutlier();
  bool AreMostPeersHealthy() const;
  std::vector<std::string> DrawWitnesses();
  Duration GetStoreDelay() const;
  void Degrade(std::string reason);

  const Dependencies dependencies_;
  Runtime& runtime_ = dependencies_.pool.runtime;
  const PlacementTuning& tuning_ = dependencies_.policy.tuning();
  CongestionDetector congestion_{tuning_.max_thread_lag};
  double capacity_ = tuning_.capacity;
  BandwidthHistory bandwidth_{tuning_};
  TimePoint overload_time_ = kNoDeadline;       // When the current congestion lowers the capacity.
  TimePoint network_check_time_ = kNoDeadline;  // Set during a long queue.
  bool is_network_slow_ = false;
  bool is_store_path_slow_ = false;
  Duration degraded_duration_{};
  TimePoint recovery_time_;  // Of the current or last degradation.
  Duration check_delay_{};
  Condition changed_;
  TaskScope checks_{runtime_};
  TaskScope network_checks_{runtime_};
};

}  // namespace deed
