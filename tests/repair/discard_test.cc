// What a repair keeps of the losses that it discards (S107, S108).
#include "deed/limits.h"
#include "repair/removed_parts.h"
#include "tests/repair/repair_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::StartsWith;

class DiscardCluster : public RepairCluster {
 public:
  DiscardCluster() {
    GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;
    GetConfig().options.pool_settings.chunk_bytes = 1 << 20;
  }

  // Renames a new part with `files` from `source` into `target`, which loses its records of that.
  // The default of `later_mutations` has a drop in `target`, which prevents an undo.
  void LoseRename(const std::string& source, const std::string& target, const sim::FileMap& files,
                  const std::string& name = "part", std::vector<Mutation> later_mutations = {}) {
    sim::SimNode& source_leader = cluster.StartNode(source);
    sim::SimNode& target_leader = cluster.StartNode(target);
    ASSERT_THAT(
        ExpectOutcome(source_leader.Run(source_leader.Publish({.namespace_name = source,
                                                               .name = name,
                                                               .upload = {},
                                                               .attributes = {{"key", "value"}}},
                                                              files))),
        IsCommitted());
    ASSERT_THAT(Publish(target_leader, target, "earlier"), IsCommitted());
    const std::vector<std::string> keys = RecordSegments(target_leader, [&] {
      return Commit(source_leader, {{Rename{source, name, name, target}}});
    });
    ASSERT_THAT(Publish(target_leader, target, "later"), IsCommitted());
    if (later_mutations.empty()) {
      later_mutations = {Drop{target, "later", true}, CreatePut(target_leader, target, "later")};
    }
    ASSERT_THAT(Commit(target_leader, {std::move(later_mutations)}), IsCommitted());
    cluster.CrashNode(source_leader);
    cluster.CrashNode(target_leader);
    DeleteObjects(keys);
  }

  // Returns the files of each part of kLostNamespace whose name starts with `prefix`.
  std::vector<sim::FileMap> ReadCopies(const std::string& prefix) {
    sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
    std::vector<sim::FileMap> copies;
    for (const std::string& name : ListNames(reader, kLostNamespace)) {
      if (name.starts_with(prefix)) {
        const Part part = *reader.Run(reader.core().Resolve({kLostNamespace, name}));
        EXPECT_EQ(part.attributes, (Attributes{{"key", "value"}}));
        copies.push_back(*reader.Run(reader.ReadFiles(part)));
      }
    }
    cluster.CrashNode(reader);
    return copies;
  }

  const sim::FileMap small_files = {{"empty", ""}, {"small", "bytes"}};
};

class DiscardTest : public ::testing::Test, public DiscardCluster {};

TEST_F(DiscardTest, DividesNoTransactionWithoutItsOwnOption) {
  LoseRename("source", "target", small_files);
  EXPECT_EQ(StartRepair({.discards_lost = true})->Finish().code(), StatusCode::kPreconditionFailed);
  const RepairReport report = Repair();
  EXPECT_THAT(GetLostNames(report), ElementsAre("source/", "target/"));
  EXPECT_THAT(report.earlier_losses, IsEmpty());
  EXPECT_TRUE(report.is_collector_stopped);
}

