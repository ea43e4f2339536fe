#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "catalog/part_table.h"
#include "format/change.h"
#include "format/shards.pb.h"

namespace deed {

// What planning reads of a namespace. It is a value, which no later change affects. Release it
// before the namespace changes; see PartTable.
struct NamespaceView {
  uint64_t term = 0;
  LogId log = {};  // Of the term.
  PartTable parts = {};
  uint64_t last_index = 0;
  uint32_t shard_number = 0;
  uint64_t reserved_index = 0;       // New versions are above it too.
  bool violates_drop_fence = false;  // That of the operation (S101).
  std::shared_ptr<const pb::Properties> properties = nullptr;
  bool is_split = false;
  bool has_provisional_indexes = false;  // Each shard chooses the final ones in its intent.
  bool has_parts = false;                // Set only for a transfer, whose `parts` are empty.
};

// A namespace with the mutations of one transaction laid over it.
class Draft {
 public:
  Draft(std::string_view name, const NamespaceView& view, BlockSet& blocks)
      : name_(name), view_(view), blocks_(blocks), last_index_(view.last_index) {}

  // Returns null for an absent name.
  PartPointer FindPart(std::string_view name) { return GetEntry(name).current; }
  // May stop once it has more than `max_count` parts.
  std::vector<PartPointer> GetParts(std::string_view prefix, size_t max_count) const;

  // A namespace is written once it has had a part, or MarkWritten was called.
  bool IsWritten() const { return last_index_ > 0; }
  void MarkWritten() {
    is_changed_ = true;
    last_index_ = std::max<uint64_t>(last_index_, 1);
  }

  // S151: the parts that are bound from now on get versions above `sequence`, which a copy keeps.
  void KeepSequence(uint64_t sequence) {
    last_index_ = std::max(last_index_, view_.has_provisional_indexes ? 0 : sequence);
  }
  // Binds `fields.name` to a part with these fields and the next version, which it returns.
  pb::Version Bind(PartFields fields);
  // Returns true if `part`, which this draft has returned, is from Bind and not from the state.
  bool HasBound(const PartPointer& part) const {
    const auto entry = entries_.find(part->name());
    return entry != entries_.end() && entry->second.is_edited && entry->second.original != part;
  }
  void Remove(std::string_view name);
  // Unbinds all names with `prefix` without listing them (S37). It must be the only mutation.
  void DeferDrop(std::string prefix);
  // Adds `prefix` to the drop history of the shard (S101).
  void RecordDrop(std::string_view prefix);
  // Lets the parts with `prefix`, which the operation drops, stay restorable (S67).
  void AddUndo(const std::string& operation_id, const std::string& prefix, bool may_move_part);
  // Returns true if AddUndo has had a longer prefix that starts with `prefix`.
  bool HasUndoWithin(std::string_view prefix) const;
  const PartTable& table() const { return view_.parts; }

  // They have no version if the namespace has never had any.
  const pb::Properties& properties() const {
    return properties_ == nullptr ? pb::Properties::default_instance() : *properties_;
  }
  void SetProperties(pb::Properties properties) {
    properties_ = std::make_shared<pb::Properties>(std::move(properties));
    MarkWritten();
  }
  bool is_split() const { return view_.is_split; }
  // Returns true if the namespace was written, and is not deleted.
  bool Exists() const { return IsWritten() && !properties().is_deleted(); }

  // The shards move the parts of a transfer, so a draft knows only whether there are any.
  bool has_parts() const { return has_parts_; }
  void ExchangeParts(Draft& other) { std::swap(has_parts_, other.has_parts_); }

  // Returns a change of this term that has no effect yet.
  Change CreateChange(uint64_t time_ms) const;

  // Appends the changes that turn the state into this draft, each of at most `max_part_count`
  // names.
  void MoveChangesTo(std::vector<Change>& changes, uint64_t time_ms, int max_part_count);

 private:
  struct Entry {
    PartPointer original;
    PartPointer current;
    bool is_edited = false;
  };

  void AppendPurges(std::vector<Change>& changes, uint64_t time_ms, int max_part_count) const;
  // Searches the state only once for each name.
  Entry& GetEntry(std::string_view name);

  std::string_view name_;
  const NamespaceView& view_;
  BlockSet& blocks_;
  uint64_t last_index_;
  bool is_changed_ = false;
  bool has_parts_ = view_.has_parts;
  std::shared_ptr<const pb::Properties> properties_ = view_.properties;
  std::optional<std::string> dropped_prefix_;
  std::vector<uint64_t> dropped_prefix_digests_;
  std::shared_ptr<pb::Undo> undo_;
  std::map<std::string, Entry, std::less<>> entries_;
};

}  // namespace deed
