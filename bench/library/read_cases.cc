#include <algorithm>
#include <ctime>
#include <future>
#include <optional>
#include <semaphore>
#include <vector>

#include "base/errors.h"
#include "bench/library/cases.h"
#include "deed/limits.h"

namespace deed::library_bench {
namespace {

constexpr size_t kQueriedColumnCount = 3;
constexpr auto kReadDuration = std::chrono::seconds(1);

std::string GetColumnPath(size_t index) { return fmt::format("column_{:06}.bin", index); }

// Every file has other bytes, which follow from its name.
std::string CreateColumn(std::string_view part_name, size_t index, size_t size) {
  std::string content = fmt::format("{}/{}", part_name, index);
  content.resize(size, '.');
  return content;
}

Status PublishTable(Node& node, const Settings& settings) {
  const auto concurrency = static_cast<ptrdiff_t>(settings.concurrency);
  std::counting_semaphore<> slots(concurrency);
  Status error;  // Written on the node's thread, and read after every callback.
  std::mt19937_64 random(std::random_device{}());
  for (size_t count = 0; count < settings.part_count; ++count) {
    const std::string name = fmt::format("{:016x}", random());  // Unrelated to the stored order.
    const std::unique_ptr<PartWriter> writer = node.CreatePartWriter();
    for (size_t index = 0; index < settings.file_count; ++index) {
      DEED_CHECK(writer->BeginFile(GetColumnPath(index)).ok());
      DEED_CHECK(
          writer->Append(CreateColumn(name, index, settings.part_bytes / settings.file_count))
              .ok());
    }
    const Result<Upload> upload = writer->Finish();
    DEED_CHECK(upload.ok());
    slots.acquire();
    node.CommitAsync({{Put{settings.namespace_name, name, *upload}}},
                     [&](const Result<Outcome>& outcome) {
                       error = error.ok() ? CheckCommitted(outcome) : error;
                       slots.release();
                     });
  }
  for (ptrdiff_t index = 0; index < concurrency; ++index) {
    slots.acquire();
  }
  return error;
}

Result<std::vector<PartInfo>> ListTable(Node& node, const std::string& namespace_name) {
  std::vector<PartInfo> parts;
  ListOptions options{.limit = kMaxListLimit};
  do {
    DEED_ASSIGN_OR_RETURN(PartPage page, node.ListParts(namespace_name, options));
    std::ranges::move(page.parts, std::back_inserter(parts));
    options.page_token = page.next_page_token;
  } while (!options.page_token.empty());
  return parts;
}

// All calls run at once.
Result<std::vector<Part>> ResolveParts(Node& node, const std::string& namespace_name,
                                       const std::vector<PartInfo>& infos) {
  std::vector<std::future<Result<ResolvedParts>>> calls;
  for (size_t begin = 0; begin < infos.size(); begin += kMaxResolvedPartCount) {
    ResolveRequest request{namespace_name, {}};
    for (size_t index = begin; index < std::min(infos.size(), begin + kMaxResolvedPartCount);
         ++index) {
      request.parts.push_back({infos[index].name, infos[index].version});
    }
    calls.push_back(std::async(std::launch::async, [&node, request = std::move(request)] {
      return node.ResolveParts(request);
    }));
  }
  std::vector<Part> parts;
  for (auto& call : calls) {
    DEED_ASSIGN_OR_RETURN(ResolvedParts resolved, call.get());
    for (std::optional<Part>& part : resolved) {
      if (!part) {
        return MakeError(StatusCode::kNotFound, "a listed part is absent");
      }
      parts.push_back(*std::move(part));
    }
  }
  return parts;
}

Result<uint64_t> CountDataRequests(Node& node) {
  DEED_ASSIGN_OR_RETURN(const NodeStatus status, node.GetStatus());
  return status.counters.at("data.client_read_requests") +
         status.counters.at("attempt.hedged_reads");
}

// Reads the first columns of `parts`, and compares them.
Result<Report> MeasureColumnRead(Node& node, const std::vector<Part>& parts) {
  DEED_ASSIGN_OR_RETURN(const uint64_t previous_count, CountDataRequests(node));
  const Clock::time_point start_time = Clock::now();
  std::vector<FileRange> ranges;
  ranges.reserve(kQueriedColumnCount);
  for (size_t index = 0; index < kQueriedColumnCount; ++index) {
    ranges.push_back({GetColumnPath(index)});
  }
  std::vector<PartRanges> reads;
  reads.reserve(parts.size());
  for (const Part& part : parts) {
    reads.push_back({&part, ranges});
  }
  DEED_ASSIGN_OR_RETURN(const PartContents contents, node.ReadParts(reads));
  const double elapsed_ms = GetElapsedMs(start_time);
  for (size_t part_index = 0; part_index < parts.size(); ++part_index) {
    const Part& part = parts[part_index];
    for (size_t index = 0; index < kQueriedColumnCount; ++index) {
      if (contents[part_index][index] !=
          CreateColumn(part.info.name, index, part.files[index].size)) {
        return MakeError(StatusCode::kCorrupt, "the content of part {} differs", part.info.name);
      }
    }
  }
  DEED_ASSIGN_OR_RETURN(const uint64_t count, CountDataRequests(node));
  return Report{{"ms", elapsed_ms}, {"gets", count - previous_count}};
}

// Reads random ranges for kReadDuration, and returns their total size.
uint64_t ReadRandomRanges(Node& node, const Part& part, std::string_view content,
                          size_t range_bytes) {
  std::mt19937_64 random(std::random_device{}());
  uint64_t total_bytes = 0;
  for (const auto end_time = Clock::now() + kReadDuration; Clock::now() < end_time;) {
    const uint64_t offset = random() % (content.size() - range_bytes + 1);
    const auto ranges = node.Read(part, {{"data", offset, range_bytes}});
    // A comparison of all bytes would cost as much as the read.
    DEED_CHECK(ranges.ok() && ranges->front().size() == range_bytes &&
               ranges->front().starts_with(content.substr(offset, 16)));
    total_bytes += range_bytes;
  }
  return total_bytes;
}

}  // namespace

Result<Report> MeasureQuery(const Settings& settings) {
  if (settings.file_count < kQueriedColumnCount || settings.part_bytes < 32 * settings.file_count) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--files must be at least 3, and --part-bytes at least 32 per file");
  }
  DEED_ASSIGN_OR_RETURN(const auto leader, OpenNode(settings.server_id));
  DEED_RETURN_IF_ERROR(PublishTable(*leader, settings));
  DEED_ASSIGN_OR_RETURN(const auto node, OpenNode(settings.server_id + "-reader"));
  Report report;
  Clock::time_point start_time = Clock::now();
  DEED_ASSIGN_OR_RETURN(const auto infos, ListTable(*node, settings.namespace_name));
  report["list_ms"] = GetElapsedMs(start_time);
  start_time = Clock::now();
  DEED_ASSIGN_OR_RETURN(const auto parts, ResolveParts(*node, settings.namespace_name, infos));
  report["resolve_ms"] = GetElapsedMs(start_time);
  DEED_ASSIGN_OR_RETURN(report["cold_read"], MeasureColumnRead(*node, parts));
  DEED_ASSIGN_OR_RETURN(report["repeated_read"], MeasureColumnRead(*node, parts));
  return report;
}

