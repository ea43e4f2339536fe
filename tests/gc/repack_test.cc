// The repacker moves the surviving files of sparse objects, and changes nothing else.
#include "data/part_locations.h"
#include "fsck/fsck.h"
#include "runtime/combinators.h"
#include "tests/gc/collector_fixture.h"

namespace deed {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

class RepackTest : public CollectorFixture {
 protected:
  RepackTest() {
    options().collector.is_enabled = true;
    cluster_.default_config().encoder = {};
    cluster_.default_config().tuning.repack.request_cost_bytes = 1;
  }

  // Every test ends with an index that matches the parts, and with all their bytes intact.
  void TearDown() override {
    const Result<FsckReport> report =
        operator_.runtime.Run(CheckPool(operator_.pool, 2, {.verify_data = true}, 30s));
    ASSERT_TRUE(report.ok()) << report.status().message();
    EXPECT_EQ(report->problem_count, expected_problem_count_);
  }

  static sim::FileMap MakeFiles(const std::string& tag) {
    return {{"a", tag + std::string(300, 'a')},
            {"b", tag + std::string(600, 'b')},
            {"c", tag + std::string(100, 'c')}};
  }

  // Commits `names` and `garbage_count` other parts in one segment, and removes the others.
  static void PublishSparseSegment(sim::SimNode& node, std::vector<std::string> names,
                                   size_t garbage_count = 7) {
    const size_t survivor_count = names.size();
    while (names.size() < survivor_count + garbage_count) {
      names.push_back(fmt::format("{}-garbage-{}", names.front(), names.size()));
    }
    Transaction transaction;
    for (const std::string& name : names) {
      transaction.mutations.emplace_back(
          Put{"table", name, *node.Run(node.StageFiles(MakeFiles(name)))});
    }
    ASSERT_EQ(node.Run(node.core().Commit(std::move(transaction)))->kind, OutcomeKind::kCommitted);
    for (size_t index = survivor_count; index < names.size(); ++index) {
      Commit(node, Remove{"table", names[index]});
    }
  }

  static Part Resolve(sim::SimNode& node, const std::string& name,
                      const std::string& namespace_name = "table") {
    return *node.Run(node.core().Resolve({namespace_name, name}));
  }

  static std::string GetObjectKey(const Part& part) {
    EXPECT_EQ(part.locations->spans.size(), 1);
    return ObjectId::Decode(part.locations->spans[0].object_id())->ToKey();
  }

  static std::string GetLocation(const Part& part) {
    return fmt::format("{}@{}", GetObjectKey(part), part.locations->spans[0].offset());
  }

  std::vector<std::string> FindKeysContaining(const std::string& text) {
    std::vector<std::string> keys = objects().ListKeys();
    std::erase_if(keys, [&](const std::string& key) {
      return !std::string(objects().Get(key)->body).contains(text);
    });
    return keys;
  }

  // Runs until the repacker has copied its spans, and delays the reply to its pack's PUT.
  void RunUntilPackIsWritten(sim::SimNode& node, Duration reply_delay) {
    const auto is_written = std::make_shared<bool>(false);
    const TimePoint timeout = GetDeadline(1min);
    node.store().SetInterceptor(
        [=, this, release_time = TimePoint()](const sim::StoreEvent& event) mutable {
          if (!event.key.starts_with("packs/") || !event.is_reply) {
            return Duration::zero();
          }
          if (!std::exchange(*is_written, true)) {
            release_time = GetDeadline(reply_delay);
          }
          return std::max(Duration::zero(), release_time - GetDeadline({}));
        });
    cluster_.scheduler().RunUntil([&] { return *is_written; }, timeout - GetDeadline({}));
    ASSERT_TRUE(*is_written);
  }

