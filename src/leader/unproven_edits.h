#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string_view>

#include "format/change.h"

namespace deed {

// The names that a namespace's appended, unproven records add or remove (S15).
class UnprovenEdits {
 public:
  // Positions must not fall from call to call.
  void Add(const Change& change, uint64_t position, uint64_t proven_position) {
    for (; !edits_.empty() && edits_.front().position <= proven_position; edits_.pop_front()) {
      const auto entry = last_positions_.find(edits_.front().name_hash);
      if (entry != last_positions_.end() && entry->second <= proven_position) {
        last_positions_.erase(entry);
      }
    }
    if (edits_.empty()) {
      last_positions_.clear();  // Frees the table that a large record needed.
    }
    if (change.header.has_drop_list() && change.header.last_index() > 0) {
      drop_position_ = position;
    }
    for (const auto* parts : {&change.removed, &change.added}) {
      for (const PartPointer& part : *parts) {
        edits_.push_back({HashName(part->name()), position});
        last_positions_[edits_.back().name_hash] = position;
      }
    }
  }

  // Records that the version index was `prior_index` before a change at `position`.
  void AddPriorIndex(uint64_t prior_index, uint64_t position, uint64_t proven_position) {
    prior_indexes_.erase(prior_indexes_.begin(), prior_indexes_.upper_bound(proven_position));
    prior_indexes_.try_emplace(position, prior_index);
  }

  // Returns the version index before the first unproven change, if there is one.
  std::optional<uint64_t> FindProvenIndex(uint64_t proven_position) const {
    const auto entry = prior_indexes_.upper_bound(proven_position);
    return entry == prior_indexes_.end() ? std::nullopt : std::optional(entry->second);
  }

  // Returns a position that covers the unproven edits of `name`.
  uint64_t GetLastPosition(std::string_view name) const {
    const auto entry = last_positions_.find(HashName(name));
    return std::max(drop_position_, entry == last_positions_.end() ? 0 : entry->second);
  }

 private:
  struct Edit {
    size_t name_hash = 0;
    uint64_t position = 0;
  };

  static size_t HashName(std::string_view name) { return std::hash<std::string_view>()(name); }

  uint64_t drop_position_ = 0;  // Of the last drop that lists no names.
  std::deque<Edit> edits_;
  std::map<uint64_t, uint64_t> prior_indexes_;            // By position.
  absl::flat_hash_map<size_t, uint64_t> last_positions_;  // By name hash.
};

}  // namespace deed
