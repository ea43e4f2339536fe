#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <memory>
#include <string_view>

#include "catalog/name_key.h"
#include "deed/status.h"
#include "format/serialized_part.h"

namespace deed {

// The bound names of a namespace. A copy takes constant time and never sees a later change to the
// original, so a worker thread may read it. A change while a copy exists takes linear time.
class PartTable {
 public:
  using Map = absl::btree_map<NameKey, PartPointer, NameKey::Compare>;

  // Fails with kCorrupt if the name is bound or a span is oversized.
  Status Insert(PartPointer part);

  // Both return null for an absent name.
  PartPointer Extract(std::string_view name);
  PartPointer Find(std::string_view name) const;

  // The reference is valid until the next change.
  const Map& map() const { return *map_; }
  size_t serialized_bytes() const { return serialized_bytes_; }

 private:
  Map& GetUnsharedMap();

  std::shared_ptr<Map> map_ = std::make_shared<Map>();
  size_t serialized_bytes_ = 0;
};

}  // namespace deed
