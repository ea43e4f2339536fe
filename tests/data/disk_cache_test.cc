// Reads and uploads through the disk cache, on a simulated disk.
#include "data/disk_cache.h"

#include "attempt/register.h"
#include "format/collector.pb.h"
#include "format/keys.h"
#include "sim/world/disk.h"
#include "tests/data/data_fixture.h"

namespace deed {
namespace {

class DiskCacheTest : public DataFixture {
 protected:
  static constexpr uint64_t kLimitBytes = 32 * kMiB;

  struct StoredPart {
    PartVersion part;
    TestFiles files;
  };

  DiskCacheTest() {
    EXPECT_TRUE(
        runtime_.Run(CreateRegister(pool_, kCollectorStateKey, pb::CollectorState(), GetDeadline()))
            .ok());
    Restart();
  }

  void Restart(uint64_t limit_bytes = kLimitBytes) {
    if (cache_) {
      runtime_.Run(cache_->Close(GetDeadline(1s)));
    }
    cache_.emplace(pool_, directory_.CreateDisk(), directory_.CreateOffloader(runtime_),
                   DiskCacheOptions{limit_bytes, /*max_age=*/1440min}, /*memory_cache=*/nullptr);
    reader_.SetDiskCache(*cache_);
    runtime_.Run(cache_->Start(GetDeadline(1s)));
  }

  StoredPart PublishSizes(const std::vector<uint64_t>& sizes) {
    TestFiles files = GenerateFiles(sizes, ++seed_);
    return {Publish(files), std::move(files)};
  }

  std::vector<StoredPart> PublishMebibytes(size_t count) {
    std::vector<StoredPart> parts;
    while (parts.size() < count) {
      parts.push_back(PublishSizes({kMiB}));
    }
    return parts;
  }

  // Returns the number of requests to the store.
  uint64_t Scan(const std::vector<StoredPart>& parts) {
    const uint64_t count = GetCounter("data.client_read_requests");
    for (const auto& [part, files] : parts) {
      ExpectFiles(part, files);
    }
    scheduler_.RunFor(10ms);
    return GetCounter("data.client_read_requests") - count;
  }

