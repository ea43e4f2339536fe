// The collector fails closed (S22).
#include "attempt/deleter.h"
#include "format/keys.h"
#include "gc/blob_finder.h"
#include "gc/index_rebuild.h"
#include "tests/gc/collector_fixture.h"

namespace deed {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

// Starts with one part, whose blob is in the index.
class IndexedPoolTest : public CollectorFixture {
 protected:
  IndexedPoolTest() {
    Publish(node_, "part", MakeBlobFiles("a"));
    RunRounds(node_, 3);
  }

  std::vector<std::string> ListBlobs() { return objects().ListKeys("blobs/"); }

  std::optional<ObjectId> FindBlob(const std::string& tag, Epoch round) {
    BlobFinder finder(operator_.pool);
    const Sha256Digest hash = ComputeSha256(MakeBlobFiles(tag)["large"]);
    return operator_.runtime.Run(finder.FindBlob(hash, round, GetDeadline()));
  }

  std::string GetKeyOfBlobRun() {
    return GetCollectorKey(ReadIndex().root->base().runs(0).object());
  }

  // Installs the committed index again, with `blob_change` added to the value of the blob.
  Status Rebuild(const CommittedIndex& index, IndexValue blob_change = {}) {
    IndexRebuild rebuild(operator_.pool, index.state);
    DEED_ASSIGN_OR_RETURN(std::vector<IndexEntry> entries, ScanIndex(operator_, *index.root));
    if (HasKind(entries.front().object_id, ObjectId::Kind::kBlob)) {
      entries.front().value += blob_change;
    }
    DEED_RETURN_IF_ERROR(operator_.runtime.Run(rebuild.Add(entries, GetDeadline())));
    return operator_.runtime.Run(
        rebuild.Install({index.root->cut().begin(), index.root->cut().end()}, GetDeadline()));
  }

