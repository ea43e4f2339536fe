// The requests of a node's callers, by namespace and by principal. See journal/attribution.md.
#pragma once

#include <cstddef>
#include <string>
#include <unordered_map>
#include <vector>

#include "format/statistics.pb.h"
#include "runtime/request_trace.h"

namespace deed {

const pb::RequestCounts& GetCountsOfKind(const pb::RequestGroup& group, CallKind kind);

// Returns the upper bound of a bucket of pb::RequestCounts::latency_buckets.
double GetLatencyBoundMs(int bucket_index);

// Returns the requests plus the MiB, since about that many bytes take a store request of their own.
double GetRequestWeight(const pb::RequestCounts& counts);
double GetRequestWeight(const pb::RequestGroup& group);

// Holds a limited number of groups. Further names count toward the group with the empty name.
class RequestTable {
 public:
  using Groups = std::unordered_map<std::string, pb::RequestGroup>;

  explicit RequestTable(size_t max_group_count) : max_group_count_(max_group_count) {}

  pb::RequestGroup& GetGroup(const std::string& name);
  // Adds `factor` times the counts of `group`.
  void AddGroup(const pb::RequestGroup& group, double factor = 1);
  // Returns the `count` groups with the most weight, heaviest first, and then the sum of the rest.
  std::vector<pb::RequestGroup> SelectHeaviest(size_t count) const;

  Groups& groups() { return groups_; }
  const Groups& groups() const { return groups_; }

 private:
  size_t max_group_count_;
  Groups groups_;
};

// The sum of the reports of many nodes.
class RequestReportSum {
 public:
  void AddReport(const pb::RequestReport& report);
  pb::RequestReport CreateReport() const;

 private:
  static constexpr size_t kMaxGroupCount = 16'384;

  RequestTable namespaces_{kMaxGroupCount};
  RequestTable principals_{kMaxGroupCount};
  pb::RequestReport totals_;
};

class RequestStatistics {
 public:
  // The groups that a report or the totals have at most, besides the one with the empty name.
  static constexpr size_t kMaxNamedGroupCount = 100;
  // The period at which the owner calls StartWindow.
  static constexpr Duration kWindowDuration = 10s;

  struct Totals {
    const RequestTable& namespaces;
    const RequestTable& principals;
  };

  explicit RequestStatistics(Runtime& runtime);

  // `trace` has a kind, and its names are valid or empty.
  void RecordRequest(const RequestTrace& trace, Duration latency);
  void StartWindow();

  // Returns the rates of the current window and the previous one.
  pb::RequestReport CreateReport();
  // The counts of a group never fall. A group leaves once a new one has more recent requests.
  Totals GetTotals();

 private:
  // A busy name has a request soon after a table is cleared, so a flood of others cannot hide it.
  static constexpr size_t kMaxWindowGroupCount = 512;

  struct Dimension {
    // Moves `pending` to the other tables.
    void FlushPending();
    double GetRecentWeight(const std::string& name) const;
    std::vector<pb::RequestGroup> ComputeRates(double duration_s);

    RequestTable pending{kMaxWindowGroupCount};
    RequestTable current{kMaxWindowGroupCount};
    RequestTable previous{kMaxWindowGroupCount};
    RequestTable totals{kMaxNamedGroupCount};
  };
  struct WindowStart {
    TimePoint time;
    uint64_t store_write_count = 0;
    uint64_t store_read_count = 0;
  };

  WindowStart ReadCounters() const;

  Runtime& runtime_;
  Dimension namespaces_;
  Dimension principals_;
  WindowStart current_start_;
  WindowStart previous_start_;
};

}  // namespace deed
