// The progress of restores (S90), and the cuts of a split namespace (S262), on virtual time.
#include "service/restore.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "catalog/drop_history.h"
#include "catalog/token_codec.h"
#include "catalog/view_parts.h"
#include "catalog/view_query.h"
#include "node/node_components.h"
#include "runtime/hash.h"
#include "service/restore_record.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::SizeIs;

Task<Result<RestoreProgress>> StartRestore(sim::SimNode& node, RestoreRequest request,
                                           TimePoint stop_time = kNoDeadline) {
  const auto stage_part = [&node](const Part& part) -> Task<Result<Upload>> {
    DEED_CO_ASSIGN_OR_RETURN(sim::FileMap files, co_await node.ReadFiles(part));
    co_return co_await node.StageFiles(std::move(files));
  };
  return RestoreParts(node.runtime(), node.core(), stage_part, std::move(request), stop_time);
}

MATCHER(IsRefusedAsDuplicate, "") {
  *result_listener << arg.status().message();
  return arg.code() == StatusCode::kPreconditionFailed &&
         arg.status().message().contains("may duplicate its rows") &&
         arg.status().message().contains("--restart");
}

class RestoreTest : public ::testing::Test {
 protected:
  explicit RestoreTest(uint32_t max_shard_count = 1,
                       const StoreModelOptions& store = {.latency = kExpressLatency})
      : cluster_(store) {
    cluster_.default_config().options.max_shard_count = max_shard_count;
    cluster_.default_config().options.split_load = 50;
    for (const char* server_id : {"n0", "n1", "n2"}) {
      nodes_.push_back(&cluster_.StartNode(server_id));
    }
  }

  sim::SimNode& GetNode() { return *nodes_[0]; }
  void RunFor(Duration duration) { cluster_.scheduler().RunFor(duration); }
  static std::string GetName(int index) { return fmt::format("p{:04}", index); }

  OperationId CommitMutations(std::vector<Mutation> mutations) {
    const Outcome outcome = Commit(GetNode(), {std::move(mutations)});
    EXPECT_THAT(outcome, IsCommitted());
    return outcome.operation_id;
  }

  // Returns the undo of the drop of `part_count` new parts of "t".
  RestoreRequest FillAndDrop(int part_count, bool is_permanent = false) {
    CommitMutations({CreatePut(GetNode(), "template", "part")});
    std::vector<Mutation> clones;
    clones.reserve(part_count);
    for (int index = 0; index < part_count; ++index) {
      clones.emplace_back(Clone{"template", "part", GetName(index), "t"});
    }
    CommitMutations(std::move(clones));
    return {.namespace_name = "t",
            .to_namespace = "t",
            .before = CommitMutations({Drop{"t", "", is_permanent}}),
            .keeps_existing = true};
  }

  // Returns the undo of `mutations` in "t".
  RestoreRequest CommitUndoable(std::vector<Mutation> mutations, std::string prefix = "") {
    return {.namespace_name = "t",
            .to_namespace = "t",
            .before = CommitMutations(std::move(mutations)),
            .prefix = std::move(prefix),
            .keeps_existing = true};
  }

  // Returns the restore of the current state of "t", which a view retains.
  RestoreRequest OpenInPlaceRestore() {
    return {.namespace_name = "t",
            .to_namespace = "t",
            .revision = GetNode().Run(GetNode().core().OpenView({"t", 120min}))->revision,
            .keeps_existing = true};
  }

  void MergeFirstParts() {
    CommitMutations(
        {Remove{"t", GetName(0)}, Remove{"t", GetName(1)}, CreatePut(GetNode(), "t", "merged")});
  }

  Result<RestoreProgress> Restore(RestoreRequest request, TimePoint stop_time = kNoDeadline) {
    return GetNode().Run(StartRestore(GetNode(), std::move(request), stop_time));
  }

  static RestoreRequest CreateContinuation(RestoreRequest request,
                                           const RestoreProgress& progress) {
    request.before.reset();
    request.revision = progress.report.revision;
    request.start_after = progress.next_start_after;
    return request;
  }

  // Each state has one part, with a name of its own.
  std::vector<StatusCode> RestoreTwoStatesConcurrently(RestoreRequest request) {
    std::vector<RestoreRequest> requests;
    for (const char* name : {"first", "second"}) {
      CommitMutations({CreatePut(GetNode(), request.namespace_name, name)});
      request.before = CommitMutations({Drop{request.namespace_name}});
      requests.push_back(request);
    }
    std::vector<StatusCode> codes;
    const auto run_restore = [&](size_t index) -> Task<Status> {
      const Result<RestoreProgress> progress = co_await StartRestore(GetNode(), requests[index]);
      codes.push_back(progress.code());
      co_return Status();
    };
    EXPECT_TRUE(GetNode().Run(RunInParallel(GetNode().runtime(), 2, 2, run_restore)).ok());
    return codes;
  }

  // Returns the names of the state, or nullopt if that is expired.
  std::optional<std::vector<std::string>> ListState(RestoreRequest request) {
    sim::SimNode& node = GetNode();
    const Result<RestoreReport> point = node.Run(node.core().FindRestorePoint(request));
    const Result<PartPage> page =
        point.ok()
            ? node.Run(node.core().ListParts("t", {.prefix = "p", .revision = point->revision},
                                             node.runtime().GetTime() + 30s))
            : point.status();
    if (!page.ok()) {
      EXPECT_EQ(page.code(), StatusCode::kExpired) << page.status().message();
      return std::nullopt;
    }
    std::vector<std::string> names;
    for (const PartInfo& part : page->parts) {
      names.push_back(part.name);
    }
    return names;
  }

  sim::Cluster cluster_;
  std::vector<sim::SimNode*> nodes_;
};

TEST_F(RestoreTest, RepetitionContinuesAfterTheMergedParts) {
  const RestoreRequest request = FillAndDrop(1500);
  ASSERT_EQ(Restore(request, TimePoint())->next_start_after, GetName(999));
  MergeFirstParts();
  const Result<RestoreProgress> progress = Restore(request);
  ASSERT_TRUE(progress.ok()) << progress.status().message();
  EXPECT_EQ(progress->report.part_count, 1500);
  EXPECT_EQ(progress->report.skipped_part_count, 1000);
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(1499));
}

TEST_F(RestoreTest, FinishedRestoreBindsNamesAgainOnlyOnRequest) {
  RestoreRequest request = FillAndDrop(3);
  ASSERT_TRUE(Restore(request).ok());
  MergeFirstParts();
  const Status error = Restore(request).status();
  EXPECT_EQ(error.code(), StatusCode::kPreconditionFailed);
  EXPECT_THAT(error.message(), HasSubstr(GetName(0)));
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("merged", GetName(2)));

  request.restarts = true;
  ASSERT_TRUE(Restore(request).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(4));

  CommitMutations({Drop{"t"}});
  request.restarts = false;
  EXPECT_EQ(Restore(request).code(), StatusCode::kPreconditionFailed);
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(0));
  request.restarts = true;
  ASSERT_TRUE(Restore(request).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(3));
}

TEST_F(RestoreTest, EmptyTargetDoesNotResetAnInterruptedRestore) {
  const RestoreRequest request = FillAndDrop(1001);
  ASSERT_TRUE(Restore(request, TimePoint()).ok());
  std::vector<Mutation> renames;
  for (const std::string& name : ListNames(GetNode(), "t")) {
    renames.emplace_back(Rename{"t", name, name, "attached"});
  }
  CommitMutations(std::move(renames));
  EXPECT_EQ(Restore(request).code(), StatusCode::kPreconditionFailed);
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(0));
}

TEST_F(RestoreTest, RestoresOfOverlappingRangesShareTheirProgress) {
  const RestoreRequest whole = FillAndDrop(2500);
  RestoreRequest request = whole;
  request.prefix = "p000";
  ASSERT_TRUE(Restore(request).ok());
  MergeFirstParts();
  request.prefix = "p2";
  request.start_after = GetName(2400);
  ASSERT_EQ(Restore(request)->report.part_count, 99);
  CommitMutations({Remove{"t", GetName(2401)}});
  ASSERT_EQ(Restore(whole, TimePoint())->report.skipped_part_count, 10);
  CommitMutations({Remove{"t", GetName(999)}});
  request = whole;
  request.prefix = "p";
  ASSERT_EQ(Restore(request)->report.skipped_part_count, 1099);
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(2497));
}

