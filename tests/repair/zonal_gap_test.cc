// Segments of a zonal log that all three buckets have lost (S30, S52).
#include "log/log_tail.h"
#include "sim/cluster/two_copy_segments.h"
#include "tests/repair/repair_fixture.h"
#include "zonal/zonal_bucket.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class ZonalGapTest : public ::testing::Test, public RepairCluster {
 protected:
  explicit ZonalGapTest(bool has_two_copy_segments = false)
      : writer_(StartWriter()), has_two_copy_segments_(has_two_copy_segments) {}

  sim::SimNode& StartWriter() {
    cluster.EnableZonalLogs();
    GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;
    return cluster.StartNode("writer");
  }

  ModelServer& GetBucket(size_t index) { return cluster.zonal_buckets().server(index); }

  // Each part gets the slot whose number is its name.
  void PublishParts(int part_count) {
    for (int count = 0; count < part_count; ++count) {
      ASSERT_THAT(Publish(writer_, "table", std::to_string(next_slot_++)), IsCommitted());
    }
  }

  void CrashAndLoseSlots(uint64_t first_slot, uint64_t end_slot) {
    cluster.CrashNode(writer_);
    RunFor(1s);
    if (has_two_copy_segments_) {
      ConvertToTwoCopySegments(cluster, log_);
    }
    for (uint64_t slot = first_slot; slot < end_slot; ++slot) {
      const std::string key = ObjectId::ForSegment(log_, slot).ToKey();
      bool has_copy = GetObjects().Delete(key).ok();
      for (size_t index = 0; index < kZonalBucketCount; ++index) {
        has_copy = GetBucket(index).objects().Delete(GetZonalKey(key)).ok() || has_copy;
      }
      ASSERT_TRUE(has_copy) << key;
    }
  }

  std::string GetZonalKey(const std::string& key) {
    const std::string stored_key = GetBucket(0).objects().ListKeys().front();
    return stored_key.substr(0, stored_key.find('/') + 1) + key;
  }

  void RejectMirrorWrites(size_t bucket_index) {
    GetBucket(bucket_index)
        .SetFaults({{.key_prefix = GetZonalKey(GetHeadKey(log_)),
                     .methods = {StoreMethod::kPut},
                     .error_before_apply = 1}});
  }

  static StatusCode ResolvePart(sim::SimNode& node, std::string name) {
    return node.Run(node.core().Resolve({"table", std::move(name)})).code();
  }

  sim::SimNode& writer_;
  const bool has_two_copy_segments_;
  const LogId log_ = GetLog(writer_);
  int next_slot_ = 0;
};

// The parameter is true for the segments of earlier releases, whose quorum is two buckets.
class AnyQuorumGapTest : public ZonalGapTest, public ::testing::WithParamInterface<bool> {
 protected:
  AnyQuorumGapTest() : ZonalGapTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Zonal, AnyQuorumGapTest, ::testing::Bool());

TEST_P(AnyQuorumGapTest, LongGapIsCorruptUntilADiscard) {
  PublishParts(60);
  CrashAndLoseSlots(5, 59);
  sim::SimNode& successor = cluster.StartNode("successor");
  EXPECT_EQ(ResolvePart(successor, "59"), StatusCode::kCorrupt);
  EXPECT_EQ(Publish(successor, "table", "59", "second owner").kind, OutcomeKind::kUnresolved);
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("table/"));
  EXPECT_THAT(ListStoredNames("table"), ElementsAre("0", "1", "2", "3", "4", "59"));
  EXPECT_THAT(Repair({.verify_data = true}).remaining_problems, IsEmpty());
}

TEST_P(AnyQuorumGapTest, LongLostEndIsCorruptUntilADiscard) {
  PublishParts(22);
  CrashAndLoseSlots(5, 22);
  EXPECT_EQ(ResolvePart(cluster.StartNode("successor"), "21"), StatusCode::kCorrupt);
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("table/"));
  EXPECT_THAT(ListStoredNames("table"), SizeIs(5));
  EXPECT_THAT(Repair({.verify_data = true}).remaining_problems, IsEmpty());
}

