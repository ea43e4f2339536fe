// Renames and exchanges of namespaces (S152-S155), on virtual time.
#include <fmt/core.h>

#include "catalog/internal_parts.h"
#include "catalog/version.h"
#include "deed/limits.h"
#include "fsck/fsck.h"
#include "leader/catalog_maintainer.h"
#include "node/node_components.h"
#include "repack/shard_scan.h"
#include "runtime/combinators.h"
#include "service/restore.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class TransferTest : public ::testing::Test {
 protected:
  TransferTest() {
    sim::NodeConfig& config = cluster_.default_config();
    config.options.collector = {.interval = 1s, .retention = 2s};
    config.options.max_shard_count = 3;
    config.options.split_load = 50;
    config.tuning.leader.catalog.flush_bytes = 40'000;
  }

  void StartNodes() {
    for (const char* server_id : {"n0", "n1", "n2"}) {
      nodes_.push_back(&cluster_.StartNode(server_id));
    }
  }

  sim::SimNode& GetNode() { return *nodes_[0]; }
  uint64_t GetCounter(const std::string& name) { return cluster_.GetCounters()[name]; }

  // The content of each part is its namespace and its name. Most parts are in runs afterwards.
  void FillTable(const std::string& namespace_name, size_t part_count) {
    Transaction transaction;
    for (size_t index = 0; index < part_count; ++index) {
      const std::string name = fmt::format("p{}", index);
      transaction.mutations.emplace_back(
          CreatePut(GetNode(), namespace_name, name, namespace_name + name));
    }
    ASSERT_THAT(Commit(GetNode(), std::move(transaction)), IsCommitted());
    cluster_.scheduler().RunFor(3s);
    ASSERT_THAT(Publish(GetNode(), namespace_name, "resident", namespace_name + "resident"),
                IsCommitted());
  }

  std::vector<PartInfo> ListInfos(const std::string& namespace_name, std::string revision = {}) {
    const Result<PartPage> page = GetNode().Run(GetNode().core().ListParts(
        namespace_name, {.limit = 10'000, .revision = std::move(revision)}, kNoDeadline));
    EXPECT_TRUE(page.ok()) << page.status().message();
    return page.ok() ? page->parts : std::vector<PartInfo>();
  }

  // Returns all fields but the versions.
  std::vector<std::string> DescribeParts(const std::string& namespace_name) {
    std::vector<std::string> descriptions;
    for (const PartInfo& part : ListInfos(namespace_name)) {
      descriptions.push_back(fmt::format("{} {} {} {} {} {}", part.name, part.owner,
                                         part.operation_id.ToString(), part.manifest_id,
                                         part.commit_time_ms, part.sequence));
    }
    return descriptions;
  }

  // Returns the content, or the code of the error.
  std::string ReadContent(PartRequest request) {
    const Result<sim::FileMap> files = nodes_[1]->Run(nodes_[1]->Fetch(std::move(request)));
    return files.ok() ? files->at("data.bin") : std::string(GetCodeName(files.code()));
  }

  std::vector<std::string> ListNamespaces() {
    return GetNode().Run(GetNode().core().ListNamespaces({}, kNoDeadline))->namespace_names;
  }

  bool HasObjectWith(std::string_view text) {
    ObjectTable& objects = cluster_.server().objects();
    return std::ranges::any_of(objects.ListKeys(), [&](const std::string& key) {
      return std::string(objects.Get(key)->body).contains(text);
    });
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  std::vector<sim::SimNode*> nodes_;
};

TEST_F(TransferTest, ARenameLogsNoStoredPartAndKeepsAllFieldsButTheVersions) {
  cluster_.default_config().options.collector.is_enabled = false;
  StartNodes();
  FillTable("old", 5000);
  const NamespaceProperties properties{{{"schema", "1"}}, 2, "/"};
  ASSERT_THAT(Commit(GetNode(), {{SetProperties{"old", properties}}}), IsCommitted());
  ASSERT_THAT(Publish(*nodes_[1], "new", "earlier"), IsCommitted());
  ASSERT_THAT(Commit(GetNode(), {{DeleteNamespace{"new"}}}), IsCommitted());
  const std::vector<std::string> expected = DescribeParts("old");
  const uint64_t sent_bytes = GetCounter("store.bytes_sent");
  const Outcome outcome = Commit(*nodes_[2], {{RenameNamespace{"old", "new"}}});
  ASSERT_THAT(outcome, IsCommitted());
  cluster_.scheduler().RunFor(30s);
  EXPECT_LT(GetCounter("store.bytes_sent") - sent_bytes, 100'000);
  EXPECT_EQ(DescribeParts("new"), expected);
  EXPECT_THAT(ListNames(GetNode(), "old"), IsEmpty());
  EXPECT_THAT(ListNamespaces(), ElementsAre("new"));
  const Result<VersionedProperties> moved =
      GetNode().Run(GetNode().core().GetProperties("new", kNoDeadline));
  EXPECT_EQ(moved->properties, properties);
  EXPECT_EQ(moved->version, outcome.parts.at(0).version);
  EXPECT_THAT(Publish(GetNode(), "old", "late"), IsRefused(Reason::kNotFound));
}

TEST_F(TransferTest, AnExchangeRepeatsNoVersionAndRunsOnlyOnce) {
  StartNodes();
  FillTable("a", 1000);
  FillTable("b", 1000);
  const PartInfo before = ListInfos("a").front();
  ASSERT_EQ(ListInfos("b").front().version, before.version);
  const Transaction exchange{{ExchangeNamespaces{"b", "a"}}, GetNode().core().CreateOperationId()};
  for (sim::SimNode* node : nodes_) {
    ASSERT_THAT(Commit(*node, exchange), IsCommitted());
    EXPECT_EQ(ReadContent({"a", "p0"}), "bp0");
    EXPECT_EQ(ReadContent({"b", "resident"}), "aresident");
  }
  EXPECT_THAT(Commit(GetNode(), {{Remove{"a", before.name, before.version}}}),
              IsRefused(Reason::kVersionMismatch));
  EXPECT_EQ(ReadContent({"a", before.name, before.version}), "ap0");
}

TEST_F(TransferTest, RepeatedExchangesDoNotDoubleTheIndexes) {
  StartNodes();
  FillTable("a", 500);
  FillTable("b", 500);
  for (int count = 0; count < 100; ++count) {
    ASSERT_THAT(Commit(GetNode(), {{ExchangeNamespaces{"a", "b"}}}), IsCommitted());
  }
  EXPECT_LT(ParseVersionIndex(ListInfos("a").front().version), 100 * 1000);
  EXPECT_EQ(ReadContent({"a", "p7"}), "ap7");
}

TEST_F(TransferTest, ExchangesEndBeforeNoCopyCouldStateTheSequences) {
  StartNodes();
  FillTable("a", 1);
  FillTable("b", 1);
  ASSERT_THAT(Commit(GetNode(), {{Put{.namespace_name = "a",
                                      .name = "large",
                                      .is_empty = true,
                                      .sequence = kMaxSequence / 3}}}),
              IsCommitted());
  ASSERT_THAT(Commit(GetNode(), {{ExchangeNamespaces{"a", "b"}}}), IsCommitted());
  EXPECT_THAT(Commit(GetNode(), {{ExchangeNamespaces{"a", "b"}}}),
              IsRefused(Reason::kInvalidManifest));
  EXPECT_THAT(Publish(GetNode(), "b", "later"), IsCommitted());
}

TEST_F(TransferTest, ASplitTableIsExchangedUnderLoad) {
  StartNodes();
  FillTable("a", 2000);
  FillTable("b", 10);
  const BackgroundLoad load(*nodes_[1], "a");
  for (int count = 0; count < 3; ++count) {
    cluster_.scheduler().RunFor(10s);
    ASSERT_GT(GetCounter("shard.splits"), 0);
    ASSERT_THAT(Commit(GetNode(), {{ExchangeNamespaces{"a", "b"}}}), IsCommitted());
  }
  EXPECT_EQ(ReadContent({"b", "p1999"}), "ap1999");
  EXPECT_EQ(ReadContent({"a", "p1999"}), "not_found");
  EXPECT_EQ(load.failed_count(), 0);
  EXPECT_LT(load.max_latency(), 1s);
}

TEST_F(TransferTest, AViewOutlastsTwoRenamesAndThePermanentDropOfItsParts) {
  StartNodes();
  FillTable("a", 1000);
  const std::vector<std::string> expected = DescribeParts("a");
  const Result<View> view = GetNode().Run(GetNode().core().OpenView({"a", 10min}));
  ASSERT_THAT(Commit(GetNode(), {{RenameNamespace{"a", "b"}}}), IsCommitted());
  ASSERT_THAT(Commit(GetNode(), {{RenameNamespace{"b", "c"}}}), IsCommitted());
  ASSERT_THAT(Commit(GetNode(), {{Drop{"c", "", /*is_permanent=*/true}}}), IsCommitted());
  cluster_.scheduler().RunFor(2min);
  const std::vector<PartInfo> parts = ListInfos("a", view->revision);
  ASSERT_EQ(parts.size(), expected.size());
  for (const PartInfo& part : {parts.front(), parts.back()}) {
    EXPECT_EQ(ReadContent({"a", part.name, part.version}), "a" + part.name);
  }
  const auto restored = GetNode().Run(
      RestoreParts(GetNode().runtime(), GetNode().core(), {},
                   {.namespace_name = "a", .to_namespace = "copy", .revision = view->revision},
                   kNoDeadline, SourceAccess::kWrite));
  ASSERT_TRUE(restored.ok()) << restored.status().message();
  EXPECT_EQ(restored->report.copied_part_count, 0);
  EXPECT_EQ(ReadContent({"copy", "p5"}), "ap5");

  ASSERT_TRUE(GetNode().Run(GetNode().core().ReleaseView({"a", view->id})).ok());
  cluster_.scheduler().RunFor(1min);
  EXPECT_EQ(ReadContent({"a", parts[0].name, parts[0].version}), "expired");
  EXPECT_EQ(GetCounter("view.released_inherited"), 2);
}

// S117: the request of an erasure may end before the leader of a source has read it.
TEST_F(TransferTest, AnErasureThatMissesTheSourceKeepsThePartsOfItsView) {
  cluster_.default_config().tuning.placement.min_tenure = 60min;
  StartNodes();
  FillTable("a", 1000);
  ASSERT_THAT(Publish(*nodes_[1], "b", "first"), IsCommitted());
  ASSERT_THAT(Commit(*nodes_[1], {{Remove{"b", "first"}}}), IsCommitted());
  const PartInfo part = ListInfos("a").front();
  const Result<View> view = GetNode().Run(GetNode().core().OpenView({"a", 30min}));
  ASSERT_THAT(Commit(*nodes_[1], {{RenameNamespace{"a", "b"}}}), IsCommitted());
  ASSERT_THAT(Commit(*nodes_[1], {{Drop{"b", "", /*is_permanent=*/true}}}), IsCommitted());
  cluster_.scheduler().RunFor(10s);
  ASSERT_NE(GetNode().core().components().own_log.Find(ShardId("a")), nullptr);
  ASSERT_NE(nodes_[1]->core().components().own_log.Find(ShardId("b")), nullptr);

  const auto delay_state_reads = [&]() -> Task<Status> {
    GetNode().store().SetInterceptor([](const sim::StoreEvent& event) -> Duration {
      return !event.is_reply && event.key == kCollectorStateKey ? 1min : 0min;
    });
    co_await Sleep(nodes_[2]->runtime(), 1s);
    co_return Status();
  };
  const auto erase = [&](Duration timeout, ErasureOptions options) {
    sim::SimNode& node = *nodes_[2];
    return node.Run(
        node.core().EraseGarbage(0s, node.runtime().GetTime() + timeout, std::move(options)));
  };
  ASSERT_EQ(erase(30s, {.check_preconditions = delay_state_reads}).code(),
            StatusCode::kUnavailable);
  GetNode().store().SetInterceptor(nullptr);
  cluster_.scheduler().RunFor(3min);
  ASSERT_TRUE(GetNode().Run(GetNode().core().RenewView({"a", view->id})).ok());
  EXPECT_EQ(ReadContent({"a", part.name, part.version}), "a" + part.name);

  const Result<CollectorRunReport> report = erase(5min, {});
  ASSERT_TRUE(report.ok()) << report.status().message();
  EXPECT_EQ(GetNode().Run(GetNode().core().RenewView({"a", view->id})).code(),
            StatusCode::kExpired);
  EXPECT_FALSE(HasObjectWith("ap999"));
}

TEST_F(TransferTest, AnErasureEndsTheInheritedViewOfAnIdleTable) {
  StartNodes();
  FillTable("a", 1000);
  ASSERT_TRUE(GetNode().Run(GetNode().core().OpenView({"a", 30min})).ok());
  ASSERT_THAT(Commit(GetNode(), {{RenameNamespace{"a", "b"}}}), IsCommitted());
  ASSERT_THAT(Commit(GetNode(), {{Remove{"b", "p999"}}}), IsCommitted());
  cluster_.scheduler().RunFor(30s);
  ASSERT_EQ(GetCounter("view.released_inherited"), 0);
  ASSERT_TRUE(HasObjectWith("ap999"));

  const Result<CollectorRunReport> report =
      GetNode().Run(GetNode().core().EraseGarbage(0s, GetNode().runtime().GetTime() + 90s));
  ASSERT_TRUE(report.ok()) << report.status().message();
  EXPECT_EQ(GetCounter("view.released_inherited"), 1);
  EXPECT_FALSE(HasObjectWith("ap999"));
  EXPECT_EQ(ReadContent({"b", "p998"}), "ap998");
}

TEST_F(TransferTest, AChainOfInheritedViewsEndsTogetherWithTheViewAtItsStart) {
  StartNodes();
  FillTable("a", 1000);
  FillTable("b", 1000);
  const PartInfo part = ListInfos("a").front();
  const Result<View> view = GetNode().Run(GetNode().core().OpenView({"a", 30min}));
  for (int index = 0; index < 40; ++index) {
    ASSERT_THAT(Commit(GetNode(), {{ExchangeNamespaces{"a", "b"}}}), IsCommitted());
  }
  ASSERT_THAT(Commit(GetNode(), {{Remove{"a", part.name}}}), IsCommitted());
  cluster_.scheduler().RunFor(1min);
  EXPECT_EQ(GetCounter("view.released_inherited"), 1);  // "b" had no view at the first exchange.
  EXPECT_EQ(ReadContent({"a", part.name, part.version}), "a" + part.name);

  ASSERT_TRUE(GetNode().Run(GetNode().core().ReleaseView({"a", view->id})).ok());
  cluster_.scheduler().RunFor(5s);
  EXPECT_EQ(GetCounter("view.released_inherited"), 80);
}

TEST_F(TransferTest, AnErasureRewritesTheFormerRunsThatALaterViewKeeps) {
  StartNodes();
  FillTable("a", 1000);
  ASSERT_THAT(Commit(GetNode(), {{Remove{"a", "p999"}}}), IsCommitted());
  const std::vector<PartInfo> parts = ListInfos("a");
  const ShardLeaderPointer shard = GetNode().core().components().own_log.Find(ShardId("a"));
  const std::string run_key = GetCopyKey(*shard->state().part_table().runs().GetRuns().back(), 0);
  std::optional<View> view;
  const auto open_and_rename = [&]() -> Task<Status> {  // It precedes the first request.
    DEED_CO_ASSIGN_OR_RETURN(view, co_await GetNode().core().OpenView({"a", 30min}));
    Transaction transaction{{RenameNamespace{"a", "b"}}};
    co_return (co_await GetNode().core().Commit(std::move(transaction))).status();
  };
  const Result<CollectorRunReport> report = GetNode().Run(GetNode().core().EraseGarbage(
      0s, GetNode().runtime().GetTime() + 2min, {.check_preconditions = open_and_rename}));
  ASSERT_TRUE(report.ok()) << report.status().message();
  EXPECT_FALSE(HasObjectWith("ap999"));
  EXPECT_FALSE(cluster_.server().objects().Contains(run_key));
  ASSERT_TRUE(GetNode().Run(GetNode().core().RenewView({"a", view->id})).ok());
  const std::vector<PartInfo> viewed_parts = ListInfos("a", view->revision);
  EXPECT_TRUE(std::ranges::equal(viewed_parts, parts, {}, &PartInfo::version, &PartInfo::version));
  EXPECT_EQ(ReadContent({"a", parts.front().name, parts.front().version}), "ap0");
  const Result<FsckReport> check =
      nodes_[2]->Run(CheckPool(nodes_[2]->pool(), PoolSettings().member_shard_count, {}, 30s));
  ASSERT_TRUE(check.ok()) << check.status().message();
  EXPECT_EQ(check->problem_count, 0);
}

TEST_F(TransferTest, AnErasureDoesNotAwaitAnInheritedViewThatStandsForALaterOne) {
  cluster_.default_config().options.collector.is_enabled = false;
  cluster_.default_config().tuning.placement.min_tenure = 60min;
  StartNodes();
  FillTable("a", 1000);
  ASSERT_THAT(Publish(*nodes_[1], "b", "first"), IsCommitted());
  ASSERT_THAT(Commit(*nodes_[1], {{Remove{"b", "first"}}}), IsCommitted());
  const auto get_epoch = [&](size_t index) {
    return nodes_[index]->core().components().own_log.GetSession()->min_epoch();
  };
  // The leader of the target joins the first round of the erasure only after the rename.
  nodes_[1]->store().SetInterceptor([](const sim::StoreEvent& event) -> Duration {
    return !event.is_reply && event.key == kCollectorStateKey ? 2s : 0s;
  });
  cluster_.scheduler().RunFor(1s);
  const auto report = SpawnFuture(
      GetNode().tasks(), GetNode().core().EraseGarbage(0s, GetNode().runtime().GetTime() + 2min));
  ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return get_epoch(0) > get_epoch(1); }));
  const Result<View> view = GetNode().Run(GetNode().core().OpenView({"a", 30min}));
  ASSERT_THAT(Commit(*nodes_[1], {{RenameNamespace{"a", "b"}}}), IsCommitted());
  ASSERT_GT(get_epoch(0), get_epoch(1));
  nodes_[1]->store().SetInterceptor(nullptr);
  ASSERT_THAT(Commit(*nodes_[1], {{Remove{"b", "p0"}}}), IsCommitted());

  EXPECT_EQ(GetNode().Run(report.Take()).status().message(), "");
  const PartInfo part = ListInfos("a", view->revision).front();
  EXPECT_EQ(ReadContent({"a", part.name, part.version}), "ap0");
}

TEST_F(TransferTest, AnErasureEndsAnEarlierViewOfATableThatIsRenamedDuringIt) {
  StartNodes();
  FillTable("a", 1000);
  const Result<View> view = GetNode().Run(GetNode().core().OpenView({"a", 30min}));
  const auto report = SpawnFuture(
      GetNode().tasks(), GetNode().core().EraseGarbage(0s, GetNode().runtime().GetTime() + 2min));
  const EpochTracker& epochs = GetNode().core().components().epochs;
  ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return epochs.erasure_request_number() != 0; }));
  const uint64_t request_number = epochs.erasure_request_number();
  cluster_.scheduler().RunFor(600ms);  // The leader takes note of the request.
  ASSERT_THAT(Commit(GetNode(), {{RenameNamespace{"a", "b"}}}), IsCommitted());
  ASSERT_EQ(epochs.erasure_request_number(), request_number);
  EXPECT_EQ(GetNode().Run(report.Take()).status().message(), "");
  EXPECT_EQ(GetNode().Run(GetNode().core().RenewView({"a", view->id})).code(),
            StatusCode::kExpired);
}

