// Measures what receipts cost a leader and its successor, on virtual time.
// Usage: deed-receipt-takeover-bench OPERATIONS_PER_SECOND MINUTES
#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <malloc.h>

#include "sim/cluster/cluster.h"

namespace deed {
namespace {

constexpr uint64_t kLivePartCount = 10'000;
constexpr uint64_t kOperationsPerBurst = 200;

double GetHeapMb() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<double>(heap.uordblks + heap.hblkhd) / 1e6;
}

Task<> ReplacePart(sim::SimNode& node, uint64_t number) {
  const Clone clone{.namespace_name = "table",
                    .name = "source",
                    .to_name = fmt::format("all_{}_0", number % kLivePartCount),
                    .overwrite = true};
  const Result<Outcome> outcome = co_await node.core().Commit({{clone}});
  DEED_CHECK(outcome->kind == OutcomeKind::kCommitted);
}

void Measure(uint64_t operations_per_s, uint64_t minute_count) {
  sim::Cluster cluster;
  cluster.default_config().options.collector.retention = 0s;
  sim::SimNode& leader = cluster.StartNode("leader");
  DEED_CHECK(leader.Run(leader.Publish({"table", "source", {}}, {{"data", "1"}})).ok());
  const uint64_t operation_count = operations_per_s * minute_count * 60;
  for (uint64_t number = 1; number <= operation_count; ++number) {
    leader.tasks().Spawn(ReplacePart(leader, number));
    if (number % kOperationsPerBurst == 0) {
      cluster.scheduler().RunFor(Duration(1s) * kOperationsPerBurst / operations_per_s);
    }
  }
  leader.Run(leader.tasks().Join());
  const double heap_mb = GetHeapMb();
  cluster.CrashNode(leader);
  const double leader_mb = heap_mb - GetHeapMb();

  cluster.default_config().options.collector.is_enabled = false;
  sim::SimNode& successor = cluster.StartNode("successor");
  const uint64_t read_bytes = cluster.server().GetCounters().downloaded_bytes;
  successor.Run(ReplacePart(successor, 0));
  fmt::print(
      "{} operations: leader's heap {:.1f} MB, takeover reads {:.1f} MB, {} runs written\n",
      operation_count, leader_mb,
      static_cast<double>(cluster.server().GetCounters().downloaded_bytes - read_bytes) / 1e6,
      cluster.GetCounters()["node.receipt_runs_written"]);
}

}  // namespace
}  // namespace deed

int main(int argument_count, char** arguments) {
  uint64_t operations_per_s = 0;
  uint64_t minute_count = 0;
  if (argument_count != 3 || !absl::SimpleAtoi(arguments[1], &operations_per_s) ||
      !absl::SimpleAtoi(arguments[2], &minute_count)) {
    fmt::print(stderr, "usage: {} OPERATIONS_PER_SECOND MINUTES\n", arguments[0]);
    return 2;
  }
  deed::Measure(operations_per_s, minute_count);
}
