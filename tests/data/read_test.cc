#include "deed/limits.h"
#include "runtime/combinators.h"
#include "tests/data/data_fixture.h"

namespace deed {
namespace {

using testing::ElementsAre;

class ReadTest : public DataFixture {
 protected:
  // Returns the number of GETs that reading `ranges` takes.
  uint64_t CountRequests(const PartVersion& part, std::vector<FileRange> ranges) {
    const uint64_t initial_count = GetRequestCount(StoreMethod::kGet);
    EXPECT_TRUE(Read(part, std::move(ranges)).ok());
    return GetRequestCount(StoreMethod::kGet) - initial_count;
  }

  PartVersion PublishAndDeleteObject() {
    const PartVersion part = Publish(small_files_);
    EXPECT_TRUE(server_.objects().Delete(GetSpanKey(part, 0)).ok());
    return part;
  }

  static Part MakePart(const PartVersion& part, std::string version) {
    return {.info = {.version = std::move(version)}, .locations = part.locations};
  }

  static std::vector<LocatedExtent> LocateExtents(const PartVersion& part) {
    std::vector<LocatedExtent> extents;
    for (const pb::File& file : part.locations->files.files()) {
      for (const pb::Extent& extent : file.extents()) {
        extents.push_back(*LocateExtent(extent, part.locations->spans));
      }
    }
    return extents;
  }

