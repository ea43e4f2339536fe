#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string_view>

#include "catalog/drop_history.h"
#include "deed/part.h"

namespace deed {

// Finds the parts with a prefix of which only the digest is known.
class PrefixIndex {
 public:
  // `parts` is in name order, and must outlive the index.
  explicit PrefixIndex(std::span<const PartInfo> parts) : parts_(parts) {}

  std::span<const PartInfo> FindParts(uint64_t prefix_digest) {
    if (const size_t size = GetNameSize(prefix_digest); indexed_sizes_.insert(size).second) {
      for (size_t begin = 0, end = 0; begin < parts_.size(); begin = end) {
        const std::string_view prefix = std::string_view(parts_[end++].name).substr(0, size);
        if (prefix.size() == size) {
          while (end < parts_.size() && parts_[end].name.starts_with(prefix)) {
            ++end;
          }
          ranges_[ComputeNameDigest(prefix)] = parts_.subspan(begin, end - begin);
        }
      }
    }
    const auto range = ranges_.find(prefix_digest);
    return range == ranges_.end() ? parts_.first(0) : range->second;
  }

 private:
  const std::span<const PartInfo> parts_;
  std::set<size_t> indexed_sizes_;
  std::map<uint64_t, std::span<const PartInfo>> ranges_;
};

}  // namespace deed
