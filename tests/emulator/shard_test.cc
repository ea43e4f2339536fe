#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "emulator/emulator.h"
#include "runtime/combinators.h"
#include "store/s3_store.h"
#include "tests/net/test_support.h"

namespace deed {
namespace {

using ::testing::ElementsAre;

constexpr size_t kShardCount = 3;

// Each shard has a client of its own.
class ShardTest : public ::testing::Test {
 public:
  ~ShardTest() override {
    loop.RunBlocking([this]() -> Task<> {
      stores.clear();
      co_return;
    });
  }

  void StartShards(uint64_t max_local_bytes = ShardOptions().max_local_bytes) {
    // The shards must know each other's ports in advance, so unsharded emulators reserve them.
    std::vector<std::string> urls;
    for (size_t index = 0; index < kShardCount; ++index) {
      urls.push_back(shards.emplace_back(GetValue(Emulator::Start({})))->GetEndpoint());
    }
    for (size_t index = 0; index < kShardCount; ++index) {
      shards[index].reset();
      shards[index] =
          GetValue(Emulator::Start({.listen_address = urls[index].substr(sizeof("http://") - 1),
                                    .shards = {urls, index, max_local_bytes}}));
      const EmulatorCredentials credentials;
      const StoreOptions options{.pool_url = "s3://deed/pool",
                                 .endpoint = urls[index],
                                 .region = "us-east-1",
                                 .access_key_id = credentials.access_key_id,
                                 .secret_access_key = credentials.secret_access_key};
      loop.RunBlocking([&]() -> Task<> {
        stores.push_back(GetValue(CreateS3Store(loop, options)));
        co_return;
      });
    }
  }

  TimePoint GetDeadline() { return loop.GetTime() + kTestTimeout; }

  Result<VersionToken> Put(size_t shard, PutRequest request) {
    return loop.RunBlocking([&] { return stores[shard]->Put(request, GetDeadline()); });
  }

  Result<GetReply> Get(size_t shard, GetRequest request) {
    return loop.RunBlocking([&] { return stores[shard]->Get(request, GetDeadline()); });
  }

  std::vector<std::string> ListKeys(size_t shard) {
    std::vector<std::string> keys;
    ListRequest request;
    do {
      const ListReply page =
          GetValue(loop.RunBlocking([&] { return stores[shard]->List(request, GetDeadline()); }));
      for (const ListedObject& object : page.objects) {
        keys.push_back(object.key);
      }
      request.continuation_token = page.continuation_token;
    } while (!request.continuation_token.empty());
    return keys;
  }

  // Returns the keys in ascending order. Each is in a group of its own.
  std::vector<std::string> PutKeys(size_t count, size_t writing_shard_count = kShardCount) {
    std::vector<std::string> keys;
    for (size_t index = 0; index < count; ++index) {
      keys.push_back(fmt::format("{:04}/key", index));
      EXPECT_TRUE(
          Put(index % writing_shard_count, {.key = keys.back(), .body = Cord("body")}).ok());
    }
    return keys;
  }

  StoreCounters GetCounters(size_t shard) { return shards[shard]->model().statistics().GetTotal(); }

