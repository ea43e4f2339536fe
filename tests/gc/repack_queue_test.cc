#include "repack/repack_queue.h"

#include "tests/gc/collector_fixture.h"

namespace deed {
namespace {

class RepackQueueTest : public CollectorFixture {
 protected:
  // Reviews a segment with a span of 1,000 bytes, and 8,000 bytes that no span ever covered.
  void ReviewSegment(SpanChange::Cause cause, uint64_t used_bytes) {
    queue_.MarkChanged(
        {{.object_id = "segment", .size = 1000, .write_time_ms = ~uint64_t{0}}, cause});
    RunFor(2s);
    queue_.RecordReview("segment", GetDeadline({}),
                        {.used_bytes = used_bytes, .garbage_bytes = 9000 - used_bytes});
  }

  WallClocks clocks_{operator_.runtime};
  RepackQueue queue_{operator_.runtime, clocks_, 1s, 10min, {}};
};

TEST_F(RepackQueueTest, PayloadThatNoPartUsedWaitsForTheErasure) {
  ReviewSegment(SpanChange::Cause::kPayload, 1000);
  EXPECT_FALSE(queue_.HasExcessGarbage());
  EXPECT_EQ(queue_.unerased_bytes(), 8000);
  EXPECT_FALSE(queue_.HasDueErasures(GetDeadline(9min)));
  // The write time is in the future.
  EXPECT_TRUE(queue_.HasDueErasures(GetDeadline(10min)));
}

TEST_F(RepackQueueTest, RemovedBytesOfAnOwnSegmentAreGarbage) {
  ReviewSegment(SpanChange::Cause::kPayload, 500);
  EXPECT_TRUE(queue_.HasExcessGarbage());
}

TEST_F(RepackQueueTest, AllUnusedBytesOfAnAdoptedSegmentAreGarbage) {
  ReviewSegment(SpanChange::Cause::kAdoption, 1000);
  EXPECT_TRUE(queue_.HasExcessGarbage());
}

}  // namespace
}  // namespace deed