  uint64_t expected_problem_count_ = 0;
};

TEST_F(RepackTest, MovesSurvivorsOnceAndKeepsTheirIdentity) {
  sim::SimNode& node = cluster_.StartNode("a");
  PublishSparseSegment(node, {"first"});
  PublishSparseSegment(node, {"second"});
  const Part before = Resolve(node, "first");
  RunFor(60s);

  const Part after = Resolve(node, "first");
  EXPECT_EQ(after.info.version, before.info.version);
  EXPECT_EQ(after.info.owner, before.info.owner);
  EXPECT_EQ(after.info.operation_id, before.info.operation_id);
  EXPECT_EQ(after.info.manifest_id, before.info.manifest_id);
  EXPECT_EQ(after.info.commit_time_ms, before.info.commit_time_ms);
  EXPECT_THAT(ListDataKeys(), Each(StartsWith("packs/")));
  // The old handle names a deleted segment.
  EXPECT_EQ(*node.Run(node.ReadFiles(before)), MakeFiles("first"));
  EXPECT_EQ(GetCounter("data.relocated_reads"), 1);

  const uint64_t request_count = GetCounter("repack.store_requests");
  RunFor(30min);
  EXPECT_EQ(GetCounter("repack.relocated_parts"), 2);
  EXPECT_EQ(GetCounter("repack.store_requests"), request_count);
}

TEST_F(RepackTest, LeavesDenseSegments) {
  sim::SimNode& node = cluster_.StartNode("a");
  PublishSparseSegment(node, {"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"}, 1);
  RunFor(10min);
  EXPECT_EQ(GetCounter("repack.objects"), 0);
}

TEST_F(RepackTest, ErasesADenseSegmentAfterThePeriodEvenAcrossRestarts) {
  options().collector.erasure_period = 10min;
  sim::SimNode* node = &cluster_.StartNode("a");
  PublishSparseSegment(*node, {"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"}, 1);
  RunFor(1min);
  EXPECT_NEAR(ReadStatus().unerased_bytes, 1000, 100);
  for (int count = 0; count < 2; ++count) {
    cluster_.CrashNode(*node);
    node = &cluster_.StartNode(fmt::format("successor-{}", count));
    RunFor(4min);
  }
  EXPECT_THAT(FindKeysContaining("a-garbage-12aaa"), testing::SizeIs(1));
  RunFor(2min);
  EXPECT_THAT(FindKeysContaining("a-garbage-12aaa"), IsEmpty());
  EXPECT_EQ(ReadStatus().unerased_bytes, 0);
  ExpectFiles(*node, "a", MakeFiles("a"));

  // A full pack stays.
  const uint64_t copied_bytes = GetCounter("repack.copied_bytes");
  RunFor(25min);
  EXPECT_EQ(GetCounter("repack.copied_bytes"), copied_bytes);
}

TEST_F(RepackTest, APeriodicRewriteErasesTheSectionsOfCheckpoints) {
  options().collector.erasure_period = 5min;
  cluster_.default_config().tuning.leader.log.section_cost_bytes = 0;
  sim::SimNode& node = cluster_.StartNode("a");
  for (int index = 0; index < 20; ++index) {
    Publish(node, std::to_string(index), {});
  }
  RunFor(30s);
  Commit(node, Remove{"table", "0"});
  RunFor(1min);
  std::vector<std::string> keys = objects().ListKeys("logs/");
  std::erase_if(keys, [](const std::string& key) { return !key.contains("/checkpoints/"); });
  ASSERT_GT(keys.size(), 1);
  RunFor(5min);
  for (const std::string& key : keys) {
    EXPECT_FALSE(objects().Contains(key)) << key;
  }
}

TEST_F(RepackTest, RewritesAPackOnceInAnErasurePeriod) {
  options().collector.erasure_period = 5min;
  cluster_.default_config().tuning.repack.max_garbage_fraction = 100;
  sim::SimNode& node = cluster_.StartNode("a");
  PublishSparseSegment(node, {"0", "1", "2", "3", "4"}, 0);
  RunFor(6min);
  for (const char* name : {"1", "2", "3"}) {
    Commit(node, Remove{"table", name});
    RunFor(1min);
  }
  EXPECT_EQ(GetCounter("repack.packs_written"), 1);
  RunFor(2min);
  EXPECT_EQ(GetCounter("repack.packs_written"), 2);
  EXPECT_THAT(FindKeysContaining("1" + std::string(300, 'a')), IsEmpty());
}

TEST_F(RepackTest, ARequestErasesASegmentThatSeveralLeadersShare) {
  options().collector.retention = 60min;
  sim::SimNode& first = cluster_.StartNode("a");
  options().collector.is_enabled = false;
  sim::SimNode& second = cluster_.StartNode("b");
  PublishSparseSegment(first, {"survivor"}, 1);
  Commit(second, Snapshot{"table", "backup"});
  RunFor(20s);
  ASSERT_THAT(FindKeysContaining("survivor-garbage-1aaa"), testing::SizeIs(1));

  const Result<CollectorRunReport> report = first.Run(first.core().EraseGarbage(0s, GetDeadline()));
  ASSERT_TRUE(report.ok()) << report.status().message();
  EXPECT_THAT(FindKeysContaining("survivor-garbage-1aaa"), IsEmpty());
  EXPECT_THAT(ListDataKeys(), ElementsAre(StartsWith("blobs/")));
  ExpectFiles(first, "survivor", MakeFiles("survivor"));
  ExpectFiles(first, "survivor", MakeFiles("survivor"), "backup");
}

TEST_F(RepackTest, ARequestFollowsAPartIntoALogThatHasReportedIt) {
  options().collector.retention = 60min;
  sim::SimNode& first = cluster_.StartNode("a");
  options().collector.is_enabled = false;
  sim::SimNode& second = cluster_.StartNode("b");
  PublishSparseSegment(first, {"survivor"}, 1);
  Commit(second, Put{"other", "part", *second.Run(second.StageFiles(MakeFiles("part")))});
  RunFor(20s);

  const auto report = SpawnFuture(first.tasks(), first.core().EraseGarbage(0s, GetDeadline(5min)));
  RunUntilPackIsWritten(first, 20s);
  RunFor(15s);
  second.store().SetInterceptor([this, end_time = GetDeadline(60s)](const sim::StoreEvent& event) {
    return event.key.starts_with("packs/") ? std::max(Duration::zero(), end_time - GetDeadline({}))
                                           : Duration::zero();
  });
  Commit(second, Rename{"table", "survivor", "survivor", "other"});
  ASSERT_TRUE(first.Run(report.Wait(GetDeadline(5min))));
  ASSERT_TRUE(report.Get().ok()) << report.Get().status().message();
  EXPECT_THAT(FindKeysContaining("survivor-garbage-1aaa"), IsEmpty());
  ExpectFiles(first, "survivor", MakeFiles("survivor"), "other");
}

TEST_F(RepackTest, ARequestNamesTheServerThatCannotErase) {
  sim::SimNode& node = cluster_.StartNode("holder");
  PublishSparseSegment(node, {"damaged"});
  const Part damaged = Resolve(node, "damaged");
  ASSERT_TRUE(objects().Corrupt(GetObjectKey(damaged), damaged.locations->spans[0].offset()).ok());
  const Result<CollectorRunReport> report =
      node.Run(node.core().EraseGarbage(0s, GetDeadline(30s)));
  EXPECT_EQ(report.code(), StatusCode::kUnavailable);
  EXPECT_THAT(report.status().message(), testing::HasSubstr("holder"));
  expected_problem_count_ = 1;
}

TEST_F(RepackTest, RepacksAPackThatBecomesSparse) {
  sim::SimNode& node = cluster_.StartNode("a");
  PublishSparseSegment(node, {"1", "2", "3"});
  RunFor(60s);
  const std::string first_pack = GetObjectKey(Resolve(node, "1"));
  Commit(node, Remove{"table", "2"});
  Commit(node, Remove{"table", "3"});
  RunFor(60s);
  EXPECT_FALSE(objects().Contains(first_pack));
  EXPECT_THAT(ListDataKeys(), ElementsAre(GetObjectKey(Resolve(node, "1"))));
}

TEST_F(RepackTest, WaitsLongerWithALongerRetention) {
  options().collector.retention = 8min;
  sim::SimNode& node = cluster_.StartNode("a");
  PublishSparseSegment(node, {"survivor"}, 1);
  RunFor(6min);
  EXPECT_EQ(GetCounter("repack.objects"), 0);
  RunFor(4min);
  EXPECT_EQ(GetCounter("repack.objects"), 1);
}

TEST_F(RepackTest, ClonesAndSnapshotsKeepSharingTheirSpan) {
  cluster_.default_config().tuning.repack.record_manifest_bytes = 1;
  sim::SimNode& node = cluster_.StartNode("a");
  PublishSparseSegment(node, {"source"});
  Commit(node, Clone{"table", "source", "clone"});
  Commit(node, Clone{.namespace_name = "table",
                     .name = "source",
                     .to_name = "derived",
                     .remove_paths = {"b"}});
  Commit(node, Snapshot{"table", "backup"});
  RunFor(60s);
  const std::string location = GetLocation(Resolve(node, "source"));
  EXPECT_THAT(location, StartsWith("blobs/"));
  for (const char* name : {"source", "clone", "derived"}) {
    EXPECT_EQ(GetLocation(Resolve(node, name)), location);
    EXPECT_EQ(GetLocation(Resolve(node, name, "backup")), location);
  }
  EXPECT_LT(GetCounter("repack.copied_bytes"), 1100);
}

TEST_F(RepackTest, KeepsAPackedBlobUntilOnlyADerivedPartUsesIt) {
  cluster_.default_config().encoder.max_inline_bytes = 0;
  sim::SimNode& node = cluster_.StartNode("a");
  Publish(node, "source", MakeFiles("source"));
  RunFor(60s);
  Publish(node, "duplicate", MakeFiles("source"));
  Commit(node, Clone{.namespace_name = "table",
                     .name = "source",
                     .to_name = "derived",
                     .remove_paths = {"b"}});
  Commit(node, Remove{"table", "source"});
  RunFor(60s);
  EXPECT_EQ(GetCounter("data.blobs_written"), 1);
  EXPECT_THAT(ListDataKeys(), ElementsAre(StartsWith("blobs/")));
  ExpectFiles(node, "duplicate", MakeFiles("source"));

  Commit(node, Remove{"table", "duplicate"});
  RunFor(60s);
  EXPECT_THAT(ListDataKeys(), ElementsAre(StartsWith("packs/")));
  sim::FileMap expected = MakeFiles("source");
  expected.erase("b");
  ExpectFiles(node, "derived", expected);
}

TEST_F(RepackTest, ReframesASpanThatADerivedPartUsesLittleOf) {
  sim::SimNode& node = cluster_.StartNode("a");
  Publish(node, "source", MakeFiles("source"));
  Commit(node, Clone{.namespace_name = "table",
                     .name = "source",
                     .to_name = "derived",
                     .remove_paths = {"b"}});
  Commit(node, Remove{"table", "source"});
  const Part before = Resolve(node, "derived");
  RunFor(60s);
  sim::FileMap expected = MakeFiles("source");
  expected.erase("b");
  EXPECT_EQ(*node.Run(node.ReadFiles(before)), expected);
  EXPECT_EQ(GetCounter("repack.copied_bytes"), GetStoredSize(306) + GetStoredSize(106));
  EXPECT_EQ(Resolve(node, "derived").info.manifest_id, before.info.manifest_id);
}

TEST_F(RepackTest, DoesNotCopyBytesThatAnotherLeaderKeepsInADenseSegment) {
  sim::SimNode& first = cluster_.StartNode("a");
  sim::SimNode& second = cluster_.StartNode("b");
  PublishSparseSegment(first, {"1", "2", "3", "4"}, 0);
  Commit(second, Clone{"table", "1", "copy", "other"});
  RunFor(10min);
  EXPECT_EQ(GetCounter("repack.objects"), 0);

  // The second leader learns of the drop only from the index.
  Commit(first, Drop{"table"});
  RunFor(10min);
  EXPECT_THAT(ListDataKeys(), ElementsAre(StartsWith("packs/")));
  ExpectFiles(first, "copy", MakeFiles("1"), "other");
}

TEST_F(RepackTest, SnapshotsUnderOtherLeadersShareOneCopy) {
  sim::SimNode& source = cluster_.StartNode("source");
  std::vector<sim::SimNode*> nodes;
  for (const char* name : {"a", "b", "c"}) {
    nodes.push_back(&cluster_.StartNode(name));
  }
  PublishSparseSegment(source, {"kept1", "kept2"}, 20);
  for (sim::SimNode* node : nodes) {
    Commit(*node, Snapshot{"table", node->address()});
  }
  RunFor(10min);
  EXPECT_THAT(FindKeysContaining("kept1aaa"), ElementsAre(StartsWith("blobs/")));
  EXPECT_THAT(FindKeysContaining("garbage-2aaa"), testing::IsEmpty());

  Commit(source, Remove{"table", "kept1"});
  Commit(source, Drop{"a"});
  RunFor(10min);
  ExpectFiles(source, "kept2", MakeFiles("kept2"));
  ExpectFiles(source, "kept1", MakeFiles("kept1"), "c");
}

TEST_F(RepackTest, FollowsChangesDuringTheCopy) {
  sim::SimNode& node = cluster_.StartNode("a");
  PublishSparseSegment(node, {"removed", "renamed", "cloned", "replaced"}, 20);
  RunUntilPackIsWritten(node, 3s);
  Commit(node, Remove{"table", "removed"});
  Commit(node, Rename{"table", "renamed", "new_name"});
  Commit(node, Clone{"table", "cloned", "clone"});
  Commit(node, Put{.namespace_name = "table",
                   .name = "replaced",
                   .upload = *node.Run(node.StageFiles(MakeFiles("new"))),
                   .overwrite = true});
  ASSERT_EQ(GetCounter("repack.relocated_parts"), 0);
  ASSERT_TRUE(
      cluster_.scheduler().RunUntil([&] { return GetCounter("repack.relocated_parts") > 0; }, 10s));

  EXPECT_EQ(GetCounter("repack.relocated_parts"), 3);
  EXPECT_EQ(GetLocation(Resolve(node, "clone")), GetLocation(Resolve(node, "cloned")));
  RunFor(60s);
  EXPECT_EQ(node.Run(node.core().Resolve({"table", "removed"})).code(), StatusCode::kNotFound);
  ExpectFiles(node, "new_name", MakeFiles("renamed"));
  ExpectFiles(node, "clone", MakeFiles("cloned"));
  ExpectFiles(node, "replaced", MakeFiles("new"));
}

TEST_F(RepackTest, HoldsAPackWhoseUploadSpansManyRounds) {
  tuning().max_idle_interval_factor = 1;
  sim::SimNode& node = cluster_.StartNode("a");
  PublishSparseSegment(node, {"survivor"});
  RunUntilPackIsWritten(node, 15s);
  const std::vector<std::string> packs = objects().ListKeys("packs/");
  RunFor(60s);
  EXPECT_GT(GetCounter("node.hold_renewals"), 0);
  EXPECT_EQ(ListDataKeys(), packs);
  ExpectFiles(node, "survivor", MakeFiles("survivor"));
}

TEST_F(RepackTest, RenewsAHoldAgainIfItsPinBecomesStaleDuringTheRenewal) {
  options().collector.is_enabled = false;  // Only the command runs rounds.
  options().collector.erasure_period = 10s;
  sim::SimNode& node = cluster_.StartNode("a");
  sim::SimNode& command = cluster_.StartNode("command", NodeMode::kTransient);
  PublishSparseSegment(node, {"survivor"});
  RunUntilPackIsWritten(node, 15s);
  const TimePoint reply_time = GetDeadline(15s);
  RunRounds(command, 1);
  RunFor(reply_time - GetDeadline(100ms));

  // The renewal waits for a read of the head, while the next round raises `min_epoch`.
  cluster_.server().SetFaults({{.key_prefix = "logs/", .client = "a", .read_error = 1}});
  RunFor(200ms);
  const auto round = SpawnFuture(command.tasks(), command.core().RunCollector({}, GetDeadline()));
  RunFor(3s);
  cluster_.server().SetFaults({});
  RunFor(30s);
  ASSERT_TRUE(round.IsReady());
  EXPECT_EQ(GetCounter("repack.stale_pins"), 1);
  RunRounds(command, 4);
  EXPECT_THAT(ListDataKeys(), ElementsAre(StartsWith("packs/")));
  ExpectFiles(node, "survivor", MakeFiles("survivor"));
}

TEST_F(RepackTest, ASuccessorRepacksAfterACrashDuringTheCopy) {
  sim::SimNode& first = cluster_.StartNode("a");
  sim::SimNode& second = cluster_.StartNode("b");
  PublishSparseSegment(first, {"survivor"});
  RunUntilPackIsWritten(first, 3s);
  const std::string abandoned_pack = objects().ListKeys("packs/").at(0);
  cluster_.CrashNode(first);
  RunFor(5min);
  EXPECT_FALSE(objects().Contains(abandoned_pack));
  EXPECT_THAT(ListDataKeys(), ElementsAre(StartsWith("packs/")));
  ExpectFiles(second, "survivor", MakeFiles("survivor"));
}

TEST_F(RepackTest, AFencedLeaderRelocatesNothing) {
  sim::SimNode& first = cluster_.StartNode("a");
  sim::SimNode& second = cluster_.StartNode("b");
  PublishSparseSegment(first, {"removed", "survivor"});
  RunUntilPackIsWritten(first, 1s);
  first.runtime().Pause();
  Commit(second, Remove{"table", "removed"});
  RunFor(2min);
  first.runtime().Resume();
  RunFor(2min);
  EXPECT_EQ(first.Run(first.core().Resolve({"table", "removed"})).code(), StatusCode::kNotFound);
  ExpectFiles(first, "survivor", MakeFiles("survivor"));
  EXPECT_THAT(ListDataKeys(), ElementsAre(GetObjectKey(Resolve(first, "survivor"))));
}

TEST_F(RepackTest, SkipsANamespaceThatWasReleasedDuringTheCopy) {
  sim::SimNode& first = cluster_.StartNode("a");
  sim::SimNode& second = cluster_.StartNode("b");
  PublishSparseSegment(first, {"survivor"});
  Commit(second, Drop{"home"});
  RunUntilPackIsWritten(first, 3s);
  Commit(second, Rename{"table", "survivor", "moved", "home"});
  RunFor(2min);
  EXPECT_EQ(first.runtime().counters().GetAll().at("repack.relocated_parts"), 0);
  EXPECT_THAT(ListDataKeys(), ElementsAre(GetObjectKey(Resolve(first, "moved", "home"))));
  ExpectFiles(first, "moved", MakeFiles("survivor"), "home");
}

TEST_F(RepackTest, ReadsAnObjectForAsLongAsItMakesProgress) {
  options().pool_settings.pack_threshold_bytes = uint64_t{1} << 20;
  options().pool_settings.chunk_bytes = uint64_t{1} << 20;
  sim::SimNode& node = cluster_.StartNode("a");
  Transaction transaction;
  for (const char* name : {"survivor", "garbage-1", "garbage-2"}) {
    std::string content(900'000, '\0');
    std::ranges::generate(content,
                          [&] { return static_cast<char>(node.runtime().GenerateBelow(256)); });
    transaction.mutations.emplace_back(
        Put{"table", name, *node.Run(node.StageFiles({{"a", content}}))});
  }
  ASSERT_EQ(node.Run(node.core().Commit(std::move(transaction)))->kind, OutcomeKind::kCommitted);
  const std::string key = GetObjectKey(Resolve(node, "survivor"));
  // The survivor's read takes 45 s.
  cluster_.server().SetFaults({{.key_prefix = key, .client_bytes_per_second = 20'000}});
  Commit(node, Drop{"table", "garbage-"});
  RunFor(10min);
  EXPECT_NE(GetObjectKey(Resolve(node, "survivor")), key);
  EXPECT_EQ(GetCounter("repack.failed_reads"), 0);
  cluster_.server().SetFaults({});
}

TEST_F(RepackTest, DoesNotCopyCorruptBytes) {
  sim::SimNode& node = cluster_.StartNode("a");
  PublishSparseSegment(node, {"damaged"});
  PublishSparseSegment(node, {"intact"});
  const Part damaged = Resolve(node, "damaged");
  ASSERT_TRUE(objects().Corrupt(GetObjectKey(damaged), damaged.locations->spans[0].offset()).ok());
  RunFor(30min);
  EXPECT_EQ(GetLocation(Resolve(node, "damaged")), GetLocation(damaged));
  EXPECT_THAT(GetLocation(Resolve(node, "intact")), StartsWith("packs/"));
  EXPECT_LT(GetCounter("repack.failed_reads"), 20);
  expected_problem_count_ = 1;
}

TEST_F(RepackTest, WaitsWhileTheCollectorIsPaused) {
  sim::SimNode& node = cluster_.StartNode("a");
  PublishSparseSegment(node, {"survivor"});
  RunFor(3s);
  ASSERT_TRUE(operator_.runtime.Run(PauseCollector(operator_.pool, GetDeadline())).ok());
  RunFor(2min);
  EXPECT_THAT(objects().ListKeys("packs/"), IsEmpty());
  ASSERT_TRUE(operator_.runtime.Run(ResumeCollector(operator_.pool, GetDeadline())).ok());
  RunFor(5min);
  EXPECT_THAT(ListDataKeys(), ElementsAre(StartsWith("packs/")));
}

}  // namespace
}  // namespace deed
