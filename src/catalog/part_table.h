#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <string_view>

#include "base/errors.h"
#include "catalog/block_set.h"
#include "catalog/catalog_run_list.h"
#include "catalog/erasure_state.h"
#include "catalog/name_key.h"
#include "format/records.pb.h"
#include "format/serialized_part.h"
#include "format/shards.pb.h"

namespace deed {

// The counts are estimates for stored parts while a drop is pending or a run is narrowed.
struct PartUsage {
  uint64_t bound_count = 0;
  uint64_t dropped_count = 0;
  uint64_t retained_count = 0;
  uint64_t content_bytes = 0;  // Of all three.
};

// The parts of a namespace: the bound ones, and the dropped ones that still hold their references
// (S37). A name occurs at most once among both.
//
// Recent parts are *resident*, and the others are *stored* in runs. A resident part hides a stored
// one with its name, and so does the *shadow* that the removal of a stored part leaves.
//
// A split, a join or a transfer *detaches* the pending drops. Their remaining parts are then in the
// table of the former runs instead, since the shard may inherit other parts with their names.
//
// A copy takes constant time and never sees a later change to the original, so a worker thread may
// read it. A change while a copy exists takes linear time.
class PartTable {
 public:
  using Map = absl::btree_map<NameKey, PartPointer, NameKey::Compare>;

  using ShadowMap = absl::btree_map<std::string, Shadow, std::less<>>;

  // Visits the resident parts in name order, until the next change. PartCursor visits all.
  class ResidentCursor {
   public:
    ResidentCursor(const PartTable& table, bool includes_dropped);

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
  // Removes a resident part. Returns null if there is none.
  PartPointer Extract(std::string_view name);

  // Removes a part that is not resident. Returns false if no stored part can have `name`.
  bool AddShadow(std::string_view name, const Shadow& shadow);

  // Adds the runs and the shadows of a snapshot. Both fail with kCorrupt for malformed input.
  Status LoadRuns(const CatalogRunMessages& runs,
                  const google::protobuf::RepeatedPtrField<pb::Shadow>& shadows);
  // The same for a table that has nothing else. It also gets the drops of `runs`.
  Status LoadRunSet(const pb::RunSet& runs);
  // Calls `on_evict` for each part that stops being resident.
  Status ApplyEdit(const pb::CatalogEdit& edit,
                   absl::FunctionRef<void(const SerializedPart&)> on_evict);
  // Drops the bound parts that the new entries of `list` cover. No part has a version index above
  // `max_index`. For a prefix that covers all parts, it visits only the internal ones.
  void SetDropList(const pb::DropList& list, uint64_t max_index);

  // Each returns null if there is no such part.
  PartPointer Find(std::string_view name, BlockSet& blocks) const;
  PartPointer FindDropped(std::string_view name, BlockSet& blocks) const;
  PartPointer FindBoundOrDropped(std::string_view name, BlockSet& blocks) const;
  PartPointer FindResident(std::string_view name) const;  // Only a bound one.

  // Return the drop that covers `part` or null, and its position or 0.
  const pb::DropList::Drop* FindDrop(const SerializedPart& part) const;
  uint64_t FindDropPosition(const SerializedPart& part) const;

  // Returns the table with the parts of a detached `drop`. Returns null for another drop, and if a
  // repair has removed those runs.
  const PartTable* FindFormerTable(const pb::DropList::Drop& drop) const;
  // Returns the unpurged part of a detached drop with that name and version, or null.
  PartPointer FindDetached(std::string_view name, std::string_view version, BlockSet& blocks) const;

  // Returns true if a drop covers the parts with `prefix` that `run` has or shadows.
  bool IsRunDropped(const pb::CatalogRun& run, std::string_view prefix) const;

  // Returns true if the resident entries have reached `flush_bytes`, or remove half of the stored
  // parts.
  bool IsFlushDue(size_t flush_bytes) const {
    return flushable_bytes_ >= flush_bytes ||
           (!shadows().empty() &&
            std::ssize(shadows()) >= stored_.visible_count + stored_.retained_count);
  }

  uint64_t GetNextTierNumber() const {
    return runs_.empty() ? 1 : runs_.tiers().front().GetNumber() + 1;
  }
  PartUsage GetUsage() const;

  // The references are valid until the next change. The two maps have the resident parts.
  const CatalogRunList& runs() const { return runs_; }
  const ShadowMap& shadows() const {
    return shadows_ == nullptr ? GetEmptyMap<ShadowMap>() : *shadows_;
  }
  const Map& map() const { return *map_; }
  const Map& dropped_map() const {
    return dropped_map_ == nullptr ? GetEmptyMap<Map>() : *dropped_map_;
  }
  const pb::DropList& drop_list() const {
    return drop_list_ == nullptr ? pb::DropList::default_instance() : *drop_list_;
  }
  bool has_drops() const { return drop_list_ != nullptr; }
  size_t serialized_bytes() const { return serialized_bytes_; }  // Of the resident parts.
  // The memory that a flush would free.
  size_t flushable_bytes() const { return flushable_bytes_; }
  // Unset before the first change in format version 4.
  const std::optional<ErasureState>& erasure() const { return erasure_; }
  void set_erasure(const ErasureState& state) { erasure_ = state; }

 private:
  struct Totals {
    void Add(std::string_view name, uint64_t count, uint64_t size_bytes, int sign);

    int64_t visible_count = 0;
    int64_t retained_count = 0;
    int64_t content_bytes = 0;
  };

  template <typename T>
  static const T& GetEmptyMap() {
    static const T* const kEmptyMap = new T();
    return *kEmptyMap;
  }

  // `sign` is 1 for an addition, and -1 for a removal.
  void CountResidentPart(const SerializedPart& part, int sign);
  void CountShadow(std::string_view name, const Shadow& shadow, int sign);
  Status EditRuns(const CatalogRunMessages& removed, const CatalogRunMessages& added);
  void EvictParts(const pb::CatalogEdit& edit, Map& parts,
                  absl::FunctionRef<void(const SerializedPart&)> on_evict);

  Status AddFormerTable(const SerializedPart& control_part);
  void DropParts(const pb::DropList::Drop& drop, bool are_all_older);

  using FormerTableMap = std::map<std::string, std::shared_ptr<const PartTable>, std::less<>>;

  std::shared_ptr<Map> map_ = std::make_shared<Map>();
  std::shared_ptr<Map> dropped_map_;               // Null before the first drop.
  std::shared_ptr<const pb::DropList> drop_list_;  // Null if it is empty.
  size_t serialized_bytes_ = 0;
  size_t flushable_bytes_ = 0;
  std::optional<ErasureState> erasure_;
  Totals resident_;
  CatalogRunList runs_;
  std::shared_ptr<ShadowMap> shadows_;  // Null before the first.
  Totals stored_;                       // Of the runs, less all shadows.
  // Of the former runs that have drops, by the name of their control part. Null before the first.
  std::shared_ptr<FormerTableMap> former_tables_;
};

}  // namespace deed
