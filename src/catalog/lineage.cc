#include "catalog/lineage.h"

#include <algorithm>

#include "base/errors.h"

namespace deed {
namespace {

// Returns the number of logs that start at or before `index`.
int CountUntil(const pb::Lineage& lineage, uint64_t index) {
  const auto& starts = lineage.log_starts();
  return static_cast<int>(std::ranges::upper_bound(starts, index, {}, &pb::ShardPosition::index) -
                          starts.begin());
}

}  // namespace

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
  starts.DeleteSubrange(0, std::max(CountUntil(message_, message_.min_index()) - 1, 0));
}

void Lineage::TrimOldLogs(uint64_t min_index) {
  if (HasOldLogs()) {
    const auto& starts = message_.log_starts();
    Trim(std::min(min_index, starts[starts.size() - kMinLogCount].index()));
  }
}

pb::ShardPosition Lineage::GetPosition(uint64_t index) const {
  DEED_CHECK(index >= min_index());
  pb::ShardPosition position;
  position.set_index(index);
  if (const int count = CountUntil(message_, index); count > 0) {
    position.set_log_id(message_.log_starts(count - 1).log_id());
  }
  return position;
}

}  // namespace deed
