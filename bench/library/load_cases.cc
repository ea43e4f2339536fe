#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <fstream>
#include <functional>
#include <future>
#include <semaphore>

#include "base/errors.h"
#include "bench/library/cases.h"
#include "deed/limits.h"

namespace deed::library_bench {
namespace {

constexpr size_t kRandomBytes = size_t{8} << 20;

double GetCpuSeconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

// Commits `mutation`, and meanwhile publishes into another namespace and reads it, in two loops.
// Adds the commit's time and the loops' longest calls to `report`.
Status TimeLargeCommit(Node& node, const Settings& settings, const std::string& label,
                       Mutation mutation, Report& report) {
  const std::string other_namespace = settings.namespace_name + ".other";
  PartSource source(settings);
  const auto publish = [&]() -> Status {
    DEED_ASSIGN_OR_RETURN(const Upload upload, source.StagePart(node));
    const Put put{other_namespace, node.CreateOperationId().ToString(), upload};
    return CheckCommitted(node.Commit({.mutations = {put}}));
  };
  DEED_RETURN_IF_ERROR(publish());
  const auto resolve = [&] {
    const Status status = node.Resolve({other_namespace, "absent"}).status();
    return status.code() == StatusCode::kNotFound ? Status() : status;
  };
  std::atomic<bool> is_committed = false;
  const auto find_max_latency = [&](const std::function<Status()>& call) -> Result<double> {
    double max_latency_ms = 0;
    while (!is_committed) {
      const Clock::time_point start_time = Clock::now();
      DEED_RETURN_IF_ERROR(call());
      max_latency_ms = std::max(max_latency_ms, GetElapsedMs(start_time));
    }
    return max_latency_ms;
  };
  auto publishes = std::async(std::launch::async, find_max_latency, publish);
  auto resolves = std::async(std::launch::async, find_max_latency, resolve);
  const Clock::time_point start_time = Clock::now();
  Status status = CheckCommitted(
      node.Commit({.mutations = {std::move(mutation)}, .timeout = std::chrono::minutes(5)}));
  report[label + "_ms"] = GetElapsedMs(start_time);
  is_committed = true;
  DEED_ASSIGN_OR_RETURN(report[label + "_other_publish_ms"], publishes.get());
  DEED_ASSIGN_OR_RETURN(report[label + "_other_resolve_ms"], resolves.get());
  return status;
}

}  // namespace

std::string GenerateRandomBytes(size_t size) {
  std::mt19937_64 random{std::random_device()()};
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, [&random] { return static_cast<char>(random()); });
  return bytes;
}

void AddMemory(Report& report) {
  size_t total_pages = 0;
  size_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  report["resident_mib"] = resident_pages * getpagesize() >> 20;
  report["peak_resident_mib"] = usage.ru_maxrss >> 10;
}

PartSource::PartSource(const Settings& settings)
    : settings_(settings), random_bytes_(GenerateRandomBytes(kRandomBytes)) {
  for (size_t index = 0; index < settings.file_count; ++index) {
    paths_.push_back(fmt::format("column_{:03}.bin", index));
  }
}

Result<Upload> PartSource::StagePart(Node& node) {
  std::lognormal_distribution<double> sizes(std::log(10240.0), std::log(25.6) / 2.326);
  const size_t part_bytes =
      settings_.part_bytes > 0 ? settings_.part_bytes : static_cast<size_t>(sizes(random_));
  const size_t file_bytes = std::min(part_bytes / paths_.size() + 1, kRandomBytes / 2);
  const std::unique_ptr<PartWriter> writer = node.CreatePartWriter();
  for (const std::string& path : paths_) {
    DEED_RETURN_IF_ERROR(writer->BeginFile(path));
    DEED_RETURN_IF_ERROR(writer->Append(
        std::string_view(random_bytes_).substr(random_() % (kRandomBytes / 2), file_bytes)));
    total_bytes_ += file_bytes;
  }
  return writer->Finish();
}

Result<std::unique_ptr<Node>> OpenNode(std::string server_id) {
  return Node::Open({.server_id = std::move(server_id)});
}

Status CheckCommitted(const Result<Outcome>& outcome) {
  if (outcome.ok() && outcome->kind != OutcomeKind::kCommitted) {
    return MakeError(StatusCode::kUnavailable, "{}: {}", GetOutcomeName(outcome->kind),
                     outcome->message);
  }
  return outcome.status();
}

