#include "service/read_stream.h"

#include <algorithm>

#include "base/errors.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// A consumer that takes this long for one batch needs no more than one other batch.
constexpr Duration kMaxConsumerDelay = 1s;
// Far below the timeouts of clients, which see no byte of a batch before it is verified.
constexpr Duration kTargetBatchLatency = 2s;

// A stream then discards at most this much more than its consumer has taken since its last Rewind.
constexpr uint64_t kResumedBatchBytes = kReadBatchBytes / 16;

// Returns how many batches may be in flight, if one of `batch_count` has taken `latency`.
size_t CountLinkBatches(size_t batch_count, Duration latency) {
  const size_t count = batch_count * kTargetBatchLatency / std::max<Duration>(latency, 1ms);
  return std::max(count, ReadAheadWindow::kMinSize);
}

}  // namespace

Cord ReadResult::TakeBytes() {
  Cord bytes;
  for (std::string& content : std::exchange(contents, {})) {
    bytes.Append(std::move(content));
  }
  return bytes;
}

Task<Result<ReadResult>> ReadStream::ReadNext() {
  idle_timer_.CancelAll();
  if (reads_.empty()) {
    ReadPlan remaining_plan = plan_;
    ReadResult next{.batch = remaining_plan.TakeBatch(max_batch_bytes_),
                    .memory = MemoryReservation(account_)};
    DEED_CO_RETURN_IF_ERROR(co_await transfers_.WaitForMemory(
        runtime_, next.memory, MemoryClass::kRead, next.batch.size, timeout_));
    StartRead(remaining_plan, std::move(next));
  }
  ReadAhead();
  window_.AdaptSize(reads_);
  PendingRead read = std::move(reads_.front());
  reads_.pop_front();
  last_plan_ = read.previous_plan;
  last_batch_bytes_ = read.result.batch.size;
  max_batch_bytes_ = std::min(2 * max_batch_bytes_, kReadBatchBytes);
  const bool is_first = std::exchange(is_first_, false);
  const bool was_ready = read.IsReady();
  DEED_CO_ASSIGN_OR_RETURN(read.result.contents, co_await read.contents.Take());
  // The age of a batch that has waited for the consumer is only a bound on its latency.
  const size_t batch_count =
      CountLinkBatches(reads_.size() + 1, runtime_.GetTime() - read.start_time);
  link_batch_count_ = was_ready ? std::max(link_batch_count_, batch_count) : batch_count;
  if (is_first) {
    ReadAhead();
  }
  if (reads_.size() > 1) {
    idle_timer_.Spawn(DiscardReadAheadWhenIdle());
  }
  co_return std::move(read.result);
}

void ReadStream::Rewind(uint64_t size) {
  DEED_CHECK(size <= last_batch_bytes_);
  idle_timer_.CancelAll();
  if (size > 0) {
    plan_ = last_plan_;
    plan_.SkipBytes(last_batch_bytes_ - size);
  } else if (!reads_.empty()) {
    plan_ = reads_.front().previous_plan;
  }
  runtime_.Count<"service.discarded_read_batches">(reads_.size());
  reads_.clear();
  max_batch_bytes_ = kResumedBatchBytes;
  window_.ReleaseShare();
}

void ReadStream::StartRead(ReadPlan remaining_plan, ReadResult result) {
  auto task = std::make_unique<TaskScope>(runtime_);
  Future<Contents> contents =
      SpawnFuture(*task, read_ranges_(result.batch.ranges, runtime_.GetTime() + timeout_));
  reads_.push_back({std::exchange(plan_, remaining_plan), std::move(result), std::move(contents),
                    std::move(task), runtime_.GetTime()});
}

void ReadStream::ReadAhead() {
  while (!plan_.IsDone() && max_batch_bytes_ == kReadBatchBytes &&
         reads_.size() < link_batch_count_ && window_.HasCapacity(reads_.size())) {
    ReadPlan remaining_plan = plan_;
    ReadResult next{.batch = remaining_plan.TakeBatch(), .memory = MemoryReservation(account_)};
    // The first batch of a speculative read must not overtake the reads that wait for memory.
    const bool is_admitted =
        !is_first_ || !reads_.empty() || next.memory.TryResize(MemoryClass::kRead, next.batch.size);
    if (!is_admitted || !next.memory.TryResize(MemoryClass::kReadAhead, next.batch.size)) {
      return;
    }
    StartRead(remaining_plan, std::move(next));
  }
}

Task<> ReadStream::DiscardReadAheadWhenIdle() {
  co_await Sleep(runtime_, kMaxConsumerDelay);
  runtime_.Count<"service.discarded_read_batches">(reads_.size() - 1);
  plan_ = reads_[1].previous_plan;
  while (reads_.size() > 1) {
    reads_.pop_back();
  }
  window_.ShrinkToMinimum();
}

}  // namespace deed
