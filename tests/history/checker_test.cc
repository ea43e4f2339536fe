#include "history/checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "history_builder.h"

namespace deed::history {
namespace {

using enum MutationType;
using Names = std::set<std::string_view>;

// Returns the names of the violations, which must not depend on the order of the events.
Names FindViolations(std::vector<Event> events) {
  std::array<Names, 2> results;
  for (Names& names : results) {
    const CheckReport report = CheckEvents(events);
    EXPECT_EQ(report.inconclusive_name_count, 0);
    for (const Violation& violation : report.violations) {
      names.insert(GetViolationName(violation.kind));
    }
    std::ranges::reverse(events);
  }
  EXPECT_EQ(results[0], results[1]);
  return results[0];
}

// Prepends operation 1, which commits "a" at [0, 1].
Names FindViolationsAfterPut(std::vector<Event> events) {
  events.insert(events.begin(), CreateCommitted(1, {0, 1}, {CreatePut("a")}));
  return FindViolations(std::move(events));
}

const Mutation kRenameAToB = CreateMutation(kRename, "a", "b");
const Mutation kRemoveA = CreateMutation(kRemove, "a");
const Mutation kSnapshotToCopy{.type = kSnapshot, .namespace_name = "t", .to_namespace = "copy"};

TEST(CheckerTest, ReportsLostPartWithPromiseAndEvents) {
  const CheckReport report =
      CheckEvents({CreateCommitted(1, {0, 1}, {CreatePut("a")}), CreateListing({2, 3}, {})});
  ASSERT_EQ(report.violation_count, 1);
  EXPECT_THAT(
      FormatViolation(report.violations[0]),
      testing::AllOf(testing::StartsWith("promise 1, lost_part: listing of \"t\" at [2, 3]"),
                     testing::HasSubstr(CreateId(1).ToString())));
}

TEST(CheckerTest, TouchingIntervalsAreConcurrent) {
  EXPECT_EQ(FindViolationsAfterPut({CreateAbsent({1, 2}, "a")}), Names{});
  EXPECT_EQ(FindViolationsAfterPut({CreateAbsent({2, 2}, "a")}), Names{"lost_part"});
}

TEST(CheckerTest, FindsPartThatIsLostAfterEarlierListings) {
  EXPECT_EQ(FindViolationsAfterPut({CreateListing({2, 3}, {CreatePart("a", 1)}),
                                    CreateListing({4, 5}, {CreatePart("a", 1)}),
                                    CreateListing({6, 7}, {})}),
            Names{"lost_part"});
}

TEST(CheckerTest, ListingPlusChangesEqualsLaterListing) {
  Listing first = CreateListing({2, 3}, {CreatePart("a", 1)});
  first.revision = "first";
  Listing last = CreateListing({6, 7}, {CreatePart("b", 2)});
  last.revision = "last";
  const Event rename = CreateCommitted(2, {4, 5}, {kRenameAToB});
  const auto find_violations = [&](std::vector<ChangeEntry> entries) {
    return FindViolationsAfterPut(
        {first, rename, last, Changes{{8, 9}, "t", "first", "last", std::move(entries)}});
  };
  const std::vector<RemovedPart> removed = {{"a", first.parts[0].version}};
  const ChangeEntry entry{CreateId(2), last.parts, removed};
  EXPECT_EQ(find_violations({entry}), Names{});
  EXPECT_EQ(find_violations({}), Names{"wrong_changes"});
  EXPECT_EQ(find_violations({entry, entry}), Names{"wrong_changes"});
  EXPECT_EQ(find_violations({{CreateId(2), {}, removed}, {CreateId(2), last.parts, {}}}),
            Names{"wrong_changes"});
}

TEST(CheckerTest, FindsChangeThatPrecedesItsOperation) {
  const Changes changes{{0, 1}, "t", "first", "last", {{CreateId(1), {CreatePart("a", 1)}}}};
  EXPECT_EQ(FindViolations({changes, CreateCommitted(1, {2, 3}, {CreatePut("a")})}),
            Names{"unknown_author"});
}

TEST(CheckerTest, PageCoversOnlyItsRange) {
  const Event put = CreateCommitted(2, {0, 1}, {CreatePut("b")});
  Listing page = CreateListing({2, 3}, {CreatePart("a", 1)});
  EXPECT_EQ(FindViolationsAfterPut({put, page}), Names{"lost_part"});
  page.is_truncated = true;
  EXPECT_EQ(FindViolationsAfterPut({put, page}), Names{});
  page = CreateListing({2, 3}, {CreatePart("b", 2)});
  page.start_after = "a";
  EXPECT_EQ(FindViolationsAfterPut({put, page}), Names{});
  page.start_after = "b";
  EXPECT_EQ(FindViolationsAfterPut({put, page}), Names{"malformed_listing"});
}

TEST(CheckerTest, FindsStaleRead) {
  EXPECT_EQ(FindViolationsAfterPut({CreateCommitted(2, {2, 3}, {CreateOverwrite("a")}),
                                    CreateFound({4, 5}, CreatePart("a", 1))}),
            Names{"stale_read"});
  EXPECT_EQ(FindViolationsAfterPut({CreateCommitted(2, {2, 3}, {CreateMutation(kDrop)}),
                                    CreateFound({4, 5}, CreatePart("a", 1))}),
            Names{"stale_read"});
}

TEST(CheckerTest, FindsReadThatRevertsDuringOneWrite) {
  EXPECT_EQ(FindViolationsAfterPut({CreateUnresolved(2, {2, 3}, {CreateOverwrite("a")}),
                                    CreateFound({4, 5}, CreatePart("a", 2)),
                                    CreateFound({6, 7}, CreatePart("a", 1))}),
            Names{"stale_read"});
}

TEST(CheckerTest, UnresolvedOperationTakesEffectLateOrNever) {
  const Event remove = CreateUnresolved(2, {2, 3}, {kRemoveA});
  const Event found = CreateFound({100, 101}, CreatePart("a", 1));
  EXPECT_EQ(FindViolationsAfterPut({remove, found}), Names{});
  EXPECT_EQ(FindViolationsAfterPut({remove, found, CreateAbsent({200, 201}, "a")}), Names{});
  EXPECT_EQ(CheckEvents({remove}).unresolved_count, 1);
}

TEST(CheckerTest, FindsUnresolvedRemoveThatTakesEffectTwice) {
  EXPECT_EQ(FindViolationsAfterPut({CreateUnresolved(2, {2, 3}, {kRemoveA}),
                                    CreateCommitted(3, {4, 5}, {CreatePut("a")}),
                                    CreateAbsent({6, 7}, "a")}),
            Names{"lost_part"});
}

TEST(CheckerTest, ExactlyOneRacerOfIdenticalBytesCommits) {
  const Event winner = CreateCommitted(1, {0, 9}, {CreatePut("a")});
  const Event loser = CreateRefused(2, {0, 5}, {CreatePut("a")}, "already_exists");
  EXPECT_EQ(FindViolations({winner, loser}), Names{});
  EXPECT_EQ(FindViolations({winner, CreateCommitted(2, {0, 5}, {CreatePut("a")})}),
            Names{"illegal_commit"});
  EXPECT_EQ(FindViolations({CreateRefused(1, {0, 9}, {CreatePut("a")}, "already_exists"), loser}),
            Names{"unjustified_refusal"});
}

TEST(CheckerTest, FindsRefusalAgainstOwnWrite) {
  EXPECT_EQ(FindViolations({CreateUnresolved(1, {0, 1}, {CreatePut("a")}),
                            CreateRefused(1, {2, 3}, {CreatePut("a")}, "already_exists"),
                            CreateFound({4, 5}, CreatePart("a", 1))}),
            (Names{"unjustified_refusal", "visible_refusal"}));
}

TEST(CheckerTest, RefusedTransactionNeedsOneFailingMutation) {
  const Event refusal =
      CreateRefused(3, {4, 5}, {kRemoveA, CreateMutation(kRemove, "b")}, "not_found");
  EXPECT_EQ(FindViolationsAfterPut({refusal}), Names{});
  EXPECT_EQ(FindViolationsAfterPut({refusal, CreateCommitted(2, {2, 3}, {CreatePut("b")})}),
            Names{"unjustified_refusal"});
}

TEST(CheckerTest, DerivedCloneIsNotFoundOnlyIfItsSourceOrAPathMayBeMissing) {
  Mutation clone = CreateMutation(kClone, "a", "b");
  clone.is_derived = true;
  const auto create_refusal = [&] { return CreateRefused(2, {2, 3}, {clone}, "not_found"); };
  EXPECT_EQ(FindViolations({create_refusal()}), Names{});
  EXPECT_EQ(FindViolationsAfterPut({create_refusal()}), Names{"unjustified_refusal"});
  clone.may_drop_missing_path = true;
  EXPECT_EQ(FindViolationsAfterPut({create_refusal()}), Names{});
}

TEST(CheckerTest, VersionConditionsAreChecked) {
  const auto create_events = [](std::string version, bool is_committed) -> std::vector<Event> {
    const Mutation remove = AddIfVersion(kRemoveA, std::move(version));
    return {is_committed ? CreateCommitted(2, {2, 3}, {remove})
                         : CreateRefused(2, {2, 3}, {remove}, "version_mismatch")};
  };
  EXPECT_EQ(FindViolationsAfterPut(create_events("v1", true)), Names{});
  EXPECT_EQ(FindViolationsAfterPut(create_events("v7", false)), Names{});
  EXPECT_EQ(FindViolationsAfterPut(create_events("v7", true)), Names{"illegal_commit"});
  EXPECT_EQ(FindViolationsAfterPut(create_events("v1", false)), Names{"unjustified_refusal"});
}

TEST(CheckerTest, AbortedRefusalNeedsAnAbort) {
  OperationTry refusal = CreateRefused(1, {2, 3}, {}, "aborted");
  const Event submit = CreateUnresolved(1, {0, 1}, {CreatePut("a")});
  refusal.kind = TryKind::kWait;
  EXPECT_EQ(FindViolations({submit, refusal}), Names{"unjustified_refusal"});
  refusal.kind = TryKind::kAbort;
  EXPECT_EQ(FindViolations({submit, refusal}), Names{});
}

TEST(CheckerTest, FindsTwoOutcomesOfOneOperation) {
  const CheckReport report =
      CheckEvents({CreateCommitted(1, {0, 1}, {CreatePut("a")}),
                   CreateRefused(1, {2, 3}, {CreatePut("a")}, "already_exists")});
  ASSERT_EQ(report.violation_count, 1);
  EXPECT_EQ(report.violations[0].kind, ViolationKind::kConflictingOutcome);
}

TEST(CheckerTest, FindsOperationThatExecutedTwice) {
  OperationTry retry = CreateCommitted(1, {2, 3}, {CreatePut("a")});
  EXPECT_EQ(FindViolationsAfterPut({retry}), Names{});
  retry.versions = {"v9"};
  EXPECT_EQ(FindViolationsAfterPut({retry}), Names{"executed_twice"});
  ObservedPart part = CreatePart("a", 1);
  part.version = "v9";
  EXPECT_EQ(FindViolationsAfterPut({CreateFound({2, 3}, part)}), Names{"executed_twice"});
}

TEST(CheckerTest, OwnerIsOneServerThatReceivedTheOperation) {
  ObservedPart part = CreatePart("a", 1);
  part.owner = "s1";
  const Event found = CreateFound({2, 3}, part);
  EXPECT_EQ(FindViolationsAfterPut({found}), Names{"wrong_owner"});
  OperationTry retry = CreateUnresolved(1, {0, 1}, {CreatePut("a")});
  retry.server_id = "s1";
  EXPECT_EQ(FindViolationsAfterPut({retry, found}), Names{});
  EXPECT_EQ(FindViolationsAfterPut({retry, found, CreateFound({4, 5}, CreatePart("a", 1))}),
            Names{"wrong_owner"});
}

TEST(CheckerTest, FindsUnknownAuthor) {
  const Event found = CreateFound({2, 3}, CreatePart("b", 2));
  EXPECT_EQ(FindViolations({found}), Names{"unknown_author"});
  EXPECT_EQ(FindViolations({found, CreateCommitted(2, {4, 5}, {CreatePut("b")})}),
            Names{"unknown_author"});
}

TEST(CheckerTest, FindsReusedVersion) {
  OperationTry put = CreateCommitted(2, {2, 3}, {CreatePut("b")});
  put.versions = {"v1"};
  EXPECT_EQ(FindViolationsAfterPut({put}), Names{"reused_version"});
  put.mutations[0].namespace_name = "other";
  EXPECT_EQ(FindViolationsAfterPut({put}), Names{});
}

TEST(CheckerTest, ListingSeesExactlyOneNameOfAConcurrentRename) {
  const auto find_violations = [](const Event& rename, std::vector<ObservedPart> parts) {
    return FindViolationsAfterPut({rename, CreateListing({3, 8}, std::move(parts))});
  };
  for (const Event& rename : {Event(CreateCommitted(2, {2, 9}, {kRenameAToB})),
                              Event(CreateUnresolved(2, {2, 9}, {kRenameAToB}))}) {
    EXPECT_EQ(find_violations(rename, {CreatePart("a", 1)}), Names{});
    EXPECT_EQ(find_violations(rename, {CreatePart("b", 2)}), Names{});
    EXPECT_EQ(find_violations(rename, {}), Names{"not_atomic"});
    EXPECT_EQ(find_violations(rename, {CreatePart("a", 1), CreatePart("b", 2)}),
              Names{"not_atomic"});
  }
}

TEST(CheckerTest, FindsHalfAppliedTransactionThroughResolves) {
  const Event merge = CreateCommitted(2, {2, 99}, {CreatePut("b"), kRemoveA});
  EXPECT_EQ(FindViolationsAfterPut({merge, CreateAbsent({3, 4}, "a"), CreateAbsent({5, 6}, "b")}),
            Names{"not_atomic"});
  EXPECT_EQ(FindViolationsAfterPut({merge, CreateAbsent({5, 6}, "a"), CreateAbsent({3, 4}, "b")}),
            Names{});
}

TEST(CheckerTest, FindsListingThatMixesTwoInstants) {
  EXPECT_EQ(FindViolations({CreateCommitted(1, {1, 2}, {CreatePut("a")}),
                            CreateCommitted(2, {3, 4}, {CreatePut("b")}),
                            CreateListing({0, 9}, {CreatePart("b", 2)})}),
            Names{"not_atomic"});
}

TEST(CheckerTest, FindsRenameThatCompletesTwice) {
  EXPECT_EQ(
      FindViolationsAfterPut({CreateCommitted(2, {2, 9}, {kRenameAToB}),
                              CreateCommitted(3, {2, 9}, {CreateMutation(kRename, "a", "c")})}),
      Names{"illegal_commit"});
}

TEST(CheckerTest, MutationsOfATransactionApplyInOrder) {
  EXPECT_EQ(FindViolationsAfterPut({CreateCommitted(2, {2, 3}, {kRemoveA, CreatePut("a")}),
                                    CreateFound({4, 5}, CreatePart("a", 2))}),
            Names{});
  EXPECT_EQ(FindViolations({CreateCommitted(2, {2, 3}, {CreatePut("a"), CreatePut("a")})}),
            Names{"illegal_commit"});
}

TEST(CheckerTest, CloneReadsItsSourceAtAnInstantOfItsOwn) {
  const Mutation clone = CreateMutation(kClone, "a", "b");
  const Event remove = CreateCommitted(2, {3, 4}, {kRemoveA});
  EXPECT_EQ(FindViolationsAfterPut(
                {remove, CreateAbsent({5, 6}, "b"), CreateCommitted(3, {2, 9}, {clone})}),
            Names{});
  EXPECT_EQ(FindViolationsAfterPut({remove, CreateCommitted(3, {5, 9}, {clone})}),
            Names{"illegal_commit"});
}

TEST(CheckerTest, FindsWrongBytesThroughRenames) {
  const Event rename = CreateCommitted(2, {2, 3}, {kRenameAToB});
  EXPECT_EQ(FindViolationsAfterPut({rename, Read{{4, 5}, "t", "b", "v2", ContentDigest{1}}}),
            Names{});
  EXPECT_EQ(FindViolationsAfterPut({rename, Read{{4, 5}, "t", "b", "v2", ContentDigest{2}}}),
            Names{"wrong_bytes"});
  EXPECT_EQ(FindViolationsAfterPut({CreateFound({1, 2}, CreatePart("a", 1, 1)), rename,
                                    CreateFound({4, 5}, CreatePart("b", 2, 7))}),
            Names{"wrong_bytes"});
}

TEST(CheckerTest, FindsCloneOfAReplacedVersion) {
  EXPECT_EQ(FindViolationsAfterPut({CreateCommitted(2, {2, 3}, {CreateOverwrite("a", 2)}),
                                    CreateCommitted(3, {4, 5}, {CreateMutation(kClone, "a", "b")}),
                                    Read{{6, 7}, "t", "b", "v3", ContentDigest{1}}}),
            Names{"illegal_commit"});
}

TEST(CheckerTest, DataMayBeGoneOnlyIfItsVersionMayHaveBeenReplaced) {
  const Event failed_read = Read{{4, 5}, "t", "a", "v1", std::nullopt};
  EXPECT_EQ(FindViolationsAfterPut({failed_read}), Names{"unreadable_data"});
  EXPECT_EQ(FindViolationsAfterPut({failed_read, CreateCommitted(2, {6, 7}, {kRemoveA})}),
            Names{"unreadable_data"});
  EXPECT_EQ(FindViolationsAfterPut({failed_read, CreateUnresolved(2, {5, 7}, {kRemoveA})}),
            Names{});
}

TEST(CheckerTest, SnapshotCopiesOneInstant) {
  const auto find_violations = [](const std::vector<std::string>& copied_names) {
    std::vector<ObservedPart> parts;
    for (const std::string& name : copied_names) {
      parts.push_back(CreatePart(name, 3));
      parts.back().version += name;
    }
    return FindViolationsAfterPut({CreateCommitted(2, {2, 9}, {kRenameAToB}),
                                   CreateCommitted(3, {2, 9}, {kSnapshotToCopy}),
                                   CreateListing({10, 11}, parts, "copy")});
  };
  EXPECT_EQ(find_violations({"a"}), Names{});
  EXPECT_EQ(find_violations({"b"}), Names{});
  EXPECT_EQ(find_violations({"a", "b"}), Names{"not_atomic"});
  EXPECT_EQ(find_violations({}), Names{"not_atomic"});
  EXPECT_EQ(find_violations({"a", "never_published"}), Names{"illegal_commit"});
}

TEST(CheckerTest, CountsANameWithTooManyConcurrentWritesAsInconclusive) {
  std::vector<Event> events;
  for (uint64_t number = 0; number < 100; ++number) {
    events.emplace_back(CreateCommitted(number, {0, 1}, {CreateOverwrite("a")}));
  }
  const CheckReport report = CheckEvents(events);
  EXPECT_EQ(report.violation_count, 0);
  EXPECT_EQ(report.inconclusive_name_count, 1);
}

}  // namespace
}  // namespace deed::history
