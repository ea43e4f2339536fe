#include "gc/erasure_summary.h"

#include <gtest/gtest.h>

#include "catalog/erasure_state.h"
#include "gc/cut_waiter.h"
#include "repack/shard_scan.h"

namespace deed {
namespace {

class ErasureSummaryTest : public ::testing::Test {
 protected:
  ErasureSummaryTest() { state_.set_announced_round(9); }

  // Returns the erased epoch of the pool after a cut with one log whose head reports `epoch`.
  uint64_t AddCut(uint64_t epoch, pb::Head::State head_state = pb::Head::OPEN) {
    LogStatus log;
    log.head.set_state(head_state);
    log.head.mutable_erasure()->set_erased_epoch(epoch);
    summary_ = SummarizeErasure(state_, summary_, {log}, root_);
    return summary_.erased_epoch();
  }

  pb::CollectorState state_;
  pb::IndexRoot root_;
  pb::ErasureSummary summary_;
};

TEST_F(ErasureSummaryTest, AwaitsTwoConsecutiveCuts) {
  EXPECT_EQ(AddCut(5), 0);
  EXPECT_EQ(AddCut(2), 2);
  EXPECT_EQ(AddCut(5), 2);
  EXPECT_EQ(AddCut(5), 5);
  EXPECT_EQ(AddCut(2), 5);
}

TEST_F(ErasureSummaryTest, RestartsAfterACutWithAnUnfoldedLog) {
  EXPECT_EQ(AddCut(5), 0);
  EXPECT_EQ(AddCut(5, pb::Head::FENCED), 0);
  EXPECT_EQ(AddCut(5), 0);
}

TEST_F(ErasureSummaryTest, TheReportOfASealedLogDoesNotCoverItsTail) {
  EXPECT_EQ(AddCut(5), 0);
  pb::LogCut::Sealed& sealed = *root_.add_cut()->mutable_sealed();
  sealed.add_terms()->set_namespace_name("table");
  sealed.set_erased_epoch(1);
  EXPECT_EQ(AddCut(5, pb::Head::FENCED), 1);
}

// Returns the erased epoch of a copy of a part in a segment, whose span has `span_epoch`.
uint64_t GetEpochOfCopy(const ErasureState& state, uint64_t index, uint64_t span_epoch) {
  pb::Part part;
  part.set_commit_time_ms(1);
  part.mutable_version()->set_index(index);
  pb::Span& span = *part.mutable_content()->add_spans();
  span.set_object_id(ObjectId::ForSegment({1}, 0).encoded());
  span.set_write_time_ms(1);
  span.set_erased_epoch(span_epoch);
  std::string buffer;
  return GetIncomingErasedEpoch(
      *SerializePart(GetFieldsForCopy(*AddErasedEpochs(state, SerializePart(part)), buffer)));
}

TEST(ErasureStateTest, VerificationCoversOnlyEarlierParts) {
  const ErasureState state{.erased_epoch = 2, .verified_epoch = 5, .verified_index = 10};
  EXPECT_EQ(GetEpochOfCopy(state, 10, 0), 5);
  EXPECT_EQ(GetEpochOfCopy(state, 11, 0), 2);
  EXPECT_EQ(GetEpochOfCopy(state, 11, 3), 3);
  EXPECT_EQ(GetEpochOfCopy(state, 11, kUnboundedEpoch), 5);
}

TEST(CoverageMapTest, CountsSharedBytesOnce) {
  CoverageMap coverage(0, 100);
  for (const auto& [offset, end_offset] :
       {std::pair<uint64_t, uint64_t>(60, 100), {0, 30}, {0, 30}, {20, 40}}) {
    coverage.AddRange({"pack", 100, offset, end_offset});
  }
  EXPECT_TRUE(coverage.IsSparse("pack", 0.81));
  EXPECT_FALSE(coverage.IsSparse("pack", 0.79));
  coverage.AddRange({"pack", 100, 40, 60});
  EXPECT_FALSE(coverage.HasSparseObject(1));
}

TEST(CoverageMapTest, FindsTheSparseObjectsAmongManyFilledOnesInTwoScans) {
  CoverageMap coverage(0, 600);
  int scan_count = 0;
  do {
    ++scan_count;
    for (uint64_t index = 0; index < 1000; ++index) {
      const uint64_t offset = index * 7 % 1000;
      coverage.AddRange({std::to_string(index), 5, 0, 5});
      coverage.AddRange({"filled", 1000, offset, offset + 1});
      coverage.AddRange({"cloned", 500, offset / 2, offset / 2 + 1});
      // One byte is used twice, and another one not at all.
      coverage.AddRange({"sparse", 1000, offset == 3 ? 4 : offset, offset == 3 ? 5 : offset + 1});
    }
    coverage.AddRange({"0", 5, 1, 2});
  } while (coverage.StartNextScan() && scan_count < 3);
  EXPECT_EQ(scan_count, 2);
  for (const char* object_id : {"0", "1", "filled", "cloned"}) {
    EXPECT_FALSE(coverage.IsSparse(object_id, 1)) << object_id;
  }
  EXPECT_TRUE(coverage.IsSparse("sparse", 1));
  EXPECT_EQ(coverage.end_hash(), CoverageMap::kHashCount);
}

TEST(CoverageMapTest, PassesOfBoundedSizeCoverEachObjectOnce) {
  std::vector<int> pass_counts(200);
  for (uint64_t first_hash = 0; first_hash < CoverageMap::kHashCount;) {
    CoverageMap coverage(first_hash, 20);
    for (size_t index = 0; index < pass_counts.size(); ++index) {
      coverage.AddRange({std::to_string(index), 2, 0, 1});
    }
    int object_count = 0;
    for (size_t index = 0; index < pass_counts.size(); ++index) {
      const int count = coverage.IsSparse(std::to_string(index), 1) ? 1 : 0;
      pass_counts[index] += count;
      object_count += count;
    }
    EXPECT_LE(object_count, 20);
    first_hash = coverage.end_hash();
  }
  EXPECT_EQ(pass_counts, std::vector(200, 1));
}

}  // namespace
}  // namespace deed