  const TestFiles small_files_ = GenerateFiles({100, 2000, 30});
};

TEST_F(ReadTest, ManyTinyExtentsAreReadInSlicesOfBoundedSize) {
  // The file repeats the extents of three files, as concatenations would.
  const TestFiles files = GenerateFiles({1, 2, 4});
  PartVersion part = Publish(files);
  auto locations = std::make_shared<PartLocations>(*part.locations);
  locations->files.Clear();
  pb::File& joined_file = *locations->files.add_files();
  joined_file.set_path("joined");
  std::string content;
  for (uint64_t index = 0; index < kMaxExtraExtentsPerSlice * 3 / 2; ++index) {
    const auto file_index = static_cast<int>(index % files.size());
    pb::Extent& extent = *joined_file.add_extents() =
        FindFile(*part.locations, files[file_index].first)->extents(0);
    extent.set_file_offset(content.size());
    content += files[file_index].second;
  }
  const PartVersion small_part = part;
  part.locations = locations;
  std::vector<VersionRanges> parts = {{small_part, {{files[1].first}}},
                                      {part, {{"joined"}, {"joined", 5, 0}, {"joined", 2}}},
                                      {part, {}},
                                      {part, {{"joined", 4, 1000}}},
                                      {small_part, {{files[2].first}}}};
  const auto contents = runtime_.Run(ReadPartRanges(reader_, nullptr, parts, GetDeadline()));
  ASSERT_EQ(contents.status().message(), "");
  EXPECT_TRUE(*contents ==
              std::vector<std::string>({files[1].second, content, "", content.substr(2),
                                        content.substr(4, 1000), files[2].second}));
  EXPECT_EQ(GetCounter("data.client_read_requests"), 4) << "one for each slice";
}

TEST_F(ReadTest, ReadsEverySizeBoundary) {
  std::vector<uint64_t> sizes;
  for (const uint64_t boundary : {uint64_t{1}, kBlockBytes, kThresholdBytes, 2 * kBlockBytes,
                                  kChunkBytes, kChunkBytes + kBlockBytes, 2 * kChunkBytes}) {
    sizes.insert(sizes.end(), {boundary - 1, boundary, boundary + 1});
  }
  for (const uint64_t threshold : {kThresholdBytes, uint64_t{0}, 2 * kChunkBytes}) {
    options_.pack_threshold_bytes = threshold;
    const TestFiles files = GenerateFiles(sizes);
    ExpectFiles(Publish(files), files);
    for (const auto& file : files) {
      ExpectFiles(Publish({file}), {file});
    }
  }
}

TEST_F(ReadTest, ReadsRandomRanges) {
  options_.chunk_bytes = 5 * kMiB;
  const TestFiles files = GenerateFiles({0, 5, 70 * kKiB, 99 * kKiB, 400 * kKiB, 11 * kMiB});
  const PartVersion part = Publish(files);
  SeededRandom random(1, 0);
  for (int round = 0; round < 100; ++round) {
    std::vector<FileRange> ranges;
    std::vector<std::string> expected;
    while (random.GenerateBelow(8) != 0) {
      const auto& [path, content] = files[random.GenerateBelow(files.size())];
      const uint64_t offset = random.GenerateBelow(content.size() + 3);
      const uint64_t length = random.GenerateBelow(uint64_t{1} << random.GenerateBelow(25));
      ranges.push_back({path, offset, length});
      expected.push_back(content.substr(std::min(offset, content.size()), length));
    }
    ASSERT_TRUE(*Read(part, ranges) == expected) << "round " << round;
  }
  EXPECT_THAT(*Read(part, {{"file-1", UINT64_MAX, UINT64_MAX}}), ElementsAre(""));
}

TEST_F(ReadTest, CoalescesNearbyRangesAndSplitsLongOnes) {
  EXPECT_EQ(CountRequests(Publish(small_files_), {{"file-2"}, {"file-0"}, {"file-1"}}), 1);
  options_.chunk_bytes = 16 * kMiB;
  const PartVersion part = Publish(GenerateFiles({16 * kMiB}));
  EXPECT_EQ(CountRequests(part, {{"file-0", 0, 0}}), 0);
  EXPECT_EQ(CountRequests(part, {{"file-0", 0, 1}, {"file-0", 200 * kKiB, 1}}), 1);
  EXPECT_EQ(CountRequests(part, {{"file-0", 0, 1}, {"file-0", 2 * kMiB, 1}}), 2);
  EXPECT_EQ(CountRequests(part, {{"file-0"}}), 16);
}

TEST_F(ReadTest, RejectsBadRequests) {
  const PartVersion part = Publish(GenerateFiles({kMiB}));
  EXPECT_THAT(Read(part, {{"absent"}}), FailsWith(StatusCode::kNotFound, "absent"));
  EXPECT_THAT(Read({}, {{"file-0"}}), FailsWith(StatusCode::kInvalidArgument, "Resolve"));
  EXPECT_THAT(Read(part, std::vector<FileRange>(kMaxReadBytes / kMiB + 1, {"file-0"})),
              FailsWith(StatusCode::kTooLarge, "ReadStream"));
}

TEST_F(ReadTest, CorruptionFailsOnlyTheReadsOfItsBlock) {
  const PartVersion part = Publish(GenerateFiles({3 * kBlockBytes}));
  const std::string key = GetSpanKey(part, 0);
  for (const uint64_t offset : {kStoredBlockBytes + 500, 2 * kStoredBlockBytes - 1}) {
    const Cord original = server_.objects().Get(key)->body;
    ASSERT_TRUE(server_.objects().Corrupt(key, offset).ok());
    EXPECT_THAT(Read(part, {{"file-0", kBlockBytes, 1}}), FailsWith(StatusCode::kCorrupt, key));
    EXPECT_TRUE(Read(part, {{"file-0", 0, kBlockBytes}}).ok());
    EXPECT_TRUE(Read(part, {{"file-0", 2 * kBlockBytes}}).ok());
    ASSERT_TRUE(server_.objects().Overwrite(key, original).ok());
  }
}

TEST_F(ReadTest, DetectsAnotherOrATruncatedObject) {
  const PartVersion part = Publish(GenerateFiles({2 * kChunkBytes}));
  const Cord second_chunk = server_.objects().Get(GetSpanKey(part, 1))->body;
  ASSERT_TRUE(server_.objects().Overwrite(GetSpanKey(part, 0), second_chunk).ok());
  ASSERT_TRUE(server_.objects().Overwrite(GetSpanKey(part, 1), second_chunk.Subcord(0, 9)).ok());
  for (const uint64_t offset : {uint64_t{0}, kChunkBytes, 2 * kChunkBytes - 1}) {
    EXPECT_EQ(Read(part, {{"file-0", offset, 1}}).code(), StatusCode::kCorrupt);
  }
}

TEST_F(ReadTest, FollowsRelocations) {
  const PartVersion part = PublishAndDeleteObject();
  std::vector<PartVersion> relocations = {Publish(small_files_), PublishAndDeleteObject()};
  resolve_ = [&](const PartRequest& request) {
    EXPECT_EQ(request.version, "v1");
    const Part resolved = MakePart(relocations.back(), "v1");
    relocations.pop_back();
    return resolved;
  };
  ExpectFiles(part, small_files_);
  EXPECT_EQ(GetCounter("data.relocated_reads"), 2);
}

TEST_F(ReadTest, IgnoresTheLocationsOfAnotherManifestWithTheSameVersion) {
  const PartVersion part = PublishAndDeleteObject();
  Part other = MakePart(Publish(GenerateFiles({10, 20, 30})), "v1");
  other.info.manifest_id = "other";
  resolve_ = [&](const PartRequest&) { return other; };
  EXPECT_THAT(Read(part, {{"file-0"}}), FailsWith(StatusCode::kExpired, "another pool"));
}

TEST_F(ReadTest, ClassifiesAMissingObject) {
  const PartVersion part = PublishAndDeleteObject();
  const auto read = [&](const Result<Part>& referenced, const Result<Part>& replaced) {
    resolve_referenced_ = [&](const PartRequest&) { return referenced; };
    resolve_ = [&](const PartRequest&) { return replaced; };
    return Read(part, {{"file-0"}}).code();
  };
  const Part same = MakePart(part, "v1");
  const Status not_found(StatusCode::kNotFound, "");
  EXPECT_EQ(read(same, same), StatusCode::kCorrupt);
  EXPECT_EQ(read(not_found, same), StatusCode::kExpired);
  EXPECT_EQ(read(not_found, not_found), StatusCode::kExpired);
  EXPECT_EQ(read(Status(StatusCode::kExpired, ""), same), StatusCode::kExpired);
  EXPECT_EQ(read(not_found, Status(StatusCode::kExpired, "")), StatusCode::kExpired);
  EXPECT_EQ(read(Status(StatusCode::kUnavailable, ""), same), StatusCode::kUnavailable);
  EXPECT_EQ(read(not_found, Status(StatusCode::kUnavailable, "")), StatusCode::kUnavailable);
  // The retained copy has been repacked, and the history of the version has not.
  const Part moved = MakePart(Publish(small_files_), "v1");
  EXPECT_EQ(read(moved, same), StatusCode::kOk);
  EXPECT_EQ(read(not_found, moved), StatusCode::kOk);
}

TEST_F(ReadTest, ReadExtentsAlsoVerifiesTheHash) {
  std::vector<LocatedExtent> extents = LocateExtents(Publish(small_files_));
  EXPECT_THAT(*runtime_.Run(reader_.ReadExtents(extents, GetDeadline())),
              ElementsAre(small_files_[0].second, small_files_[1].second, small_files_[2].second));
  extents[1].hash.back() ^= 1;  // The checksum mask does not cover this byte.
  EXPECT_THAT(runtime_.Run(reader_.ReadExtents(extents, GetDeadline())),
              FailsWith(StatusCode::kCorrupt, "SHA-256"));
}

TEST_F(ReadTest, LargeReadsWaitForMemoryAndSmallOnesDoNot) {
  const PartVersion part = Publish(GenerateFiles({2 * kMiB}));
  {
    const auto buffers = runtime_.Run(reader_.AllocateBuffers({kMaxReadBytes}, GetDeadline()));
    EXPECT_THAT(Read(part, {{"file-0"}}), FailsWith(StatusCode::kOverloaded, "read memory"));
    EXPECT_TRUE(Read(part, {{"file-0", 0, kMiB}}).ok());
  }
  EXPECT_TRUE(Read(part, {{"file-0"}}).ok());
}

TEST_F(ReadTest, SemaphoreServesInOrderAndSkipsAnExpiredRequest) {
  Semaphore semaphore(10);
  const auto held = runtime_.Run(semaphore.Acquire(6));
  TaskScope scope(runtime_);
  const auto large = SpawnFuture(scope, semaphore.Acquire(5, GetDeadline(2s)));
  const auto small = SpawnFuture(scope, semaphore.Acquire(4));
  scheduler_.RunFor(1s);
  EXPECT_FALSE(small.IsReady());
  scheduler_.RunFor(2s);
  EXPECT_FALSE(large.Get().has_value());
  EXPECT_TRUE(small.Get().has_value());
}

}  // namespace
}  // namespace deed
