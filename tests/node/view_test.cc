// Views, the undo of drops, and restores (S65 to S68), on virtual time.
#include <fmt/core.h>

#include <ranges>
#include <set>

#include "pool/binding.h"
#include "service/restore.h"
#include "sim/world/store_client.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::SizeIs;

using Contents = std::map<std::string, std::string>;  // By part name.

// Longer than the retention period, the collector's rounds and the idle timeout together.
constexpr Duration kCollectionTime = 40s;

// The parameter is true if the namespace is split.
class ViewTest : public ::testing::TestWithParam<bool> {
 protected:
  explicit ViewTest(std::chrono::seconds retention = 5s,
                    Duration cut_interval = ShardingTuning().publication_interval) {
    sim::NodeConfig& config = cluster_.default_config();
    config.tuning.sharding.publication_interval = cut_interval;
    config.options.collector = {.interval = 1s, .retention = retention, .undo_period = 10min};
    config.options.pool_settings.receipt_retention = 10min;
    config.options.max_shard_count = GetParam() ? 3 : 1;
    config.tuning.leader.max_parts_per_change = 4;  // A drop of all parts is deferred.
    config.options.split_load = 50;
    for (const char* server_id : {"n0", "n1", "n2"}) {
      nodes_.push_back(&cluster_.StartNode(server_id));
    }
    for (int index = 0; index < 10; ++index) {
      const std::string name = fmt::format("p{}", index);
      EXPECT_THAT(Publish(*nodes_[0], "t", name, contents_[name] = "content of " + name),
                  IsCommitted());
    }
    if (GetParam()) {
      Split();
    }
  }

  void Split() {
    {
      const BackgroundLoad load(*nodes_[1], "t");
      RunFor(6s);
    }
    RunFor(1s);
    EXPECT_GT(GetCounter("shard.splits"), 0);
    EXPECT_THAT(Commit(GetNode(), {{Drop{"t", "0", /*is_permanent=*/true}}}), IsCommitted());
  }

  sim::SimNode& GetNode() { return *nodes_.back(); }
  void RunFor(Duration duration) { cluster_.scheduler().RunFor(duration); }
  uint64_t GetCounter(const std::string& name) { return cluster_.GetCounters().at(name); }

  void RestartAllNodes() {
    for (sim::SimNode*& node : nodes_) {
      const std::string server_id = node->address();
      cluster_.CrashNode(*node);
      node = &cluster_.StartNode(server_id);
    }
  }

  View OpenView(std::chrono::milliseconds lease) {
    const Result<View> view = GetNode().Run(GetNode().core().OpenView({"t", lease}));
    EXPECT_TRUE(view.ok()) << view.status().message();
    return view.ok() ? *view : View();
  }

  StatusCode RenewView(const View& view) {
    return GetNode().Run(GetNode().core().RenewView({"t", view.id})).code();
  }

  ViewList ListViews() {
    return *GetNode().Run(GetNode().core().ListViews("t", GetNode().runtime().GetTime() + 30s));
  }

  OperationId CommitMutation(Mutation mutation) {
    const Outcome outcome = Commit(GetNode(), {{std::move(mutation)}});
    EXPECT_THAT(outcome, IsCommitted());
    return outcome.operation_id;
  }

  // An error is the only entry.
  Contents ReadNamespace(const std::string& name, std::string revision = "") {
    sim::SimNode& node = GetNode();
    const Result<PartPage> page = node.Run(node.core().ListParts(
        name, {.revision = std::move(revision)}, node.runtime().GetTime() + 30s));
    if (!page.ok()) {
      return {{"error", std::string(GetCodeName(page.code()))}};
    }
    Contents contents;
    for (const PartInfo& part : page->parts) {
      const Result<sim::FileMap> files = node.Run(node.Fetch({name, part.name, part.version}));
      contents[part.name] = files.ok() ? files->at("data.bin") : files.status().message();
    }
    return contents;
  }

