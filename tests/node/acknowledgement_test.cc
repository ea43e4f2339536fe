// Every way of reading sees an acknowledged transaction across shards (S47, S63), on virtual time.
#include <string>
#include <vector>

#include "cluster_fixture.h"

namespace deed {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// "a" is the home of a rename from "a" to "t". Each has its own leader.
struct AcknowledgementTest : testing::Test {
  AcknowledgementTest() {
    EXPECT_THAT(Publish(home, "a", "source"), IsCommitted());
    EXPECT_THAT(Publish(target, "t", "first"), IsCommitted());
    EXPECT_THAT(Publish(target, "t", "last"), IsCommitted());
  }

  Transaction CreateRename() const { return {{Rename{"a", "source", "renamed", "t"}}, rename_id}; }

  // Requests of the home then take longer than several writes of the target.
  Outcome RenameOverSlowNetwork() {
    cluster.network().SetOptions({.min_latency = 100ms, .max_latency = 100ms});
    return Commit(home, CreateRename());
  }

  // Leaves the decision in the store, and no process that can lead "a".
  void CrashHomeAfterDecision() {
    SpawnFuture(home.tasks(), home.core().Commit(CreateRename()));
    cluster.scheduler().RunUntil([&] { return cluster.GetCounters().at("shard.commits") > 0; });
    cluster.server().SetFaults(
        {{.key_prefix = "namespaces/", .methods = {StoreMethod::kPut}, .error_before_apply = 1}});
    cluster.scheduler().RunFor(15ms);  // The decision is sent, and not proven.
    cluster.CrashNode(home);
  }

  static Result<PartPage> ListPage(sim::SimNode& node, ListOptions options = {}) {
    return node.Run(node.core().ListParts("t", std::move(options), node.runtime().GetTime() + 15s));
  }

  static Result<ChangePage> ReadChanges(sim::SimNode& node, std::string after,
                                        std::chrono::milliseconds timeout) {
    return node.Run(node.core().ReadChanges({"t", std::move(after), timeout}));
  }

  static std::vector<std::string> GetNames(const Result<PartPage>& page) {
    EXPECT_TRUE(page.ok()) << page.status().message();
    std::vector<std::string> names;
    for (const PartInfo& part : page.ok() ? page->parts : std::vector<PartInfo>()) {
      names.push_back(part.name);
    }
    return names;
  }

  std::vector<std::string> ListRestorePoint(RestoreRequest request) {
    request.namespace_name = "t";
    const Result<RestoreReport> point = target.Run(target.core().FindRestorePoint(request));
    EXPECT_TRUE(point.ok()) << point.status().message();
    return GetNames(point.ok() ? ListPage(target, {.revision = point->revision}) : point.status());
  }

