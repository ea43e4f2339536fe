// The raw observations of a run. Times are in seconds from the end of the warm-up.
#pragma once

#include <chrono>
#include <cstdint>
#include <limits>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "format/shards.pb.h"
#include "runtime/runtime.h"

namespace deed::sim::load {

inline constexpr double kInfinity = std::numeric_limits<double>::infinity();
inline constexpr int kWindowS = 5;

using Metrics = std::map<std::string, double>;

// A kMerge includes the publish of its output under `tmp_`, and its kMergeTransaction does not.
enum class CallKind : uint8_t {
  kPublish,
  kMerge,
  kResolve,
  kRead,
  kMergeTransaction,
  kRename,
  kChange,
  kListing
};

struct Sample {
  double start_s = 0;
  double latency_s = 0;  // Includes the retries. Infinite for a call that failed or was shed.
  uint32_t caller = 0;
  CallKind kind{};
  bool is_shared_table = false;
  bool is_affected_shard = false;  // That of the part's name.
};

// The first success in a table, of the calls that started at or after `start_s`.
struct Probe {
  double start_s = 0;
  double end_s = kInfinity;
};
using ProbeMap = std::map<std::string, Probe>;

struct Measurements {
  double ToSeconds(TimePoint time) const {
    return std::chrono::duration<double>(time - origin).count();
  }

  TimePoint origin;
  std::vector<Sample> samples;
  std::vector<double> arrival_times_s;  // Of new parts; ascending.
  std::vector<double> commit_times_s;   // Of new parts; ascending.
  std::vector<double> merge_times_s;    // One for each source of a merge; ascending.
  std::set<size_t> affected_nodes;
  // The shards of the shared table, and those that the affected nodes led, at the fault.
  pb::ShardMap shared_map;
  std::set<uint32_t> affected_shards;
  ProbeMap commit_probes;
  ProbeMap resolve_probes;
  // Cumulative counts at each second of the load.
  std::map<int, Metrics> totals;
  // Values that are reported as they are.
  Metrics values;
};

}  // namespace deed::sim::load
