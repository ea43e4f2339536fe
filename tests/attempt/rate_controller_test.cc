#include "flow/rate_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <queue>
#include <random>
#include <vector>

#include "emulator/model/rate_limiter.h"

namespace deed {
namespace {

// Nodes that each send at their demand or their limit, to one bucket that replies at once.
class Fleet {
 public:
  struct Totals {
    double sent_rate = 0;
    double accepted_rate = 0;
    std::vector<double> node_rates;  // Of the sent requests, sorted.
  };

  Fleet(size_t node_count, double demand)
      : demand_(demand), controllers_(node_count, RateController(5s)) {
    for (size_t node = 0; node < node_count; ++node) {
      events_.emplace(now_ + DrawFraction() / demand * Duration(1s), node);
    }
  }

  // A `bucket_limit` of 0 is unlimited.
  Totals Run(Duration duration, double bucket_limit, double random_throttled_fraction = 0) {
    const double weight = 1.0 * 1s / duration;
    Totals totals{.node_rates = std::vector<double>(controllers_.size())};
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      const auto [time, node] = events_.top();
      events_.pop();
      now_ = std::chrono::time_point_cast<Duration>(time);
      const bool is_accepted = DrawFraction() >= random_throttled_fraction &&
                               (bucket_limit == 0 || bucket_.TryAcquire(bucket_limit, now_));
      totals.sent_rate += weight;
      totals.accepted_rate += is_accepted ? weight : 0;
      totals.node_rates[node] += weight;
      RateController& controller = controllers_[node];
      controller.RecordReply(now_, 1, is_accepted ? 0 : 1);
      const double rate = std::min(demand_, controller.GetLimit(now_).value_or(demand_));
      if (rate < demand_) {
        controller.RecordDelay(now_);
      }
      events_.emplace(now_ + (0.8 + 0.4 * DrawFraction()) / rate * Duration(1s), node);
    }
    std::ranges::sort(totals.node_rates);
    return totals;
  }

  size_t CountLimitedNodes() const {
    return std::ranges::count_if(controllers_, [this](const RateController& controller) {
      return controller.GetLimit(now_).has_value();
    });
  }

 private:
  using Event = std::pair<
      std::chrono::time_point<std::chrono::steady_clock, std::chrono::duration<double, std::nano>>,
      size_t>;

  double DrawFraction() { return std::uniform_real_distribution<>()(random_); }

  const double demand_;
  std::vector<RateController> controllers_;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  TokenBucket bucket_;
  TimePoint now_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c, cert-msc51-cpp)
};

TEST(RateControllerTest, ThreeHundredNodesShareALimitFairlyAndFillIt) {
  for (const double limit : {1000, 3500}) {
    Fleet fleet(300, 32);
    fleet.Run(10s, limit);
    for (int window = 0; window < 6; ++window) {
      const Fleet::Totals totals = fleet.Run(20s, limit);
      EXPECT_LE(totals.sent_rate, 1.1 * limit) << window;
      EXPECT_GE(totals.accepted_rate, 0.95 * limit) << window;
      EXPECT_GE(totals.node_rates[3], limit / 300 / 3) << window;
    }
  }
}

TEST(RateControllerTest, OneNodeFindsTheWholeLimit) {
  Fleet fleet(1, 20'000);
  fleet.Run(5s, 3500);
  const Fleet::Totals totals = fleet.Run(30s, 3500);
  EXPECT_LE(totals.sent_rate, 1.1 * 3500);
  EXPECT_GE(totals.accepted_rate, 0.95 * 3500);
}

TEST(RateControllerTest, RandomThrottlingOfABrownoutStartsNoLimit) {
  Fleet fleet(30, 32);
  for (int window = 0; window < 60; ++window) {
    fleet.Run(4s, 0, 0.01);
    ASSERT_EQ(fleet.CountLimitedNodes(), 0);
  }
}

TEST(RateControllerTest, RandomThrottlingBelowTheToleratedFractionKeepsTheRate) {
  for (const double fraction : {0.02, 0.03, 0.05}) {
    Fleet fleet(30, 300);
    fleet.Run(10s, 0);
    fleet.Run(60s, 0, fraction);
    EXPECT_GE(fleet.Run(60s, 0, fraction).node_rates.front(), 0.95 * 300) << fraction;
  }
}

TEST(RateControllerTest, LimitOfTheBucketAppliesBesideRandomThrottling) {
  Fleet fleet(30, 300);
  fleet.Run(30s, 0, 0.03);
  fleet.Run(10s, 3500, 0.03);
  const Fleet::Totals totals = fleet.Run(30s, 3500, 0.03);
  EXPECT_LE(totals.sent_rate, 1.1 * 3500);
  EXPECT_GE(totals.accepted_rate, 0.95 * 3500);
}

TEST(RateControllerTest, RateReturnsAfterHeavyThrottlingBesideRandomThrottling) {
  for (const double fraction : {0.0, 0.01, 0.03}) {
    Fleet fleet(6, 150);
    fleet.Run(15s, 0, fraction);
    fleet.Run(5s, 12, fraction);
    fleet.Run(50s, 0, fraction);
    EXPECT_GE(fleet.Run(10s, 0, fraction).node_rates.front(), 0.95 * 150) << fraction;
  }
}

TEST(RateControllerTest, LimitEndsAfterTheBucketHasSplit) {
  Fleet fleet(300, 32);
  fleet.Run(60s, 3500);
  EXPECT_GE(fleet.CountLimitedNodes(), 290);
  fleet.Run(30s, 0);
  EXPECT_EQ(fleet.CountLimitedNodes(), 0);
}

TEST(RateControllerTest, RateReturnsWithinSecondsAfterAnOutage) {
  Fleet fleet(10, 32);
  fleet.Run(20s, 0, 1);
  EXPECT_LE(fleet.Run(10s, 0, 1).sent_rate, 11 * RateController::kMinLimit);
  fleet.Run(7s, 0);
  EXPECT_GE(fleet.Run(1s, 0).sent_rate, 0.95 * 320);
}

}  // namespace
}  // namespace deed
