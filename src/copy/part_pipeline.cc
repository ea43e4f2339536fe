#include "copy/part_pipeline.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "copy/retries.h"
#include "deed/limits.h"

namespace deed {
namespace {

constexpr Duration kTickInterval = 100ms;

}  // namespace

PartPipeline::PartPipeline(Runtime& runtime, PipelineOptions options,
                           std::chrono::milliseconds timeout, Handlers handlers)
    : runtime_(runtime),
      options_(std::move(options)),
      timeout_(ClampTimeout(timeout)),
      handlers_(std::move(handlers)) {
  DEED_CHECK(options_.concurrency > 0);
}

Task<Status> PartPipeline::AddJob(std::string part_name, uint64_t memory_bytes, Job job) {
  queued_jobs_.push_back({.part_name = std::move(part_name),
                          .memory_bytes = std::min(memory_bytes, options_.buffer_limit_bytes),
                          .create_try = std::move(job),
                          .result = results_.emplace_back()});
  StartQueuedJobs();
  return Poll();
}

BatchConsumer PartPipeline::GetByteCounter() {
  return [this](SharedFileBatch batch) -> Task<Status> {
    report_.read_bytes += batch->size_bytes;
    co_return Status();
  };
}

Task<Status> PartPipeline::CollectResults(size_t max_pending_count) {
  while (true) {
    if (options_.on_progress) {
      options_.on_progress(report_);
    }
    if (runtime_.GetTime() >= next_tick_time_) {
      DEED_CO_RETURN_IF_ERROR(handlers_.on_tick ? co_await handlers_.on_tick() : Status());
      next_tick_time_ = runtime_.GetTime() + kTickInterval;
    }
    if (!results_.empty() && results_.front().IsReady()) {
      DEED_CO_RETURN_IF_ERROR(co_await HandleFirstResult());
    } else if (results_.size() > max_pending_count) {
      co_await results_.front().Wait(next_tick_time_);
    } else {
      co_return Status();
    }
  }
}

Task<Status> PartPipeline::HandleFirstResult() {
  Result<PartResult> result = std::move(results_.front().Get());
  results_.pop_front();
  if (result.ok() && result->is_copied) {
    ++report_.copied_part_count;
    report_.copied_bytes += result->size;
  } else {
    ++(result.ok() ? report_.skipped_part_count : report_.failed_part_count);
  }
  if (handlers_.on_result) {
    co_return co_await handlers_.on_result(std::move(result));
  }
  co_return result.status();
}

bool PartPipeline::HasCapacity(const QueuedJob& job) const {
  return running_job_count_ < options_.concurrency &&
         used_memory_bytes_ + job.memory_bytes <= options_.buffer_limit_bytes;
}

void PartPipeline::StartQueuedJobs() {  // NOLINT(misc-no-recursion): a spawned Task starts later.
  for (; !queued_jobs_.empty() && HasCapacity(queued_jobs_.front()); queued_jobs_.pop_front()) {
    QueuedJob& job = queued_jobs_.front();
    ++running_job_count_;
    used_memory_bytes_ += job.memory_bytes;
    running_jobs_.Spawn(RunJob(std::move(job)));
  }
}

Task<> PartPipeline::RunJob(QueuedJob job) {  // NOLINT(misc-no-recursion): see StartQueuedJobs.
  Result<PartResult> result =
      co_await RunWithRetries(runtime_, timeout_, std::move(job.create_try));
  if (!result.ok()) {
    result = AddContext(result.status(), "part " + QuoteText(job.part_name));
  }
  job.result.Set(std::move(result));
  --running_job_count_;
  used_memory_bytes_ -= job.memory_bytes;
  StartQueuedJobs();
}

PartPipeline::WindowShare::WindowShare(PartPipeline& pipeline, uint64_t size_bytes)
    : pipeline_(pipeline), size_bytes_(size_bytes) {
  pipeline_.used_window_bytes_ += size_bytes_;
}

PartPipeline::WindowShare::~WindowShare() {
  pipeline_.AdaptWindow(size_bytes_, pipeline_.runtime_.GetTime() - start_time_);
  pipeline_.used_window_bytes_ -= size_bytes_;
  pipeline_.window_freed_.NotifyAll();
}

// One part may exceed the window.
Task<std::unique_ptr<PartPipeline::WindowShare>> PartPipeline::EnterWindow(uint64_t size_bytes) {
  if (size_bytes == 0 || size_bytes > kNonBlockingPartBytes) {
    co_return nullptr;
  }
  const auto turn = co_await window_turn_.Acquire(1);
  co_await window_freed_.WaitUntil(
      [&] { return used_window_bytes_ + size_bytes <= std::max(window_bytes_, size_bytes); });
  co_return std::make_unique<WindowShare>(*this, size_bytes);
}

// It doubles or halves with each window of jobs.
void PartPipeline::AdaptWindow(uint64_t size_bytes, Duration latency) {
  if (latency >= timeout_ / 4) {
    window_bytes_ = ShrinkWindow(window_bytes_, size_bytes);
  } else if (2 * used_window_bytes_ >= window_bytes_) {  // An unused window shows no capacity.
    window_bytes_ += size_bytes;
  }
}

}  // namespace deed
