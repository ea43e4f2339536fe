#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "catalog/shard_control.h"
#include "leader/namespace_fence.h"
#include "leader/write_history.h"
#include "runtime/condition.h"

namespace deed {

// Where the writes to one shard wait: for locks, and for the listings that look for an instant of
// several shards. A listing verifies its result (S43), so its leases only help it to succeed.
class WriteGate {
 public:
  explicit WriteGate(const ShardControl& control) : control_(control) {}

  // Starts or ends the leases of `cut`. For DRAIN, also waits until the shard has no lock. Returns
  // false if an ADMIT must be repeated.
  Task<bool> ServeCut(Runtime& runtime, const pb::CutRequest& cut, TimePoint deadline);

  // Returns true if no part should change now.
  bool IsPaused(TimePoint now) const { return now < pause_end_time_; }
  // Returns false if no lock should be granted now. Tries then get their turn after that lease.
  bool AdmitLock(TimePoint now);

  // Returns after a change of the locks or the leases, or earlier. A term that ends notifies
  // nobody.
  Task<> WaitForChange(TimePoint now, TimePoint deadline);
  void NotifyChange() { changed_.NotifyAll(); }

  // The time of the latest search for a cut that some leader publishes (S46).
  std::optional<TimePoint>& last_publication_time() { return last_publication_time_; }
  // The version index of the shard in that cut, or 0 if a further cut is needed (S262).
  uint64_t& published_index() { return published_index_; }

  NamespaceFence& fence() { return fence_; }
  WriteHistory& write_history() { return write_history_; }

 private:
  // Cuts run in batches, since overlapping ones could pause the writes without a gap.
  Task<bool> JoinNextBatch(Runtime& runtime, uint64_t cut_id, Duration lease, TimePoint deadline);
  Task<> DrainLocks(Runtime& runtime, Duration lease, TimePoint deadline);

  const ShardControl& control_;
  std::map<uint64_t, TimePoint> pause_end_times_;  // By cut id.
  TimePoint pause_end_time_ = TimePoint::min();    // The greatest of them.
  std::map<uint64_t, TimePoint> batch_end_times_;  // Of the running batch, by cut id.
  uint64_t batch_number_ = 0;
  TimePoint next_batch_time_ = TimePoint::min();
  Condition batch_changed_;
  TimePoint drain_end_time_ = TimePoint::min();
  bool has_refused_lock_ = false;  // During the latest drain.
  std::optional<TimePoint> last_publication_time_;
  uint64_t published_index_ = 0;
  NamespaceFence fence_;
  WriteHistory write_history_;
  Condition changed_;
};

}  // namespace deed
