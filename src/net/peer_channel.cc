#include "net/peer_channel.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "runtime/peer_transport.h"

namespace deed {
namespace {

constexpr size_t kFrameHeaderBytes = 14;
// Bounds the memory that a receiver spends on reassembly.
constexpr size_t kMaxPartialMessageCount = 4;
constexpr size_t kMaxSmallQueueBytes = size_t{64} << 20;
constexpr size_t kMaxLargeQueueBytes = 2 * kMaxPeerMessageBytes;
constexpr size_t kEntryOverheadBytes = 128;

}  // namespace

bool PeerWriter::Enqueue(PeerMessage message) {
  const bool is_small = message.payload.size() <= kPeerFragmentBytes;
  Queue& queue = is_small ? small_queue_ : large_queue_;
  const size_t size_bytes = queue.size_bytes + message.payload.size() + kEntryOverheadBytes;
  if (size_bytes > (is_small ? kMaxSmallQueueBytes : kMaxLargeQueueBytes)) {
    return false;
  }
  queue.size_bytes = size_bytes;
  queue.entries.push_back({.message = std::move(message)});
  message_added_.NotifyAll();
  return true;
}

void PeerWriter::Cancel(CallId call_id) {
  for (Queue* queue : {&small_queue_, &large_queue_}) {
    const auto entry = std::ranges::find(
        queue->entries, call_id, [](const Entry& queued) { return queued.message.call_id; });
    if (entry != queue->entries.end() && !entry->is_started) {
      queue->size_bytes -= entry->message.payload.size() + kEntryOverheadBytes;
      queue->entries.erase(entry);
    }
  }
}

Task<Status> PeerWriter::Run(Stream& stream) {
  while (true) {
    Cord batch;
    while (!small_queue_.entries.empty() && batch.size() < kPeerFragmentBytes) {
      TakeFrame(small_queue_, batch);
    }
    if (!large_queue_.entries.empty()) {
      TakeFrame(large_queue_, batch);
    }
    if (batch.empty()) {
      co_await message_added_.Wait();
    } else {
      DEED_CO_RETURN_IF_ERROR(co_await stream.Write(std::move(batch)));
    }
  }
}

void PeerWriter::TakeFrame(Queue& queue, Cord& batch) {
  PeerMessage message = std::move(queue.entries.front().message);
  queue.entries.pop_front();
  const size_t size = std::min(message.payload.size(), kPeerFragmentBytes);
  const bool is_last = size == message.payload.size();
  std::string header = {static_cast<char>(message.type), static_cast<char>(is_last)};
  AppendBigEndian(std::to_underlying(message.call_id), 8, header);
  AppendBigEndian(size, 4, header);
  batch.Append(header);
  batch.Append(message.payload.Subcord(0, size));
  queue.size_bytes -= size + (is_last ? kEntryOverheadBytes : 0);
  if (!is_last) {
    message.payload.RemovePrefix(size);
    const auto index = std::min<ptrdiff_t>(std::ssize(queue.entries), kMaxPartialMessageCount - 1);
    queue.entries.insert(queue.entries.begin() + index, {std::move(message), true});
  }
}

Task<Result<PeerMessage>> PeerReader::ReadMessage() {
  while (true) {
    while (stream_.GetInput().size() < kFrameHeaderBytes) {
      DEED_CO_RETURN_IF_ERROR(co_await stream_.ReadMoreInput());
    }
    const std::string_view header = stream_.GetInput();
    PeerMessage message{.type = static_cast<PeerMessageType>(header[0]),
                        .call_id = CallId{ParseBigEndian(header.substr(2, 8))}};
    const bool is_last = header[1] != 0;
    const size_t size = ParseBigEndian(header.substr(10, 4));
    stream_.ConsumeInput(kFrameHeaderBytes);
    if (auto partial = partial_payloads_.extract(message.call_id)) {
      message.payload = std::move(partial.mapped());
    }
    if (size > kPeerFragmentBytes || message.payload.size() + size > kMaxPeerMessageBytes ||
        (!is_last && partial_payloads_.size() == kMaxPartialMessageCount)) {
      co_return MakeError(StatusCode::kUnavailable, "frame of {} bytes violates the peer protocol",
                          size);
    }
    DEED_CO_ASSIGN_OR_RETURN(Cord fragment, co_await stream_.ReadExactly(size));
    message.payload.Append(std::move(fragment));
    if (is_last) {
      co_return message;
    }
    partial_payloads_.emplace(message.call_id, std::move(message.payload));
  }
}

}  // namespace deed