  sim::Cluster cluster;
  sim::SimNode& home = cluster.StartNode("home");
  sim::SimNode& target = cluster.StartNode("target");
  const OperationId rename_id = home.core().CreateOperationId();
};

TEST_F(AcknowledgementTest, FeedHasAnAcknowledgedRename) {
  const std::string revision = ListPage(target)->revision;
  ASSERT_THAT(RenameOverSlowNetwork(), IsCommitted());
  EXPECT_THAT(ReadChanges(target, revision, 0ms)->changes, SizeIs(1));
}

TEST_F(AcknowledgementTest, RevisionOfAnotherPrefixHasAnAcknowledgedRename) {
  ASSERT_THAT(RenameOverSlowNetwork(), IsCommitted());
  const std::string revision = ListPage(target, {.prefix = "first"})->revision;
  EXPECT_THAT(GetNames(ListPage(target, {.revision = revision})),
              ElementsAre("first", "last", "renamed"));
}

TEST_F(AcknowledgementTest, StateBeforeALaterOperationHasAnAcknowledgedRename) {
  ASSERT_THAT(RenameOverSlowNetwork(), IsCommitted());
  const Outcome later = Publish(target, "t", "later");
  EXPECT_THAT(ListRestorePoint({.before = later.operation_id}),
              ElementsAre("first", "last", "renamed"));
}

TEST_F(AcknowledgementTest, OutcomeIsUnresolvedWhileAShardCannotApplyTheRename) {
  sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
  const auto rename = SpawnFuture(home.tasks(), home.core().Commit(CreateRename()));
  cluster.scheduler().RunUntil([&] { return cluster.GetCounters().at("shard.commits") > 0; });
  cluster.server().SetFaults(
      {{.key_prefix = "namespaces/", .methods = {StoreMethod::kPut}, .error_before_apply = 1}});
  cluster.CrashNode(target);
  const OperationRequest request{"a", rename_id, 3s};
  EXPECT_EQ(reader.Run(reader.core().WaitForOperation(request))->kind, OutcomeKind::kUnresolved);
  EXPECT_EQ(home.Run(home.core().WaitForOperation(request))->kind, OutcomeKind::kUnresolved);
  EXPECT_EQ(home.Run(home.core().AbortOperation(request))->kind, OutcomeKind::kUnresolved);
  EXPECT_FALSE(rename.IsReady());

  cluster.server().SetFaults({});
  ASSERT_THAT(ExpectOutcome(home.Run(rename.Take())), IsCommitted());
  const uint64_t acknowledgement_time_ms = home.runtime().GetWallTimeMs();
  EXPECT_THAT(ExpectOutcome(reader.Run(reader.core().WaitForOperation(request))), IsCommitted());
  cluster.scheduler().RunFor(2s);
  const Result<RestoreReport> point = home.Run(home.core().FindRestorePoint(
      {.namespace_name = "t", .to_namespace = {}, .time_ms = acknowledgement_time_ms + 1000}));
  ASSERT_TRUE(point.ok()) << point.status().message();
  EXPECT_THAT(GetNames(ListPage(home, {.revision = point->revision})),
              ElementsAre("first", "last", "renamed"));
}

TEST_F(AcknowledgementTest, ReadsDoNotWaitForTheNextLeaderOfTheHome) {
  CrashHomeAfterDecision();
  const Result<Part> part = target.Run(target.core().Resolve({"t", "renamed"}));
  EXPECT_TRUE(part.ok()) << part.status().message();
  EXPECT_THAT(GetNames(ListPage(target)), ElementsAre("first", "last", "renamed"));
}

TEST_F(AcknowledgementTest, RevisionWithAnUnresolvedRenameNeverListsAnotherState) {
  sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
  CrashHomeAfterDecision();
  const Result<PartPage> page = ListPage(reader);
  ASSERT_THAT(GetNames(page), ElementsAre("first", "last", "renamed"));
  ASSERT_THAT(Commit(target, {{Remove{"t", "first"}, Remove{"t", "last"}}}), IsCommitted());
  EXPECT_EQ(ListPage(reader, {.revision = page->revision}).code(), StatusCode::kExpired);
}

TEST_F(AcknowledgementTest, FeedContinuesFromARevisionWithAnUnresolvedRename) {
  sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
  CrashHomeAfterDecision();
  const Result<PartPage> listing = ListPage(reader);
  ASSERT_THAT(GetNames(listing), ElementsAre("first", "last", "renamed"));
  const Result<ChangePage> empty_page = ReadChanges(reader, listing->revision, 0ms);
  ASSERT_TRUE(empty_page.ok()) << empty_page.status().message();
  EXPECT_THAT(empty_page->changes, IsEmpty());
  EXPECT_EQ(empty_page->revision, listing->revision);

  ASSERT_THAT(Commit(target, {{Remove{"t", "first"}}}), IsCommitted());
  EXPECT_EQ(ReadChanges(reader, listing->revision, 0ms).code(), StatusCode::kUnavailable);

  ASSERT_TRUE(target.Run(target.core().Resolve({"t", "renamed"})).ok());  // Resolves the intent.
  for (sim::SimNode* node : {&reader, &target}) {
    cluster.scheduler().RunFor(1s);
    const Result<ChangePage> page = ReadChanges(*node, listing->revision, 5s);
    ASSERT_TRUE(page.ok()) << page.status().message();
    ASSERT_THAT(page->changes, SizeIs(1));
    EXPECT_EQ(page->changes[0].removed.at(0).name, "first");
    EXPECT_THAT(GetNames(ListPage(*node, {.revision = page->revision})),
                ElementsAre("last", "renamed"));
  }
}

TEST_F(AcknowledgementTest, IsolatedLeaderDoesNotReportThatNothingHasChanged) {
  const std::string revision = ListPage(target)->revision;
  ASSERT_THAT(ReadChanges(target, revision, 5s)->changes, IsEmpty());
  cluster.network().SetAllLinks("target", sim::LinkState::kDropping);
  cluster.server().SetFaults({{.client = "target", .error_before_apply = 1, .read_error = 1}});
  ASSERT_THAT(Publish(home, "t", "after the takeover"), IsCommitted());
  EXPECT_EQ(ReadChanges(target, revision, 5s).code(), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace deed
