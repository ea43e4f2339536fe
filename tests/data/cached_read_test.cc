// Reads of many parts, and reads through the block cache.
#include "deed/limits.h"
#include "runtime/combinators.h"
#include "tests/data/data_fixture.h"
#include "tests/data/random_faults.h"
#include "tests/service/test_account.h"

namespace deed {
namespace {

using Contents = Result<std::vector<std::string>>;
using testing::ElementsAre;

class CachedReadTest : public DataFixture {
 protected:
  CachedReadTest() { SetCacheLimit(64 * kMiB); }

  void SetCacheLimit(uint64_t limit_bytes) {
    cache_ = std::make_shared<BlockCache>(BlockCacheOptions{limit_bytes, /*max_age=*/3600s},
                                          CreateAccount(1024 * kMiB)->budget);
    reader_.SetCache(cache_);
  }

  // Returns the number of GETs since the previous call.
  uint64_t TakeGetCount() {
    const uint64_t count = GetRequestCount(StoreMethod::kGet);
    return count - std::exchange(previous_get_count_, count);
  }

  Task<Contents> ReadParts(std::vector<VersionRanges> parts, Duration timeout = 10min) {
    const auto resolve = [this](PartRequest request,
                                bool /*needs_reference*/) -> Task<Result<Part>> {
      co_return resolve_(request);
    };
    return ReadPartRanges(reader_, resolve, std::move(parts), GetDeadline(timeout));
  }

  // Returns parts of one file each, named by their indexes, which all lie in one new segment.
  std::vector<VersionRanges> PublishInOneObject(const TestFiles& files) {
    const PartVersion whole = Publish(files);
    std::vector<VersionRanges> parts;
    for (const auto& [path, content] : files) {
      auto locations = std::make_shared<PartLocations>(pb::FileList(), whole.locations->spans);
      *locations->files.add_files() = *FindFile(*whole.locations, path);
      parts.push_back({{"table", std::to_string(parts.size()), "v1", locations}, {{path}}});
    }
    return parts;
  }

  static std::vector<std::string> GetContents(const TestFiles& files) {
    std::vector<std::string> contents;
    for (const auto& [path, content] : files) {
      contents.push_back(content);
    }
    return contents;
  }

