#include "log/name_index.h"

#include <algorithm>

#include "runtime/hash.h"

namespace deed {

void NameIndexBuilder::Add(std::string_view name, uint32_t section_index) {
  entries_.emplace_back(ComputeCrc32c(name), section_index);
}

std::string NameIndexBuilder::Finish() {
  std::ranges::sort(entries_);
  pb::NameIndex index;
  for (const auto& [fingerprint, section_index] : std::exchange(entries_, {})) {
    index.add_fingerprints(fingerprint);
    index.add_section_indexes(section_index);
  }
  return index.SerializeAsString();
}

void FindSections(const pb::NameIndex& index, std::string_view name,
                  std::set<uint32_t>& section_indexes) {
  const auto begin = index.fingerprints().begin();
  const auto [first, last] =
      std::equal_range(begin, index.fingerprints().end(), ComputeCrc32c(name));
  section_indexes.insert(index.section_indexes().begin() + (first - begin),
                         index.section_indexes().begin() + (last - begin));
}

}  // namespace deed
