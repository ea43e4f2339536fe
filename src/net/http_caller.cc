#include "net/http_caller.h"

#include <string_view>

#include "runtime/backoff.h"

namespace deed {
namespace {

// Every response starts with these bytes. Each of them is one probe.
constexpr std::string_view kProbe = "HTTP/1.1 ";

}  // namespace

// close() and shutdown(SHUT_WR) send the same FIN. Only their answers to data differ: a reset or an
// acknowledgement. A close() after a shutdown sends nothing, so only a further probe shows it.
Task<bool> HttpCaller::CheckConnection(bool needs_new_probe) {
  // Some clients, such as asyncio, keep the socket open until their close_notify is answered.
  if (stream_.PeekCloseNotify()) {
    co_return false;
  }
  const Socket& socket = stream_.GetSocket();
  if (const PeerState state = socket.GetPeerState();
      state != PeerState::kClosed || policy_ == HalfClosePolicy::kReject) {
    co_return state == PeerState::kOpen;
  }
  if (needs_new_probe || probe_bytes_ == 0) {
    if (probe_bytes_ == kProbe.size()) {
      co_return false;
    }
    // If the socket accepts no byte, those that it holds are the probe.
    probe_bytes_ += stream_.TryWrite(kProbe.substr(probe_bytes_, 1));
  }
  Backoff backoff(runtime_, 1ms, 100ms);  // An acknowledgement causes no event.
  while (socket.GetUnacknowledgedBytes() > 0 && socket.GetPeerState() == PeerState::kClosed) {
    co_await backoff.Wait();
  }
  co_return socket.GetPeerState() == PeerState::kClosed;
}

Task<> HttpCaller::WaitForDeparture() {
  while (!stream_.PeekCloseNotify() &&
         (!stream_.IsHungUp() || co_await CheckConnection(/*needs_new_probe=*/false))) {
    co_await stream_.WaitForInputEvent();
  }
}

}  // namespace deed
