// Internal to the net layer: the connecting side of TCP connections.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "net/stream.h"
#include "net/url.h"

namespace deed {

// Opens connections to one host, in rotation over its addresses, of which it uses the last known
// ones. It refreshes them in the background, so DNS delays only the first connection.
class Dialer {
 public:
  Dialer(EventLoop& loop, HostPort address) : loop_(loop), address_(std::move(address)) {}

  // Tries each address once. Concurrent calls share one DNS lookup.
  Task<Result<std::unique_ptr<Stream>>> Connect();

  // Returns the addresses that Connect would try.
  Task<Result<std::vector<Endpoint>>> ResolveEndpoints();

  bool HasSeveralAddresses() const {
    return successful_lookup_ && successful_lookup_->Get()->size() > 1;
  }

  // Returns true if an address refused a connection, and no try had another result.
  bool WasAlwaysRefused() const { return try_count_ > 0 && refusal_count_ == try_count_; }

 private:
  using Lookup = Future<Result<std::vector<Endpoint>>>;

  Lookup GetLookup();
  Lookup StartLookup();
  Task<Result<std::unique_ptr<Stream>>> ConnectTo(Endpoint endpoint);

  EventLoop& loop_;
  HostPort address_;
  std::optional<Lookup> lookup_;  // The newest.
  std::optional<Lookup> successful_lookup_;
  TimePoint lookup_time_;
  size_t next_endpoint_index_ = 0;
  uint64_t try_count_ = 0;
  uint64_t refusal_count_ = 0;
};

}  // namespace deed
