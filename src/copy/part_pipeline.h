// Runs the jobs of an import, an export or a backup concurrently, one job for each part.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "copy/file_batch.h"
#include "copy/plain_part.h"
#include "data/semaphore.h"
#include "deed/status.h"
#include "runtime/task_scope.h"

namespace deed {

// The most memory that a job reserves to stream a part from a pool.
// The streams of a node share their read-ahead, so more large parts at once would gain nothing.
inline constexpr uint64_t kMaxPartMemoryBytes = uint64_t{64} << 20;

struct CopyReport {
  uint64_t copied_part_count = 0;
  uint64_t copied_bytes = 0;
  uint64_t skipped_part_count = 0;
  uint64_t failed_part_count = 0;
  uint64_t read_bytes = 0;  // Including repeated and verifying reads.
};

struct PipelineOptions {
  size_t concurrency = 256;
  uint64_t buffer_limit_bytes = uint64_t{1} << 30;  // For the sum of the running jobs' memory.
  // If set, it is called at least as often as PartPipeline::Handlers::on_tick.
  std::function<void(const CopyReport&)> on_progress = nullptr;
};

struct PartResult {
  bool is_copied = false;  // Otherwise the destination already had the part.
  uint64_t size = 0;
  PlainPart exported_part = {};
};

// One Task calls the methods, and so runs the handlers. The destructor cancels the jobs.
class PartPipeline {
 public:
  using Job = std::function<Task<Result<PartResult>>()>;

  // Both are optional. An error of either ends the pipeline.
  struct Handlers {
    // Receives the results in the order of the jobs. An error names its part. By default, the first
    // error ends the pipeline.
    std::function<Task<Status>(Result<PartResult>)> on_result = nullptr;
    // It is called ten times per second while the pipeline's methods run.
    std::function<Task<Status>()> on_tick = nullptr;
  };

  // The share of one part in the window. Its lifetime is the latency that adapts the window.
  class WindowShare {
   public:
    WindowShare(PartPipeline& pipeline, uint64_t size_bytes);
    WindowShare(const WindowShare&) = delete;
    WindowShare& operator=(const WindowShare&) = delete;
    ~WindowShare();

   private:
    PartPipeline& pipeline_;
    const uint64_t size_bytes_;
    const TimePoint start_time_ = pipeline_.runtime_.GetTime();
  };

  // `timeout` bounds the repetitions of a job that fails with kOverloaded.
  PartPipeline(Runtime& runtime, PipelineOptions options, std::chrono::milliseconds timeout,
               Handlers handlers);

  // Queues `job`, which is repeated after an error that a new try may avoid. Waits if too many jobs
  // are unfinished.
  Task<Status> AddJob(std::string part_name, uint64_t memory_bytes, Job job);
  // A job calls it before it transfers a part of `size_bytes`, and keeps the result until its
  // commit. A job that skips its part does not, since its latency says nothing about the link.
  Task<std::unique_ptr<WindowShare>> EnterWindow(uint64_t size_bytes);
  // Counts a part that needs no job.
  void AddSkippedPart() { ++report_.skipped_part_count; }
  // Handles the available results, without waiting for others.
  Task<Status> Poll() { return CollectResults(kMaxPendingCount); }
  Task<Status> Finish() { return CollectResults(0); }

  // Returns a consumer for the jobs, which adds to CopyReport::read_bytes.
  BatchConsumer GetByteCounter();

  const CopyReport& report() const { return report_; }

  // Returns the window for small parts after a slow job of `size_bytes`.
  static uint64_t ShrinkWindow(uint64_t window_bytes, uint64_t size_bytes) {
    return std::max(window_bytes - std::min(window_bytes, size_bytes / 2), kMinWindowBytes);
  }

 private:
  static constexpr size_t kMaxPendingCount = 4096;
  static constexpr uint64_t kMinWindowBytes = uint64_t{64} << 10;

  struct QueuedJob {
    std::string part_name;
    uint64_t memory_bytes = 0;
    Job create_try;
    Future<Result<PartResult>> result;
  };

  Task<Status> CollectResults(size_t max_pending_count);
  Task<Status> HandleFirstResult();
  bool HasCapacity(const QueuedJob& job) const;
  // Starts the jobs in order, so that small ones cannot starve one that waits for memory.
  void StartQueuedJobs();
  Task<> RunJob(QueuedJob job);
  // A job of `size_bytes` has ended after `latency`.
  void AdaptWindow(uint64_t size_bytes, Duration latency);

  Runtime& runtime_;
  const PipelineOptions options_;
  const std::chrono::milliseconds timeout_;
  const Handlers handlers_;
  TimePoint next_tick_time_ = runtime_.GetTime();
  CopyReport report_;
  std::deque<QueuedJob> queued_jobs_;
  std::deque<Future<Result<PartResult>>> results_;
  size_t running_job_count_ = 0;
  uint64_t used_memory_bytes_ = 0;
  // The bytes of a small part travel with its commit, whose timeout progress does not extend. So
  // the running jobs of such parts are limited to what the link carries well within that timeout.
  uint64_t window_bytes_ = kMinWindowBytes;
  uint64_t used_window_bytes_ = 0;
  Semaphore window_turn_{1};
  Condition window_freed_;
  TaskScope running_jobs_{runtime_};
};

}  // namespace deed