  sim::SimDirectory directory_;
  std::optional<DiskCache> cache_;
  uint64_t seed_ = 0;
};

TEST_F(DiskCacheTest, RepeatedScanNeedsNoRequestAlsoAfterARestartOrACrash) {
  std::vector<StoredPart> parts = PublishMebibytes(20);
  parts.push_back(PublishSizes({1, 0, kBlockBytes - 1, kBlockBytes, kBlockBytes + 1}));
  EXPECT_GT(Scan(parts), 0);
  EXPECT_EQ(Scan(parts), 0);
  Restart();
  EXPECT_EQ(Scan(parts), 0);
  cache_.reset();
  Restart();
  EXPECT_EQ(Scan(parts), 0);
}

TEST_F(DiskCacheTest, OwnWritesNeedNoRequest) {
  uploader_.SetDiskCache(*cache_);
  const TestFiles repeated_files = {{"a", std::string(99'000, 'x')},
                                    {"b", std::string(99'000, 'y')},
                                    {"c", std::string(99'000, 'x')},
                                    {"d", std::string(kBlockBytes, 'z')}};
  const std::vector<StoredPart> parts = {
      PublishSizes({10, 0, kBlockBytes, kBlockBytes + 1}),
      PublishSizes({kMiB, 5, 2 * kBlockBytes, 90 * kKiB, 90 * kKiB, 90 * kKiB}),
      {Publish(repeated_files), repeated_files}};
  EXPECT_EQ(Scan(parts), 0);
  EXPECT_EQ(GetCounter("disk_cache.read_errors"), 0);
}

TEST_F(DiskCacheTest, NeitherScansNorMergedWritesDisplaceReusedBlocksEvenAfterARestart) {
  const std::vector<StoredPart> reused = PublishMebibytes(16);
  Scan(reused);
  Scan(reused);
  Restart();
  Scan(PublishMebibytes(80));
  uploader_.SetDiskCache(*cache_);
  for (int count = 0; count < 80; ++count) {
    EXPECT_EQ(Scan(PublishMebibytes(1)), 0);
  }
  EXPECT_LE(Scan(reused), 1);  // Its last file also has blocks of the scan.
  EXPECT_LE(directory_.GetSizeBytes(), kLimitBytes);
}

TEST_F(DiskCacheTest, NewWorkingSetReplacesAnOldOne) {
  for (int phase = 0; phase < 3; ++phase) {
    const std::vector<StoredPart> parts = PublishMebibytes(20);
    for (int count = 0; count < 3; ++count) {
      Scan(parts);
    }
    EXPECT_EQ(Scan(parts), 0) << phase;
  }
}

TEST_F(DiskCacheTest, ShortProcessesFillTheSameFiles) {
  std::vector<StoredPart> parts;
  for (int count = 0; count < 100; ++count) {
    parts.push_back(PublishSizes({100}));
    Scan({parts.back()});
    Restart();
  }
  EXPECT_EQ(Scan(parts), 0);
  EXPECT_EQ(directory_.files.size(), 2);
}

TEST_F(DiskCacheTest, LowerLimitShrinksTheDirectoryAndKeepsForeignFiles) {
  directory_.files["deed-notes.blocks"] = std::make_shared<std::string>("text");
  Scan(PublishMebibytes(30));
  Restart(kLimitBytes / 4);
  EXPECT_LE(directory_.GetSizeBytes(), kLimitBytes / 4);
  EXPECT_TRUE(directory_.files.contains("deed-notes.blocks"));
}

TEST_F(DiskCacheTest, CorruptBlockIsReadAndStoredAgain) {
  const std::vector<StoredPart> parts = {PublishSizes({kBlockBytes})};
  Scan(parts);
  (*directory_.files.begin()->second)[kBlockBytes / 2] ^= 1;
  EXPECT_EQ(Scan(parts), 1);
  EXPECT_EQ(GetCounter("disk_cache.read_errors"), 1);
  Restart();
  EXPECT_EQ(Scan(parts), 0);
}

TEST_F(DiskCacheTest, LateReadLeavesTheOutputsOfTheStoreIntact) {
  const StoredPart stored = PublishSizes({kBlockBytes});
  Scan({stored});
  (*directory_.files.begin()->second)[kBlockBytes / 2] ^= 1;
  directory_.get_job_delay = [] { return 3s; };
  const auto contents = Read(stored.part, {{stored.files[0].first}});
  scheduler_.RunFor(4s);
  EXPECT_EQ(GetCounter("disk_cache.timeouts"), 1);
  EXPECT_TRUE(contents->front() == stored.files[0].second);
}

TEST_F(DiskCacheTest, StalledDiskDelaysOneReadAndBoundsTheQueue) {
  const std::vector<StoredPart> parts = PublishMebibytes(70);
  directory_.get_job_delay = [] { return 60min; };
  const TimePoint start_time = runtime_.GetTime();
  Scan(parts);
  EXPECT_LT(runtime_.GetTime() - start_time, 70 * 30ms + 1s);
  EXPECT_GT(GetCounter("disk_cache.dropped_bytes"), 4 * kMiB);
}

TEST_F(DiskCacheTest, ScanThatOutrunsTheDiskIsCachedWhole) {
  Restart(128 * kMiB);
  const std::vector<StoredPart> parts = {PublishSizes({350 * 300 * kKiB})};
  directory_.get_job_delay = [] { return 400ms; };
  Scan(parts);
  directory_.get_job_delay = [] { return 100us; };
  scheduler_.RunFor(1s);
  EXPECT_EQ(GetCounter("disk_cache.dropped_bytes"), 0);
  EXPECT_EQ(Scan(parts), 0);
}

TEST_F(DiskCacheTest, FullDiskReplacesOldBlocks) {
  directory_.capacity_bytes = 4 * kMiB;
  Scan(PublishMebibytes(8));
  const std::vector<StoredPart> parts = {PublishSizes({100 * kKiB})};
  Scan(parts);
  Scan(parts);
  EXPECT_EQ(Scan(parts), 0);
  EXPECT_GT(GetCounter("disk_cache.write_errors"), 0);
}

TEST_F(DiskCacheTest, SecondUserOfADirectoryWaitsForItsLock) {
  const std::vector<StoredPart> parts = PublishMebibytes(1);
  Scan(parts);
  cache_.reset();
  std::unique_ptr<CacheDisk> other = directory_.CreateDisk();
  ASSERT_TRUE(other->Lock().ok());
  Restart();
  EXPECT_GT(Scan(parts), 0);
  other.reset();
  scheduler_.RunFor(6s);
  EXPECT_EQ(Scan(parts), 0);
}

}  // namespace
}  // namespace deed
