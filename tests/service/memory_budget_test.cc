#include "runtime/memory_budget.h"

#include <gtest/gtest.h>

#include <vector>

#include "runtime/combinators.h"
#include "sim/world/scheduler.h"
#include "tests/data/test_files.h"
#include "tests/service/test_account.h"

namespace deed {
namespace {

class MemoryBudgetTest : public testing::Test {
 protected:
  // Reserves `size` bytes as often as that needs no wait.
  std::vector<MemoryReservation> FillClass(MemoryClass memory_class, uint64_t size) {
    std::vector<MemoryReservation> reservations;
    while (reservations.emplace_back(account_).TryResize(memory_class, size)) {
    }
    reservations.pop_back();
    return reservations;
  }

  Future<Status> StartResize(MemoryReservation& memory, uint64_t size, Duration timeout = 1min) {
    return SpawnFuture(
        tasks_, memory.Resize(runtime_, MemoryClass::kRead, size, runtime_.GetTime() + timeout));
  }

  sim::Scheduler scheduler_;
  sim::SimRuntime runtime_{scheduler_};
  std::shared_ptr<MemoryAccount> account_ = CreateAccount(160 * kMiB);
  MemoryReservation first_{account_};
  MemoryReservation second_{account_};
  TaskScope tasks_{runtime_};
};

TEST_F(MemoryBudgetTest, AllClassesTogetherFillTheLimitAndEachLeavesHeadroom) {
  const auto large = FillClass(MemoryClass::kLargePart, kMiB);
  const auto read_ahead = FillClass(MemoryClass::kReadAhead, kMiB);
  const auto messages = FillClass(MemoryClass::kMessage, kMiB);
  const auto medium = FillClass(MemoryClass::kMediumPart, kMiB);
  const auto small = FillClass(MemoryClass::kMessage, 256 * kKiB);
  EXPECT_EQ(large.size(), 120);
  EXPECT_EQ(read_ahead.size(), 10);
  EXPECT_EQ(messages.size(), 10);
  EXPECT_EQ(medium.size(), 10);
  EXPECT_EQ(small.size(), 40);
  EXPECT_EQ(account_->budget->GetReservedBytes(), 160 * kMiB);
}

TEST_F(MemoryBudgetTest, OversizedReservationIsAdmittedAloneAndBlocksNoOtherClass) {
  const auto manifests = FillClass(MemoryClass::kManifest, 500 * kMiB);
  EXPECT_EQ(manifests.size(), 1);
  EXPECT_EQ(FillClass(MemoryClass::kLargePart, kMiB).size(), 67);
}

TEST_F(MemoryBudgetTest, WaitersAreServedInOrderAndAnExpiredOneIsSkipped) {
  auto held = FillClass(MemoryClass::kRead, 10 * kMiB);
  const Future<Status> large = StartResize(first_, 10 * kMiB, 2s);
  const Future<Status> small = StartResize(second_, kMiB);
  scheduler_.RunFor(1s);
  EXPECT_FALSE(small.IsReady());
  EXPECT_TRUE(FillClass(MemoryClass::kRead, kMiB).empty());
  scheduler_.RunFor(1001ms);
  EXPECT_EQ(large.Get().code(), StatusCode::kOverloaded);
  EXPECT_TRUE(small.Get().ok());

  const Future<Status> retried = StartResize(first_, 10 * kMiB);
  scheduler_.RunFor(1ms);
  held.pop_back();
  scheduler_.RunFor(1ms);
  EXPECT_TRUE(retried.Get().ok());
}

TEST_F(MemoryBudgetTest, LargeAndOrdinaryReservationsDoNotWaitForEachOther) {
  for (const uint64_t large_bytes : {50 * kMiB, 200 * kMiB}) {  // The class has 52 MiB.
    MemoryReservation slow_read(account_);
    ASSERT_TRUE(slow_read.TryResize(MemoryClass::kRead, 5 * kMiB));
    ASSERT_TRUE(first_.TryResize(MemoryClass::kRead, large_bytes));
    const Future<Status> second_large = StartResize(second_, large_bytes);
    scheduler_.RunFor(1s);
    EXPECT_FALSE(second_large.IsReady());
    EXPECT_EQ(FillClass(MemoryClass::kRead, kMiB).size(), 8);
    first_.SetSize(0);
    scheduler_.RunFor(1ms);
    EXPECT_TRUE(second_large.IsReady());
    second_.SetSize(0);
  }
}

TEST_F(MemoryBudgetTest, LargeReservationThatLacksOverdraftBlocksNoOrdinaryOne) {
  const auto account = std::make_shared<MemoryAccount>(std::make_shared<MemoryBudget>(
      100 * kMiB, std::make_shared<RuntimeHandle>(), 0, /*max_overdraft_bytes=*/10 * kMiB));
  MemoryReservation slow_read(account);
  MemoryReservation large_read(account);
  ASSERT_TRUE(slow_read.TryResize(MemoryClass::kRead, 5 * kMiB));
  const Future<Status> large = StartResize(large_read, 40 * kMiB);
  scheduler_.RunFor(1s);
  EXPECT_FALSE(large.IsReady());
  EXPECT_TRUE(MemoryReservation(account).TryResize(MemoryClass::kRead, kMiB));
  slow_read.SetSize(0);
  scheduler_.RunFor(1ms);
  EXPECT_TRUE(large.IsReady());
  tasks_.CancelAll();
}

TEST_F(MemoryBudgetTest, PiecesOfALargeReservationAreOrdinary) {
  ASSERT_TRUE(first_.TryResize(MemoryClass::kRead, 20 * kMiB));
  const MemoryReservation piece = first_.Split(10 * kMiB, account_);
  EXPECT_TRUE(second_.TryResize(MemoryClass::kRead, 200 * kMiB));
}

TEST_F(MemoryBudgetTest, CancelledWaiterLeavesItsQueue) {
  const auto held = FillClass(MemoryClass::kRead, 10 * kMiB);
  StartResize(first_, 10 * kMiB);
  scheduler_.RunFor(1ms);
  tasks_.CancelAll();
  EXPECT_TRUE(second_.TryResize(MemoryClass::kRead, kMiB));
}

TEST_F(MemoryBudgetTest, OnlyALongWaitIsAShortage) {
  const auto held = FillClass(MemoryClass::kRead, 10 * kMiB);
  TaskScope monitor(runtime_);
  monitor.Spawn(account_->budget->WaitForShortage());
  StartResize(first_, 10 * kMiB);
  scheduler_.RunFor(150ms);
  EXPECT_EQ(monitor.size(), 1);
  scheduler_.RunFor(100ms);
  EXPECT_EQ(monitor.size(), 0);
}

TEST_F(MemoryBudgetTest, SplitMovesBytesBetweenAccounts) {
  const auto other_account = std::make_shared<MemoryAccount>(account_->budget);
  ASSERT_TRUE(first_.TryResize(MemoryClass::kLargePart, 3 * kMiB));
  second_ = first_.Split(kMiB, other_account);
  EXPECT_EQ(account_->reserved_bytes, 2 * kMiB);
  EXPECT_EQ(other_account->reserved_bytes, kMiB);
  second_.SetSize(0);
  EXPECT_EQ(account_->budget->GetReservedBytes(), 2 * kMiB);
}

}  // namespace
}  // namespace deed
