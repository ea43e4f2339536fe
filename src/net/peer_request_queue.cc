#include "net/peer_request_queue.h"

#include <utility>

namespace deed {
namespace {

constexpr size_t kEntryOverheadBytes = 256;

}  // namespace

bool PeerRequestQueue::IsFull(size_t request_bytes, TimePoint now) {
  const Queue& queue = SelectQueue(request_bytes);
  // The caller of a ping must see a stalled thread as silence, so short requests may wait longer.
  return queue.size_bytes > kMaxBytes || (&queue == &long_queue_ && !queue.entries.empty() &&
                                          now > queue.entries.front().arrival_time + kMaxDelay);
}

bool PeerRequestQueue::Push(size_t request_bytes, TimePoint now, Handler handler) {
  Queue& queue = SelectQueue(request_bytes);
  queue.entries.push_back({request_bytes + kEntryOverheadBytes, now, std::move(handler)});
  queue.size_bytes += queue.entries.back().size_bytes;
  return !std::exchange(is_consumer_active_, true);
}

std::vector<PeerRequestQueue::Handler> PeerRequestQueue::TakeBatch() {
  std::vector<Handler> batch;
  for (Queue* queue : {&short_queue_, &long_queue_}) {
    for (size_t count = 0; count < kBatchRequestCount && !queue->entries.empty(); ++count) {
      queue->size_bytes -= queue->entries.front().size_bytes;
      batch.push_back(std::move(queue->entries.front().handler));
      queue->entries.pop_front();
    }
  }
  is_consumer_active_ = !batch.empty();
  return batch;
}

}  // namespace deed
