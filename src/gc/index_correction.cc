#include "gc/index_correction.h"

#include <algorithm>

namespace deed {

bool AddCorrection(const pb::CollectorObject& correction, const pb::CollectorState& pinned,
                   pb::CollectorState& state) {
  if (!IsSameObject(state.last_correction(), pinned.last_correction())) {
    return false;
  }
  *state.add_corrections() = correction;
  *state.mutable_last_correction() = correction;
  return true;
}

Task<Result<std::vector<pb::Tier>>> ReadCorrections(PoolAccess& pool,
                                                    const pb::CollectorState& state,
                                                    TimePoint deadline) {
  std::vector<pb::Tier> tiers;
  for (const pb::CollectorObject& correction : state.corrections()) {
    DEED_CO_ASSIGN_OR_RETURN(const IndexRootPointer root,
                             co_await ReadIndexRoot(pool, correction, deadline));
    tiers.push_back(root->base());
  }
  co_return tiers;
}

void RemoveFoldedCorrections(const pb::CollectorState& announced, pb::CollectorState& state) {
  state.mutable_corrections()->DeleteSubrange(
      0, std::min(announced.corrections_size(), state.corrections_size()));
}

}  // namespace deed
