#include "catalog/lineage.h"

#include <algorithm>

#include "base/errors.h"

namespace deed {

void Lineage::Advance(uint64_t index, uint64_t log_id) {
  auto& starts = *message_.mutable_log_starts();
  if (!starts.empty() &&
      (starts.rbegin()->log_id() == log_id || starts.rbegin()->index() >= index)) {
    return;
  }
  pb::ShardPosition& start = *starts.Add();
  start.set_index(index);
  start.set_log_id(log_id);
  if (starts.size() > kMaxLogCount) {
    Trim(starts[1].index());
  }
  DEED_CHECK(starts.size() <= kMaxLogCount);
}

void Lineage::Merge(const pb::Lineage& later) {
  for (const pb::ShardPosition& start : later.log_starts()) {
    Advance(start.index(), start.log_id());
  }
  Trim(later.min_index());
}

void Lineage::Trim(uint64_t min_index) {
  message_.set_min_index(std::max(message_.min_index(), min_index));
  auto& starts = *message_.mutable_log_starts();
  while (starts.size() > 1 && starts[1].index() <= message_.min_index()) {
    starts.erase(starts.begin());
  }
}

pb::ShardPosition Lineage::GetPosition(uint64_t index) const {
  DEED_CHECK(index >= min_index());
  pb::ShardPosition position;
  position.set_index(index);
  for (const pb::ShardPosition& start : message_.log_starts()) {
    if (start.index() <= index) {
      position.set_log_id(start.log_id());
    }
  }
  return position;
}

}  // namespace deed
