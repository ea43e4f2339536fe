// fsck finds each kind of damage, is silent on an intact pool, and rebuilds the index.
#include "fsck/fsck.h"

#include "data/part_locations.h"
#include "format/keys.h"
#include "fsck/fsck_listing.h"
#include "gc/index_rebuild.h"
#include "node/node_components.h"
#include "runtime/combinators.h"
#include "tests/gc/collector_fixture.h"

namespace deed {
namespace {

using enum FsckProblemKind;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

std::string Describe(FsckProblemKind kind, const std::string& key, const std::string& part = "") {
  return fmt::format("{} {} {}", GetProblemName(kind), key, part);
}

std::vector<std::string> DescribeProblems(const FsckReport& report) {
  std::vector<std::string> descriptions;
  for (const FsckProblem& problem : report.problems) {
    descriptions.push_back(Describe(problem.kind, problem.object_key, problem.part_name));
  }
  return descriptions;
}

// The parts "inline", "blob" and its "clone", and "mixed", after three rounds.
class FsckTest : public CollectorFixture {
 protected:
  FsckTest() {
    Publish(*node_, "inline", MakeInlineFiles("inline"));
    Publish(*node_, "blob", MakeBlobFiles("blob"));
    Publish(*node_, "mixed", MakeMixedFiles("mixed"));
    Commit(*node_, Clone{"table", "blob", "clone"});
    RunRounds(*node_, 3);
  }

  Result<FsckReport> TryCheck(FsckOptions options) {
    return operator_.runtime.Run(CheckPool(operator_.pool, 2, std::move(options), 30s));
  }

  FsckReport Check(FsckOptions options = {}) {
    const Result<FsckReport> report = TryCheck(std::move(options));
    EXPECT_TRUE(report.ok()) << report.status().message();
    return report.ok() ? *report : FsckReport();
  }

  pb::Span GetSpan(const std::string& name) {
    return node_->Run(node_->core().Resolve({"table", name}))->locations->spans[0];
  }
  std::string GetKey(const std::string& name) {
    return ObjectId::Decode(GetSpan(name).object_id())->ToKey();
  }
  LogId GetLog() { return node_->core().components().own_log.GetSession()->log(); }

  // Replaces the index with a copy in which the count of the first object of `name` differs.
  void ChangeCount(const std::string& name, int64_t change) {
    const std::string object_id = GetSpan(name).object_id();
    const CommittedIndex index = ReadIndex();
    IndexRebuild rebuild(operator_.pool, index.state);
    std::vector<IndexEntry> entries = *ScanIndex(operator_, *index.root);
    for (IndexEntry& entry : entries) {
      entry.value.count += entry.object_id == object_id ? change : 0;
    }
    ASSERT_TRUE(operator_.runtime.Run(rebuild.Add(entries, GetDeadline())).ok());
    const auto& cut = index.root->cut();
    ASSERT_TRUE(
        operator_.runtime.Run(rebuild.Install({cut.begin(), cut.end()}, GetDeadline())).ok());
  }

  // Expects that a rebuild ends the stop, keeps every part, and lets the pool drain.
  void ExpectRebuildRepairs(FsckOptions options = {}) {
    options.rebuild_index = true;
    const FsckReport report = Check(std::move(options));
    EXPECT_THAT(DescribeProblems(report), IsEmpty());
    EXPECT_TRUE(report.is_index_rebuilt && report.compared_round && !report.is_collector_stopped);
    RunRounds(*node_, 6);
    EXPECT_THAT(DescribeProblems(Check({.verify_data = true})), IsEmpty());
    ExpectFiles(*node_, "clone", MakeBlobFiles("blob"));
    Commit(*node_, Drop{"table"});
    RunRounds(*node_, 12);
    ExpectDrained(1);
    EXPECT_EQ(ReadIndex().root->totals().referenced_bytes(), 0);
  }

