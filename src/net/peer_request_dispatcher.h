#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "runtime/peer_transport.h"
#include "runtime/task_scope.h"

namespace deed {

// Runs the requests that a node receives from its peers, and bounds their memory. It does no I/O,
// so the TLS transport and the simulator share it. Use it only on the thread of `runtime`.
class PeerRequestDispatcher {
 public:
  // Receives the handler's reply, kOverloaded for a rejected request, kTooLarge for a reply above
  // kMaxPeerMessageBytes, or kUnavailable if there is no handler or it was cancelled.
  using ReplyCallback = std::move_only_function<void(Result<Cord>)>;

  explicit PeerRequestDispatcher(Runtime& runtime) : runtime_(runtime) {}

  // See PeerTransport::SetHandler.
  void SetHandler(PeerTransport::Handler handler);

  // Calls `on_reply` exactly once: later, or in the dispatcher's destructor.
  void SubmitRequest(Cord request, ReplyCallback on_reply);

 private:
  struct PendingReply;

  Task<> RunHandler(Cord request, std::unique_ptr<PendingReply> pending);

  Runtime& runtime_;
  PeerTransport::Handler handler_;
  size_t running_request_bytes_ = 0;
  TaskScope handlers_{runtime_};
};

}  // namespace deed
