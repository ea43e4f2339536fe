// Stored bytes and requests under the benchmark's reference workload, on one node's share of it.
#include <cmath>
#include <deque>
#include <numbers>

#include "log/commit_witness.h"
#include "tests/gc/collector_fixture.h"

namespace deed {
namespace {

constexpr size_t kTableCount = 10;
constexpr size_t kMergeSourceCount = 8;
constexpr double kPartsPerSecond = 40'000.0 / 300;

// Publishes parts of lognormal size into Zipf-distributed tables, and merges each eight of a table.
class ChurnLoad {
 public:
  // Merge outputs are removed after a time that is uniform around `mean_lifetime`, unless it is
  // zero.
  ChurnLoad(sim::SimNode& node, Duration mean_lifetime)
      : node_(node), runtime_(node.runtime()), mean_lifetime_(mean_lifetime), tasks_(runtime_) {
    tasks_.Spawn(Run());
  }

  uint64_t small_part_count() const { return small_part_count_; }

  // Returns the bytes of the parts that exist, or were removed within `retention`.
  uint64_t GetLiveAndRetainedBytes(Duration retention) {
    while (!removals_.empty() && removals_.front().first + retention < runtime_.GetTime()) {
      byte_count_ -= removals_.front().second;
      removals_.pop_front();
    }
    return byte_count_;
  }

 private:
  struct StoredPart {
    std::string name;
    size_t size = 0;
  };

  double DrawFraction() {
    return (static_cast<double>(runtime_.GenerateBelow(1 << 30)) + 1) / (1 << 30);
  }

  // The median is 10 KiB, and the 99th percentile 256 KiB.
  size_t DrawSize() {
    const double radius = std::sqrt(-2 * std::log(DrawFraction()));
    const double normal = radius * std::cos(2 * std::numbers::pi * DrawFraction());
    return 16 + static_cast<size_t>(10'240 * std::pow(25.6, std::min(normal, 4.0) / 2.3263));
  }

  size_t DrawTable() {
    while (true) {
      const size_t table = runtime_.GenerateBelow(kTableCount);
      if (runtime_.GenerateBelow(table + 1) == 0) {
        return table;
      }
    }
  }

  Task<> Run() {
    while (true) {
      const std::chrono::duration<double> gap(-std::log(DrawFraction()) / kPartsPerSecond);
      co_await Sleep(runtime_, std::chrono::ceil<Duration>(gap));
      tasks_.Spawn(PublishSmallPart(std::to_string(DrawTable())));
    }
  }

  Task<> PublishSmallPart(std::string table) {
    StoredPart part = co_await Replace(table, {}, DrawSize());
    ++small_part_count_;
    std::vector<StoredPart>& sources = merge_sources_[table];
    sources.push_back(std::move(part));
    if (sources.size() < kMergeSourceCount) {
      co_return;
    }
    size_t size = 0;
    for (const StoredPart& source : sources) {
      size += source.size;
    }
    part = co_await Replace(table, std::exchange(sources, {}), size);
    if (mean_lifetime_ > Duration::zero()) {
      co_await Sleep(runtime_, runtime_.AddJitter(mean_lifetime_));
      co_await Replace(table, {part}, 0);
    }
  }

  // Removes `sources`, and adds a part of ten files unless `size` is zero.
  Task<StoredPart> Replace(std::string table, std::vector<StoredPart> sources, size_t size) {
    const StoredPart part{std::to_string(++name_count_), size};
    Transaction transaction;
    sim::FileMap files;
    for (size_t index = 0; index < 10; ++index) {
      std::string& content = files[std::to_string(index)] = fmt::format("{}:{}", index, part.name);
      content.resize((size + index) / 10);
    }
    if (size > 0) {
      transaction.mutations.emplace_back(
          Put{table, part.name, *co_await node_.StageFiles(std::move(files))});
    }
    for (const StoredPart& source : sources) {
      transaction.mutations.emplace_back(Remove{table, source.name});
    }
    EXPECT_EQ((co_await node_.core().Commit(std::move(transaction)))->kind,
              OutcomeKind::kCommitted);
    byte_count_ += size;
    for (const StoredPart& source : sources) {
      removals_.emplace_back(runtime_.GetTime(), source.size);
    }
    co_return part;
  }

  sim::SimNode& node_;
  Runtime& runtime_;
  const Duration mean_lifetime_;
  std::map<std::string, std::vector<StoredPart>> merge_sources_;
  std::deque<std::pair<TimePoint, size_t>> removals_;
  uint64_t byte_count_ = 0;
  uint64_t name_count_ = 0;
  uint64_t small_part_count_ = 0;
  TaskScope tasks_;
};

struct ChurnResult {
  double stored_ratio = 0;  // To the live and retained bytes; the mean over the last quarter.
  double requests_per_part = 0;
};

class ChurnTest : public CollectorFixture {
 protected:
  ChurnResult RunChurn(const CollectorOptions& collector, Duration mean_lifetime,
                       Duration duration) {
    cluster_.default_config() = {.options = {.collector = collector}};
    cluster_.default_config().tuning.leader.log.repeat_distance = repeat_distance_;
    ChurnLoad load(cluster_.StartNode("a"), mean_lifetime);
    RunFor(duration * 3 / 4);
    constexpr int kSampleCount = 50;
    ChurnResult result;
    for (int index = 0; index < kSampleCount; ++index) {
      RunFor(duration / 4 / kSampleCount);
      result.stored_ratio += static_cast<double>(cluster_.server().GetCounters().stored_bytes) /
                             static_cast<double>(load.GetLiveAndRetainedBytes(
                                 std::max<Duration>(collector.retention, kMinDeletionDelay))) /
                             kSampleCount;
    }
    const auto per_part = [&](const char* counter) {
      return static_cast<double>(GetCounter(counter)) /
             static_cast<double>(load.small_part_count());
    };
    result.requests_per_part = per_part("gc.store_requests") + per_part("repack.store_requests");
    fmt::print(
        "stored {:.3f}x; per small part: {:.4f} collector and {:.4f} repacker requests, "
        "{:.0f} copied bytes\n",
        result.stored_ratio, per_part("gc.store_requests"), per_part("repack.store_requests"),
        per_part("repack.copied_bytes"));
    return result;
  }

