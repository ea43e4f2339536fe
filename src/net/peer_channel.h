// Internal to the net layer: the framing of peer messages.
//
// A frame is a type (1 byte), a last-fragment flag (1), a call id (8), a payload size (4) and the
// payload. Integers are big-endian. The fragments of different messages are interleaved.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>

#include "net/stream.h"

namespace deed {

// Messages up to this size are one frame, and overtake larger ones.
inline constexpr size_t kPeerFragmentBytes = size_t{64} << 10;

enum class CallId : uint64_t {};

enum class PeerMessageType : uint8_t {
  kRequest = 1,
  kReply = 2,
  // Each of the following replaces a reply.
  kOverloaded = 3,
  kNoHandler = 4,
  kReplyTooLarge = 5,
};

struct PeerMessage {
  PeerMessageType type = PeerMessageType::kRequest;
  CallId call_id{};
  Cord payload;
};

// The bounded queue of the messages to send on one connection.
class PeerWriter {
 public:
  // Returns false if the queue is full. Small replies, small requests and large messages have a
  // queue each, so the reply to a ping does not wait for a backlog of requests.
  bool Enqueue(PeerMessage message);

  // Drops the request with `call_id`, unless a part of it was sent.
  void Cancel(CallId call_id);

  // Sends the messages, many in one write, until the stream fails.
  Task<Status> Run(Stream& stream);

 private:
  struct Entry {
    PeerMessage message;
    bool is_started = false;
  };
  struct Queue {
    std::deque<Entry> entries;
    size_t size_bytes = 0;
  };

  // Moves a fragment of the first entry to `batch`. An unfinished entry yields to the next ones.
  static void TakeFrame(Queue& queue, Cord& batch);

  Queue small_replies_;
  Queue small_requests_;
  Queue large_messages_;
  Condition message_added_;
};

// Reassembles the messages of one connection, all that have arrived in one step.
class PeerReader {
 public:
  explicit PeerReader(Stream& stream);

  // After a cancellation, the reader can only be destroyed.
  Task<Result<PeerMessage>> ReadMessage();

 private:
  class FrameReceiver;

  Stream& stream_;
  std::shared_ptr<FrameReceiver> receiver_;
  Status error_;  // It follows the messages that `receiver_` still has.
};

}  // namespace deed
