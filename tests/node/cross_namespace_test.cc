// Transactions that mutate the namespaces of several leaders (S40), on virtual time. The tests
// print the figures of journal/shards.md.
#include <fmt/core.h>

#include <algorithm>
#include <string>
#include <vector>

#include "cluster_fixture.h"

namespace deed {
namespace {

constexpr size_t kNodeCount = 32;
constexpr size_t kTableCount = 96;

struct Latencies {
  Duration GetPercentile(double fraction) {
    std::ranges::sort(samples);
    return samples.at(static_cast<size_t>(fraction * static_cast<double>(samples.size() - 1)));
  }
  std::string Describe() {
    return fmt::format("n={} p50={} p99={} max={} ms", samples.size(), GetPercentile(0.5) / 1ms,
                       GetPercentile(0.99) / 1ms, GetPercentile(1) / 1ms);
  }

  std::vector<Duration> samples;
};

// Each node publishes to its own tables, and renames some of the parts into other tables.
struct CrossNamespaceTest : testing::TestWithParam<uint64_t> {
  CrossNamespaceTest() {
    cluster.default_config().tuning.placement.min_tenure = 60min;  // No table moves for its load.
    for (size_t index = 0; index < kNodeCount; ++index) {
      nodes.push_back(&cluster.StartNode(fmt::format("n{}", index)));
      for (size_t table = index; table < kTableCount; table += kNodeCount) {
        EXPECT_THAT(Publish(*nodes.back(), GetTableName(table), "first"), IsCommitted());
      }
    }
  }

  static std::string GetTableName(size_t table) { return fmt::format("t{:02}", table); }

  void StartLoad(uint64_t renames_per_second, Duration duration = 60s) {
    rename_rate = renames_per_second;
    end_time = cluster.scheduler().GetTime() + duration;
    for (size_t index = 0; index < kNodeCount; ++index) {
      nodes[index]->tasks().Spawn(GenerateLoad(index));
    }
  }

  void FinishLoad() {
    cluster.scheduler().RunUntil([&] { return cluster.scheduler().GetTime() >= end_time; });
    const auto is_idle = [](sim::SimNode* node) {
      return node->core().GetStatus().pending_operation_count == 0;
    };
    while (!std::ranges::all_of(nodes, is_idle)) {
      cluster.scheduler().RunFor(1s);
    }
    fmt::print("renames: {}; publishes: {}; failed={} moves={} most_led={}\n", renames.Describe(),
               publishes.Describe(), failed_count, GetMoveCount(), GetMaxLedCount());
    EXPECT_EQ(failed_count, 0);
  }

  uint64_t GetMoveCount() { return cluster.GetCounters().at("node.terms_bound") - kTableCount; }

  size_t GetMaxLedCount() const {
    size_t count = 0;
    for (sim::SimNode* node : nodes) {
      count = std::max(count, node->core().GetStatus().led_namespaces.size());
    }
    return count;
  }

  // Every 4 s, a node is paused for 2 s or is killed and restarted after 2 s.
  void InjectNodeFaults() {
    while (cluster.scheduler().GetTime() + 4s < end_time) {
      cluster.scheduler().RunFor(2s);
      const size_t index = cluster.runtime().GenerateBelow(kNodeCount);
      if (cluster.runtime().GenerateBelow(2) == 0) {
        nodes[index]->runtime().Pause();
        cluster.scheduler().RunFor(2s);
        nodes[index]->runtime().Resume();
      } else {
        cluster.CrashNode(*nodes[index]);
        cluster.scheduler().RunFor(2s);
        nodes[index] = &cluster.StartNode(fmt::format("n{}", index));
        nodes[index]->tasks().Spawn(GenerateLoad(index));
      }
    }
  }

  Task<> GenerateLoad(size_t index) {
    Runtime& runtime = nodes[index]->runtime();
    while (runtime.GetTime() < end_time) {
      const size_t table = index + kNodeCount * runtime.GenerateBelow(kTableCount / kNodeCount);
      nodes[index]->tasks().Spawn(PublishAndRename(*nodes[index], GetTableName(table)));
      co_await Sleep(runtime, runtime.AddJitter(publish_interval));
    }
  }

  Task<> PublishAndRename(sim::SimNode& node, std::string table) {
    const std::string name = node.core().CreateOperationId().ToString();
    co_await MeasureLatency(node.Publish({table, name, {}}, {{"data.bin", "x"}}, 5min), publishes);
    if (node.runtime().GenerateBelow(kNodeCount * (1s / publish_interval)) < rename_rate) {
      const std::string target = GetTableName(node.runtime().GenerateBelow(kTableCount));
      co_await MeasureLatency(
          node.core().Commit({{Rename{table, name, name + "-renamed", target}}, {}, 5min}),
          renames);
    }
  }

  Task<> MeasureLatency(Task<Result<Outcome>> call, Latencies& latencies) {
    const TimePoint start_time = cluster.scheduler().GetTime();
    const Result<Outcome> outcome = co_await call;
    failed_count += outcome.ok() && outcome->kind == OutcomeKind::kCommitted ? 0 : 1;
    latencies.samples.push_back(cluster.scheduler().GetTime() - start_time);
  }

  sim::Cluster cluster{{.latency = kS3Latency, .seed = GetParam()}};
  std::vector<sim::SimNode*> nodes;
  Duration publish_interval = 100ms;  // Per node.
  uint64_t rename_rate = 0;
  TimePoint end_time;
  Latencies publishes;
  Latencies renames;
  size_t failed_count = 0;
};

TEST_P(CrossNamespaceTest, AThousandRenamesPerSecondMoveNoTable) {
  publish_interval = 25ms;
  StartLoad(1000, 10s);
  FinishLoad();
  EXPECT_EQ(GetMoveCount(), 0);
  EXPECT_LT(renames.GetPercentile(0.99), 650ms);
}

TEST_P(CrossNamespaceTest, RenamesDoNotStarveUnderFaults) {
  StartLoad(29);
  cluster.server().SetFaults({{.drop_reply = 0.02, .late_apply = 0.02, .latency_multiplier = 2}});
  InjectNodeFaults();
  FinishLoad();
  EXPECT_LT(renames.GetPercentile(1), 30s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrossNamespaceTest, testing::Values(1));

}  // namespace
}  // namespace deed
