#include "sim/world/shared_links.h"

#include <algorithm>

namespace deed::sim {
namespace {

// Of the frame, the TLS record and the packet.
constexpr uint64_t kHeaderBytes = 100;
// The kernel sizes it by the congestion window, which is small on a full link.
constexpr uint64_t kLinkSocketBufferBytes = uint64_t{256} << 10;

}  // namespace

void SharedLinks::AddNode(const std::string& address, const std::string& machine) {
  store_.upload_links().AssignLink(address, machine);
  store_.download_links().AssignLink(address, machine);
}

TimePoint SharedLinks::ReserveStoreMessages(const std::string& address, TimePoint now,
                                            int message_count) {
  const LatencyModel link{.bytes_per_second = bytes_per_second_};
  return store_.upload_links().ReserveLink(
      address, now, link.GetTransferTime(message_count * message_overhead_bytes_));
}

void SharedLinks::SetSlowdown(const std::string& machine, double factor) {
  store_.upload_links().SetSlowdown(machine, factor);
  store_.download_links().SetSlowdown(machine, factor);
}

Task<bool> SharedLinks::Transfer(std::string from, std::string to, uint64_t size_bytes,
                                 std::function<bool()> is_cancelled) {
  Stream& stream = streams_[{from, to, is_cancelled != nullptr}];
  auto permit = co_await stream.socket_writer.Acquire(1, kNoDeadline);
  co_await stream.advanced.WaitUntil(
      [&] { return stream.written_bytes - stream.delivered_bytes < kLinkSocketBufferBytes; });
  if (is_cancelled && is_cancelled()) {
    co_return false;
  }
  const bool is_idle = stream.delivered_bytes == stream.written_bytes;
  const uint64_t end_offset = stream.written_bytes +=
      size_bytes + kHeaderBytes + message_overhead_bytes_;
  if (is_idle) {
    deliveries_.Spawn(DeliverBytes(std::move(from), std::move(to), stream));
  }
  permit.reset();
  co_await stream.advanced.WaitUntil([&] { return stream.delivered_bytes >= end_offset; });
  co_return true;
}

Task<> SharedLinks::DeliverBytes(std::string from, std::string to, Stream& stream) {
  while (stream.delivered_bytes < stream.written_bytes) {
    const uint64_t byte_count =
        std::min(ClientLinks::kSliceBytes, stream.written_bytes - stream.delivered_bytes);
    TaskScope upload(runtime_);
    upload.Spawn(
        store_.upload_links().Transfer(runtime_, from, byte_count, bytes_per_second_, nullptr));
    co_await store_.download_links().Transfer(runtime_, to, byte_count, bytes_per_second_, nullptr);
    co_await upload.Join();
    stream.delivered_bytes += byte_count;
    stream.advanced.NotifyAll();
  }
}

}  // namespace deed::sim