  sim::SimNode* node_ = &cluster_.StartNode("a");
};

TEST_F(FsckTest, DescribesAnIntactPoolAndResumesTheCollector) {
  std::set<std::string> phases;
  const FsckReport report =
      Check({.verify_data = true,
             .on_progress = [&](const FsckProgress& progress) { phases.emplace(progress.phase); }});
  EXPECT_THAT(DescribeProblems(report), IsEmpty());
  EXPECT_EQ(report.namespace_count, 1);
  EXPECT_EQ(report.part_count, 4);
  EXPECT_EQ(report.object_count, 5);
  EXPECT_EQ(report.logical_bytes, 100 + 2 * 4096 + 6996);
  EXPECT_EQ(report.verified_bytes, 100 + 4096 + 6996);
  EXPECT_EQ(report.compared_round, 3);
  EXPECT_THAT(phases, Contains("verifying parts"));
  RunRounds(*node_, 1);
}

TEST_F(FsckTest, AccountsForHoldsSealedLogsAndChangesAfterTheCut) {
  sim::SimNode& other = cluster_.StartNode("b");
  {
    const Upload held = *other.Run(other.StageFiles(MakeMixedFiles("held")));
    Commit(*node_, Remove{"table", "mixed"});
    cluster_.CrashNode(*node_);
    for (int round = 0; round < 8; ++round) {
      RunRounds(other, 1);
      EXPECT_THAT(DescribeProblems(Check()), IsEmpty()) << round;
      Publish(other, std::to_string(round), MakeMixedFiles(std::to_string(round % 2)));
      Commit(other, Rename{"table", std::to_string(round), std::to_string(round), "archive"});
      EXPECT_THAT(DescribeProblems(Check({.max_objects_per_pass = 3})), IsEmpty()) << round;
    }
  }
  EXPECT_GT(GetCounter("node.holds_logged"), 0);
  EXPECT_GT(GetCounter("gc.retirements"), 0);
}

TEST_F(FsckTest, FindsNamespacesThatListOmits) {
  cluster_.server().SetFaults({{.incomplete_list = 1}});
  for (int index = 0; index < 20; ++index) {
    Commit(*node_, Clone{"table", "blob", "copy", fmt::format("table{}", index)});
    RunRounds(*node_, index == 10 ? 1 : 0);
  }
  const FsckReport report = Check({.rebuild_index = true});
  EXPECT_THAT(DescribeProblems(report), IsEmpty());
  EXPECT_EQ(report.namespace_count, 21);
  EXPECT_GT(cluster_.server().GetCounters().GetFaultCount(Fault::kIncompleteList), 0);
}

TEST_F(FsckTest, IsSilentUnderLoadWithMovingNamespacesAndFaults) {
  options().collector.is_enabled = true;
  const auto run_load = [](sim::SimNode& node, std::string home) -> Task<> {
    for (int index = 0;; ++index) {
      const std::string name = fmt::format("{}{}", home, index);
      std::ignore = co_await node.Publish({home, name, {}}, MakeMixedFiles(name));
      std::ignore = co_await node.core().Commit({{Clone{home, name, name, "table"}}});
      std::ignore = co_await node.core().Commit({{Rename{home, name, name, "shared"}}});
      if (index % 4 == 0) {
        std::ignore = co_await node.core().Commit({{Drop{index % 8 == 0 ? "shared" : "table"}}});
      }
    }
  };
  const auto take_namespaces = [](sim::SimNode& node) -> Task<> {
    static constexpr std::array kNamespaces = {"table", "shared", "b", "c", "d"};
    Runtime& runtime = node.runtime();
    while (true) {
      co_await Sleep(runtime, runtime.AddJitter(3s));
      std::ignore = co_await node.core().components().directory.Establish(
          ShardId(kNamespaces[runtime.GenerateBelow(kNamespaces.size())]),
          Takeover::Goal::kLocalLeader, runtime.GetTime() + 10s);
    }
  };
  for (const char* name : {"b", "c", "d"}) {
    sim::SimNode& node = cluster_.StartNode(name);
    node.tasks().Spawn(run_load(node, name));
    node.tasks().Spawn(take_namespaces(node));
  }
  cluster_.server().SetFaults({{.drop_reply = 0.005,
                                .late_apply = 0.005,
                                .read_error = 0.05,
                                .corrupt_read = 0.3,
                                .incomplete_list = 0.5}});
  for (int index = 0; index < 20; ++index) {
    RunFor(5s);
    const FsckReport report = Check({.verify_data = true, .rebuild_index = index % 5 == 4});
    EXPECT_THAT(DescribeProblems(report), IsEmpty());
    EXPECT_TRUE(report.compared_round);
  }
  EXPECT_GT(GetCounter("gc.deleted_objects"), 50);
  EXPECT_GT(GetCounter("node.releases"), 20);
}

TEST_F(FsckTest, RepeatsATryWhosePinWasEnded) {
  std::string phase;
  TaskScope scope(operator_.runtime);
  const auto report = SpawnFuture(
      scope,
      CheckPool(operator_.pool, 2,
                {.on_progress = [&](const FsckProgress& progress) { phase = progress.phase; }},
                5min));
  ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return phase == "tracing logs"; }, 1min));
  operator_.runtime.Pause();
  ASSERT_TRUE(node_->Run(ResumeCollector(node_->pool(), GetDeadline())).ok());
  Commit(*node_, Drop{"table"});
  RunRounds(*node_, 5);
  operator_.runtime.Resume();
  ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return report.IsReady(); }, 1min));
  ASSERT_TRUE(report.Get().ok()) << report.Get().status().message();
  EXPECT_THAT(DescribeProblems(*report.Get()), IsEmpty());
  EXPECT_EQ(operator_.GetCounter("fsck.repeated_tries"), 1);
}

