// The store model without faults: the ObjectStore contract, timing and defects.
#include <algorithm>
#include <cmath>
#include <map>

#include "tests/emulator/model_fixture.h"

namespace deed {
namespace {

using testing::ElementsAre;

TEST(ModelStoreTest, FollowsTheErrorContract) {
  ModelFixture fixture;
  const auto overwrite = [&](const VersionToken& token) {
    return fixture.runtime.Run(
        fixture.store.Put({"key", Cord("new"), token}, fixture.GetDeadline()));
  };
  EXPECT_EQ(fixture.Get("key").code(), StatusCode::kMissingObject);
  EXPECT_EQ(overwrite({"token"}).code(), StatusCode::kPreconditionFailed);
  EXPECT_EQ(fixture.Create("key"), StatusCode::kOk);
  EXPECT_EQ(fixture.Create("key"), StatusCode::kPreconditionFailed);
  const VersionToken token = fixture.Get("key")->token;
  const VersionToken new_token = *overwrite(token);
  EXPECT_EQ(overwrite(token).code(), StatusCode::kPreconditionFailed);
  EXPECT_EQ(*overwrite(new_token), new_token);  // Identical bytes have identical tokens.
  EXPECT_TRUE(fixture.Delete({"key", "missing"})->empty());
  EXPECT_EQ(fixture.server.GetCounters().deleted_object_count, 1);
  EXPECT_EQ(fixture.server.GetCounters().stored_bytes, 0);
}

TEST(ModelStoreTest, ShortensRanges) {
  ModelFixture fixture;
  fixture.Create("key", "0123456789");
  EXPECT_EQ(fixture.Get("key", ByteRange{8, 5})->body, "89");
  EXPECT_EQ(fixture.Get("key", ByteRange{.length = 3})->body, "789");
  EXPECT_EQ(fixture.Get("key", ByteRange{10, 1})->body, "");
  EXPECT_EQ(fixture.Get("key", ByteRange{10, 1})->object_size, 10);
}

TEST(ModelStoreTest, ObserverSeesOnlyAppliedChanges) {
  ModelFixture fixture;
  std::vector<std::string> changes;
  fixture.server.SetObserver([&](const AppliedChange& change) {
    changes.push_back(fmt::format("{} {} {} {}", change.client, change.is_delete, change.key,
                                  std::string(change.body)));
  });
  fixture.Create("key", "first");
  fixture.Create("key", "second");
  ASSERT_TRUE(fixture.Delete({"key", "missing"}).ok());
  EXPECT_THAT(changes, ElementsAre("client false key first", "client true key first"));
}

TEST(ModelStoreTest, WriteTakesEffectStrictlyInsideItsLatency) {
  ModelFixture fixture({.latency = kS3Latency});
  TimePoint apply_time;
  fixture.server.SetObserver(
      [&](const AppliedChange&) { apply_time = fixture.scheduler.GetTime(); });
  for (const std::string& key : GenerateKeys("", 1000)) {
    const TimePoint start_time = fixture.scheduler.GetTime();
    fixture.Create(key);
    ASSERT_GT(apply_time, start_time + 2 * ModelServer::kNetworkDelay);
    ASSERT_LT(apply_time, fixture.scheduler.GetTime() - 2 * ModelServer::kNetworkDelay);
  }
}

TEST(ModelStoreTest, WriteOutlivesItsSender) {
  ModelFixture fixture({.latency = kS3Latency});
  {
    ModelStore store(fixture.server);
    EXPECT_EQ(
        fixture.runtime.Run(store.Put({.key = "key"}, fixture.scheduler.GetTime() + 1us)).code(),
        StatusCode::kUnavailable);
  }
  EXPECT_FALSE(fixture.server.objects().Contains("key"));
  fixture.runtime.Run(fixture.server.WaitUntilIdle());
  EXPECT_TRUE(fixture.server.objects().Contains("key"));
}

// Checks the percentiles, in milliseconds, of the virtual time that `send_request` takes.
void ExpectPercentiles(ModelFixture& fixture, double p50_ms, double p99_ms,
                       const std::function<void()>& send_request) {
  std::vector<double> latencies_ms(50'000);
  for (double& latency_ms : latencies_ms) {
    const TimePoint start_time = fixture.scheduler.GetTime();
    send_request();
    latency_ms = (fixture.scheduler.GetTime() - start_time) / (1.0 * 1ms);
  }
  std::ranges::sort(latencies_ms);
  EXPECT_NEAR(latencies_ms[25'000], p50_ms, 0.02 * p50_ms);
  EXPECT_NEAR(latencies_ms[49'500], p99_ms, 0.04 * p99_ms);
}

TEST(LatencyTest, ModelsHaveTheDocumentedPercentiles) {
  ModelFixture s3({.latency = kS3Latency});
  ExpectPercentiles(s3, 60, 200, [&] { s3.Create("key"); });
  ExpectPercentiles(s3, 25, 100, [&] { std::ignore = s3.Get("key"); });
  s3.server.SetFaults({{.latency_multiplier = 2}});
  ExpectPercentiles(s3, 120, 400, [&] { s3.Create("key"); });
  ModelFixture short_tail({.latency = GetLatencyModels().at("short-tail")});
  ExpectPercentiles(short_tail, 100, 195, [&] { short_tail.Create("key"); });
  ExpectPercentiles(short_tail, 63, 78, [&] { std::ignore = short_tail.Get("key"); });
  ModelFixture express({.latency = kExpressLatency});
  ExpectPercentiles(express, 7, 20, [&] { express.Create("key"); });
  ExpectPercentiles(express, 3, 10, [&] { std::ignore = express.Get("key"); });
}

TEST(LatencyTest, BandwidthAppliesToTheTransferredBytes) {
  ModelFixture fixture({.latency = {.bytes_per_second = kS3Latency.bytes_per_second}});
  fixture.Create("key", std::string(9 << 20, 'x'));
  EXPECT_EQ(fixture.scheduler.GetElapsedTime() / 1ms, 100);
  ASSERT_TRUE(fixture.Get("key", ByteRange{0, 9 << 19}).ok());
  EXPECT_EQ(fixture.scheduler.GetElapsedTime() / 1ms, 150);
}

TEST(LatencyTest, CorrelationKeepsThePercentilesAndMakesNeighboursSimilar) {
  const auto get_mean_step = [](double correlation) {
    StoreModelOptions options{.latency = kExpressLatency};
    options.latency.correlation = correlation;
    ModelFixture fixture(options);
    double sum = 0;
    double previous_logarithm = std::log(7.0);
    for (int count = 0; count < 2000; ++count) {
      const TimePoint start_time = fixture.scheduler.GetTime();
      fixture.Create("key");
      const double logarithm = std::log((fixture.scheduler.GetTime() - start_time) / (1.0 * 1ms));
      sum += std::abs(logarithm - std::exchange(previous_logarithm, logarithm));
    }
    return sum / 2000;
  };
  // The step's standard deviation is proportional to the root of the unshared variance.
  EXPECT_NEAR(get_mean_step(0.75) / get_mean_step(0), 0.5, 0.06);

  const LatencyModel model{.correlation = 0.5};
  SeededRandom random(0, 0);
  std::vector<double> z_scores(50'000);
  TimePoint time;
  std::ranges::generate(z_scores, [&] { return model.DrawZScore(random, 0, "a", time += 100ms); });
  std::ranges::sort(z_scores);
  EXPECT_NEAR(z_scores[25'000], 0, 0.03);
  EXPECT_NEAR(z_scores[49'500], 2.326, 0.08);
}

TEST(LatencyTest, LateVisibilityAppliesAWriteJustBeforeItsReply) {
  ModelFixture fixture({.latency = {.write = {100ms}}, .has_late_visibility = true});
  Duration apply_time{};
  fixture.server.SetObserver(
      [&](const AppliedChange&) { apply_time = fixture.scheduler.GetElapsedTime(); });
  fixture.Create("key");
  EXPECT_EQ(apply_time / 1ms, 99);
  EXPECT_EQ(fixture.scheduler.GetElapsedTime() / 1ms, 100);
}

TEST(LatencyTest, TransfersOfOneClientShareItsBandwidth) {
  ModelFixture fixture({.client_bytes_per_second = 1 << 20});
  ModelStore other_store(fixture.server, "other");
  std::map<std::string, int64_t> end_times_ms;
  const auto put = [&](ModelStore& store, std::string key, size_t size) -> Task<> {
    const PutRequest request{.key = key, .body = Cord(std::string(size, 'x'))};
    EXPECT_TRUE((co_await store.Put(request, fixture.GetDeadline())).ok());
    end_times_ms[key] = fixture.scheduler.GetElapsedTime() / 1ms;
  };
  TaskScope scope(fixture.runtime);
  scope.Spawn(put(fixture.store, "large", 3 << 20));
  scope.Spawn(put(fixture.store, "small", 1 << 20));
  scope.Spawn(put(other_store, "other", 1 << 20));
  fixture.runtime.Run(scope.Join());
  EXPECT_THAT(end_times_ms, ElementsAre(testing::Pair("large", 4000), testing::Pair("other", 1000),
                                        testing::Pair("small", 2000)));
  fixture.server.SetFaults({{.client = "client", .client_bytes_per_second = 1 << 19}});
  ASSERT_TRUE(fixture.Get("small").ok());
  EXPECT_EQ(fixture.scheduler.GetElapsedTime() / 1ms, 6000);
}

TEST(ModelStoreTest, EnforcesTheWriteRateOfEachPrefix) {
  ModelFixture fixture({.enforces_prefix_rates = true});
  EXPECT_NEAR(fixture.CreateConcurrently(GenerateKeys("logs/a/", 4000)), 3500, 1);
  EXPECT_EQ(fixture.CreateConcurrently(GenerateKeys("logs/b/", 3500)), 3500);
  EXPECT_TRUE(fixture.Get("logs/a/000000").ok());
}

TEST(DefectTest, OnlyADefectiveStoreLetsTwoCreatesWin) {
  EXPECT_EQ(ModelFixture().CreateConcurrently({"key", "key"}), 1);
  ModelFixture racing({.defects = {.lets_racing_creates_win = true}});
  EXPECT_EQ(racing.CreateConcurrently({"key", "key"}), 2);
  EXPECT_EQ(racing.Create("key"), StatusCode::kPreconditionFailed);
  ModelFixture ignoring({.defects = {.ignores_conditions = true}});
  ignoring.Create("key");
  EXPECT_EQ(ignoring.Create("key"), StatusCode::kOk);
}

}  // namespace
}  // namespace deed
