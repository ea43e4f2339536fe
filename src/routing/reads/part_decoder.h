#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>

#include "data/part_locations.h"
#include "deed/status.h"
#include "format/serialized_part.h"
#include "routing/routing_tuning.h"

namespace deed {

PartInfo GetPartInfo(const pb::Part& part, bool includes_attributes = false);
// The same without decoding the part first.
PartInfo GetSerializedPartInfo(const SerializedPart& part);

// Converts stored parts to the public type. The results for one large version share their
// locations for as long as a caller holds one of them.
class PartDecoder {
 public:
  PartDecoder(Runtime& runtime, const RoutingTuning& tuning) : runtime_(runtime), tuning_(tuning) {}

  Result<Part> Decode(const std::string& namespace_name, const SerializedPart& serialized);

 private:
  using LocationsPointer = std::shared_ptr<const PartLocations>;
  using Key = std::pair<std::string, std::string>;  // Namespace and version.

  Result<LocationsPointer> GetSharedLocations(Key key, const pb::Content& content);

  Runtime& runtime_;
  const RoutingTuning tuning_;
  std::map<Key, std::weak_ptr<const PartLocations>> shared_locations_;
  size_t next_cleanup_entry_count_ = 0;
};

}  // namespace deed