TEST_F(RestoreTest, DropOfTheTargetEndsAnInterruptedRestore) {
  for (const bool is_permanent : {false, true}) {
    RestoreRequest request = FillAndDrop(1500);
    const Result<RestoreProgress> first = Restore(request, TimePoint());
    CommitMutations({Drop{"t", "", is_permanent}, CreatePut(GetNode(), "t", "new")});
    cluster_.CloseNode(*std::exchange(nodes_[0], nodes_[is_permanent ? 2 : 1]));
    EXPECT_EQ(Restore(request).code(), StatusCode::kPreconditionFailed);
    EXPECT_EQ(Restore(CreateContinuation(request, *first)).code(), StatusCode::kPreconditionFailed);
    EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("new"));
    request.restarts = true;
    ASSERT_EQ(Restore(request)->report.skipped_part_count, 0);
    CommitMutations({Drop{"t"}, Drop{"template"}});
  }
}

TEST_F(RestoreTest, RunningRestoreBindsNothingAfterADrop) {
  // The record has the leader of the target for the first restore, and another one afterwards.
  RestoreRequest request = FillAndDrop(5000);
  ASSERT_THAT(Publish(*nodes_[1], "copy", "other"), IsCommitted());
  for (const char* target : {"t", "copy"}) {
    request.to_namespace = target;
    const auto restore = SpawnFuture(GetNode().tasks(), StartRestore(GetNode(), request));
    while (!restore.IsReady() && ListNames(GetNode(), target).size() < 1000) {
      RunFor(1ms);
    }
    CommitMutations({Drop{target, "", /*is_permanent=*/true}});
    RunFor(10s);
    EXPECT_EQ(restore.Get().code(), StatusCode::kPreconditionFailed);
    EXPECT_THAT(ListNames(GetNode(), target), SizeIs(0));
  }
}

TEST_F(RestoreTest, UndoOfTheDropOfAPrefixNeedsThatPrefix) {
  RestoreRequest request = FillAndDrop(3);
  ASSERT_TRUE(Restore(request).ok());
  request.before = CommitMutations({Drop{"t", GetName(2)}});
  MergeFirstParts();
  EXPECT_EQ(Restore(request).code(), StatusCode::kInvalidArgument);
  request.prefix = GetName(2);
  ASSERT_TRUE(Restore(request).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("merged", GetName(2)));
}

TEST_F(RestoreTest, UndoOfAPermanentDropOfAPrefixNeedsThatPrefix) {
  RestoreRequest request = FillAndDrop(3, /*is_permanent=*/true);
  ASSERT_TRUE(Restore(request).ok());
  request.before = CommitMutations({Drop{"t", GetName(2), /*is_permanent=*/true}});
  MergeFirstParts();
  EXPECT_EQ(Restore(request).code(), StatusCode::kInvalidArgument);
  request.prefix = GetName(2);
  EXPECT_THAT(Restore(request), IsRefusedAsDuplicate());  // No view shows what the drop has done.
  request.restarts = true;
  ASSERT_TRUE(Restore(request).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("merged", GetName(2)));
}

TEST_F(RestoreTest, UndoOfADropThatRemovedNothingBindsNothing) {
  RestoreRequest request = FillAndDrop(2);
  ASSERT_TRUE(Restore(request).ok());
  request.before = CommitMutations({Drop{"t", "absent"}});
  MergeFirstParts();
  EXPECT_EQ(Restore(request).code(), StatusCode::kInvalidArgument);
  request.prefix = "absent";
  EXPECT_TRUE(Restore(request).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("merged"));
}

TEST_F(RestoreTest, UndoOfARemovalBindsNoSourceOfALaterMerge) {
  RestoreRequest request = FillAndDrop(4);
  ASSERT_TRUE(Restore(request).ok());
  request.before = CommitMutations({Remove{"t", GetName(2)}, Remove{"t", GetName(3)}});
  MergeFirstParts();
  CommitMutations({Rename{"t", "merged", "moved"}});
  EXPECT_THAT(Restore(request), IsRefusedAsDuplicate());
  request.prefix = GetName(2);
  EXPECT_THAT(Restore(request), IsRefusedAsDuplicate());
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("moved"));
  request.restarts = true;
  ASSERT_TRUE(Restore(request).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("moved", GetName(2)));
  request.prefix = "";
  ASSERT_TRUE(Restore(request).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(5));
}

TEST_F(RestoreTest, AMergeOfTwoTransactionsIsRecognizedInEitherOrder) {
  for (const bool is_output_first : {true, false}) {
    CommitMutations({Drop{"t"}, CreatePut(GetNode(), "t", "source")});
    const RestoreRequest request = OpenInPlaceRestore();
    std::vector<Mutation> steps{Remove{"t", "source"}, CreatePut(GetNode(), "t", "merged")};
    CommitMutations({steps[is_output_first ? 1 : 0]});
    CommitMutations({steps[is_output_first ? 0 : 1]});
    EXPECT_THAT(Restore(request), IsRefusedAsDuplicate());
    EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("merged"));
  }
}

TEST_F(RestoreTest, ADropDoesNotHideAMergeOnceTheFeedHasExpired) {
  ASSERT_TRUE(Restore(FillAndDrop(3)).ok());
  const RestoreRequest request = OpenInPlaceRestore();
  MergeFirstParts();
  const RestoreRequest undo = CommitUndoable({Drop{"t", "p"}}, "p");
  CommitMutations({CreatePut(GetNode(), "t", "new")});
  RunFor(30min);
  EXPECT_THAT(Restore(request), IsRefusedAsDuplicate());
  ASSERT_TRUE(Restore(undo).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("merged", "new", GetName(2)));
}

TEST_F(RestoreTest, AnOldDropThatBoundANameIsNotUndoneBesideIt) {
  ASSERT_TRUE(Restore(FillAndDrop(2)).ok());
  const RestoreRequest undo =
      CommitUndoable({Drop{"t", "p"}, CreatePut(GetNode(), "t", "merged")}, "p");
  RunFor(30min);
  EXPECT_THAT(Restore(undo), IsRefusedAsDuplicate());
}

TEST_F(RestoreTest, ADropIsNotUndoneBesideTheRestoreOfAnotherState) {
  ASSERT_TRUE(Restore(FillAndDrop(2)).ok());
  const RestoreRequest before_merge = OpenInPlaceRestore();
  MergeFirstParts();
  const RestoreRequest undo = CommitUndoable({Drop{"t"}});
  ASSERT_TRUE(Restore(before_merge).ok());
  EXPECT_THAT(Restore(undo), IsRefusedAsDuplicate());
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre(GetName(0), GetName(1)));
}

TEST_F(RestoreTest, TwoDropsWithARestoreBetweenThemAreNotBothUndone) {
  ASSERT_TRUE(Restore(FillAndDrop(2)).ok());
  const RestoreRequest before_merge = OpenInPlaceRestore();
  MergeFirstParts();
  const RestoreRequest first_undo = CommitUndoable({Drop{"t"}});
  ASSERT_TRUE(Restore(before_merge).ok());
  const RestoreRequest second_undo = CommitUndoable({Drop{"t"}});
  ASSERT_TRUE(Restore(first_undo).ok());
  EXPECT_THAT(Restore(second_undo), IsRefusedAsDuplicate());
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("merged"));

  // The third drop has the rows of the second one, although only undos lie between them.
  const RestoreRequest third_undo = CommitUndoable({Drop{"t"}});
  ASSERT_TRUE(Restore(second_undo).ok());
  EXPECT_THAT(Restore(third_undo), IsRefusedAsDuplicate());
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre(GetName(0), GetName(1)));
}

TEST_F(RestoreTest, ARestoreWithoutPartsDoesNotPreventAnUndo) {
  const RestoreRequest undo = FillAndDrop(1);
  ASSERT_TRUE(Restore(OpenInPlaceRestore()).ok());
  CommitMutations({CreatePut(GetNode(), "t", "second")});
  ASSERT_TRUE(Restore(undo).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre(GetName(0), "second"));
}

TEST_F(RestoreTest, APrefixIsNotRestoredBesideAMergeWithAnotherPrefix) {
  ASSERT_TRUE(Restore(FillAndDrop(2)).ok());
  RestoreRequest request = OpenInPlaceRestore();
  request.keeps_existing = false;
  request.prefix = GetName(1);
  MergeFirstParts();
  EXPECT_THAT(Restore(request), IsRefusedAsDuplicate());
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("merged"));
}

