#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/namespace_state.h"
#include "format/change.h"

namespace deed {

// A namespace with the mutations of one transaction laid over it. The state stays unchanged.
class Draft {
 public:
  Draft(std::string_view name, uint64_t term, const NamespaceState& state)
      : name_(name), term_(term), state_(state), last_index_(state.last_index()) {}

  // Returns null for an absent name.
  PartPointer FindPart(std::string_view name) { return GetEntry(name).current; }
  std::vector<PartPointer> GetParts(std::string_view prefix = {}) const;

  // Binds `fields.name` to a part with these fields and the next version, which it returns.
  pb::Version Bind(PartFields fields);
  void Remove(std::string_view name);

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

  // Searches the state only once for each name.
  Entry& GetEntry(std::string_view name);

  std::string_view name_;
  uint64_t term_;
  const NamespaceState& state_;
  uint64_t last_index_;
  std::map<std::string, Entry, std::less<>> entries_;
};

}  // namespace deed
