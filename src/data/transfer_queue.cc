#include "data/transfer_queue.h"

#include <algorithm>
#include <iterator>

#include "base/errors.h"

namespace deed {

TransferQueue::Entry::Entry(Runtime& runtime, TransferQueue& queue)
    : runtime_(runtime), queue_(queue), progress_time_(runtime.GetTime()) {
  queue_.entries_.push_back(*this);
}

TransferQueue::Entry::~Entry() {
  if (const auto next = std::next(queue_.entries_.iterator_to(*this));
      next != queue_.entries_.end()) {
    next->progress_time_ = std::max(next->progress_time_, GetOwnProgressTime());
  }
}

std::shared_ptr<BodyProgress> TransferQueue::Entry::AddRequest() {
  progress_time_ = GetOwnProgressTime();
  std::erase_if(requests_, [](const auto& request) { return request.use_count() == 1; });
  return requests_.emplace_back(std::make_shared<BodyProgress>());
}

Task<bool> TransferQueue::Entry::WaitForStall(Duration timeout) const {
  for (TimePoint deadline = progress_time_ + timeout; deadline > runtime_.GetTime();) {
    co_await SleepUntil(deadline);
    for (const Entry& entry : queue_.entries_) {
      deadline = std::max(deadline, entry.GetOwnProgressTime() + timeout);
      if (&entry == this) {
        break;
      }
    }
  }
  co_return true;
}

TimePoint TransferQueue::Entry::GetOwnProgressTime() const {
  TimePoint time = progress_time_;
  for (const std::shared_ptr<BodyProgress>& request : requests_) {
    time = std::max(time, request->GetProgressTime());
  }
  return time;
}

Task<Status> TransferQueue::WaitForMemory(Runtime& runtime, MemoryReservation& memory,
                                          MemoryClass memory_class, uint64_t size,
                                          Duration timeout) {
  if (memory.TryResize(memory_class, size)) {
    co_return Status();
  }
  const Entry entry(runtime, *this);
  if (std::optional<Status> status = co_await entry.RunUntilStalled(
          memory.Resize(runtime, memory_class, size, kNoDeadline), timeout)) {
    co_return *std::move(status);
  }
  runtime.Count<"memory.timeouts">();
  co_return AddContext(memory.ReportRefusal(size), "timeout");
}

Status MakeStallError(std::string_view subject, Duration timeout) {
  return MakeError(StatusCode::kUnavailable,
                   "timeout while reading {}: no progress for {} ms; check that the endpoint is "
                   "correct and reachable",
                   subject, timeout / 1ms);
}

}  // namespace deed