TEST_F(TransferTest, AnErasureWithoutAnOverrideKeepsTheRevisionsBeforeARename) {
  cluster_.default_config().options.collector.retention = 2min;
  StartNodes();
  FillTable("a", 1000);
  const std::string revision =
      GetNode().Run(GetNode().core().ListParts("a", {.limit = 1}, kNoDeadline))->revision;
  ASSERT_THAT(Commit(GetNode(), {{RenameNamespace{"a", "b"}}}), IsCommitted());
  const TimePoint deadline = GetNode().runtime().GetTime() + 1min;
  EXPECT_EQ(GetNode().Run(GetNode().core().EraseGarbage(std::nullopt, deadline)).code(),
            StatusCode::kUnavailable);
  EXPECT_EQ(GetCounter("catalog.expired_former_runs"), 0);
  EXPECT_EQ(ListInfos("a", revision).size(), 1001);

  const Result<CollectorRunReport> report =
      GetNode().Run(GetNode().core().EraseGarbage(0s, deadline + 50s));
  ASSERT_TRUE(report.ok()) << report.status().message();
  EXPECT_EQ(GetCounter("catalog.expired_former_runs"), 1);
}

// S115: the first step of the resolution raises the inheritance index, and the last one edits runs.
TEST_F(TransferTest, ACompactionWaitsForTheLastStepOfALargeResolution) {
  cluster_.default_config().tuning.leader.max_parts_per_change = 2;
  StartNodes();
  FillTable("a", 1000);
  FillTable("b", 20);
  OwnLog& own_log = GetNode().core().components().own_log;
  const ShardLeaderPointer shard = own_log.Find(ShardId("a"));
  ASSERT_NE(shard, nullptr);
  const auto exchange = [&]() -> Task<> {
    const Result<Outcome> outcome =
        co_await GetNode().core().Commit({{ExchangeNamespaces{"a", "b"}}});
    EXPECT_THAT(ExpectOutcome(outcome), IsCommitted());
  };
  GetNode().tasks().Spawn(exchange());
  ASSERT_TRUE(cluster_.scheduler().RunUntil(
      [&] { return shard->state().timeline().message().transfer_index() > 0; }, 10s));
  ASSERT_FALSE(own_log.GetSession()->CanAppend(shard->id()));
  ASSERT_GT(GetRunBytes(shard->state().part_table()), 0);

  EXPECT_TRUE(
      GetNode().Run(own_log.catalog_maintainer().RewriteShard(own_log.GetSession(), shard)).ok());
  cluster_.scheduler().RunFor(10s);
  EXPECT_EQ(ListInfos("a").size(), 21);
  EXPECT_EQ(ListInfos("b").size(), 1001);
}