TEST_F(FsckTest, ReclamationContinuesDuringACheckThatSpills) {
  std::string phase;
  TaskScope scope(operator_.runtime);
  const FsckOptions options{.max_objects_per_pass = 2,
                            .on_progress = [&](const FsckProgress& step) { phase = step.phase; }};
  const auto report = SpawnFuture(scope, CheckPool(operator_.pool, 2, options, 5min));
  ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return phase == "tracing logs"; }, 1min));
  operator_.runtime.Pause();
  Commit(*node_, Drop{"table"});
  RunRounds(*node_, 5);
  EXPECT_THAT(objects().ListKeys("blobs/"), IsEmpty());
  operator_.runtime.Resume();
  ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return report.IsReady(); }, 1min));
  ASSERT_TRUE(report.Get().ok()) << report.Get().status().message();
  EXPECT_THAT(DescribeProblems(*report.Get()), IsEmpty());
  EXPECT_EQ(report.Get()->compared_round, 3);
  EXPECT_GT(operator_.GetCounter("fsck.spills"), 0);
  EXPECT_EQ(operator_.GetCounter("fsck.repeated_tries"), 0);
  RunRounds(*node_, 4);
  ExpectDrained(1);
}

TEST_F(FsckTest, ARebuildKeepsTheGarbageInTheBacklog) {
  Commit(*node_, Drop{"table"});
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(TryRound(*node_, {.retention_override = 10min}).ok());
  }
  const uint64_t backlog_count = ReadStatus().backlog_object_count;
  ASSERT_GE(backlog_count, 5);
  EXPECT_TRUE(Check({.rebuild_index = true}).is_index_rebuilt);
  EXPECT_GE(ReadStatus().backlog_object_count, backlog_count);
  cluster_.server().SetFaults({{.incomplete_list = 1}});
  RunRounds(*node_, 2);
  EXPECT_THAT(ListDataKeys(), IsEmpty());
}

