// The collector with its default settings, while one of six nodes fails every 11 s.
#include "emulator/model/seeded_random.h"
#include "tests/gc/collector_fixture.h"

namespace deed {
namespace {

constexpr size_t kFailingNodeCount = 6;
constexpr Duration kFaultInterval = 11s;
constexpr Duration kFaultDuration = 8s;

class NodeFailureTest : public CollectorFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  NodeFailureTest() : CollectorFixture(GetParam()) {
    cluster_.default_config().options.collector = {};
    cluster_.default_config().tuning = {};
    for (size_t index = 0; index < kFailingNodeCount; ++index) {
      nodes_.push_back(&cluster_.StartNode(std::to_string(index)));
    }
  }

  TimePoint GetTime() { return cluster_.scheduler().GetTime(); }

  // Kills, pauses or isolates one node, while each other one publishes a blob and removes it.
  void RunFaultPeriod() {
    const TimePoint end_time = GetTime() + kFaultInterval;
    const size_t failed_index = random_.GenerateBelow(nodes_.size());
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (index != failed_index) {
        nodes_[index]->tasks().Spawn(PublishAndRemove(*nodes_[index]));
      }
    }
    sim::SimNode*& node = nodes_[failed_index];
    switch (random_.GenerateBelow(3)) {
      case 0:
        cluster_.CrashNode(*node);
        RunFor(kFaultDuration);
        node = &cluster_.StartNode(std::to_string(failed_index));
        break;
      case 1:
        node->runtime().Pause();
        RunFor(kFaultDuration);
        node->runtime().Resume();
        break;
      default:
        cluster_.network().SetAllLinks(node->address(), sim::LinkState::kDropping);
        RunFor(kFaultDuration);
        cluster_.network().RestoreLinks();
    }
    RunFor(std::max(Duration::zero(), end_time - GetTime()));
    RecordDeletions();
  }

  Task<> PublishAndRemove(sim::SimNode& node) {
    const std::string table = std::to_string(random_.GenerateBelow(2 * kFailingNodeCount));
    const std::string name = std::to_string(++part_count_);
    const sim::FileMap files = MakeBlobFiles(name);
    const auto is_committed = [](const Result<Outcome>& outcome) {
      return outcome.ok() && outcome->kind == OutcomeKind::kCommitted;
    };
    if (!is_committed(co_await node.Publish({table, name, {}}, files))) {
      co_return;
    }
    const TimePoint start_time = GetTime();
    if (is_committed(co_await node.core().Commit({{Remove{table, name}}}))) {
      removal_times_[EncodeHex(ViewBytes(ComputeSha256(files.begin()->second)))] = start_time;
    }
  }

  void RecordDeletions() {
    std::erase_if(removal_times_, [this](const auto& removal) {
      const bool is_deleted = objects().ListKeys("blobs/" + removal.first).empty();
      const Duration age = GetTime() - removal.second;
      max_age_ = std::max(max_age_, age);
      if (is_deleted) {
        min_deletion_age_ = std::min(min_deletion_age_, age);
        ++deleted_count_;
      }
      return is_deleted;
    });
  }

  SeededRandom random_{GetParam(), 0};
  std::vector<sim::SimNode*> nodes_;
  uint64_t part_count_ = 0;
  std::map<std::string, TimePoint> removal_times_;  // Of the stored blobs, by their hashes.
  Duration max_age_{};                              // Since the removal, of any stored blob.
  Duration min_deletion_age_ = Duration::max();
  uint64_t deleted_count_ = 0;
};

TEST_P(NodeFailureTest, DeletesEachBlobWithinFiveMinutesAfterTheDefaultRetention) {
  constexpr Duration kDuration = 40min;
  for (const TimePoint end_time = GetTime() + kDuration; GetTime() < end_time;) {
    RunFaultPeriod();
  }
  const CollectorOptions defaults;
  const uint64_t round_count = ReadIndex().state.committed_round();
  fmt::print("{} rounds; {} of {} blobs deleted, {} to {} s after their removal\n", round_count,
             deleted_count_, part_count_, min_deletion_age_ / 1s, max_age_ / 1s);
  EXPECT_GE(min_deletion_age_, defaults.retention);
  EXPECT_LE(max_age_, defaults.retention + 5min);
  EXPECT_GE(deleted_count_, part_count_ / 2);
  EXPECT_GE(round_count, kDuration / defaults.interval * 3 / 4);
}

INSTANTIATE_TEST_SUITE_P(Seeds, NodeFailureTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace deed
