#include "flow/request_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <vector>

#include "emulator/model/rate_limiter.h"

namespace deed {
namespace {

constexpr RequestWindow::Options kOptions = {
    .min_late_size = 3, .min_throttled_size = 0.0625, .tolerated_fraction = 0.05};

enum class Action { kNone, kSend, kSendLarge, kAnswer, kError, kCancel, kProbe };
using enum Action;

// An event, and the state that the window must have after it.
struct Event {
  int time_ms;
  Action action;
  size_t request_index;  // In the order of sending. `can_hedge` refers to this request too.
  size_t in_flight_count;
  int send_time_ms;  // 0 if a request may be sent at once.
  bool can_hedge;
};

void CheckEvents(const std::vector<Event>& events) {
  RequestWindow window(kOptions);
  std::vector<RequestWindow::Ticket> tickets;
  for (const Event& event : events) {
    SCOPED_TRACE(testing::Message() << "event " << &event - events.data());
    const TimePoint now(event.time_ms * 1ms);
    if (event.action == kSend || event.action == kSendLarge) {
      tickets.push_back(window.RecordSend(now, event.action == kSendLarge));
    }
    const RequestWindow::Ticket ticket = tickets.at(event.request_index);
    if (event.action == kAnswer) {
      window.RecordAnswer(now, ticket);
    } else if (event.action == kError) {
      window.RecordError(ticket);
    } else if (event.action == kCancel) {
      window.RecordCancellation(now, ticket);
    } else if (event.action == kProbe) {
      window.RecordProbe(now);
    }
    const TimePoint send_time = window.GetSendTime(now);
    EXPECT_EQ(window.in_flight_count(), event.in_flight_count);
    EXPECT_EQ(send_time <= now ? 0 : send_time.time_since_epoch() / 1ms, event.send_time_ms);
    EXPECT_EQ(window.CanHedge(now, ticket.send_time), event.can_hedge);
  }
}

TEST(RequestWindowTest, OvertakenRequestStopsCountingAndMayBeHedged) {
  CheckEvents({{0, kSend, 0, 1, 0, true},
               {310, kSend, 0, 2, 0, false},
               {320, kSend, 0, 3, 570, false},
               {340, kAnswer, 1, 1, 0, true},
               {340, kNone, 0, 1, 0, true},
               {900, kAnswer, 0, 1, 0, true}});
}

TEST(RequestWindowTest, QueueKeepsCancelledRequestsInFlightUntilALaterAnswer) {
  CheckEvents({{0, kSend, 0, 1, 0, true},
               {100, kSend, 1, 2, 0, true},
               {200, kSend, 2, 3, 0, true},
               {250, kSend, 3, 4, 0, true},
               {301, kNone, 3, 4, 500, false},
               {400, kCancel, 0, 4, 500, false},
               {400, kCancel, 1, 4, 500, false},
               {450, kAnswer, 2, 1, 0, true},
               {450, kNone, 3, 1, 0, true}});
}

TEST(RequestWindowTest, LateAnswerKeepsTheWindowSmallAndSpacesTheProbes) {
  CheckEvents({{0, kSend, 0, 1, 0, true},
               {25, kAnswer, 0, 0, 0, true},
               {100, kSend, 1, 1, 0, true},
               {2000, kSend, 2, 2, 0, false},
               {2100, kAnswer, 1, 1, 0, true},
               {2100, kSend, 3, 2, 0, false},
               {2110, kSend, 4, 3, 4110, false},
               // The capacity returns.
               {2135, kAnswer, 4, 0, 0, true},
               {2140, kSend, 5, 1, 0, true},
               {2140, kSend, 6, 2, 0, true},
               {2140, kSend, 7, 3, 0, true},
               {2140, kSend, 8, 4, 0, true}});
}

TEST(RequestWindowTest, ProbesSlowDownWithTheLengthOfAnOutage) {
  CheckEvents({{0, kSend, 0, 1, 0, true},
               {0, kSend, 1, 2, 0, true},
               {1000, kSend, 2, 3, 1250, false},
               {4000, kSend, 3, 4, 4500, false},
               {9000, kSend, 4, 5, 10'000, false},
               {9025, kAnswer, 4, 0, 0, true},
               {9025, kNone, 0, 0, 0, true}});
}

TEST(RequestWindowTest, ErrorOrTimelyCancellationEndsOnlyItsRequest) {
  CheckEvents({{0, kSend, 0, 1, 0, true},
               {10, kSend, 1, 2, 0, true},
               {20, kSend, 2, 3, 0, true},
               {30, kError, 2, 2, 0, true},
               {40, kCancel, 1, 1, 0, true},
               {400, kNone, 0, 1, 0, false}});
}

TEST(RequestWindowTest, OneHedgeWithoutEvidencePassesForEachRoundTrip) {
  CheckEvents({{0, kSend, 0, 1, 0, true},
               {10, kSend, 1, 2, 0, true},
               {60, kProbe, 0, 2, 0, false},
               {60, kSend, 1, 3, 0, false},
               {70, kSend, 3, 4, 0, false},
               {85, kAnswer, 2, 1, 0, true},
               {130, kNone, 3, 1, 0, true}});
}

TEST(RequestWindowTest, LargeTransfersAreNeverLate) {
  CheckEvents({{0, kSendLarge, 0, 1, 0, true},
               {0, kSendLarge, 1, 2, 0, true},
               {10, kSendLarge, 2, 3, 0, true},
               {10, kSendLarge, 3, 4, 0, true},
               {2000, kAnswer, 0, 3, 0, true},
               {2000, kNone, 3, 3, 0, true}});
}

// Nodes that each send `demand` requests a second, as far as their windows admit, to one store.
class WindowFleet {
 public:
  struct Store {
    double capacity = 0;    // Of its queue, in requests per second. 0 is unlimited.
    double rate_limit = 0;  // It throttles the excess. 0 is unlimited.
    double random_throttled_fraction = 0;
    Duration median_latency = 25ms;
    double latency_sigma = 0.5;
  };

  struct Totals {
    double sent_rate = 0;
    double answered_rate = 0;
    Duration max_queue_delay{};
  };

  WindowFleet(size_t node_count, double demand)
      : demand_(demand), windows_(node_count, RequestWindow(kOptions)) {}

  Totals Run(Duration duration, const Store& store) {
    const double weight = 1.0s / duration;
    Totals totals;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (; !replies_.empty() && replies_.begin()->first <= now_;
           replies_.erase(replies_.begin())) {
        const auto& [window, ticket, is_throttled] = replies_.begin()->second;
        window->RecordAdmission(now_, is_throttled);
        is_throttled ? window->RecordError(ticket) : window->RecordAnswer(now_, ticket);
        totals.answered_rate += is_throttled ? 0 : weight;
      }
      for (RequestWindow& window : windows_) {
        if (DrawFraction() < demand_ / 1000 && window.GetSendTime(now_) <= now_) {
          SendRequest(window, store);
          totals.sent_rate += weight;
        }
      }
      totals.max_queue_delay = std::max(totals.max_queue_delay, idle_time_ - now_);
    }
    return totals;
  }

  size_t CountThrottledNodes() const {
    return std::ranges::count_if(
        windows_, [this](const RequestWindow& window) { return window.IsThrottled(now_); });
  }

 private:
  struct Reply {
    RequestWindow* window;
    RequestWindow::Ticket ticket;
    bool is_throttled;
  };

  void SendRequest(RequestWindow& window, const Store& store) {
    const bool is_throttled = DrawFraction() < store.random_throttled_fraction ||
                              (store.rate_limit > 0 && !bucket_.TryAcquire(store.rate_limit, now_));
    idle_time_ = std::max(idle_time_, now_) +
                 std::chrono::ceil<Duration>(1s * (store.capacity > 0 ? 1 / store.capacity : 0));
    const double factor = std::exp(store.latency_sigma * std::normal_distribution<>()(random_));
    replies_.emplace(idle_time_ + std::chrono::ceil<Duration>(store.median_latency * factor),
                     Reply{&window, window.RecordSend(now_), is_throttled});
  }

  double DrawFraction() { return std::uniform_real_distribution<>()(random_); }

  const double demand_;
  std::vector<RequestWindow> windows_;
  std::multimap<TimePoint, Reply> replies_;
  TokenBucket bucket_;
  TimePoint now_;
  TimePoint idle_time_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c, cert-msc51-cpp)
};

TEST(RequestWindowTest, QueueOfASaturatedStoreStaysShortAndBusy) {
  WindowFleet fleet(16, 40);
  fleet.Run(5s, {});
  fleet.Run(5s, {.capacity = 128});
  const WindowFleet::Totals totals = fleet.Run(60s, {.capacity = 128});
  EXPECT_LE(totals.max_queue_delay, 1s);
  EXPECT_GE(totals.answered_rate, 0.98 * 128);
  fleet.Run(1s, {.capacity = 800});
  EXPECT_GE(fleet.Run(2s, {.capacity = 800}).answered_rate, 0.9 * 640);
}

TEST(RequestWindowTest, SlowStoreWithoutAQueueKeepsItsRate) {
  WindowFleet fleet(16, 40);
  fleet.Run(5s, {});
  fleet.Run(5s, {.median_latency = 500ms});
  EXPECT_GE(fleet.Run(10s, {.median_latency = 500ms}).answered_rate, 0.9 * 640);
}

TEST(RequestWindowTest, DistantStoreKeepsItsRate) {
  WindowFleet fleet(16, 40);
  const WindowFleet::Store store = {.median_latency = 500ms, .latency_sigma = 0};
  fleet.Run(2s, store);
  EXPECT_GE(fleet.Run(10s, store).answered_rate, 0.95 * 640);
}

TEST(RequestWindowTest, RandomThrottlingBelowTheToleratedFractionKeepsTheRate) {
  for (const double fraction : {0.01, 0.03}) {
    WindowFleet fleet(10, 300);
    EXPECT_GE(fleet.Run(60s, {.random_throttled_fraction = fraction}).sent_rate, 0.98 * 3000);
    EXPECT_EQ(fleet.CountThrottledNodes(), 0) << fraction;
  }
}

TEST(RequestWindowTest, ThreeHundredNodesFillALimitAndHardlyExceedIt) {
  WindowFleet fleet(300, 100);
  fleet.Run(15s, {.rate_limit = 5500});
  const WindowFleet::Totals totals = fleet.Run(30s, {.rate_limit = 5500});
  EXPECT_LE(totals.sent_rate, 1.1 * 5500);
  EXPECT_GE(totals.answered_rate, 0.95 * 5500);
}

TEST(RequestWindowTest, WindowReopensWithinSecondsAfterHeavyThrottling) {
  for (const double fraction : {0.0, 0.01}) {
    WindowFleet fleet(10, 150);
    fleet.Run(5s, {});
    fleet.Run(5s, {.random_throttled_fraction = 0.9});
    EXPECT_LE(fleet.Run(5s, {.random_throttled_fraction = 0.9}).sent_rate, 50);
    fleet.Run(4s, {.random_throttled_fraction = fraction});
    EXPECT_GE(fleet.Run(2s, {.random_throttled_fraction = fraction}).sent_rate, 0.8 * 1500);
  }
}

}  // namespace
}  // namespace deed
