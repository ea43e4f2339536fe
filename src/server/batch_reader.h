#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "deed/node.h"
#include "library/read_ahead_window.h"
#include "library/read_plan.h"
#include "net/memory_budget.h"
#include "server/loop_signal.h"
#include "server/tar/file_sink.h"

namespace deed {

using BatchContents = std::vector<std::string>;
// Returns the response bytes for one batch.
using BatchEncoder = std::function<Result<Cord>(const ReadBatch&, BatchContents, bool is_last)>;

// The BatchEncoder that adds no framing.
Result<Cord> JoinBatchContents(const ReadBatch& batch, BatchContents contents, bool is_last);

// Passes the `contents` of a batch of whole files to `sink`.
Status ForwardBatch(const ReadBatch& batch, const BatchContents& contents, FileSink& sink);

// Reads the batches of a plan in order, and ahead of the client while memory is plentiful.
class BatchReader {
 public:
  // `part` must outlive the reader. `timeout` bounds each wait.
  BatchReader(Node& node, EventLoop& loop, MemoryBudget& budget, const Part& part, ReadPlan plan,
              std::chrono::milliseconds timeout)
      : node_(node),
        loop_(loop),
        part_(part),
        plan_(plan),
        timeout_(timeout),
        reservation_(budget) {}

  // Waits for the output buffer of the one batch that is always in progress. Call it first.
  Task<Status> Reserve(uint64_t content_length);

  bool IsDone() const { return plan_.IsDone() && reads_.empty(); }

  Task<Result<Cord>> ReadNext(const BatchEncoder& encode);

 private:
  struct Read {
    Read(EventLoop& loop, ReadBatch read_batch) : contents(loop), batch(std::move(read_batch)) {}

    bool IsReady() const { return contents.IsReady(); }

    PendingResult<BatchContents> contents;
    ReadBatch batch;
  };

  bool ReserveReadAhead();

  Node& node_;
  EventLoop& loop_;
  const Part& part_;
  ReadPlan plan_;
  std::chrono::milliseconds timeout_;
  uint64_t batch_bytes_ = 0;  // No batch is larger.
  MemoryReservation reservation_;
  ReadAheadWindow window_;
  std::deque<Read> reads_;
};

}  // namespace deed