  Result<RestoreProgress> Restore(RestoreRequest request) {
    sim::SimNode& node = GetNode();
    const auto stage_part = [&](const Part& part) -> Task<Result<Upload>> {
      DEED_CO_ASSIGN_OR_RETURN(sim::FileMap files, co_await node.ReadFiles(part));
      co_return co_await node.StageFiles(std::move(files));
    };
    return node.Run(
        RestoreParts(node.runtime(), node.core(), stage_part, std::move(request), kNoDeadline));
  }

  // Returns the keys of the objects that hold the bytes of the initial parts.
  std::vector<std::string> FindContentKeys() {
    std::vector<std::string> keys = cluster_.server().objects().ListKeys();
    std::erase_if(keys, [&](const std::string& key) {
      return !std::string(cluster_.server().objects().Get(key)->body).contains("content of p");
    });
    return keys;
  }

  bool IsUnloaded() {
    sim::StoreClient client(cluster_.scheduler(), cluster_.server(), "reader");
    return deed::IsUnloaded(
        client.runtime.Run(ReadBinding(client.pool, ShardId("t"), kNoDeadline))->value);
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  std::vector<sim::SimNode*> nodes_;
  Contents contents_;
};

TEST_P(ViewTest, ViewOutlastsRemovalsAndTakeoversUntilItIsReleased) {
  const View view = OpenView(10min);
  Put replacement = CreatePut(GetNode(), "t", "p1", "new");
  replacement.overwrite = true;
  CommitMutation(std::move(replacement));
  CommitMutation(Rename{"t", "p2", "renamed"});
  CommitMutation(Drop{"t", "", /*is_permanent=*/true});
  RestartAllNodes();
  RunFor(kCollectionTime);
  EXPECT_EQ(ReadNamespace("t", view.revision), contents_);
  EXPECT_THAT(ListViews().views, ElementsAre(testing::Field(&View::id, view.id)));

  EXPECT_TRUE(*GetNode().Run(GetNode().core().ReleaseView({"t", view.id})));
  EXPECT_FALSE(*GetNode().Run(GetNode().core().ReleaseView({"t", view.id})));
  EXPECT_EQ(RenewView(view), StatusCode::kExpired);
  RunFor(kCollectionTime);
  EXPECT_EQ(ReadNamespace("t", view.revision), (Contents{{"error", "expired"}}));
  EXPECT_THAT(FindContentKeys(), IsEmpty());
}

TEST_P(ViewTest, ViewExpiresUnlessItIsRenewed) {
  const View view = OpenView(15s);
  CommitMutation(Drop{"t", "", /*is_permanent=*/true});
  for (int count = 0; count < 3; ++count) {
    RunFor(14s);
    ASSERT_EQ(RenewView(view), StatusCode::kOk);
  }
  EXPECT_EQ(ReadNamespace("t", view.revision), contents_);
  RunFor(15s + kCollectionTime);
  EXPECT_THAT(FindContentKeys(), IsEmpty());
  EXPECT_EQ(RenewView(view), StatusCode::kExpired);
}

TEST_P(ViewTest, DropIsUndoneWithoutCopiesAfterTheRetentionPeriod) {
  RunFor(2s);
  const uint64_t time_ms = GetNode().runtime().GetWallTimeMs();
  RunFor(2s);
  const OperationId id = CommitMutation(Drop{"t"});
  CommitMutation(CreatePut(GetNode(), "t", "p3", "newer"));
  RestartAllNodes();
  RunFor(kCollectionTime);
  EXPECT_THAT(ListViews().drops, ElementsAre(testing::Field(&RestorableDrop::operation_id, id)));

  for (const RestoreRequest& request :
       {RestoreRequest{"t", "before", id}, {"t", "at", {}, time_ms}}) {
    const Result<RestoreProgress> progress = Restore(request);
    ASSERT_TRUE(progress.ok()) << progress.status().message();
    EXPECT_EQ(progress->report.copied_part_count, 0);
    EXPECT_EQ(ReadNamespace(request.to_namespace), contents_);
    EXPECT_EQ(Restore(request)->report.skipped_part_count, contents_.size());
  }

  RestoreRequest request{"t", "t", id};
  EXPECT_EQ(Restore(request).code(), StatusCode::kPreconditionFailed);
  EXPECT_THAT(ReadNamespace("t"), SizeIs(1));
  request.keeps_existing = true;
  EXPECT_EQ(Restore(request)->report.skipped_part_count, 1);
  RunFor(15min);
  EXPECT_EQ(Restore(request).code(), StatusCode::kExpired);
  contents_["p3"] = "newer";
  EXPECT_EQ(ReadNamespace("t"), contents_);
}

TEST_P(ViewTest, DropOfAPrefixIsUndoneWithThatPrefix) {
  const OperationId id = CommitMutation(Drop{"t", "p4"});
  RunFor(kCollectionTime);
  EXPECT_EQ(Restore({"t", "copy", id}).code(), StatusCode::kExpired);
  ASSERT_TRUE(
      Restore({.namespace_name = "t", .to_namespace = "t", .before = id, .prefix = "p4"}).ok());
  EXPECT_EQ(ReadNamespace("t"), contents_);
}

TEST_P(ViewTest, DroppedPartsLeaveTheStoreAfterTheUndoPeriod) {
  CommitMutation(Drop{"t"});
  RunFor(9min);
  EXPECT_THAT(FindContentKeys(), Not(IsEmpty()));
  EXPECT_TRUE(GetParam() || IsUnloaded());
  RunFor(5min);
  EXPECT_THAT(FindContentKeys(), IsEmpty());
}

TEST_P(ViewTest, ErasureEndsTheUndoOfAnIdleNamespace) {
  const OperationId id = CommitMutation(Drop{"t"});
  RunFor(kCollectionTime);
  EXPECT_TRUE(GetParam() || IsUnloaded());
  const Result<CollectorRunReport> report =
      GetNode().Run(GetNode().core().EraseGarbage(0s, GetNode().runtime().GetTime() + 2min));
  ASSERT_TRUE(report.ok()) << report.status().message();
  EXPECT_THAT(FindContentKeys(), IsEmpty());
  EXPECT_EQ(Restore({"t", "copy", id}).code(), StatusCode::kExpired);
}

TEST_P(ViewTest, RestoreBeforeAnOperationHasExactlyTheEarlierOnes) {
  CommitMutation(CreatePut(GetNode(), "t", "earlier", contents_["earlier"] = "content"));
  if (GetParam()) {
    RunFor(25s);  // For a logged cut (S262).
  }
  const OperationId id = CommitMutation(Rename{"t", "p5", "renamed"});
  CommitMutation(Remove{"t", "p6"});
  CommitMutation(CreatePut(GetNode(), "t", "later"));
  const Result<RestoreProgress> progress = Restore({"t", "copy", id});
  ASSERT_TRUE(progress.ok()) << progress.status().message();
  EXPECT_EQ(ReadNamespace("copy"), contents_);
  RunFor(kCollectionTime);
  EXPECT_EQ(Restore({"t", "late", id}).code(), StatusCode::kExpired);
}

Task<> RenameRepeatedly(sim::SimNode& node, std::string name) {
  for (int count = 0; count < 40; ++count) {
    const std::string source = std::exchange(name, name + "x");
    const Result<Outcome> outcome = co_await node.core().Commit({{Rename{"t", source, name}}});
    EXPECT_THAT(ExpectOutcome(outcome), IsCommitted());
  }
}

// A delayed message outlasts the pause of the other shards, which invalidates the cut (S65).
TEST_P(ViewTest, ViewHasEachTransactionWholeAlthoughMessagesAreDelayed) {
  cluster_.network().SetOptions({.delay_probability = 0.2, .max_delay = 800ms});
  for (const auto& [name, content] : contents_) {
    nodes_[0]->tasks().Spawn(RenameRepeatedly(*nodes_[0], name));
  }
  std::vector<View> views(30);
  for (View& view : views) {
    view = OpenView(60min);
    RunFor(300ms);
  }
  cluster_.network().SetOptions({});
  for (const View& view : views) {
    const Contents state = ReadNamespace("t", view.revision);
    EXPECT_TRUE(std::ranges::equal(std::views::values(state), std::views::values(contents_)))
        << testing::PrintToString(state);
  }
}

// Reading all states of a split namespace can take over 5 s.
class RetainedStateTest : public ViewTest {
 protected:
  RetainedStateTest() : ViewTest(/*retention=*/30s, /*cut_interval=*/300ms) {}
};

TEST_P(RetainedStateTest, StateAtAnyTimeHasEachTransactionWhole) {
  RunFor(1s);
  const uint64_t start_time_ms = GetNode().runtime().GetWallTimeMs();
  for (const auto& [name, content] : contents_) {
    nodes_[0]->tasks().Spawn(RenameRepeatedly(*nodes_[0], name));
  }
  RunFor(5s);
  std::set<std::string> first_names;
  for (uint64_t offset_ms = 0; offset_ms < 4000; offset_ms += 230) {
    const Result<RestoreReport> point =
        GetNode().Run(GetNode().core().FindRestorePoint({"t", "", {}, start_time_ms + offset_ms}));
    ASSERT_TRUE(point.ok()) << point.status().message();
    const Contents state = ReadNamespace("t", point->revision);
    EXPECT_TRUE(std::ranges::equal(std::views::values(state), std::views::values(contents_)))
        << testing::PrintToString(state);
    first_names.insert(state.begin()->first);
  }
  EXPECT_TRUE(!GetParam() || first_names.size() > 3);
}

INSTANTIATE_TEST_SUITE_P(Shards, ViewTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(Shards, RetainedStateTest, testing::Bool());

using UnsplitViewTest = ViewTest;

TEST_P(UnsplitViewTest, RestoreCopiesOnlyThePartsWithoutAReference) {
  RunFor(2s);
  const uint64_t time_ms = GetNode().runtime().GetWallTimeMs();
  RunFor(1s);
  const OperationId id = CommitMutation(Remove{"t", "p5"});
  CommitMutation(CreatePut(GetNode(), "t", "later"));
  for (const RestoreRequest& request :
       {RestoreRequest{"t", "before", id}, {"t", "at", {}, time_ms}}) {
    const Result<RestoreProgress> progress = Restore(request);
    ASSERT_TRUE(progress.ok()) << progress.status().message();
    EXPECT_EQ(progress->report.copied_part_count, 1);
  }
  RunFor(kCollectionTime);
  EXPECT_EQ(ReadNamespace("before"), contents_);
  EXPECT_EQ(ReadNamespace("at"), contents_);
  EXPECT_EQ(Restore({"t", "late", id}).code(), StatusCode::kExpired);
  EXPECT_EQ(Restore({"t", "late", GetNode().core().CreateOperationId()}).code(),
            StatusCode::kNotFound);
}

TEST_P(UnsplitViewTest, ViewOutlastsASplit) {
  cluster_.default_config().options.max_shard_count = 3;
  const View view = OpenView(10min);
  RestartAllNodes();
  Split();
  CommitMutation(Remove{"t", "p6"});
  RunFor(kCollectionTime);
  EXPECT_THAT(ReadNamespace("t"), Not(Contains(testing::Key("p6"))));
  EXPECT_EQ(ReadNamespace("t", view.revision), contents_);
  EXPECT_EQ(RenewView(view), StatusCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(Shards, UnsplitViewTest, testing::Values(false));

}  // namespace
}  // namespace deed
