// What an upload needs from its node to obtain references that the collector respects (S16-S19).
#pragma once

#include <memory>
#include <optional>

#include "deed/status.h"
#include "format/ids.h"
#include "runtime/task.h"

namespace deed {

// Keeps one pack or blob from being collected until it is destroyed, on the node's thread and
// before the node.
class Hold {
 public:
  virtual ~Hold() = default;
};

class DamagedBlobs;

class ReferenceSource {
 public:
  virtual ~ReferenceSource() = default;

  // Returns the newest epoch that the node has seen, once the node has an open log.
  virtual Task<Result<Epoch>> Pin(TimePoint deadline) = 0;

  // Reads the announced epoch from the store, so that later pins are at least that. A failure is
  // ignored.
  virtual Task<> RefreshEpoch(TimePoint deadline) = 0;

  // Holds `object`, to which the caller obtained a reference under `pin` (S17). An object of
  // generation `pin` is held before it is written. Returns null if `pin` is stale: the caller pins
  // again and obtains the reference again.
  virtual std::unique_ptr<Hold> TryHold(const ObjectId& object, Epoch pin) = 0;

  // Returns a blob with `hash` whose count in the index of round `pin` - 1 is positive (S17c).
  // Returns nullopt if there is none, or if the index cannot be read whole. That index is
  // unavailable once a later round is announced, and later pins then have that round.
  virtual Task<std::optional<ObjectId>> FindIndexedBlob(Sha256Digest hash, Epoch pin,
                                                        TimePoint deadline) = 0;

  virtual DamagedBlobs& GetDamagedBlobs() = 0;
};

}  // namespace deed
