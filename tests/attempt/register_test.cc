#include "attempt/register.h"

#include <gtest/gtest.h>

#include "attempt/reader.h"
#include "runtime/combinators.h"
#include "tests/attempt/store_fixture.h"

namespace deed {
namespace {

class RegisterTest : public StoreFixture {
 protected:
  Task<Result<Revision<pb::Head>>> IncrementFloor(sim::StoreClient& client) {
    const auto increment = [](pb::Head& head) {
      head.set_floor(head.floor() + 1);
      return true;
    };
    const TimePoint deadline = GetDeadline(10min);
    DEED_CO_ASSIGN_OR_RETURN(const Revision<pb::Head> base,
                             co_await FindRegister<pb::Head>(client.pool, "key", deadline));
    co_return co_await UpdateRegister<pb::Head>(client.pool, "key", increment, deadline, base);
  }

  void WriteRevisions(int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_TRUE(second_.runtime.Run(IncrementFloor(second_)).ok());
    }
  }

  StoredRevision Read() {
    return *first_.runtime.Run(FindRevision(first_.pool, "key", GetDeadline()));
  }

  Attempt PrepareAttempt() { return PrepareOverwrite(first_.pool, "key", Read(), "").second; }

  // Applies `attempt` without its writer's knowledge.
  void ApplyAttempt(const Attempt& attempt) {
    ASSERT_TRUE(server_.objects().Overwrite("key", attempt.request.body).ok());
  }

