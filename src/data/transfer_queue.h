// Timeouts that count from the last progress of a node's bulk transfers.
#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "runtime/combinators.h"
#include "runtime/condition.h"
#include "runtime/memory_budget.h"
#include "runtime/transfer_progress.h"

namespace deed {

// The transfers of one thread, and the waits for them, in arrival order. Transfers share the link,
// and queue for connections and memory, so a wait makes progress while its own transfers or earlier
// ones do. Later ones do not count, so a stalled wait also ends on a busy node.
class TransferQueue {
 public:
  // Is in the queue while it exists. The queue must outlive it.
  class Entry : public boost::intrusive::list_base_hook<AutoUnlink> {
   public:
    Entry(Runtime& runtime, TransferQueue& queue);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // Returns the progress of one more request, with all its transmissions.
    std::shared_ptr<BodyProgress> AddRequest();
    void RecordCompletion() { progress_time_ = runtime_.GetTime(); }

    // Returns the result of `task`, which needs no deadline. Cancels it and returns nullopt once
    // neither this entry nor an earlier one has made progress for `timeout`.
    template <typename T>
    Task<std::optional<T>> RunUntilStalled(Task<T> task, Duration timeout) const {
      TaskScope scope(runtime_);
      const Future<bool> is_stalled = SpawnFuture(scope, WaitForStall(timeout));
      co_return co_await is_stalled.RunUntilReady(std::move(task));
    }

   private:
    Task<bool> WaitForStall(Duration timeout) const;
    TimePoint GetOwnProgressTime() const;

    Runtime& runtime_;
    TransferQueue& queue_;
    // Its creation, or the last progress of the requests and the earlier entries that have ended.
    TimePoint progress_time_;
    std::vector<std::shared_ptr<BodyProgress>> requests_;
  };

  // Like `memory.Resize`, with a `timeout` that restarts while earlier transfers make progress.
  Task<Status> WaitForMemory(Runtime& runtime, MemoryReservation& memory, MemoryClass memory_class,
                             uint64_t size, Duration timeout);

 private:
  boost::intrusive::list<Entry, VariableTimeSize> entries_;
};

// Returns the error of a transfer that has made no progress for `timeout`.
Status MakeStallError(std::string_view subject, Duration timeout);

}  // namespace deed
