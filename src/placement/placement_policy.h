#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <utility>

#include "deed/member_status.h"
#include "placement/placement_tuning.h"
#include "placement/traffic_meter.h"

namespace deed {

// Whether this node attracts shards or gives them up. It performs no I/O and proves nothing.
class PlacementPolicy {
 public:
  PlacementPolicy(const PlacementTuning& tuning, uint64_t process_id)
      : tuning_(tuning), traffic_(process_id) {}

  void StartLeaving() { is_leaving_ = true; }
  // An empty `reason` means that the node is healthy.
  void SetDegradation(std::string reason) { degradation_ = std::move(reason); }

  // Records that this node's log or its callers have had to wait, as for a takeover.
  void RecordBacklog(TimePoint now) { backlog_end_time_ = now + kBacklogLifetime; }
  bool HasBacklog(TimePoint now) const { return now < backlog_end_time_; }

  // For `deed status` only. Keeps the newest kMaxChangeCount.
  void RecordChange(PlacementChange change) {
    if (changes_.size() == kMaxChangeCount) {
      changes_.pop_front();
    }
    changes_.push_back(std::move(change));
  }
  const std::deque<PlacementChange>& changes() const { return changes_; }

  // A draining node gives up its shards, and adopts one only if no other node does.
  bool is_draining() const { return is_leaving_ || !degradation_.empty(); }
  const std::string& degradation() const { return degradation_; }
  bool is_leaving() const { return is_leaving_; }
  TrafficMeter& traffic() { return traffic_; }
  const PlacementTuning& tuning() const { return tuning_; }

 private:
  static constexpr size_t kMaxChangeCount = 100;
  // A leader with a backlog has a late segment at least this often.
  static constexpr Duration kBacklogLifetime = 5s;

  const PlacementTuning tuning_;
  TrafficMeter traffic_;
  TimePoint backlog_end_time_ = TimePoint::min();
  bool is_leaving_ = false;
  std::string degradation_;
  std::deque<PlacementChange> changes_;
};

}  // namespace deed
