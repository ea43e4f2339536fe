// fsck finds each kind of damage, is silent on an intact pool, and rebuilds the index.
#include "fsck/fsck.h"

#include "data/part_locations.h"
#include "format/keys.h"
#include "fsck/fsck_listing.h"
#include "gc/control.h"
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

  // Cancels a run as soon as it has stored a checkpoint. Returns the report of
  // one that ends earlier.
  std::optional<FsckReport> InterruptCheck(FsckOptions options) {
    options.checkpoint_interval = 1ms;
    const uint64_t last_count = operator_.GetCounter("fsck.checkpoints") + 1;
    TaskScope scope(operator_.runtime);
    const auto report = SpawnFuture(scope, CheckPool(operator_.pool, 2, options, 30s));
    EXPECT_TRUE(cluster_.scheduler().RunUntil(
        [&] { return report.IsReady() || operator_.GetCounter("fsck.checkpoints") >= last_count; },
        5min));
    if (!report.IsReady()) {
      return std::nullopt;
    }
    EXPECT_TRUE(report.Get().ok()) << report.Get().status().message();
    return report.Get().ok() ? *report.Get() : FsckReport();
  }

  // Interrupts the run at every checkpoint, and calls `between` before it resumes.
  FsckReport CheckWithInterruptions(FsckOptions options, const std::function<void()>& between) {
    options.resume = true;
    for (int run_count = 0; run_count < 200; ++run_count) {
      if (const std::optional<FsckReport> report = InterruptCheck(options)) {
        EXPECT_TRUE(report->is_resumed);
        return *report;
      }
      between();
    }
    ADD_FAILURE() << "200 resumed runs did not complete the check";
    return {};
  }

  // Adds more namespaces than are traced at once, and more unreferenced blobs than a batch has.
  void EnlargePool() {
    for (int index = 0; index < 40; ++index) {
      Commit(*node_, Clone{"table", "mixed", "copy", fmt::format("table{}", index)});
    }
    for (int index = 0; index < 17'000; ++index) {
      const ObjectId blob = ObjectId::ForBlob(ComputeSha256(std::to_string(index)), 1);
      ASSERT_TRUE(objects().Overwrite(blob.ToKey(), Cord()).ok());
    }
  }

  // The next rebuild replaces the index.
  void SuspendRounds() {
    ASSERT_TRUE(operator_.runtime.Run(SuspendCollector(operator_.pool, 1min, GetDeadline())).ok());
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
  SuspendRounds();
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
    if (index % 5 == 4) {
      SuspendRounds();
    }
    const FsckReport report = Check({.verify_data = true, .rebuild_index = index % 5 >= 3});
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
  EXPECT_EQ(ReadStatus().backlog_object_count, backlog_count);
  SuspendRounds();
  EXPECT_TRUE(Check({.rebuild_index = true}).is_index_rebuilt);
  EXPECT_GE(ReadStatus().backlog_object_count, backlog_count);
  cluster_.server().SetFaults({{.incomplete_list = 1}});
  RunRounds(*node_, 2);
  EXPECT_THAT(ListDataKeys(), IsEmpty());
}

TEST_F(FsckTest, ResumesACheckWhilePartsChangeAndRoundsCommit) {
  EnlargePool();
  ChangeCount("inline", 1);
  const std::string lost_key = GetKey("blob");
  ASSERT_TRUE(objects().Delete(lost_key).ok());
  int change_count = 0;
  const FsckReport report = CheckWithInterruptions({}, [&] {
    const std::string name = std::to_string(change_count++);
    Commit(*node_, Clone{"table", "mixed", name, fmt::format("table{}", change_count % 40)});
    RunRounds(*node_, change_count % 4 == 0 ? 1 : 0);
  });
  EXPECT_THAT(DescribeProblems(report),
              UnorderedElementsAre(Describe(kOvercount, GetKey("inline"), "inline"),
                                   Describe(kMissingObject, lost_key, "blob"),
                                   Describe(kMissingObject, lost_key, "clone")));
  EXPECT_GT(change_count, 4);
  EXPECT_EQ(report.compared_round, 3);
  EXPECT_EQ(report.namespace_count, 41);
  EXPECT_EQ(report.object_count, 5);
  EXPECT_EQ(operator_.GetCounter("fsck.repeated_tries"), 0);
  EXPECT_THAT(ReadIndex().state.pins(), IsEmpty());
}