TEST_F(TransferTest, NoPartIsStagedBeforeItsSegmentIsWritten) {
  cluster_.default_config().tuning.placement.min_tenure = 60min;
  StartNodes();
  ASSERT_THAT(Publish(GetNode(), "a", "first"), IsCommitted());
  ASSERT_THAT(Publish(*nodes_[1], "b", "first"), IsCommitted());
  ShardLeaderPointer target = nodes_[1]->core().components().own_log.Find(ShardId("b"));
  Transaction insert{{CreatePut(GetNode(), "a", "unwritten")}};
  GetNode().store().SetInterceptor([](const sim::StoreEvent& event) -> Duration {
    return event.method == StoreMethod::kPut && event.key.starts_with("logs/") ? 1min : 0min;
  });
  std::ignore = SpawnFuture(GetNode().tasks(), GetNode().core().Commit(std::move(insert)));
  cluster_.scheduler().RunFor(5ms);
  std::ignore =
      SpawnFuture(GetNode().tasks(), GetNode().core().Commit({{ExchangeNamespaces{"a", "b"}}}));
  cluster_.scheduler().RunFor(100ms);
  ASSERT_TRUE(std::ranges::none_of(target->state().parts(), [](const auto& entry) {
    return entry.second->name().ends_with("unwritten");
  }));
  target.reset();
  cluster_.CrashNode(*nodes_[1]);
  cluster_.CrashNode(GetNode());
  const Result<FsckReport> report =
      nodes_[2]->Run(CheckPool(nodes_[2]->pool(), PoolSettings().member_shard_count, {}, 30s));
  ASSERT_TRUE(report.ok()) << report.status().message();
  EXPECT_EQ(report->problem_count, 0);
}

