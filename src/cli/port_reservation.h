#pragma once

#include <string>

#include "net/socket.h"

namespace deed {

// A free loopback port that the kernel never assigns by itself, so that a process can be restarted
// on it. While this object exists, a listener can bind the port, but Create does not select it.
class PortReservation {
 public:
  static Result<PortReservation> Create();

  // Returns HOST:PORT.
  std::string GetAddress() const;

 private:
  explicit PortReservation(Socket socket) : socket_(std::move(socket)) {}

  Socket socket_;
};

}  // namespace deed
