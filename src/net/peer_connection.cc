#include "net/peer_connection.h"

#include <absl/cleanup/cleanup.h>

#include <utility>

#include "base/errors.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// Fragments are matched by their call id, so the two sides take theirs from separate ranges.
constexpr uint64_t kFirstServerCallId = uint64_t{1} << 63;
constexpr CallId kAnnouncementCallId{UINT64_MAX};

PeerMessage EncodeReply(CallId call_id, Result<Cord> reply) {
  switch (reply.code()) {
    case StatusCode::kOk:
      return {PeerMessageType::kReply, call_id, *std::move(reply)};
    case StatusCode::kOverloaded:
      return {PeerMessageType::kOverloaded, call_id, {}};
    case StatusCode::kTooLarge:
      return {PeerMessageType::kReplyTooLarge, call_id, {}};
    default:
      return {PeerMessageType::kNoHandler, call_id, {}};
  }
}

Result<Cord> DecodeReply(PeerMessage message) {
  switch (message.type) {
    case PeerMessageType::kReply:
      return std::move(message.payload);
    case PeerMessageType::kOverloaded:
      return MakeError(StatusCode::kOverloaded, "too many requests or replies are pending");
    case PeerMessageType::kReplyTooLarge:
      return MakeError(StatusCode::kTooLarge, "reply exceeds {} bytes", kMaxPeerMessageBytes);
    default:
      return MakeError(StatusCode::kUnavailable, "the node does not serve requests");
  }
}

}  // namespace

PeerConnection::PeerConnection(TlsRole role)
    : next_call_id_(role == TlsRole::kClient ? 0 : kFirstServerCallId) {}

void PeerConnection::SendAnnouncement(std::string text) {
  writer_.Enqueue({PeerMessageType::kRequest, kAnnouncementCallId, Cord(std::move(text))});
}

Task<Result<Cord>> PeerConnection::Call(std::shared_ptr<PeerConnection> connection, Cord request,
                                        TimePoint deadline) {
  const CallId call_id{connection->next_call_id_++};
  if (!connection->writer_.Enqueue({PeerMessageType::kRequest, call_id, std::move(request)})) {
    co_return MakeError(StatusCode::kOverloaded, "the send queue is full");
  }
  const Future<Result<Cord>> reply = connection->replies_[call_id];
  const absl::Cleanup unregister_call = [&] {
    connection->replies_.erase(call_id);
    if (!reply.IsReady()) {
      connection->writer_.Cancel(call_id);
    }
  };
  if (!co_await reply.Wait(deadline)) {
    co_return MakeError(StatusCode::kUnavailable, "timeout before the reply");
  }
  co_return std::move(reply.Get());
}

Task<Status> PeerConnection::Run(Runtime& runtime, Stream& stream,
                                 PeerRequestDispatcher& dispatcher,
                                 AnnouncementHandler on_announcement) {
  TaskScope scope(runtime);
  scope.Spawn(SetFuture(writer_.Run(stream), close_reason_));
  scope.Spawn(
      SetFuture(ReadMessages(stream, dispatcher, std::move(on_announcement)), close_reason_));
  co_return co_await close_reason_.Take();
}

void PeerConnection::FailCalls(const Status& error) const {
  for (const auto& [call_id, reply] : replies_) {
    reply.Set(error);
  }
}

Task<Status> PeerConnection::ReadMessages(Stream& stream, PeerRequestDispatcher& dispatcher,
                                          AnnouncementHandler on_announcement) {
  PeerReader reader(stream);
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(PeerMessage message, co_await reader.ReadMessage());
    if (message.type != PeerMessageType::kRequest) {
      if (const auto call = replies_.find(message.call_id); call != replies_.end()) {
        call->second.Set(DecodeReply(std::move(message)));
      }
    } else if (message.call_id != kAnnouncementCallId) {
      auto send_reply = [owner = weak_from_this(), call_id = message.call_id](Result<Cord> reply) {
        if (const std::shared_ptr<PeerConnection> connection = owner.lock()) {
          connection->SendReply(call_id, std::move(reply));
        }
      };
      dispatcher.SubmitRequest(std::move(message.payload), std::move(send_reply));
    } else if (on_announcement) {
      std::exchange(on_announcement, nullptr)(std::string(message.payload));
    }
  }
}

void PeerConnection::SendReply(CallId call_id, Result<Cord> reply) {
  if (!writer_.Enqueue(EncodeReply(call_id, std::move(reply))) &&
      !writer_.Enqueue({PeerMessageType::kOverloaded, call_id, {}})) {
    close_reason_.Set({StatusCode::kUnavailable, "the peer does not read its replies"});
  }
}

}  // namespace deed