// Both leaders crash after the decision, so only the home has applied the exchange.
TEST_F(TransferTest, FsckAppliesTheIntentOfADecidedTransfer) {
  cluster_.default_config().tuning.placement.min_tenure = 60min;
  cluster_.default_config().options.collector.is_enabled = false;
  nodes_ = {&cluster_.StartNode("n0"), &cluster_.StartNode("n1")};
  sim::SimNode& checker = cluster_.StartNode("checker", NodeMode::kReadOnly);
  ASSERT_THAT(Publish(*nodes_[0], "a", "resident0"), IsCommitted());
  ASSERT_THAT(Publish(*nodes_[1], "b", "resident1"), IsCommitted());
  FillTable("a", 1000);
  FillTable("b", 500);
  const auto has_part = [&](size_t node_index, std::string_view prefix) {
    const ShardLeaderPointer shard =
        nodes_[node_index]->core().components().own_log.Find(ShardId(node_index == 0 ? "a" : "b"));
    return std::ranges::any_of(shard->state().parts(), [&](const auto& entry) {
      return entry.second->name().starts_with(prefix);
    });
  };
  std::ignore =
      SpawnFuture(GetNode().tasks(), GetNode().core().Commit({{ExchangeNamespaces{"a", "b"}}}));
  ASSERT_TRUE(cluster_.scheduler().RunUntil(
      [&] { return has_part(0, kDecisionPrefix) || has_part(1, kDecisionPrefix); }, 10s));
  const size_t participant_index = has_part(0, kDecisionPrefix) ? 1 : 0;
  ASSERT_TRUE(has_part(participant_index, kIntentPrefix));
  cluster_.CrashNode(*nodes_[participant_index]);
  cluster_.scheduler().RunFor(100ms);
  cluster_.CrashNode(*nodes_[1 - participant_index]);

  const Result<FsckReport> report =
      checker.Run(CheckPool(checker.pool(), PoolSettings().member_shard_count, {}, 30s));
  ASSERT_TRUE(report.ok()) << report.status().message();
  EXPECT_EQ(report->problem_count, 0);
  EXPECT_EQ(report->part_count, 502 + 1002);
  nodes_ = {&cluster_.StartNode("successor")};
  EXPECT_EQ(ListInfos("a").size(), 502);
  EXPECT_EQ(ListInfos("b").size(), 1002);
}