TEST_F(RestoreTest, TwoDropsAreUndoneBesideEachOtherAndNewParts) {
  const RestoreRequest first_undo = FillAndDrop(1);
  CommitMutations({CreatePut(GetNode(), "t", "second")});
  const RestoreRequest second_undo = CommitUndoable({Drop{"t"}});
  CommitMutations({CreatePut(GetNode(), "t", "third")});
  ASSERT_TRUE(Restore(first_undo).ok());
  ASSERT_TRUE(Restore(second_undo).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre(GetName(0), "second", "third"));
}

TEST_F(RestoreTest, ACheckOfTheTargetCoversOnlyTheNamesThatWereAbsentThen) {
  ASSERT_TRUE(Restore(FillAndDrop(2002)).ok());
  const RestoreRequest request = OpenInPlaceRestore();
  CommitMutations({Remove{"t", GetName(0)}, Remove{"t", GetName(1000)}});
  ASSERT_EQ(Restore(request, TimePoint())->next_start_after, GetName(999));
  CommitMutations({Rename{"t", GetName(2001), "merged"}});
  EXPECT_THAT(Restore(request), IsRefusedAsDuplicate());
  const std::vector<std::string> names = ListNames(GetNode(), "t");
  EXPECT_THAT(names, testing::Contains(GetName(1000)));
  EXPECT_THAT(names, testing::Not(testing::Contains(GetName(2001))));
}

TEST_F(RestoreTest, AMergeDuringARestoreWithoutKeepExistingIsNoticed) {
  ASSERT_TRUE(Restore(FillAndDrop(1002)).ok());
  RestoreRequest request = OpenInPlaceRestore();
  request.keeps_existing = false;
  CommitMutations({Remove{"t", GetName(0)}});
  const Result<RestoreProgress> first = Restore(request, TimePoint());
  CommitMutations({Rename{"t", GetName(1001), "merged"}});
  EXPECT_THAT(Restore(CreateContinuation(request, *first)), IsRefusedAsDuplicate());
}

TEST_F(RestoreTest, APartIsNotRestoredBesideItsMergeInAnotherTable) {
  ASSERT_TRUE(Restore(FillAndDrop(2)).ok());
  CommitMutations({Snapshot{"t", "copy"}});
  CommitMutations({Rename{"copy", GetName(0), "merged"}});
  RestoreRequest request = CommitUndoable({Drop{"t"}});
  request.to_namespace = "copy";
  EXPECT_THAT(Restore(request), IsRefusedAsDuplicate());
  request.restarts = true;
  ASSERT_TRUE(Restore(request).ok());
  EXPECT_THAT(ListNames(GetNode(), "copy"), SizeIs(3));
}

TEST_F(RestoreTest, ARestoreIntoAnEmptyTableContinuesBesideMergesAfterTheRetention) {
  RestoreRequest request = FillAndDrop(1001);
  request.to_namespace = "copy";
  ASSERT_TRUE(Restore(request, TimePoint()).ok());
  CommitMutations({Rename{"copy", GetName(0), "merged"}});
  RunFor(30min);
  ASSERT_TRUE(Restore(request).ok());
  EXPECT_THAT(ListNames(GetNode(), "copy"), SizeIs(1001));
}

TEST_F(RestoreTest, ADropIsNotUndoneBesideARestoreThatBeganBeforeIt) {
  ASSERT_TRUE(Restore(FillAndDrop(1001)).ok());
  RestoreRequest before_merge = OpenInPlaceRestore();
  before_merge.call_id = GetNode().core().CreateOperationId();
  CommitMutations({Rename{"t", GetName(1000), "merged"}});
  ASSERT_THAT(Restore(before_merge), IsRefusedAsDuplicate());
  const RestoreRequest undo = CommitUndoable({Drop{"t", "merged"}}, "merged");
  ASSERT_TRUE(Restore(before_merge).ok());
  EXPECT_THAT(Restore(undo), IsRefusedAsDuplicate());
}

TEST_F(RestoreTest, ADropIsNotUndoneBesideARestoreWhoseRecordIsFreed) {
  ASSERT_TRUE(Restore(FillAndDrop(2)).ok());
  const RestoreRequest before_merge = OpenInPlaceRestore();
  MergeFirstParts();
  const RestoreRequest undo = CommitUndoable({Drop{"t"}});
  ASSERT_TRUE(Restore(before_merge).ok());
  CommitMutations({Drop{kRestoreNamespace, "", /*is_permanent=*/true}});
  cluster_.CloseNode(*std::exchange(nodes_[0], nodes_[1]));
  EXPECT_THAT(Restore(undo), IsRefusedAsDuplicate());
}

TEST_F(RestoreTest, AnUndoWhoseRecordIsFreedIsNotRepeatedBesideAMerge) {
  ASSERT_TRUE(Restore(FillAndDrop(2)).ok());
  for (const bool restarts : {false, true}) {
    RestoreRequest undo = CommitUndoable({Drop{"t"}});
    undo.restarts = restarts;
    ASSERT_TRUE(Restore(undo).ok());
    undo.restarts = false;
    CommitMutations({Rename{"t", GetName(restarts ? 1 : 0), restarts ? "second" : "first"}});
    CommitMutations({Drop{kRestoreNamespace, "", /*is_permanent=*/true}});
    EXPECT_THAT(Restore(undo), IsRefusedAsDuplicate());
    // The undo of a later drop has its proof, and starts another record.
    CommitMutations({CreatePut(GetNode(), "t", restarts ? "x1" : "x0")});
    ASSERT_TRUE(Restore(CommitUndoable({Drop{"t", "x"}}, "x")).ok());
    EXPECT_THAT(Restore(undo), IsRefusedAsDuplicate());
  }
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("first", "second", "x0", "x1"));
}

TEST_F(RestoreTest, AnUndoWhoseRecordIsFreedIsNotRepeatedAfterARename) {
  ASSERT_TRUE(Restore(FillAndDrop(2)).ok());
  RestoreRequest undo = CommitUndoable({Drop{"t"}});
  ASSERT_TRUE(Restore(undo).ok());
  MergeFirstParts();
  CommitMutations({RenameNamespace{"t", "u"}});
  CommitMutations({Drop{kRestoreNamespace, "", /*is_permanent=*/true}});
  cluster_.CloseNode(*std::exchange(nodes_[0], nodes_[1]));
  undo.to_namespace = "u";
  EXPECT_THAT(Restore(undo), IsRefusedAsDuplicate());
}

// The first change of the record has only removals.
TEST_F(RestoreTest, ASnapshotAfterALargeDropEndsTheProofOfAnUndo) {
  ASSERT_TRUE(Restore(FillAndDrop(1001)).ok());
  CommitMutations({Rename{"t", GetName(0), "x"}, Clone{"t", "x", "x_merged", "copy"}});
  const RestoreRequest undo = CommitUndoable({Drop{"t", "x"}}, "x");
  CommitMutations({Drop{"t"}, Snapshot{"copy", "t"}});
  EXPECT_THAT(Restore(undo), IsRefusedAsDuplicate());
}

TEST_F(RestoreTest, TheCopiesOfRemovedPartsShareTheReadsOfTheirSegment) {
  constexpr int kPartCount = 900;
  RestoreRequest request = FillAndDrop(kPartCount, /*is_permanent=*/true);
  request.to_namespace = "copy";
  const auto count_bytes = [&] { return cluster_.server().GetCounters().downloaded_bytes; };
  const uint64_t start_bytes = count_bytes();
  const Result<RestoreProgress> progress = Restore(request);
  ASSERT_TRUE(progress.ok()) << progress.status().message();
  EXPECT_EQ(progress->report.copied_part_count, kPartCount);
  // The segment has over 100 bytes for each part.
  EXPECT_LT(count_bytes() - start_bytes, uint64_t{kPartCount} * kPartCount * 100 / 2);
}

TEST_F(RestoreTest, ASnapshotEndsBothProofs) {
  ASSERT_TRUE(Restore(FillAndDrop(2)).ok());
  RestoreRequest request = OpenInPlaceRestore();
  CommitMutations({Snapshot{"t", "copy"}});
  CommitMutations({Rename{"copy", GetName(1), "merged"}});
  const RestoreRequest undo = CommitUndoable({Drop{"t"}});
  CommitMutations({Snapshot{"copy", "t"}});
  EXPECT_THAT(Restore(undo), IsRefusedAsDuplicate());

  request.to_namespace = "other";
  request.prefix = GetName(0);
  ASSERT_TRUE(Restore(request).ok());
  CommitMutations({Drop{"other"}});
  CommitMutations({Snapshot{"copy", "other"}});
  request.prefix = GetName(1);
  EXPECT_THAT(Restore(request), IsRefusedAsDuplicate());
}

