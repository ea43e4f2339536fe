#include "net/peer_request_dispatcher.h"

#include <absl/cleanup/cleanup.h>

#include <optional>
#include <utility>

#include "base/errors.h"

namespace deed {
namespace {

constexpr size_t kMaxHandlerCount = 65'536;
constexpr size_t kMaxRunningRequestBytes = 4 * kMaxPeerMessageBytes;
// Requests up to this size are exempt from kMaxRunningRequestBytes, so a busy node answers pings.
constexpr size_t kMaxExemptRequestBytes = size_t{64} << 10;

}  // namespace

// Answers one request when it is destroyed, so that a cancelled handler also answers its caller.
struct PeerRequestDispatcher::PendingReply {
  explicit PendingReply(ReplyCallback callback) : on_reply(std::move(callback)) {}
  ~PendingReply() {
    on_reply(reply ? *std::move(reply)
                   : Status(StatusCode::kUnavailable, "the node does not serve requests"));
  }

  ReplyCallback on_reply;
  std::optional<Result<Cord>> reply;
};

void PeerRequestDispatcher::SetHandler(PeerTransport::Handler handler) {
  handlers_.CancelAll();
  handler_ = std::move(handler);
}

void PeerRequestDispatcher::SubmitRequest(Cord request, ReplyCallback on_reply) {
  handlers_.Spawn(
      RunHandler(std::move(request), std::make_unique<PendingReply>(std::move(on_reply))));
}

Task<> PeerRequestDispatcher::RunHandler(Cord request, std::unique_ptr<PendingReply> pending) {
  const size_t request_bytes = request.size();
  running_request_bytes_ += request_bytes;
  const absl::Cleanup on_end = [&] { running_request_bytes_ -= request_bytes; };
  if (handlers_.size() > kMaxHandlerCount || (request_bytes > kMaxExemptRequestBytes &&
                                              running_request_bytes_ > kMaxRunningRequestBytes)) {
    runtime_.Count<"net.peer_request_rejected">();
    pending->reply = Status(StatusCode::kOverloaded, "too many requests are running");
  } else if (handler_) {
    Cord reply = co_await handler_(std::move(request));
    pending->reply =
        reply.size() <= kMaxPeerMessageBytes
            ? Result<Cord>(std::move(reply))
            : MakeError(StatusCode::kTooLarge, "reply exceeds {} bytes", kMaxPeerMessageBytes);
  }
}

}  // namespace deed
