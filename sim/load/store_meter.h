#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "bench/prices.h"
#include "emulator/model/store_model.h"
#include "format/ids.h"
#include "sim/cluster/intercepted_store.h"
#include "sim/load/measurements.h"

namespace deed::sim::load {

inline constexpr auto kKeyClassNames = std::to_array<std::string_view>(
    {"segment", "head", "checkpoint", "binding", "member", "pack", "collector", "other"});

// Counts the requests that the nodes send to the store.
class StoreMeter {
 public:
  void RecordEvent(size_t node, const StoreEvent& event, TimePoint now);

  // Counts each log once whose fence or seal the store applies, even if the reply is lost.
  void RecordChange(const AppliedChange& change);

  // Adds the cumulative counts. Those of requests are named "METHOD.KEY_CLASS".
  void AddTotals(Metrics& totals) const;

  // Forgets the peak rates of the warm-up, and which logs it has counted as sealed.
  void ResetPeaks() {
    peaks_ = {};
    sealed_logs_.clear();
  }

  size_t CountLogsWrittenSince(TimePoint time) const;

  // Each is the greatest count of one second.
  struct Peaks {
    std::string hottest_key;
    int hottest_key_request_count = 0;
    int binding_read_count = 0;  // Of one binding by one node.
  };
  const Peaks& peaks() const { return peaks_; }
  size_t last_collector_node() const { return last_collector_node_; }

 private:
  void RecordZonalEvent(const StoreEvent& event, TimePoint now);
  void UpdatePeaks(size_t node, const StoreEvent& event, bool is_binding_read, TimePoint now);

  std::array<std::array<double, kKeyClassNames.size()>, kStoreMethodNames.size()> request_counts_{};
  double write_count_ = 0;  // Each key of a DELETE counts.
  double read_count_ = 0;
  double throttled_count_ = 0;
  double uploaded_bytes_ = 0;
  double checkpoint_bytes_ = 0;
  double sealed_log_count_ = 0;
  std::set<LogId> sealed_logs_;
  size_t last_collector_node_ = 0;
  bench::ZonalUsage zonal_;
  absl::flat_hash_map<std::string, TimePoint> segment_write_times_;  // By log directory.

  Peaks peaks_;
  TimePoint second_end_time_;
  absl::flat_hash_map<std::string, int> key_request_counts_;
  absl::flat_hash_map<std::pair<size_t, std::string>, int> binding_read_counts_;
};

}  // namespace deed::sim::load
