// The final check of a repair's plan (S108): each part that an intact object shows must be kept,
// be removed by an intact record, or be copied.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>
#include <string_view>
#include <vector>

#include "repair/removed_parts.h"

namespace deed {

// Returns what no move changes of `part`, whose visible name is `name`. Its namespace and its
// version may change.
std::string GetPartIdentity(const SerializedPart& part, std::string_view name);

class PartLedger {
 public:
  void AddShownPart(std::string_view namespace_name, PartPointer part);

  // A shard has `part` after the repair, or an intact record has removed or replaced it.
  void AccountForPart(const SerializedPart& part);

  // A move takes `part` out of its shard, so its arrival by an earlier move no longer keeps it.
  void RecordDeparture(std::string_view namespace_name, PartPointer part);

  // Returns each of the other shown parts once.
  std::vector<UnboundPart> ListUnaccountedParts() const;

 private:
  std::vector<UnboundPart> shown_parts_;
  absl::flat_hash_set<std::string> accounted_keys_;
};

}  // namespace deed
