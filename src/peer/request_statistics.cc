#include "peer/request_statistics.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>
#include <utility>

namespace deed {
namespace {

// Neighboring bounds differ by 19%, from 0.125 ms to two minutes.
constexpr double kFirstLatencyBoundMs = 0.125;
constexpr double kLatencyBucketsPerOctave = 4;
constexpr int kMaxLatencyBucketIndex = 80;
constexpr double kBytesPerRequestWeight = 1 << 20;
constexpr size_t kMaxFleetGroupCount = 1000;

pb::RequestCounts& GetMutableCounts(pb::RequestGroup& group, int kind_index) {
  while (group.kinds_size() <= kind_index) {
    group.add_kinds();
  }
  return *group.mutable_kinds(kind_index);
}

void AddToLatencyBucket(int bucket_index, double count, pb::RequestCounts& counts) {
  auto& buckets = *counts.mutable_latency_buckets();
  buckets.Resize(std::max(buckets.size(), bucket_index + 1), 0);
  buckets[bucket_index] += static_cast<float>(count);
}

void AddGroupCounts(const pb::RequestGroup& source, double factor, pb::RequestGroup& target) {
  for (int kind_index = 0; kind_index < source.kinds_size(); ++kind_index) {
    const pb::RequestCounts& added = source.kinds(kind_index);
    pb::RequestCounts& sum = GetMutableCounts(target, kind_index);
    sum.set_request_count(sum.request_count() + factor * added.request_count());
    sum.set_failure_count(sum.failure_count() + factor * added.failure_count());
    sum.set_byte_count(sum.byte_count() + factor * added.byte_count());
    sum.set_latency_sum_s(sum.latency_sum_s() + factor * added.latency_sum_s());
    for (int index = added.latency_buckets_size(); index-- > 0;) {
      AddToLatencyBucket(index, factor * added.latency_buckets(index), sum);
    }
  }
}

void SetGroups(std::vector<pb::RequestGroup> groups,
               google::protobuf::RepeatedPtrField<pb::RequestGroup>& field) {
  for (pb::RequestGroup& group : groups) {
    field.Add(std::move(group));
  }
}

}  // namespace

const pb::RequestCounts& GetCountsOfKind(const pb::RequestGroup& group, CallKind kind) {
  const int index = std::to_underlying(kind);
  return index < group.kinds_size() ? group.kinds(index) : pb::RequestCounts::default_instance();
}

double GetLatencyBoundMs(int bucket_index) {
  return kFirstLatencyBoundMs * std::exp2(bucket_index / kLatencyBucketsPerOctave);
}

double GetRequestWeight(const pb::RequestCounts& counts) {
  return counts.request_count() + counts.byte_count() / kBytesPerRequestWeight;
}

double GetRequestWeight(const pb::RequestGroup& group) {
  double weight = 0;
  for (const pb::RequestCounts& counts : group.kinds()) {
    weight += GetRequestWeight(counts);
  }
  return weight;
}

pb::RequestGroup& RequestTable::GetGroup(const std::string& name) {
  if (const auto entry = groups_.find(name); entry != groups_.end()) {
    return entry->second;
  }
  if (groups_.size() - groups_.count("") >= max_group_count_) {
    return groups_[""];
  }
  pb::RequestGroup& group = groups_[name];
  group.set_name(name);
  return group;
}

void RequestTable::AddGroup(const pb::RequestGroup& group, double factor) {
  AddGroupCounts(group, factor, GetGroup(group.name()));
}

std::vector<pb::RequestGroup> RequestTable::SelectHeaviest(size_t count) const {
  std::vector<std::pair<double, const pb::RequestGroup*>> weighted;
  weighted.reserve(groups_.size());
  for (const pb::RequestGroup& group : std::views::values(groups_)) {
    weighted.emplace_back(GetRequestWeight(group), &group);
  }
  std::ranges::sort(weighted, std::greater(), [](const auto& entry) { return entry.first; });
  std::vector<pb::RequestGroup> selected;
  pb::RequestGroup rest;
  for (const pb::RequestGroup* group : std::views::values(weighted)) {
    if (selected.size() < count && !group->name().empty()) {
      selected.push_back(*group);
    } else {
      AddGroupCounts(*group, 1, rest);
    }
  }
  if (!rest.kinds().empty()) {
    selected.push_back(std::move(rest));
  }
  return selected;
}

void RequestReportSum::AddReport(const pb::RequestReport& report) {
  for (const pb::RequestGroup& group : report.namespaces()) {
    namespaces_.AddGroup(group);
  }
  for (const pb::RequestGroup& group : report.principals()) {
    principals_.AddGroup(group);
  }
  totals_.set_store_write_count(totals_.store_write_count() + report.store_write_count());
  totals_.set_store_read_count(totals_.store_read_count() + report.store_read_count());
  totals_.set_node_count(totals_.node_count() + report.node_count());
  totals_.mutable_unreachable_server_ids()->MergeFrom(report.unreachable_server_ids());
}

pb::RequestReport RequestReportSum::CreateReport() const {
  pb::RequestReport report = totals_;
  SetGroups(namespaces_.SelectHeaviest(kMaxFleetGroupCount), *report.mutable_namespaces());
  SetGroups(principals_.SelectHeaviest(kMaxFleetGroupCount), *report.mutable_principals());
  return report;
}

RequestStatistics::RequestStatistics(Runtime& runtime)
    : runtime_(runtime), current_start_(ReadCounters()), previous_start_(current_start_) {}

void RequestStatistics::RecordRequest(const RequestTrace& trace, Duration latency) {
  const double latency_s = std::chrono::duration<double>(latency).count();
  const double octave_count = std::log2(std::max(1000 * latency_s / kFirstLatencyBoundMs, 1.0));
  const int bucket_index = std::min(
      static_cast<int>(std::ceil(kLatencyBucketsPerOctave * octave_count)), kMaxLatencyBucketIndex);
  for (pb::RequestGroup* group : {&namespaces_.pending.GetGroup(trace.namespace_name),
                                  &principals_.pending.GetGroup(trace.principal)}) {
    pb::RequestCounts& counts =
        GetMutableCounts(*group, std::to_underlying(trace.kind.value_or(CallKind::kRead)));
    counts.set_request_count(counts.request_count() + 1);
    counts.set_failure_count(counts.failure_count() + (trace.is_failed ? 1 : 0));
    counts.set_byte_count(counts.byte_count() + static_cast<double>(trace.transferred_bytes));
    counts.set_latency_sum_s(counts.latency_sum_s() + latency_s);
    AddToLatencyBucket(bucket_index, 1, counts);
  }
}

void RequestStatistics::StartWindow() {
  for (Dimension* dimension : {&namespaces_, &principals_}) {
    dimension->FlushPending();
    dimension->previous = std::exchange(dimension->current, RequestTable(kMaxWindowGroupCount));
  }
  previous_start_ = std::exchange(current_start_, ReadCounters());
}

pb::RequestReport RequestStatistics::CreateReport() {
  const WindowStart end = ReadCounters();
  const double duration_s =
      std::chrono::duration<double>(std::max<Duration>(end.time - previous_start_.time, 1s))
          .count();
  pb::RequestReport report;
  SetGroups(namespaces_.ComputeRates(duration_s), *report.mutable_namespaces());
  SetGroups(principals_.ComputeRates(duration_s), *report.mutable_principals());
  report.set_store_write_count(
      static_cast<double>(end.store_write_count - previous_start_.store_write_count) / duration_s);
  report.set_store_read_count(
      static_cast<double>(end.store_read_count - previous_start_.store_read_count) / duration_s);
  report.set_node_count(1);
  return report;
}

RequestStatistics::Totals RequestStatistics::GetTotals() {
  namespaces_.FlushPending();
  principals_.FlushPending();
  return {namespaces_.totals, principals_.totals};
}

RequestStatistics::WindowStart RequestStatistics::ReadCounters() const {
  std::map<std::string, uint64_t> counters = runtime_.counters().GetAll();
  return {runtime_.GetTime(), counters["store.put_requests"] + counters["store.list_requests"],
          counters["store.get_requests"]};
}

void RequestStatistics::Dimension::FlushPending() {
  const std::vector<pb::RequestGroup> groups = pending.SelectHeaviest(kMaxWindowGroupCount);
  pending.groups().clear();
  for (const pb::RequestGroup& group : groups) {
    current.AddGroup(group);
  }
  std::vector<std::pair<double, std::string>> candidates;  // For a displacement, lightest last.
  for (const std::string& name : std::views::keys(totals.groups())) {
    if (!name.empty()) {
      candidates.emplace_back(GetRecentWeight(name), name);
    }
  }
  std::ranges::sort(candidates, std::greater());
  for (const pb::RequestGroup& group : groups) {
    // The factor keeps groups with similar rates from displacing each other at each scrape.
    if (totals.groups().size() - totals.groups().count("") == kMaxNamedGroupCount &&
        !group.name().empty() && !totals.groups().contains(group.name()) && !candidates.empty() &&
        GetRecentWeight(group.name()) > 2 * candidates.back().first) {
      totals.groups().erase(candidates.back().second);
      candidates.pop_back();
    }
    totals.AddGroup(group);
  }
}

double RequestStatistics::Dimension::GetRecentWeight(const std::string& name) const {
  double weight = 0;
  for (const RequestTable* table : {&current, &previous}) {
    const auto entry = table->groups().find(name);
    weight += entry == table->groups().end() ? 0 : GetRequestWeight(entry->second);
  }
  return weight;
}

std::vector<pb::RequestGroup> RequestStatistics::Dimension::ComputeRates(double duration_s) {
  FlushPending();
  RequestTable rates(2 * kMaxWindowGroupCount);
  for (const RequestTable* table : {&current, &previous}) {
    for (const pb::RequestGroup& group : std::views::values(table->groups())) {
      rates.AddGroup(group, 1 / duration_s);
    }
  }
  return rates.SelectHeaviest(kMaxNamedGroupCount);
}

}  // namespace deed