TEST_F(TransferTest, ADropIsUndoneAfterTheRenameOfItsTable) {
  StartNodes();
  FillTable("a", 3000);
  const std::vector<std::string> names = ListNames(GetNode(), "a");
  const Outcome drop = Commit(GetNode(), {{Drop{"a", "p1"}}});
  ASSERT_THAT(Commit(GetNode(), {{RenameNamespace{"a", "b"}}}), IsCommitted());
  cluster_.scheduler().RunFor(1min);
  const auto restored = GetNode().Run(RestoreParts(GetNode().runtime(), GetNode().core(), {},
                                                   {.namespace_name = "a",
                                                    .to_namespace = "b",
                                                    .before = drop.operation_id,
                                                    .prefix = "p1",
                                                    .keeps_existing = true},
                                                   kNoDeadline, SourceAccess::kWrite));
  ASSERT_TRUE(restored.ok()) << restored.status().message();
  EXPECT_EQ(ListNames(GetNode(), "b"), names);
}

TEST_F(TransferTest, ADropIsNotUndoneAgainAfterTheRenameOfItsTable) {
  StartNodes();
  FillTable("a", 2);
  const Outcome drop = Commit(GetNode(), {{Drop{"a"}}});
  const auto undo_drop = [&](const std::string& target) {
    const RestoreRequest request{.namespace_name = "a",
                                 .to_namespace = target,
                                 .before = drop.operation_id,
                                 .keeps_existing = true};
    return GetNode()
        .Run(RestoreParts(GetNode().runtime(), GetNode().core(), {}, request, kNoDeadline))
        .code();
  };
  ASSERT_EQ(undo_drop("a"), StatusCode::kOk);
  ASSERT_THAT(Commit(GetNode(), {{Rename{"a", "p0", "merged"}}}), IsCommitted());
  ASSERT_THAT(Commit(GetNode(), {{RenameNamespace{"a", "b"}}}), IsCommitted());
  EXPECT_EQ(undo_drop("b"), StatusCode::kPreconditionFailed);
}

