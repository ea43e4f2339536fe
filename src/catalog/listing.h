// Pages of a namespace at a retained position (S15). A part belongs to the position if its version
// index is at most the position's, and it is still bound or was removed at a later position.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

#include "catalog/namespace_state.h"
#include "format/peer.pb.h"

namespace deed {

struct HistoryBounds {
  // A position has expired if a removal after it is older than this.
  uint64_t min_removal_time_ms = 0;
  // The caller has the parts that were removed after this position, so it needs no segment for
  // them.
  uint64_t max_uncached_position = std::numeric_limits<uint64_t>::max();
};

// Returns the bound parts of the page, and the segments that may hold its removed parts.
pb::Reply AnswerList(const NamespaceState& state, const pb::Request::List& list,
                     const HistoryBounds& bounds, BlockSet& blocks);

// Returns nullopt if `name`, which starts with the prefix, is listed as a part.
std::optional<std::string_view> FindCommonPrefix(std::string_view name,
                                                 const pb::Request::List& list);

// Returns the `start_after` of a listing that starts with `name`, if that exists.
std::string GetPrecedingName(std::string name);

// Sorts the entries of `page`, removes repetitions, and truncates it to `limit` entries and to
// kMaxPageAttributeBytes.
void NormalizePage(uint64_t limit, pb::Reply& page);

// Collects the entries that removed parts contribute to one page. It keeps only the first
// ones: a page, and one more.
class RemovedEntries {
 public:
  // `list` must outlive the object.
  explicit RemovedEntries(const pb::Request::List& list) : list_(list) {}

  // Requires that `part` belongs to the position of the listing. Repetitions have no effect.
  void Add(const PartPointer& part);

  // Returns false if no part with a name in this closed range can change the page.
  bool NeedsRange(std::string_view first_name, std::string_view last_name) const;
  // Returns true if the entries up to `name` exceed a page.
  bool IsFullAt(std::string_view name) const;

  // Appends one part for each entry to `listing.removed_parts`.
  void CopyTo(pb::Reply::Listing& listing) const;
  // Merges the entries into `page`, which has the bound parts.
  void MergeInto(pb::Reply& page) const;

 private:
  size_t GetAttributeBytes(const std::string& key, const SerializedPart& part) const;
  // Returns true if the entries without the last `excluded_count` fill a page.
  bool FillsPage(size_t excluded_count) const;

  const pb::Request::List& list_;
  absl::btree_map<std::string, PartPointer> parts_;  // By name or common prefix.
  size_t attribute_bytes_ = 0;                       // Those that the page would have for `parts_`.
};

}  // namespace deed
