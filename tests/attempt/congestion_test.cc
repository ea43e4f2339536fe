#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

#include "attempt/deleter.h"
#include "attempt/reader.h"
#include "attempt/register.h"
#include "attempt/requests.h"
#include "attempt/store_controller.h"
#include "flow/redundancy_budget.h"
#include "runtime/combinators.h"
#include "tests/attempt/store_fixture.h"

namespace deed {
namespace {

using testing::HasSubstr;

class CongestionTest : public StoreFixture {
 protected:
  Attempt CreateAttempt(std::string key, size_t size_bytes = 5,
                        TrafficClass traffic_class = TrafficClass::kControl) {
    return Attempt::Create(
        std::move(key), {.kind = ObjectKind::kPack, .payload = Cord(std::string(size_bytes, 'x'))},
        pool_.CreateAttemptId(), traffic_class);
  }

  // Writes `count` objects at once, and returns the number that are Committed.
  size_t WriteObjects(size_t count, size_t size_bytes = 5,
                      TrafficClass traffic_class = TrafficClass::kControl) {
    TaskScope scope(first_.runtime);
    std::vector<Future<AttemptOutcome>> outcomes;
    for (size_t index = 0; index < count; ++index) {
      outcomes.push_back(SpawnFuture(
          scope, ResolveAttemptToEnd(
                     pool_, CreateAttempt(std::to_string(index), size_bytes, traffic_class))));
    }
    first_.runtime.Run(scope.Join());
    return std::ranges::count_if(outcomes, [](const Future<AttemptOutcome>& outcome) {
      return std::holds_alternative<Committed>(outcome.Get());
    });
  }

  Task<Result<GetReply>> ReadObject(std::string key, Duration timeout, uint64_t length = 1) {
    return ReadVerified(
        pool_, {std::move(key), ByteRange{0, length}, TrafficClass::kBulk},
        [](const GetReply&) { return Status(); }, GetDeadline(timeout));
  }

  static void StartLimit(RequestLimiter& limiter) {
    while (!limiter.IsLimited()) {
      limiter.RecordReply(1, 1);
    }
  }

