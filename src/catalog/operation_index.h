#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "format/serialized_part.h"

namespace deed {

// The resident parts of a namespace by the operation that bound them (S14). It does not own them.
class OperationIndex {
 public:
  void Add(const SerializedPart& part);
  // Requires that `part` was added.
  void Remove(const SerializedPart& part);

  // Returns up to `max_count` of the parts that carry `operation_id`, in name order.
  std::vector<const SerializedPart*> FindParts(std::string_view operation_id,
                                               size_t max_count) const;

 private:
  // By a hash of the operation id.
  absl::btree_set<std::pair<uint64_t, const SerializedPart*>> entries_;
};

}  // namespace deed