TEST_F(RestoreTest, ARestoreUnderAFormerNamePreventsAnUndoWithoutItsRecord) {
  ASSERT_TRUE(Restore(FillAndDrop(2)).ok());
  RestoreRequest before_merge = OpenInPlaceRestore();
  MergeFirstParts();
  RestoreRequest undo = CommitUndoable({Drop{"t"}});
  CommitMutations({RenameNamespace{"t", "u"}});
  before_merge.to_namespace = "u";
  ASSERT_TRUE(Restore(before_merge).ok());
  CommitMutations({RenameNamespace{"u", "v"}});
  CommitMutations({Drop{kRestoreNamespace, "", /*is_permanent=*/true}});
  undo.to_namespace = "v";
  EXPECT_THAT(Restore(undo), IsRefusedAsDuplicate());
}

TEST_F(RestoreTest, OnlyTheTableOfADropGetsItsUndoBesideOtherParts) {
  ASSERT_TRUE(Restore(FillAndDrop(2)).ok());
  CommitMutations({Snapshot{"t", "copy"}});
  CommitMutations({Rename{"copy", GetName(0), "merged"}});
  RestoreRequest undo = CommitUndoable({Drop{"t"}});
  CommitMutations({CreatePut(GetNode(), "t", "new")});
  CommitMutations({ExchangeNamespaces{"t", "copy"}});
  EXPECT_THAT(Restore(undo), IsRefusedAsDuplicate());
  CommitMutations({SetProperties{.namespace_name = "copy", .overwrite = true}});
  CommitMutations({RenameNamespace{"copy", "u"}});
  undo.to_namespace = "u";
  ASSERT_TRUE(Restore(undo).ok());
  EXPECT_THAT(ListNames(GetNode(), "u"), ElementsAre("new", GetName(0), GetName(1)));
}

TEST_F(RestoreTest, AnInterruptedRestartDoesNotApplyToTheNextTableOfItsName) {
  ASSERT_TRUE(Restore(FillAndDrop(1001)).ok());
  RestoreRequest request = OpenInPlaceRestore();
  request.to_namespace = "copy";
  request.restarts = true;
  ASSERT_TRUE(Restore(request, TimePoint()).ok());
  CommitMutations({Rename{"t", GetName(1000), "merged"}});
  CommitMutations({ExchangeNamespaces{"t", "copy"}});
  request.restarts = false;
  EXPECT_THAT(Restore(request), IsRefusedAsDuplicate());
}

TEST_F(RestoreTest, AnUndoAndARestoreOfAnotherStateNeverBothBindTheirRows) {
  for (Duration delay = 0ms; delay < 200ms; delay += 5ms) {
    CommitMutations({Drop{"t"}, CreatePut(GetNode(), "t", "source")});
    const RestoreRequest before_merge = OpenInPlaceRestore();
    CommitMutations({Rename{"t", "source", "merged"}});
    const RestoreRequest undo = CommitUndoable({Drop{"t"}});
    const auto other = SpawnFuture(nodes_[1]->tasks(), StartRestore(*nodes_[1], before_merge));
    RunFor(delay);
    const bool is_undone = Restore(undo).ok();
    RunFor(10s);
    EXPECT_NE(is_undone, other.Get().ok());
    EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre(is_undone ? "merged" : "source"));
  }
}

SetProperties CreateSchemaChange(const std::string& namespace_name, const std::string& schema) {
  return {
      .namespace_name = namespace_name, .properties = {{{"schema", schema}}}, .overwrite = true};
}

TEST_F(RestoreTest, AChangeOfTheAttributesEndsARestore) {
  for (const std::string target : {"prepared", "absent"}) {
    if (target == "prepared") {
      CommitMutations({SetProperties{.namespace_name = target}});
    }
    RestoreRequest request = FillAndDrop(5000);
    request.to_namespace = target;
    request.keeps_existing = false;
    const auto restore = SpawnFuture(GetNode().tasks(), StartRestore(GetNode(), request));
    while (!restore.IsReady() && ListNames(GetNode(), target).empty()) {
      RunFor(1ms);
    }
    CommitMutations({CreateSchemaChange(target, "new"), Drop{"template"}});
    const size_t part_count = ListNames(GetNode(), target).size();
    RunFor(10s);
    EXPECT_THAT(restore.Get().status().message(), HasSubstr("--keep-existing"));
    EXPECT_THAT(ListNames(GetNode(), target), SizeIs(part_count));
  }
}

TEST_F(RestoreTest, AChangeOfMaxShardsDoesNotEndARestore) {
  CommitMutations({CreateSchemaChange("t", "old")});
  RestoreRequest request = FillAndDrop(1001);
  request.keeps_existing = false;
  const Result<RestoreProgress> first = Restore(request, TimePoint());
  SetProperties change = CreateSchemaChange("t", "old");
  change.properties.max_shard_count = 1;
  CommitMutations({change});
  ASSERT_TRUE(Restore(CreateContinuation(request, *first)).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(1001));
}

TEST_F(RestoreTest, AStateWithoutPropertiesGetsNoNewerSchema) {
  RestoreRequest request = FillAndDrop(1);
  request.keeps_existing = false;
  CommitMutations({CreateSchemaChange("t", "new")});
  EXPECT_THAT(Restore(request).status().message(), HasSubstr("other attributes"));
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(0));
}

TEST_F(RestoreTest, ConcurrentRestoresNeverMixPartsAndProperties) {
  std::vector<RestoreRequest> requests;
  for (const std::string name : {"first", "second", "none"}) {
    CommitMutations({CreatePut(GetNode(), name, name)});
    if (name != "none") {
      CommitMutations({CreateSchemaChange(name, name)});
    }
    requests.push_back({.namespace_name = name, .before = CommitMutations({Drop{name}})});
  }
  for (size_t round = 0; round < 30; ++round) {
    const std::string target = fmt::format("target{}", round);
    for (size_t index = 0; index < requests.size(); ++index) {
      RestoreRequest& request = requests[(index + round) % requests.size()];
      request.to_namespace = target;
      std::ignore = SpawnFuture(nodes_[index]->tasks(), StartRestore(*nodes_[index], request));
      RunFor(round / requests.size() * 2ms);
    }
    RunFor(10s);
    const pb::Properties properties = *GetNode().Run(
        GetNode().core().components().sharded_reader.ReadProperties(target, kNoDeadline));
    EXPECT_THAT(ListNames(GetNode(), target),
                ElementsAre(properties.has_version() ? properties.attributes(0).value() : "none"));
  }
}

TEST_F(RestoreTest, StateOlderThanTheFeedIsNotRestoredBesideNewerParts) {
  ASSERT_TRUE(Restore(FillAndDrop(3)).ok());
  const Result<View> view = GetNode().Run(GetNode().core().OpenView({"t", 120min}));
  ASSERT_TRUE(view.ok());
  MergeFirstParts();
  RunFor(30min);
  const RestoreRequest request{.namespace_name = "t",
                               .to_namespace = "t",
                               .revision = view->revision,
                               .keeps_existing = true};
  EXPECT_EQ(Restore(request).code(), StatusCode::kPreconditionFailed);
  CommitMutations({Remove{"t", "merged"}});
  ASSERT_TRUE(Restore(request).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(3));
}

TEST_F(RestoreTest, ADropDoesNotHideTheSuccessorOfAPart) {
  ASSERT_TRUE(Restore(FillAndDrop(2)).ok());
  const Result<View> view = GetNode().Run(GetNode().core().OpenView({"t"}));
  ASSERT_TRUE(view.ok());
  MergeFirstParts();
  RestoreRequest undo{.namespace_name = "t", .to_namespace = "t", .keeps_existing = true};
  RestoreRequest before_merge = undo;
  before_merge.revision = view->revision;
  undo.before = CommitMutations({Drop{"t"}});
  ASSERT_TRUE(Restore(undo).ok());
  EXPECT_EQ(Restore(before_merge).code(), StatusCode::kPreconditionFailed);

  undo.before = CommitMutations({Drop{"t"}, CreatePut(GetNode(), "t", "replacement")});
  EXPECT_EQ(Restore(undo).code(), StatusCode::kPreconditionFailed);
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("replacement"));
  CommitMutations({Remove{"t", "replacement"}});
  ASSERT_TRUE(Restore(undo).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("merged"));
}

