#include "cli/migration/part_pipeline.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "cli/migration/retries.h"
#include "cli/output.h"
#include "deed/limits.h"

namespace deed {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kTickInterval{100};
constexpr std::chrono::seconds kLogInterval{10};
constexpr std::chrono::seconds kWorkerIdleTimeout{10};

void PrintLine(const std::string& text) {
  static_cast<void>(std::fputs((text + '\n').c_str(), stderr));
}

}  // namespace

PartPipeline::PartPipeline(std::string label, const PipelineOptions& options, milliseconds timeout,
                           Handlers handlers)
    : label_(std::move(label)),
      options_(options),
      timeout_(timeout),
      handlers_(std::move(handlers)),
      workers_(options.concurrency, kWorkerIdleTimeout) {}

Status PartPipeline::AddJob(std::string part_name, uint64_t memory_bytes, Job job) {
  std::packaged_task<Result<PartResult>()> task(
      [this, name = std::move(part_name), memory_bytes, job = std::move(job)] {
        Result<PartResult> result = RunWithMemory(job, memory_bytes);
        if (!result.ok()) {
          result = AddContext(result.status(), "part " + QuoteText(name));
        }
        return result;
      });
  results_.push_back(task.get_future());
  workers_.Post(std::move(task));
  return Poll();
}

Status PartPipeline::RecordBytes(uint64_t byte_count) {
  transferred_bytes_ += byte_count;
  // The code is not transient, so that RunWithRetries returns at once.
  return is_cancelled_ ? Status(StatusCode::kPreconditionFailed, "the command has failed")
                       : Status();
}

void PartPipeline::PrintMessage(const std::string& message) {
  progress_.Erase();
  PrintLine("deed: " + message);
}

Status PartPipeline::CollectResults(size_t max_pending_count) {
  while (true) {
    ShowProgress();
    DEED_RETURN_IF_ERROR(handlers_.on_tick ? handlers_.on_tick() : Status());
    const bool must_wait = results_.size() > max_pending_count;
    if (!results_.empty() &&
        results_.front().wait_for(must_wait ? kTickInterval : milliseconds()) ==
            std::future_status::ready) {
      const Result<PartResult> result = results_.front().get();
      results_.pop_front();
      if (result.ok() && result->is_copied) {
        ++report_.copied_part_count;
        report_.copied_bytes += result->size;
      } else {
        ++(result.ok() ? report_.skipped_part_count : report_.failed_part_count);
      }
      DEED_RETURN_IF_ERROR(handlers_.on_result(result));
    } else if (!must_wait) {
      return {};
    }
  }
}

void PartPipeline::ShowProgress() {
  const Clock::time_point now = Clock::now();
  const auto format_text = [&] {
    const double seconds = std::max(std::chrono::duration<double>(now - start_time_).count(), 0.1);
    const uint64_t byte_count = transferred_bytes_;
    return fmt::format(
        "{}: {} parts copied, {} skipped, {} failed; {} read, {}/s", label_,
        report_.copied_part_count, report_.skipped_part_count, report_.failed_part_count,
        FormatBytes(byte_count),
        FormatBytes(static_cast<uint64_t>(static_cast<double>(byte_count) / seconds)));
  };
  progress_.Update(format_text);
  // A migration runs for hours, usually with its output in a file.
  if (!progress_.is_terminal() && now >= last_log_time_ + kLogInterval) {
    last_log_time_ = now;
    PrintLine(format_text());
  }
}

// It doubles or halves with each window of jobs.
void PartPipeline::AdaptWindow(uint64_t size_bytes, Clock::duration latency) {
  if (latency >= timeout_ / 4) {
    window_bytes_ = ShrinkWindow(window_bytes_, size_bytes);
  } else if (2 * used_window_bytes_ >= window_bytes_) {  // An unused window shows no capacity.
    window_bytes_ += size_bytes;
  }
}

Result<PartResult> PartPipeline::RunWithMemory(const Job& job, uint64_t memory_bytes) {
  const uint64_t small_part_bytes = memory_bytes <= kNonBlockingPartBytes ? memory_bytes : 0;
  memory_bytes = std::min(memory_bytes, options_.buffer_limit_bytes);
  {
    const std::scoped_lock admission_lock(admission_mutex_);
    std::unique_lock lock(memory_mutex_);
    memory_released_.wait(lock, [&] {
      // One part may exceed the window.
      return used_memory_bytes_ + memory_bytes <= options_.buffer_limit_bytes &&
             (small_part_bytes == 0 ||
              used_window_bytes_ + small_part_bytes <= std::max(window_bytes_, small_part_bytes));
    });
    used_memory_bytes_ += memory_bytes;
    used_window_bytes_ += small_part_bytes;
  }
  const Clock::time_point start_time = Clock::now();
  const auto run_unless_cancelled = [&]() -> Result<PartResult> {
    DEED_RETURN_IF_ERROR(RecordBytes(0));
    return job();
  };
  Result<PartResult> result = RunWithRetries(run_unless_cancelled, timeout_);
  const std::scoped_lock lock(memory_mutex_);
  AdaptWindow(small_part_bytes, Clock::now() - start_time);
  used_window_bytes_ -= small_part_bytes;
  used_memory_bytes_ -= memory_bytes;
  memory_released_.notify_one();
  return result;
}

}  // namespace deed
