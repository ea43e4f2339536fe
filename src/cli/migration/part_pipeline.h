// Runs the jobs of an import, an export or a backup in parallel, one job for each part.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <string>

#include "cli/migration/plain_part.h"
#include "cli/progress.h"
#include "deed/status.h"
#include "runtime/worker_pool.h"

namespace deed {

// The most memory that a job reserves to stream a part from a pool.
// The streams of a node share their read-ahead, so more large parts at once would gain nothing.
inline constexpr uint64_t kMaxPartMemoryBytes = uint64_t{64} << 20;

struct PipelineOptions {
  size_t concurrency = 256;
  uint64_t buffer_limit_bytes = uint64_t{1} << 30;  // For the sum of the running jobs' memory.
};

struct PartResult {
  bool is_copied = false;  // Otherwise the destination already had the part.
  uint64_t size = 0;
  PlainPart exported_part = {};
};

struct MigrationReport {
  uint64_t copied_part_count = 0;
  uint64_t copied_bytes = 0;
  uint64_t skipped_part_count = 0;
  uint64_t failed_part_count = 0;
};

// One thread calls all methods but RecordBytes, and runs the handlers. The destructor cancels the
// jobs and waits for them.
class PartPipeline {
 public:
  using Job = std::function<Result<PartResult>()>;

  // An error of either ends the pipeline.
  struct Handlers {
    // Receives the results in the order of the jobs. An error names its part.
    std::function<Status(const Result<PartResult>&)> on_result;
    // If set, it is called at least ten times per second while the pipeline's methods run.
    std::function<Status()> on_tick = nullptr;
  };

  // `timeout` bounds the repetitions of a job that fails with kOverloaded.
  PartPipeline(std::string label, const PipelineOptions& options, std::chrono::milliseconds timeout,
               Handlers handlers);
  PartPipeline(const PartPipeline&) = delete;
  PartPipeline& operator=(const PartPipeline&) = delete;
  ~PartPipeline() { is_cancelled_ = true; }

  // Queues `job`, which is repeated after an error that a new try may avoid. Waits if too many jobs
  // are unfinished.
  Status AddJob(std::string part_name, uint64_t memory_bytes, Job job);
  // Counts a part that needs no job.
  void AddSkippedPart() { ++report_.skipped_part_count; }
  // Handles the available results, without waiting.
  Status Poll() { return CollectResults(kMaxPendingCount); }
  Status Finish() { return CollectResults(0); }

  // Jobs call it for the bytes that they transfer. It fails once the pipeline is cancelled.
  Status RecordBytes(uint64_t byte_count);

  void PrintMessage(const std::string& message);
  const MigrationReport& report() const { return report_; }

  // Returns the window for small parts after a slow job of `size_bytes`.
  static uint64_t ShrinkWindow(uint64_t window_bytes, uint64_t size_bytes) {
    return std::max(window_bytes - std::min(window_bytes, size_bytes / 2), kMinWindowBytes);
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr size_t kMaxPendingCount = 4096;
  static constexpr uint64_t kMinWindowBytes = uint64_t{64} << 10;

  Status CollectResults(size_t max_pending_count);
  void ShowProgress();
  // Requires `memory_mutex_`. A job of `size_bytes` has ended after `latency`.
  void AdaptWindow(uint64_t size_bytes, Clock::duration latency);
  Result<PartResult> RunWithMemory(const Job& job, uint64_t memory_bytes);

  const std::string label_;
  const PipelineOptions options_;
  const std::chrono::milliseconds timeout_;
  const Handlers handlers_;
  const Clock::time_point start_time_ = Clock::now();
  Clock::time_point last_log_time_ = start_time_;
  ProgressLine progress_;
  MigrationReport report_;
  std::deque<std::future<Result<PartResult>>> results_;
  std::atomic<uint64_t> transferred_bytes_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  // The job that waits for memory holds it, so that smaller jobs cannot starve that one.
  std::mutex admission_mutex_;
  std::mutex memory_mutex_;
  std::condition_variable memory_released_;
  uint64_t used_memory_bytes_ = 0;
  // The bytes of a small part travel with its commit, whose timeout progress does not extend. So
  // the running jobs of such parts are limited to what the link carries well within that timeout.
  uint64_t window_bytes_ = kMinWindowBytes;
  uint64_t used_window_bytes_ = 0;
  WorkerPool workers_;  // Last, since its destructor waits for the jobs.
};

}  // namespace deed
