// Each condition of a condemnation, alone.
#include "gc/condemnation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace deed {
namespace {

constexpr LogId kOpenLog{1};
constexpr LogId kRetiredLog{2};
constexpr LogId kNewLog{3};

enum class Verdict { kCondemned, kCandidate, kUnlisted, kInconsistent };

// Evaluates round 10, in which the open log is cut at checkpoint 5 and position 100, and the
// retired log has its seal in slot 7.
Verdict Evaluate(const ObjectId& object, ObjectChange change = {.is_candidate = true}) {
  auto parent = std::make_shared<pb::IndexRoot>();
  parent->set_round(9);
  pb::LogCut& cut = *parent->add_cut();
  cut.set_log_id(kOpenLog.value);
  cut.set_checkpoint_number(5);
  cut.set_position(100);
  change.object_id = object.encoded();
  const RoundResult result = EvaluateRound({parent, {change}, {{kRetiredLog, {7}}}});
  if (!result.inconsistency.empty()) {
    return Verdict::kInconsistent;
  }
  if (!result.condemned.empty()) {
    return Verdict::kCondemned;
  }
  return result.candidates.empty() ? Verdict::kUnlisted : Verdict::kCandidate;
}

ObjectId GetOldBlob() { return ObjectId::ForBlob({}, 8); }

TEST(CondemnationTest, RequiresACandidateOfTheParent) {
  EXPECT_EQ(Evaluate(GetOldBlob()), Verdict::kCondemned);
  EXPECT_EQ(Evaluate(GetOldBlob(), {}), Verdict::kCandidate);
  EXPECT_EQ(Evaluate(GetOldBlob(), {.delta = {-1}, .is_candidate = true, .parent_value = {1}}),
            Verdict::kCandidate);
}

TEST(CondemnationTest, BriefReferenceDefersIt) {
  EXPECT_EQ(Evaluate(GetOldBlob(), {.has_add = true, .is_candidate = true}), Verdict::kCandidate);
}

TEST(CondemnationTest, CountInTheParentOverridesTheCandidateList) {
  EXPECT_EQ(Evaluate(GetOldBlob(), {.is_candidate = true, .parent_value = {1}}),
            Verdict::kUnlisted);
}

TEST(CondemnationTest, YoungGenerationWaits) {
  const ObjectChange recorded{.is_recorded = true, .is_candidate = true};
  EXPECT_EQ(Evaluate(ObjectId::ForBlob({}, 9), recorded), Verdict::kCandidate);
  EXPECT_EQ(Evaluate(ObjectId::ForPack(9, {}), recorded), Verdict::kCandidate);
  EXPECT_EQ(Evaluate(ObjectId::ForPack(8, {}), recorded), Verdict::kCondemned);
}

TEST(CondemnationTest, ObjectsOfALogMustBeBelowTheCut) {
  EXPECT_EQ(Evaluate(ObjectId::ForSegment(kOpenLog, 99)), Verdict::kCondemned);
  EXPECT_EQ(Evaluate(ObjectId::ForSegment(kOpenLog, 100)), Verdict::kUnlisted);
  EXPECT_EQ(Evaluate(ObjectId::ForCheckpoint(kOpenLog, 4)), Verdict::kCondemned);
  EXPECT_EQ(Evaluate(ObjectId::ForCheckpoint(kOpenLog, 5)), Verdict::kUnlisted);
  EXPECT_EQ(Evaluate(ObjectId::ForSegment(kNewLog, 0)), Verdict::kUnlisted);
  EXPECT_EQ(Evaluate(ObjectId::ForCheckpoint(kNewLog, 1)), Verdict::kUnlisted);
}

TEST(CondemnationTest, RetiredLogKeepsOnlyItsSeal) {
  EXPECT_EQ(Evaluate(ObjectId::ForSegment(kRetiredLog, 6)), Verdict::kCondemned);
  EXPECT_EQ(Evaluate(ObjectId::ForSegment(kRetiredLog, 7)), Verdict::kUnlisted);
  EXPECT_EQ(Evaluate(ObjectId::ForSegment(kRetiredLog, 8)), Verdict::kCondemned);
  EXPECT_EQ(Evaluate(ObjectId::ForCheckpoint(kRetiredLog, 7)), Verdict::kCondemned);
}

TEST(CondemnationTest, RemoveMayPrecedeItsAddByOneRound) {
  EXPECT_EQ(Evaluate(GetOldBlob(), {.delta = {-1}, .is_candidate = true}), Verdict::kCandidate);
  EXPECT_EQ(Evaluate(GetOldBlob(),
                     {.delta = {1}, .has_add = true, .is_candidate = true, .parent_value = {-1}}),
            Verdict::kCandidate);
  EXPECT_EQ(Evaluate(GetOldBlob(), {.is_candidate = true, .parent_value = {-1}}),
            Verdict::kInconsistent);
  EXPECT_EQ(Evaluate(GetOldBlob(), {.is_candidate = true, .parent_value = {0, 100}}),
            Verdict::kInconsistent);
}

}  // namespace
}  // namespace deed