  uint32_t repeat_distance_ = LogOptions().repeat_distance;
};

// A segment is stored up to three times until it is collected or repacked.
TEST_F(ChurnTest, StaysWithinTheBudgetsForBytesAndRequests) {
  const ChurnResult result = RunChurn({.interval = 4s, .retention = 0s}, {}, 3min);
  EXPECT_LT(result.stored_ratio, 2);
  EXPECT_LT(result.requests_per_part, 0.1);
}

TEST_F(ChurnTest, StaysWithinTheBudgetsWithoutRepeatedSegments) {
  repeat_distance_ = 0;
  const ChurnResult result = RunChurn({.interval = 4s, .retention = 0s}, {}, 3min);
  EXPECT_LT(result.stored_ratio, 1.3);
  EXPECT_LT(result.requests_per_part, 0.1);
}

TEST_F(ChurnTest, ErasureCopiesEachSurvivingByteOnce) {
  RunChurn({.interval = 4s, .retention = 0s, .erasure_period = 60s}, {}, 3min);
  EXPECT_GT(GetCounter("repack.erased_objects"), 0);
  uint64_t pack_bytes = 0;
  for (const std::string& key : objects().ListKeys("packs/")) {
    pack_bytes += objects().Get(key)->body.size();
  }
  // The sources of pending merges are copied too, and leave garbage in a few packs.
  EXPECT_LT(GetCounter("repack.copied_bytes"), pack_bytes * 3 / 2);
}

TEST_F(ChurnTest, AnErasureRequestEndsUnderLoad) {
  cluster_.default_config() = {.options = {.collector = {.interval = 2s}}};
  sim::SimNode& node = cluster_.StartNode("a");
  const ChurnLoad load(node, 10s);
  RunFor(10s);
  const std::vector<std::string> old_keys = objects().ListKeys("logs/");
  const Result<CollectorRunReport> report =
      node.Run(node.core().EraseGarbage(0s, GetDeadline(1min)));
  ASSERT_TRUE(report.ok()) << report.status().message();
  for (const std::string& key : old_keys) {
    EXPECT_EQ(objects().Contains(key), key.ends_with("/head")) << key;
  }
}

TEST_F(ChurnTest, DoesNotRepackPartsThatLiveShorterThanTheRetentionPeriod) {
  RunChurn({.interval = 2s, .retention = 60s}, 5s, 60s);
  EXPECT_EQ(GetCounter("repack.copied_bytes"), 0);
}

}  // namespace
}  // namespace deed
