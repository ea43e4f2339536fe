// Measures bare PUTs beside the load, so that each latency can be stated as a ratio too.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "bench/statistics.h"
#include "runtime/event_loop.h"
#include "store/object_store.h"
#include "store/store_config.h"

namespace deed::bench {

// The probe's keys are in the pool's bucket, but not in the pool.
inline constexpr std::string_view kProbeKeyPrefix = "deed-bench-probe/";

// Creates objects at a constant rate on a thread of its own, without hedges or retries.
class PutProbe {
 public:
  static Result<std::unique_ptr<PutProbe>> Create(StoreConfig config, uint64_t object_bytes);
  // Deletes the objects.
  ~PutProbe();

  void Start(const Schedule& schedule, double puts_per_second);

  // Blocks until the load has ended and every PUT has a result.
  const Statistics& Finish();

 private:
  Task<> SendPuts(Schedule schedule, double puts_per_second);
  Task<> SendPut(std::string key, TimePoint scheduled_start);
  Task<Status> DeleteObjects();

  EventLoop loop_;
  std::unique_ptr<ObjectStore> store_;
  std::unique_ptr<Statistics> statistics_;
  Cord body_;
  uint64_t put_count_ = 0;
  TaskScope tasks_{loop_};
};

}  // namespace deed::bench
