#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "data/transfer_queue.h"
#include "runtime/memory_budget.h"
#include "runtime/task_scope.h"
#include "service/read_ahead_window.h"
#include "service/read_plan.h"

namespace deed {

// The verified bytes of one batch.
struct ReadResult {
  // Moves the contents into one sequence.
  Cord TakeBytes();

  ReadBatch batch;
  std::vector<std::string> contents;  // Of each range.
  MemoryReservation memory;           // Keep it for as long as the node holds the bytes.
};

// Reads the batches of a plan in order, and ahead of the consumer while memory is plentiful. Use
// and destroy it on the node's thread.
class ReadStream {
 public:
  using Contents = Result<std::vector<std::string>>;
  using RangeReader = std::function<Task<Contents>(std::vector<FileRange>, TimePoint deadline)>;

  // See NodeService::OpenReadStream. The streams of a node share `total_window_size`.
  ReadStream(Runtime& runtime, RangeReader read_ranges, ReadPlan plan,
             std::shared_ptr<MemoryAccount> account, TransferQueue& transfers,
             size_t& total_window_size, Duration timeout)
      : runtime_(runtime),
        read_ranges_(std::move(read_ranges)),
        plan_(plan),
        account_(std::move(account)),
        transfers_(transfers),
        timeout_(timeout),
        window_(total_window_size) {}

  bool IsDone() const { return plan_.IsDone() && reads_.empty(); }

  // Starts the reads that the window and the free memory allow. ReadNext does this too.
  void ReadAhead();

  // Returns an empty batch if IsDone(). After an error, the stream can only be destroyed.
  Task<Result<ReadResult>> ReadNext();

  // For a consumer that has become idle: frees all batches, and makes the stream continue with the
  // last `size` bytes of the batch that ReadNext has returned. Requires a plan of one file.
  void Rewind(uint64_t size);

 private:
  struct PendingRead {
    bool IsReady() const { return contents.IsReady(); }

    ReadPlan previous_plan;
    ReadResult result;
    Future<Contents> contents;
    std::unique_ptr<TaskScope> task;
    TimePoint start_time;
  };

  // Starts the first batch of `plan_`. `remaining_plan` has the others.
  void StartRead(ReadPlan remaining_plan, ReadResult result);
  Task<> DiscardReadAheadWhenIdle();

  Runtime& runtime_;
  RangeReader read_ranges_;
  ReadPlan plan_;
  ReadPlan last_plan_ = plan_;  // It starts with the batch that ReadNext has returned.
  uint64_t last_batch_bytes_ = 0;
  // It is small after a Rewind, and doubles with each batch. Only full batches are read ahead.
  uint64_t max_batch_bytes_ = kReadBatchBytes;
  std::shared_ptr<MemoryAccount> account_;
  TransferQueue& transfers_;
  Duration timeout_;
  ReadAheadWindow window_;
  // The batches in flight share the link, so more of them than it carries would delay the first.
  size_t link_batch_count_ = ReadAheadWindow::kMinSize;
  bool is_first_ = true;
  std::deque<PendingRead> reads_;
  TaskScope idle_timer_{runtime_};
};

}  // namespace deed
