// Measures the checker's time and memory on a legal history shaped like the reference workload.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <random>
#include <span>

#include "../history_builder.h"

namespace deed::history {
namespace {

constexpr size_t kTableCount = 3001;
constexpr size_t kMergeSourceCount = 8;
constexpr size_t kPageSize = 10'000;
constexpr int64_t kArrivalGapNs = 25'000;
constexpr int64_t kLatencyNs = 100'000'000;

class SyntheticLoad {
 public:
  explicit SyntheticLoad(Checker& checker) : checker_(checker), tables_(kTableCount) {}

  void Generate(uint64_t operation_count) {
    std::mt19937_64 random(operation_count);
    while (operation_count_ < operation_count) {
      const size_t index = random() % 10 == 0 ? 0 : random() % kTableCount;
      Table& table = tables_[index];
      table.sources.push_back(Commit(index, {}));
      if (random() % 10 == 0) {
        checker_.Add(Resolve{GetInterval(), std::to_string(index), table.sources.back().name,
                             table.sources.back()});
        checker_.Add(Read{GetInterval(), std::to_string(index), table.sources.back().name,
                          table.sources.back().version, ContentDigest{operation_count_}});
      }
      if (table.sources.size() == kMergeSourceCount) {
        table.outputs.push_back(Commit(index, std::exchange(table.sources, {})));
      }
    }
    for (size_t index = 0; index < kTableCount; ++index) {
      ListTable(index);
    }
  }

 private:
  // Names ascend with the operation number, so `outputs` then `sources` are in name order.
  struct Table {
    std::vector<ObservedPart> outputs;
    std::vector<ObservedPart> sources;
  };

  Interval GetInterval() const {
    const int64_t start_ns = static_cast<int64_t>(operation_count_) * kArrivalGapNs;
    return {start_ns, start_ns + kLatencyNs};
  }

  ObservedPart Commit(size_t table_index, const std::vector<ObservedPart>& sources) {
    const uint64_t number = ++operation_count_;
    const ObservedPart part = CreatePart(fmt::format("all_{:010}", number), number, number);
    OperationTry call = CreateCommitted(number, GetInterval(), {CreatePut(part.name, number)});
    for (const ObservedPart& source : sources) {
      call.mutations.push_back(
          AddIfVersion(CreateMutation(MutationType::kRemove, source.name), source.version));
    }
    for (Mutation& mutation : call.mutations) {
      mutation.namespace_name = std::to_string(table_index);
    }
    checker_.Add(call);
    return part;
  }

  void ListTable(size_t index) {
    std::vector<ObservedPart>& parts = tables_[index].outputs;
    parts.insert(parts.end(), tables_[index].sources.begin(), tables_[index].sources.end());
    const int64_t time_ns = GetInterval().end_ns + 1;
    for (size_t offset = 0; offset < parts.size(); offset += kPageSize) {
      const auto page =
          std::span(parts).subspan(offset, std::min(kPageSize, parts.size() - offset));
      checker_.Add(Listing{{time_ns, time_ns},
                           std::to_string(index),
                           "",
                           offset == 0 ? "" : parts[offset - 1].name,
                           {page.begin(), page.end()},
                           offset + kPageSize < parts.size()});
    }
    parts = std::vector<ObservedPart>();
  }

  Checker& checker_;
  std::vector<Table> tables_;
  uint64_t operation_count_ = 0;
};

double GetCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

}  // namespace
}  // namespace deed::history

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  namespace history = deed::history;
  CLI::App app("Checks a synthetic history");
  uint64_t operation_count = 15'000'000;
  app.add_option("--operations", operation_count)->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  history::Checker checker;
  history::SyntheticLoad(checker).Generate(operation_count);
  const double add_s = history::GetCpuSeconds();
  const history::CheckReport report = checker.Finish();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print(
      "{} operations, {} violations; CPU: {:.1f} s to generate and add, {:.1f} s to check; peak {} "
      "MiB\n",
      report.operation_count, report.violation_count, add_s, history::GetCpuSeconds() - add_s,
      usage.ru_maxrss >> 10);
  return report.violation_count == 0 ? 0 : 1;
}
