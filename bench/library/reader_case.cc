// One database server of bench/library/measure_readers.py.
#include <fmt/core.h>

#include <future>
#include <thread>

#include "base/errors.h"
#include "bench/library/cases.h"
#include "deed/limits.h"

namespace deed::library_bench {
namespace {

using namespace std::chrono_literals;

constexpr double kPartsPerSecond = 40'000.0 / 300;
constexpr double kSharedFraction = 0.1;

// All processes of a machine share this clock.
double GetTimeMs() { return GetElapsedMs(Clock::time_point()); }

// Returns the id, the start and the end of each publish, and whether its table is the shared one.
Result<Report> PublishParts(const Settings& settings, Node& node, Clock::time_point end_time) {
  PartSource source(settings);
  std::mt19937_64 random(std::random_device{}());
  std::vector<std::future<Result<Report>>> publishes;
  for (auto time = Clock::now(); time < end_time;
       time += std::chrono::duration_cast<Clock::duration>(
           1s * std::exponential_distribution(kPartsPerSecond)(random))) {
    std::this_thread::sleep_until(time);
    const double start_ms = GetTimeMs() - GetElapsedMs(time);
    const bool is_shared = std::bernoulli_distribution(kSharedFraction)(random);
    DEED_ASSIGN_OR_RETURN(Upload upload, source.StagePart(node));
    Put put{is_shared ? settings.namespace_name : settings.server_id,
            node.CreateOperationId().ToString(), std::move(upload)};
    const auto promise = std::make_shared<std::promise<Result<Report>>>();
    publishes.push_back(promise->get_future());
    node.CommitAsync({.mutations = {std::move(put)}}, [=](const Result<Outcome>& outcome) {
      const Status status = CheckCommitted(outcome);
      promise->set_value(status.ok() ? Result<Report>(Report{outcome->operation_id.ToString(),
                                                             start_ms, GetTimeMs(), is_shared})
                                     : status);
    });
  }
  Report report = Report::array();
  for (std::future<Result<Report>>& publish : publishes) {
    DEED_ASSIGN_OR_RETURN(Report entry, publish.get());
    report.push_back(std::move(entry));
  }
  return report;
}

// Returns the id and the arrival time of each change.
Result<Report> FollowChanges(const Settings& settings, Node& node, Clock::time_point end_time) {
  Report report = Report::array();
  ChangeRequest request{.namespace_name = settings.namespace_name, .timeout = 2s};
  while (settings.reads_changes && Clock::now() < end_time) {
    DEED_ASSIGN_OR_RETURN(const ChangePage page, node.ReadChanges(request));
    for (const ChangeEntry& change : page.changes) {
      report.push_back({change.operation_id.ToString(), GetTimeMs()});
    }
    request.after = page.revision;
  }
  return report;
}

// Returns the scheduled start, the end and the part count of each listing.
Result<Report> ListEachSecond(const Settings& settings, Node& node, Clock::time_point end_time) {
  Report report = Report::array();
  const auto offset = 1ms * (std::random_device{}() % 1000);
  for (auto time = Clock::now() + offset; settings.lists_parts && time < end_time; time += 1s) {
    std::this_thread::sleep_until(time);
    const double start_ms = GetTimeMs() - GetElapsedMs(time);
    ListOptions options{.limit = kMaxListLimit};
    size_t part_count = 0;
    do {
      DEED_ASSIGN_OR_RETURN(const PartPage page, node.ListParts(settings.namespace_name, options));
      part_count += page.parts.size();
      options.page_token = page.next_page_token;
    } while (!options.page_token.empty());
    report.push_back({start_ms, GetTimeMs(), part_count});
  }
  return report;
}

}  // namespace

Result<Report> MeasureReader(const Settings& settings) {
  DEED_ASSIGN_OR_RETURN(const std::unique_ptr<Node> node, OpenNode(settings.server_id));
  const auto end_time = Clock::now() + 1s * settings.duration_s;
  auto changes =
      std::async(std::launch::async, FollowChanges, std::cref(settings), std::ref(*node), end_time);
  auto listings = std::async(std::launch::async, ListEachSecond, std::cref(settings),
                             std::ref(*node), end_time);
  Report report;
  DEED_ASSIGN_OR_RETURN(report["publishes"], PublishParts(settings, *node, end_time));
  DEED_ASSIGN_OR_RETURN(report["changes"], changes.get());
  DEED_ASSIGN_OR_RETURN(report["listings"], listings.get());
  AddMemory(report);
  return report;
}

}  // namespace deed::library_bench