  AttemptOutcome Resolve(const Attempt& attempt) {
    return first_.runtime.Run(ResolveAttempt(first_.pool, attempt, GetDeadline()));
  }
};

TEST_F(RegisterTest, CurrentRevisionIsCommittedWithItsToken) {
  const Attempt attempt = PrepareAttempt();
  ApplyAttempt(attempt);
  EXPECT_EQ(std::get<Committed>(Resolve(attempt)).token, Read().token);
}

TEST_F(RegisterTest, RevisionInTheHistoryIsCommittedWithoutAToken) {
  const Attempt attempt = PrepareAttempt();
  ApplyAttempt(attempt);
  WriteRevisions(8);
  EXPECT_EQ(std::get<Committed>(Resolve(attempt)).token, std::nullopt);
}

TEST_F(RegisterTest, OtherAttemptAtTheSameRevisionIsAConflict) {
  const Attempt attempt = PrepareAttempt();
  WriteRevisions(1);
  EXPECT_TRUE(std::holds_alternative<Conflict>(Resolve(attempt)));
  WriteRevisions(8);
  EXPECT_TRUE(std::holds_alternative<Conflict>(Resolve(attempt)));
}

TEST_F(RegisterTest, RevisionOlderThanTheHistoryIsUnresolved) {
  const Attempt winner = PrepareAttempt();
  const Attempt loser = PrepareAttempt();
  ApplyAttempt(winner);
  WriteRevisions(9);
  EXPECT_TRUE(std::holds_alternative<Unresolved>(Resolve(winner)));
  EXPECT_TRUE(std::holds_alternative<Unresolved>(Resolve(loser)));
  EXPECT_EQ(first_.GetCounter("attempt.history_overflows"), 2);
}

TEST_F(RegisterTest, UnchangedObjectOnReadBackIsUnresolved) {
  WriteRevisions(1);
  const Attempt attempt = PrepareAttempt();
  server_.SetFaults({{.late_apply = 1, .late_apply_ms = 60'000}});
  EXPECT_TRUE(std::holds_alternative<Unresolved>(Resolve(attempt)));
  scheduler_.RunFor(2min);
  EXPECT_EQ(Read().attempt_id, attempt.id);
}

TEST_F(RegisterTest, IdenticalConcurrentEditsApplyOnceEachUnderFaults) {
  server_.SetFaults({{.drop_reply = 0.2,
                      .error_after_apply = 0.1,
                      .late_apply = 0.1,
                      .duplicate_apply = 0.2,
                      .spurious_412 = 0.1,
                      .corrupt_read = 0.05}});
  constexpr int kRoundCount = 100;
  for (int round = 0; round < kRoundCount; ++round) {
    TaskScope scope(first_.runtime);
    const auto first_revision = SpawnFuture(scope, IncrementFloor(first_));
    const auto second_revision = second_.runtime.Run(IncrementFloor(second_));
    ASSERT_TRUE(first_.runtime.Run(first_revision.Wait()));
    ASSERT_TRUE(first_revision.Get().ok() && second_revision.ok());
    EXPECT_NE(first_revision.Get()->value.floor(), second_revision->value.floor());
  }
  EXPECT_EQ(Read().contents.revision(), 2 * kRoundCount);
}

TEST_F(RegisterTest, ReadRetriesADamagedReplyAndReportsADamagedObject) {
  WriteRevisions(1);
  server_.SetFaults({{.corrupt_read = 1, .max_fault_count = 20}});
  EXPECT_EQ(Read().contents.revision(), 1);
  ASSERT_TRUE(server_.objects().Corrupt("key", 0).ok());
  EXPECT_EQ(first_.runtime.Run(FindRevision(first_.pool, "key", GetDeadline())).code(),
            StatusCode::kCorrupt);
}

TEST_F(RegisterTest, MissingRegisterIsCorruptAndIsNotCreated) {
  const auto edit = [](pb::Head&) { return true; };
  EXPECT_EQ(
      first_.runtime.Run(UpdateRegister<pb::Head>(first_.pool, "key", edit, GetDeadline())).code(),
      StatusCode::kCorrupt);
  EXPECT_FALSE(server_.objects().Contains("key"));
}

TEST_F(RegisterTest, RevisionThatGoesBackwardsStopsAllRequests) {
  WriteRevisions(1);
  const Cord first_revision = server_.objects().Get("key")->body;
  WriteRevisions(1);
  const Attempt attempt = PrepareAttempt();
  ASSERT_TRUE(server_.objects().Overwrite("key", first_revision).ok());
  EXPECT_EQ(first_.runtime.Run(FindRevision(first_.pool, "key", GetDeadline())).code(),
            StatusCode::kCorrupt);
  const uint64_t put_count = GetRequestCount(StoreMethod::kPut);
  EXPECT_TRUE(std::holds_alternative<Unresolved>(Resolve(attempt)));
  EXPECT_EQ(GetRequestCount(StoreMethod::kPut), put_count);
}

TEST_F(RegisterTest, OwnIdWithAnotherBodyIsAConflict) {
  const AttemptId id = first_.pool.CreateAttemptId();
  ApplyAttempt(Attempt::Create("key", {ObjectKind::kSegment, "first"}, id));
  EXPECT_TRUE(std::holds_alternative<Conflict>(
      Resolve(Attempt::Create("key", {ObjectKind::kSegment, "other"}, id))));
}

TEST_F(RegisterTest, OutageIsNotReportedAsAbsence) {
  server_.SetFaults({{.read_error = 1}});
  EXPECT_EQ(first_.runtime.Run(FindRevision(first_.pool, "key", GetDeadline())).code(),
            StatusCode::kUnavailable);
}

TEST_F(RegisterTest, MetadataLargerThanExpectedTakesASecondRead) {
  const std::string metadata(1000, 'm');
  const Cord object = EncodeObject({ObjectKind::kPack, metadata, Cord("payload")}, {});
  ASSERT_TRUE(server_.objects().Overwrite("key", object).ok());
  const auto result = first_.runtime.Run(ReadMetadata(first_.pool, "key", GetDeadline(), 100));
  EXPECT_EQ(result->metadata, metadata);
  EXPECT_EQ(result->payload_size, 7);
  EXPECT_EQ(GetRequestCount(StoreMethod::kGet), 2);
}

}  // namespace
}  // namespace deed