TEST_F(RestoreTest, DropOfOtherNamesDoesNotEndARestore) {
  const RestoreRequest request = FillAndDrop(1500);
  ASSERT_TRUE(Restore(request, TimePoint()).ok());
  MergeFirstParts();
  CommitMutations({CreatePut(GetNode(), "t", "p9")});
  CommitMutations({Drop{"t", "p9"}});
  ASSERT_TRUE(Restore(request).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(1499));
}

TEST_F(RestoreTest, RestartOfADroppedPrefixKeepsTheOtherProgress) {
  const RestoreRequest whole = FillAndDrop(1500);
  ASSERT_TRUE(Restore(whole, TimePoint()).ok());
  MergeFirstParts();
  CommitMutations({Drop{"t", "p05"}});
  EXPECT_THAT(Restore(whole).status().message(), HasSubstr(GetName(500)));
  RestoreRequest restart = whole;
  restart.prefix = "p05";
  restart.restarts = true;
  ASSERT_TRUE(Restore(restart).ok());
  ASSERT_TRUE(Restore(whole).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(1499));
}

TEST_F(RestoreTest, DropThatHasLeftTheHistoryStillEndsARestore) {
  const RestoreRequest request = FillAndDrop(1001);
  ASSERT_TRUE(Restore(request, TimePoint()).ok());
  CommitMutations({Drop{"t", "p05"}});
  for (int count = 0; count < kMaxDropHistorySize; ++count) {
    CommitMutations({Drop{"t", "other"}, CreatePut(GetNode(), "t", "other")});
  }
  EXPECT_EQ(Restore(request).code(), StatusCode::kPreconditionFailed);
}

TEST_F(RestoreTest, RestoreFailsOnceAnotherStateHasAddedItsOwnParts) {
  RestoreRequest first = FillAndDrop(1001);
  ASSERT_TRUE(Restore(first).ok());
  CommitMutations({Rename{"t", GetName(1000), "renamed"}});
  first.to_namespace = "copy";
  first.keeps_existing = false;
  RestoreRequest second = first;
  second.before = CommitMutations({Drop{"t"}});
  first.call_id = GetNode().core().CreateOperationId();
  const Result<RestoreProgress> progress = Restore(first, TimePoint());
  ASSERT_TRUE(Restore(second).ok());
  const Status status = Restore(CreateContinuation(first, *progress)).status();
  EXPECT_EQ(status.code(), StatusCode::kPreconditionFailed);
  EXPECT_THAT(status.message(), testing::HasSubstr("that the restored state lacks"));
  EXPECT_THAT(ListNames(GetNode(), "copy"), SizeIs(1001));
}

TEST_F(RestoreTest, RunThatRegistersLaterRefusesTheTransactionOfALoadedRecord) {
  RestoreRequest request = FillAndDrop(1);
  request.is_dry_run = true;
  const RestoreReport point = Restore(request)->report;
  request.is_dry_run = false;
  RestoreRequest other_request = request;
  other_request.prefix = "p";
  RestoreRecord record(GetNode().runtime(), GetNode().core(), request);
  RestoreRecord other_record(GetNode().runtime(), GetNode().core(), other_request);
  const auto load_record = [&](RestoreRecord& loaded) {
    ASSERT_TRUE(GetNode().Run(loaded.Load()).ok());
    ASSERT_TRUE(GetNode().Run(loaded.SelectRun(point, {})).ok());
  };
  const auto commit_progress = [&] {
    return Commit(GetNode(), {record.CreateMutations({}, /*is_last=*/true, 0)});
  };
  load_record(record);
  CommitMutations(record.CreateRegistration());
  load_record(record);
  load_record(other_record);
  CommitMutations(other_record.CreateRegistration());
  EXPECT_THAT(commit_progress(), IsRefused(Reason::kVersionMismatch));
  load_record(record);
  EXPECT_THAT(commit_progress(), IsCommitted());
}

TEST_F(RestoreTest, CallContinuesWithItsSelectorAndRepeatsAnyRequest) {
  RestoreRequest request = FillAndDrop(3500);
  request.call_id = GetNode().core().CreateOperationId();
  request.restarts = true;
  request.start_after = Restore(request, TimePoint())->next_start_after;
  ASSERT_EQ(Restore(request, TimePoint())->next_start_after, GetName(1999));
  CommitMutations({Remove{"t", GetName(1500)}});
  ASSERT_EQ(Restore(request)->report.skipped_part_count, 1000);
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(3499));
}

TEST_F(RestoreTest, RestoresOfDifferentPrefixesRunInParallel) {
  const RestoreRequest whole = FillAndDrop(320);
  const auto restore_prefix = [&](size_t index) -> Task<Status> {
    RestoreRequest request = whole;
    request.prefix = fmt::format("p{:03}", index);
    request.keeps_existing = index % 2 == 0;
    co_return (co_await StartRestore(GetNode(), request)).status();
  };
  const TimePoint start_time = GetNode().runtime().GetTime();
  EXPECT_TRUE(GetNode().Run(RunInParallel(GetNode().runtime(), 32, 32, restore_prefix)).ok());
  EXPECT_LT(GetNode().runtime().GetTime() - start_time, 500ms);  // Of virtual time.
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(320));
}

TEST_F(RestoreTest, RecordHasNeitherNamesNorPrefixes) {
  RestoreRequest request = FillAndDrop(1200, /*is_permanent=*/true);
  request.prefix = "p011";
  ASSERT_TRUE(Restore(request).ok());
  request.prefix.clear();
  request.start_after = GetName(7);
  const std::string last_name = Restore(request, TimePoint())->next_start_after;
  const std::vector<std::string> names = ListNames(GetNode(), kRestoreNamespace);
  ASSERT_THAT(names, SizeIs(5));  // Two guards, the id and two runs.
  for (const std::string& name : names) {
    const Result<Part> part = GetNode().Run(GetNode().core().Resolve({kRestoreNamespace, name}));
    for (const auto& [key, value] : part->attributes) {
      EXPECT_FALSE(value.contains("p011") || value.contains(GetName(7)) ||
                   value.contains(last_name));
    }
  }
}

// Stores the parts that version 0.4.0 leaves in the record namespace.
class LegacyRestoreTest : public RestoreTest {
 protected:
  void RestoreAsVersion04(const std::string& prefix, TimePoint stop_time) {
    RestoreRequest request = request_;
    request.prefix = prefix;
    const Result<RestoreProgress> progress = Restore(request, stop_time);
    const std::string& revision = progress->report.revision;
    const auto create_put = [&](const std::string& state, Attributes attributes) {
      const std::string pool_id = GetNode().core().GetStatus().pool_id;
      const std::string input = fmt::format("{}:{}0:{}:{}1:t1:t{}:{}", state.size(), state,
                                            pool_id.size(), pool_id, prefix.size(), prefix);
      Put put = CreatePut(GetNode(), kRestoreNamespace, EncodeHex(ViewBytes(ComputeSha256(input))));
      put.attributes = std::move(attributes);
      return put;
    };
    CommitMutations(
        {Drop{kRestoreNamespace},
         create_put(revision, {{"last_name", progress->next_start_after},
                               {"is_finished", stop_time == kNoDeadline ? "true" : "false"}}),
         create_put("before " + request.before.value_or(OperationId()).ToString(),
                    {{"revision", revision}, {"expiry_time_ms", "1"}}),
         create_put("call " + call_id_.ToString(), {{"revision", revision}})});
  }

  RestoreRequest request_ = FillAndDrop(1500);
  const OperationId call_id_ = GetNode().core().CreateOperationId();
};

TEST_F(LegacyRestoreTest, UnfinishedRestoreContinuesIfItsPartsRemain) {
  RestoreAsVersion04("", TimePoint());
  ASSERT_EQ(Restore(request_)->report.skipped_part_count, 1000);
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(1500));
}

TEST_F(LegacyRestoreTest, UnfinishedRestoreFailsIfItsLastPartIsAbsent) {
  RestoreAsVersion04("", TimePoint());
  CommitMutations({Remove{"t", GetName(999)}});
  EXPECT_EQ(Restore(request_).code(), StatusCode::kPreconditionFailed);
}