TEST_F(TransferTest, ADropIsNotUndoneBesideARestoreUnderAnotherName) {
  StartNodes();
  FillTable("a", 2);
  const Result<View> view = GetNode().Run(GetNode().core().OpenView({"a", 120min}));
  ASSERT_TRUE(view.ok());
  const auto restore = [&](RestoreRequest request) {
    request.keeps_existing = true;
    return GetNode()
        .Run(RestoreParts(GetNode().runtime(), GetNode().core(), {}, std::move(request),
                          kNoDeadline))
        .code();
  };
  ASSERT_THAT(Commit(GetNode(), {{Rename{"a", "p0", "merged"}}}), IsCommitted());
  const Outcome drop = Commit(GetNode(), {{Drop{"a"}}});
  ASSERT_THAT(Commit(GetNode(), {{RenameNamespace{"a", "b"}}}), IsCommitted());
  ASSERT_EQ(restore({.namespace_name = "a", .to_namespace = "b", .revision = view->revision}),
            StatusCode::kOk);
  ASSERT_THAT(Commit(GetNode(), {{RenameNamespace{"b", "c"}}}), IsCommitted());
  EXPECT_EQ(restore({"a", "c", drop.operation_id}), StatusCode::kPreconditionFailed);
}

TEST_F(TransferTest, ADropIsNotUndoneBesideACopyThatHasReplacedItsTable) {
  StartNodes();
  FillTable("a", 2);
  const Outcome drop = Commit(GetNode(), {{Drop{"a"}}});
  const auto undo_drop = [&](const std::string& target) {
    const RestoreRequest request{.namespace_name = "a",
                                 .to_namespace = target,
                                 .before = drop.operation_id,
                                 .keeps_existing = true};
    return GetNode()
        .Run(RestoreParts(GetNode().runtime(), GetNode().core(), {}, request, kNoDeadline))
        .code();
  };
  ASSERT_EQ(undo_drop("staging"), StatusCode::kOk);
  ASSERT_THAT(Commit(GetNode(), {{ExchangeNamespaces{"a", "staging"}}}), IsCommitted());
  ASSERT_THAT(Commit(GetNode(), {{Rename{"a", "p0", "merged"}}}), IsCommitted());
  EXPECT_EQ(undo_drop("a"), StatusCode::kPreconditionFailed);
}

TEST_F(TransferTest, TheCheckOfATargetDoesNotOutlastItsExchange) {
  StartNodes();
  FillTable("a", 2);
  ASSERT_THAT(Commit(GetNode(), {{SetProperties{"b", {}}}}), IsCommitted());
  const Result<View> view = GetNode().Run(GetNode().core().OpenView({"a", 120min}));
  ASSERT_TRUE(view.ok());
  const auto restore_prefix = [&](const std::string& prefix) {
    const RestoreRequest request{.namespace_name = "a",
                                 .to_namespace = "a",
                                 .revision = view->revision,
                                 .prefix = prefix,
                                 .keeps_existing = true};
    return GetNode()
        .Run(RestoreParts(GetNode().runtime(), GetNode().core(), {}, request, kNoDeadline))
        .code();
  };
  ASSERT_THAT(Commit(GetNode(), {{ExchangeNamespaces{"a", "b"}}}), IsCommitted());
  ASSERT_EQ(restore_prefix("p1"), StatusCode::kOk);
  ASSERT_THAT(Commit(GetNode(), {{ExchangeNamespaces{"a", "b"}}}), IsCommitted());
  ASSERT_THAT(Commit(GetNode(), {{Rename{"a", "p0", "merged"}}}), IsCommitted());
  EXPECT_EQ(restore_prefix("p0"), StatusCode::kPreconditionFailed);
}