TEST_F(FsckTest, ListsALargePoolInParallelAndEachKeyOnce) {
  std::vector<std::string> expected_keys = objects().ListKeys("blobs/");
  for (int index = 0; index < 150'000; ++index) {
    expected_keys.push_back(ObjectId::ForBlob(ComputeSha256(std::to_string(index)), 1).ToKey());
    ASSERT_TRUE(objects().Overwrite(expected_keys.back(), Cord()).ok());
  }
  const FsckOptions options;
  FsckContext context{operator_.pool, 2, options, 30s};
  std::vector<std::string> keys;
  const auto add_page = [&](const std::vector<ListedObject>& page) -> Task<Status> {
    std::ranges::transform(page, std::back_inserter(keys), &ListedObject::key);
    co_return Status();
  };
  ASSERT_TRUE(operator_.runtime.Run(ListInParallel(context, "blobs/", add_page)).ok());
  EXPECT_FALSE(std::ranges::is_sorted(keys));
  std::ranges::sort(keys);
  std::ranges::sort(expected_keys);
  EXPECT_TRUE(keys == expected_keys);
}

TEST_F(FsckTest, APartThatIsCollectedDuringDataVerificationIsNoProblem) {
  std::string phase;
  sim::SimNode& checker = cluster_.StartNode("checker", NodeMode::kReadOnly);
  checker.store().SetInterceptor([&](const sim::StoreEvent& event) {
    const bool is_blob_read = event.method == StoreMethod::kGet && event.key.starts_with("blobs/");
    if (is_blob_read && phase.empty()) {
      phase = "reading";
    }
    return is_blob_read && phase == "reading" ? 1s : 0s;
  });
  const auto report =
      SpawnFuture(checker.tasks(), CheckPool(checker.pool(), 2, {.verify_data = true}, 5min));
  ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return phase == "reading"; }, 1min));
  checker.runtime().Pause();
  Commit(*node_, Drop{"table"});
  RunRounds(*node_, 5);
  ASSERT_THAT(objects().ListKeys("blobs/"), IsEmpty());
  phase = "collected";
  checker.runtime().Resume();
  ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return report.IsReady(); }, 1min));
  ASSERT_TRUE(report.Get().ok()) << report.Get().status().message();
  EXPECT_THAT(DescribeProblems(*report.Get()), IsEmpty());
  EXPECT_GT(GetCounter("fsck.collected_parts"), 0);
}

TEST_F(FsckTest, ReportsEachPartOfAMissingObject) {
  const std::string key = GetKey("blob");
  ASSERT_TRUE(objects().Delete(key).ok());
  const FsckReport report = Check({.verify_data = true});
  EXPECT_THAT(DescribeProblems(report), ElementsAre(Describe(kMissingObject, key, "blob"),
                                                    Describe(kMissingObject, key, "clone")));
  EXPECT_EQ(report.problems.at(0).namespace_name, "table");
  EXPECT_FALSE(report.is_collector_stopped);
}

TEST_F(FsckTest, ReportsATruncatedObject) {
  const std::string key = GetKey("mixed");
  ASSERT_TRUE(objects().Overwrite(key, objects().Get(key)->body.Subcord(0, 1000)).ok());
  EXPECT_THAT(DescribeProblems(Check()), ElementsAre(Describe(kCorruptData, key, "mixed")));
}

TEST_F(FsckTest, FindsAFlippedBitOnlyByVerifyingData) {
  const std::string key = GetKey("inline");
  ASSERT_TRUE(objects().Corrupt(key, GetSpan("inline").offset() + 50).ok());
  EXPECT_THAT(DescribeProblems(Check()), IsEmpty());
  EXPECT_THAT(DescribeProblems(Check({.verify_data = true})),
              ElementsAre(Describe(kCorruptData, key, "inline")));
}

