#pragma once

#include <optional>

#include "gc/collector_tuning.h"
#include "gc/index_root.h"
#include "gc/run_cache.h"
#include "runtime/coalescer.h"

namespace deed {

// Finds blobs for deduplication in the committed indexes (S17c). Calls may be concurrent.
class BlobFinder {
 public:
  explicit BlobFinder(PoolAccess& pool, size_t cache_bytes = IndexTuning().cache_bytes);

  // Returns a blob with `hash` to which the index of exactly `round`, the caller's pin minus one,
  // adds a reference, and that exists. Returns nullopt if the base and the newest tiers have none,
  // if `gc/state` no longer names that index, or if a run that may hold the hash cannot be read.
  Task<std::optional<ObjectId>> FindBlob(Sha256Digest hash, Epoch round, TimePoint deadline);

  // Reads `gc/state`, and loads the index that belongs to its announced round.
  Task<Status> Refresh(TimePoint deadline) { return loader_.Run(deadline); }

  // As of the latest read of `gc/state`.
  Epoch announced_round() const { return announced_round_; }

 private:
  Task<Status> LoadRoot();
  std::vector<const pb::Run*> SelectRuns(const pb::IndexRoot& root, std::string_view prefix) const;

  PoolAccess& pool_;
  const size_t cache_bytes_;
  RunCache cache_;
  Epoch announced_round_ = 0;
  Epoch loaded_round_ = 0;
  IndexRootPointer root_;     // Of `loaded_round_`; null if that index must not be used.
  int first_tier_index_ = 0;  // The filters of the older tiers of `root_` exceed the cache.
  Coalescer loader_;
};

}  // namespace deed
