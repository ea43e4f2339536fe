#include <gtest/gtest.h>

#include "log/checkpoint_builder.h"

namespace deed {
namespace {

constexpr LogId kCheckpointedLog{7};

// Returns a segment that changes term 1 of `namespace_name`, and adds `hold_count` holds on a pack.
SegmentPointer MakeSegment(uint64_t sequence, const std::string& namespace_name,
                           int64_t hold_count = 0) {
  auto segment = std::make_shared<pb::Segment>();
  segment->mutable_slot()->set_log_id(kCheckpointedLog.value);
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
  CheckpointInput input{kCheckpointedLog, previous, {}, {}, std::move(dropped_terms)};
  for (const SegmentPointer& segment : segments) {
    input.segments.emplace_back(segment->SerializeAsString());
  }
  for (const std::string& name : snapshot_names) {
    input.snapshots[{name, 1}] = {.last_index = 1};
  }
  return CheckpointBuilder(std::move(input), {}).BuildNext().metadata;
}

int64_t GetCountChange(const pb::Checkpoint& checkpoint, uint64_t referenced_number) {
  for (const pb::ReferenceDelta& delta : checkpoint.reference_deltas()) {
    if (delta.object_id() ==
        ObjectId::ForCheckpoint(kCheckpointedLog, referenced_number).encoded()) {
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

TEST(CheckpointTest, DeltaOmitsAPartThatItsSegmentsAddAndRemove) {
  pb::Segment segment = *MakeSegment(1, "table");
  pb::Change first = segment.changes(0);
  pb::Change second = first;
  first.add_added()->set_name("transient");
  second.add_removed()->set_name("transient");
  second.add_removed()->set_name("old");
  second.add_added()->set_name("merged");
  *segment.add_changes() = first;
  *segment.add_changes() = second;
  const BuiltCheckpoint built = CheckpointBuilder({kCheckpointedLog,
                                                   BuildNext({}, {}, {"table"}),
                                                   {Cord(segment.SerializeAsString())},
                                                   {},
                                                   {}},
                                                  {})
                                    .BuildNext();
  pb::SnapshotPiece delta;
  const pb::Checkpoint::Section& section = built.metadata.terms(0).deltas(0);
  ASSERT_TRUE(delta.ParseFromString(*DecodeSection(section, std::string(built.payload))));
  ASSERT_EQ(delta.parts_size(), 1);
  EXPECT_EQ(delta.parts(0).name(), "merged");
  ASSERT_EQ(delta.removed_names_size(), 1);
  EXPECT_EQ(delta.removed_names(0), "old");
  EXPECT_EQ(delta.replaced_versions(0).indexes_size(), 2);
  EXPECT_FALSE(delta.has_horizon());
}

TEST(CheckpointTest, OverflowCheckpointRepeatsItsPredecessorAndStaysReferenced) {
  const pb::Checkpoint first = BuildNext({}, {MakeSegment(0, "a", 1)}, {"a"});
  CheckpointInput input{
      kCheckpointedLog, first, {Cord(MakeSegment(1, "a")->SerializeAsString())}, {}, {}};
  input.snapshots[{"a", 1}] = {.last_index = 1};
  input.snapshots[{"b", 1}] = {.last_index = 1};
  CheckpointBuilder builder(std::move(input), {.checkpoint_object_bytes = 1});
  const pb::Checkpoint overflow = builder.BuildNext().metadata;
  ASSERT_FALSE(builder.is_finished());
  EXPECT_EQ(overflow.position(), first.position());
  ASSERT_EQ(overflow.terms_size(), 1);
  EXPECT_EQ(overflow.terms(0).SerializeAsString(), first.terms(0).SerializeAsString());
  EXPECT_EQ(overflow.open_holds_size(), 1);
  EXPECT_EQ(overflow.reference_deltas_size(), 1);
  EXPECT_EQ(GetCountChange(overflow, 2), 1);

  const pb::Checkpoint last = builder.BuildNext().metadata;
  ASSERT_TRUE(builder.is_finished());
  EXPECT_EQ(last.position(), 2);
  EXPECT_EQ(FindTerm(last, {"a", 1})->snapshot(0).checkpoint_number(), 2);
  EXPECT_EQ(GetCountChange(last, 1), -1);
  EXPECT_EQ(GetCountChange(last, 2), 0);
  EXPECT_EQ(last.open_holds_size(), 1);
}

TEST(CheckpointTest, CompressedSectionDecodesOnlyToItsStatedSize) {
  CheckpointInput input{.log = kCheckpointedLog};
  input.snapshots[{"table", 1}] = {.removed_names = {std::string(1000, 'x')}};
  const BuiltCheckpoint built = CheckpointBuilder(std::move(input), {}).BuildNext();
  pb::Checkpoint::Section section = built.metadata.terms(0).snapshot(0);
  EXPECT_LT(section.size(), 100);
  EXPECT_GT(DecodeSection(section, std::string(built.payload))->size(), 1000);
  EXPECT_EQ(DecodeSection(section, "not zstd").code(), StatusCode::kCorrupt);
  section.set_uncompressed_size(section.uncompressed_size() + 1);
  EXPECT_EQ(DecodeSection(section, std::string(built.payload)).code(), StatusCode::kCorrupt);
}

TEST(CheckpointTest, HoldStaysOpenUntilItIsReleased) {
  const pb::Checkpoint first = BuildNext({}, {MakeSegment(0, "table", 1)}, {"table"});
  const pb::Checkpoint second = BuildNext(first, {MakeSegment(1, "table")}, {});
  EXPECT_EQ(second.open_holds_size(), 1);
  EXPECT_EQ(BuildNext(second, {MakeSegment(2, "table", -1)}, {}).open_holds_size(), 0);
}

}  // namespace
}  // namespace deed
