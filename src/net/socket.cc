#include "net/socket.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "runtime/fork_descriptors.h"

namespace deed {
namespace {

Endpoint GetEndpoint(int descriptor, decltype(&getsockname) get_name) {
  Endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  return get_name(descriptor, endpoint.data(), &size) == 0 ? endpoint : Endpoint();
}

uint64_t GetQueueBytes(int descriptor, int request) {
  int byte_count = 0;
  return ioctl(descriptor, request, &byte_count) == 0 ? byte_count : 0;
}

}  // namespace

Result<std::vector<Endpoint>> ResolveAddress(const HostPort& address) {
  using Resolver = boost::asio::ip::tcp::resolver;
  boost::asio::io_context io_context;
  boost::system::error_code error;
  const auto results =
      Resolver(io_context)
          .resolve(address.host, std::to_string(address.port), Resolver::numeric_service, error);
  if (error) {
    return Status(StatusCode::kUnavailable, error.message());
  }
  return std::vector<Endpoint>(results.begin(), results.end());
}

Status MakeSocketError(int error_number) {
  return {StatusCode::kUnavailable, std::generic_category().message(error_number)};
}

Result<Socket> Socket::Open(const Endpoint& endpoint) {
  const std::expected<int, int> descriptor = OpenUninheritedDescriptor([&] {
    return socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  });
  if (!descriptor) {
    return MakeSocketError(descriptor.error());
  }
  return Socket(*descriptor);
}

Socket::~Socket() {
  if (descriptor_ >= 0) {
    CloseUninheritedDescriptor(descriptor_);
  }
}

std::expected<Socket, int> Socket::AcceptConnection() const {
  const std::expected<int, int> descriptor = OpenUninheritedDescriptor(
      [this] { return accept4(descriptor_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC); });
  if (!descriptor) {
    return std::unexpected(descriptor.error());
  }
  return Socket(*descriptor);
}

void Socket::SetOption(int level, int name, int value) const {
  setsockopt(descriptor_, level, name, &value, sizeof(value));
}

void Socket::EnableResetOnClose() const {
  const linger option{.l_onoff = 1, .l_linger = 0};
  setsockopt(descriptor_, SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

void Socket::ShutDownOutput() const { shutdown(descriptor_, SHUT_WR); }

Endpoint Socket::GetLocalEndpoint() const { return GetEndpoint(descriptor_, getsockname); }

Endpoint Socket::GetRemoteEndpoint() const { return GetEndpoint(descriptor_, getpeername); }

uint64_t Socket::GetUnreadBytes() const { return GetQueueBytes(descriptor_, SIOCINQ); }

uint64_t Socket::GetUnacknowledgedBytes() const { return GetQueueBytes(descriptor_, SIOCOUTQ); }

PeerState Socket::GetPeerState() const {
  pollfd entry{.fd = descriptor_, .events = POLLRDHUP, .revents = 0};
  poll(&entry, 1, /*timeout=*/0);
  if ((entry.revents & (POLLERR | POLLHUP)) != 0) {
    return PeerState::kReset;
  }
  return (entry.revents & POLLRDHUP) != 0 ? PeerState::kClosed : PeerState::kOpen;
}

}  // namespace deed
