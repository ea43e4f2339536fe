// The choice between an inline payload and a pack, and the limits of packs.
#include <fmt/core.h>

#include "attempt/store_controller.h"
#include "routing/packs/pack_writer.h"
#include "runtime/combinators.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

class PayloadPathTest : public ::testing::Test {
 protected:
  void StartNodes(LinkState path_state) {
    leader_ = &cluster_.StartNode("leader");
    FlowTuning& tuning = cluster_.default_config().tuning.admission;
    if (path_state == LinkState::kBusy) {  // No headroom suffices, and no queue is short.
      tuning.min_spare_headroom = 2;
      tuning.busy_bytes_per_second = 1;
      tuning.min_pack_delay = -60min;
    } else if (path_state == LinkState::kCongested) {  // Any large write congests the link.
      tuning.min_slow_write_count = 0;
      tuning.large_write_lifetime = 60min;
    }
    origin_ = &cluster_.StartNode("origin");
    origin_->pool().controller->link().RecordWrite(origin_->runtime().GetTime(), 60ms, 1 << 20);
    EXPECT_THAT(Publish(*leader_, "remote", "source"), IsCommitted());
    EXPECT_THAT(Publish(*origin_, "local", "source"), IsCommitted());
  }

  void CommitAndVerify(const std::string& table, const std::string& name, bool is_merge = false) {
    Transaction transaction{{CreatePut(*origin_, table, name, content_)}};
    if (is_merge) {
      transaction.mutations.emplace_back(Remove{table, "source"});
    }
    ASSERT_THAT(Commit(*origin_, transaction), IsCommitted());
    EXPECT_EQ(leader_->Run(leader_->Fetch({table, name}))->at("data.bin"), content_);
  }

  uint64_t GetCounter(const std::string& name) { return cluster_.GetCounters()[name]; }