  EventLoop loop;
  std::vector<std::unique_ptr<Emulator>> shards;
  std::vector<std::unique_ptr<ObjectStore>> stores;
};

TEST_F(ShardTest, FirstWriterOwnsAKeyAndEveryShardServesIt) {
  StartShards();
  EXPECT_EQ(Get(2, {.key = "log/0000"}).code(), StatusCode::kMissingObject);
  const VersionToken token = GetValue(Put(1, {.key = "log/0000", .body = Cord("first")}));
  EXPECT_EQ(GetValue(Get(2, {.key = "log/0000", .range = ByteRange{.length = 3}})).body, "rst");
  EXPECT_EQ(Put(0, {.key = "log/0000"}).code(), StatusCode::kPreconditionFailed);
  EXPECT_TRUE(Put(0, {.key = "log/0000", .body = Cord("second"), .if_match = token}).ok());
  EXPECT_EQ(GetValue(Get(1, {.key = "log/0000"})).body, "second");
  EXPECT_EQ(GetCounters(1).object_count, 1);
  EXPECT_EQ(GetCounters(1).GetRequestCount(StoreMethod::kPut), 3);
  EXPECT_EQ(GetCounters(0).GetRequestCount(StoreMethod::kPut), 0);
}

TEST_F(ShardTest, OneOfRacingCreatesOnAllShardsWins) {
  StartShards();
  constexpr size_t kKeyCount = 200;
  std::vector<int> winner_counts(kKeyCount);
  const auto create = [&](size_t index) -> Task<Status> {
    const PutRequest request{.key = fmt::format("{}/key", index / kShardCount)};
    const Result<VersionToken> reply =
        co_await stores[index % kShardCount]->Put(request, GetDeadline());
    winner_counts[index / kShardCount] += reply.ok() ? 1 : 0;
    co_return Status();
  };
  ASSERT_TRUE(
      loop.RunBlocking([&] { return RunInParallel(loop, kKeyCount * kShardCount, 30, create); })
          .ok());
  EXPECT_THAT(winner_counts, ::testing::Each(1));
}

TEST_F(ShardTest, ListingAndDeletionCoverAllShardsAndCountOnce) {
  StartShards();
  std::vector<std::string> keys = PutKeys(1100);
  EXPECT_EQ(ListKeys(0), keys);
  EXPECT_EQ(GetCounters(0).GetRequestCount(StoreMethod::kList), 2);
  shards[0]->model().SetFaults({{.short_list = 0.5}});
  EXPECT_EQ(ListKeys(0), keys);

  const std::vector<std::string> deleted_keys(keys.begin(), keys.begin() + 1000);
  EXPECT_TRUE(GetValue(loop.RunBlocking([&] {
                return stores[0]->Delete(deleted_keys, GetDeadline());
              })).empty());
  keys.erase(keys.begin(), keys.begin() + 1000);
  EXPECT_EQ(ListKeys(1), keys);
  EXPECT_EQ(GetCounters(1).GetRequestCount(StoreMethod::kDelete), 0);
  EXPECT_EQ(GetCounters(1).deleted_object_count, 333);
}

TEST_F(ShardTest, OwnersFaultsReachTheClientsOfOtherShards) {
  StartShards();
  const std::string key = PutKeys(1).front();
  shards[0]->model().SetFaults({{.throttle = 1}});
  EXPECT_EQ(Get(1, {.key = key}).code(), StatusCode::kOverloaded);
  shards[0]->model().SetFaults({{.truncated_read = 1}});
  EXPECT_EQ(Get(1, {.key = key}).code(), StatusCode::kUnavailable);
}

TEST_F(ShardTest, RequestLimitsHoldForAllShardsTogether) {
  StartShards();
  const std::vector<std::string> keys = PutKeys(kShardCount);
  for (const auto& shard : shards) {
    shard->model().limiter().SetLimits({.writes_per_second = 0.001});
  }
  size_t success_count = 0;
  const auto create = [&](size_t index) -> Task<Status> {
    const PutRequest request{.key = fmt::format("new/{}/key", index)};
    const Result<VersionToken> reply =
        co_await stores[index % kShardCount]->Put(request, GetDeadline());
    success_count += reply.ok() ? 1 : 0;
    co_return reply.code() == StatusCode::kOverloaded ? Status() : reply.status();
  };
  ASSERT_TRUE(loop.RunBlocking([&] { return RunInParallel(loop, 90, 30, create); }).ok());
  EXPECT_EQ(success_count, 1);
  EXPECT_EQ(GetValue(Get(1, {.key = keys[2]})).body, "body");

  shards[0]->model().limiter().SetLimits({.writes_per_second = 0.001});
  const auto failures =
      GetValue(loop.RunBlocking([&] { return stores[1]->Delete(keys, GetDeadline()); }));
  ASSERT_EQ(failures.size(), 2);
  EXPECT_EQ(Get(1, {.key = keys[0]}).code(), StatusCode::kMissingObject);
  EXPECT_TRUE(Get(1, {.key = keys[2]}).ok());
}

TEST_F(ShardTest, MissingShardIsAnErrorAndNeverAnAbsentKey) {
  StartShards();
  const std::vector<std::string> keys = PutKeys(30, 1);
  shards[0].reset();
  for (const std::string& key : keys) {
    EXPECT_EQ(Get(1, {.key = key}).code(), StatusCode::kUnavailable);
  }
}

TEST_F(ShardTest, FullShardSpreadsNewKeys) {
  StartShards(/*max_local_bytes=*/0);
  const std::vector<std::string> keys = PutKeys(60, 1);
  EXPECT_GT(GetCounters(1).object_count, 0);
  EXPECT_GT(GetCounters(2).object_count, 0);
  EXPECT_EQ(ListKeys(2), keys);
}

TEST(ShardOptionsTest, RejectsAnIndexOutsideTheShards) {
  EXPECT_EQ(Emulator::Start({.shards = {{"http://127.0.0.1:1"}, 1}}).code(),
            StatusCode::kInvalidArgument);
}

TEST(MergePagesTest, EndsAtTheShortestTruncatedPageAndJoinsCommonPrefixes) {
  const S3ListPage page =
      MergePages({{.common_prefixes = {"a/", "b/"}, .next_start_after = "b/"},
                  {.objects = {{.key = "a"}, {.key = "c"}}, .common_prefixes = {"a/"}}},
                 10);
  EXPECT_THAT(page.objects, ElementsAre(::testing::Field(&S3ListedObject::key, "a")));
  EXPECT_THAT(page.common_prefixes, ElementsAre("a/", "b/"));
  EXPECT_EQ(page.next_start_after, "b/");
}

}  // namespace
}  // namespace deed
