#include "attempt/resolver.h"

#include <gtest/gtest.h>

#include "attempt/corruption_detector.h"
#include "runtime/combinators.h"
#include "tests/attempt/store_fixture.h"

namespace deed {
namespace {

class ResolverTest : public StoreFixture {
 protected:
  static Attempt CreateAttempt(sim::StoreClient& client, std::string key = "key") {
    return Attempt::Create(std::move(key), {.kind = ObjectKind::kPack, .payload = Cord("bytes")},
                           client.pool.CreateAttemptId());
  }

  AttemptOutcome Resolve(sim::StoreClient& client, const Attempt& attempt, Duration timeout = 30s) {
    return client.runtime.Run(ResolveAttempt(client.pool, attempt, GetDeadline(timeout)));
  }

  AttemptId GetAuthor() { return DecodeTrailer(server_.objects().Get("key")->body)->attempt_id; }
};

TEST_F(ResolverTest, HealthyWriteTakesOneRequest) {
  const AttemptOutcome outcome = Resolve(first_, CreateAttempt(first_));
  EXPECT_EQ(std::get<Committed>(outcome).token, VersionToken{server_.objects().Get("key")->etag});
  EXPECT_EQ(GetRequestCount(StoreMethod::kPut), 1);
  EXPECT_EQ(GetRequestCount(StoreMethod::kGet), 0);
}

TEST_F(ResolverTest, AppliedWriteWithLostReplyIsCommittedByReadBack) {
  server_.SetFaults({{.drop_reply = 1}});
  EXPECT_TRUE(std::holds_alternative<Committed>(Resolve(first_, CreateAttempt(first_))));
  EXPECT_EQ(first_.GetCounter("attempt.committed_by_read_back"), 1);
  EXPECT_LT(scheduler_.GetElapsedTime(), 1s);
}

TEST_F(ResolverTest, OneOfTwoWritersOfIdenticalContentIsTheAuthor) {
  server_.SetFaults({{.drop_reply = 1}});
  for (int round = 0; round < 20; ++round) {
    const Attempt first_attempt = CreateAttempt(first_);
    const Attempt second_attempt = CreateAttempt(second_);
    TaskScope scope(first_.runtime);
    const auto first_outcome =
        SpawnFuture(scope, ResolveAttempt(first_.pool, first_attempt, GetDeadline()));
    const AttemptOutcome second_outcome = Resolve(second_, second_attempt);
    scheduler_.RunFor(20s);

    const bool is_first_author = GetAuthor() == first_attempt.id;
    EXPECT_TRUE(
        std::holds_alternative<Committed>(is_first_author ? first_outcome.Get() : second_outcome));
    EXPECT_TRUE(
        std::holds_alternative<Conflict>(is_first_author ? second_outcome : first_outcome.Get()));
    ASSERT_TRUE(server_.objects().Delete("key").ok());
  }
}

TEST_F(ResolverTest, AbsenceOnReadBackLeavesALateWriteUnresolved) {
  server_.SetFaults({{.late_apply = 1, .late_apply_ms = 600'000}});
  const Attempt attempt = CreateAttempt(first_);
  EXPECT_TRUE(std::holds_alternative<Unresolved>(Resolve(first_, attempt, 5s)));
  EXPECT_GT(first_.GetCounter("attempt.read_back_absent"), 0);
  EXPECT_FALSE(server_.objects().Contains("key"));

  scheduler_.RunFor(11min);
  EXPECT_EQ(GetAuthor(), attempt.id);
  EXPECT_TRUE(std::holds_alternative<Committed>(Resolve(first_, attempt)));
}

TEST_F(ResolverTest, LateWriteLosesToAWriterThatCameLater) {
  server_.SetFaults({{.client = "first", .late_apply = 1, .late_apply_ms = 60'000}});
  const Attempt attempt = CreateAttempt(first_);
  EXPECT_TRUE(std::holds_alternative<Unresolved>(Resolve(first_, attempt, 5s)));
  EXPECT_TRUE(std::holds_alternative<Committed>(Resolve(second_, CreateAttempt(second_))));
  scheduler_.RunFor(2min);
  EXPECT_TRUE(std::holds_alternative<Conflict>(Resolve(first_, attempt)));
}

TEST_F(ResolverTest, PreconditionFailureFromOwnHiddenCopyIsCommitted) {
  server_.SetFaults({{.duplicate_apply = 1}});
  EXPECT_TRUE(std::holds_alternative<Committed>(Resolve(first_, CreateAttempt(first_))));
  EXPECT_EQ(first_.GetCounter("attempt.committed_by_read_back"), 1);
  EXPECT_EQ(GetRequestCount(StoreMethod::kPut), 1);
}

TEST_F(ResolverTest, SpuriousPreconditionFailureIsRetransmitted) {
  server_.SetFaults({{.spurious_412 = 1, .max_fault_count = 3}});
  const Attempt attempt = CreateAttempt(first_);
  EXPECT_TRUE(std::holds_alternative<Committed>(Resolve(first_, attempt)));
  EXPECT_EQ(server_.objects().Get("key")->body, attempt.request.body);
}

TEST_F(ResolverTest, PreconditionFailureWithoutAReadIsUnresolved) {
  ASSERT_TRUE(std::holds_alternative<Committed>(Resolve(second_, CreateAttempt(second_))));
  server_.SetFaults({{.read_error = 1}});
  EXPECT_TRUE(std::holds_alternative<Unresolved>(Resolve(first_, CreateAttempt(first_))));
}

TEST_F(ResolverTest, CorruptReadBackOfOwnWriteIsNoConflict) {
  server_.SetFaults({{.drop_reply = 1, .corrupt_read = 1}});
  const AttemptOutcome outcome = Resolve(first_, CreateAttempt(first_));
  EXPECT_EQ(std::get<Unresolved>(outcome).cause.code(), StatusCode::kUnavailable);
}

TEST_F(ResolverTest, DamagedObjectIsReportedAsCorruptAndIsNoConflict) {
  const Attempt attempt = CreateAttempt(first_);
  ASSERT_TRUE(server_.objects().Overwrite(attempt.request.key, Cord("not an object")).ok());
  EXPECT_EQ(std::get<Unresolved>(Resolve(first_, attempt)).cause.code(), StatusCode::kCorrupt);
}

TEST_F(ResolverTest, RetryBudgetBoundsTheAddedWritesOfABrownout) {
  constexpr int kWriteCount = 2000;
  server_.SetFaults({{.latency_multiplier = 10}});
  TaskScope scope(first_.runtime);
  std::vector<Future<AttemptOutcome>> outcomes;
  for (int index = 0; index < kWriteCount; ++index) {
    const Attempt attempt = CreateAttempt(first_, std::to_string(index));
    outcomes.push_back(SpawnFuture(scope, ResolveAttempt(first_.pool, attempt, GetDeadline())));
    scheduler_.RunFor(5ms);
  }
  ASSERT_TRUE(first_.runtime.Run(scope.Join()));
  for (const Future<AttemptOutcome>& outcome : outcomes) {
    EXPECT_TRUE(std::holds_alternative<Committed>(outcome.Get()));
  }
  // The budget is 16 retransmissions, and one more for every 8 writes.
  EXPECT_LE(GetRequestCount(StoreMethod::kPut), kWriteCount + 16 + kWriteCount / 8);
}

TEST_F(ResolverTest, OutageDoesNotCountAsLatencyButASlowStoreDoes) {
  TaskScope scope(first_.runtime);
  const auto start_writes = [&](const std::string& key_prefix) {
    for (int index = 0; index < 64; ++index) {
      const Attempt attempt = CreateAttempt(first_, key_prefix + std::to_string(index));
      SpawnFuture(scope, ResolveAttemptToEnd(first_.pool, attempt));
    }
  };
  server_.SetFaults({{.error_before_apply = 1, .read_error = 1}});
  start_writes("outage");
  scheduler_.RunFor(20s);
  server_.SetFaults({});
  ASSERT_TRUE(first_.runtime.Run(scope.Join()));
  EXPECT_LT(first_.pool.control_writes.latency.median(), 500ms);

  server_.SetFaults({{.latency_multiplier = 50}});
  start_writes("slow");
  ASSERT_TRUE(first_.runtime.Run(scope.Join()));
  EXPECT_GT(first_.pool.control_writes.latency.median(), 1s);
}

TEST(CorruptionDetectorTest, TinyReplyMustRepeatMoreOften) {
  for (const auto& [size, expected_count] : {std::pair(31, 12), std::pair(32, 6)}) {
    CorruptionDetector detector;
    int reply_count = 1;
    while (!detector.RecordCorruptReply(Cord(std::string(size, 'x')))) {
      ++reply_count;
    }
    EXPECT_EQ(reply_count, expected_count);
  }
}

TEST_F(ResolverTest, ResolutionToEndOutlastsAnOutage) {
  server_.SetFaults({{.error_before_apply = 1, .read_error = 1}});
  TaskScope scope(first_.runtime);
  const Future<AttemptOutcome> outcome =
      SpawnFuture(scope, ResolveAttemptToEnd(first_.pool, CreateAttempt(first_)));
  scheduler_.RunFor(10min);
  EXPECT_FALSE(outcome.IsReady());
  server_.SetFaults({});
  ASSERT_TRUE(scheduler_.RunUntil([&] { return outcome.IsReady(); }, 2s));
  EXPECT_TRUE(std::holds_alternative<Committed>(outcome.Get()));
}

}  // namespace
}  // namespace deed