TEST_F(FsckTest, FindsAWrongManifestId) {
  const SessionPointer leader = node_->core().components().own_log.GetSession();
  Change change = leader->Find(ShardId("table"))->CreateChange();
  change.header.set_is_relocation(true);
  change.removed = {leader->Find(ShardId("table"))->state().FindPart("inline")};
  pb::Part damaged = change.removed.front()->Decode();
  damaged.mutable_content()->mutable_manifest_id()->front() ^= 1;
  change.added = {SerializePart(damaged)};
  const uint64_t position = leader->Append({.changes = {change}});
  ASSERT_TRUE(node_->Run(leader->writer().WaitUntilEffective(position, GetDeadline())).ok());
  EXPECT_THAT(DescribeProblems(Check({.verify_data = true})),
              ElementsAre(Describe(kCorruptManifest, "", "inline")));
}

TEST_F(FsckTest, AnUndercountStopsTheCollectorUntilARebuild) {
  ChangeCount("blob", -1);
  Commit(*node_, Remove{"table", "blob"});
  const std::string key = GetKey("clone");
  const FsckReport report = Check();
  EXPECT_THAT(DescribeProblems(report), ElementsAre(Describe(kUndercount, key, "clone")));
  EXPECT_TRUE(report.is_collector_stopped);
  EXPECT_EQ(TryRound(*node_).code(), StatusCode::kCorrupt);
  EXPECT_THAT(ReadStatus().blocker, HasSubstr(key));
  EXPECT_THAT(DescribeProblems(Check()), Contains(Describe(kCollectorStopped, "")));
  ExpectRebuildRepairs({.max_objects_per_pass = 2});
}

TEST_F(FsckTest, AnOvercountIsReportedAndStopsNothing) {
  ChangeCount("inline", 1);
  const FsckReport report = Check({.max_objects_per_pass = 2});
  EXPECT_THAT(DescribeProblems(report),
              ElementsAre(Describe(kOvercount, GetKey("inline"), "inline")));
  EXPECT_FALSE(report.is_collector_stopped);
  ExpectRebuildRepairs();
}

TEST_F(FsckTest, ARebuildVoidsAMarkerThatNamesAReachableObject) {
  const std::string key = GetKey("blob");
  const pb::Span span = GetSpan("blob");
  const SessionPointer leader = node_->core().components().own_log.GetSession();
  pb::ReferenceDelta delta;
  delta.set_object_id(span.object_id());
  delta.set_count(-2);
  delta.set_referenced_bytes(-2 * static_cast<int64_t>(span.size()));
  leader->writer().AppendHoldDelta(delta);
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(TryRound(*node_, {.retention_override = 10min}).ok());
  }
  EXPECT_THAT(DescribeProblems(Check()), Contains(Describe(kCondemnedObject, key, "clone")));
  EXPECT_EQ(TryRound(*node_).code(), StatusCode::kCorrupt);
  EXPECT_TRUE(Check({.rebuild_index = true}).is_index_rebuilt);
  EXPECT_THAT(ReadIndex().root->markers(), IsEmpty());
  EXPECT_TRUE(objects().Contains(key));
}

TEST_F(FsckTest, RebuildsAfterARunIsCorrupted) {
  const std::string key = GetCollectorKey(ReadIndex().root->base().runs(0).object());
  ASSERT_TRUE(objects().Corrupt(key, 3).ok());
  const FsckReport report = Check();
  EXPECT_THAT(DescribeProblems(report), ElementsAre(Describe(kUnreadableIndex, key)));
  EXPECT_FALSE(report.compared_round);
  ExpectRebuildRepairs();
}

TEST_F(FsckTest, RebuildsAfterTheRootIsLostWhileALogIsSealed) {
  Publish(*node_, "in the tail", MakeInlineFiles("tail"));
  cluster_.CrashNode(*node_);
  node_ = &cluster_.StartNode("a");
  RunRounds(*node_, 1);
  ASSERT_EQ(ReadStatus().unretired_log_count, 1);
  const std::string key = GetCollectorKey(ReadIndex().state.index());
  ASSERT_TRUE(objects().Delete(key).ok());
  EXPECT_THAT(DescribeProblems(Check()), ElementsAre(Describe(kUnreadableIndex, key)));
  ExpectRebuildRepairs();
}

