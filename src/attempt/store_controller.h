#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "attempt/download_monitor.h"
#include "attempt/request_limiter.h"
#include "attempt/window_gate.h"
#include "base/log_throttle.h"
#include "deed/node.h"
#include "deed/status.h"
#include "flow/link_monitor.h"
#include "flow/redundancy_budget.h"
#include "runtime/transfer_progress.h"
#include "store/object_store.h"

namespace deed {

// What one process knows about the capacity and the failures of its store. A read takes its permit
// from a window, and a write or a deletion from a rate limiter. Segments and the copies of
// writes also wait for a window.
class StoreController {
 public:
  explicit StoreController(Runtime& runtime) : runtime_(runtime) {}

  WindowSet& read_windows() { return read_windows_; }
  WindowSet& write_windows() { return write_windows_; }
  WindowGate& log_reads() { return read_windows_.GetBucketGate(Priority::kLog); }
  WindowGate& log_writes() { return write_windows_.GetBucketGate(Priority::kLog); }
  // Returns true while the store limits the reads of the whole bucket. Optional ones should pause.
  bool AreReadsThrottled() const {
    return read_windows_.GetBucketGate(Priority::kData).IsThrottled();
  }

  RequestLimiter& writes() { return writes_; }
  // A store limits each prefix separately. So a bulk write uses the limiter of its key range,
  // unless the other writes show that the whole bucket is limited.
  RequestLimiter& SelectWriteLimiter(std::string_view key, TrafficClass traffic_class);
  // A deletion costs 1 per key.
  RequestLimiter& deletes() { return deletes_; }

  // Returns the cost of a write of `size_bytes`, which falls with the recent size of writes. So the
  // rate of a limited log grows with the square root of its byte rate, and a busy leader's segments
  // stay small enough to transfer quickly.
  double UpdateWriteCost(size_t size_bytes);

  void RecordRejectedBody(size_t size_bytes);
  // Returns the least size that the store has lately rejected as too large.
  std::optional<size_t> GetRejectedBodyBytes() const;

  // The one congestion signal of the process.
  LinkState GetLinkState() const { return link_.GetState(runtime_.GetTime()); }
  LinkMonitor& link() { return link_; }
  RedundancyBudget& budget() { return budget_; }
  const FlowTuning& tuning() const { return tuning_; }
  void set_tuning(const FlowTuning& tuning) { tuning_ = tuning; }

  // `delay` is the time until the store answered a control request, after any number of copies.
  void RecordControlDelay(Duration delay) {
    late_time_ = delay >= tuning_.min_late_duration ? runtime_.GetTime() : late_time_;
  }
  // Returns true after a late answer. Other nodes may still be writing the backlog of its cause.
  bool IsRecovering() const { return late_time_ > runtime_.GetTime() - RecentDelay::kLifetime; }
  // The age of the oldest request of the node's log, which the HealthMonitor samples.
  Duration log_delay() const { return log_delay_; }
  void set_log_delay(Duration delay) { log_delay_ = delay; }

  DownloadMonitor& downloads() { return *downloads_; }
  // For a bucket whose replies use the same link as those of `other`.
  void ShareDownloadMonitor(const StoreController& other) { downloads_ = other.downloads_; }
  // Returns the result of `load`, which needs no deadline. Cancels it once no download has made
  // progress for `stall_timeout`, and returns a kUnavailable error that names `subject`.
  Task<Status> RunWhileProgressing(Task<Status> load, Duration stall_timeout, std::string subject);

  void AddLargeTransfer(std::weak_ptr<TransferProgress> progress);
  // Returns true if one of them is in flight and making progress.
  bool IsLargeTransferActive() const;

  // Records an error that the retries of one request did not cure, and logs it at a limited rate.
  void RecordRepeatedError(const Status& error);
  // Returns the message of the newest such error, or nothing if there was none lately.
  std::string GetRepeatedError() const;
  // Returns `error` with that message appended, unless it contains the message already.
  Status AddRepeatedError(const Status& error) const;
  // The same for a caller's read, whose timeout counts as kOverloaded while reads are limited.
  Status ExplainReadError(const Status& error) const;

  // Notes whether the store accepts the credentials, from a reply that is an answer or a denial.
  void RecordAuthorization(bool is_write, const Status& reply);
  bool IsAccessDenied() const { return are_reads_denied_ || are_writes_denied_; }

  std::vector<StoreLimit> DescribeLimits() const;

 private:
  Runtime& runtime_;
  WindowSet read_windows_{runtime_};
  WindowSet write_windows_{runtime_};
  // A chance run of 503s must not space the segments of a log by a whole second.
  RequestLimiter writes_{runtime_, "writes", 5s, /*floor=*/2};
  // The limit outlasts the pause between two collector rounds.
  RequestLimiter deletes_{runtime_, "deletes", 10min};
  std::map<std::string, RequestLimiter, std::less<>> range_limiters_;

  double mean_write_bytes_ = 0;
  size_t rejected_body_bytes_ = 0;
  TimePoint rejection_expiry_time_ = TimePoint::min();

  FlowTuning tuning_;
  LinkMonitor link_{tuning_};
  RedundancyBudget budget_{tuning_};
  TimePoint late_time_ = TimePoint::min();
  Duration log_delay_{};

  std::shared_ptr<DownloadMonitor> downloads_ = std::make_shared<DownloadMonitor>(runtime_);
  std::vector<std::weak_ptr<TransferProgress>> large_transfers_;

  bool are_reads_denied_ = false;
  bool are_writes_denied_ = false;

  std::string repeated_error_;
  TimePoint error_expiry_time_ = TimePoint::min();
  LogThrottle warnings_;
};

// Returns `error` with the `store_error` of some node appended, if that adds information.
Status AddStoreError(const Status& error, const std::string& store_error);

}  // namespace deed
