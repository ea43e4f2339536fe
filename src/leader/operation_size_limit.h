#pragma once

#include <cstddef>
#include <optional>

#include "attempt/pool_access.h"
#include "format/ids.h"
#include "runtime/single_flight.h"

namespace deed {

// The size of the largest operation that a log accepts. It is finite if the store had rejected a
// body when the log was opened, and rises once probe writes show that the store accepts more.
class OperationSizeLimit {
 public:
  // `max_bytes` is LogOptions::max_operation_bytes.
  OperationSizeLimit(PoolAccess& pool, LogId log, size_t max_bytes)
      : pool_(pool), log_(log), initial_max_bytes_(max_bytes), max_bytes_(max_bytes) {}

  size_t max_bytes() const { return max_bytes_; }

  // Returns true once the limit is at least `size_bytes`, and false if the store has rejected a
  // probe for at most that size which began after this call.
  Task<Result<bool>> TryRaise(size_t size_bytes, TimePoint deadline);

 private:
  struct RejectedProbe {
    size_t size_bytes = 0;  // Of the operation.
    TimePoint start_time;
  };

  Task<Status> RunProbe(size_t size_bytes);
  Task<Status> ProbeZonalBuckets(Cord payload);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const LogId log_;
  const size_t initial_max_bytes_;
  size_t max_bytes_;
  std::optional<RejectedProbe> rejected_probe_;
  TimePoint next_probe_time_ = TimePoint::min();
  SingleFlight<int> probes_{runtime_};  // With a single key.
};

}  // namespace deed
