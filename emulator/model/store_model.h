// The behaviour of an S3-like store under latency and faults, shared by the emulator and the
// simulator.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "emulator/model/client_links.h"
#include "emulator/model/fault_injector.h"
#include "emulator/model/latency_model.h"
#include "emulator/model/partition_limiter.h"
#include "emulator/model/rate_limiter.h"
#include "emulator/model/store_request.h"
#include "emulator/model/store_statistics.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace deed {

// Properties that make a store unfit for a pool, for tests of the probe.
struct StoreDefects {
  bool ignores_conditions = false;
  // A create checks for the key on arrival, and writes unconditionally later.
  bool lets_racing_creates_win = false;
  // An overwrite whose condition holds on arrival, but not when it is applied, gets 500.
  bool fails_racing_overwrites = false;
  bool lets_overwrites_create = false;  // If-Match holds for a missing key.
  bool is_versioned = false;
  // These four apply only to requests over HTTP.
  bool ignores_amz_checksums = false;
  bool ignores_content_md5 = false;
  bool accepts_missing_body = false;  // A body that ends before its first byte counts as empty.
  bool omits_size_in_416 = false;
  uint64_t max_body_bytes = UINT64_MAX;  // A larger PUT gets 413.
};

struct StoreModelOptions {
  LatencyModel latency = kNoLatency;
  uint64_t seed = 0;
  StoreDefects defects;
  // Limits each key prefix (up to the last slash) to 3,500 writes and 5,500 reads per second.
  bool enforces_prefix_rates = false;
  RequestLimits limits;
  std::optional<std::string> exempt_client;  // `limits` neither counts nor throttles its requests.
  // A write takes effect at 99% of its latency, instead of at a random point from 10% to 90%.
  bool has_late_visibility = false;
  // Bounds the sum of each client's uploads, and that of its downloads. 0 is unlimited.
  uint64_t client_bytes_per_second = 0;
  size_t shard_count = 1;
  size_t statistics_group_depth = 1;
  // ModelStore derives an ETag from at most this many final bytes of a body, which saves time.
  size_t max_etag_input_bytes = SIZE_MAX;
  // Uploads over HTTP get random ETags instead of their MD5, which saves about 40% of the CPU time
  // (journal/emulator-cpu.md). It is for benchmarks, because some clients verify the MD5.
  bool has_random_etags = false;
};

struct AppliedChange {
  const std::string& client;
  const std::string& key;
  bool is_delete;
  const Cord& body;  // The written or the removed body.
};

// All methods but SetObserver and SetDefects are thread-safe. On one thread, the behaviour is a
// function of the seeds, the requests and the runtime's clock.
class StoreModel {
 public:
  using Observer = std::function<void(const AppliedChange&)>;

  explicit StoreModel(const StoreModelOptions& options);

  const StoreModelOptions& options() const { return options_; }
  StoreStatistics& statistics() { return statistics_; }
  PartitionLimiter& limiter() { return limiter_; }
  ClientLinks& upload_links() { return upload_links_; }
  ClientLinks& download_links() { return download_links_; }

  bool IsLimited(const StoreRequest& request) const {
    return limiter_.HasLimits() && request.client != options_.exempt_client &&
           !IsDirectoryBucket(request.bucket);
  }

  // Replaces the fault rules. Requests that have arrived keep their faults.
  void SetFaults(const std::vector<FaultSettings>& rules) { fault_injector_.SetRules(rules); }

  void SetDefects(const StoreDefects& defects) { options_.defects = defects; }

  // `observer` runs after each applied write and each delete of an existing key, with no lock held.
  void SetObserver(Observer observer) { observer_ = std::move(observer); }

  // Ends when the reply is due. The request takes effect strictly between its arrival and then.
  // Run it in a Task that outlives the sender, because cancelling it discards the request.
  Task<StoreReply> Execute(Runtime& runtime, StoreRequest& request);

  // Applies `request` at `time`, checking its condition then.
  Task<> ApplyLate(Runtime& runtime, StoreRequest request, TimePoint time);

  // Applies `request` at once, with no latency, fault or request count. Blocks if its table does.
  StoreReply ApplyNow(const StoreRequest& request);

 private:
  struct Timing {
    Duration apply_delay;
    Duration latency;
  };

  FaultDecision AdmitRequest(StoreRequest& request);
  Timing DrawTiming(const StoreRequest& request, const FaultDecision& decision);
  // Returns the time at which a transfer from `start_time` on ends. May wait until then.
  Task<TimePoint> TransferBytes(Runtime& runtime, const StoreRequest& request,
                                const FaultDecision& decision, uint64_t byte_count,
                                TimePoint start_time);
  Task<StoreReply> Apply(Runtime& runtime, StoreRequest request);
  StoreReply ApplyPut(const StoreRequest& request);
  StoreReply ApplyDelete(const StoreRequest& request);

  StoreModelOptions options_;
  FaultInjector fault_injector_;
  StoreStatistics statistics_;
  RateLimiter prefix_write_limiter_{3500};
  RateLimiter prefix_read_limiter_{5500};
  PartitionLimiter limiter_;
  ClientLinks upload_links_;
  ClientLinks download_links_;
  Observer observer_;
  std::atomic<uint64_t> request_count_ = 0;
};

}  // namespace deed