// The pool has more logs than are traced at once, so a checkpoint covers some of them (S70).
TEST_F(FsckTest, ResumedCheckCountsEachLogOnce) {
  std::vector<sim::SimNode*> nodes;
  for (int index = 0; index < 20; ++index) {
    const std::string name = fmt::format("table{}", index);
    sim::SimNode& node = *nodes.emplace_back(&cluster_.StartNode(name));
    Commit(node, Put{name, "part", *node.Run(node.StageFiles(MakeInlineFiles(name)))});
  }
  RunRounds(*node_, 2);
  for (sim::SimNode* node : nodes) {
    cluster_.CrashNode(*node);
  }
  EXPECT_THAT(DescribeProblems(CheckWithInterruptions({}, [] {})), IsEmpty());
}

TEST_F(FsckTest, ResumedCheckReportsACollectorThatHasStoppedSinceItsCheckpoint) {
  EnlargePool();
  int interruption_count = 0;
  const FsckReport report = CheckWithInterruptions({}, [&] {
    if (++interruption_count == 3) {
      ASSERT_TRUE(node_->Run(StopCollector(node_->pool(), "a test", kNoDeadline)).ok());
    }
  });
  EXPECT_TRUE(report.is_collector_stopped);
}

TEST_F(FsckTest, ResumesARebuildWithAllItsGarbage) {
  const size_t blob_count = objects().ListKeys("blobs/").size();
  EnlargePool();
  ChangeCount("blob", -1);
  SuspendRounds();
  const uint64_t rebuild_count = ReadIndex().state.rebuild_count();
  bool is_merging = false;
  bool has_resumed_merge = false;
  const auto observe = [&](const FsckProgress& progress) {
    has_resumed_merge |=
        progress.phase == "indexing objects" && progress.completed_count > 0 && !is_merging;
    is_merging = progress.phase == "indexing objects";
  };
  int change_count = 0;
  const FsckReport report = CheckWithInterruptions(
      {.rebuild_index = true, .on_progress = observe},
      [&] { Commit(*node_, Clone{"table", "blob", std::to_string(change_count++)}); });
  EXPECT_THAT(DescribeProblems(report), IsEmpty());
  EXPECT_TRUE(report.is_index_rebuilt && report.compared_round && has_resumed_merge);
  EXPECT_EQ(ReadIndex().state.rebuild_count(), rebuild_count + 1);
  cluster_.server().SetFaults({{.incomplete_list = 1}});
  RunRounds(*node_, 2);
  EXPECT_EQ(objects().ListKeys("blobs/").size(), blob_count);
  ExpectFiles(*node_, "clone", MakeBlobFiles("blob"));
}

TEST_F(FsckTest, ResumesACorrectionWhileRoundsDeleteGarbage) {
  const size_t blob_count = objects().ListKeys("blobs/").size();
  Publish(*node_, "removed", MakeBlobFiles("removed"));
  Publish(*node_, "leaked", MakeBlobFiles("leaked"));
  RunRounds(*node_, 2);
  const std::string removed_key = GetKey("removed");
  const std::string leaked_key = GetKey("leaked");
  ChangeCount("leaked", 1);
  const uint64_t rebuild_count = ReadIndex().state.rebuild_count();
  EnlargePool();
  Commit(*node_, Remove{"table", "removed"});
  Commit(*node_, Remove{"table", "leaked"});
  const FsckReport report = CheckWithInterruptions(
      {.rebuild_index = true}, [&] { RunRounds(*node_, objects().Contains(removed_key) ? 1 : 0); });
  EXPECT_THAT(DescribeProblems(report), IsEmpty());
  EXPECT_TRUE(report.is_index_rebuilt);
  EXPECT_FALSE(objects().Contains(removed_key));
  EXPECT_TRUE(objects().Contains(leaked_key));
  EXPECT_EQ(ReadIndex().state.rebuild_count(), rebuild_count);
  EXPECT_THAT(DescribeProblems(Check()), IsEmpty());
  cluster_.server().SetFaults({{.incomplete_list = 1}});
  RunRounds(*node_, 2);
  EXPECT_EQ(objects().ListKeys("blobs/").size(), blob_count);
  cluster_.server().SetFaults({});
  EXPECT_THAT(DescribeProblems(Check({.verify_data = true})), IsEmpty());
}