TEST_F(TransferTest, ARestoreAfterATransferBindsNoPartBesideItsMerge) {
  cluster_.default_config().options.collector.retention = 10min;
  StartNodes();
  FillTable("a", 2);
  const Outcome drop = Commit(GetNode(), {{Drop{"a", "resident"}}});
  ASSERT_THAT(Commit(GetNode(), {{Concatenate{"a", {{"p0"}, {"p1"}}, "merged"}}}), IsCommitted());
  const auto restore = [&](RestoreRequest request) {
    request.keeps_existing = true;
    return GetNode()
        .Run(RestoreParts(GetNode().runtime(), GetNode().core(), {}, std::move(request),
                          kNoDeadline, SourceAccess::kWrite))
        .code();
  };
  const Result<RestoreReport> state =
      GetNode().Run(GetNode().core().FindRestorePoint({"a", "b", drop.operation_id}));
  ASSERT_THAT(Commit(GetNode(), {{RenameNamespace{"a", "b"}}}), IsCommitted());
  EXPECT_EQ(restore({"a", "b", drop.operation_id}), StatusCode::kPreconditionFailed);
  // The table is in its first namespace again, whose drop history has both renames.
  ASSERT_THAT(Commit(GetNode(), {{RenameNamespace{"b", "a"}}}), IsCommitted());
  EXPECT_EQ(restore({.namespace_name = "a", .to_namespace = "a", .revision = state->revision}),
            StatusCode::kPreconditionFailed);
  EXPECT_EQ(restore({.namespace_name = "a",
                     .to_namespace = "a",
                     .before = drop.operation_id,
                     .prefix = "resident"}),
            StatusCode::kOk);
  EXPECT_THAT(ListNames(GetNode(), "a"), ElementsAre("merged", "resident"));
}

TEST_F(TransferTest, AViewOfATableWithoutPropertiesIsRestoredAfterTwoExchanges) {
  StartNodes();
  FillTable("a", 1);
  FillTable("b", 1);
  const Result<View> view = GetNode().Run(GetNode().core().OpenView({"a"}));
  ASSERT_THAT(Commit(GetNode(), {{ExchangeNamespaces{"a", "b"}, ExchangeNamespaces{"a", "b"}}}),
              IsCommitted());
  const auto restored = GetNode().Run(
      RestoreParts(GetNode().runtime(), GetNode().core(), {},
                   {.namespace_name = "a", .to_namespace = "copy", .revision = view->revision},
                   kNoDeadline, SourceAccess::kWrite));
  ASSERT_TRUE(restored.ok()) << restored.status().message();
  EXPECT_EQ(ReadContent({"copy", "p0"}), "ap0");
}

TEST_F(TransferTest, TheFeedListsTheStoredPartsOfAnExchange) {
  cluster_.default_config().options.collector.retention = 2min;
  StartNodes();
  FillTable("a", 1500);
  FillTable("b", 2);
  const auto get_revision = [&](const std::string& name) {
    return GetNode().Run(GetNode().core().ListParts(name, {}, kNoDeadline))->revision;
  };
  const std::vector<ChangeRequest> requests = {{"a", get_revision("a")}, {"b", get_revision("b")}};
  std::map<std::string, std::vector<PartInfo>> earlier_parts;
  for (const ChangeRequest& request : requests) {  // The streams of this node are then running.
    earlier_parts[request.namespace_name] = ListInfos(request.namespace_name);
    ASSERT_TRUE(GetNode().Run(GetNode().core().ReadChanges(request)).ok());
  }
  ASSERT_THAT(Commit(GetNode(), {{ExchangeNamespaces{"a", "b"}}}), IsCommitted());
  const auto get_versions = [](const auto& parts) {
    std::map<std::string, std::string> versions;
    for (const auto& part : parts) {
      versions.emplace(part.name, part.version);
    }
    return versions;
  };
  for (sim::SimNode* node : nodes_) {
    for (const ChangeRequest& request : requests) {
      const Result<ChangePage> page = node->Run(node->core().ReadChanges(request));
      ASSERT_TRUE(page.ok()) << page.status().message();
      const ChangeEntry& entry = page->changes.at(0);
      EXPECT_EQ(get_versions(entry.removed), get_versions(earlier_parts[request.namespace_name]));
      EXPECT_EQ(get_versions(entry.added), get_versions(ListInfos(request.namespace_name)));
    }
    cluster_.scheduler().RunFor(30s);  // The next node reads the segment.
  }
}

TEST_F(TransferTest, TheFeedListsASmallRenameAndExpiresAtALargeOne) {
  cluster_.default_config().tuning.feed.max_event_bytes = 10'000;
  StartNodes();
  FillTable("small", 2);
  FillTable("large", 1000);
  for (const std::string name : {"small", "large"}) {
    const auto get_revision = [&](const std::string& namespace_name) {
      return GetNode().Run(GetNode().core().ListParts(namespace_name, {}, kNoDeadline))->revision;
    };
    const std::vector<ChangeRequest> requests = {{name, get_revision(name)},
                                                 {name + "2", get_revision(name + "2")}};
    ASSERT_THAT(Commit(GetNode(), {{RenameNamespace{name, name + "2"}}}), IsCommitted());
    for (const ChangeRequest& request : requests) {
      const Result<ChangePage> page = nodes_[1]->Run(nodes_[1]->core().ReadChanges(request));
      ASSERT_EQ(page.code(), name == "small" ? StatusCode::kOk : StatusCode::kExpired);
      if (page.ok()) {
        const ChangeEntry& entry = page->changes.at(0);
        EXPECT_EQ(request.namespace_name == name ? entry.removed.size() : entry.added.size(), 3);
      }
    }
  }
}

