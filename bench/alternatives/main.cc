// Runs the object-per-file design under an open-loop load of new names, on the pool that DEED_POOL
// names. No name is raced, so each reported conflict is false.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <future>
#include <random>

#include "base/errors.h"
#include "bench/alternatives/object_per_file.h"
#include "runtime/event_loop.h"
#include "store/s3_store.h"

namespace deed::alternatives {
namespace {

constexpr size_t kFileCount = 10;

struct Settings {
  size_t node_count = 8;
  double parts_per_second_per_node = 133;
  int duration_s = 30;
  bool is_naive = false;
};

struct Totals {
  std::vector<double> latencies_ms;
  size_t conflict_count = 0;
  size_t unresolved_count = 0;
  uint64_t put_count = 0;
  uint64_t get_count = 0;
};

Task<> PublishAndRecord(PoolAccess& pool, RetryMode mode, size_t part_bytes, TimePoint start_time,
                        Totals& totals) {
  // Files below 16 bytes could have equal contents.
  std::vector<std::string> files(kFileCount, std::string(part_bytes / kFileCount + 16, '\0'));
  for (std::string& file : files) {
    pool.runtime.FillRandom({reinterpret_cast<uint8_t*>(file.data()), file.size()});
  }
  const AttemptOutcome outcome =
      co_await PublishPart(pool, mode, EncodeHex(ViewBytes(pool.runtime.GenerateBytes<16>())),
                           std::move(files), start_time + 60s);
  totals.latencies_ms.push_back(
      std::chrono::duration<double, std::milli>(pool.runtime.GetTime() - start_time).count());
  totals.conflict_count += std::holds_alternative<Conflict>(outcome) ? 1 : 0;
  totals.unresolved_count += std::holds_alternative<Unresolved>(outcome) ? 1 : 0;
}

Task<Result<Totals>> RunNode(EventLoop& loop, const Settings& settings) {
  DEED_CO_ASSIGN_OR_RETURN(const auto store, CreateS3Store(loop, {}));
  PoolAccess pool{loop, *store};
  std::mt19937_64 random(loop.GenerateBelow(UINT64_MAX));
  std::exponential_distribution<double> gaps_s(settings.parts_per_second_per_node);
  std::lognormal_distribution<double> sizes(std::log(10240.0), std::log(25.6) / 2.326);
  Totals totals;
  TaskScope parts(loop);
  const TimePoint end_time = loop.GetTime() + settings.duration_s * 1s;
  for (TimePoint time = loop.GetTime(); time < end_time;
       time += std::chrono::duration_cast<Duration>(gaps_s(random) * 1s)) {
    co_await SleepUntil(time);
    parts.Spawn(PublishAndRecord(pool, settings.is_naive ? RetryMode::kNaive : RetryMode::kProven,
                                 static_cast<size_t>(sizes(random)), time, totals));
  }
  co_await parts.Join();
  totals.put_count = loop.counters().GetAll().at("store.put_requests");
  totals.get_count = loop.counters().GetAll().at("store.get_requests");
  co_return totals;
}

Result<Totals> RunNodes(const Settings& settings) {
  std::vector<std::future<Result<Totals>>> nodes(settings.node_count);
  for (auto& node : nodes) {
    node = std::async(std::launch::async, [&] {
      EventLoop loop;
      return loop.RunBlocking([&] { return RunNode(loop, settings); });
    });
  }
  Totals sum;
  for (auto& node : nodes) {
    DEED_ASSIGN_OR_RETURN(const Totals totals, node.get());
    std::ranges::copy(totals.latencies_ms, std::back_inserter(sum.latencies_ms));
    sum.conflict_count += totals.conflict_count;
    sum.unresolved_count += totals.unresolved_count;
    sum.put_count += totals.put_count;
    sum.get_count += totals.get_count;
  }
  return sum;
}

void PrintReport(Totals totals) {
  std::vector<double>& latencies_ms = totals.latencies_ms;
  std::ranges::sort(latencies_ms);
  const size_t count = latencies_ms.size();
  const double puts = static_cast<double>(totals.put_count) / static_cast<double>(count);
  const double gets = static_cast<double>(totals.get_count) / static_cast<double>(count);
  fmt::print(R"({{"part_count":{},"publish_p50_ms":{:.1f},"publish_p99_ms":{:.1f},)"
             R"("store_requests_per_part":{:.2f},"dollars_per_million_parts":{:.2f},)"
             R"("false_conflict_count":{},"unresolved_count":{}}})"
             "\n",
             count, latencies_ms[count / 2], latencies_ms[count * 99 / 100], puts + gets,
             5 * puts + 0.4 * gets, totals.conflict_count, totals.unresolved_count);
}

}  // namespace
}  // namespace deed::alternatives

int main(int argc, char** argv) {
  deed::alternatives::Settings settings;
  CLI::App app("Publishes one object per file and one conditional write per name");
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", settings.node_count)->check(CLI::PositiveNumber);
  app.add_option("--node-rate", settings.parts_per_second_per_node)->check(CLI::PositiveNumber);
  app.add_option("--duration", settings.duration_s)->check(CLI::PositiveNumber);
  app.add_flag("--naive", settings.is_naive, "Retry as an S3 SDK does");
  CLI11_PARSE(app, argc, argv);
  const deed::Result<deed::alternatives::Totals> totals = deed::alternatives::RunNodes(settings);
  if (!totals.ok()) {
    fmt::print(stderr, "{}\n", totals.status().message());
    return 1;
  }
  deed::alternatives::PrintReport(*totals);
  return 0;
}
