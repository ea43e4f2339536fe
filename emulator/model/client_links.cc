#include "emulator/model/client_links.h"

#include <algorithm>

#include "emulator/model/latency_model.h"
#include "runtime/condition.h"

namespace deed {

void ClientLinks::AssignLink(const std::string& client, const std::string& link_name) {
  const std::scoped_lock lock(mutex_);
  link_names_[client] = link_name;
}

Task<> ClientLinks::Transfer(Runtime& runtime, std::string client, uint64_t byte_count,
                             uint64_t bytes_per_second, TransferProgress* progress) {
  const LatencyModel link{.bytes_per_second = bytes_per_second};
  // Continues from the scheduled time, so that a late timer costs no bandwidth.
  TimePoint time = runtime.GetTime();
  for (uint64_t offset = 0; offset < byte_count; offset += kSliceBytes) {
    time =
        ReserveLink(client, time, link.GetTransferTime(std::min(kSliceBytes, byte_count - offset)));
    co_await SleepUntil(time);
    if (progress != nullptr) {
      const uint64_t end_offset = std::min(offset + kSliceBytes, byte_count);
      progress->Record(time, end_offset, /*is_mid_body=*/end_offset < byte_count);
    }
  }
}

TimePoint ClientLinks::ReserveLink(const std::string& client, TimePoint earliest_start,
                                   Duration duration) {
  const std::scoped_lock lock(mutex_);
  const auto name = link_names_.find(client);
  Link& link = links_[name == link_names_.end() ? client : name->second];
  link.idle_time =
      std::max(link.idle_time, earliest_start) + duration_cast<Duration>(duration * link.slowdown);
  return link.idle_time;
}

void ClientLinks::SetSlowdown(const std::string& link_name, double factor) {
  const std::scoped_lock lock(mutex_);
  links_[link_name].slowdown = factor;
}

}  // namespace deed
