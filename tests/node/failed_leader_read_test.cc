// The readers and subscribers of a failed leader, on virtual time.
#include "node/node_components.h"
#include "service/node_service.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

class FailedLeaderReadTest : public ::testing::Test {
 protected:
  static constexpr size_t kTableCount = 40;

  FailedLeaderReadTest() {
    cluster_.default_config().options.collector.is_enabled = false;
    cluster_.default_config().tuning.placement.min_tenure = 60min;
    leader_ = &cluster_.StartNode("leader");
    for (int index = 0; index < 4; ++index) {
      readers_.push_back(&cluster_.StartNode(fmt::format("reader-{}", index)));
    }
    for (size_t index = 0; index < kTableCount; ++index) {
      EXPECT_THAT(Publish(*leader_, GetTable(index), "part"), IsCommitted());
    }
    cluster_.scheduler().RunFor(5s);
  }

  static std::string GetTable(size_t index) { return fmt::format("table-{}", index); }

  static Task<> Subscribe(sim::SimNode& node, std::string table, size_t& change_count) {
    std::string revision = (co_await node.core().ReadChanges({table, "", 0ms}))->revision;
    while (true) {
      const Result<ChangePage> page = co_await node.core().ReadChanges({table, revision});
      EXPECT_TRUE(page.ok()) << page.status().message();
      change_count += page->changes.size();
      revision = page->revision;
    }
  }

  static Task<Result<PartPage>> ListTable(NodeService& service, std::string table) {
    MemoryReservation memory(service.account());
    co_return co_await service.ListParts(std::move(table), {}, memory, service.GetDeadline(30s));
  }

  // The memory suffices for about three pages at once.
  void ExpectThatWaitingListingsDoNotBlockAHealthyTable() {
    sim::SimNode& node = *readers_[0];
    NodeService service(node.pool(), node.core(), node.reader(), handle_,
                        {NodeMode::kServer, uint64_t{16} << 20, cluster_.default_config().encoder});
    TaskScope scope(node.runtime());
    std::vector<Future<Result<PartPage>>> pages;
    for (size_t index = 0; index < kTableCount; ++index) {
      pages.push_back(SpawnFuture(scope, ListTable(service, GetTable(index))));
    }
    const Future<Result<PartPage>> healthy_page = SpawnFuture(scope, ListTable(service, "healthy"));
    uint64_t max_reserved_bytes = 0;
    const auto run_until = [&](const std::function<bool()>& is_done) {
      cluster_.scheduler().RunUntil([&] {
        max_reserved_bytes =
            std::max(max_reserved_bytes, service.account()->budget->GetReservedBytes());
        return is_done();
      });
    };
    run_until([&] { return healthy_page.IsReady(); });
    EXPECT_TRUE(healthy_page.Get().ok());
    EXPECT_EQ(std::ranges::count_if(pages, &Future<Result<PartPage>>::IsReady), 0);
    run_until([&] { return scope.size() == 0; });
    for (const Future<Result<PartPage>>& page : pages) {
      ASSERT_TRUE(page.Get().ok()) << page.Get().status().message();
      EXPECT_THAT(page.Get()->parts, ::testing::SizeIs(1));
    }
    EXPECT_GT(max_reserved_bytes, uint64_t{4} << 20);
    EXPECT_LE(max_reserved_bytes, (uint64_t{16} << 20) / 3 + kTableCount * 2048);
  }

  void WriteHealthyTable() {
    ASSERT_THAT(Publish(*readers_[1], "healthy", "part"), IsCommitted());
    ListNames(*readers_[0], "healthy");
    for (size_t index = 0; index < kTableCount; ++index) {
      ListNames(*readers_[0], GetTable(index));
    }
  }

  uint64_t GetCounter(const std::string& name) { return cluster_.GetCounters()[name]; }

  sim::Cluster cluster_{{.latency = kS3Latency}};
  sim::SimNode* leader_ = nullptr;
  std::vector<sim::SimNode*> readers_;
  const std::shared_ptr<RuntimeHandle> handle_ = std::make_shared<RuntimeHandle>();
};

TEST_F(FailedLeaderReadTest, ReadersOfAnExitedLeaderShareOneTakeover) {
  cluster_.CrashNode(*leader_);
  for (sim::SimNode* reader : readers_) {
    EXPECT_THAT(ListNames(*reader, GetTable(0)), ::testing::ElementsAre("part"));
  }
  EXPECT_EQ(GetCounter("node.reads_from_store"), 0);
  EXPECT_EQ(GetCounter("log.heads_fenced"), 1);
  EXPECT_EQ(GetCounter("node.terms_bound"), kTableCount + 1);
}

TEST_F(FailedLeaderReadTest, SubscribersOfAnExitedLeaderDoNotPollTheStore) {
  size_t change_count = 0;
  for (size_t index = 0; index < kTableCount; ++index) {
    sim::SimNode& reader = *readers_[index % readers_.size()];
    reader.tasks().Spawn(Subscribe(reader, GetTable(index), change_count));
  }
  cluster_.scheduler().RunFor(3s);
  cluster_.CrashNode(*leader_);
  cluster_.scheduler().RunFor(10s);
  EXPECT_EQ(GetCounter("node.terms_bound"), 2 * kTableCount);
  EXPECT_EQ(GetCounter("node.reads_from_store"), 0);
  EXPECT_THAT(Publish(*readers_[1], GetTable(0), "later"), IsCommitted());
  cluster_.scheduler().RunFor(1s);
  EXPECT_EQ(change_count, 1);
}

TEST_F(FailedLeaderReadTest, ReaderBehindAFirewallTakesNothingFromALeaderThatItsSuccessorReaches) {
  const std::string successor =
      leader_->core()
          .components()
          .placement_service.members.RankSuccessors("leader", ShardId(GetTable(0)))
          .front();
  sim::SimNode& reader = *readers_[readers_[0]->address() == successor ? 1 : 0];
  cluster_.network().SetLink(reader.address(), "leader", sim::LinkState::kRefusing);
  EXPECT_THAT(ListNames(reader, GetTable(0)), ::testing::ElementsAre("part"));
  cluster_.scheduler().RunFor(5s);
  EXPECT_EQ(GetCounter("node.takeovers_for_reads"), 0);
  EXPECT_EQ(GetCounter("node.terms_bound"), kTableCount);
}

TEST_F(FailedLeaderReadTest, ReadSucceedsWhileTheStoreRejectsTheTakeover) {
  cluster_.CrashNode(*leader_);
  cluster_.server().SetFaults({{.methods = {StoreMethod::kPut}, .error_before_apply = 1}});
  sim::SimNode& reader = *readers_[0];
  EXPECT_TRUE(reader.Run(reader.core().Resolve({GetTable(0), "part", {}, 3s})).ok());
}

TEST_F(FailedLeaderReadTest, ListingsOfAKilledLeaderHoldNoMemoryWhileTheyWait) {
  WriteHealthyTable();
  cluster_.CrashNode(*leader_);
  ExpectThatWaitingListingsDoNotBlockAHealthyTable();
}

TEST_F(FailedLeaderReadTest, ListingsOfAPausedLeaderHoldNoMemoryWhileTheyWait) {
  WriteHealthyTable();
  leader_->runtime().Pause();
  ExpectThatWaitingListingsDoNotBlockAHealthyTable();
  EXPECT_EQ(GetCounter("log.heads_fenced"), 0);
  leader_->runtime().Resume();
}

}  // namespace
}  // namespace deed