  sim::SimNode& node_ = cluster_.StartNode("node");
};

TEST_F(IndexedPoolTest, FindsBlobsOnlyInTheIndexBeforeTheAnnouncedRound) {
  EXPECT_EQ(FindBlob("a", 2).value().ToKey(), ListBlobs().front());
  EXPECT_EQ(FindBlob("a", 1), std::nullopt);
  EXPECT_EQ(FindBlob("a", 3), std::nullopt);
  EXPECT_EQ(FindBlob("absent", 2), std::nullopt);
  Commit(node_, Remove{"table", "part"});
  RunRounds(node_, 1);
  EXPECT_NE(FindBlob("a", 3), std::nullopt);
  RunRounds(node_, 1);
  EXPECT_EQ(FindBlob("a", 4), std::nullopt);
}

TEST_F(IndexedPoolTest, HeldBlobThatWasNeverWrittenIsNotFound) {
  cluster_.server().SetFaults({{.key_prefix = "blobs/", .error_before_apply = 1}});
  const Upload upload = *node_.Run(node_.StageFiles(MakeBlobFiles("held")));
  const uint64_t object_count = ReadStatus().live_object_count;
  RunRounds(node_, 3);
  ASSERT_GT(ReadStatus().live_object_count, object_count);
  EXPECT_EQ(FindBlob("held", 5), std::nullopt);
}

TEST_F(IndexedPoolTest, PersistentNegativeCountStopsEverythingUntilARebuild) {
  const CommittedIndex correct = ReadIndex();
  Commit(node_, Clone{"table", "part", "clone"});
  Commit(node_, Remove{"table", "part"});
  Commit(node_, Remove{"table", "clone"});
  ASSERT_TRUE(Rebuild(correct, {.count = -1}).ok());
  RunRounds(node_, 1);
  EXPECT_EQ(TryRound(node_).code(), StatusCode::kCorrupt);
  EXPECT_EQ(TryRound(node_).code(), StatusCode::kCorrupt);
  EXPECT_THAT(ReadStatus().blocker, HasSubstr(ListBlobs().at(0) + " has -1 references"));
  ASSERT_TRUE(Rebuild(ReadIndex(), {.count = 1}).ok());
  RunRounds(node_, 10);
  ExpectDrained(1);
}

TEST_F(IndexedPoolTest, MarkerThatViolatesS18StopsTheCollectorBeforeTheDelete) {
  Publish(node_, "recent", MakeBlobFiles("recent"));
  Commit(node_, Remove{"table", "recent"});
  ASSERT_TRUE(TryRound(node_, {.retention_override = 10min}).ok());
  // The root condemns its candidates one round early, while an upload may still reuse the blob.
  const CommittedIndex index = ReadIndex();
  pb::IndexRoot root = *index.root;
  root.clear_markers();
  pb::Marker& marker = *root.add_markers();
  marker.set_round(root.round());
  *marker.mutable_lists() = root.candidates();
  const std::string key = GetCollectorKey(index.state.index());
  const Cord body = EncodeObject({ObjectKind::kIndexRoot, root.SerializeAsString()},
                                 DecodeTrailer(objects().Get(key)->body)->attempt_id);
  ASSERT_TRUE(objects().Overwrite(key, body).ok());

  EXPECT_EQ(TryRound(node_).code(), StatusCode::kCorrupt);
  EXPECT_THAT(ReadStatus().blocker, HasSubstr("which may still be in use"));
  EXPECT_THAT(ListBlobs(), SizeIs(2));
}

TEST_F(IndexedPoolTest, StoppedProcessDeletesNothing) {
  std::ignore = operator_.pool.guard->Stop("evidence");
  EXPECT_EQ(operator_.runtime.Run(DeleteKeys(operator_.pool, ListBlobs(), GetDeadline())).code(),
            StatusCode::kCorrupt);
  EXPECT_THAT(ListBlobs(), SizeIs(1));
}

TEST_F(IndexedPoolTest, RebuildVoidsMarkersAndTheNextRoundCondemnsNothing) {
  Commit(node_, Remove{"table", "part"});
  for (int index = 0; index < 2; ++index) {
    ASSERT_TRUE(TryRound(node_, {.retention_override = 60min}).ok());
  }
  ASSERT_THAT(ReadIndex().root->markers(), testing::Not(IsEmpty()));
  ASSERT_TRUE(operator_.runtime.Run(StopCollector(operator_.pool, "audit", GetDeadline())).ok());
  EXPECT_THAT(TryRound(node_).status().message(), HasSubstr("audit"));
  ASSERT_TRUE(Rebuild(ReadIndex()).ok());
  RunRounds(node_, 1);
  EXPECT_THAT(ListBlobs(), SizeIs(1));
  RunRounds(node_, 1);
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

TEST_F(IndexedPoolTest, RebuildFailsIfARoundCommitsFirst) {
  const CommittedIndex index = ReadIndex();
  RunRounds(node_, 1);
  EXPECT_EQ(Rebuild(index).code(), StatusCode::kUnavailable);
}

// The parameter is true for a missing object, and false for a damaged one.
class CorruptionTest : public IndexedPoolTest, public testing::WithParamInterface<bool> {
 protected:
  // Returns the original body.
  Cord Damage(const std::string& key, bool is_payload_damaged) {
    Cord body = objects().Get(key)->body;
    const size_t offset = is_payload_damaged ? 0 : body.size() - kTrailerBytes - 1;
    EXPECT_TRUE(GetParam() ? objects().Delete(key).ok() : objects().Corrupt(key, offset).ok());
    return body;
  }

  // Expects that no round commits until the object is restored, and that the pool then drains.
  void ExpectBlockedBy(const std::string& key, bool is_payload_damaged = false) {
    const Cord body = Damage(key, is_payload_damaged);
    const std::vector<std::string> data_keys = ListBlobs();
    sim::SimNode& actor = cluster_.StartNode("actor");
    for (int index = 0; index < 3; ++index) {
      EXPECT_EQ(TryRound(actor).code(), StatusCode::kCorrupt);
    }
    const auto status = operator_.runtime.Run(ReadCollectorStatus(operator_.pool, GetDeadline()));
    EXPECT_THAT(status.ok() ? status->blocker : status.status().message(), HasSubstr(key));
    EXPECT_EQ(ListBlobs(), data_keys);
    ASSERT_TRUE(objects().Overwrite(key, body).ok());
    RunRounds(actor, 14);
    EXPECT_THAT(ListDataKeys(), IsEmpty());
  }

  void ExpectListIsSkipped(const pb::GarbageList& list) {
    const std::string key = GetCollectorKey(list.run().object());
    Damage(key, true);
    RunRounds(node_, 1);
    EXPECT_THAT(ReadStatus().last_error, HasSubstr(key));
    EXPECT_THAT(ListBlobs(), SizeIs(1));
    RunRounds(node_, 8);
    ExpectDrained(1);
  }
};

TEST_P(CorruptionTest, IndexRunBlocksRounds) {
  Commit(node_, Remove{"table", "part"});
  ExpectBlockedBy(GetKeyOfBlobRun(), true);
}

TEST_P(CorruptionTest, IndexRunDisablesDeduplication) {
  ASSERT_NE(FindBlob("a", 2), std::nullopt);
  Damage(GetKeyOfBlobRun(), true);
  EXPECT_EQ(FindBlob("a", 2), std::nullopt);
}

TEST_P(CorruptionTest, IndexRootBlocksRounds) {
  Commit(node_, Remove{"table", "part"});
  ExpectBlockedBy(GetCollectorKey(ReadIndex().state.index()));
}

TEST_P(CorruptionTest, CheckpointBlocksRounds) {
  Commit(node_, Remove{"table", "part"});
  cluster_.CloseNode(node_);
  const pb::LogCut cut = ReadIndex().root->cut(0);
  ExpectBlockedBy(ObjectId::ForCheckpoint({cut.log_id()}, cut.checkpoint_number() + 1).ToKey());
}

TEST_P(CorruptionTest, TailSegmentBlocksRounds) {
  Commit(node_, Clone{"table", "part", "clone"});
  Commit(node_, Drop{"table"});
  cluster_.CrashNode(node_);
  const pb::LogCut cut = ReadIndex().root->cut(0);
  ExpectBlockedBy(ObjectId::ForSegment({cut.log_id()}, cut.position()).ToKey());
}

TEST_P(CorruptionTest, HeadBlocksRounds) {
  Commit(node_, Remove{"table", "part"});
  cluster_.CrashNode(node_);
  ExpectBlockedBy(GetHeadKey({ReadIndex().root->cut(0).log_id()}));
}

TEST_P(CorruptionTest, CandidateListIsSkippedAndTheSweepReplacesIt) {
  Commit(node_, Remove{"table", "part"});
  RunRounds(node_, 1);
  ExpectListIsSkipped(ReadIndex().root->candidates(0));
}

TEST_P(CorruptionTest, MarkerIsSkippedAndTheSweepReplacesIt) {
  Commit(node_, Remove{"table", "part"});
  RunRounds(node_, 1);
  ASSERT_TRUE(TryRound(node_, {.retention_override = 60min}).ok());
  ExpectListIsSkipped(ReadIndex().root->markers().rbegin()->lists(0));
}

INSTANTIATE_TEST_SUITE_P(DamagedOrMissing, CorruptionTest, testing::Bool());

}  // namespace
}  // namespace deed
