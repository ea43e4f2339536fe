#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <functional>
#include <future>
#include <vector>

#include "base/errors.h"
#include "bench/library/cases.h"

namespace deed::library_bench {
namespace {

constexpr size_t kPlainReadBytes = size_t{1} << 20;
constexpr size_t kPlainReadThreadCount = 16;

// Returns the seconds in which `thread_count` threads call `work` for each index.
double TimeParallelWork(size_t count, size_t thread_count,
                        const std::function<void(size_t)>& work) {
  const Clock::time_point start_time = Clock::now();
  std::atomic<size_t> next_index = 0;
  std::vector<std::future<void>> threads(thread_count);
  for (std::future<void>& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      for (size_t index = next_index++; index < count; index = next_index++) {
        work(index);
      }
    });
  }
  threads.clear();
  return GetElapsedMs(start_time) / 1000;
}

// The next reads then reach the device, as if the files exceeded the memory.
void EvictPageCache(const std::string& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const int descriptor = open(entry.path().c_str(), O_RDONLY | O_CLOEXEC);
    DEED_CHECK(fsync(descriptor) == 0 && posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED) == 0);
    close(descriptor);
  }
}

// Returns GB/s. Each thread reads whole files in order.
double MeasurePlainReads(const std::string& directory, int flags) {
  EvictPageCache(directory);
  const std::vector<std::filesystem::path> paths(std::filesystem::directory_iterator(directory),
                                                 {});
  std::atomic<uint64_t> total_bytes = 0;
  const double seconds = TimeParallelWork(paths.size(), kPlainReadThreadCount, [&](size_t index) {
    const std::unique_ptr<void, decltype(&std::free)> buffer(
        std::aligned_alloc(kPlainReadBytes, kPlainReadBytes), std::free);
    const int descriptor = open(paths[index].c_str(), O_RDONLY | O_CLOEXEC | flags);
    for (ssize_t size = 0; (size = read(descriptor, buffer.get(), kPlainReadBytes)) > 0;) {
      total_bytes += size;
    }
    close(descriptor);
  });
  return static_cast<double>(total_bytes) / 1e9 / seconds;
}

// Part `index` has the bytes of `source` from that offset, so no two parts share a block.
class DiskScan {
 public:
  explicit DiskScan(const Settings& settings)
      : settings_(settings),
        source_(GenerateRandomBytes(settings.part_bytes + settings.part_count)) {}

  Status Publish() {
    DEED_ASSIGN_OR_RETURN(writer_, OpenNode(settings_.server_id));
    for (size_t index = 0; index < settings_.part_count; ++index) {
      const std::unique_ptr<PartWriter> writer = writer_->CreatePartWriter();
      DEED_RETURN_IF_ERROR(writer->BeginFile("data"));
      DEED_RETURN_IF_ERROR(writer->Append(GetContent(index)));
      DEED_ASSIGN_OR_RETURN(const Upload upload, writer->Finish());
      names_.push_back(writer_->CreateOperationId().ToString());
      DEED_RETURN_IF_ERROR(CheckCommitted(
          writer_->Commit({{Put{settings_.namespace_name, names_.back(), upload}}})));
    }
    return {};
  }

  Status RestartReader() {
    reader_.reset();
    NodeOptions options{.server_id = settings_.server_id + "-reader"};
    options.cache_directory = settings_.cache_directory;
    options.cache_directory_limit_bytes =
        std::max<uint64_t>(uint64_t{16} << 20, settings_.part_count * settings_.part_bytes * 5 / 4);
    options.cache_limit_bytes =
        std::min<uint64_t>(options.cache_limit_bytes, options.cache_directory_limit_bytes / 20);
    DEED_ASSIGN_OR_RETURN(reader_, Node::Open(options));
    parts_.clear();
    for (const std::string& name : names_) {
      DEED_ASSIGN_OR_RETURN(parts_.emplace_back(),
                            reader_->Resolve({settings_.namespace_name, name}));
    }
    return {};
  }

  // Compares every byte.
  Result<Report> Scan() {
    DEED_ASSIGN_OR_RETURN(const NodeStatus before, reader_->GetStatus());
    const std::clock_t start_cpu_time = std::clock();
    const double seconds =
        TimeParallelWork(parts_.size(), settings_.concurrency, [&](size_t index) {
          std::string_view expected = GetContent(index);
          const Status status =
              reader_->ReadStream(parts_[index], {"data"}, [&](std::string_view bytes) {
                DEED_CHECK(expected.starts_with(bytes));
                expected.remove_prefix(bytes.size());
                return Status();
              });
          DEED_CHECK(status.ok() && expected.empty());
        });
    const double cpu_seconds = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
    const double gigabytes = static_cast<double>(parts_.size() * settings_.part_bytes) / 1e9;
    DEED_ASSIGN_OR_RETURN(const NodeStatus after, reader_->GetStatus());
    Report report{{"gb_per_second", gigabytes / seconds},
                  {"gb_per_cpu_second", gigabytes / cpu_seconds}};
    for (const char* name :
         {"data.client_read_requests", "disk_cache.dropped_bytes", "disk_cache.timeouts"}) {
      report[name] = after.counters.at(name) - before.counters.at(name);
    }
    return report;
  }

 private:
  std::string_view GetContent(size_t index) const {
    return std::string_view(source_).substr(index, settings_.part_bytes);
  }

  const Settings& settings_;
  const std::string source_;
  std::vector<std::string> names_;
  std::unique_ptr<Node> writer_;
  std::unique_ptr<Node> reader_;
  std::vector<Part> parts_;
};

}  // namespace

Result<Report> MeasureDiskScan(const Settings& settings) {
  if (settings.cache_directory.empty() || settings.part_bytes == 0) {
    return MakeError(StatusCode::kInvalidArgument, "pass --cache-directory and --part-bytes");
  }
  DiskScan scan(settings);
  DEED_RETURN_IF_ERROR(scan.Publish());
  DEED_RETURN_IF_ERROR(scan.RestartReader());
  Report report;
  DEED_ASSIGN_OR_RETURN(report["cold"], scan.Scan());
  EvictPageCache(settings.cache_directory);
  DEED_ASSIGN_OR_RETURN(report["repeated"], scan.Scan());
  DEED_RETURN_IF_ERROR(scan.RestartReader());
  report["buffered_reads_gb_per_second"] = MeasurePlainReads(settings.cache_directory, 0);
  report["direct_reads_gb_per_second"] = MeasurePlainReads(settings.cache_directory, O_DIRECT);
  DEED_ASSIGN_OR_RETURN(report["after_restart"], scan.Scan());
  DEED_ASSIGN_OR_RETURN(report["from_page_cache"], scan.Scan());
  return report;
}

}  // namespace deed::library_bench
