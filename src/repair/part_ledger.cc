#include "repair/part_ledger.h"

#include <utility>

namespace deed {

std::string GetPartIdentity(const SerializedPart& part, std::string_view name) {
  const PartFields fields = part.GetFields();
  return fmt::format("{} {} {} {} {}", fields.term, fields.term_nonce, fields.GetSequence(),
                     fields.commit_time_ms, name);
}

void PartLedger::AddShownPart(std::string_view namespace_name, PartPointer part) {
  shown_parts_.push_back({std::string(namespace_name), std::move(part)});
}

void PartLedger::AccountForPart(const SerializedPart& part) {
  accounted_keys_.insert(GetPartIdentity(part, part.name()));
}

void PartLedger::RecordDeparture(std::string_view namespace_name, PartPointer part) {
  accounted_keys_.erase(GetPartIdentity(*part, part->name()));
  AddShownPart(namespace_name, std::move(part));
}

std::vector<UnboundPart> PartLedger::ListUnaccountedParts() const {
  std::vector<UnboundPart> parts;
  absl::flat_hash_set<std::string> listed_keys;
  for (const UnboundPart& shown : shown_parts_) {
    if (std::string key = GetPartIdentity(*shown.part, shown.part->name());
        !accounted_keys_.contains(key) && listed_keys.insert(std::move(key)).second) {
      parts.push_back(shown);
    }
  }
  return parts;
}

}  // namespace deed
