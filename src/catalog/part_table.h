#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string_view>

#include "base/errors.h"
#include "catalog/name_key.h"
#include "format/records.pb.h"
#include "format/serialized_part.h"

namespace deed {

// The parts of a namespace: the bound ones, and the dropped ones that still hold their references
// (S37). A name occurs at most once among both.
//
// A copy takes constant time and never sees a later change to the original, so a worker thread may
// read it. A change while a copy exists takes linear time.
class PartTable {
 public:
  using Map = absl::btree_map<NameKey, PartPointer, NameKey::Compare>;

  // Visits the parts in name order. It is valid until the next change.
  class Cursor {
   public:
    Cursor(const PartTable& table, bool includes_dropped);

    void SeekTo(std::string_view name);
    void SeekAfter(std::string_view name);
    // Returns null at the end.
    const PartPointer* Next();

   private:
    const Map* bound_map_;
    const Map* dropped_map_;
    Map::const_iterator bound_;
    Map::const_iterator dropped_;
  };

  // The part is dropped if the drop list covers it. Fails with kCorrupt if the table has its name
  // or a span is oversized.
  Status Insert(PartPointer part);
  // Removes a bound or a dropped part. Returns null for an absent name.
  PartPointer Extract(std::string_view name);
  // Drops the bound parts that the new entries of `list` cover. No part has a version index above
  // `max_index`. For a prefix that covers all parts, it visits only the internal ones.
  void SetDropList(const pb::DropList& list, uint64_t max_index);

  // Each returns null if there is no such part.
  PartPointer Find(std::string_view name) const;
  PartPointer FindDropped(std::string_view name) const;
  PartPointer FindBoundOrDropped(std::string_view name) const;
  // Returns the position of the drop that covers `part`, or 0.
  uint64_t FindDropPosition(const SerializedPart& part) const;

  // The references are valid until the next change.
  const Map& map() const { return *map_; }
  const Map& dropped_map() const { return dropped_map_ == nullptr ? GetEmptyMap() : *dropped_map_; }
  const pb::DropList& drop_list() const {
    return drop_list_ == nullptr ? pb::DropList::default_instance() : *drop_list_;
  }
  bool has_drops() const { return drop_list_ != nullptr; }
  size_t serialized_bytes() const { return serialized_bytes_; }
  // The count excludes the internal parts. The bytes are those of bound, dropped and retained ones.
  size_t GetVisibleCount() const { return map().size() - internal_count_; }
  uint64_t content_bytes() const { return content_bytes_; }

 private:
  static const Map& GetEmptyMap();
  static Map& GetUnsharedMap(std::shared_ptr<Map>& map);
  void DropParts(const pb::DropList::Drop& drop, bool are_all_older);

  std::shared_ptr<Map> map_ = std::make_shared<Map>();
  std::shared_ptr<Map> dropped_map_;               // Null before the first drop.
  std::shared_ptr<const pb::DropList> drop_list_;  // Null if it is empty.
  size_t serialized_bytes_ = 0;
  size_t internal_count_ = 0;
  uint64_t content_bytes_ = 0;
};

}  // namespace deed
