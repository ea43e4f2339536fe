#pragma once

#include <absl/container/btree_map.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "deed/operation_id.h"
#include "format/peer.pb.h"
#include "runtime/runtime.h"

namespace deed {

// The work that a split would divide, in operations per second. See ShardPolicy.
struct ShardLoad {
  double served = 0;  // By one shard.
  // The part of `served` that came from other nodes. A split would not relieve the leader of the
  // rest, which it would have to forward instead.
  double forwarded = 0;
  // Further work of that shard, such as listings and operations whose receipts stay in the root.
  double indivisible = 0;
  // To the whole namespace, by the callers that this shard has heard from. An overloaded leader
  // serves only a fraction of it.
  double offered = 0;
  // The same with the callers of the last few intervals. In one interval, an overloaded leader
  // hears from only some of them.
  double recently_offered = 0;
  double offered_by_peers = 0;  // The part of `recently_offered` from other nodes.
  size_t caller_count = 0;      // Of `recently_offered`.
  // The median among those callers of the time that a request has spent in the network's queues.
  Duration arrival_delay{};
  // Of the operations: those whose payloads went into packs because the leader is congested.
  double bypass_fraction = 0;
};

// What decides the cost of one request in a split namespace. See RequestMix.
struct RequestSample {
  double load = 1;
  // The distinct values that select its shards. None for a request that needs all shards.
  std::vector<uint32_t> key_hashes;
};

struct SplitProposal {
  uint32_t generation = 0;  // The one that it would end.
  pb::ShardRequest::SplitProposal plan;
};

// Measures the ShardLoad of one shard in consecutive intervals.
class LoadMeter {
 public:
  void RecordOperation(const pb::Request& request, const OperationId& id, double divisible_load);
  void RecordQuery(const pb::Request& request, const pb::Reply& reply);
  // For an operation that arrives at `raw_time`.
  void RecordReport(const pb::Request& request, TimePoint raw_time);

  // Keeps the largest SplitProposal of the latest generation, until TakeSplitProposal.
  void RecordSplitProposal(const pb::Request& request);
  std::optional<SplitProposal> TakeSplitProposal() { return std::exchange(split_proposal_, {}); }

  // Sets only `recently_offered` and `caller_count`.
  ShardLoad recent() const {
    return {.recently_offered = reported_load_, .caller_count = reports_.size()};
  }

  // Ends the current interval, whose length is `duration`.
  ShardLoad TakeSample(std::chrono::duration<double> duration);

  // Returns the requests that were sampled since the last call, and samples those of the current
  // interval. So a shard pays for samples only while someone takes them.
  std::vector<RequestSample> TakeRequestSamples(std::string shard_key_delimiter = {});

 private:
  struct Report {
    float load = 0;  // The value of the caller's DemandMeter.
    // The difference of the two clocks at the caller's fastest recent request, modulo 2^32.
    uint32_t min_offset_ms = 0;
    int32_t delay_ms = 0;    // By which its latest request was slower.
    int interval_count = 0;  // Its age.
  };

  void RecordDivisibleWork(const pb::Request& request, double load);
  // Counts a request, and returns true if it is to be sampled.
  bool SelectRequest();

  double served_count_ = 0;
  double forwarded_count_ = 0;
  double indivisible_count_ = 0;
  size_t report_count_ = 0;
  size_t bypass_count_ = 0;
  std::optional<SplitProposal> split_proposal_;
  double reported_load_ = 0;                   // The sum of `reports_`.
  absl::btree_map<uint64_t, Report> reports_;  // The latest, by process id.
  size_t request_count_ = 0;                   // Since the last TakeRequestSamples.
  size_t sampling_period_ = 0;                 // In requests. 0 samples none.
  std::vector<RequestSample> request_samples_;
  std::string shard_key_delimiter_;
};

}  // namespace deed