TEST_P(AnyQuorumGapTest, OneCurrentMirrorOfTwoReachableOnesShowsTheGap) {
  PublishParts(1);
  RejectMirrorWrites(2);
  PublishParts(39);
  CrashAndLoseSlots(5, 39);
  GetBucket(0).SetFaults({{.error_before_apply = 1}});
  EXPECT_EQ(ResolvePart(cluster.StartNode("reader", NodeMode::kReadOnly), "39"),
            StatusCode::kCorrupt);
}

TEST_F(ZonalGapTest, RepairListsALostEndThatOnlyTheSlowestMirrorShows) {
  PublishParts(1);
  RejectMirrorWrites(0);
  RejectMirrorWrites(1);
  PublishParts(11);
  CrashAndLoseSlots(5, 12);
  cluster.zonal_buckets().SetFaults({});
  GetBucket(2).SetFaults({{.latency_multiplier = 10}});
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("table/"));
  EXPECT_THAT(ListStoredNames("table"), SizeIs(5));
  EXPECT_THAT(Repair({.verify_data = true}).remaining_problems, IsEmpty());
}

TEST_F(ZonalGapTest, GapIsReportedAlthoughTheMirrorsRejectedWrites) {
  PublishParts(1);
  for (size_t index = 0; index < kZonalBucketCount; ++index) {
    RejectMirrorWrites(index);
  }
  PublishParts(39);
  CrashAndLoseSlots(5, 39);
  EXPECT_EQ(ResolvePart(cluster.StartNode("reader", NodeMode::kReadOnly), "39"),
            StatusCode::kCorrupt);
}

TEST_P(AnyQuorumGapTest, FollowerDoesNotSealOverAGapAfterTheMirroredPosition) {
  PublishParts(1);
  sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
  LogTail tail(reader.pool(), log_);
  ASSERT_TRUE(reader.Run(tail.Refresh(kNoDeadline)).ok());
  PublishParts(5);
  CrashAndLoseSlots(1, 5);
  EXPECT_EQ(reader.Run(tail.Seal(kNoDeadline)).code(), StatusCode::kCorrupt);
}

TEST_P(AnyQuorumGapTest, FollowerOfAnOpenLogReportsAGapAfterTheMirroredPosition) {
  PublishParts(1);
  sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
  LogTail tail(reader.pool(), log_);
  ASSERT_TRUE(reader.Run(tail.Refresh(kNoDeadline)).ok());
  PublishParts(5);
  CrashAndLoseSlots(1, 5);
  EXPECT_EQ(reader.Run(tail.Refresh(kNoDeadline)).code(), StatusCode::kCorrupt);
}

TEST_P(AnyQuorumGapTest, RepairReportsTheLossAfterATakeoverAcrossAGap) {
  const std::string mirror_key = GetZonalKey(GetHeadKey(log_));
  PublishParts(5);
  const StoredObject early_mirror = *GetBucket(0).objects().Get(mirror_key);
  PublishParts(55);
  CrashAndLoseSlots(5, 59);
  const StoredObject last_mirror = *GetBucket(0).objects().Get(mirror_key);
  const auto replace_mirrors = [&](const StoredObject& mirror) {
    for (size_t index = 0; index < kZonalBucketCount; ++index) {
      ASSERT_TRUE(GetBucket(index).objects().Put(mirror_key, mirror).ok());
    }
  };

  // Like a node of 0.3.0, the successor sees neither the mirrored position nor a standard copy.
  std::ignore = GetObjects().Delete(ObjectId::ForSegment(log_, 59).ToKey());
  replace_mirrors(early_mirror);
  GetConfig().tuning.leader.adoption_checkpoint_delay = 1s;
  ASSERT_THAT(Publish(cluster.StartNode("successor"), "table", "later"), IsCommitted());
  RunFor(1min);
  replace_mirrors(last_mirror);

  EXPECT_THAT(Repair().losses, SizeIs(1));
  EXPECT_THAT(Repair(kDiscard).losses, SizeIs(1));
  EXPECT_THAT(ListStoredNames("table"), ElementsAre("0", "1", "2", "3", "4", "later"));
  EXPECT_THAT(Repair({.verify_data = true}).remaining_problems, IsEmpty());
}

}  // namespace
}  // namespace deed
