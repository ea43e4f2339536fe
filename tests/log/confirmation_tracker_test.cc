// The evidence that confirms a segment or a read (S5, S15, S201), as tables of events.
#include "log/confirmation_tracker.h"

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

namespace deed {
namespace {

enum class Action : uint8_t {
  kNameWitness,
  kDropWitness,
  kSendRound,    // It serves a new segment and a new read.
  kSendPoll,     // It serves neither.
  kAnswerRound,  // Its head is open, and it finds no fence object.
  kAnswerHead,   // Only the first of these.
  kAnswerFence,  // Only the second.
  kConclude,     // An observation completes a conclusion, whose first round is `number`.
  kSendCall,
  kAnswerCall,
};

constexpr int64_t kNever = -1;
constexpr int64_t kAtOnce = 0;

struct Event {
  int64_t time_ms = 0;
  Action action = Action::kSendRound;
  uint64_t number = 0;  // Of the round or the call.
  // The state after the event.
  uint64_t confirmed_count = 0;
  int64_t fallback_time_ms = kNever;
  ConfirmationTracker::StoreTime store_time_ms = 0;
};

struct EventTable {
  std::string name;
  std::vector<Event> events;
};

using enum Action;

std::vector<EventTable> GetEventTables() {
  return {
      {"LaterReadConfirmsWithoutAWitness",
       {{0, kSendRound},
        {40, kConclude, 1, 0, kAtOnce},
        {41, kAnswerRound, 1, 0, kAtOnce},
        {42, kSendPoll},
        {60, kAnswerRound, 2, 1}}},
      {"WitnessConfirmsAfterAnEarlyRead",
       {{0, kNameWitness},
        {0, kSendRound},
        {20, kAnswerRound, 1},
        {40, kConclude, 1, 0, 50},
        {40, kSendCall, 1, 0, 50},
        {44, kAnswerCall, 1, 1}}},
      {"EarlyReadMayBeAnsweredLastAndCausesNoFallback",
       {{0, kNameWitness},
        {0, kSendRound},
        {40, kConclude, 1, 0, 50},
        {40, kSendCall, 1, 0, 50},
        {44, kAnswerCall, 1},
        {90, kAnswerHead, 1},
        {95, kAnswerFence, 1, 1}}},
      {"CallBeforeTheObservationDoesNotCount",
       {{0, kNameWitness},
        {0, kSendRound},
        {20, kAnswerRound, 1},
        {39, kSendCall, 1},
        {40, kConclude, 1, 0, 49},
        {43, kAnswerCall, 1, 0, 50}}},
      {"RoundBeforeTheFirstOneDoesNotCount",
       {{0, kNameWitness},
        {0, kSendRound},
        {20, kAnswerRound, 1},
        {25, kSendRound},
        {40, kConclude, 2, 0, 50},
        {40, kSendCall, 1, 0, 50},
        {44, kAnswerCall, 1},
        {45, kAnswerRound, 2, 1}}},
      {"LaterRoundOvertakesASlowOne",
       {{0, kNameWitness},
        {0, kSendRound},
        {25, kSendRound},
        {40, kConclude, 1, 0, 50},
        {40, kSendCall, 1, 0, 50},
        {44, kAnswerCall, 1},
        {45, kAnswerRound, 2, 1}}},
      {"LaterCallServesAllEarlierConclusions",
       {{0, kNameWitness},
        {0, kSendRound},
        {5, kSendRound},
        {25, kAnswerRound, 2},
        {40, kConclude, 1, 0, 50},
        {40, kSendCall, 1, 0, 50},
        {42, kConclude, 2, 0, 50},
        {42, kSendCall, 2, 0, 50},
        {45, kAnswerCall, 2, 2},
        {46, kAnswerCall, 1, 2}}},
      {"SilentWitnessDelaysOnlyTheFirstFallback",
       {{0, kNameWitness},
        {0, kSendRound},
        {20, kAnswerRound, 1},
        {40, kConclude, 1, 0, 50},
        {40, kSendCall, 1, 0, 50},
        {50, kSendRound},
        {70, kAnswerRound, 2, 1},
        {90, kConclude, 2, 1, 50}}},
      {"FailedWitnessCausesTheFallbackAtOnce",
       {{0, kNameWitness},
        {0, kSendRound},
        {20, kAnswerRound, 1},
        {40, kConclude, 1, 0, 50},
        {40, kSendCall, 1, 0, 50},
        {42, kDropWitness, 0, 0, kAtOnce}}},
      {"HeadCountsUpToItsMaxAge",
       {{0, kNameWitness},
        {0, kSendRound},
        {20, kAnswerRound, 1},
        {200, kConclude, 1, 0, 210},
        {200, kSendCall, 1, 0, 210},
        {204, kAnswerCall, 1, 1}}},
      {"OlderHeadNeedsTheLaterRead",
       {{0, kNameWitness},
        {0, kSendRound},
        {190, kAnswerRound, 1},
        {201, kConclude, 1, 0, kAtOnce},
        {201, kSendCall, 1, 0, kAtOnce},
        {204, kAnswerCall, 1, 0, kAtOnce}}},
      {"RecentHeadDoesNotRefreshAnOldReadOfTheFenceObject",
       {{0, kNameWitness},
        {0, kSendRound},
        {20, kAnswerRound, 1},
        {200, kSendPoll},
        {220, kAnswerHead, 2},
        {230, kConclude, 1, 0, kAtOnce},
        {230, kSendCall, 1, 0, kAtOnce},
        {234, kAnswerCall, 1, 0, kAtOnce}}},
      {"StoreClockMayTickOnce",
       {{0, kNameWitness},
        {0, kSendRound},
        {20, kAnswerRound, 1, 0, kNever, 7000},
        {40, kConclude, 1, 0, 50, 8000},
        {40, kSendCall, 1, 0, 50},
        {44, kAnswerCall, 1, 1}}},
      {"LaterStoreTimeNeedsTheLaterReadOnlyOnce",
       {{0, kNameWitness},
        {0, kSendRound},
        {20, kAnswerRound, 1, 0, kNever, 7000},
        {40, kConclude, 1, 0, kAtOnce, 9000},
        {40, kSendCall, 1, 0, kAtOnce},
        {44, kAnswerCall, 1, 0, kAtOnce},
        {45, kSendRound},
        {65, kAnswerRound, 2, 1, kNever, 7000},
        {80, kConclude, 2, 1, 90, 7000},
        {80, kSendCall, 2, 1, 90},
        {84, kAnswerCall, 2, 2}}},
      {"ObservationWithoutAStoreTimeNeedsTheLaterRead",
       {{0, kNameWitness},
        {0, kSendRound},
        {20, kAnswerRound, 1},
        {40, kConclude, 1, 0, kAtOnce, std::nullopt},
        {40, kSendCall, 1, 0, kAtOnce},
        {44, kAnswerCall, 1, 0, kAtOnce}}},
      {"HeadWithoutAStoreTimeNeedsTheLaterRead",
       {{0, kNameWitness},
        {0, kSendRound},
        {40, kConclude, 1, 0, 50},
        {40, kSendCall, 1, 0, 50},
        {44, kAnswerCall, 1},
        {45, kAnswerRound, 1, 0, kAtOnce, std::nullopt}}},
  };
}

TimePoint ToTimePoint(int64_t time_ms) { return TimePoint(std::chrono::milliseconds(time_ms)); }

// The conclusion number n has the position n, or the round n.
void RunEvents(const std::vector<Event>& events, bool concludes_reads) {
  ConfirmationTracker tracker;
  std::map<uint64_t, TimePoint> send_times;
  std::vector<uint64_t> values = {0};
  for (const Event& event : events) {
    SCOPED_TRACE(testing::Message() << "event " << &event - events.data());
    const TimePoint now = ToTimePoint(event.time_ms);
    if (event.action == kNameWitness || event.action == kDropWitness) {
      tracker.SetUsesWitness(event.action == kNameWitness);
    } else if (event.action == kSendRound || event.action == kSendPoll) {
      send_times[tracker.next_round()] = now;
      tracker.StartRound(event.action == kSendRound, event.action == kSendRound, now);
    } else if (event.action == kConclude) {
      tracker.RecordObservation(event.store_time_ms);
      values.push_back(concludes_reads ? event.number : values.size());
      concludes_reads ? tracker.AddRead(event.number, /*has_pending_segment=*/true, now)
                      : tracker.AddSegment(values.back(), event.number, now);
      EXPECT_EQ(tracker.NeedsWitnessCall(), tracker.uses_witness());
    } else if (event.action == kSendCall) {
      EXPECT_EQ(tracker.StartWitnessCall(now), event.number);
      EXPECT_FALSE(tracker.NeedsWitnessCall());
    } else if (event.action == kAnswerCall) {
      tracker.RecordWitnessReply(event.number);
    }
    if (event.action == kAnswerRound || event.action == kAnswerHead) {
      tracker.RecordOpenHead(event.number, send_times.at(event.number), event.store_time_ms);
    }
    if (event.action == kAnswerRound || event.action == kAnswerFence) {
      tracker.RecordAbsentFence(event.number, send_times.at(event.number));
    }
    tracker.Advance();
    EXPECT_EQ(concludes_reads ? tracker.proven_read_round() : tracker.effective_position(),
              values.at(event.confirmed_count));
    const TimePoint fallback_time =
        concludes_reads ? tracker.GetReadFallbackTime() : tracker.GetSegmentFallbackTime();
    EXPECT_EQ(std::max(fallback_time, ToTimePoint(kAtOnce)),
              event.fallback_time_ms == kNever ? kNoDeadline : ToTimePoint(event.fallback_time_ms));
  }
}

void RunEventTables(bool concludes_reads) {
  for (const EventTable& table : GetEventTables()) {
    SCOPED_TRACE(table.name);
    RunEvents(table.events, concludes_reads);
  }
}

TEST(ConfirmationTrackerTest, SegmentsFollowTheEventTables) {
  RunEventTables(/*concludes_reads=*/false);
}

TEST(ConfirmationTrackerTest, ReadsFollowTheEventTables) {
  RunEventTables(/*concludes_reads=*/true);
}

}  // namespace
}  // namespace deed
