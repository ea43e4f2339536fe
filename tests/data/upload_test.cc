#include "tests/data/data_fixture.h"
#include "tests/data/random_faults.h"

namespace deed {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class UploadTest : public DataFixture {
 protected:
  std::string GetBlobKey(Epoch generation) const {
    return ObjectId::ForBlob(ComputeSha256(blob_[0].second), generation).ToKey();
  }

  const TestFiles blob_ = GenerateFiles({kThresholdBytes});
  const TestFiles pack_ = GenerateFiles({90 * kKiB, 90 * kKiB, 90 * kKiB});
};

TEST_F(UploadTest, InlinePartSendsNoRequest) {
  references_.pin_error = {StatusCode::kMisconfigured, "must not pin"};
  Publish(GenerateFiles({10, 2000}));
  EXPECT_EQ(GetRequestCount(StoreMethod::kPut) + GetRequestCount(StoreMethod::kGet), 0);
}

TEST_F(UploadTest, HoldsEachObjectFromBeforeItsWriteUntilDestruction) {
  server_.SetObserver([&](const AppliedChange& change) {
    EXPECT_TRUE(references_.held_keys.contains(change.key));
  });
  const TimePoint start_time = scheduler_.GetTime();
  Upload upload = StartUpload(GenerateFiles({90 * kKiB, 90 * kKiB, 20 * kChunkBytes, 90 * kKiB}));
  const StagedContent& staged = **WaitForContent(upload);
  EXPECT_LT(scheduler_.GetTime() - start_time, 100ms) << "one lookup and one write, in parallel";
  EXPECT_EQ(staged.holds.size(), 22);
  for (const pb::Span& span : staged.content.spans()) {
    const ObjectId id = ObjectId::Decode(span.object_id()).value();
    EXPECT_EQ(id.GetGeneration(), 5);
    EXPECT_EQ(server_.objects().Get(id.ToKey())->body.size(), span.object_size() + kTrailerBytes);
  }
  EXPECT_EQ(references_.held_keys.size(), 22);
  upload.reset();
  EXPECT_THAT(references_.held_keys, IsEmpty());
}

TEST_F(UploadTest, ReusesABlobOfThePinnedOrThePreviousGenerationOnly) {
  Publish(blob_);
  EXPECT_EQ(GetSpanKey(Publish(blob_), 0), GetBlobKey(5));
  references_.epoch = 6;
  EXPECT_EQ(GetSpanKey(Publish(blob_), 0), GetBlobKey(5));
  EXPECT_EQ(GetRequestCount(StoreMethod::kPut), 1);
  references_.epoch = 7;
  EXPECT_EQ(GetSpanKey(Publish(blob_), 0), GetBlobKey(7));
  references_.epoch = 0;
  EXPECT_EQ(GetSpanKey(Publish(blob_), 0), GetBlobKey(0));
}

TEST_F(UploadTest, ReusesAnIndexedBlobOfAnyAge) {
  Publish(blob_);
  references_.epoch = 100;
  references_.indexed_generations[ComputeSha256(blob_[0].second)] = 5;
  const Upload upload = StartUpload(blob_);
  ExpectFiles(Commit(upload), blob_);
  EXPECT_THAT(references_.held_keys, ElementsAre(GetBlobKey(5)));
  EXPECT_EQ(GetRequestCount(StoreMethod::kPut), 1);
}

TEST_F(UploadTest, DiscardsEvidenceFromAStalePin) {
  Publish(blob_);
  references_.epoch = 6;
  const Upload upload = StartUpload(blob_);
  scheduler_.RunFor(1ms);
  references_.epoch = 7;  // Round 7 may condemn generation 5, which the pending lookup will find.
  EXPECT_EQ(GetSpanKey(Commit(upload), 0), GetBlobKey(7));
  EXPECT_EQ(GetCounter("data.stale_pins"), 1);
}

TEST_F(UploadTest, EndsAlthoughRoundsAreFasterThanLookups) {
  const Upload upload = StartUpload(blob_);
  for (int round = 0; round < 100; ++round) {
    scheduler_.RunFor(5ms);
    ++references_.epoch;
  }
  ASSERT_TRUE(WaitForContent(upload, 0s).ok());
  ExpectFiles(Commit(upload), blob_);
}

TEST_F(UploadTest, ConcurrentUploadsOfOneNodeShareAWrite) {
  std::vector<Upload> uploads;
  for (int index = 0; index < 20; ++index) {
    uploads.push_back(StartUpload(blob_));
    scheduler_.RunFor(5ms);
  }
  for (const Upload& upload : uploads) {
    EXPECT_EQ(GetSpanKey(Commit(upload), 0), GetBlobKey(5));
  }
  EXPECT_EQ(GetRequestCount(StoreMethod::kPut), 1);
  EXPECT_EQ(references_.held_keys.size(), 20);
}

TEST_F(UploadTest, DuplicateOfAPartWithSmallFilesWritesNothing) {
  const TestFiles files = GenerateFiles({10, 2 * kChunkBytes + 1, 90 * kKiB, 0, 90 * kKiB, 20});
  const Upload first = StartUpload(files);
  const Upload concurrent = StartUpload(files);
  ExpectFiles(Commit(first), files);
  ExpectFiles(Commit(concurrent), files);
  Uploader other_uploader(pool_, references_);
  const Upload later = *StageFiles(other_uploader, options_, files);
  ExpectFiles(Commit(later), files);
  EXPECT_TRUE((*WaitForContent(later))->inline_bytes.empty());
  EXPECT_EQ(GetRequestCount(StoreMethod::kPut), 4) << "three chunks and one pack";
  EXPECT_EQ(GetCounter("data.packed_blobs_deduplicated"), 2);
}

TEST_F(UploadTest, EqualChunksOfAPartShareOneLookupAndOneHold) {
  const TestFiles files = {{"a", std::string(9 * kChunkBytes, 'x')}};
  const Upload upload = StartUpload(files);
  EXPECT_EQ((*WaitForContent(upload))->holds.size(), 1);
  EXPECT_EQ(GetRequestCount(StoreMethod::kGet), 3) << "two admitted generations and the next";
  ExpectFiles(Commit(upload), files);
}

TEST_F(UploadTest, PackWithoutAHashHasAKeyOfItsOwn) {
  const auto store_pack = [&] {
    return runtime_.Run(uploader_.StoreObject({.payload = Cord("x")}))->id;
  };
  const ObjectId id = store_pack();
  EXPECT_EQ(id.kind(), ObjectId::Kind::kPack);
  EXPECT_NE(store_pack(), id);
}

TEST_F(UploadTest, TakesOverTheWriteOfAnAbandonedUpload) {
  server_.SetFaults({{.error_before_apply = 1}});
  Upload abandoned = StartUpload(blob_);
  const Upload upload = StartUpload(blob_);
  scheduler_.RunFor(1s);
  abandoned.reset();
  server_.SetFaults({});
  ExpectFiles(Commit(upload), blob_);
}

TEST_F(UploadTest, ConflictWithAnotherNodeProvesTheBlob) {
  Uploader other_uploader(pool_, references_);
  const Upload other_upload = *StageFiles(other_uploader, options_, blob_);
  ExpectFiles(Publish(blob_), blob_);
  ExpectFiles(Commit(other_upload), blob_);
  EXPECT_EQ(GetCounter("data.blob_conflicts"), 1);
}

TEST_F(UploadTest, ReplacesAnObjectThatIsNoBlob) {
  ASSERT_TRUE(server_.objects().Overwrite(GetBlobKey(5), Cord(std::string(100, 'x'))).ok());
  ExpectFiles(Publish(blob_), blob_);
  EXPECT_EQ(GetCounter("data.blobs_restored"), 1);
}

TEST_F(UploadTest, NeverReferencesABlobOfAnotherSize) {
  const Cord object = EncodeObject({.kind = ObjectKind::kBlob, .payload = Cord("short")}, {});
  ASSERT_TRUE(server_.objects().Overwrite(GetBlobKey(4), object).ok());
  EXPECT_EQ(GetSpanKey(Publish(blob_), 0), GetBlobKey(5));
}

TEST_F(UploadTest, ContinuesThroughAnOutage) {
  server_.SetFaults({{.error_before_apply = 1, .read_error = 1}});
  references_.pin_error = {StatusCode::kUnavailable, "no open log"};
  const Upload blob_upload = StartUpload(blob_);
  const Upload pack_upload = StartUpload(pack_);
  EXPECT_THAT(WaitForContent(blob_upload), FailsWith(StatusCode::kUnavailable, "timeout"));
  references_.pin_error = {};
  EXPECT_THAT(WaitForContent(pack_upload), FailsWith(StatusCode::kUnavailable, "timeout"));
  server_.SetFaults({});
  ExpectFiles(Commit(blob_upload), blob_);
  ExpectFiles(Commit(pack_upload), pack_);
}

TEST_F(UploadTest, PermanentErrorLosesTheUploadAndReachesEveryCallback) {
  references_.pin_error = {StatusCode::kPermissionDenied, "denied"};
  UploadSession session(uploader_);
  int error_count = 0;
  for (uint32_t index = 0; index < 100; ++index) {
    UnhashedObject object{.index = index};
    object.extents.emplace_back().Append(std::to_string(index));
    session.AddObject(std::move(object),
                      [&](const Status& status) { error_count += status.ok() ? 0 : 1; });
  }
  EXPECT_THAT(runtime_.Run(session.WaitForContent(GetDeadline())),
              FailsWith(StatusCode::kPermissionDenied, "denied"));
  EXPECT_TRUE(scheduler_.RunUntil([&] { return error_count == 100; }));
}

class UploadFaultTest : public DataFixture, public testing::WithParamInterface<FaultDescription> {};

TEST_P(UploadFaultTest, PublishesAndReadsExactBytesAndDeletesNothing) {
  FaultSettings faults;
  faults.*GetParam().probability = 0.2;
  server_.SetFaults({faults});
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const TestFiles files =
        GenerateFiles({90 * kKiB, 4 * kChunkBytes + 1, 90 * kKiB, 90 * kKiB}, seed / 2);
    ExpectFiles(Publish(files), files);
    references_.epoch += seed % 3;
  }
  EXPECT_EQ(GetRequestCount(StoreMethod::kDelete), 0);
}

INSTANTIATE_TEST_SUITE_P(EveryFault, UploadFaultTest, testing::ValuesIn(GetRandomFaults()),
                         GetFaultName);

}  // namespace
}  // namespace deed
