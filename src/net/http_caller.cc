#include "net/http_caller.h"

#include <string_view>
#include <utility>

#include "runtime/backoff.h"

namespace deed {
namespace {

// Every response starts with these bytes.
constexpr std::string_view kProbe = "HTTP/1.1 ";

}  // namespace

// close() and shutdown(SHUT_WR) send the same FIN. Only their answers to data differ: a reset or an
// acknowledgement.
Task<bool> HttpCaller::IsWaiting() {
  // Some clients, such as asyncio, keep the socket open until their close_notify is answered.
  if (stream_.PeekCloseNotify()) {
    co_return false;
  }
  const Socket& socket = stream_.GetSocket();
  if (const PeerState state = socket.GetPeerState();
      state != PeerState::kClosed || policy_ == HalfClosePolicy::kReject) {
    co_return state == PeerState::kOpen;
  }
  if (!std::exchange(is_probed_, true)) {
    probe_bytes_ = stream_.TryWrite(kProbe);
  }
  Backoff backoff(runtime_, 1ms, 100ms);  // An acknowledgement causes no event.
  while (socket.GetUnacknowledgedBytes() > 0 && socket.GetPeerState() == PeerState::kClosed) {
    co_await backoff.Wait();
  }
  co_return socket.GetPeerState() == PeerState::kClosed;
}

Task<> HttpCaller::WaitForDeparture() {
  while (!stream_.PeekCloseNotify() && (!stream_.IsHungUp() || co_await IsWaiting())) {
    co_await stream_.WaitForInputEvent();
  }
}

}  // namespace deed