Result<Report> MeasureCachedRanges(const Settings& settings) {
  constexpr size_t kMaxRangeBytes = size_t{1} << 20;
  const std::string content = GenerateRandomBytes(std::max(settings.part_bytes, kMaxRangeBytes));
  DEED_ASSIGN_OR_RETURN(const auto node, OpenNode(settings.server_id));
  const std::unique_ptr<PartWriter> writer = node->CreatePartWriter();
  DEED_RETURN_IF_ERROR(writer->BeginFile("data"));
  DEED_RETURN_IF_ERROR(writer->Append(content));
  DEED_ASSIGN_OR_RETURN(const Upload upload, writer->Finish());
  const std::string name = node->CreateOperationId().ToString();
  DEED_RETURN_IF_ERROR(
      CheckCommitted(node->Commit({{Put{settings.namespace_name, name, upload}}})));
  DEED_ASSIGN_OR_RETURN(const Part part, node->Resolve({settings.namespace_name, name}));
  DEED_RETURN_IF_ERROR(node->ReadStream(part, {"data"}, [](std::string_view) { return Status(); }));
  Report report;
  for (const size_t range_bytes : {size_t{4} << 10, size_t{64} << 10, kMaxRangeBytes}) {
    const std::clock_t start_cpu_time = std::clock();
    std::vector<std::future<uint64_t>> readers(settings.concurrency);
    for (std::future<uint64_t>& reader : readers) {
      reader = std::async(std::launch::async,
                          [&] { return ReadRandomRanges(*node, part, content, range_bytes); });
    }
    double gigabytes = 0;
    for (std::future<uint64_t>& reader : readers) {
      gigabytes += static_cast<double>(reader.get()) / 1e9;
    }
    const double cpu_seconds = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
    report[std::to_string(range_bytes)] = {{"gb_per_second", gigabytes / kReadDuration.count()},
                                           {"gb_per_cpu_second", gigabytes / cpu_seconds}};
  }
  return report;
}

}  // namespace deed::library_bench