  sim::Cluster cluster_{{.latency = kS3Latency}};
  sim::SimNode* leader_ = nullptr;
  sim::SimNode* origin_ = nullptr;
  std::string content_ = std::string(100'000, 'x');
};

TEST_F(PayloadPathTest, MergeStaysInlineOnSpareLinks) {
  StartNodes(LinkState::kSpare);
  CommitAndVerify("remote", "merged", /*is_merge=*/true);
  EXPECT_EQ(GetCounter("data.packs_written"), 0);
}

TEST_F(PayloadPathTest, BackgroundPutUsesAPackOnSpareLinks) {
  StartNodes(LinkState::kSpare);
  for (const char* table : {"remote", "local"}) {
    Put put = CreatePut(*origin_, table, "temporary", content_);
    put.is_background = true;
    ASSERT_THAT(Commit(*origin_, {{put}}), IsCommitted());
    EXPECT_EQ(leader_->Run(leader_->Fetch({table, "temporary"}))->at("data.bin"), content_);
  }
  EXPECT_EQ(GetCounter("node.background_payloads"), 2);
}

TEST_F(PayloadPathTest, RetryMayOmitTheBackgroundMark) {
  StartNodes(LinkState::kSpare);
  Put put = CreatePut(*origin_, "remote", "merged", content_);
  put.is_background = true;
  const Outcome first = Commit(*origin_, {{put}});
  ASSERT_THAT(first, IsCommitted());
  const Outcome retry =
      Commit(*origin_, {{CreatePut(*origin_, "remote", "merged", content_)}, first.operation_id});
  ASSERT_THAT(retry, IsCommitted());
  EXPECT_EQ(retry.parts.at(0).version, first.parts.at(0).version);
}

TEST_F(PayloadPathTest, OnlyMergesAndLargePublishesUsePacksOnBusyLinks) {
  StartNodes(LinkState::kBusy);
  for (const char* table : {"remote", "local"}) {
    CommitAndVerify(table, "published");
    CommitAndVerify(table, "merged", /*is_merge=*/true);
  }
  EXPECT_EQ(GetCounter("node.payloads_packed"), 2);
  content_.resize(500'000);
  CommitAndVerify("remote", "large");
  EXPECT_EQ(GetCounter("node.payloads_packed"), 3);
  EXPECT_EQ(GetCounter("node.background_payloads"), 2);
}

TEST_F(PayloadPathTest, PublishBypassesOnlyARemoteLeaderOnCongestedLinks) {
  StartNodes(LinkState::kCongested);
  CommitAndVerify("local", "part");
  EXPECT_EQ(GetCounter("node.payloads_packed"), 0);
  CommitAndVerify("remote", "part");
  EXPECT_EQ(GetCounter("node.payloads_packed"), 1);
}

TEST_F(PayloadPathTest, NamespacesShareAPack) {
  StartNodes(LinkState::kCongested);
  constexpr size_t kTableCount = 20;
  const auto get_table = [](size_t index) { return fmt::format("table{}", index); };
  for (size_t index = 0; index < kTableCount; ++index) {
    EXPECT_THAT(Publish(*leader_, get_table(index), "first"), IsCommitted());
  }
  const auto publish = [&](size_t index) -> Task<Status> {
    EXPECT_THAT(
        ExpectOutcome(co_await origin_->Publish({get_table(index), "part", {}},
                                                {{"data.bin", content_ + get_table(index)}}, 30s)),
        IsCommitted());
    co_return Status();
  };
  EXPECT_TRUE(
      origin_->Run(RunInParallel(origin_->runtime(), kTableCount, kTableCount, publish)).ok());
  EXPECT_EQ(GetCounter("node.payloads_packed"), kTableCount);
  EXPECT_LE(GetCounter("data.packs_written"), kTableCount / 2);
  for (size_t index = 0; index < kTableCount; ++index) {
    EXPECT_EQ(leader_->Run(leader_->Fetch({get_table(index), "part"}))->at("data.bin"),
              content_ + get_table(index));
  }
}

TEST_F(PayloadPathTest, RetryOfTheCallerReusesItsPack) {
  StartNodes(LinkState::kCongested);
  CommitAndVerify("remote", "first");
  const OperationId id = origin_->core().CreateOperationId();
  EXPECT_EQ(Commit(*origin_, {{CreatePut(*origin_, "remote", "part", content_)}, id, 5ms}).kind,
            OutcomeKind::kUnresolved);
  EXPECT_THAT(Commit(*origin_, {{CreatePut(*origin_, "remote", "part", content_)}, id}),
              IsCommitted());
  EXPECT_EQ(GetCounter("node.packed_payloads_reused"), 1);
  EXPECT_EQ(GetCounter("data.packs_written"), 2);
  EXPECT_EQ(leader_->Run(leader_->Fetch({"remote", "part"}))->at("data.bin"), content_);
}

TEST_F(PayloadPathTest, SameIdWithOtherContentReusesNoPack) {
  StartNodes(LinkState::kCongested);
  CommitAndVerify("remote", "first");
  const OperationId id = origin_->core().CreateOperationId();
  const std::string other_content(content_.size(), 'y');
  EXPECT_EQ(
      Commit(*origin_, {{CreatePut(*origin_, "remote", "part", other_content)}, id, 5ms}).kind,
      OutcomeKind::kUnresolved);
  EXPECT_THAT(Commit(*origin_, {{CreatePut(*origin_, "remote", "part", content_)}, id}),
              IsCommitted());
  EXPECT_EQ(leader_->Run(leader_->Fetch({"remote", "part"}))->at("data.bin"), content_);
}

TEST_F(PayloadPathTest, FailedPackSuspendsPacks) {
  StartNodes(LinkState::kCongested);
  const BackgroundLoad load(*leader_, "remote");  // Keeps the table at its leader.
  cluster_.server().SetFaults({{.key_prefix = "packs/", .error_before_apply = 1}});
  CommitAndVerify("remote", "delayed");
  const TimePoint start_time = origin_->runtime().GetTime();
  CommitAndVerify("remote", "inline");
  EXPECT_LT(origin_->runtime().GetTime() - start_time, 1s);
  EXPECT_EQ(GetCounter("node.failed_packs"), 1);
  cluster_.server().SetFaults({});
  cluster_.scheduler().RunFor(15s);
  CommitAndVerify("remote", "packed");
  EXPECT_EQ(GetCounter("node.payloads_packed"), 1);
}

TEST_F(PayloadPathTest, LargeBackgroundPacksTakeTurnsOnABusyLink) {
  StartNodes(LinkState::kSpare);
  PackWriter packs(origin_->pool(), origin_->core().GetReferenceSource());
  for (int count = 0; count < FlowTuning().min_slow_write_count * 2; ++count) {
    origin_->pool().controller->link().RecordWrite(origin_->runtime().GetTime(), 5s, 1 << 20);
  }
  size_t max_in_flight_count = 0;
  size_t in_flight_count = 0;
  origin_->store().SetInterceptor([&](const sim::StoreEvent& event) {
    if (event.method == StoreMethod::kPut && event.key.starts_with("packs/")) {
      in_flight_count += event.is_reply ? -1 : 1;
      max_in_flight_count = std::max(max_in_flight_count, in_flight_count);
    }
    return event.is_reply ? 0ms : 20ms;
  });
  const Cord payload(std::string(size_t{1} << 20, 'x'));
  std::vector<Future<Result<PackWriter::Location>>> locations;
  TaskScope scope(origin_->runtime());
  for (uint64_t index = 0; index < 8; ++index) {
    const PackWriter::PayloadKey key{.content_digest = index, .size_bytes = payload.size()};
    locations.push_back(
        SpawnFuture(scope, packs.StorePayload(PackQueue::kBackground, key, payload, kNoDeadline)));
  }
  origin_->Run(scope.Join());
  origin_->store().SetInterceptor(nullptr);
  for (const auto& location : locations) {
    ASSERT_TRUE(location.Get().ok());
    EXPECT_EQ(location.Get()->pack_size, FlowTuning().max_background_pack_bytes);
  }
  EXPECT_EQ(max_in_flight_count, 1);
}

TEST_F(PayloadPathTest, PayloadsStayInlineWhileTheStoreThrottles) {
  StartNodes(LinkState::kCongested);
  const BackgroundLoad leader_load(*leader_, "remote");
  const BackgroundLoad local_load(*origin_, "local");
  const BackgroundLoad remote_load(*origin_, "remote");
  cluster_.scheduler().RunFor(1s);
  EXPECT_GT(GetCounter("data.packs_written"), 10);
  cluster_.server().SetLimits({.writes_per_second = 16});
  cluster_.scheduler().RunFor(10s);
  const uint64_t initial_pack_count = GetCounter("data.packs_written");
  const size_t initial_commit_count = remote_load.committed_count();
  cluster_.scheduler().RunFor(30s);
  EXPECT_LE(GetCounter("data.packs_written") - initial_pack_count, 30);
  EXPECT_GT(GetCounter("node.payloads_kept_inline"), 2500);
  EXPECT_GE(remote_load.committed_count() - initial_commit_count, 2800);
  EXPECT_EQ(remote_load.failed_count(), 0);
}

TEST_F(PayloadPathTest, UnprovenBytesAreBoundedAndUnusedEntriesExpire) {
  StartNodes(LinkState::kSpare);
  PackWriter packs(origin_->pool(), origin_->core().GetReferenceSource());
  const Cord payload(content_);
  const auto key = PackWriter::PayloadKey::Create({}, payload);
  EXPECT_FALSE(origin_
                   ->Run(packs.StorePayload(PackQueue::kForeground, key, payload,
                                            origin_->runtime().GetTime() + 1ms))
                   .ok());
  EXPECT_TRUE(packs.CanAcceptPayload(PackWriter::kMaxUnprovenBytes - payload.size()));
  EXPECT_FALSE(packs.CanAcceptPayload(PackWriter::kMaxUnprovenBytes - payload.size() + 1));
  cluster_.scheduler().RunFor(2s);
  EXPECT_TRUE(packs.CanAcceptPayload(PackWriter::kMaxUnprovenBytes));
  EXPECT_TRUE(packs.HasPayload(key));
  cluster_.scheduler().RunFor(10s);
  EXPECT_FALSE(packs.HasPayload(key));
}

}  // namespace
}  // namespace deed
