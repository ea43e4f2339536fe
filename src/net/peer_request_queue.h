// Internal to the net layer: the requests that wait for their handlers.
#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <vector>

#include "runtime/runtime.h"

namespace deed {

// Keeps a backlog from delaying anything but itself (journal/fleet-scale.md). The consumer takes a
// few requests at a time, so its writes to the store advance in between, and pings and lookups
// overtake operations.
class PeerRequestQueue {
 public:
  using Handler = std::move_only_function<void()>;

  // Requests up to this size have a queue of their own.
  static constexpr size_t kMaxShortRequestBytes = 128;
  // The most requests of each queue in one batch.
  static constexpr size_t kBatchRequestCount = 32;
  // A longer queue adds no throughput, and its callers would time out and send their requests
  // again.
  static constexpr Duration kMaxDelay = 2s;
  static constexpr size_t kMaxBytes = size_t{256} << 20;

  // Returns true if a request of this size should be rejected instead of pushed.
  bool IsFull(size_t request_bytes, TimePoint now);

  // Returns true if the consumer is idle. It must then call TakeBatch until the result is empty.
  bool Push(size_t request_bytes, TimePoint now, Handler handler);

  std::vector<Handler> TakeBatch();

 private:
  struct Entry {
    size_t size_bytes = 0;
    TimePoint arrival_time;
    Handler handler;
  };
  struct Queue {
    std::deque<Entry> entries;
    size_t size_bytes = 0;
  };

  Queue& SelectQueue(size_t request_bytes) {
    return request_bytes <= kMaxShortRequestBytes ? short_queue_ : long_queue_;
  }

  Queue short_queue_;
  Queue long_queue_;
  bool is_consumer_active_ = false;
};

}  // namespace deed
