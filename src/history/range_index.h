// Finds, among the events that cover many names, those that can matter to one name.
#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "history/index.h"

namespace deed::history {

// Drops or pages, by time.
template <typename Id>
class IntervalSet {
 public:
  void Insert(Interval interval, Id id) {
    entries_.emplace(interval.start_ns, interval.end_ns, id);
    max_duration_ns_ = std::max(max_duration_ns_, Int128{interval.end_ns} - interval.start_ns);
  }

  // Visits the entries that overlap `writes`, and those after it up to the end of the first one
  // that leaves the name absent, for which `visit` returns true. The name is absent outside that
  // period, so the other entries cannot matter.
  template <typename Visit>
  void VisitRelevant(Interval writes, Visit visit) const {
    constexpr int64_t kStartOfTime = std::numeric_limits<int64_t>::min();
    const auto first_start_ns =
        static_cast<int64_t>(std::max<Int128>(writes.start_ns - max_duration_ns_, kStartOfTime));
    int64_t absent_from_ns = kEndOfTime;
    for (auto entry = entries_.lower_bound({first_start_ns, kStartOfTime, Id{0}});
         entry != entries_.end() && std::get<0>(*entry) <= absent_from_ns; ++entry) {
      const auto [start_ns, end_ns, id] = *entry;
      if (end_ns >= writes.start_ns && visit(id) && start_ns > writes.end_ns) {
        absent_from_ns = std::min(absent_from_ns, end_ns);
      }
    }
  }

 private:
  using Int128 = __int128;

  absl::btree_set<std::tuple<int64_t, int64_t, Id>> entries_;
  Int128 max_duration_ns_ = 0;
};

// The pages of one namespace, by name range and time: a segment tree over the pages' bounds.
class PageIndex {
 public:
  PageIndex(const HistoryIndex& index, std::span<const Page* const> pages);

  // IntervalSet::VisitRelevant for the pages whose range contains `name`.
  template <typename Visit>
  void VisitRelevant(std::string_view name, Interval writes, Visit visit) const {
    for (size_t node = FindLeaf(name); node > 0; node /= 2) {
      nodes_[node].VisitRelevant(writes, visit);
    }
  }

 private:
  size_t FindLeaf(std::string_view name) const;

  std::vector<std::string> bounds_;  // Ascending. Each starts the range of a leaf.
  std::vector<IntervalSet<EventId>> nodes_;
};

}  // namespace deed::history
