#pragma once

#include <memory>

#include "attempt/pool_access.h"
#include "data/damaged_blobs.h"
#include "deed/options.h"
#include "leader/retention_clock.h"
#include "pool/pool_periods.h"
#include "runtime/condition.h"
#include "runtime/task.h"

namespace deed {

// Follows the collector's announcements (S16).
class EpochTracker {
 public:
  EpochTracker(PoolAccess& pool, const NodeOptions& options, RetentionClock& retention);

  // Returns the newest round that the node has seen announced.
  Epoch epoch() const { return epoch_; }

  // Returns an epoch that the other nodes have had time to see, so that few of their pins are
  // older.
  Epoch GetSettledEpoch() const;

  // Records that round `epoch` is announced.
  void Observe(Epoch epoch);

  // Reads `gc/state`. A server also stores the periods that the pool lacks (S82).
  Task<Status> Refresh(TimePoint deadline);

  // Returns the number of the active erasure request, or 0 (S35).
  uint64_t erasure_request_number() const { return erasure_request_number_; }
  // That request ends no view with this epoch or a later one (S81).
  Epoch erasure_view_epoch() const { return erasure_view_epoch_; }
  // Returns once that number differs from `number`, or at `deadline`.
  Task<bool> WaitForErasureRequest(uint64_t number, TimePoint deadline) {
    return refreshed_.WaitUntil([this, number] { return erasure_request_number_ != number; },
                                deadline);
  }

  uint64_t finished_erasure_id() const { return finished_erasure_id_; }
  // Returns once a refresh shows that an erasure has finished since the previous refresh.
  Task<> WaitForFinishedErasure();

  // Refreshes periodically, for ever.
  Task<> Poll();

  // Returns a bound on the time from an announcement until it is the settled epoch.
  Duration GetMaxDelay() const { return 2 * poll_interval_; }

  // Null before the first refresh, and valid until the caller suspends.
  const pb::CollectorState* polled_state() const { return polled_state_.get(); }

  // The list in `gc/state`, as of the latest refresh.
  DamagedBlobs& damaged_blobs() { return damaged_blobs_; }

 private:
  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const bool initializes_periods_;
  InitialPeriods initial_periods_;
  const Duration poll_interval_;
  RetentionClock& retention_;
  uint64_t erasure_request_number_ = 0;
  Epoch erasure_view_epoch_ = 0;
  uint64_t finished_erasure_id_ = 0;
  std::shared_ptr<const pb::CollectorState> polled_state_;
  Condition refreshed_;
  Epoch epoch_ = 0;
  Epoch previous_epoch_ = 0;
  TimePoint observed_time_;
  DamagedBlobs damaged_blobs_{pool_};
};

}  // namespace deed
