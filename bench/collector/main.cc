// Measures collector rounds against the size of the index. The store is the S3 latency model on
// virtual time, so store time and CPU time are separate figures. docs/collector.md has the results.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <numeric>

#include "bench/collector/synthetic_pool.h"
#include "gc/blob_finder.h"
#include "gc/collector.h"
#include "sim/world/store_client.h"

namespace deed {
namespace {

// The first rounds have no removals and nothing to condemn.
constexpr Epoch kWarmUpRoundCount = 4;
constexpr uint64_t kLookupCount = 20'000;

// The synthetic logs are always past the announcement and are never sealed.
class IdleHost final : public CollectorHost {
 public:
  Task<bool> IsReachable(std::string /*peer_address*/) override { co_return true; }
  Task<Status> AdoptNamespace(std::string /*namespace_name*/, TimePoint /*deadline*/) override {
    co_return Status();
  }
};

void PrintSamples(std::string_view name, std::vector<double> samples) {
  std::ranges::sort(samples);
  const double mean =
      std::reduce(samples.begin(), samples.end()) / static_cast<double>(samples.size());
  fmt::print("{}: median {:.0f}, mean {:.0f}, max {:.0f}\n", name, samples[samples.size() / 2],
             mean, samples.back());
}

class Benchmark {
 public:
  explicit Benchmark(const SyntheticOptions& options)
      : synthetic_(client_.pool, server_.objects(), options) {}

  Status Run(Epoch round_count, const CollectorTuning& tuning) {
    DEED_RETURN_IF_ERROR(client_.runtime.Run(synthetic_.Create(), 10'000min));
    IdleHost host;
    Collector collector(client_.pool, host, SyntheticPool::kMemberShardCount, {.retention = 0s},
                        tuning);
    for (Epoch round = 1; round <= kWarmUpRoundCount + round_count; ++round) {
      if (round == kWarmUpRoundCount + 1) {
        samples_.clear();
      }
      DEED_RETURN_IF_ERROR(synthetic_.WriteChurn(round));
      DEED_RETURN_IF_ERROR(MeasureRound(collector));
    }
    for (const auto& [name, samples] : samples_) {
      PrintSamples(name, samples);
    }
    MeasureMisses(kWarmUpRoundCount + round_count - 1);
    return {};
  }

 private:
  Status MeasureRound(Collector& collector) {
    const uint64_t request_count = client_.GetCounter("gc.store_requests");
    const std::clock_t start_clock = std::clock();
    DEED_ASSIGN_OR_RETURN(const CollectorRunReport report,
                          client_.runtime.Run(collector.RunOnce({}, kNoDeadline)));
    Record("CPU ms per round", (std::clock() - start_clock) * 1000 / CLOCKS_PER_SEC);
    Record("requests per round", client_.GetCounter("gc.store_requests") - request_count);
    Record("deleted objects per round", report.deleted_object_count);
    Record("backlog objects", report.reclaimable_object_count);
    DEED_ASSIGN_OR_RETURN(const CommittedIndex index,
                          client_.runtime.Run(ReadCommittedIndex(client_.pool, kNoDeadline)));
    Record("store ms per round", index.state.round_duration_ms());
    Record("root KiB", index.root->ByteSizeLong() >> 10);
    Record("tiers", index.root->tiers_size());
    return {};
  }

  void MeasureMisses(Epoch round) {
    BlobFinder finder(client_.pool);
    for (const std::string_view pass : {"first", "next"}) {
      const uint64_t get_count = server_.GetCounters().GetRequestCount(StoreMethod::kGet);
      for (uint64_t index = 0; index < kLookupCount; ++index) {
        const Sha256Digest hash = client_.runtime.GenerateBytes<32>();
        DEED_CHECK(!client_.runtime.Run(finder.FindBlob(hash, round, kNoDeadline)));
      }
      const uint64_t used = server_.GetCounters().GetRequestCount(StoreMethod::kGet) - get_count;
      fmt::print("GETs per miss, {} {} lookups: {:.2f}\n", pass, kLookupCount,
                 static_cast<double>(used) / kLookupCount);
    }
  }

  void Record(const std::string& name, uint64_t value) {
    samples_[name].push_back(static_cast<double>(value));
  }

  sim::Scheduler scheduler_;
  sim::SimRuntime server_runtime_{scheduler_};
  ModelServer server_{server_runtime_, {.latency = kS3Latency}};
  sim::StoreClient client_{scheduler_, server_, "collector"};
  SyntheticPool synthetic_;
  std::map<std::string, std::vector<double>> samples_;
};

}  // namespace
}  // namespace deed

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  deed::SyntheticOptions options;
  deed::CollectorTuning tuning;
  deed::Epoch round_count = 40;
  CLI::App app("Measures collector rounds on a synthetic index.");
  app.add_option("--objects", options.cold_object_count)->check(CLI::Range(10'000, 2'000'000'000));
  app.add_option("--blob-percent", options.blob_percent)->check(CLI::Range(0, 99));
  app.add_option("--logs", options.log_count)->check(CLI::Range(1, 1000));
  app.add_option("--new-objects", options.new_object_count, "Per round");
  app.add_option("--cold-removals", options.cold_removal_count, "Per round");
  app.add_option("--rounds", round_count)->check(CLI::PositiveNumber);
  app.add_option("--cache-bytes", tuning.index.cache_bytes);
  app.add_option("--block-bytes", tuning.index.block_bytes)->check(CLI::PositiveNumber);
  app.add_option("--level0-tiers", tuning.index.max_level0_tier_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const deed::Status status = deed::Benchmark(options).Run(round_count, tuning);
  if (!status.ok()) {
    fmt::print(stderr, "{}\n", status.message());
  }
  return status.ok() ? 0 : 1;
}
