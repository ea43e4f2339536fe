// The readiness of descriptors, for EventLoop.
#pragma once

#include "deed/status.h"
#include "runtime/condition.h"

namespace deed {

// An edge-triggered epoll instance. A descriptor is registered once, whereas Asio's async_wait
// makes a system call for each wait. See journal/node-cpu.md.
class Poller {
 public:
  // Throws std::system_error at the process's limit of descriptors.
  Poller();
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;
  ~Poller();

  // Waits for events, an Interrupt or `timeout`, and notifies the DescriptorWatch of each event.
  // Returns the number of events.
  size_t Poll(Duration timeout);

  // Ends the present or the next Poll. Thread-safe.
  void Interrupt() const;

 private:
  friend class DescriptorWatch;

  int epoll_descriptor_ = -1;
  int interrupt_descriptor_ = -1;
  bool has_precise_timeouts_ = true;
};

// Receives the events of one descriptor, which must outlive it. Use it on the thread of `poller`.
class DescriptorWatch {
 public:
  // The Poller sets `is_set` and notifies `condition`. The owner clears `is_set` before a transfer,
  // and may wait only after a transfer has exhausted the descriptor.
  struct Readiness {
    bool is_set = false;
    Condition condition;
  };

  DescriptorWatch(Poller& poller, int descriptor);
  DescriptorWatch(const DescriptorWatch&) = delete;
  DescriptorWatch& operator=(const DescriptorWatch&) = delete;
  ~DescriptorWatch();

  // Is an error if the kernel refused the registration. Then no event arrives.
  const Status& status() const { return status_; }
  Readiness& readable() { return readable_; }
  Readiness& writable() { return writable_; }
  // True once the peer has closed its side or the connection has failed. No read blocks after it.
  bool is_hung_up() const { return is_hung_up_; }

 private:
  friend class Poller;

  void RecordEvents(uint32_t events);

  Poller& poller_;
  const int descriptor_;
  Status status_;
  Readiness readable_;
  Readiness writable_;
  bool is_hung_up_ = false;
};

}  // namespace deed
