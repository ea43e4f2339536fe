// Benchmarks of an embedded node. The pool and the credentials come from the environment.
#pragma once

#include <chrono>
#include <cstddef>
#include <nlohmann/json.hpp>
#include <random>
#include <string>

#include "deed/node.h"

namespace deed::library_bench {

using Report = nlohmann::ordered_json;
using Clock = std::chrono::steady_clock;

struct Settings {
  std::string server_id = "bench";
  std::string namespace_name = "bench";
  size_t part_count = 200;
  size_t file_count = 10;
  // Zero draws the sizes of the reference workload: lognormal, median 10 KiB, p99 256 KiB.
  size_t part_bytes = 0;
  size_t concurrency = 1000;
  size_t writer_count = 6;
  size_t merge_source_count = 8;  // Zero also disables resolves.
  // Of the leader, which starts to track the locations of its parts after this time.
  size_t collector_interval_s = 30;
  uint64_t buffer_limit_bytes = NodeOptions().buffer_limit_bytes;
  uint64_t chunk_bytes = PoolSettings().chunk_bytes;
  std::string cache_directory;
  int duration_s = 30;
  bool reads_changes = false;
  bool lists_parts = false;
  bool interleaves_files = false;
};

// Produces parts whose files all differ.
class PartSource {
 public:
  explicit PartSource(const Settings& settings);

  Result<Upload> StagePart(Node& node);

  uint64_t total_bytes() const { return total_bytes_; }

 private:
  const Settings settings_;
  std::mt19937_64 random_{std::random_device()()};
  std::string random_bytes_;
  std::vector<std::string> paths_;
  uint64_t total_bytes_ = 0;
};

std::string GenerateRandomBytes(size_t size);

// Adds the present and the peak resident memory of the process to `report`.
void AddMemory(Report& report);

Result<std::unique_ptr<Node>> OpenNode(std::string server_id);

// Fails unless the outcome is kCommitted.
Status CheckCommitted(const Result<Outcome>& outcome);

inline double GetElapsedMs(Clock::time_point start_time) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start_time).count();
}

// Publishes parts as fast as the node takes them. Reports the rate, the CPU time and the memory.
// The node is not closed, so that MeasureTakeover can follow.
Result<Report> MeasurePublishRate(const Settings& settings);

// Writes to one namespace from `writer_count` other nodes, with merges and resolves. Reports the
// CPU time of the leader's thread, which limits the rate of a namespace.
Result<Report> MeasureForwarding(const Settings& settings);

// Times the first read of a read-only node, which loads the namespace from the store.
Result<Report> MeasureLoad(const Settings& settings);

// Times the first commit in a namespace whose leader has exited, and a listing and a snapshot.
Result<Report> MeasureTakeover(const Settings& settings);

// Publishes at one node's reference rate, and may follow or list the namespace meanwhile. Reports
// the times of each call.
Result<Report> MeasureReader(const Settings& settings);

// Times single calls on idle nodes, interleaved with bare store requests.
Result<Report> MeasureIdleLatency(const Settings& settings);

// Times every call, on the tables that bench/interfaces/time_interfaces.py has created.
Result<Report> MeasureAllCalls(const Settings& settings);

// Publishes large parts from one thread, then reads and compares them. Reports both rates beside
// that of SHA-256 on one core.
Result<Report> MeasureLargeParts(const Settings& settings);

// Publishes small parts. Another node then lists and resolves them, and reads three files of each
// twice.
Result<Report> MeasureQuery(const Settings& settings);

// Reads random ranges of a cached file of `part_bytes` on `concurrency` threads.
Result<Report> MeasureCachedRanges(const Settings& settings);

// Scans large parts on `concurrency` threads: from the store, and then twice from the disk cache,
// the second time after a restart. Reports the rates beside that of plain reads of its files.
Result<Report> MeasureDiskScan(const Settings& settings);

// Times the encoding of a part on one core, without I/O, beside the SHA-256 of its files.
Result<Report> MeasureEncoder(const Settings& settings);

}  // namespace deed::library_bench
