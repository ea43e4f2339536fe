#include "cli/port_reservation.h"

#include <sys/socket.h>

#include <random>

#include "base/errors.h"

namespace deed {
namespace {

// Linux's ephemeral ports start at 32,768.
constexpr uint16_t kMinReservedPort = 20'000;
constexpr uint16_t kMaxReservedPort = 32'767;
constexpr int kMaxBindCount = 10'000;

}  // namespace

Result<PortReservation> PortReservation::Create() {
  std::random_device random;
  std::uniform_int_distribution<uint16_t> ports(kMinReservedPort, kMaxReservedPort);
  Endpoint endpoint(boost::asio::ip::address_v4::loopback(), 0);
  DEED_ASSIGN_OR_RETURN(Socket socket, Socket::Open(endpoint));
  for (int bind_count = 0; bind_count < kMaxBindCount; ++bind_count) {
    endpoint.port(ports(random));
    // Without SO_REUSEADDR, this also fails for a port that is reserved but has no listener.
    if (bind(socket.descriptor(), endpoint.data(), endpoint.size()) == 0) {
      socket.SetOption(SOL_SOCKET, SO_REUSEADDR, 1);
      return PortReservation(std::move(socket));
    }
  }
  return MakeError(StatusCode::kUnavailable, "found no free port of 127.0.0.1 from {} to {}: {}",
                   kMinReservedPort, kMaxReservedPort, MakeSocketError(errno).message());
}

std::string PortReservation::GetAddress() const {
  return fmt::format("127.0.0.1:{}", socket_.GetLocalEndpoint().port());
}

}  // namespace deed
