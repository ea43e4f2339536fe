// Measures collector rounds against the size of the index. The store is the S3 latency model on
// virtual time, so store time and CPU time are separate figures. See journal/volume-figures.md.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <numeric>

#include "bench/collector/compressing_store.h"
#include "bench/collector/synthetic_pool.h"
#include "gc/blob_finder.h"
#include "gc/collector.h"
#include "gc/state_register.h"
#include "sim/world/store_client.h"

namespace deed {
namespace {

constexpr uint64_t kLookupCount = 5000;

// The synthetic logs are always past the announcement and are never sealed.
class IdleHost final : public CollectorHost {
 public:
  Task<bool> IsReachable(std::string /*peer_address*/) override { co_return true; }
  Task<Status> VerifyConditions(TimePoint /*deadline*/) override { co_return Status(); }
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
      : synthetic_(pool_, server_.objects(), options) {}

  Status Run(Epoch warm_up_count, Epoch round_count, const CollectorTuning& tuning) {
    DEED_RETURN_IF_ERROR(client_.runtime.Run(synthetic_.Create(), 10'000min));
    IdleHost host;
    Collector collector(pool_, host, SyntheticPool::kMemberShardCount,
                        {.interval = 100ms, .retention = 0s}, tuning);
    for (Epoch round = 1; round <= warm_up_count + round_count; ++round) {
      if (round == warm_up_count + 1) {
        samples_.clear();
      }
      DEED_RETURN_IF_ERROR(synthetic_.WriteChurn(round));
      DEED_RETURN_IF_ERROR(MeasureRound(collector));
      fmt::print(stderr, "round {}: {} ms of CPU, {} objects deleted\n", round,
                 samples_["CPU ms per round"].back(), samples_["deleted objects per round"].back());
    }
    for (const auto& [name, samples] : samples_) {
      PrintSamples(name, samples);
    }
    MeasureMisses(warm_up_count + round_count - 1);
    return {};
  }

 private:
  Status MeasureRound(Collector& collector) {
    const uint64_t request_count = client_.GetCounter("gc.store_requests");
    store_.get_count = store_.put_count = store_.read_bytes = store_.written_bytes = 0;
    store_.codec_clock = 0;
    const int64_t start_heap_bytes = store_.peak_heap_bytes = store_.GetHeapBytes();
    const std::clock_t start_clock = std::clock();
    const TimePoint start_time = client_.runtime.GetTime();
    DEED_ASSIGN_OR_RETURN(const CollectorRunReport report,
                          client_.runtime.Run(collector.RunOnce({}, kNoDeadline)));
    Record("CPU ms per round",
           (std::clock() - start_clock - store_.codec_clock) * 1000 / CLOCKS_PER_SEC);
    Record("heap growth MiB in a round", (store_.peak_heap_bytes - start_heap_bytes) >> 20);
    Record("GETs per round", store_.get_count);
    Record("PUTs per round", store_.put_count);
    Record("MB read per round", store_.read_bytes / 1'000'000);
    Record("MB written per round", store_.written_bytes / 1'000'000);
    Record("requests per round", client_.GetCounter("gc.store_requests") - request_count);
    Record("deleted objects per round", report.deleted_object_count);
    Record("backlog objects", report.reclaimable_object_count);
    DEED_ASSIGN_OR_RETURN(const CommittedIndex index,
                          client_.runtime.Run(ReadCommittedIndex(pool_, kNoDeadline)));
    Record("store ms per round", index.state.round_duration_ms());
    Record("root KiB", index.root->ByteSizeLong() >> 10);
    Record("tiers", index.root->tiers_size());
    Record(
        "rounds until the oldest change is merged",
        index.root->tiers().empty() ? 0 : index.root->round() + 1 - index.root->tiers(0).round());
    Record("store ms per round and its deletions",
           ToMilliseconds(client_.runtime.GetTime() - start_time));
    return {};
  }

  void MeasureMisses(Epoch round) {
    BlobFinder finder(pool_);
    for (const std::string_view pass : {"first", "next"}) {
      const uint64_t get_count = server_.GetCounters().GetRequestCount(StoreMethod::kGet);
      store_.read_bytes = 0;
      const TimePoint start_time = client_.runtime.GetTime();
      for (uint64_t index = 0; index < kLookupCount; ++index) {
        const Sha256Digest hash = client_.runtime.GenerateBytes<32>();
        DEED_CHECK(!client_.runtime.Run(finder.FindBlob(hash, round, kNoDeadline)));
      }
      const uint64_t used = server_.GetCounters().GetRequestCount(StoreMethod::kGet) - get_count;
      fmt::print("GETs per miss, {} {} lookups: {:.2f}\n", pass, kLookupCount,
                 static_cast<double>(used) / kLookupCount);
      fmt::print("Per miss: {} ms, {} bytes\n",
                 std::chrono::duration_cast<std::chrono::milliseconds>(client_.runtime.GetTime() -
                                                                       start_time)
                         .count() /
                     kLookupCount,
                 store_.read_bytes / kLookupCount);
    }
  }

  void Record(const std::string& name, uint64_t value) {
    samples_[name].push_back(static_cast<double>(value));
  }

  sim::Scheduler scheduler_;
  sim::SimRuntime server_runtime_{scheduler_};
  ModelServer server_{server_runtime_, {.latency = kS3Latency}};
  sim::StoreClient client_{scheduler_, server_, "collector"};
  CompressingStore store_{client_.runtime, client_.store};
  PoolAccess pool_{client_.runtime, store_};
  SyntheticPool synthetic_;
  std::map<std::string, std::vector<double>> samples_;
};

}  // namespace
}  // namespace deed

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  deed::SyntheticOptions options;
  deed::CollectorTuning tuning;
  // The first rounds have nothing to condemn. A large index needs a pass to reach its steady state.
  deed::Epoch warm_up_count = 4;
  deed::Epoch round_count = 40;
  CLI::App app("Measures collector rounds on a synthetic index.");
  app.add_option("--objects", options.cold_object_count)->check(CLI::Range(10'000, 2'000'000'000));
  app.add_option("--blob-percent", options.blob_percent)->check(CLI::Range(0, 99));
  app.add_option("--logs", options.log_count)->check(CLI::Range(1, 1000));
  app.add_option("--new-objects", options.new_object_count, "Per round");
  app.add_option("--cold-removals", options.cold_removal_count, "Per round");
  app.add_flag("--keep-new-objects", options.keeps_new_objects);
  app.add_option("--rounds", round_count)->check(CLI::PositiveNumber);
  app.add_option("--warm-up-rounds", warm_up_count);
  app.add_option("--cache-bytes", tuning.index.cache_bytes);
  app.add_option("--block-bytes", tuning.index.block_bytes)->check(CLI::PositiveNumber);
  app.add_option("--pass-rounds", tuning.index.max_pass_round_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const deed::Status status = deed::Benchmark(options).Run(warm_up_count, round_count, tuning);
  if (!status.ok()) {
    fmt::print(stderr, "{}\n", status.message());
  }
  return status.ok() ? 0 : 1;
}
