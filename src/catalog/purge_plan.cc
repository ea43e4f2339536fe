#include "catalog/purge_plan.h"

#include <string>

#include "base/errors.h"

namespace deed {

void PlanPurge(const PartTable& table, int max_part_count, size_t max_bytes, Change& change) {
  DEED_CHECK(table.has_drops());
  const std::string& prefix = table.drop_list().drops(0).prefix();
  size_t part_bytes = 0;
  for (auto entry = table.dropped_map().lower_bound(prefix);
       entry != table.dropped_map().end() && entry->second->name().starts_with(prefix) &&
       std::ssize(change.removed) < max_part_count && part_bytes < max_bytes;
       ++entry) {
    const uint64_t position = table.FindDropPosition(*entry->second);
    if (!change.removed.empty() && position != change.header.last_index()) {
      break;
    }
    change.header.set_is_purge(true);
    change.header.set_last_index(position);
    change.removed.push_back(entry->second);
    part_bytes += entry->second->bytes().size();
  }
  if (change.removed.empty()) {
    pb::DropList& list = *change.header.mutable_drop_list() = table.drop_list();
    list.mutable_drops()->DeleteSubrange(0, 1);
  }
}

}  // namespace deed