// The entries of the larger table are below the 32 MiB of other transactions.
TEST_F(TransferTest, TheFeedListsATransferOnlyUpToEightMib) {
  cluster_.default_config().options.collector.retention = 2min;
  StartNodes();
  for (const size_t part_count : {700, 900}) {
    const std::string name = fmt::format("table{}", part_count);
    Transaction transaction;
    for (size_t index = 0; index < part_count; ++index) {
      transaction.mutations.emplace_back(
          Put{.namespace_name = name,
              .name = fmt::format("p{}", index),
              .attributes = {{"statistics", std::string(10'000, 'x')}},
              .is_empty = true});
    }
    ASSERT_THAT(Commit(GetNode(), std::move(transaction)), IsCommitted());
    cluster_.scheduler().RunFor(3s);
    const ChangeRequest request{
        name + "_new",
        GetNode().Run(GetNode().core().ListParts(name + "_new", {}, kNoDeadline))->revision};
    ASSERT_THAT(Commit(GetNode(), {{RenameNamespace{name, name + "_new"}}}), IsCommitted());
    const Result<ChangePage> page = nodes_[1]->Run(nodes_[1]->core().ReadChanges(request));
    ASSERT_EQ(page.code(), part_count == 700 ? StatusCode::kOk : StatusCode::kExpired);
    if (page.ok()) {
      EXPECT_EQ(page->changes.at(0).added.size(), part_count);
    }
  }
}

TEST_F(TransferTest, AnErasureReachesAPartThatWasRemovedBeforeTheRename) {
  cluster_.default_config().options.collector.retention = 0s;
  StartNodes();
  ASSERT_THAT(Publish(*nodes_[1], "b", "part"), IsCommitted());
  ASSERT_TRUE(GetNode().Run(GetNode().core().EraseGarbage(0s, kNoDeadline)).ok());
  FillTable("a", 1000);
  ASSERT_THAT(Commit(GetNode(), {{Remove{"a", "p999"}}}), IsCommitted());
  ASSERT_THAT(Commit(GetNode(), {{ExchangeNamespaces{"a", "b"}}}), IsCommitted());
  ASSERT_TRUE(HasObjectWith("ap999"));
  const auto report = GetNode().Run(GetNode().core().EraseGarbage(0s, kNoDeadline));
  ASSERT_TRUE(report.ok()) << report.status().message();
  EXPECT_FALSE(HasObjectWith("ap999"));
  EXPECT_EQ(ReadContent({"b", "p998"}), "ap998");
}

TEST_F(TransferTest, ARenameNeedsAnExistingSourceAndAnAbsentTarget) {
  StartNodes();
  FillTable("a", 1);
  FillTable("stored", 1000);
  ASSERT_THAT(Commit(GetNode(), {{Remove{"stored", "resident"}, SetProperties{"schema", {}},
                                  DeleteNamespace{"deleted"}}}),
              IsCommitted());
  for (const char* target : {"stored", "schema"}) {
    EXPECT_THAT(Commit(GetNode(), {{RenameNamespace{"a", target}}}),
                IsRefused(Reason::kAlreadyExists));
  }
  for (const char* absent : {"deleted", "unwritten"}) {
    EXPECT_THAT(Commit(GetNode(), {{RenameNamespace{absent, "b"}}}), IsRefused(Reason::kNotFound));
    EXPECT_THAT(Commit(GetNode(), {{ExchangeNamespaces{"a", absent}}}),
                IsRefused(Reason::kNotFound));
  }
  EXPECT_THAT(
      Commit(GetNode(), {{RequireProperties{"schema", "other"}, RenameNamespace{"schema", "b"}}}),
      IsRefused(Reason::kVersionMismatch));
  // The target of the second rename is free only after the first.
  EXPECT_THAT(Commit(GetNode(), {{RenameNamespace{"stored", "b"}, RenameNamespace{"a", "stored"},
                                  SetProperties{"a", {}}}}),
              IsCommitted());
  EXPECT_THAT(ListNames(GetNode(), "stored"), ElementsAre("p0", "resident"));
  EXPECT_EQ(ListNames(GetNode(), "b").size(), 1000);
  EXPECT_THAT(Publish(GetNode(), "a", "part"), IsCommitted());
}

TEST_F(TransferTest, NoOtherMutationMayUseThePartsOfARename) {
  StartNodes();
  for (const std::vector<Mutation>& mutations :
       std::vector<std::vector<Mutation>>{{RenameNamespace{"a", "a"}},
                                          {ExchangeNamespaces{"a", ".deed-restore"}},
                                          {RenameNamespace{"a", "b"}, Remove{"b", "part"}},
                                          {Snapshot{"a", "c"}, RenameNamespace{"a", "b"}},
                                          {SetProperties{"a", {}}, RenameNamespace{"a", "b"}}}) {
    EXPECT_EQ(GetNode().Run(GetNode().core().Commit({mutations})).code(),
              StatusCode::kInvalidArgument);
  }
}

TEST_F(TransferTest, ARenameLeavesThePurgeOfItsDeletedTargetComplete) {
  StartNodes();
  FillTable("a", 1000);
  FillTable("b", 5000);
  size_t purged_count = 0;  // Including the parts that the rename itself purges.
  GetNode().core().components().own_log.GetSession()->SetChangeObserver(
      [&](const ShardLeader& /*shard*/, const Change& change) {
        purged_count += change.header.is_purge() ? change.removed.size() : 0;
      });
  ASSERT_THAT(Commit(GetNode(), {{DeleteNamespace{"b"}}}), IsCommitted());
  ASSERT_THAT(Commit(GetNode(), {{RenameNamespace{"a", "b"}}}), IsCommitted());
  cluster_.scheduler().RunFor(10s);
  GetNode().core().components().own_log.GetSession()->SetChangeObserver(nullptr);
  EXPECT_EQ(purged_count, 5001);
  EXPECT_EQ(ListNames(GetNode(), "b").size(), 1001);
  EXPECT_EQ(ReadContent({"b", "p1"}), "ap1");
}

}  // namespace
}  // namespace deed
