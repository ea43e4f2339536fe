#include "routing/reads/resolve_budget.h"

#include <list>

#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

TEST(ResolveBudgetTest, AllowancesShrinkToTheMinimumAndAreReturned) {
  const NodeTuning tuning;
  ResolveBudget budget(tuning.routing);
  std::list<ResolveBudget::Reservation> reservations;
  uint64_t total_bytes = 0;
  for (int index = 0; index < 2000; ++index) {
    total_bytes += reservations.emplace_back(budget).size_bytes();
  }
  EXPECT_EQ(reservations.front().size_bytes(), 512 << 10);
  EXPECT_EQ(reservations.back().size_bytes(), tuning.routing.max_small_part_bytes);
  EXPECT_LE(total_bytes,
            tuning.routing.resolve_budget_bytes + 2000 * tuning.routing.max_small_part_bytes);
  reservations.clear();
  EXPECT_EQ(ResolveBudget::Reservation(budget).size_bytes(), 512 << 10);
}

class LargeResolveTest : public testing::Test {
 protected:
  static constexpr size_t kFileCount = 1000;

  // The manifest of "large" has about 1 MB.
  void SetUp() override {
    cluster_.default_config().tuning.routing.resolve_budget_bytes = 1'500'000;
    leader_ = &cluster_.StartNode("leader");
    peer_ = &cluster_.StartNode("peer");
    sim::FileMap files;
    for (size_t index = 0; index < kFileCount; ++index) {
      files[fmt::format("{:01000}", index)] = "x";
    }
    const Outcome outcome =
        ExpectOutcome(leader_->Run(leader_->Publish({"table", "large", {}}, files)));
    version_ = outcome.parts.at(0).version;
    ASSERT_THAT(Publish(*leader_, "table", "small"), IsCommitted());
  }

  std::vector<Future<Result<Part>>> StartResolves(sim::SimNode& node, const PartRequest& request,
                                                  size_t count) {
    std::vector<Future<Result<Part>>> results(count);
    for (Future<Result<Part>>& result : results) {
      result = SpawnFuture(node.tasks(), node.core().Resolve(request));
    }
    return results;
  }

  sim::Cluster cluster_{{.latency = kS3Latency}};
  sim::SimNode* leader_ = nullptr;
  sim::SimNode* peer_ = nullptr;
  std::string version_;
};

TEST_F(LargeResolveTest, SmallPartIsNotQueuedBehindLargeOnes) {
  const auto results = StartResolves(*peer_, {"table", "large"}, 50);
  cluster_.scheduler().RunFor(200ms);
  EXPECT_TRUE(peer_->Run(peer_->core().Resolve({"table", "small"})).ok());
  EXPECT_LT(std::ranges::count_if(results, &Future<Result<Part>>::IsReady), 50);
  cluster_.scheduler().RunFor(30s);
  EXPECT_EQ(cluster_.GetCounters()["node.oversized_resolves"], 50);
  for (const Future<Result<Part>>& result : results) {
    ASSERT_TRUE(result.Get().ok()) << result.Get().status().message();
    EXPECT_EQ(result.Get()->files.size(), kFileCount);
    EXPECT_EQ(result.Get()->locations, results.front().Get()->locations);
  }
}

TEST_F(LargeResolveTest, ResolveAfterACommitSharesNoEarlierResult) {
  const auto earlier_results = StartResolves(*peer_, {"table", "large"}, 50);
  Put put = CreatePut(*leader_, "table", "large");
  put.overwrite = true;
  const Outcome outcome = Commit(*leader_, {{std::move(put)}});
  EXPECT_EQ(peer_->Run(peer_->core().Resolve({"table", "large"}))->info.version,
            outcome.parts.at(0).version);
}

TEST_F(LargeResolveTest, QueuedResolvesTimeOutAndReturnTheirReservations) {
  // The resolves of one segment share its reads, so each version is removed in its own.
  std::vector<PartRequest> removed_versions;
  for (int index = 0; index < 100; ++index) {
    const Outcome clone = Commit(*leader_, {{Clone{"table", "large", "copy"}}});
    removed_versions.push_back({"table", "copy", clone.parts.at(0).version, 1s});
    ASSERT_THAT(Commit(*leader_, {{Remove{"table", "copy"}}}), IsCommitted());
  }
  for (const std::vector<PartRequest>& requests :
       {std::vector<PartRequest>{{"table", "large", {}, 1s}}, removed_versions}) {
    const PartRequest& request = requests.back();
    for (sim::SimNode* node : {leader_, peer_}) {
      std::vector<Future<Result<Part>>> results;
      for (const PartRequest& each : requests) {
        std::ranges::move(StartResolves(*node, each, 500 / requests.size()),
                          std::back_inserter(results));
      }
      cluster_.scheduler().RunFor(2s);
      EXPECT_TRUE(std::ranges::any_of(results, [](const auto& result) {
        return result.Get().code() == StatusCode::kOverloaded;
      }));
      EXPECT_TRUE(
          node->Run(node->core().Resolve({request.namespace_name, request.name, request.version}))
              .ok());
    }
  }
}

}  // namespace
}  // namespace deed