TEST_F(FsckTest, TwoRebuildsCorrectAnOvercountOnce) {
  for (const int round_count : {0, 2}) {
    ChangeCount("blob", 1);
    std::string phase;
    sim::StoreClient other(cluster_.scheduler(), cluster_.server(), "other");
    TaskScope scope(other.runtime);
    const FsckOptions options{.rebuild_index = true,
                              .on_progress = [&](const FsckProgress& step) { phase = step.phase; }};
    const auto report = SpawnFuture(scope, CheckPool(other.pool, 2, options, 5min));
    ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return phase == "tracing logs"; }, 1min));
    other.runtime.Pause();
    EXPECT_TRUE(Check({.rebuild_index = true}).is_index_rebuilt);
    RunRounds(*node_, round_count);
    other.runtime.Resume();
    ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return report.IsReady(); }, 1min));
    ASSERT_TRUE(report.Get().ok()) << report.Get().status().message();
    EXPECT_EQ(other.GetCounter("fsck.repeated_tries"), 1);
    RunRounds(*node_, 1);
    EXPECT_THAT(ReadIndex().state.corrections(), IsEmpty());
    EXPECT_THAT(DescribeProblems(Check()), IsEmpty());
  }
}

TEST_F(FsckTest, ARebuildThatFindsAnUndercountReplacesTheIndex) {
  ChangeCount("blob", -1);
  const uint64_t rebuild_count = ReadIndex().state.rebuild_count();
  ExpectRebuildRepairs();
  EXPECT_EQ(ReadIndex().state.rebuild_count(), rebuild_count + 1);
}

TEST_F(FsckTest, AReplacementDiscardsACorruptCorrection) {
  ChangeCount("blob", 1);
  EXPECT_TRUE(Check({.rebuild_index = true}).is_index_rebuilt);
  const std::string key = GetCollectorKey(ReadIndex().state.corrections(0));
  ASSERT_TRUE(objects().Corrupt(key, 3).ok());
  EXPECT_THAT(TryRound(*node_).status().message(), HasSubstr(key));
  ExpectRebuildRepairs();
}

TEST_F(FsckTest, StartsOverWithoutAUsableCheckpoint) {
  ASSERT_FALSE(InterruptCheck({}));
  EXPECT_FALSE(Check().is_resumed);
  ASSERT_TRUE(objects().Corrupt(GetCollectorKey(ReadIndex().state.pins(0).checkpoint()), 3).ok());
  EXPECT_FALSE(Check({.resume = true}).is_resumed);
  EXPECT_THAT(ReadIndex().state.pins(), IsEmpty());

  SuspendRounds();
  ASSERT_FALSE(InterruptCheck({.rebuild_index = true}));
  EXPECT_FALSE(Check({.resume = true}).is_resumed);
  ASSERT_TRUE(operator_.runtime.Run(SuspendCollector(operator_.pool, 0s, GetDeadline())).ok());
  RunRounds(*node_, 1);
  const FsckReport report = Check({.rebuild_index = true, .resume = true});
  EXPECT_THAT(DescribeProblems(report), IsEmpty());
  EXPECT_TRUE(report.is_index_rebuilt && !report.is_resumed);
}

TEST_F(FsckTest, ThePinOfACheckpointExpiresAfterThirtyMinutes) {
  options().collector.is_enabled = true;
  cluster_.StartNode("actor");
  ASSERT_FALSE(InterruptCheck({}));
  RunFor(29min);
  EXPECT_EQ(ReadIndex().state.pins_size(), 1);
  RunFor(2min);
  EXPECT_THAT(ReadIndex().state.pins(), IsEmpty());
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
  const auto add_page = [&](std::vector<ListedObject> page) -> Task<Status> {
    std::ranges::transform(page, std::back_inserter(keys), &ListedObject::key);
    co_return Status();
  };
  pb::ListingRange range;
  range.set_prefix("blobs/");
  int interruption_count = 0;
  while (!operator_.runtime.Run(RunWithDeadline(
      operator_.runtime, ListInParallel(context, range, add_page), GetDeadline(400ms)))) {
    ++interruption_count;
  }
  EXPECT_GT(interruption_count, 0);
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
