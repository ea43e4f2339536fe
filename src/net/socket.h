// Internal to the net layer: non-blocking TCP sockets and their addresses.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <cstdint>
#include <expected>
#include <utility>
#include <vector>

#include "deed/status.h"
#include "net/url.h"

namespace deed {

using Endpoint = boost::asio::ip::tcp::endpoint;

// Blocks the calling thread. Fails with kUnavailable.
Result<std::vector<Endpoint>> ResolveAddress(const HostPort& address);

// Returns kUnavailable with the text of an errno value.
Status MakeSocketError(int error_number);

enum class PeerState : uint8_t {
  kOpen,
  kClosed,  // The peer sends no more, and may still read.
  kReset,
};

// Owns a descriptor. Its const methods are thread-safe. In the child, fork() closes the descriptors
// of Open and AcceptConnection, so the child must neither use nor destroy those objects.
class Socket {
 public:
  // Returns a socket that is non-blocking and closed on exec.
  static Result<Socket> Open(const Endpoint& endpoint);

  explicit Socket(int descriptor) : descriptor_(descriptor) {}
  Socket(Socket&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  Socket& operator=(Socket&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~Socket();

  int descriptor() const { return descriptor_; }

  // Returns the next connection of a listening socket, or an errno value.
  std::expected<Socket, int> AcceptConnection() const;

  // These ignore errors, because a broken socket fails its next transfer.
  void SetOption(int level, int name, int value) const;
  // Makes the destructor send RST, which discards unsent bytes.
  void EnableResetOnClose() const;
  void ShutDownOutput() const;
  Endpoint GetLocalEndpoint() const;
  Endpoint GetRemoteEndpoint() const;
  uint64_t GetUnreadBytes() const;
  uint64_t GetUnacknowledgedBytes() const;
  PeerState GetPeerState() const;

 private:
  int descriptor_;
};

}  // namespace deed
