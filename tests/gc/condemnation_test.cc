// Each condition of a condemnation, alone.
#include "gc/condemnation.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

using enum Verdict::List;

constexpr LogId kOpenLog{1};
constexpr LogId kRetiredLog{2};
constexpr LogId kNewLog{3};
constexpr IndexValue kListed{0, 0, 0};
constexpr IndexValue kRecorded{1, 0, 100};

// Round 10 is complete. The open log is cut at checkpoint 5 and position 100, and the retired log
// has its seal in slot 7.
class CondemnationTest : public testing::Test {
 protected:
  CondemnationTest() {
    parent_->set_round(9);
    parent_->mutable_base();
    pb::LogCut& cut = *parent_->add_cut();
    cut.set_log_id(kOpenLog.value);
    cut.set_checkpoint_number(5);
    cut.set_position(100);
  }

  Verdict::List Judge(const ObjectId& object, const KnownObject& known = {.candidate = kListed}) {
    return JudgeObject(object.encoded(), known, rules_).list;
  }

  const ObjectId old_blob_ = ObjectId::ForBlob({}, 8);
  const std::shared_ptr<pb::IndexRoot> parent_ = std::make_shared<pb::IndexRoot>();
  RoundRules rules_{
      .parent = parent_, .is_complete = true, .retired_logs = {{kRetiredLog, {.seal_slots = {7}}}}};
};

TEST_F(CondemnationTest, RequiresACandidateOfTheParent) {
  EXPECT_EQ(Judge(old_blob_), kMarker);
  EXPECT_EQ(Judge(old_blob_, {.change = kUnrecordedChange, .candidate = kListed}), kMarker);
  EXPECT_EQ(Judge(old_blob_, {.change = kUnrecordedChange, .is_in_slice = true}), kCandidates);
  EXPECT_EQ(Judge(old_blob_, {.is_in_slice = true, .indexed = IndexValue()}), kCandidates);
}

TEST_F(CondemnationTest, ObjectOutsideTheSliceStaysPending) {
  EXPECT_EQ(Judge(old_blob_, {.change = kUnrecordedChange}), kPending);
  EXPECT_EQ(Judge(old_blob_, {.change = IndexValue{1}}), kPending);
  EXPECT_EQ(Judge(old_blob_, {.change = IndexValue(), .candidate = kListed}), kPending);
}

TEST_F(CondemnationTest, RequiresACompleteRoundAndNoRebuild) {
  rules_.is_complete = false;
  EXPECT_EQ(Judge(old_blob_), kCandidates);
  rules_.is_complete = true;
  parent_->set_is_rebuilt(true);
  EXPECT_EQ(Judge(old_blob_), kCandidates);
}

TEST_F(CondemnationTest, BriefReferenceDefersIt) {
  EXPECT_EQ(Judge(old_blob_, {IndexValue(), kListed, true}), kCandidates);
}

TEST_F(CondemnationTest, CountInTheParentOverridesTheCandidateList) {
  EXPECT_EQ(Judge(old_blob_, {std::nullopt, kListed, true, IndexValue{1}}), kBase);
}

TEST_F(CondemnationTest, YoungGenerationWaits) {
  EXPECT_EQ(Judge(ObjectId::ForBlob({}, 9), {.candidate = kRecorded}), kCandidates);
  EXPECT_EQ(Judge(ObjectId::ForPack(9, {}), {.candidate = kRecorded}), kCandidates);
  EXPECT_EQ(Judge(ObjectId::ForPack(8, {}), {.candidate = kRecorded}), kMarker);
}

TEST_F(CondemnationTest, ObjectsOfALogMustBeBelowTheCut) {
  EXPECT_EQ(Judge(ObjectId::ForSegment(kOpenLog, 99)), kMarker);
  EXPECT_EQ(Judge(ObjectId::ForSegment(kOpenLog, 100)), kNone);
  EXPECT_EQ(Judge(ObjectId::ForCheckpoint(kOpenLog, 4)), kMarker);
  EXPECT_EQ(Judge(ObjectId::ForCheckpoint(kOpenLog, 5)), kNone);
  EXPECT_EQ(Judge(ObjectId::ForSegment(kNewLog, 0)), kNone);
  EXPECT_EQ(Judge(ObjectId::ForCheckpoint(kNewLog, 1)), kNone);
}

TEST_F(CondemnationTest, PinKeepsOnlyTheLogsFromItsCutOn) {
  const auto pinned = std::make_shared<pb::IndexRoot>(*parent_);
  pinned->mutable_cut(0)->set_position(50);
  rules_.pinned = pinned;
  EXPECT_EQ(Judge(old_blob_), kMarker);
  EXPECT_EQ(Judge(ObjectId::ForSegment(kOpenLog, 49)), kMarker);
  EXPECT_EQ(Judge(ObjectId::ForSegment(kOpenLog, 50), {.candidate = kRecorded}), kCandidates);
}

TEST_F(CondemnationTest, RetiredLogKeepsOnlyItsSeal) {
  EXPECT_EQ(Judge(ObjectId::ForSegment(kRetiredLog, 6)), kMarker);
  EXPECT_EQ(Judge(ObjectId::ForSegment(kRetiredLog, 7)), kNone);
  EXPECT_EQ(Judge(ObjectId::ForSegment(kRetiredLog, 8)), kMarker);
  EXPECT_EQ(Judge(ObjectId::ForCheckpoint(kRetiredLog, 7)), kMarker);
}

TEST_F(CondemnationTest, RemoveMayPrecedeItsAddByOneRound) {
  EXPECT_EQ(Judge(old_blob_, {IndexValue{-1}, kListed, true}), kPending);
  EXPECT_EQ(Judge(old_blob_, {IndexValue{1}, std::nullopt, true, IndexValue{-1}}), kCandidates);
  EXPECT_EQ(Judge(old_blob_, {.is_in_slice = true, .indexed = IndexValue{-1}}), kInconsistent);
  EXPECT_EQ(Judge(old_blob_, {.is_in_slice = true, .indexed = IndexValue{0, 100}}), kInconsistent);
}

}  // namespace
}  // namespace deed
