// Pins, which let a reader use one index, and the logs from its cut on, while rounds continue.
#pragma once

#include <optional>

#include "gc/index_root.h"
#include "gc/state_register.h"

namespace deed {

// A lease on the pool clock. A round that is announced during it deletes no root or run up to the
// round after the pinned one, condemns no segment or checkpoint from the pinned cut on, and retires
// no log. No safety rule depends on it.
class IndexPin {
 public:
  IndexPin(PoolAccess& pool, bool is_for_rebuild) : state_(pool), is_for_rebuild_(is_for_rebuild) {}

  // Pins the committed index for `duration`, in place of this object's earlier pin, and returns the
  // state that names it.
  Task<Result<pb::CollectorState>> Acquire(Duration duration, TimePoint deadline);

  // Takes the newest pin with the same `is_for_rebuild` and a checkpoint from its holder, and
  // returns that checkpoint.
  Task<Result<std::optional<pb::CollectorObject>>> TakeOver(Duration duration, TimePoint deadline);

  // Sets the checkpoint and the remaining time of the pin; zero ends it. Returns false if it has
  // been lost, which means that the pinned objects may be deleted.
  Task<Result<bool>> Renew(Duration duration, std::optional<pb::CollectorObject> checkpoint,
                           TimePoint deadline);

  // Submits `correction` (S71). `pinned` is the state of this pin's acquisition. Returns false if
  // the pin has been lost, or if another correction came first.
  Task<Result<bool>> SubmitCorrection(pb::CollectorObject correction, pb::CollectorState pinned,
                                      TimePoint deadline);

 private:
  StateRegister state_;
  const bool is_for_rebuild_;
};

// A round ignores only the pins that its announcement has removed, so their holders can tell.
void RemoveExpiredPins(pb::CollectorState& state);

// Returns true if a pin of `state` keeps `object`.
bool IsPinned(const pb::CollectorObject& object, const pb::CollectorState& state);

// Returns the root of the oldest pin; an empty one if it is damaged, and null without a pin.
Task<Result<IndexRootPointer>> ReadPinnedRoot(PoolAccess& pool, const pb::CollectorState& state,
                                              TimePoint deadline);

}  // namespace deed
