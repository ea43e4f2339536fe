#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "net/peer_request_queue.h"
#include "runtime/peer_transport.h"
#include "runtime/task_scope.h"

namespace deed {

// Admits, queues and runs the requests that a node receives from its peers. It does no I/O, so the
// TLS transport and the simulator share it. Use it only on the thread of `runtime`.
class PeerRequestDispatcher {
 public:
  // Receives the handler's reply, kOverloaded for a rejected request, kTooLarge for a reply above
  // kMaxPeerMessageBytes, or kUnavailable if there is no handler or it was cancelled.
  using ReplyCallback = std::move_only_function<void(Result<Cord>)>;

  explicit PeerRequestDispatcher(Runtime& runtime) : runtime_(runtime) {}

  // See PeerTransport::SetHandler.
  void SetHandler(PeerTransport::Handler handler);

  // Calls `on_reply` exactly once: before it returns, later, or in the dispatcher's destructor.
  void SubmitRequest(Cord request, ReplyCallback on_reply);

 private:
  struct PendingReply;

  Task<> StartQueuedHandlers();
  Task<> RunHandler(Cord request, std::unique_ptr<PendingReply> pending);

  Runtime& runtime_;
  PeerTransport::Handler handler_;
  size_t running_request_bytes_ = 0;
  size_t started_count_ = 0;  // Handlers since the last yield.
  PeerRequestQueue queue_;
  TaskScope handlers_{runtime_};
  TaskScope consumer_{runtime_};
};

}  // namespace deed
