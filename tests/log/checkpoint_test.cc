#include "log/checkpoint.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

constexpr LogId kLog{7};

// Returns a segment that changes term 1 of `namespace_name`, and adds `hold_count` holds on a pack.
SegmentPointer MakeSegment(uint64_t sequence, const std::string& namespace_name,
                           int64_t hold_count = 0) {
  auto segment = std::make_shared<pb::Segment>();
  segment->mutable_slot()->set_log_id(kLog.value);
  segment->mutable_slot()->set_sequence(sequence);
  pb::Change& change = *segment->add_changes();
  change.set_namespace_name(namespace_name);
  change.set_term(1);
  pb::ReferenceDelta& hold = *segment->add_hold_deltas();
  hold.set_object_id(ObjectId::ForPack(0, {}).encoded());
  hold.set_count(hold_count);
  return segment;
}

pb::Checkpoint BuildNext(const pb::Checkpoint& previous, std::vector<SegmentPointer> segments,
                         const std::vector<std::string>& snapshot_names,
                         std::set<TermKey> dropped_terms = {}) {
  CheckpointInput input{kLog, previous, {}, {}, std::move(dropped_terms)};
  for (const SegmentPointer& segment : segments) {
    input.segments.push_back(segment->SerializeAsString());
  }
  for (const std::string& name : snapshot_names) {
    input.snapshots[{name, 1}] = [] { return std::vector<Cord>{Cord("state")}; };
  }
  return BuildCheckpoint(std::move(input)).metadata;
}

int64_t GetCountChange(const pb::Checkpoint& checkpoint, uint64_t referenced_number) {
  for (const pb::ReferenceDelta& delta : checkpoint.reference_deltas()) {
    if (delta.object_id() == ObjectId::ForCheckpoint(kLog, referenced_number).encoded()) {
      return delta.count();
    }
  }
  return 0;
}

TEST(CheckpointTest, ChangedTermGainsADeltaAndIdleTermKeepsItsSections) {
  const pb::Checkpoint first = BuildNext({}, {MakeSegment(0, "busy")}, {"busy", "idle"});
  const pb::Checkpoint second =
      BuildNext(first, {MakeSegment(1, "busy"), MakeSegment(2, "busy")}, {});
  EXPECT_EQ(second.position(), 3);
  const pb::Checkpoint::TermState& busy = *FindTerm(second, {"busy", 1});
  EXPECT_EQ(busy.snapshot(0).checkpoint_number(), 1);
  ASSERT_EQ(busy.deltas_size(), 1);
  EXPECT_EQ(busy.deltas(0).checkpoint_number(), 2);
  EXPECT_EQ(FindTerm(second, {"idle", 1})->SerializeAsString(),
            FindTerm(first, {"idle", 1})->SerializeAsString());
  EXPECT_EQ(FindTerm(second, {"idle", 2}), nullptr);
}

TEST(CheckpointTest, EarlierCheckpointIsReferencedUntilNoTermNamesIt) {
  const pb::Checkpoint first = BuildNext({}, {}, {"busy", "idle"});
  const pb::Checkpoint second = BuildNext(first, {}, {"busy"});
  const pb::Checkpoint third = BuildNext(second, {}, {}, {{"idle", 1}});
  EXPECT_EQ(GetCountChange(first, 1), 1);
  EXPECT_EQ(GetCountChange(second, 1), 0);
  EXPECT_EQ(GetCountChange(third, 1), -1);
  EXPECT_EQ(GetCountChange(third, 2), 0);
  EXPECT_EQ(third.retained_size(), 2);
}

TEST(CheckpointTest, HoldStaysOpenUntilItIsReleased) {
  const pb::Checkpoint first = BuildNext({}, {MakeSegment(0, "table", 1)}, {"table"});
  const pb::Checkpoint second = BuildNext(first, {MakeSegment(1, "table")}, {});
  EXPECT_EQ(second.open_holds_size(), 1);
  EXPECT_EQ(BuildNext(second, {MakeSegment(2, "table", -1)}, {}).open_holds_size(), 0);
}

}  // namespace
}  // namespace deed
