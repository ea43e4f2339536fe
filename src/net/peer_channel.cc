#include "net/peer_channel.h"

#include <algorithm>
#include <array>
#include <map>
#include <optional>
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
// A step on an I/O thread takes an iteration of the loop, so this bounds a connection's throughput.
constexpr size_t kPeerStepBytes = size_t{256} << 10;

}  // namespace

bool PeerWriter::Enqueue(PeerMessage message) {
  const bool is_small = message.payload.size() <= kPeerFragmentBytes;
  Queue& small_queue = message.type == PeerMessageType::kRequest ? small_requests_ : small_replies_;
  Queue& queue = is_small ? small_queue : large_messages_;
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
  for (Queue* queue : {&small_requests_, &large_messages_}) {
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
    const size_t max_bytes = stream.IsLoopBusy() ? kPeerStepBytes : kPeerFragmentBytes;
    // Each queue gets at least one frame, so that none starves.
    for (Queue* queue : {&small_replies_, &small_requests_, &large_messages_}) {
      for (bool is_first = true; !queue->entries.empty() && (is_first || batch.size() < max_bytes);
           is_first = false) {
        TakeFrame(*queue, batch);
      }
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

class PeerReader::FrameReceiver final : public Receiver {
 public:
  Result<State> ReceiveFrom(Channel& channel) override {
    State state = State::kComplete;
    for (const uint64_t end = channel.GetByteCount() + kPeerStepBytes;
         state != State::kNeedsInput && channel.GetByteCount() < end;) {
      DEED_ASSIGN_OR_RETURN(state,
                            fragment_ ? ReadFragment(channel, *fragment_) : ReadHeader(channel));
    }
    if (!messages_.empty()) {
      return State::kComplete;
    }
    return state == State::kNeedsInput ? state : State::kLimitReached;
  }

  std::deque<PeerMessage>& messages() { return messages_; }

 private:
  std::string_view GetHeader() const { return {header_.data(), header_.size()}; }
  bool IsLastFragment() const { return header_[1] != 0; }

  Result<State> ReadHeader(Channel& channel) {
    while (header_size_ < header_.size()) {
      DEED_ASSIGN_OR_RETURN(const size_t size,
                            channel.TryRead(std::span(header_).subspan(header_size_)));
      if (size == 0) {
        return State::kNeedsInput;
      }
      header_size_ += size;
    }
    header_size_ = 0;
    message_ = {.type = static_cast<PeerMessageType>(header_[0]),
                .call_id = CallId{ParseBigEndian(GetHeader().substr(2, 8))}};
    const size_t size = ParseBigEndian(GetHeader().substr(10, 4));
    if (auto partial = partial_payloads_.extract(message_.call_id)) {
      message_.payload = std::move(partial.mapped());
    }
    if (size > kPeerFragmentBytes || message_.payload.size() + size > kMaxPeerMessageBytes ||
        (!IsLastFragment() && partial_payloads_.size() == kMaxPartialMessageCount)) {
      return MakeError(StatusCode::kUnavailable, "frame of {} bytes violates the peer protocol",
                       size);
    }
    return ReadFragment(channel, fragment_.emplace(size));  // An empty one needs no input.
  }

  Result<State> ReadFragment(Channel& channel, BlockReceiver& fragment) {
    DEED_ASSIGN_OR_RETURN(const State state, fragment.ReceiveFrom(channel));
    if (state != State::kComplete) {
      return state;
    }
    message_.payload.Append(fragment.TakeBlock());
    fragment_.reset();
    if (IsLastFragment()) {
      messages_.push_back(std::move(message_));
    } else {
      partial_payloads_.emplace(message_.call_id, std::move(message_.payload));
    }
    return state;
  }

  std::array<char, kFrameHeaderBytes> header_{};
  size_t header_size_ = 0;
  PeerMessage message_;
  std::optional<BlockReceiver> fragment_;  // Unset while a header is incomplete.
  std::map<CallId, Cord> partial_payloads_;
  std::deque<PeerMessage> messages_;
};

PeerReader::PeerReader(Stream& stream)
    : stream_(stream), receiver_(std::make_shared<FrameReceiver>()) {}

Task<Result<PeerMessage>> PeerReader::ReadMessage() {
  std::deque<PeerMessage>& messages = receiver_->messages();
  if (messages.empty() && error_.ok()) {
    error_ = co_await stream_.Receive(receiver_);
  }
  if (messages.empty()) {
    co_return error_;
  }
  PeerMessage message = std::move(messages.front());
  messages.pop_front();
  co_return message;
}

}  // namespace deed
