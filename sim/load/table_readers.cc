#include "sim/load/table_readers.h"

#include <algorithm>

#include "deed/limits.h"

namespace deed::sim::load {
namespace {

constexpr uint8_t kSamplingPeriod = 16;
constexpr Duration kFinishDelay = 10s;
constexpr Duration kRetryDelay = 100ms;
// The CPU time of a listed part is 0.5 us, and that of a change 2 us. Each is charged as bytes.
constexpr size_t kCostBytesPerListedPart = 250;
constexpr size_t kCostBytesPerChange = 2000;

}  // namespace

void TableReaders::Start(TimePoint end_time) {
  for (size_t index = 0; index < fleet_.size(); ++index) {
    SimNode& node = *fleet_.FindNode(index);
    if (parameters_.has_subscribers) {
      node.tasks().Spawn(FollowChanges(node, index));
    }
    if (parameters_.listing_interval_ms > 0) {
      node.tasks().Spawn(ListRepeatedly(node, index, end_time));
    }
  }
  client_.SetOutcomeObserver([this](const Outcome& outcome) {
    if (parameters_.has_subscribers && outcome.kind == OutcomeKind::kCommitted &&
        outcome.home_namespace == kSharedTableName) {
      if (SampledOperation* operation = FindOperation(outcome.operation_id)) {
        operation->acknowledgement_s = GetTimeS();
      }
    }
  });
}

Task<> TableReaders::Finish() {
  if (!parameters_.has_subscribers && listings_.empty()) {
    co_return;
  }
  co_await Sleep(fleet_.runtime(), kFinishDelay);
  std::ranges::copy(listings_, std::back_inserter(measurements_.samples));
  for (const auto& [id, operation] : operations_) {
    const double start_s = operation.acknowledgement_s;
    for (uint32_t index = 0; start_s != kInfinity && index < fleet_.size(); ++index) {
      measurements_.samples.push_back({start_s,
                                       std::max(0.0, operation.arrival_times_s[index] - start_s),
                                       index, CallKind::kChange, /*is_shared_table=*/true});
    }
  }
}

Task<> TableReaders::FollowChanges(SimNode& node, size_t node_index) {
  ChangeRequest request{kSharedTableName};
  while (true) {
    const Result<ChangePage> page = co_await node.core().ReadChanges(request);
    if (!page.ok()) {
      if (!IsTransient(page.code())) {
        client_.ledger().AddViolation("the change feed failed: " + page.status().message());
        co_return;
      }
      co_await Sleep(node.runtime(), kRetryDelay);
      continue;
    }
    node.runtime().ChargeCpu(&CpuCosts::peer_call, kCostBytesPerChange * page->changes.size());
    request.after = page->revision;
    for (const ChangeEntry& change : page->changes) {
      if (SampledOperation* operation = FindOperation(change.operation_id)) {
        if (std::exchange(operation->arrival_times_s[node_index], GetTimeS()) != kInfinity) {
          client_.ledger().AddViolation("the change feed repeats an operation");
        }
      }
    }
  }
}

Task<> TableReaders::ListRepeatedly(SimNode& node, size_t node_index, TimePoint end_time) {
  const Duration interval = parameters_.listing_interval_ms * 1ms;
  const Duration offset = interval * node_index / fleet_.size();
  for (TimePoint time = node.runtime().GetTime() + offset; time < end_time; time += interval) {
    co_await SleepUntil(time);
    // A listing that is late counts from its scheduled start.
    listings_.push_back({measurements_.ToSeconds(time), kInfinity,
                         static_cast<uint32_t>(node_index), CallKind::kListing, true});
    co_await ListAllPages(node, listings_.size() - 1);
    if (time < measurements_.origin) {
      time = std::max(time, node.runtime().GetTime() - interval);
    }
  }
}

Task<> TableReaders::ListAllPages(SimNode& node, size_t sample_index) {
  ListOptions options{.limit = kMaxListLimit};
  size_t part_count = 0;
  do {
    const Result<PartPage> page = co_await node.core().ListParts(
        kSharedTableName, options, node.runtime().GetTime() + kDefaultTimeout);
    if (!page.ok()) {
      co_return;
    }
    node.runtime().ChargeCpu(&CpuCosts::client_call, kCostBytesPerListedPart * page->parts.size());
    co_await Sleep(node.runtime(), Duration::zero());
    part_count += page->parts.size();
    options.page_token = page->next_page_token;
  } while (!options.page_token.empty());
  if (part_count < parameters_.initial_shared_part_count) {
    client_.ledger().AddViolation("a listing lacks parts");
  }
  listings_[sample_index].latency_s = GetTimeS() - listings_[sample_index].start_s;
}

TableReaders::SampledOperation* TableReaders::FindOperation(const OperationId& id) {
  if (id.bytes.back() % kSamplingPeriod != 0) {
    return nullptr;
  }
  SampledOperation& operation = operations_[id];
  operation.arrival_times_s.resize(fleet_.size(), kInfinity);
  return &operation;
}

}  // namespace deed::sim::load
