#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <cstdlib>
#include <map>

#include "bench/library/cases.h"

int main(int argc, char** argv) {
  namespace bench = deed::library_bench;
  const std::map<std::string, deed::Result<bench::Report> (*)(const bench::Settings&)> cases = {
      {"publish", bench::MeasurePublishRate}, {"forward", bench::MeasureForwarding},
      {"load", bench::MeasureLoad},           {"takeover", bench::MeasureTakeover},
      {"large", bench::MeasureLargeParts},    {"encode", bench::MeasureEncoder},
      {"idle", bench::MeasureIdleLatency},    {"query", bench::MeasureQuery},
      {"cached", bench::MeasureCachedRanges}, {"reader", bench::MeasureReader},
      {"disk", bench::MeasureDiskScan},       {"calls", bench::MeasureAllCalls}};
  std::string case_name;
  bench::Settings settings;
  CLI::App app("Benchmarks an embedded node on the pool that DEED_POOL names");
  app.option_defaults()->always_capture_default();
  app.add_option("case", case_name)->required()->check(CLI::IsMember(cases));
  app.add_option("--server-id", settings.server_id);
  app.add_option("--namespace", settings.namespace_name);
  app.add_option("--parts", settings.part_count)->check(CLI::PositiveNumber);
  app.add_option("--files", settings.file_count)->check(CLI::PositiveNumber);
  app.add_option("--part-bytes", settings.part_bytes, "0 draws the reference workload's sizes")
      ->transform(CLI::AsSizeValue(false));
  app.add_option("--buffer-limit", settings.buffer_limit_bytes, "For the case `large`")
      ->transform(CLI::AsSizeValue(false));
  app.add_option("--chunk-size", settings.chunk_bytes, "For `large` on a new pool, and `encode`")
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::PositiveNumber);
  app.add_option("--cache-directory", settings.cache_directory, "For `disk`");
  app.add_option("--concurrency", settings.concurrency)->check(CLI::PositiveNumber);
  app.add_option("--writers", settings.writer_count)->check(CLI::PositiveNumber);
  app.add_option("--merge-sources", settings.merge_source_count, "0 only publishes");
  app.add_option("--collector-interval", settings.collector_interval_s)->check(CLI::PositiveNumber);
  app.add_option("--duration", settings.duration_s, "Seconds of the case `reader`")
      ->check(CLI::PositiveNumber);
  app.add_flag("--reads-changes", settings.reads_changes, "For `reader`");
  app.add_flag("--lists-parts", settings.lists_parts, "For `reader`");
  app.add_flag("--interleaves-files", settings.interleaves_files, "For `large`: use OpenFile");
  CLI11_PARSE(app, argc, argv);

  const deed::Result<bench::Report> report = cases.at(case_name)(settings);
  fmt::print(report.ok() ? stdout : stderr, "{}\n",
             report.ok() ? report->dump() : report.status().message());
  std::fflush(nullptr);
  std::_Exit(report.ok() ? 0 : 1);  // A node may still be running.
}
