#include "gc/erasure_summary.h"

#include <gtest/gtest.h>

#include "gc/cut_waiter.h"
#include "leader/erasure_progress.h"

namespace deed {
namespace {

class ErasureSummaryTest : public ::testing::Test {
 protected:
  ErasureSummaryTest() {
    state_.set_erasure_request_number(1);
    state_.set_erase_until_clock_ms(1);
  }

  // Returns true if the request is executed after a cut with one log that has this report.
  bool AddCut(const std::vector<uint32_t>& shards, const std::vector<uint32_t>& objects = {},
              uint64_t request_number = 1) {
    LogStatus log;
    pb::ErasureReport& report = *log.head.mutable_erasure();
    report.set_partial_request_number(request_number);
    report.mutable_pending()->mutable_shards()->Add(shards.begin(), shards.end());
    report.mutable_pending()->mutable_objects()->Add(objects.begin(), objects.end());
    summary_ = SummarizeErasure(state_, summary_, {log}, root_);
    return summary_.erased_request_number() == 1;
  }

  pb::CollectorState state_;
  pb::IndexRoot root_;
  pb::ErasureSummary summary_;
};

TEST_F(ErasureSummaryTest, AwaitsTwoConsecutiveCutsWithoutEachInitialShard) {
  EXPECT_FALSE(AddCut({1}));
  EXPECT_FALSE(AddCut({2}));
  EXPECT_FALSE(AddCut({3}));
  EXPECT_FALSE(AddCut({2}));
  EXPECT_FALSE(AddCut({4}));
  EXPECT_TRUE(AddCut({5}));
}

TEST_F(ErasureSummaryTest, RestartsAfterACutWithoutAReport) {
  EXPECT_FALSE(AddCut({1}));
  EXPECT_FALSE(AddCut({1}));
  EXPECT_FALSE(AddCut({}, {}, /*request_number=*/0));
  EXPECT_FALSE(AddCut({2}));
  EXPECT_FALSE(AddCut({2}));
}

TEST_F(ErasureSummaryTest, AwaitsAnObjectThatAPendingShardMayHavePassedOn) {
  EXPECT_FALSE(AddCut({1}));
  EXPECT_FALSE(AddCut({}));
  EXPECT_FALSE(AddCut({}, {2}));
  EXPECT_FALSE(AddCut({}, {3}));
  EXPECT_TRUE(AddCut({}, {4}));
}

TEST_F(ErasureSummaryTest, TheReportOfASealedLogDoesNotCoverItsTail) {
  EXPECT_FALSE(AddCut({1}));
  EXPECT_FALSE(AddCut({}));
  pb::LogCut::Sealed& sealed = *root_.add_cut()->mutable_sealed();
  sealed.add_terms()->set_namespace_name("table");
  sealed.set_seal_position(1);
  EXPECT_FALSE(AddCut({}));
}

TEST(ErasureProgressTest, AnUnobservedCopyOrAReleaseSuspendsPartialReportsForTheNextCut) {
  ErasureProgress progress;
  progress.RecordEmptyLog(/*request_number=*/7);
  const auto get_number = [&](uint64_t epoch) {
    return progress.EndCheckpoint({}, epoch, {}).partial_request_number();
  };
  pb::Part part;
  part.mutable_content()->add_spans()->set_write_time_ms(1);
  progress.RecordChange({.added = {SerializePart(part)}}, /*is_observed=*/false, /*min_epoch=*/1);
  EXPECT_EQ(get_number(2), 0);
  EXPECT_EQ(get_number(3), 7);

  pb::Checkpoint checkpoint;
  checkpoint.add_terms()->set_is_released(true);
  EXPECT_EQ(progress.EndCheckpoint(checkpoint, 3, {}).partial_request_number(), 0);
  EXPECT_EQ(get_number(4), 0);
  EXPECT_EQ(get_number(5), 7);
}

}  // namespace
}  // namespace deed