  std::shared_ptr<BlockCache> cache_;
  uint64_t previous_get_count_ = 0;
};

TEST_F(CachedReadTest, PartsInOneObjectShareARequestAndARepetitionNeedsNone) {
  const TestFiles files = GenerateFiles(std::vector<uint64_t>(2 * kMaxLoopRangeCount, 50));
  const std::vector<VersionRanges> parts = PublishInOneObject(files);
  TakeGetCount();
  for (const uint64_t expected_count : {1, 0}) {
    EXPECT_EQ(*runtime_.Run(ReadParts(parts)), GetContents(files));
    EXPECT_EQ(TakeGetCount(), expected_count);
  }
  EXPECT_EQ(cache_->hit_bytes(), 50 * files.size());
}

TEST_F(CachedReadTest, RelocatesOnlyThePartsInAMissingObject) {
  const TestFiles files = GenerateFiles({10, 20});
  const TestFiles other_files = GenerateFiles({30}, /*seed=*/1);
  std::vector<VersionRanges> parts = PublishInOneObject(files);
  const std::vector<VersionRanges> moved_parts = PublishInOneObject(files);
  ASSERT_TRUE(server_.objects().Delete(GetSpanKey(parts[0].part, 0)).ok());
  parts.insert(parts.begin() + 1, {Publish(other_files), {{"file-0"}}});
  std::vector<std::string> resolved_names;
  resolve_ = [&](const PartRequest& request) {
    resolved_names.push_back(request.name);
    return Part{.locations = moved_parts[std::stoi(request.name)].part.locations};
  };
  EXPECT_THAT(*runtime_.Run(ReadParts(parts)),
              ElementsAre(files[0].second, other_files[0].second, files[1].second));
  EXPECT_THAT(resolved_names, ElementsAre("0", "1"));
}

TEST_F(CachedReadTest, RequestsOnlyTheMissingBlocks) {
  const TestFiles files = GenerateFiles({4 * kBlockBytes});
  const PartVersion part = Publish(files);
  ASSERT_TRUE(Read(part, {{"file-0", 5, 2 * kBlockBytes}}).ok());
  const uint64_t downloaded_bytes = GetCounter("data.downloaded_bytes");
  ExpectFiles(part, files);
  EXPECT_EQ(GetCounter("data.downloaded_bytes") - downloaded_bytes, kStoredBlockBytes);
}

TEST_F(CachedReadTest, ConcurrentMissesShareRequests) {
  const TestFiles files = GenerateFiles({3 * kChunkBytes});
  const PartVersion part = Publish(files);
  TakeGetCount();
  TaskScope scope(runtime_);
  std::vector<Future<Contents>> reads;
  reads.reserve(20);
  for (uint64_t offset = 0; offset < 20; ++offset) {
    reads.push_back(SpawnFuture(scope, ReadParts({{part, {{"file-0", offset}}}})));
  }
  scheduler_.RunFor(1s);
  for (uint64_t offset = 0; offset < reads.size(); ++offset) {
    EXPECT_TRUE(*reads[offset].Get() == std::vector{files[0].second.substr(offset)});
  }
  EXPECT_EQ(TakeGetCount(), 3);
}

TEST_F(CachedReadTest, WaiterOutlivesACancelledOrFailedRequest) {
  for (const bool is_cancelled : {true, false}) {
    const TestFiles files = GenerateFiles({100}, /*seed=*/is_cancelled ? 1 : 2);
    const PartVersion damaged_copy = Publish(files);
    const PartVersion intact_copy = Publish(files);
    ASSERT_TRUE(server_.objects().Corrupt(GetSpanKey(damaged_copy, 0), 50).ok());
    TaskScope first_scope(runtime_);
    TaskScope second_scope(runtime_);
    const auto first = SpawnFuture(first_scope, ReadParts({{damaged_copy, {{"file-0"}}}}));
    const auto second = SpawnFuture(second_scope, ReadParts({{intact_copy, {{"file-0"}}}}));
    scheduler_.RunFor(1ms);
    if (is_cancelled) {
      first_scope.CancelAll();
    }
    scheduler_.RunFor(1min);
    EXPECT_TRUE(is_cancelled || first.Get().code() == StatusCode::kCorrupt);
    EXPECT_THAT(*second.Get(), ElementsAre(files[0].second));
  }
}

TEST_F(CachedReadTest, CachesNoCorruptBlock) {
  const PartVersion part = Publish(GenerateFiles({kChunkBytes}));
  ASSERT_TRUE(server_.objects().Corrupt(GetSpanKey(part, 0), kStoredBlockBytes + 5).ok());
  for (const uint64_t length : {kChunkBytes, kChunkBytes, uint64_t{1}}) {
    EXPECT_EQ(Read(part, {{"file-0", kBlockBytes, length}}).code(), StatusCode::kCorrupt);
  }
}

TEST_F(CachedReadTest, ReadExtentsBypassesTheCache) {
  const TestFiles files = GenerateFiles({100});
  const PartVersion part = Publish(files);
  const LocatedExtent extent =
      *LocateExtent(part.locations->files.files(0).extents(0), part.locations->spans);
  ASSERT_TRUE(runtime_.Run(reader_.ReadExtents({extent}, GetDeadline())).ok());
  EXPECT_EQ(cache_->GetSizeBytes(), 0);
  ExpectFiles(part, files);
  ASSERT_TRUE(server_.objects().Corrupt(GetSpanKey(part, 0), 50).ok());
  ExpectFiles(part, files);
  EXPECT_EQ(runtime_.Run(reader_.ReadExtents({extent}, GetDeadline())).code(),
            StatusCode::kCorrupt);
}

TEST_F(CachedReadTest, StoppedProcessServesNoHit) {
  const TestFiles files = GenerateFiles({100});
  const PartVersion part = Publish(files);
  ExpectFiles(part, files);
  const Status error = pool_.guard->Stop("a test");
  EXPECT_EQ(Read(part, {{"file-0"}}).status().message(), error.message());
}

class CachedReadFaultTest : public CachedReadTest,
                            public testing::WithParamInterface<FaultDescription> {};

TEST_P(CachedReadFaultTest, ConcurrentRandomRangesAreRightInASmallCache) {
  SetCacheLimit(600 * kKiB);
  const TestFiles files = GenerateFiles({0, 5, 70 * kKiB, 99 * kKiB, kMiB});
  const PartVersion part = Publish(files);
  FaultSettings faults;
  faults.*GetParam().probability = 0.2;
  server_.SetFaults({faults});
  SeededRandom random(1, 0);
  const auto read_range = [&](size_t /*index*/) -> Task<Status> {
    const auto& [path, content] = files[random.GenerateBelow(files.size())];
    const FileRange range{path, random.GenerateBelow(content.size() + 1),
                          random.GenerateBelow(uint64_t{1} << random.GenerateBelow(21))};
    const std::vector expected = {content.substr(range.offset, range.length)};
    uint64_t remaining_bytes = kMaxReadBytes;
    const auto cached = CopyCachedRanges(*cache_, *part.locations, {&range, 1}, remaining_bytes,
                                         runtime_.GetTime());
    DEED_CO_ASSIGN_OR_RETURN(const auto contents, co_await ReadParts({{part, {range}}}));
    EXPECT_TRUE(contents == expected && cached.value_or(expected) == expected);
    co_return Status();
  };
  EXPECT_EQ(runtime_.Run(RunInParallel(runtime_, 300, 8, read_range)).message(), "");
  EXPECT_GT(cache_->hit_bytes(), 0);
}

INSTANTIATE_TEST_SUITE_P(Faults, CachedReadFaultTest, testing::ValuesIn(GetRandomFaults()),
                         GetFaultName);

}  // namespace
}  // namespace deed
