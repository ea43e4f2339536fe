// S92 without an abort: the gateway crashes while the network holds its forwarded write.
#include <gtest/gtest.h>

#include "leader/write_history.h"
#include "runtime/combinators.h"
#include "sim/cluster/cluster.h"
#include "sim/gateway/sim_gateway.h"

namespace deed {
namespace {

class CallerFenceTest : public testing::Test {
 protected:
  static sim::WriteTry CreateWrite(std::string content, bool requires_absence = false) {
    return {.bucket = "bucket",
            .key = "key",
            .content = std::move(content),
            .requires_absence = requires_absence,
            .caller = std::make_shared<sim::SimCaller>()};
  }

  static void WriteObject(sim::SimGateway& gateway, sim::WriteTry write) {
    const Result<Outcome> outcome = gateway.node().Run(gateway.WriteObject(std::move(write), 1min));
    ASSERT_TRUE(outcome.ok()) << outcome.status().message();
    EXPECT_EQ(outcome->kind, OutcomeKind::kCommitted);
  }

  static void CommitMutations(sim::SimNode& node, std::vector<Mutation> mutations) {
    EXPECT_EQ(node.Run(node.core().Commit({std::move(mutations)}))->kind, OutcomeKind::kCommitted);
  }

  void SetUp() override {
    WriteObject(leader_, CreateWrite("initial"));
    WriteObject(*gateway_, CreateWrite("initial"));
  }

  void CrashGateway() {
    sim::SimNode& node = gateway_->node();
    gateway_.reset();
    cluster_.CrashNode(node);
  }

  // The network holds the forwarded operation until ReadFinalObject.
  void SendDelayedWriteAndCrash(bool requires_absence = false) {
    cluster_.network().SetLink(gateway_->node().address(), leader_.node().address(),
                               sim::LinkState::kRetransmitting);
    // A create first forwards the claim of its id to the leader of the markers.
    const uint64_t forward_count =
        GetCounter("node.operations_forwarded") + (requires_absence ? 2 : 1);
    SpawnFuture(gateway_->node().tasks(),
                gateway_->WriteObject(CreateWrite("delayed", requires_absence), 1min));
    while (GetCounter("node.operations_forwarded") < forward_count) {
      cluster_.scheduler().RunFor(1ms);
    }
    CrashGateway();
  }

  // Returns the content of the object, once the network is empty.
  std::string ReadFinalObject() {
    cluster_.network().RestoreLinks();
    cluster_.scheduler().RunFor(10s);
    const auto files = leader_.node().Run(leader_.node().Fetch({"bucket", "key"}));
    EXPECT_TRUE(files.ok() || files.code() == StatusCode::kNotFound);
    return files.ok() ? files->at("data") : "";
  }

  // Makes another node the leader of the bucket's markers.
  void SeparateMarkers() {
    CommitMutations(cluster_.StartNode("markers"),
                    {Put{.namespace_name = "bucket/s3-writes", .name = "part", .is_empty = true}});
  }

  uint64_t GetCounter(const std::string& name) { return cluster_.GetCounters()[name]; }