TEST_F(FsckTest, RefusesToRebuildWithoutABinding) {
  const std::string key = GetBindingKey("table");
  ASSERT_TRUE(objects().Delete(key).ok());
  EXPECT_THAT(DescribeProblems(Check({.max_objects_per_pass = 1})),
              ElementsAre(Describe(kUnreadableNamespace, key)));
  const Status status = TryCheck({.rebuild_index = true}).status();
  EXPECT_EQ(status.code(), StatusCode::kCorrupt);
  EXPECT_THAT(status.message(), HasSubstr(key));
  EXPECT_EQ(ReadIndex().state.rebuild_count(), 0);
}

TEST_F(FsckTest, ReportsAMissingCheckpoint) {
  const std::string key =
      objects().ListKeys(fmt::format("logs/{}/check", GetLog().ToString())).back();
  ASSERT_TRUE(objects().Delete(key).ok());
  EXPECT_THAT(DescribeProblems(Check()), UnorderedElementsAre(Describe(kUnreadableLog, key),
                                                              Describe(kUnreadableNamespace, key)));
  EXPECT_EQ(TryCheck({.rebuild_index = true}).code(), StatusCode::kCorrupt);
}

TEST_F(FsckTest, ARebuildSkipsALostCheckpointThatOnlyTheCollectorNeeds) {
  const uint64_t lost_number = ReadIndex().root->cut(0).checkpoint_number() + 1;
  // The writer checkpoints after every 96 segments.
  for (int index = 0; index < 200; ++index) {
    Publish(*node_, "temporary", MakeInlineFiles("temporary"));
    Commit(*node_, Remove{"table", "temporary"});
  }
  const std::string key = ObjectId::ForCheckpoint(GetLog(), lost_number).ToKey();
  ASSERT_TRUE(objects().Delete(key).ok());
  EXPECT_THAT(TryRound(*node_).status().message(), HasSubstr(key));
  EXPECT_THAT(DescribeProblems(Check()), ElementsAre(Describe(kUnreadableLog, key)));
  ExpectRebuildRepairs();
}

TEST_F(FsckTest, ReportsAMissingSegmentInATail) {
  Publish(*node_, "lost", MakeInlineFiles("lost"));
  Publish(*node_, "later", MakeInlineFiles("later"));
  const std::string key = GetKey("lost");
  ASSERT_TRUE(objects().Delete(key).ok());
  EXPECT_THAT(DescribeProblems(Check()), Contains(Describe(kUnreadableNamespace, key)));
}

TEST_F(FsckTest, AnUnregisteredLogStopsTheCollector) {
  for (const std::string& key : objects().ListKeys("members/")) {
    const auto clear = [](pb::MemberShard& shard) {
      shard.Clear();
      return true;
    };
    ASSERT_TRUE(operator_.runtime
                    .Run(UpdateRegister<pb::MemberShard>(operator_.pool, key, clear, GetDeadline()))
                    .ok());
  }
  const FsckReport report = Check();
  EXPECT_THAT(DescribeProblems(report),
              ElementsAre(Describe(kUnregisteredLog, GetMemberShardKey(0))));
  EXPECT_TRUE(report.is_collector_stopped);
}

TEST_F(FsckTest, AnOutageIsAnErrorAndNotAProblem) {
  cluster_.server().SetFaults({{.key_prefix = "logs/", .read_error = 1}});
  EXPECT_EQ(TryCheck({}).code(), StatusCode::kUnavailable);
  EXPECT_EQ(ReadStatus().blocker, "");
}

}  // namespace
}  // namespace deed
