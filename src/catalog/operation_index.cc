#include "catalog/operation_index.h"

#include <algorithm>
#include <functional>

#include "base/bytes.h"
#include "base/errors.h"

namespace deed {
namespace {

// Starts with the timestamp, so that new parts go to the nodes that are in the CPU's cache.
uint64_t HashOperationId(std::string_view operation_id) {
  return ParseBigEndian(operation_id.substr(0, 6)) << 16 |
         static_cast<uint16_t>(std::hash<std::string_view>()(operation_id));
}

}  // namespace

void OperationIndex::Add(const SerializedPart& part) {
  entries_.emplace_hint(entries_.end(), HashOperationId(part.operation_id()), &part);
}

void OperationIndex::Remove(const SerializedPart& part) {
  DEED_CHECK(entries_.erase({HashOperationId(part.operation_id()), &part}) == 1);
}

std::vector<const SerializedPart*> OperationIndex::FindParts(std::string_view operation_id,
                                                             size_t max_count) const {
  const uint64_t hash = HashOperationId(operation_id);
  std::vector<const SerializedPart*> parts;
  for (auto entry = entries_.lower_bound({hash, nullptr});
       entry != entries_.end() && entry->first == hash && parts.size() < max_count; ++entry) {
    if (entry->second->operation_id() == operation_id) {
      parts.push_back(entry->second);
    }
  }
  std::ranges::sort(parts, {}, &SerializedPart::name);
  return parts;
}

}  // namespace deed
