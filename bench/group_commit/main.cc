// Measures the latency and the request count of one log in virtual time, on the s3 latency model.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <random>
#include <string>
#include <vector>

#include "base/errors.h"
#include "log/head_monitor.h"
#include "sim/world/store_client.h"

namespace deed {
namespace {

// The reference workload: each 8 parts cause a merge output of their summed size, and every second
// merge a rename.
constexpr int kMergeSourceCount = 8;
constexpr double kNormalQuantile99 = 2.3263;
constexpr size_t kMaxPayloadBytes = size_t{16} << 20;

struct Options {
  double parts_per_second = 133.3;
  size_t part_count = 40'000;
  double median_bytes = 10 << 10;
  double p99_bytes = 256 << 10;
  bool has_brownout = false;
  LogOptions log;
};

class Load {
 public:
  explicit Load(const Options& options) : options_(options) {
    if (options.has_brownout) {
      server_.SetFaults({{.drop_reply = 0.00286,
                          .reset_after_apply = 0.00286,
                          .error_after_apply = 0.00286,
                          .error_before_apply = 0.00286,
                          .late_apply = 0.00286,
                          .duplicate_apply = 0.00286,
                          .spurious_412 = 0.00286,
                          .read_error = 0.01,
                          .throttle = 0.01,
                          .latency_multiplier = 2}});
    }
  }

  void PrintResult() {
    client_.runtime.Run(GenerateArrivals());
    std::ranges::sort(latencies_);
    const auto get_quantile_ms = [&](double quantile) {
      const auto index = static_cast<size_t>(quantile * static_cast<double>(latencies_.size()));
      return std::chrono::duration<double, std::milli>(latencies_[index]).count();
    };
    const auto get_count_per_part = [&](StoreMethod method) {
      return static_cast<double>(server_.GetCounters().GetRequestCount(method)) /
             static_cast<double>(options_.part_count);
    };
    fmt::print(
        "p50 {:.1f} ms, p99 {:.0f} ms, p99.9 {:.0f} ms, {:.3f} PUTs and {:.3f} GETs per part\n",
        get_quantile_ms(0.5), get_quantile_ms(0.99), get_quantile_ms(0.999),
        get_count_per_part(StoreMethod::kPut), get_count_per_part(StoreMethod::kGet));
  }

 private:
  Task<> GenerateArrivals() {
    TaskScope parts(client_.runtime);

    std::exponential_distribution gap_s(options_.parts_per_second);
    std::lognormal_distribution size(
        std::log(options_.median_bytes),
        std::log(options_.p99_bytes / options_.median_bytes) / kNormalQuantile99);
    for (size_t index = 0; index < options_.part_count; ++index) {
      co_await Sleep(client_.runtime, std::chrono::duration_cast<Duration>(gap_s(random_) * 1s));
      parts.Spawn(Publish(static_cast<size_t>(size(random_))));
    }
    co_await parts.Join();
  }

  Task<> Publish(size_t size) {
    const TimePoint start_time = scheduler_.GetTime();
    co_await Commit(size);
    latencies_.push_back(scheduler_.GetTime() - start_time);
    unmerged_bytes_ += size;
    if (++committed_count_ % kMergeSourceCount == 0) {
      const bool is_renamed = committed_count_ % (2 * kMergeSourceCount) == 0;
      co_await Commit(std::exchange(unmerged_bytes_, 0));
      if (is_renamed) {
        co_await Commit(0);
      }
    }
  }

  Task<> Commit(size_t size) {
    Record record{{Change()}, payload_.Subcord(0, size)};
    const uint64_t position = writer_.Append(record, [](const auto&, const auto&) {});
    DEED_CHECK((co_await writer_.WaitUntilEffective(position, kNoDeadline)).ok());
  }

  const Options options_;
  const Cord payload_{std::string(kMaxPayloadBytes, 'x')};
  std::mt19937_64 random_;  // NOLINT(cert-msc*): runs are compared on the same arrivals.
  std::vector<Duration> latencies_;
  size_t committed_count_ = 0;
  size_t unmerged_bytes_ = 0;
  sim::Scheduler scheduler_;
  sim::SimRuntime server_runtime_{scheduler_};
  ModelServer server_{server_runtime_, {.latency = kS3Latency}};
  sim::StoreClient client_{scheduler_, server_, "writer"};
  LogWriter writer_{client_.pool, LogId{1}, options_.log};
  HeadMonitor head_{client_.pool, writer_, options_.log,
                    *client_.runtime.Run(CreateHead(client_.pool, writer_.log(), kNoDeadline)),
                    [](const auto&) { return false; }};
};

}  // namespace
}  // namespace deed

int main(int argc, char** argv) {
  deed::Options options;
  CLI::App app("Group commit of one log in virtual time.");
  app.option_defaults()->always_capture_default();
  app.add_option("--rate", options.parts_per_second)->check(CLI::Range(1.0, 1e5));
  app.add_option("--parts", options.part_count)->check(CLI::Range(1, 10'000'000));
  app.add_option("--median-bytes", options.median_bytes)->check(CLI::PositiveNumber);
  app.add_option("--p99-bytes", options.p99_bytes)->check(CLI::PositiveNumber);
  app.add_flag("--brownout", options.has_brownout);
  app.add_option("--flush-bytes", options.log.flush_bytes);
  app.add_option("--flush-wait-factor", options.log.flush_wait_factor);
  app.add_option("--min-flush-interval-fraction", options.log.min_flush_interval_fraction);
  app.add_option("--max-flush-interval-fractions", options.log.max_flush_interval_fractions);
  app.add_option("--repeat-distance", options.log.repeat_distance)
      ->check(CLI::Range(0U, deed::kMaxRepeatDistance));
  app.add_option("--max-repeated-bytes", options.log.max_repeated_bytes);
  app.add_option("--pipeline-depth", options.log.pipeline_depth)
      ->check(CLI::Range(uint64_t{1}, deed::kMaxPipelineDepth));
  CLI11_PARSE(app, argc, argv);
  deed::Load(options).PrintResult();
}
