#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "format/records.pb.h"

namespace deed {

// Collects the names of sections for a pb::NameIndex.
class NameIndexBuilder {
 public:
  void Add(std::string_view name, uint32_t section_index);
  // Returns the serialized index of the names that were added since the previous call.
  std::string Finish();

  size_t EstimateEncodedBytes() const { return entries_.size() * 6; }

 private:
  std::vector<std::pair<uint32_t, uint32_t>> entries_;  // Fingerprints and section indexes.
};

// Inserts the index of each section that may bind or unbind `name`.
void FindSections(const pb::NameIndex& index, std::string_view name,
                  std::set<uint32_t>& section_indexes);

}  // namespace deed
