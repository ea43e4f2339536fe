// Internal to the net layer: the calls of one peer connection, in both directions.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "net/peer_channel.h"
#include "net/peer_handshake.h"
#include "net/peer_request_dispatcher.h"

namespace deed {

// Its calls share it, because they may outlive the stream and the transport.
class PeerConnection : public std::enable_shared_from_this<PeerConnection> {
 public:
  using AnnouncementHandler = std::function<void(const std::string&)>;

  explicit PeerConnection(TlsRole role);

  // Queues `text` for the AnnouncementHandler of the other side. It travels as a request, which
  // version 0.4.0 answers with an error, so the framing is the same for both.
  void SendAnnouncement(std::string text);

  // See PeerTransport::Call. The request waits in the queue until Run is called. `connection` is a
  // parameter so that the Task owns it.
  static Task<Result<Cord>> Call(std::shared_ptr<PeerConnection> connection, Cord request,
                                 TimePoint deadline);

  // Exchanges messages, and returns the error that ends the connection. It reads each request as
  // soon as it arrives, so that a ping never waits in the kernel behind a backlog, and leaves the
  // order and the rate of the handlers to `dispatcher`.
  Task<Status> Run(Runtime& runtime, Stream& stream, PeerRequestDispatcher& dispatcher,
                   AnnouncementHandler on_announcement);

  void FailCalls(const Status& error) const;

 private:
  Task<Status> ReadMessages(Stream& stream, PeerRequestDispatcher& dispatcher,
                            AnnouncementHandler on_announcement);
  void SendReply(CallId call_id, Result<Cord> reply);

  PeerWriter writer_;
  uint64_t next_call_id_;
  std::map<CallId, Future<Result<Cord>>> replies_;
  Future<Status> close_reason_;
};

}  // namespace deed
