// Keeps uploads from deduplicating against damaged blobs, and restores those blobs (S31).
#pragma once

#include <set>

#include "attempt/pool_access.h"
#include "format/collector.pb.h"
#include "runtime/task_scope.h"

namespace deed {

// Adds `blob` to `list`. If the list is full, makes every blob suspect instead. Returns false if
// that changes nothing.
bool AddDamagedBlob(const ObjectId& blob, pb::BlobDamage& list);

// Returns false if `list` does not have `blob`.
bool RemoveDamagedBlob(const ObjectId& blob, pb::BlobDamage& list);

// One node's copy of the list of damaged blobs in `gc/state`.
class DamagedBlobs {
 public:
  explicit DamagedBlobs(PoolAccess& pool) : pool_(pool), writer_(pool.runtime) {}

  void Observe(const pb::CollectorState& state);

  // If `error` reports a corrupt or lost blob, lists it here at once, and in the store soon.
  void Report(const Status& error);

  // Restores each listed blob with `hash`, whatever its generation, and removes it from the list.
  Task<Status> RestoreListed(Sha256Digest hash, Cord payload);

  // Reads `blob` whole, and overwrites it unless it holds `payload`.
  Task<Status> Restore(ObjectId blob, Cord payload);

  // Returns true if an upload with `pin` must call Restore before it reuses `blob`.
  bool IsSuspect(const ObjectId& blob, Epoch pin) const;

  bool empty() const { return list_.blobs().empty(); }

 private:
  Task<> StoreReports();

  PoolAccess& pool_;
  pb::BlobDamage list_;  // Includes `unstored_blobs_`.
  std::set<ObjectId> unstored_blobs_;
  TaskScope writer_;
};

}  // namespace deed
