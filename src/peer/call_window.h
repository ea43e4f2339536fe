#pragma once

#include <cstddef>
#include <cstdint>
#include <list>

#include "runtime/condition.h"

namespace deed {

// Limits the operations in flight to one leader once it has rejected one, so that a backlog waits
// at its senders instead of being sent again and again. See journal/overload.md.
//
// The newest waiter goes first. Under a lasting overload the oldest is about to time out, and
// serving those would commit only operations whose callers have left.
class CallWindow {
 public:
  static constexpr size_t kMinSize = 4;
  static constexpr size_t kMaxSize = 65'536;

  // One operation in flight. It must not outlive its window.
  class Slot {
   public:
    Slot(CallWindow& window, TimePoint send_time);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    // Halves the window, once for all operations that were in flight together.
    void RecordRejection();
    void RecordReply();

   private:
    CallWindow& window_;
    uint64_t generation_;
    std::list<TimePoint>::iterator send_time_;
  };

  bool IsFull() const { return GetFreeSlotCount() == 0; }

  // Returns kNoDeadline if no operation is in flight.
  TimePoint GetOldestSendTime() const {
    return send_times_.empty() ? kNoDeadline : send_times_.front();
  }

  // Returns false if the window is still full at `deadline`. Otherwise the caller must create its
  // Slot before it suspends.
  Task<bool> WaitForSlot(TimePoint deadline);

 private:
  size_t GetFreeSlotCount() const;
  void WakeWaiters();

  double size_ = kMaxSize;
  std::list<TimePoint> send_times_;  // Of the operations in flight, oldest first.
  uint64_t generation_ = 0;          // The number of decreases.
  std::list<Condition> waiters_;     // Newest first.
};

}  // namespace deed
