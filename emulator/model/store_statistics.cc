#include "emulator/model/store_statistics.h"

#include <algorithm>

namespace deed {

StoreCounters& StoreCounters::operator+=(const StoreCounters& other) {
  std::ranges::transform(request_counts, other.request_counts, request_counts.begin(), std::plus());
  std::ranges::transform(server_error_counts, other.server_error_counts,
                         server_error_counts.begin(), std::plus());
  std::ranges::transform(fault_counts, other.fault_counts, fault_counts.begin(), std::plus());
  delete_key_count += other.delete_key_count;
  deleted_object_count += other.deleted_object_count;
  uploaded_bytes += other.uploaded_bytes;
  downloaded_bytes += other.downloaded_bytes;
  object_count += other.object_count;
  stored_bytes += other.stored_bytes;
  return *this;
}

std::map<std::string, StoreCounters> StoreStatistics::GetGroups() const {
  std::map<std::string, StoreCounters> groups;
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    for (const auto& [group, counters] : shard.groups) {
      groups[group] += counters;
    }
  }
  return groups;
}

StoreCounters StoreStatistics::GetTotal(std::string_view prefix) const {
  StoreCounters total;
  for (const auto& [group, counters] : GetGroups()) {
    if (group.starts_with(prefix)) {
      total += counters;
    }
  }
  return total;
}

StoreCounters& StoreStatistics::FindCounters(Shard& shard, std::string_view key) const {
  size_t length = 0;
  for (size_t depth = 0; depth < group_depth_; ++depth) {
    const size_t slash_position = key.find('/', length);
    if (slash_position == std::string_view::npos) {
      break;
    }
    length = slash_position + 1;
  }
  const std::string_view group = key.substr(0, length);
  if (const auto position = shard.groups.find(group); position != shard.groups.end()) {
    return position->second;
  }
  return shard.groups[std::string(shard.groups.size() < kMaxGroupCount ? group : "")];
}

}  // namespace deed