TEST_F(LegacyRestoreTest, NextRequestOfACallContinuesOnlyIfItsPartsRemain) {
  RestoreAsVersion04("", TimePoint());
  request_.call_id = call_id_;
  request_.start_after = GetName(999);
  CommitMutations({Rename{"t", GetName(5), "moved"}});
  EXPECT_EQ(Restore(request_).code(), StatusCode::kPreconditionFailed);
  CommitMutations({Rename{"t", "moved", GetName(5)}});
  ASSERT_TRUE(Restore(request_).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(1500));
}

TEST_F(LegacyRestoreTest, MergedPartsOfAFinishedPrefixReturnOnlyWithANewRestart) {
  RestoreAsVersion04("p000", kNoDeadline);
  MergeFirstParts();
  EXPECT_EQ(Restore(request_).code(), StatusCode::kPreconditionFailed);
  request_.restarts = true;
  request_.call_id = call_id_;
  request_.prefix = "p000";
  EXPECT_EQ(Restore(request_).code(), StatusCode::kPreconditionFailed);
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(9));
  request_.call_id.reset();
  ASSERT_TRUE(Restore(request_).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(11));
}

TEST_F(RestoreTest, AbandonedRequestOfAFinishedCallBindsNothing) {
  RestoreRequest request = FillAndDrop(3);
  request.call_id = GetNode().core().CreateOperationId();
  request.restarts = true;
  ASSERT_TRUE(Restore(request).ok());
  CommitMutations({Drop{"t"}});
  EXPECT_EQ(Restore(request)->report.skipped_part_count, 3);
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(0));
}

TEST_F(RestoreTest, AbandonedRequestBindsNothingAfterManyLaterCalls) {
  RestoreRequest request = FillAndDrop(3);
  request.restarts = true;
  std::vector<RestoreRequest> requests;
  for (int count = 0; count < 40; ++count) {
    request.call_id = GetNode().core().CreateOperationId();
    ASSERT_EQ(Restore(requests.emplace_back(request))->report.skipped_part_count, 0);
    CommitMutations({Drop{"t"}});
  }
  EXPECT_TRUE(Restore(requests.front()).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(0));
}

TEST_F(RestoreTest, OneOfTwoConcurrentRestoresOfDifferentStatesFails) {
  EXPECT_THAT(RestoreTwoStatesConcurrently({.namespace_name = "source", .to_namespace = "t"}),
              ::testing::UnorderedElementsAre(StatusCode::kOk, StatusCode::kPreconditionFailed));
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(1));
}

TEST_F(RestoreTest, OneOfTwoConcurrentRestoresWithOneKeyIsRejected) {
  const std::vector<StatusCode> codes =
      RestoreTwoStatesConcurrently({.namespace_name = "source",
                                    .to_namespace = "t",
                                    .keeps_existing = true,
                                    .call_id = GetNode().core().CreateOperationId()});
  EXPECT_THAT(codes,
              ::testing::UnorderedElementsAre(StatusCode::kOk, StatusCode::kOperationIdReused));
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(1));
}

TEST_F(RestoreTest, AbandonedRequestOfACallThatSkippedAllPartsBindsNothing) {
  RestoreRequest request = FillAndDrop(3);
  ASSERT_TRUE(Restore(request).ok());
  request.call_id = GetNode().core().CreateOperationId();
  ASSERT_EQ(Restore(request)->report.skipped_part_count, 3);
  CommitMutations({Drop{"t"}});
  ASSERT_TRUE(Restore(request).ok());
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(0));
}

TEST_F(RestoreTest, RejectsAKeyThatHasRestoredAnotherState) {
  RestoreRequest first = FillAndDrop(3);
  ASSERT_TRUE(Restore(first).ok());
  first.call_id = GetNode().core().CreateOperationId();
  RestoreRequest second = first;
  second.before = CommitMutations({Drop{"t"}});
  ASSERT_TRUE(Restore(second).ok());
  CommitMutations({Drop{"t"}});
  EXPECT_EQ(Restore(first).code(), StatusCode::kOperationIdReused);
}

TEST_F(RestoreTest, AFutureTimeDoesNotSelectTheCurrentState) {
  CommitMutations({CreatePut(GetNode(), "t", "p0")});
  const RestoreRequest request{"t", "copy", {}, GetNode().runtime().GetWallTimeMs() + 10'000};
  EXPECT_EQ(Restore(request).code(), StatusCode::kInvalidArgument);
  CommitMutations({CreatePut(GetNode(), "t", "p1")});
  RunFor(11s);
  ASSERT_TRUE(Restore(request).ok());
  EXPECT_THAT(ListNames(GetNode(), "copy"), ElementsAre("p0", "p1"));
}

TEST_F(RestoreTest, ConcurrentRequestsBindEachNameOnce) {
  RestoreRequest request = FillAndDrop(1100, /*is_permanent=*/true);
  request.keeps_existing = false;
  auto other = SpawnFuture(nodes_[1]->tasks(), StartRestore(*nodes_[1], request));
  const Result<RestoreProgress> first = Restore(request);
  RunFor(1min);
  ASSERT_TRUE(first.ok()) << first.status().message();
  ASSERT_TRUE(other.Get().ok()) << other.Get().status().message();
  EXPECT_EQ(first->report.skipped_part_count + other.Get()->report.skipped_part_count, 1100);
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(1100));
}

TEST_F(RestoreTest, StartsOnlyItsFirstCopiesAfterItsStopTime) {
  RestoreRequest request = FillAndDrop(100, /*is_permanent=*/true);
  const Result<RestoreProgress> progress = Restore(request, TimePoint());
  ASSERT_TRUE(progress.ok()) << progress.status().message();
  EXPECT_EQ(progress->next_start_after, GetName(63));
  request.before = std::nullopt;
  request.revision = progress->report.revision;
  request.start_after = progress->next_start_after;
  EXPECT_EQ(Restore(request)->report.part_count, 36);
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(100));
}

Task<> OverwriteParts(sim::SimNode& node, int part_count) {
  for (int index = 0; index < part_count; ++index) {
    Put put{"t", fmt::format("p{:04}", index), *co_await node.StageFiles({{"data.bin", "new"}})};
    put.overwrite = true;
    EXPECT_THAT(ExpectOutcome(co_await node.core().Commit({{std::move(put)}})), IsCommitted());
  }
}

TEST_F(RestoreTest, UndoSkipsTheNamesThatAWriterBindsMeanwhile) {
  const RestoreRequest request = FillAndDrop(1000);
  nodes_[1]->tasks().Spawn(OverwriteParts(*nodes_[1], 1000));
  const Result<RestoreProgress> progress = Restore(request);
  ASSERT_TRUE(progress.ok()) << progress.status().message();
  EXPECT_LT(progress->report.skipped_part_count, 100);
  EXPECT_THAT(ListNames(GetNode(), "t"), SizeIs(1000));
}

TEST_F(RestoreTest, RefusesATargetWithOtherAttributes) {
  CommitMutations({CreatePut(GetNode(), "t", "part")});
  Put put = CreatePut(GetNode(), "t", "part");
  put.overwrite = true;
  put.attributes = {{"key", "value"}};
  EXPECT_EQ(Restore({"t", "t", CommitMutations({put})}).code(), StatusCode::kPreconditionFailed);
  EXPECT_TRUE(Restore({"t", "t", CommitMutations({put})}).ok());
}

TEST_F(RestoreTest, FastClockOfAnotherLeaderHidesNoLaterChange) {
  CommitMutations({CreatePut(GetNode(), "t", "first")});
  nodes_[1]->runtime().ShiftWallClock(2min);
  ASSERT_THAT(Publish(*nodes_[1], "incoming", "part"), IsCommitted());
  ASSERT_THAT(Commit(*nodes_[1], {{Rename{"incoming", "part", "p0", "t"}}}), IsCommitted());
  CommitMutations({CreatePut(GetNode(), "t", "p1")});
  RunFor(1100ms);
  EXPECT_THAT(ListState({"t", "", {}, GetNode().runtime().GetWallTimeMs()}),
              testing::Optional(ElementsAre("p0", "p1")));
}

