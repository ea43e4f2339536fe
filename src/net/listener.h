// Internal to the net layer: the accepting side of TCP connections.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/log_throttle.h"
#include "net/stream.h"
#include "net/url.h"

namespace deed {

// Resolves the host of a listen address. Blocks the calling thread.
Result<std::vector<Endpoint>> ResolveListenAddress(const HostPort& address);

class Listener {
 public:
  // Binds HOST:PORT, preferring IPv4 if the host has both kinds of address.
  static Result<Listener> Bind(EventLoop& loop, const std::string& listen_address);

  // Returns the host as given, and the bound port.
  const HostPort& GetAddress() const { return address_; }
  bool IsWildcard() const { return is_wildcard_; }

  // Returns the next connection, which any loop may serve. Retries after errors such as EMFILE.
  Task<Socket> Accept();

  // Limits the connections that wait in the kernel. Nullopt is the system's maximum.
  void SetBacklog(std::optional<int> connection_count);

 private:
  Listener(EventLoop& loop, HostPort address, Socket socket);

  EventLoop* loop_;
  Socket socket_;
  std::unique_ptr<DescriptorWatch> watch_;
  HostPort address_;
  bool is_wildcard_ = false;
  uint64_t accepted_count_ = 0;
  std::optional<int> backlog_;
  LogThrottle warnings_;
};

}  // namespace deed
