#include "net/peer_request_queue.h"

#include <gtest/gtest.h>

#include <vector>

namespace deed {
namespace {

constexpr size_t kShortBytes = PeerRequestQueue::kMaxShortRequestBytes;
constexpr size_t kLongBytes = kShortBytes + 1;

TEST(PeerRequestQueueTest, ShortRequestOvertakesABacklog) {
  PeerRequestQueue queue;
  std::vector<int> started_ids;
  for (int id = 0; id <= 1000; ++id) {
    queue.Push(id == 1000 ? kShortBytes : kLongBytes, {}, [&, id] { started_ids.push_back(id); });
  }
  for (PeerRequestQueue::Handler& start : queue.TakeBatch()) {
    start();
  }
  ASSERT_EQ(started_ids.size(), 1 + PeerRequestQueue::kBatchRequestCount);
  EXPECT_EQ(started_ids[0], 1000);
  EXPECT_EQ(started_ids[1], 0);
}

TEST(PeerRequestQueueTest, ConsumerIsActiveUntilItTakesAnEmptyBatch) {
  PeerRequestQueue queue;
  EXPECT_TRUE(queue.Push(1, {}, [] {}));
  EXPECT_EQ(queue.TakeBatch().size(), 1);
  EXPECT_FALSE(queue.Push(1, {}, [] {}));
  EXPECT_EQ(queue.TakeBatch().size(), 1);
  EXPECT_TRUE(queue.TakeBatch().empty());
  EXPECT_TRUE(queue.Push(1, {}, [] {}));
}

TEST(PeerRequestQueueTest, DelayRejectsOnlyLongRequests) {
  PeerRequestQueue queue;
  queue.Push(kShortBytes, {}, [] {});
  queue.Push(kLongBytes, {}, [] {});
  const TimePoint limit_time = TimePoint() + PeerRequestQueue::kMaxDelay;
  EXPECT_FALSE(queue.IsFull(kLongBytes, limit_time));
  EXPECT_TRUE(queue.IsFull(kLongBytes, limit_time + 1ms));
  EXPECT_FALSE(queue.IsFull(kShortBytes, limit_time + 1ms));
}

TEST(PeerRequestQueueTest, SizeIsBounded) {
  PeerRequestQueue queue;
  queue.Push(PeerRequestQueue::kMaxBytes, {}, [] {});
  EXPECT_TRUE(queue.IsFull(kLongBytes, {}));
  queue.TakeBatch();
  EXPECT_FALSE(queue.IsFull(kLongBytes, {}));
}

}  // namespace
}  // namespace deed