// The store has no latency, so that successive transactions would share a millisecond.
TEST(DropViewTest, NoTimeSelectsADropAfterAChangeOfUnknownTime) {
  for (const uint64_t prior_time_ms : {0, 1000}) {
    pb::View view;
    view.set_id(std::string(16, 'a'));
    view.mutable_drop()->set_prior_time_ms(prior_time_ms);
    view.mutable_drop()->set_time_ms(9000);
    Change change;
    change.header.set_is_relocation(true);
    change.added.push_back(CreateViewPart(view));
    NamespaceState state;
    ASSERT_TRUE(state.Apply(change, {}).ok());
    pb::ViewQuery query;
    query.set_time_ms(5000);
    EXPECT_THAT(AnswerViewQuery(state, query).shard().views(), SizeIs(prior_time_ms > 0 ? 1 : 0));
  }
}

class SplitRestoreTest : public RestoreTest {
 protected:
  SplitRestoreTest() : RestoreTest(3, {.latency = {}}) {}

  void Split() {
    const BackgroundLoad load(*nodes_[1], "t");
    for (int count = 0; count < 10'000 && cluster_.GetCounters()["shard.splits"] == 0; ++count) {
      RunFor(5ms);
    }
    ASSERT_GT(cluster_.GetCounters()["shard.splits"], 0);
  }

  // Returns the number of parts of the state, which must be the first ones of PublishEachSecond.
  int CountPartsOfState(const RestoreRequest& request) {
    const std::optional<std::vector<std::string>> names = ListState(request);
    EXPECT_TRUE(names);
    for (int index = 0; names && index < std::ssize(*names); ++index) {
      EXPECT_EQ((*names)[index], GetName(index));
    }
    return names ? static_cast<int>(names->size()) : -1;
  }

  // Publishes a part each second. Returns the state before each one, and the time just before it.
  std::vector<RestoreRequest> PublishEachSecond(int part_count) {
    std::vector<RestoreRequest> requests;
    for (int index = 0; index < part_count; ++index) {
      const uint64_t time_ms = cluster_.runtime().GetWallTimeMs();
      RunFor(1s);
      requests.push_back({"t", "", CommitMutations({CreatePut(GetNode(), "t", GetName(index))})});
      requests.push_back({"t", "", {}, time_ms});
    }
    return requests;
  }

  void ExpectRecentStates(const std::vector<RestoreRequest>& requests) {
    for (int index = 0; index < std::ssize(requests); ++index) {
      const int part_count = CountPartsOfState(requests[index]);
      EXPECT_LE(part_count, index / 2);
      EXPECT_GE(part_count, index / 2 - kMaxCutDelay / 1s);
    }
  }

  static constexpr Duration kMaxCutDelay = 25s;
};

TEST_F(SplitRestoreTest, UndoOfAMergeBindsNoSourceBesideItsOutput) {
  Split();
  RunFor(20s);
  CommitMutations({CreatePut(GetNode(), "t", "p0")});
  RunFor(kMaxCutDelay);
  const RestoreRequest request{
      .namespace_name = "t",
      .to_namespace = "t",
      .before = CommitMutations({Remove{"t", "p0"}, CreatePut(GetNode(), "t", "merged")}),
      .prefix = "p",
      .keeps_existing = true};
  EXPECT_THAT(Restore(request).status().message(), HasSubstr("may duplicate its rows"));
}

TEST_F(SplitRestoreTest, OnlyADropThatBoundNoNameIsUndoneBesideNewParts) {
  Split();
  CommitMutations({CreatePut(GetNode(), "t", "p0")});
  const RestoreRequest undo = CommitUndoable({Drop{"t", "p"}}, "p");
  CommitMutations({CreatePut(GetNode(), "t", "new")});
  ASSERT_TRUE(Restore(undo).ok());
  const RestoreRequest undo_of_merge =
      CommitUndoable({Drop{"t", "p"}, CreatePut(GetNode(), "t", "merged")}, "p");
  RunFor(30min);
  EXPECT_THAT(Restore(undo_of_merge), IsRefusedAsDuplicate());
}

TEST_F(SplitRestoreTest, ADropBesideTheMoveOfOneOfItsPartsIsNotUndoneBesideNewParts) {
  for (const bool is_split : {false, true}) {  // One record, and then two phases.
    if (is_split) {
      Split();
    }
    const auto commit_with_drop = [&](Mutation mutation) {
      CommitMutations({Drop{"t"}, Drop{"u"}});
      for (const char* name : {"p0", "p1", "p2", "other"}) {
        CommitMutations({CreatePut(GetNode(), "t", name)});
      }
      const RestoreRequest undo = CommitUndoable({std::move(mutation), Drop{"t", "p"}}, "p");
      CommitMutations({CreatePut(GetNode(), "t", "new")});
      return undo;
    };
    EXPECT_THAT(Restore(commit_with_drop(Rename{"t", "p0", "moved", "u"})), IsRefusedAsDuplicate());
    EXPECT_THAT(Restore(commit_with_drop(Concatenate{"t", {{"other"}, {"p0"}}, "joined", "u"})),
                IsRefusedAsDuplicate());
    EXPECT_THAT(Restore(commit_with_drop(Remove{"t", "p0"})), IsRefusedAsDuplicate());
    EXPECT_TRUE(Restore(commit_with_drop(Rename{"t", "other", "moved", "u"})).ok());
    EXPECT_TRUE(Restore(commit_with_drop(Clone{"t", "p0", "copy", "u"})).ok());
  }
}

TEST_F(SplitRestoreTest, ARestoreInAnyGenerationPreventsTheUndoOfAnEarlierDrop) {
  for (const bool is_split : {false, true}) {
    CommitMutations({Drop{"t"}, CreatePut(GetNode(), "t", "p0")});
    RestoreRequest before_merge = OpenInPlaceRestore();
    before_merge.restarts = true;
    CommitMutations({Rename{"t", "p0", "merged"}});
    const RestoreRequest undo = CommitUndoable({Drop{"t", "merged"}}, "merged");
    if (!is_split) {
      Split();
    }
    ASSERT_TRUE(Restore(before_merge).ok());
    CommitMutations({Drop{kRestoreNamespace, "", /*is_permanent=*/true}});
    EXPECT_THAT(Restore(undo), IsRefusedAsDuplicate());
  }
  EXPECT_TRUE(Restore(CommitUndoable({Drop{"t", "p0"}}, "p0")).ok());
}

TEST_F(SplitRestoreTest, ARevisionIsThatOfADropOnlyInAllShards) {
  Split();
  for (int index = 0; index < 8; ++index) {  // Some of the merges leave the first shard as it is.
    CommitMutations({CreatePut(GetNode(), "t", GetName(index))});
    RestoreRequest request = OpenInPlaceRestore();
    request.prefix = GetName(index);
    CommitMutations({Rename{"t", GetName(index), fmt::format("merged{}", index)}});
    CommitMutations({Drop{"t", "p"}});
    EXPECT_THAT(Restore(request), IsRefusedAsDuplicate());
  }
}

// The parameter is the prefix of the second request. With another one, it has a run of its own.
class ConcurrentRestoreTest : public SplitRestoreTest,
                              public testing::WithParamInterface<const char*> {};

TEST_P(ConcurrentRestoreTest, RequestsBesideAWriterShareOneRevision) {
  Split();
  RunFor(20s);
  CommitMutations({CreatePut(GetNode(), "t", "p0")});
  RunFor(kMaxCutDelay);
  const RestoreRequest request{.namespace_name = "t",
                               .to_namespace = "copy",
                               .before = CommitMutations({Remove{"t", "p0"}}),
                               .prefix = "p",
                               .keeps_existing = true};
  // The first request finds its revision, and waits before its commit.
  const Future<bool> is_resumed;
  sim::SimNode& node = *nodes_[1];
  const auto stage_part = [&](const Part& part) -> Task<Result<Upload>> {
    co_await is_resumed.Wait(kNoDeadline);
    DEED_CO_ASSIGN_OR_RETURN(sim::FileMap files, co_await node.ReadFiles(part));
    co_return co_await node.StageFiles(std::move(files));
  };
  const auto first = SpawnFuture(
      node.tasks(), RestoreParts(node.runtime(), node.core(), stage_part, request, kNoDeadline));
  RunFor(1s);
  CommitMutations({CreatePut(GetNode(), "t", "later")});
  RestoreRequest second = request;
  second.prefix = GetParam();
  ASSERT_TRUE(Restore(second).ok());
  CommitMutations({Rename{"copy", "p0", "merged"}});
  is_resumed.Set(true);
  RunFor(10s);
  EXPECT_EQ(first.Get().code(),
            second.prefix == request.prefix ? StatusCode::kPreconditionFailed : StatusCode::kOk);
  EXPECT_THAT(ListNames(GetNode(), "copy"), ElementsAre("merged"));
}

