#include "emulator/control_api.h"
#include "tests/emulator/model_fixture.h"

namespace deed {
namespace {

// Offers writes to `key_count` keys in turn for `duration`. Returns the admitted writes per second.
double OfferWrites(PartitionLimiter& limiter, TimePoint& time, int writes_per_second,
                   Duration duration, size_t key_count = 97) {
  const std::vector<std::string> keys = GenerateKeys("", key_count);
  int admitted_count = 0;
  for (int64_t index = 0; index < writes_per_second * duration / 1s; ++index) {
    time += Duration(1s) / writes_per_second;
    admitted_count += limiter.AcquirePermits(true, {&keys[index % key_count], 1}, time)[0] ? 1 : 0;
  }
  return admitted_count / (1.0 * duration / 1s);
}

TEST(RequestLimitTest, NewBucketIsOnePartitionWithSeparateLimitsForReads) {
  ModelFixture fixture({.limits = kS3RequestLimits});
  EXPECT_EQ(fixture.CreateConcurrently(GenerateKeys("logs/", 3000)), 3000);
  EXPECT_NEAR(fixture.CreateConcurrently(GenerateKeys("blobs/", 1000)), 500, 2);
  EXPECT_EQ(fixture.Create("other"), StatusCode::kOverloaded);
  EXPECT_NEAR(fixture.server.GetCounters().GetFaultCount(Fault::kRequestLimit), 501, 2);
  EXPECT_TRUE(fixture.Get("logs/000000").ok());
}

TEST(RequestLimitTest, SustainedLoadDoublesTheCapacityAfterEachDelay) {
  PartitionLimiter limiter({.writes_per_second = 100, .split_delay = 20s});
  TimePoint time;
  EXPECT_EQ(OfferWrites(limiter, time, 70, 40s), 70);
  EXPECT_EQ(limiter.GetPartitionCount(), 1);
  EXPECT_NEAR(OfferWrites(limiter, time, 600, 20s), 100, 10);
  EXPECT_NEAR(OfferWrites(limiter, time, 600, 20s), 200, 10);
  EXPECT_NEAR(OfferWrites(limiter, time, 600, 20s), 400, 10);
  EXPECT_NEAR(OfferWrites(limiter, time, 600, 20s), 600, 10);
}

TEST(RequestLimitTest, NeitherOneKeyNorABucketWithoutDelaySplits) {
  PartitionLimiter limiter({.writes_per_second = 100, .split_delay = 1s});
  TimePoint time;
  EXPECT_NEAR(OfferWrites(limiter, time, 300, 20s, /*key_count=*/1), 100, 6);
  limiter.SetLimits({.writes_per_second = 100});
  EXPECT_NEAR(OfferWrites(limiter, time, 300, 20s), 100, 6);
}

TEST(RequestLimitTest, EachKeyOfADeleteIsAWrite) {
  ModelFixture fixture;
  const std::vector<std::string> keys = GenerateKeys("", 30);
  fixture.CreateConcurrently(keys);
  fixture.server.SetLimits({.writes_per_second = 10});
  const std::vector<DeleteFailure> failures = *fixture.Delete(keys);
  ASSERT_EQ(failures.size(), 20);
  EXPECT_EQ(failures.front().key, keys[10]);
  EXPECT_EQ(fixture.server.objects().ListKeys(), std::vector(keys.begin() + 10, keys.end()));
  EXPECT_EQ(fixture.server.GetCounters().delete_key_count, 30);
}

TEST(RequestLimitTest, KeyLimitThrottlesOnlyTheWritesOfOneKey) {
  ModelFixture fixture({.limits = {.key_writes_per_second = 1}});
  EXPECT_EQ(fixture.Create("a"), StatusCode::kOk);
  EXPECT_EQ(fixture.Delete({"a"}).code(), StatusCode::kOverloaded);
  EXPECT_EQ(fixture.Create("b"), StatusCode::kOk);
  EXPECT_TRUE(fixture.Get("a").ok());
  fixture.scheduler.RunFor(1s);
  EXPECT_TRUE(fixture.Delete({"a"})->empty());
}

TEST(RequestLimitTest, SlowUploadIsNotThrottledByLaterArrivals) {
  TokenBucket bucket;
  EXPECT_TRUE(bucket.TryAcquire(3500, TimePoint() + 10s));
  EXPECT_TRUE(bucket.TryAcquire(3500, TimePoint() + 5s));
}

TEST(RequestLimitTest, ParsesSettings) {
  EXPECT_EQ(ParseRequestLimits("s3")->reads_per_second, 5500);
  EXPECT_EQ(ParseRequestLimits(R"({"split_delay_s": 1.5})")->split_delay, 1500ms);
  for (const char* text : {"", "[]", R"({"writes": 1})", R"({"reads_per_second": -1})"}) {
    EXPECT_EQ(ParseRequestLimits(text).code(), StatusCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace deed