TEST_F(DiscardTest, CopyOfTheRemovedPartOutlastsTheCollector) {
  sim::FileMap files = small_files;
  for (char letter = 'a'; letter < 'u'; ++letter) {  // More than the copy reads at a time.
    files["large"].append(1 << 20, letter);
  }
  LoseRename("source", "target", files);
  Repair(kDiscard);
  EXPECT_THAT(ListStoredNames("source"), IsEmpty());
  EXPECT_THAT(ListStoredNames("target"), ElementsAre("earlier", "later"));
  GetConfig().options.collector = {.interval = 1s, .retention = 0s};
  cluster.StartNode("collector");
  RunFor(2min);
  EXPECT_TRUE(ReadCopies("source/part/") == std::vector{files});
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(DiscardTest, UndoesARenameThatItsTargetHasLost) {
  LoseRename("source", "target", small_files, "part", {Remove{"target", "earlier"}});
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("source/", "target/"));
  EXPECT_THAT(ListStoredNames("target"), ElementsAre("later"));
  EXPECT_THAT(ListStoredNames(kLostNamespace), IsEmpty());
  GetConfig().options.collector = {.interval = 1s, .retention = 0s};
  sim::SimNode& node = cluster.StartNode("collector");
  RunFor(2min);
  const Result<Part> part = node.Run(node.core().Resolve({"source", "part"}));
  ASSERT_TRUE(part.ok());
  EXPECT_EQ(part->attributes, (Attributes{{"key", "value"}}));
  EXPECT_EQ(part->info.sequence, 1);
  EXPECT_EQ(*node.Run(node.ReadFiles(*part)), small_files);
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST(DiscardUndoTest, UndoesNoRenameOnWhichALaterChangeDepends) {
  const std::vector<std::vector<Mutation>> mutations = {
      {Rename{"target", "part", "merged"}},
      {Rename{"target", "part", "moved", "source"}},
      {Remove{"target", "part"}},
      {Drop{"source", "p"}, Clone{"target", "later", "other", "source"}},
      {Clone{"target", "later", "part", "source"}},
      {SetProperties{"source", {{{"schema", "2"}}}, std::nullopt, true}},
      {DeleteNamespace{"source"}}};
  for (size_t index = 0; index < mutations.size(); ++index) {
    SCOPED_TRACE(index);
    DiscardCluster pool;
    pool.LoseRename("source", "target", pool.small_files, "part", mutations[index]);
    pool.Repair(kDiscard);
    EXPECT_THAT(pool.ReadCopies("source/part/"), ElementsAre(pool.small_files));
  }
}

// The lost records of "staging" have the arrival of the part and its removal. The copy between them
// has no record there.
TEST(DiscardUndoTest, UndoesNoRenameWhosePartHasASurvivingCopy) {
  struct CopyCase {
    std::vector<Mutation> mutations;
    bool is_merged = false;  // In "staging" before the copy, so that its extents differ.
  };
  const std::vector<CopyCase> cases = {
      {{Clone{"staging", "part", "copy", "events"}}},
      {{Clone{"staging", "part", "copy", "events"}}, true},
      {{Clone{"staging", "part", "copy", "archive"}}},
      {{Clone{.namespace_name = "staging",
              .name = "part",
              .to_name = "copy",
              .to_namespace = "archive",
              .remove_paths = {"empty"}}}},
      {{Snapshot{"staging", "archive"}}},
      {{Concatenate{"staging", {{"part"}, {"earlier"}}, "copy", "events"}}},
      {{Rename{"staging", "part", "copy", "archive"}}},
      {{Clone{"staging", "part", "copy", "events"}, Rename{"events", "copy", "copy", "archive"}}}};
  for (size_t index = 0; index < cases.size(); ++index) {
    SCOPED_TRACE(index);
    DiscardCluster pool;
    sim::SimNode& events = pool.cluster.StartNode("events");
    sim::SimNode& staging = pool.cluster.StartNode("staging");
    ASSERT_THAT(ExpectOutcome(events.Run(events.Publish({"events", "part", {}}, pool.small_files))),
                IsCommitted());
    ASSERT_THAT(Publish(staging, "staging", "earlier"), IsCommitted());
    const std::vector<std::string> keys = pool.RecordSegments(staging, [&] {
      EXPECT_THAT(Commit(events, {{Rename{"events", "part", "part", "staging"}}}), IsCommitted());
      if (cases[index].is_merged) {
        EXPECT_THAT(
            Commit(staging, {{Remove{"staging", "part"}, CreatePut(staging, "staging", "part")}}),
            IsCommitted());
      }
      for (const Mutation& mutation : cases[index].mutations) {
        EXPECT_THAT(Commit(events, {{mutation}}), IsCommitted());
      }
      return Commit(staging, {{Drop{"staging", "part", true}}});
    });
    ASSERT_THAT(Publish(staging, "staging", "later"), IsCommitted());
    pool.cluster.CrashNode(events);
    pool.cluster.CrashNode(staging);
    pool.DeleteObjects(keys);
    pool.Repair(kDiscard);
    EXPECT_THAT(pool.ListStoredNames("events"), ::testing::Not(::testing::Contains("part")));
    EXPECT_THAT(pool.ListStoredNames(kLostNamespace), ElementsAre(StartsWith("events/part/")));
  }
}

TEST_F(DiscardTest, CopiesAPartWithTheLongestName) {
  LoseRename("source", "target", small_files, std::string(kMaxPartNameBytes, 'n'));
  Repair(kDiscard);
  EXPECT_THAT(ReadCopies("source/"), ElementsAre(small_files));
}

TEST_F(DiscardTest, SkipsARemovedPartWhoseBytesAreDeleted) {
  LoseRename("source", "target", {{"large", std::string(2048, 'x')}});
  DeleteObjects(GetObjects().ListKeys("blobs/"));
  Repair(kDiscard);
  EXPECT_THAT(ListStoredNames(kLostNamespace), IsEmpty());
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(DiscardTest, CopiesIntoANamespaceThatAServerLeads) {
  sim::SimNode& server = cluster.StartNode("server");
  ASSERT_THAT(Publish(server, kLostNamespace, "first"), IsCommitted());
  LoseRename("source", "target", small_files);
  Repair(kDiscard);
  EXPECT_THAT(Publish(server, kLostNamespace, "second"), IsCommitted());
  EXPECT_THAT(ListNames(server, kLostNamespace),
              ElementsAre("first", "second", StartsWith("source/part/")));
}

TEST_F(DiscardTest, CopiesIntoANamespaceThatIsDamagedItself) {
  LoseRename("source", kLostNamespace, small_files);
  Repair(kDiscard);
  EXPECT_THAT(ReadCopies("source/part/"), ElementsAre(small_files));
}

TEST(InterruptedDiscardTest, RepetitionListsEveryLossAndKeepsTheRemovedPart) {
  for (int write_index = 0;; ++write_index) {
    SCOPED_TRACE(write_index);
    DiscardCluster pool;
    sim::SimNode& writer = pool.cluster.StartNode("writer");
    ASSERT_THAT(Publish(writer, "table", "part", std::string(2048, 'x')), IsCommitted());
    pool.cluster.CloseNode(writer);
    pool.DeleteObjects(pool.GetObjects().ListKeys("blobs/"));
    pool.LoseRename("source", "target", pool.small_files);
    bool is_reported = false;  // The deletion of the lists is the last step.
    pool.cluster.server().SetObserver([&](const AppliedChange& change) {
      is_reported |= change.is_delete && change.key.starts_with("losses/");
    });
    const bool has_ended = !RunUntilWrite(*pool.StartRepair(kDiscard), write_index) || is_reported;
    pool.cluster.server().SetObserver(nullptr);
    if (has_ended) {
      EXPECT_GT(write_index, 30);
      break;
    }
    pool.RunFor(2min);  // The leases of the crashed repair end.
    RepairReport report = pool.Repair(kDiscard);
    std::ranges::move(report.earlier_losses, std::back_inserter(report.losses));
    EXPECT_THAT(GetLostNames(report), ElementsAre("source/", "table/part", "target/"));
    EXPECT_THAT(pool.ReadCopies("source/part/"), ElementsAre(pool.small_files));
    EXPECT_THAT(pool.Repair().earlier_losses, IsEmpty());
  }
}

// The server has read the whole log for another takeover, so it needs no lost object.
TEST_F(DiscardTest, NothingIsDiscardedAfterATakeoverFromACachedLog) {
  sim::SimNode& crashed = cluster.StartNode("server");
  const auto keys = RecordSegments(crashed, [&] {
    return Commit(crashed, {{Put{"table", "first", *crashed.Run(crashed.StageFiles({}))}}});
  });
  ASSERT_THAT(Publish(crashed, "table", "second"), IsCommitted());
  ASSERT_THAT(Publish(crashed, "other", "first"), IsCommitted());
  cluster.CrashNode(crashed);
  sim::SimNode& server = cluster.StartNode("server");
  ASSERT_THAT(Publish(server, "other", "second"), IsCommitted());
  DeleteObjects({keys.back()});
  EXPECT_THAT(GetLostNames(Repair()), ElementsAre("table/"));

  ASSERT_THAT(Publish(server, "table", "third"), IsCommitted());
  EXPECT_THAT(Repair(kDiscard).losses, IsEmpty());
  EXPECT_THAT(ListStoredNames("table"), ElementsAre("first", "second", "third"));
}

}  // namespace
}  // namespace deed