  sim::Cluster cluster_;
  sim::SimGateway leader_{cluster_.StartNode("leader")};
  std::optional<sim::SimGateway> gateway_{std::in_place, cluster_.StartNode("gateway")};
};

TEST_F(CallerFenceTest, ADelayedWriteCommitsIfOnlyOtherNamesWereWritten) {
  SendDelayedWriteAndCrash();
  WriteObject(leader_, {"bucket", "other", "later"});
  EXPECT_EQ(ReadFinalObject(), "delayed");
}

TEST_F(CallerFenceTest, ADelayedWriteDoesNotReplaceALaterOne) {
  SendDelayedWriteAndCrash();
  WriteObject(leader_, {"bucket", "key", "later"});
  EXPECT_EQ(ReadFinalObject(), "later");
}

TEST_F(CallerFenceTest, ADelayedWriteDoesNotUndoTheDeletionOfAnAbsentObject) {
  WriteObject(*gateway_, CreateWrite(""));
  SendDelayedWriteAndCrash();
  WriteObject(leader_, {"bucket", "key", ""});
  EXPECT_EQ(ReadFinalObject(), "");
}

TEST_F(CallerFenceTest, ADelayedWriteDoesNotUndoADrop) {
  SendDelayedWriteAndCrash();
  CommitMutations(leader_.node(), {Drop{.namespace_name = "bucket", .prefix = "k"}});
  EXPECT_EQ(ReadFinalObject(), "");
}

TEST_F(CallerFenceTest, ADelayedWriteDoesNotUndoATransactionWithTwoPhases) {
  SeparateMarkers();
  SendDelayedWriteAndCrash();
  CommitMutations(leader_.node(), {Remove{"bucket", "key"}, Remove{"bucket/s3-writes", "part"}});
  ASSERT_GT(GetCounter("shard.commits"), 0);
  EXPECT_EQ(ReadFinalObject(), "");
}

TEST_F(CallerFenceTest, ADelayedWriteWithTwoPhasesDoesNotUndoADeletion) {
  SeparateMarkers();
  SendDelayedWriteAndCrash(/*requires_absence=*/true);
  WriteObject(leader_, {"bucket", "key", ""});
  EXPECT_EQ(ReadFinalObject(), "");
  EXPECT_EQ(GetCounter("shard.aborted_tries"), 1);
  WriteObject(leader_, CreateWrite("created", /*requires_absence=*/true));  // No lock remains.
  EXPECT_GT(GetCounter("shard.commits"), 0);
}

TEST_F(CallerFenceTest, AFenceOfAnEarlierTermIsRefused) {
  SendDelayedWriteAndCrash();
  sim::SimGateway other(cluster_.StartNode("other"));
  cluster_.network().SetAllLinks(other.node().address(), sim::LinkState::kRefusing);
  WriteObject(other, {"bucket", "key", "later"});  // Each of these takes the bucket over.
  WriteObject(leader_, {"bucket", "other", "later"});
  const uint64_t check_count = GetCounter("node.caller_checks");
  EXPECT_EQ(ReadFinalObject(), "later");
  EXPECT_EQ(GetCounter("node.caller_checks"), check_count + 1);
}

TEST_F(CallerFenceTest, AWriteWithoutContentionNeedsOneRequest) {
  const uint64_t check_count = GetCounter("node.caller_checks");
  for (int index = 0; index < 5; ++index) {
    WriteObject(*gateway_, CreateWrite("again"));
  }
  EXPECT_EQ(GetCounter("node.caller_checks"), check_count);
}

TEST_F(CallerFenceTest, AWriteCommitsAlthoughOthersWriteItsNameDuringEachCheck) {
  sim::SimNode& node = leader_.node();
  const auto write_repeatedly = [&]() -> Task<> {
    for (int index = 0; index < 2000; ++index) {
      SpawnFuture(node.tasks(), leader_.WriteObject({"bucket", "key", "other"}, 1min));
      co_await Sleep(node.runtime(), 100us);
    }
  };
  node.tasks().Spawn(write_repeatedly());
  cluster_.scheduler().RunFor(1ms);
  const auto result =
      SpawnFuture(gateway_->node().tasks(), gateway_->WriteObject(CreateWrite("checked"), 1min));
  cluster_.scheduler().RunFor(10s);
  ASSERT_TRUE(result.IsReady() && result.Get().ok());
  EXPECT_EQ(GetCounter("node.caller_checks_with_locks"), 1);
  EXPECT_EQ(ReadFinalObject(), "other");  // It did not have to wait for the last of them.
}

TEST_F(CallerFenceTest, ACopyKeepsItsLockWhileItReadsItsSourceFromAnotherLeader) {
  sim::SimNode& source_node = gateway_->node();
  CommitMutations(source_node, {Put{.namespace_name = "source", .name = "a", .is_empty = true}});
  const Clone copy{.namespace_name = "source",
                   .name = "a",
                   .to_name = "key",
                   .to_namespace = "bucket",
                   .overwrite = true};
  sim::SimCaller caller;
  sim::SimNode& node = leader_.node();
  const auto write_repeatedly = [&]() -> Task<> {
    for (int index = 0; index < 2000; ++index) {
      SpawnFuture(node.tasks(), leader_.WriteObject({"bucket", "key", "other"}, 1min));
      co_await Sleep(node.runtime(), 1ms);
    }
  };
  node.tasks().Spawn(write_repeatedly());
  cluster_.scheduler().RunFor(1ms);
  const uint64_t check_count = GetCounter("node.caller_checks");
  const auto result =
      SpawnFuture(source_node.tasks(), source_node.core().Commit({.mutations = {copy}}, &caller));
  cluster_.scheduler().RunFor(20s);
  ASSERT_TRUE(result.IsReady() && result.Get().ok());
  EXPECT_EQ(GetCounter("node.caller_checks"), check_count + 2);
}

TEST_F(CallerFenceTest, ACopyGetsNoTtl) {
  CommitMutations(leader_.node(),
                  {Put{.namespace_name = "bucket", .name = "a", .is_empty = true, .ttl = 1min}});
  CommitMutations(leader_.node(), {Clone{"bucket", "a", "clone"}});
  const auto resolve = [&](const std::string& name) {
    return leader_.node().Run(leader_.node().core().Resolve({"bucket", name}))->info;
  };
  sim::WriteTry copy = CreateWrite("copy");
  copy.copy_source = BoundName{"bucket", "a", resolve("a").version};
  WriteObject(*gateway_, std::move(copy));
  EXPECT_EQ(resolve("key").ttl_ms, 0);
  EXPECT_EQ(resolve("clone").ttl_ms, 60'000);
}

TEST(WriteHistoryTest, ItReportsWhatItHasForgotten) {
  const auto create_scope = [](const std::string& name) {
    pb::Scope scope;
    scope.add_names(name);
    return scope;
  };
  WriteHistory history;
  history.Start(1);
  history.RecordWrite(create_scope("first"));
  for (int index = 1; index < 1024; ++index) {
    history.RecordWrite(create_scope("other"));
  }
  EXPECT_TRUE(history.MayHaveWriteSince(0, create_scope("first")));
  EXPECT_FALSE(history.MayHaveWriteSince(0, create_scope("unwritten")));
  history.RecordWrite(create_scope("other"));
  EXPECT_TRUE(history.MayHaveWriteSince(0, create_scope("first")));
  EXPECT_FALSE(history.MayHaveWriteSince(1, create_scope("first")));
}

}  // namespace
}  // namespace deed
