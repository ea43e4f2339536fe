#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <random>

#include "history_builder.h"
#include "reference_model.h"

namespace deed::history {
namespace {

TEST(RandomHistoryTest, AcceptsLegalHistoriesInAnyOrder) {
  uint64_t inconclusive_count = 0;
  for (int seed = 0; seed < 5000; ++seed) {
    std::vector<Event> events = GenerateLegalHistory({.seed = static_cast<uint64_t>(seed),
                                                      .step_count = 10 + (seed % 150),
                                                      .max_overlap_steps = seed % 11,
                                                      .unresolved_percent = seed % 13});
    std::ranges::shuffle(events, std::mt19937(seed));
    const CheckReport report = CheckEvents(events);
    ASSERT_EQ(report.violation_count, 0)
        << "seed " << seed << ": " << FormatViolation(report.violations[0]);
    inconclusive_count += report.inconclusive_name_count;
  }
  EXPECT_LE(inconclusive_count, 50);
}

TEST(RandomHistoryTest, ChecksLongHistoriesOfFewNames) {
  const CheckReport report =
      CheckEvents(GenerateLegalHistory({.step_count = 50'000, .unresolved_percent = 0}));
  EXPECT_EQ(report.violation_count, 0);
  EXPECT_EQ(report.inconclusive_name_count, 0);
}

// Applies `corrupt` to the final listing of "t" in many histories, and expects a violation in each.
void ExpectViolations(int max_overlap_steps,
                      const std::function<void(std::vector<Event>&, Listing&)>& corrupt) {
  int corrupted_count = 0;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::vector<Event> events = GenerateLegalHistory(
        {.seed = seed, .max_overlap_steps = max_overlap_steps, .unresolved_percent = 0});
    Listing listing = std::get<Listing>(events[events.size() - 3]);
    if (listing.parts.empty()) {
      continue;
    }
    listing.interval = {listing.interval.end_ns + 1, listing.interval.end_ns + 1};
    corrupt(events, listing);
    events.emplace_back(listing);
    ++corrupted_count;
    EXPECT_GT(CheckEvents(events).violation_count, 0) << "seed " << seed;
  }
  EXPECT_GT(corrupted_count, 250);
}

TEST(RandomHistoryTest, FindsEachCorruptedFieldOfAListing) {
  ExpectViolations(4, [](auto&, Listing& listing) { listing.parts.pop_back(); });
  ExpectViolations(4, [](auto&, Listing& listing) { listing.parts[0].version = "other"; });
  ExpectViolations(4, [](auto&, Listing& listing) { listing.parts[0].owner = "other"; });
  ExpectViolations(4, [](auto&, Listing& listing) { listing.parts[0].manifest_id = "other"; });
}

TEST(RandomHistoryTest, FindsAVisibleOperationThatIsReportedAsRefused) {
  ExpectViolations(4, [](std::vector<Event>& events, const Listing& listing) {
    for (Event& event : events) {
      auto* call = std::get_if<OperationTry>(&event);
      if (call != nullptr && call->operation_id == listing.parts[0].operation_id) {
        call->outcome = Outcome::kRefused;
        call->reason = "upload_lost";
      }
    }
  });
}

TEST(RandomHistoryTest, FindsAResolveThatIsMovedPastTheReplacementOfItsVersion) {
  int moved_count = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const std::vector<Event> events =
        GenerateLegalHistory({.seed = seed, .max_overlap_steps = 0, .unresolved_percent = 0});
    const auto& listing = std::get<Listing>(events[events.size() - 3]);
    for (size_t position = 0; position < events.size(); ++position) {
      const auto* resolve = std::get_if<Resolve>(&events[position]);
      if (resolve != nullptr && resolve->namespace_name == "t" && resolve->part &&
          std::ranges::count(listing.parts, *resolve->part) == 0) {
        std::vector<Event> corrupted = events;
        std::get<Resolve>(corrupted[position]).interval = listing.interval;
        ++moved_count;
        EXPECT_GT(CheckEvents(corrupted).violation_count, 0) << "seed " << seed;
      }
    }
  }
  EXPECT_GT(moved_count, 200);
}

}  // namespace
}  // namespace deed::history