  PoolAccess& pool_ = first_.pool;
  StoreController& controller_ = *pool_.controller;
};

TEST_F(CongestionTest, ThrottledSegmentBringsNoReadBack) {
  server_.SetFaults({{.throttle = 1, .max_fault_count = 3}});
  EXPECT_TRUE(std::holds_alternative<Committed>(
      first_.runtime.Run(ResolveAttemptToEnd(pool_, CreateAttempt("key"), Priority::kLog))));
  EXPECT_EQ(GetRequestCount(StoreMethod::kPut), 4);
  EXPECT_EQ(GetRequestCount(StoreMethod::kGet), 0);
}

TEST_F(CongestionTest, Any503LimitsTheRateAndKeepsTheReadBack) {
  server_.SetFaults({{.error_before_apply = 0.6}});
  TaskScope scope(first_.runtime);
  for (int index = 0; index < 200; ++index) {
    SpawnFuture(scope, ResolveAttemptToEnd(pool_, CreateAttempt(std::to_string(index))));
    scheduler_.RunFor(10ms);
  }
  first_.runtime.Run(scope.Join());
  EXPECT_EQ(server_.objects().ListKeys().size(), 200);
  EXPECT_GT(first_.GetCounter("attempt.rate_limits_started"), 0);
  EXPECT_GT(first_.GetCounter("attempt.read_backs"), 0);
  EXPECT_EQ(first_.GetCounter("attempt.rejected_writes_resent"), 0);
}

TEST_F(CongestionTest, OutageWith503StartsNoLimit) {
  server_.SetFaults({{.error_before_apply = 1, .max_fault_count = 100}});
  ASSERT_EQ(WriteObjects(50), 50);
  EXPECT_EQ(first_.GetCounter("attempt.rate_limits_started"), 0);
}

TEST_F(CongestionTest, LimitOfOneKeyDoesNotLimitTheNode) {
  server_.SetLimits({.key_writes_per_second = 1});
  ASSERT_TRUE(first_.runtime.Run(CreateRegister(pool_, "head", pb::Head(), GetDeadline())).ok());
  for (uint64_t floor = 1; floor <= 10; ++floor) {
    const auto edit = [floor](pb::Head& head) {
      head.set_floor(floor);
      return true;
    };
    ASSERT_TRUE(
        first_.runtime.Run(UpdateRegister<pb::Head>(pool_, "head", edit, GetDeadline())).ok());
    EXPECT_FALSE(controller_.writes().IsLimited());
  }
  EXPECT_GT(first_.GetCounter("attempt.rejected_writes_resent"), 10);
}

TEST_F(CongestionTest, PrioritiesShareALimitByWeight) {
  RequestLimiter& limiter = controller_.writes();
  StartLimit(limiter);
  std::array<int, 4> permit_counts{};
  const auto take_permits = [&](Priority priority) -> Task<> {
    while ((co_await limiter.Acquire(priority, kNoDeadline)).ok()) {
      ++permit_counts[std::to_underlying(priority)];
    }
  };
  TaskScope scope(first_.runtime);
  for (const Priority priority : {Priority::kBackground, Priority::kData, Priority::kLog}) {
    scope.Spawn(take_permits(priority));
  }
  scheduler_.RunFor(10s);
  ASSERT_EQ(limiter.GetLimit(), 16);
  EXPECT_THAT(permit_counts, testing::Pointwise(testing::DoubleNear(3), {140, 0, 15, 5}));
}

TEST_F(CongestionTest, TakeoverHasAReserveOfWritesThatDoesNotDelayTheLog) {
  RequestLimiter& limiter = controller_.writes();
  StartLimit(limiter);
  const TimePoint start_time = scheduler_.GetTime();
  int permit_count = 0;
  while (first_.runtime.Run(limiter.Acquire(Priority::kControl, start_time)).ok()) {
    ++permit_count;
  }
  EXPECT_THAT(permit_count, testing::AllOf(testing::Ge(256), testing::Le(258)));
  EXPECT_TRUE(first_.runtime.Run(limiter.Acquire(Priority::kLog, GetDeadline(150ms))).ok());
}

TEST_F(CongestionTest, ThrottledConfigurationRequestSlowsNoOther) {
  int try_count = 0;
  const auto send = [&](TimePoint) -> Task<Result<bool>> {
    ++try_count;
    co_return Status(StatusCode::kOverloaded, "SlowDown");
  };
  EXPECT_FALSE(first_.runtime.Run(SendWithRetries(pool_, GetDeadline(), send)).ok());
  EXPECT_GT(try_count, 50);
  EXPECT_FALSE(controller_.AreReadsThrottled());
  EXPECT_TRUE(controller_.DescribeLimits().empty());
}

TEST_F(CongestionTest, StalledKeyRangeDelaysNoOtherAndGetsFewRequests) {
  for (const char* key : {"logs/aa/0", "logs/ab/0"}) {
    ASSERT_TRUE(server_.objects().Overwrite(key, Cord("bytes")).ok());
  }
  server_.SetFaults({{.key_prefix = "logs/aa/", .methods = {StoreMethod::kGet}, .drop_reply = 1}});
  TaskScope scope(first_.runtime);
  std::vector<Future<Result<GetReply>>> replies;
  for (int index = 0; index < 1000; ++index) {
    SpawnFuture(scope, ReadObject("logs/aa/0", 2s));
    replies.push_back(SpawnFuture(scope, ReadObject("logs/ab/0", 50ms)));
    scheduler_.RunFor(10ms);
  }
  first_.runtime.Run(scope.Join());
  EXPECT_TRUE(std::ranges::all_of(replies, [](const auto& reply) { return reply.Get().ok(); }));
  EXPECT_LE(GetRequestCount(StoreMethod::kGet), 1000 + 100);
}

TEST_F(CongestionTest, LostSegmentsAreSentAgainAtTheFirstAnswer) {
  constexpr size_t kSegmentCount = 50;
  server_.SetFaults({{.methods = {StoreMethod::kPut, StoreMethod::kGet}, .drop_reply = 1}});
  TaskScope scope(first_.runtime);
  for (size_t index = 0; index < kSegmentCount; ++index) {
    SpawnFuture(scope, ResolveAttemptToEnd(pool_, CreateAttempt(std::to_string(index), 600'000),
                                           Priority::kLog));
  }
  scheduler_.RunFor(2s);
  server_.DropObjects();
  server_.SetFaults({});
  EXPECT_TRUE(scheduler_.RunUntil([&] { return scope.size() == 0; }, 600ms));
  EXPECT_EQ(server_.objects().ListKeys().size(), kSegmentCount);
}

TEST_F(CongestionTest, ExcessReadsAreOverloadedAndTheOthersSucceed) {
  ASSERT_EQ(WriteObjects(1), 1);
  server_.SetLimits({.reads_per_second = 100});
  TaskScope scope(first_.runtime);
  std::vector<Future<Result<GetReply>>> replies;
  const auto send_reads = [&](int count) {
    for (int index = 0; index < count; ++index) {
      replies.push_back(SpawnFuture(scope, ReadObject("0", 2s)));
      scheduler_.RunFor(2ms);
    }
  };
  send_reads(5000);  // The limit converges.
  replies.clear();
  const uint64_t initial_request_count = GetRequestCount(StoreMethod::kGet);
  send_reads(5000);
  EXPECT_LE(GetRequestCount(StoreMethod::kGet) - initial_request_count, 1100);
  scheduler_.RunFor(2s);
  std::map<StatusCode, int> counts;
  for (const Future<Result<GetReply>>& reply : replies) {
    ASSERT_TRUE(reply.IsReady());
    ++counts[reply.Get().code()];
  }
  EXPECT_GE(counts[StatusCode::kOk], 900);
  EXPECT_EQ(counts[StatusCode::kOk] + counts[StatusCode::kOverloaded], 5000);
}

TEST_F(CongestionTest, ThrottledKeyRangeDelaysNoOther) {
  for (const char* key : {"blobs/a", "blobs/b"}) {
    ASSERT_TRUE(server_.objects().Overwrite(key, Cord("bytes")).ok());
  }
  server_.SetFaults(
      {{.key_prefix = "blobs/a", .methods = {StoreMethod::kGet}, .max_requests_per_second = 20}});
  TaskScope scope(first_.runtime);
  std::vector<Future<Result<GetReply>>> replies;
  for (int index = 0; index < 1000; ++index) {
    SpawnFuture(scope, ReadObject("blobs/a", 2s));
    replies.push_back(SpawnFuture(scope, ReadObject("blobs/b", 500ms)));
    scheduler_.RunFor(10ms);
  }
  EXPECT_TRUE(controller_.read_windows().SelectGate("blobs/a", Priority::kData)->IsThrottled());
  EXPECT_FALSE(controller_.AreReadsThrottled());
  first_.runtime.Run(scope.Join());
  EXPECT_TRUE(std::ranges::all_of(replies, [](const auto& reply) { return reply.Get().ok(); }));
}

TEST_F(CongestionTest, ReadRecoversSoonAfterItsRepliesWereLost) {
  ASSERT_EQ(WriteObjects(1), 1);
  server_.SetFaults({{.methods = {StoreMethod::kGet}, .drop_reply = 1}});
  TaskScope scope(first_.runtime);
  const Future<Result<GetReply>> reply = SpawnFuture(scope, ReadObject("0", 30s));
  scheduler_.RunFor(4s);
  server_.SetFaults({});
  ASSERT_TRUE(scheduler_.RunUntil([&] { return reply.IsReady(); }, 2s));
  EXPECT_TRUE(reply.Get().ok());
}

TEST_F(CongestionTest, StalledReadsSendFewHedgesAndRecoverTogether) {
  constexpr size_t kReadCount = 200;
  ASSERT_EQ(WriteObjects(1), 1);
  server_.SetFaults({{.methods = {StoreMethod::kGet}, .drop_reply = 1}});
  TaskScope scope(first_.runtime);
  std::vector<Future<Result<GetReply>>> replies(kReadCount);
  std::ranges::generate(replies, [&] { return SpawnFuture(scope, ReadObject("0", 30s)); });
  scheduler_.RunFor(5s);
  EXPECT_LE(first_.GetCounter("attempt.hedged_reads"), 60);
  server_.SetFaults({});
  EXPECT_TRUE(scheduler_.RunUntil(
      [&] { return std::ranges::all_of(replies, &Future<Result<GetReply>>::IsReady); }, 3s));
}

TEST_F(CongestionTest, StalledWritesSendFewBytesAndRecoverTogether) {
  constexpr size_t kWriteCount = 64;
  constexpr size_t kSizeBytes = size_t{512} << 10;
  server_.SetFaults({{.methods = {StoreMethod::kPut, StoreMethod::kGet}, .drop_reply = 1}});
  TaskScope scope(first_.runtime);
  for (size_t index = 0; index < kWriteCount; ++index) {
    SpawnFuture(scope,
                ResolveAttemptToEnd(pool_, CreateAttempt(std::to_string(index), kSizeBytes)));
  }
  scheduler_.RunFor(30s);
  server_.SetFaults({});
  EXPECT_TRUE(scheduler_.RunUntil([&] { return scope.size() == 0; }, 3s));
  EXPECT_LE(server_.GetCounters().uploaded_bytes, 2 * kWriteCount * kSizeBytes);
}

TEST(RedundancyBudgetTest, SmallRequestsDoNotPayForLargeCopies) {
  constexpr size_t kLargeBytes = size_t{1} << 20;
  const FlowTuning tuning;
  RedundancyBudget budget(tuning);
  size_t first_bytes = 0;
  size_t copied_bytes = 0;
  for (int index = 0; index < 16'000; ++index) {
    const size_t size_bytes = index % 16 == 0 ? kLargeBytes : 100;
    budget.RecordAnswer(size_bytes);
    first_bytes += size_bytes;
    copied_bytes += size_bytes == kLargeBytes && budget.TrySpend(size_bytes) ? size_bytes : 0;
  }
  EXPECT_GE(copied_bytes, first_bytes / 8);
  EXPECT_LE(copied_bytes, (first_bytes / 8) + (9 * kLargeBytes));
}

TEST(RedundancyBudgetTest, OnlyAnswersPayForHedgesBeyondTheBurst) {
  const FlowTuning tuning;
  RedundancyBudget budget(tuning);
  int hedge_count = 0;
  while (budget.TrySpend(0)) {
    ++hedge_count;
  }
  EXPECT_EQ(hedge_count, 24);
  for (int index = 0; index < 8; ++index) {
    EXPECT_FALSE(budget.TrySpend(0));
    budget.RecordAnswer(0);
  }
  EXPECT_TRUE(budget.TrySpend(0));
}

TEST_F(CongestionTest, TransfersOnASlowLinkAreSentOnce) {
  constexpr size_t kObjectCount = 24;
  constexpr size_t kObjectBytes = size_t{1} << 20;
  server_.SetFaults({{.client_bytes_per_second = 512 << 10}});
  EXPECT_EQ(WriteObjects(kObjectCount, kObjectBytes, TrafficClass::kBulk), kObjectCount);
  EXPECT_LE(GetRequestCount(StoreMethod::kPut), kObjectCount * 11 / 10);
  EXPECT_EQ(controller_.GetLinkState(), LinkState::kCongested);

  const uint64_t initial_request_count = GetRequestCount(StoreMethod::kGet);
  const auto read = [&](size_t index) -> Task<Status> {
    co_return (co_await ReadObject(std::to_string(index), 2min, kObjectBytes)).status();
  };
  EXPECT_TRUE(first_.runtime.Run(RunInParallel(first_.runtime, kObjectCount, 64, read)).ok());
  EXPECT_LE(GetRequestCount(StoreMethod::kGet) - initial_request_count, kObjectCount * 11 / 10);
}

TEST_F(CongestionTest, DeletesConvergeToTheLimitAndLoseNoKey) {
  constexpr size_t kKeyCount = 60'000;
  std::vector<std::string> keys;
  for (size_t index = 0; index < kKeyCount; ++index) {
    keys.push_back(std::to_string(index));
  }
  ASSERT_EQ(WriteObjects(100), 100);
  server_.SetLimits({.writes_per_second = 1000});
  const TimePoint start_time = scheduler_.GetTime();
  const auto refused = first_.runtime.Run(DeleteKeys(pool_, keys, GetDeadline(10min)));
  ASSERT_TRUE(refused.ok());
  EXPECT_TRUE(refused->empty());
  EXPECT_EQ(server_.GetCounters().object_count, 0);
  EXPECT_LE(scheduler_.GetTime() - start_time, 75s);
  EXPECT_LE(server_.GetCounters().delete_key_count, kKeyCount * 3 / 2);
}

TEST_F(CongestionTest, RejectedBodyEndsAResolutionAndIsNamed) {
  server_.SetDefects({.max_body_bytes = 1000});
  const AttemptOutcome outcome =
      first_.runtime.Run(ResolveAttemptToEnd(pool_, CreateAttempt("key", 2000)));
  EXPECT_EQ(GetStoreErrorKind(std::get<Unresolved>(outcome).cause), StoreErrorKind::kBodyTooLarge);
  EXPECT_THAT(controller_.GetRepeatedError(), HasSubstr("413"));
}

TEST_F(CongestionTest, RepeatedErrorIsNamedWhileItLasts) {
  server_.SetFaults({{.error_before_apply = 1}});
  TaskScope scope(first_.runtime);
  SpawnFuture(scope, ResolveAttemptToEnd(pool_, CreateAttempt("key")));
  scheduler_.RunFor(1min);
  EXPECT_THAT(controller_.AddRepeatedError({StatusCode::kUnavailable, "timeout"}).message(),
              HasSubstr("timeout; a store request keeps failing: PUT"));
  server_.SetFaults({});
  scheduler_.RunFor(1min);
  EXPECT_EQ(controller_.GetRepeatedError(), "");
}

}  // namespace
}  // namespace deed
