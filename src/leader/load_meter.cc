#include "leader/load_meter.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/name_hash.h"
#include "catalog/used_names.h"
#include "format/shard_name.h"

namespace deed {
namespace {

constexpr double kResolveLoad = 0.5;
constexpr double kListedPartLoad = 0.01;
constexpr int kMaxReportIntervalCount = 4;
constexpr size_t kMaxSamplesPerInterval = 128;
// Stands for the root shard, which has the receipt of every derived operation id.
constexpr uint32_t kRootKeyHash = 0;

RequestSample SampleOperation(const pb::Request& request, const OperationId& id, double load,
                              std::string_view delimiter) {
  const bool is_derived = id.GetKeyDigest().has_value();
  RequestSample sample{.load = std::max(1.0, load)};
  const auto names = GetUsedNames(request.execute(), GetNamespaceOfShard(request.namespace_name()));
  if (!names) {
    return sample;
  }
  std::vector<uint32_t>& hashes = sample.key_hashes;
  for (const std::string& name : *names) {
    hashes.push_back(HashShardKey(name, delimiter));
  }
  if (is_derived) {
    hashes.push_back(kRootKeyHash);
  }
  std::ranges::sort(hashes);
  hashes.erase(std::ranges::unique(hashes).begin(), hashes.end());
  return sample;
}

}  // namespace

void LoadMeter::RecordOperation(const pb::Request& request, const OperationId& id,
                                double divisible_load) {
  if (request.execute().mutations().empty()) {
    return;  // An abort or a claim.
  }
  RecordDivisibleWork(request, divisible_load);
  indivisible_count_ += divisible_load == 0 ? 1 : 0;
  if (SelectRequest()) {
    request_samples_.push_back(SampleOperation(request, id, divisible_load, shard_key_delimiter_));
  }
}

void LoadMeter::RecordQuery(const pb::Request& request, const pb::Reply& reply) {
  if (!request.has_resolve() && !request.has_lookup()) {
    indivisible_count_ += 1 + kListedPartLoad * reply.parts_size();
    return;
  }
  RecordDivisibleWork(request, kResolveLoad);
  if (request.has_resolve() && SelectRequest()) {
    request_samples_.push_back(
        {kResolveLoad, {HashShardKey(request.resolve().name(), shard_key_delimiter_)}});
  }
}

void LoadMeter::RecordReport(const pb::Request& request, TimePoint raw_time) {
  if (request.offered_load() <= 0) {
    return;
  }
  ++report_count_;
  bypass_count_ += request.bypasses_leader() ? 1 : 0;
  const auto time_ms = static_cast<uint32_t>(raw_time.time_since_epoch() / 1ms);
  const uint32_t offset_ms = request.send_time_ms() == 0 ? 0 : time_ms - request.send_time_ms();
  Report& report =
      reports_.try_emplace(request.caller().id(), Report{.min_offset_ms = offset_ms}).first->second;
  reported_load_ += request.offered_load() - report.load;
  const int32_t delay_ms = std::max(0, static_cast<int32_t>(offset_ms - report.min_offset_ms));
  report = {request.offered_load(), offset_ms - delay_ms, delay_ms};
}

void LoadMeter::RecordSplitProposal(const pb::Request& request) {
  const pb::ShardRequest::SplitProposal& plan = request.shard().split_proposal();
  if (!split_proposal_ ||
      std::pair(request.generation(), plan.shard_count()) >
          std::pair(split_proposal_->generation, split_proposal_->plan.shard_count())) {
    split_proposal_ = {request.generation(), plan};
  }
}

void LoadMeter::RecordDivisibleWork(const pb::Request& request, double load) {
  served_count_ += load;
  forwarded_count_ += request.has_caller() ? load : 0;
}

// Merges arrive in bursts, so the samples are spread evenly over the interval.
bool LoadMeter::SelectRequest() {
  if (request_samples_.size() == kMaxSamplesPerInterval) {
    for (size_t index = 0; index < kMaxSamplesPerInterval / 2; ++index) {
      request_samples_[index] = std::move(request_samples_[2 * index + 1]);
    }
    request_samples_.resize(kMaxSamplesPerInterval / 2);
    sampling_period_ *= 2;
  }
  return sampling_period_ > 0 && ++request_count_ % sampling_period_ == 0;
}

ShardLoad LoadMeter::TakeSample(std::chrono::duration<double> duration) {
  ShardLoad load = recent();
  load.served = std::exchange(served_count_, 0) / duration.count();
  load.forwarded = std::exchange(forwarded_count_, 0) / duration.count();
  load.indivisible = std::exchange(indivisible_count_, 0) / duration.count();
  load.bypass_fraction = static_cast<double>(std::exchange(bypass_count_, 0)) /
                         static_cast<double>(std::max<size_t>(1, std::exchange(report_count_, 0)));
  sampling_period_ = 0;
  reported_load_ = 0;
  std::vector<int32_t> delays_ms;
  for (auto& [process_id, report] : reports_) {
    load.offered_by_peers += process_id == 0 ? 0 : report.load;
    delays_ms.push_back(report.delay_ms);
    ++report.min_offset_ms;  // This exceeds the drift between the clocks.
    load.offered += report.interval_count++ == 0 ? report.load : 0;
    reported_load_ += report.interval_count < kMaxReportIntervalCount ? report.load : 0;
  }
  if (!delays_ms.empty()) {
    const auto median = delays_ms.begin() + (std::ssize(delays_ms) - 1) / 2;
    std::ranges::nth_element(delays_ms, median);
    load.arrival_delay = *median * 1ms;
  }
  absl::erase_if(reports_, [](const auto& entry) {
    return entry.second.interval_count == kMaxReportIntervalCount;
  });
  return load;
}

std::vector<RequestSample> LoadMeter::TakeRequestSamples(std::string shard_key_delimiter) {
  shard_key_delimiter_ = std::move(shard_key_delimiter);
  request_count_ = 0;
  sampling_period_ = 1;
  return std::exchange(request_samples_, {});
}

}  // namespace deed