Result<Report> MeasurePublishRate(const Settings& settings) {
  DEED_ASSIGN_OR_RETURN(std::unique_ptr<Node> opened_node, OpenNode(settings.server_id));
  Node& node = *opened_node.release();
  PartSource source(settings);
  const std::string prefix = node.CreateOperationId().ToString().substr(28);
  std::counting_semaphore<> slots(static_cast<ptrdiff_t>(settings.concurrency));
  std::vector<double> latencies_ms(settings.part_count);
  Status error;  // Written on the node's thread, and read after every callback.
  const double start_cpu_seconds = GetCpuSeconds();
  const Clock::time_point start_time = Clock::now();
  for (size_t index = 0; index < settings.part_count; ++index) {
    slots.acquire();
    const Clock::time_point part_start_time = Clock::now();
    const Result<Upload> upload = source.StagePart(node);
    DEED_CHECK(upload.ok());
    const Put put{settings.namespace_name, fmt::format("{}_{:08}", prefix, index), *upload};
    node.CommitAsync({.mutations = {put}}, [&, index, part_start_time](Result<Outcome> outcome) {
      latencies_ms[index] = GetElapsedMs(part_start_time);
      error = error.ok() ? CheckCommitted(outcome) : error;
      slots.release();
    });
  }
  for (size_t index = 0; index < settings.concurrency; ++index) {
    slots.acquire();
  }
  DEED_RETURN_IF_ERROR(error);
  const auto count = static_cast<double>(settings.part_count);
  std::ranges::sort(latencies_ms);
  Report report{{"parts_per_second", count / GetElapsedMs(start_time) * 1000},
                {"parts_per_cpu_second", count / (GetCpuSeconds() - start_cpu_seconds)},
                {"mean_part_bytes", source.total_bytes() / settings.part_count},
                {"p50_ms", latencies_ms[settings.part_count / 2]},
                {"p99_ms", latencies_ms[settings.part_count * 99 / 100]}};
  AddMemory(report);
  return report;
}

Result<Report> MeasureLoad(const Settings& settings) {
  DEED_ASSIGN_OR_RETURN(std::unique_ptr<Node> opened_node,
                        Node::Open({.mode = NodeMode::kReadOnly}));
  Node& node = *opened_node.release();
  const double start_cpu_seconds = GetCpuSeconds();
  const Clock::time_point start_time = Clock::now();
  DEED_RETURN_IF_ERROR(node.ListParts(settings.namespace_name, {.limit = 1}).status());
  Report report{{"load_ms", GetElapsedMs(start_time)},
                {"cpu_ms", (GetCpuSeconds() - start_cpu_seconds) * 1000}};
  DEED_ASSIGN_OR_RETURN(NodeStatus status, node.GetStatus());
  report["get_requests"] = status.counters["store.get_requests"];
  AddMemory(report);
  return report;
}

Result<Report> MeasureTakeover(const Settings& settings) {
  PartSource source(settings);
  Report report;
  Clock::time_point start_time = Clock::now();
  DEED_ASSIGN_OR_RETURN(const std::unique_ptr<Node> node, OpenNode(settings.server_id));
  report["open_ms"] = GetElapsedMs(start_time);

  const std::string name = node->CreateOperationId().ToString();
  DEED_ASSIGN_OR_RETURN(const Upload upload, source.StagePart(*node));
  start_time = Clock::now();
  DEED_RETURN_IF_ERROR(
      CheckCommitted(node->Commit({.mutations = {Put{settings.namespace_name, name, upload}},
                                   .timeout = std::chrono::minutes(5)})));
  report["first_commit_ms"] = GetElapsedMs(start_time);
  AddMemory(report);

  start_time = Clock::now();
  size_t part_count = 0;
  ListOptions options{.limit = kMaxListLimit};
  for (bool is_truncated = true; is_truncated;) {
    DEED_ASSIGN_OR_RETURN(const PartPage page, node->ListParts(settings.namespace_name, options));
    part_count += page.parts.size();
    options.page_token = page.next_page_token;
    is_truncated = page.is_truncated;
  }
  report["part_count"] = part_count;
  report["list_all_ms"] = GetElapsedMs(start_time);
  DEED_RETURN_IF_ERROR(TimeLargeCommit(*node, settings, "snapshot",
                                       Snapshot{settings.namespace_name, name}, report));
  DEED_RETURN_IF_ERROR(TimeLargeCommit(*node, settings, "drop", Drop{name}, report));
  return report;
}

}  // namespace deed::library_bench
