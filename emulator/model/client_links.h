#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <mutex>
#include <string>

#include "runtime/runtime.h"
#include "runtime/task.h"
#include "runtime/transfer_progress.h"

namespace deed {

// One direction of the network links between the clients and the store. Thread-safe.
class ClientLinks {
 public:
  // Transfers alternate in slices of this size, so that a small one does not wait for a large one.
  static constexpr uint64_t kSliceBytes = uint64_t{64} << 10;

  // Makes `client` share the link `link_name`. Other clients each have their own.
  void AssignLink(const std::string& client, const std::string& link_name);

  // Ends when `byte_count` bytes have crossed the link of `client`. Concurrent transfers get equal
  // shares of `bytes_per_second`, which must be positive. `progress` may be null.
  Task<> Transfer(Runtime& runtime, std::string client, uint64_t byte_count,
                  uint64_t bytes_per_second, TransferProgress* progress);

  // Returns the end of the next free period of `duration` on the link of `client`.
  TimePoint ReserveLink(const std::string& client, TimePoint earliest_start, Duration duration);

  // Multiplies the durations of all later transfers on the link `link_name` by `factor`.
  void SetSlowdown(const std::string& link_name, double factor);

 private:
  struct Link {
    TimePoint idle_time;
    double slowdown = 1;
  };

  std::mutex mutex_;
  absl::flat_hash_map<std::string, std::string> link_names_;  // By client.
  absl::flat_hash_map<std::string, Link> links_;              // By name.
};

}  // namespace deed
