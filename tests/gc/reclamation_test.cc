// What the collector deletes, and when.
#include <map>

#include "tests/gc/collector_fixture.h"

namespace deed {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class ReclamationTest : public CollectorFixture {
 protected:
  std::vector<std::string> ListBlobs() { return objects().ListKeys("blobs/"); }
};

TEST_F(ReclamationTest, BackgroundActorsDrainThePoolAfterADrop) {
  options().collector.is_enabled = true;
  sim::SimNode& first = cluster_.StartNode("first");
  sim::SimNode& second = cluster_.StartNode("second");
  for (int index = 0; index < 40; ++index) {
    const std::string name = std::to_string(index);
    Publish(index % 2 == 0 ? first : second, name,
            index % 3 == 0 ? MakeInlineFiles(name) : MakeMixedFiles(name));
  }
  RunFor(10s);
  ExpectFiles(second, "3", MakeInlineFiles("3"));
  ExpectFiles(first, "4", MakeMixedFiles("4"));
  const CollectorStatus status = ReadStatus();
  EXPECT_GT(status.logical_bytes, 26 * 6996);
  EXPECT_GE(status.physical_bytes, status.logical_bytes);

  Commit(first, Drop{"table"});
  RunFor(60s);
  ExpectDrained(2);
  EXPECT_GE(GetCounter("gc.deleted_objects"), 26 * 3);
  EXPECT_EQ(GetCounter("gc.claims"), 1);
}

TEST_F(ReclamationTest, ShortListsOfAMarkerAreReadConcurrently) {
  tuning().index.max_run_entry_count = 2;
  sim::SimNode& node = cluster_.StartNode("node");
  for (int index = 0; index < 300; ++index) {
    Publish(node, std::to_string(index), MakeBlobFiles(std::to_string(index)));
  }
  RunRounds(node, 3);
  Commit(node, Drop{"table"});
  for (int count = 0; count < 6; ++count) {
    ASSERT_TRUE(TryRound(node, {.retention_override = 60min}).ok());
  }
  ASSERT_THAT(ListBlobs(), SizeIs(300));

  size_t max_in_flight_count = 0;
  node.store().SetInterceptor([&](const sim::StoreEvent& event) {
    if (event.method == StoreMethod::kGet && event.key.starts_with("gc/0")) {
      max_in_flight_count = std::max(max_in_flight_count, node.store().in_flight_count());
    }
    return Duration::zero();
  });
  ASSERT_TRUE(TryRound(node, {.max_round_count = 0}).ok());
  node.store().SetInterceptor(nullptr);
  EXPECT_THAT(ListBlobs(), IsEmpty());
  EXPECT_GE(max_in_flight_count, 5);
}

TEST_F(ReclamationTest, IdlePoolCostsLittleAndDoesNotGrow) {
  options().collector = {};
  sim::SimNode& node = cluster_.StartNode("node");
  Publish(node, "part", MakeMixedFiles("a"));
  RunFor(60min);
  const size_t object_count = objects().ListKeys().size();
  const uint64_t request_count = GetCounter("gc.store_requests");
  RunFor(60min);
  EXPECT_LE(objects().ListKeys().size(), object_count + 1);
  EXPECT_LT(GetCounter("gc.store_requests") - request_count, 360);
}

TEST_F(ReclamationTest, AnotherNodeContinuesAfterTheActorCrashes) {
  options().collector.is_enabled = true;
  sim::SimNode& first = cluster_.StartNode("first");
  Publish(first, "part", MakeMixedFiles("a"));
  RunFor(5s);
  sim::SimNode& second = cluster_.StartNode("second");
  cluster_.CrashNode(first);
  RunFor(40s);
  ExpectFiles(second, "part", MakeMixedFiles("a"));
  Commit(second, Remove{"table", "part"});
  RunFor(60s);
  ExpectDrained(1);
}

TEST_F(ReclamationTest, DerivedPartsOutliveTheirParent) {
  sim::SimNode& node = cluster_.StartNode("node");
  sim::SimNode& other = cluster_.StartNode("other");
  Publish(node, "inline", MakeInlineFiles("a"));
  Publish(node, "mixed", MakeMixedFiles("b"));
  RunRounds(node, 3);
  Commit(other, Clone{"table", "inline", "clone", "copies"});
  Commit(other, Clone{"table", "mixed", "derived", "copies", {}, {}, {"packed"}});
  Commit(node, Drop{"table"});
  RunRounds(node, 4);
  ExpectFiles(node, "clone", MakeInlineFiles("a"), "copies");
  ExpectFiles(node, "derived", {{"large", MakeMixedFiles("b")["large"]}}, "copies");
  EXPECT_THAT(ListBlobs(), SizeIs(2)) << "the two chunks, without the blob of the small file";
}

TEST_F(ReclamationTest, OldContentIsFoundInTheIndexAndNotUploadedAgain) {
  sim::SimNode& first = cluster_.StartNode("first");
  sim::SimNode& second = cluster_.StartNode("second");
  Publish(first, "original", MakeBlobFiles("a"));
  RunRounds(first, 5);
  const uint64_t put_count =
      cluster_.server().GetCounters("blobs/").GetRequestCount(StoreMethod::kPut);
  Publish(second, "duplicate", MakeBlobFiles("a"));
  EXPECT_EQ(cluster_.server().GetCounters("blobs/").GetRequestCount(StoreMethod::kPut), put_count);
  Commit(first, Remove{"table", "original"});
  RunRounds(first, 4);
  ExpectFiles(first, "duplicate", MakeBlobFiles("a"));
}

TEST_F(ReclamationTest, ContentCanBeRepublishedAtEveryStageOfItsCollection) {
  options().collector.is_enabled = true;
  tuning().max_idle_interval_factor = 1;
  sim::SimNode& first = cluster_.StartNode("first");
  sim::SimNode& second = cluster_.StartNode("second");
  for (Duration delay = 0s; delay < 4s; delay += 130ms) {
    Publish(first, "part", MakeBlobFiles("a"));
    RunFor(4s);
    Commit(first, Remove{"table", "part"});
    RunFor(delay);
    Publish(second, "again", MakeBlobFiles("a"));
    RunFor(5s);
    ExpectFiles(first, "again", MakeBlobFiles("a"));
    Commit(first, Remove{"table", "again"});
  }
  EXPECT_GT(cluster_.server().GetCounters("blobs/").GetRequestCount(StoreMethod::kPut), 5);
}

TEST_F(ReclamationTest, LateDeleteDoesNotRemoveRepublishedContent) {
  sim::SimNode& node = cluster_.StartNode("node");
  Publish(node, "part", MakeBlobFiles("a"));
  Commit(node, Remove{"table", "part"});
  cluster_.server().SetFaults(
      {{.methods = {StoreMethod::kDelete}, .late_apply = 0.5, .late_apply_ms = 60'000}});
  RunRounds(node, 4);
  ASSERT_THAT(ListBlobs(), IsEmpty());
  Publish(node, "part", MakeBlobFiles("a"));
  RunFor(2min);
  EXPECT_GT(cluster_.server().GetCounters().GetFaultCount(Fault::kLateApply), 0);
  ExpectFiles(node, "part", MakeBlobFiles("a"));
}

TEST_F(ReclamationTest, SweepRemovesWhatLatePutsRecreateDespiteIncompleteListings) {
  sim::SimNode& node = cluster_.StartNode("node");
  Publish(node, "kept", MakeMixedFiles("kept"));
  const std::vector<std::string> kept_keys = objects().ListKeys("blobs/");
  Publish(node, "removed", MakeMixedFiles("removed"));
  Commit(node, Remove{"table", "removed"});
  RunRounds(node, 1);
  std::map<std::string, Cord> bodies;
  for (const std::string& key : objects().ListKeys()) {
    bodies[key] = objects().Get(key)->body;
  }
  RunRounds(node, 4);
  // The next test covers the keys of probes, which have a lifetime.
  std::erase_if(bodies, [&](const auto& entry) {
    return objects().Contains(entry.first) || entry.first.starts_with("probe/");
  });
  ASSERT_GE(bodies.size(), 4);
  for (const auto& [key, body] : bodies) {
    ASSERT_TRUE(objects().Overwrite(key, body).ok());
  }
  cluster_.server().SetFaults({{.short_list = 0.4, .incomplete_list = 0.4}});
  RunRounds(node, 60);
  for (const auto& [key, body] : bodies) {
    EXPECT_FALSE(objects().Contains(key)) << key;
  }
  EXPECT_EQ(ListBlobs(), kept_keys);
  ExpectFiles(node, "kept", MakeMixedFiles("kept"));
}

TEST_F(ReclamationTest, SweepRemovesOnlyOldProbesAndNoForeignKey) {
  options().collector.is_enabled = true;
  cluster_.StartNode("node");
  const std::vector<std::string> foreign_keys = {"blobs/readme", "gc/notes", "logs/00/00",
                                                 "probe/results/1"};
  for (const std::string& key : foreign_keys) {
    ASSERT_TRUE(objects().Overwrite(key, Cord("text")).ok());
  }
  const std::string probe_key = "probe/" + std::string(32, 'a') + "/create";
  ASSERT_TRUE(objects().Overwrite(probe_key, Cord("text")).ok());
  RunFor(4min);
  EXPECT_TRUE(objects().Contains(probe_key));
  RunFor(2min);
  EXPECT_FALSE(objects().Contains(probe_key));
  EXPECT_THAT(objects().ListKeys(), testing::IsSupersetOf(foreign_keys));
}

TEST_F(ReclamationTest, UploadIsKeptAcrossRoundsAndReclaimedIfAbandoned) {
  sim::SimNode& node = cluster_.StartNode("node");
  const Upload committed = *node.Run(node.StageFiles(MakeMixedFiles("committed")));
  Upload abandoned = *node.Run(node.StageFiles(MakeMixedFiles("abandoned")));
  RunRounds(node, 6);
  EXPECT_THAT(ListBlobs(), SizeIs(6));
  abandoned = nullptr;
  Commit(node, Put{"table", "part", committed});
  RunRounds(node, 3);
  EXPECT_THAT(ListBlobs(), SizeIs(3));
  ExpectFiles(node, "part", MakeMixedFiles("committed"));
}

TEST_F(ReclamationTest, RefusedKeysAreReportedAndDeletedLater) {
  options().collector.is_enabled = true;
  sim::SimNode& node = cluster_.StartNode("node");
  cluster_.server().SetFaults({{.delete_key_error = 1}});
  Publish(node, "part", MakeMixedFiles("a"));
  Commit(node, Remove{"table", "part"});
  RunFor(20s);
  EXPECT_THAT(ListBlobs(), SizeIs(3));
  EXPECT_THAT(ReadStatus().last_error, HasSubstr("failed to delete"));
  EXPECT_EQ(GetCounter("gc.deleted_objects"), 0);
  cluster_.server().SetFaults({{.delete_key_error = 0.3}});
  RunFor(90s);
  ExpectDrained(1);
}

TEST_F(ReclamationTest, ShortListsOfAMarkerShareDeleteRequests) {
  tuning().index.max_run_entry_count = 2;
  sim::SimNode& node = cluster_.StartNode("node");
  for (int index = 0; index < 40; ++index) {
    Publish(node, std::to_string(index), MakeBlobFiles(std::to_string(index)));
  }
  ASSERT_THAT(ListBlobs(), SizeIs(40));
  Commit(node, Drop{.namespace_name = "table", .is_permanent = true});
  RunRounds(node, 10);
  EXPECT_THAT(ListBlobs(), IsEmpty());
  EXPECT_EQ(cluster_.server().GetCounters("blobs/").GetRequestCount(StoreMethod::kDelete), 1);
}

TEST_F(ReclamationTest, BacklogIsFoldedInBoundedRoundsThatCondemnNothing) {
  tuning().max_round_entry_count = 10;
  cluster_.default_config().tuning.leader.log.checkpoint_segment_count = 1;
  sim::SimNode& node = cluster_.StartNode("node");
  sim::SimNode& other = cluster_.StartNode("other");
  Publish(node, "source", MakeBlobFiles("a"));
  RunRounds(node, 3);
  // The clone is far back in one log's backlog, and the removal is at the start of the other's.
  for (int index = 0; index < 80; ++index) {
    Commit(other, Clone{"table", "source", "unused", "copies"});
    Commit(other, Remove{"copies", "unused"});
  }
  Commit(other, Clone{"table", "source", "clone", "copies"});
  Commit(node, Remove{"table", "source"});
  RunRounds(node, 20);
  EXPECT_GT(GetCounter("gc.partial_rounds"), 2);
  ExpectFiles(node, "clone", MakeBlobFiles("a"), "copies");
  Commit(other, Drop{"copies"});
  RunRounds(node, 10);
  ExpectDrained(2);
}

TEST_F(ReclamationTest, EndedLogIsFoldedAlthoughOpenLogsFillEveryRound) {
  tuning().max_round_entry_count = 1;
  cluster_.default_config().tuning.leader.log.checkpoint_segment_count = 1;
  sim::SimNode& node = cluster_.StartNode("node");
  sim::SimNode& other = cluster_.StartNode("other");
  Publish(node, "source", MakeBlobFiles("a"));
  Commit(other, Clone{"table", "source", "clone", "copies"});
  RunRounds(node, 3);
  const uint64_t initial_count = GetCounter("gc.ended_logs_folded");
  cluster_.CloseNode(other);
  for (int index = 0; index < 6; ++index) {
    Publish(node, fmt::format("part-{}", index), MakeBlobFiles(fmt::format("part-{}", index)));
    RunRounds(node, 1);
  }
  EXPECT_GT(GetCounter("gc.ended_logs_folded"), initial_count);
}

TEST_F(ReclamationTest, SpilledChangesAreCountedAndTheirRunsAreDeleted) {
  tuning().max_round_entry_count = 64;
  sim::SimNode& node = cluster_.StartNode("node");
  Publish(node, "source", MakeBlobFiles("source"));
  RunRounds(node, 3);
  const uint64_t initial_spill_count = GetCounter("gc.spills");
  Commit(node, Clone{"table", "source", "clone", "copies"});
  for (int index = 0; index < 8; ++index) {
    Publish(node, fmt::format("part-{}", index), MakeBlobFiles(fmt::format("part-{}", index)));
  }
  RunRounds(node, 3);
  const uint64_t spill_count = GetCounter("gc.spills");
  EXPECT_GT(spill_count, initial_spill_count);
  Commit(node, Drop{.namespace_name = "table", .is_permanent = true});
  RunRounds(node, 10);
  EXPECT_GT(GetCounter("gc.spills"), spill_count);
  ExpectFiles(node, "clone", MakeBlobFiles("source"), "copies");
  Commit(node, Drop{.namespace_name = "copies", .is_permanent = true});
  RunRounds(node, 10);
  ExpectDrained(1);
}

TEST_F(ReclamationTest, DryRunEstimatesAndChangesNothing) {
  sim::SimNode& node = cluster_.StartNode("node");
  sim::SimNode& reader = cluster_.StartNode("reader", NodeMode::kReadOnly);
  Publish(node, "part", MakeBlobFiles("a"));
  RunRounds(node, 3);
  Commit(node, Remove{"table", "part"});
  const std::vector<std::string> keys = objects().ListKeys();
  const Result<CollectorRunReport> report = TryRound(reader, {.is_dry_run = true});
  ASSERT_TRUE(report.ok()) << report.status().message();
  EXPECT_GE(report->reclaimable_bytes, 4096);
  EXPECT_EQ(objects().ListKeys(), keys);
  EXPECT_EQ(ReadStatus().announced_round, 3);
  EXPECT_EQ(TryRound(reader).code(), StatusCode::kPermissionDenied);
}

TEST_F(ReclamationTest, PauseAndSuspensionHoldEverythingUntilTheyEnd) {
  options().collector.is_enabled = true;
  sim::SimNode& node = cluster_.StartNode("node");
  Publish(node, "part", MakeBlobFiles("a"));
  ASSERT_TRUE(operator_.runtime.Run(PauseCollector(operator_.pool, GetDeadline())).ok());
  Commit(node, Remove{"table", "part"});
  RunFor(60s);
  EXPECT_THAT(ReadStatus().blocker, HasSubstr("paused"));
  EXPECT_EQ(TryRound(node).code(), StatusCode::kUnavailable);
  ASSERT_TRUE(operator_.runtime.Run(ResumeCollector(operator_.pool, GetDeadline())).ok());
  ASSERT_TRUE(operator_.runtime.Run(SuspendCollector(operator_.pool, 30s, GetDeadline())).ok());
  RunFor(29s);
  EXPECT_THAT(ListBlobs(), SizeIs(1));
  RunFor(15s);
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

class RetentionTest : public ReclamationTest {
 protected:
  sim::SimNode& StartWithRemovedPart() {
    options().collector.retention = 100s;
    sim::SimNode& node = cluster_.StartNode("node");
    Publish(node, "part", MakeBlobFiles("a"));
    Commit(node, Remove{"table", "part"});
    return node;
  }
};

TEST_F(RetentionTest, SurvivesClockJumpsRestartsAndAMisconfiguredServer) {
  options().collector.is_enabled = true;
  sim::SimNode& node = StartWithRemovedPart();
  const TimePoint removal_time = cluster_.scheduler().GetTime();
  options().collector.retention = 0s;
  while (cluster_.scheduler().GetTime() < removal_time + 90s) {
    sim::SimNode& other = cluster_.StartNode("misconfigured");
    other.runtime().ShiftWallClock(600min);
    node.runtime().ShiftWallClock(10s);
    RunRounds(other, 1);
    cluster_.CloseNode(other);
  }
  EXPECT_THAT(ListBlobs(), SizeIs(1));
  EXPECT_EQ(ReadStatus().retention_ms, 100'000);
  EXPECT_THAT(ReadStatus().blocker, HasSubstr("retention"));
  RunFor(60s);
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

TEST_F(RetentionTest, TransientActorShortensItOnlyOnRequest) {
  StartWithRemovedPart();
  options().collector.retention = 0s;
  sim::SimNode& command = cluster_.StartNode("command", NodeMode::kTransient);
  RunRounds(command, 4);
  EXPECT_THAT(ListBlobs(), SizeIs(1));
  EXPECT_GE(TryRound(command, {.retention_override = 0s})->deleted_bytes, 4096);
  EXPECT_THAT(ListBlobs(), IsEmpty());
  EXPECT_EQ(ReadStatus().retention_ms, 100'000);
}

TEST_F(RetentionTest, TransientActorCanWaitForIt) {
  StartWithRemovedPart();
  const TimePoint removal_time = cluster_.scheduler().GetTime();
  sim::SimNode& command = cluster_.StartNode("command", NodeMode::kTransient);
  ASSERT_TRUE(TryRound(command, {.max_round_count = 3, .max_retention_wait = 2min}).ok());
  EXPECT_THAT(ListBlobs(), IsEmpty());
  EXPECT_GE(cluster_.scheduler().GetTime(), removal_time + 100s);
}

TEST_F(RetentionTest, RunWithoutARoundDeletesWhatAnotherActorCondemned) {
  StartWithRemovedPart();
  sim::SimNode& command = cluster_.StartNode("command", NodeMode::kTransient);
  RunRounds(command, 4);
  ASSERT_THAT(ListBlobs(), SizeIs(1));
  ASSERT_TRUE(TryRound(command, {.max_round_count = 0, .retention_override = 0s}).ok());
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

TEST_F(ReclamationTest, TransientActorDoesNotLengthenTheRetention) {
  sim::SimNode& node = cluster_.StartNode("node");
  Publish(node, "part", MakeBlobFiles("a"));
  Commit(node, Remove{"table", "part"});
  options().collector = {};
  sim::SimNode& command = cluster_.StartNode("command", NodeMode::kTransient);
  ASSERT_TRUE(TryRound(command, {.max_round_count = 3}).ok());
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

}  // namespace
}  // namespace deed