INSTANTIATE_TEST_SUITE_P(Prefixes, ConcurrentRestoreTest, testing::Values("p", "p0"));

TEST_F(SplitRestoreTest, ARestartWithAnotherRevisionEndsTheEarlierCall) {
  Split();
  RunFor(20s);
  CommitMutations({CreatePut(GetNode(), "template", "part")});
  std::vector<Mutation> clones;
  clones.reserve(1001);
  for (int index = 0; index < 1001; ++index) {
    clones.emplace_back(Clone{"template", "part", GetName(index), "t"});
  }
  CommitMutations(std::move(clones));
  RunFor(kMaxCutDelay);
  RestoreRequest request{.namespace_name = "t",
                         .to_namespace = "copy",
                         .before = CommitMutations({CreatePut(GetNode(), "t", "mistake")}),
                         .prefix = "p",
                         .keeps_existing = true};
  const Result<RestoreProgress> first = Restore(request, TimePoint());
  ASSERT_TRUE(first.ok()) << first.status().message();
  CommitMutations({CreatePut(GetNode(), "t", "later")});
  request.restarts = true;
  ASSERT_TRUE(Restore(request).ok());
  CommitMutations({Rename{"copy", GetName(1000), "merged"}});

  request.restarts = false;
  request.before.reset();
  request.revision = first->report.revision;
  request.start_after = first->next_start_after;
  EXPECT_EQ(Restore(request).code(), StatusCode::kPreconditionFailed);
  EXPECT_THAT(ListNames(GetNode(), "copy"), SizeIs(1001));
}

TEST_F(SplitRestoreTest, ARetryBindsNothingAfterARestartWithAnotherRevision) {
  Split();
  RunFor(20s);
  CommitMutations({CreatePut(GetNode(), "t", "p0")});
  RunFor(kMaxCutDelay);
  RestoreRequest request{.namespace_name = "t",
                         .to_namespace = "copy",
                         .before = CommitMutations({CreatePut(GetNode(), "t", "mistake")}),
                         .prefix = "p",
                         .keeps_existing = true};
  request.restarts = true;
  std::vector<RestoreRequest> calls(3, request);
  for (size_t index = 0; index < calls.size(); ++index) {
    calls[index].call_id = GetNode().core().CreateOperationId();
    ASSERT_TRUE(Restore(calls[index]).ok());
    CommitMutations({CreatePut(GetNode(), "t", "later" + std::to_string(index))});
  }
  CommitMutations({Rename{"copy", "p0", "merged"}});
  for (const RestoreRequest& call : calls) {
    EXPECT_TRUE(Restore(call).ok());
    EXPECT_THAT(ListNames(GetNode(), "copy"), ElementsAre("merged"));
  }
}

TEST_F(SplitRestoreTest, SplitOfTheTargetDoesNotEndARestoreButADropDoes) {
  const RestoreRequest request = FillAndDrop(2500);
  const Result<RestoreProgress> first = Restore(request, TimePoint());
  MergeFirstParts();
  Split();
  ASSERT_EQ(Restore(CreateContinuation(request, *first), TimePoint())->next_start_after,
            GetName(1999));
  CommitMutations({Drop{"t", "p", /*is_permanent=*/true}});
  EXPECT_EQ(Restore(request).code(), StatusCode::kPreconditionFailed);
}

TEST_F(SplitRestoreTest, DelayedTransactionBindsNothingAfterADropAndASplit) {
  // Only the former shard has the drop in its history.
  const RestoreRequest request = FillAndDrop(1, /*is_permanent=*/true);
  const Future<bool> is_resumed;
  sim::SimNode& node = *nodes_[2];
  const auto stage_part = [&](const Part& /*part*/) -> Task<Result<Upload>> {
    co_await is_resumed.Wait(kNoDeadline);
    co_return co_await node.StageFiles({});
  };
  const auto restore = SpawnFuture(
      node.tasks(), RestoreParts(node.runtime(), node.core(), stage_part, request, kNoDeadline));
  RunFor(1s);
  CommitMutations({Drop{"t"}, CreatePut(GetNode(), "t", "new")});
  Split();
  is_resumed.Set(true);
  RunFor(10s);
  EXPECT_EQ(restore.Get().code(), StatusCode::kPreconditionFailed);
}

TEST_F(SplitRestoreTest, RefusesTheRevisionOfTheFeedOnlyForSeveralShards) {
  const auto restore_feed_revision = [&](const std::string& name) {
    sim::SimNode& node = GetNode();
    const Result<ChangePage> start = node.Run(node.core().ReadChanges({"t", "", 0ms}));
    CommitMutations({CreatePut(node, "t", name)});
    const Result<ChangePage> page = node.Run(node.core().ReadChanges({"t", start->revision}));
    return Restore({.namespace_name = "t", .to_namespace = name, .revision = page->revision})
        .code();
  };
  EXPECT_EQ(restore_feed_revision("first"), StatusCode::kOk);
  Split();
  EXPECT_EQ(restore_feed_revision("second"), StatusCode::kInvalidArgument);
}

// The parameter is the error of one clock. Another one has the opposite error.
class SkewedRestoreTest : public SplitRestoreTest, public testing::WithParamInterface<int> {};

TEST_P(SkewedRestoreTest, EachTimeAndOperationSelectsARecentStateThatExisted) {
  nodes_[1]->runtime().ShiftWallClock(GetParam() * 1ms);
  nodes_[2]->runtime().ShiftWallClock(-GetParam() * 1ms);
  Split();
  RunFor(2s);
  ExpectRecentStates(PublishEachSecond(40));
}

INSTANTIATE_TEST_SUITE_P(Errors, SkewedRestoreTest, testing::Values(0, 2, 300, 900));

TEST_F(SplitRestoreTest, TheLastChangeBeforeAnIdlePeriodHasACutWithItsTime) {
  Split();
  PublishEachSecond(3);
  const uint64_t time_ms = GetNode().runtime().GetWallTimeMs();
  RunFor(kMaxCutDelay);
  const uint64_t cut_count = cluster_.GetCounters()["shard.published_cuts"];
  RunFor(2 * kMaxCutDelay);
  EXPECT_EQ(cluster_.GetCounters()["shard.published_cuts"], cut_count);
  EXPECT_EQ(CountPartsOfState({"t", "", CommitMutations({Remove{"t", GetName(0)}})}), 3);
  EXPECT_EQ(CountPartsOfState({"t", "", {}, time_ms}), 3);
  const Result<RestoreProgress> progress = Restore({"t", "copy", {}, time_ms + 10'000, {}, "p"});
  ASSERT_TRUE(progress.ok()) << progress.status().message();
  EXPECT_NEAR(progress->report.state_time_ms, time_ms, 100);
}

TEST_F(SplitRestoreTest, TheUndoOfADropWithoutAViewTakesNoEarlierCut) {
  Split();
  CommitMutations({CreatePut(GetNode(), "t", "p0")});
  RunFor(kMaxCutDelay);
  CommitMutations({Rename{"t", "p0", "p1"}});
  const OperationId id = CommitMutations({Drop{"t", "p", /*is_permanent=*/true}});
  EXPECT_EQ(Restore({"t", "copy", id, {}, {}, "p"}).code(), StatusCode::kExpired);
}

TEST_F(SplitRestoreTest, KeepsItsStatesAfterAllLeadersHaveChanged) {
  Split();
  RunFor(2s);
  const std::vector<RestoreRequest> requests = PublishEachSecond(40);
  for (int index = 0; index < 3; ++index) {
    sim::SimNode& old_node =
        *std::exchange(nodes_[index], &cluster_.StartNode(fmt::format("m{}", index)));
    RunFor(2s);
    cluster_.CloseNode(old_node);
  }
  ExpectRecentStates(requests);
}

TEST_F(SplitRestoreTest, ATimeRevisionOfAnEarlierReleaseIsExpired) {
  CommitMutations({CreatePut(GetNode(), "t", "p0")});
  pb::RevisionToken token;
  token.add_shards()->mutable_position()->set_index(1);
  token.set_max_time_ms(1);
  const TokenCodec codec(GetNode().core().GetPoolSettings().pool_id(), "t");
  EXPECT_EQ(Restore({"t", "copy", {}, {}, codec.EncodeRevision(token)}).code(),
            StatusCode::kExpired);
}

}  // namespace
}  // namespace deed
