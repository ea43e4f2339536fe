// Live parts prove an operation whose receipt has expired, whichever shards have them (S14).
#include <fmt/core.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "catalog/queries.h"
#include "cluster_fixture.h"
#include "format/shard_name.h"
#include "routing/outcomes/outcome_fanout.h"

namespace deed {
namespace {

constexpr size_t kLivePartNodeCount = 4;
constexpr size_t kLivePartCount = 20;

TEST(LivePartTest, RetriesWaitsAndAbortsFindThePartsOfAllShards) {
  sim::Cluster cluster;
  NodeOptions& options = cluster.default_config().options;
  options.max_shard_count = kLivePartNodeCount;
  options.split_load = 50;
  options.pool_settings.receipt_retention = 20s;
  std::vector<sim::SimNode*> nodes;
  for (size_t index = 0; index < kLivePartNodeCount; ++index) {
    nodes.push_back(&cluster.StartNode(fmt::format("n{}", index)));
  }
  sim::SimNode& node = *nodes[0];
  const auto commit = [&](const std::string& prefix, OperationId id, const std::string& content) {
    Transaction transaction{{}, id};
    for (size_t index = 0; index < kLivePartCount; ++index) {
      transaction.mutations.emplace_back(
          CreatePut(node, "t", fmt::format("{}{:02}", prefix, index), content));
    }
    return Commit(node, std::move(transaction));
  };
  std::vector<std::pair<std::string, Outcome>> outcomes;
  const OperationId derived_id = OperationId::Derive(node.runtime().GetWallTimeMs(), "key");
  outcomes.emplace_back("derived", commit("derived", derived_id, "content"));
  outcomes.emplace_back("before", commit("before", node.core().CreateOperationId(), "content"));
  {
    const BackgroundLoad load(*nodes[1], "t");
    cluster.scheduler().RunFor(8s);
  }
  ASSERT_GT(cluster.GetCounters().at("shard.splits"), 0);
  outcomes.emplace_back("after", commit("after", node.core().CreateOperationId(), "content"));
  cluster.scheduler().RunFor(2min);

  for (const auto& [prefix, outcome] : outcomes) {
    const OperationRequest request{"t", outcome.operation_id};
    for (const Outcome& repeated : {commit(prefix, outcome.operation_id, "content"),
                                    ExpectOutcome(node.Run(node.core().WaitForOperation(request))),
                                    ExpectOutcome(node.Run(node.core().AbortOperation(request)))}) {
      ASSERT_THAT(repeated, IsCommitted()) << prefix;
      EXPECT_FALSE(repeated.evidence);
      EXPECT_TRUE(std::ranges::equal(repeated.parts, outcome.parts, {}, &BoundName::version,
                                     &BoundName::version));
    }
    EXPECT_EQ(commit(prefix, outcome.operation_id, "other").reason, Reason::kBelowHorizon);
  }
}

// S33: one shard can keep a receipt after the horizon of another has passed its id.
TEST(LivePartTest, AnEarlyReplyFromALivePartHidesNoReceiptOfAnotherShard) {
  sim::Cluster cluster;
  sim::SimNode& node = cluster.StartNode("n0");
  pb::ShardMap map;
  map.add_generations()->set_shard_count(2);
  ShardMapCache maps;
  maps.Update("t", map);
  const OperationId id = node.core().CreateOperationId();
  pb::Reply live_part_reply = MakeReply(pb::Reply::OK);
  live_part_reply.mutable_receipt()->add_bound_names()->set_name("part");
  pb::Reply receipt_reply = live_part_reply;
  receipt_reply.mutable_receipt()->mutable_slot();
  const auto ask_shards = [&](const Result<pb::Reply>& late_reply) {
    const auto query = [&](std::string shard_name, uint32_t generation) -> Task<Result<pb::Reply>> {
      if (shard_name == GetShardName("t", GetShardNumbers(map, generation).front())) {
        co_return live_part_reply;
      }
      co_await Sleep(node.runtime(), 100ms);
      co_return late_reply;
    };
    return node.Run(AskPossibleHomes(node.runtime(), maps, "t", {std::string(ViewBytes(id.bytes))},
                                     query, kNoDeadline));
  };

  EXPECT_TRUE(ask_shards(receipt_reply)->receipt().has_slot());
  EXPECT_EQ(ask_shards(Status(StatusCode::kUnavailable, "no leader")).code(),
            StatusCode::kUnavailable);
  for (const pb::Reply::Code code : {pb::Reply::BELOW_HORIZON, pb::Reply::NO_RECEIPT}) {
    EXPECT_EQ(ask_shards(MakeReply(code))->receipt().bound_names_size(), 1);
  }
}

TEST(LivePartTest, AnExpiredClaimGivesNoErrorAndNoFalseHome) {
  sim::Cluster cluster;
  cluster.default_config().options.pool_settings.receipt_retention = 20s;
  sim::SimNode& node = cluster.StartNode("n0");
  ASSERT_THAT(Publish(node, "b", "part"), IsCommitted());
  const OperationId id =
      Commit(node, {{CreatePut(node, "a", "part"), Rename{"b", "part", "part", "c"}}}).operation_id;
  cluster.scheduler().RunFor(2min);
  for (const auto method : {&NodeCore::WaitForOperation, &NodeCore::AbortOperation}) {
    EXPECT_EQ(ExpectOutcome(node.Run((node.core().*method)({"b", id}))).reason,
              Reason::kBelowHorizon);
    const Outcome outcome = ExpectOutcome(node.Run((node.core().*method)({"c", id})));
    EXPECT_THAT(outcome, IsCommitted());
    EXPECT_EQ(outcome.home_namespace, "");
    EXPECT_EQ(ExpectOutcome(node.Run((node.core().*method)({"a", id}))).home_namespace, "a");
  }
}

TEST(LivePartTest, ReportedHorizonSurvivesACrashOfTheLeader) {
  sim::Cluster cluster;
  NodeOptions& options = cluster.default_config().options;
  options.max_shard_count = 2;
  options.split_load = 50;
  options.pool_settings.receipt_retention = 20s;
  sim::SimNode& leader = cluster.StartNode("leader");
  cluster.StartNode("other");
  const OperationRequest request{"t", leader.core().CreateOperationId()};
  const auto abort = [&] {
    return ExpectOutcome(leader.Run(leader.core().AbortOperation(request)));
  };
  ASSERT_EQ(abort().kind, OutcomeKind::kRefused);
  {  // The root keeps the receipt, and the search for live parts no longer reads it.
    const BackgroundLoad load(leader, "t");
    cluster.scheduler().RunFor(8s);
  }
  ASSERT_GT(cluster.GetCounters().at("shard.splits"), 0);
  cluster.scheduler().RunFor(11s);
  leader.store().SetInterceptor([](const sim::StoreEvent& event) -> Duration {
    return event.method == StoreMethod::kPut && !event.is_reply ? 200ms : 0ms;
  });
  const TimePoint deadline = cluster.scheduler().GetTime() + 1min;
  while (abort().reason != Reason::kBelowHorizon) {
    ASSERT_LT(cluster.scheduler().GetTime(), deadline);
    cluster.scheduler().RunFor(2ms);
  }
  cluster.CrashNode(leader);
  sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
  EXPECT_EQ(ExpectOutcome(reader.Run(reader.core().WaitForOperation(request))).reason,
            Reason::kBelowHorizon);
}

}  // namespace
}  // namespace deed
