#include "catalog/internal_parts.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/names.h"
#include "catalog/part_table.h"
#include "catalog/view_parts.h"
#include "format/shard_name.h"
#include "format/shards.pb.h"

namespace deed {
namespace {

// Sums of such indexes and counts do not overflow.
constexpr uint64_t kMaxIndex = uint64_t{1} << 62;
constexpr uint64_t kMaxVersionCount = uint64_t{1} << 40;
constexpr uint64_t kMaxLeaseMs = uint64_t{1} << 40;

bool TryParse(const SerializedPart& part, google::protobuf::MessageLite& message) {
  const pb::Part decoded = part.Decode();
  return decoded.attributes_size() == 1 && message.ParseFromString(decoded.attributes(0).value());
}

bool IsValidMap(const pb::ShardMap& map) {
  return std::ranges::all_of(map.generations(), [](const pb::ShardMap::Generation& generation) {
    return generation.shard_count() >= 1 &&
           std::max(generation.shard_count(), generation.previous_shard_count()) <= kMaxShardCount;
  });
}

bool IsValidRunSet(const pb::RunSet& runs) {
  return PartTable().LoadRuns(runs.runs(), runs.shadows()).ok();
}

bool IsValidIntent(const pb::Intent& intent) {
  return IsValidRunSet(intent.inherited()) && IsValidMap(intent.map()) &&
         intent.version_count() <= kMaxVersionCount &&
         std::max(intent.min_index(), intent.min_root_index()) <= kMaxIndex &&
         intent.first_version().index() > 0 &&
         intent.has_properties() == intent.properties().has_version() &&
         std::ranges::none_of(intent.removed().names(), IsInternalName) &&
         std::ranges::none_of(intent.removed().prefixes(), IsInternalName);
}

}  // namespace

std::string GetTryPartName(std::string_view prefix, uint64_t try_id) {
  return fmt::format("{}{:016x}", prefix, try_id);
}

uint64_t ParseTryId(std::string_view part_name) {
  return ParseBigEndian(DecodeHex(part_name.substr(kIntentPrefix.size(), 16)).value_or(""));
}

PartPointer CreateControlPart(std::string_view name, const google::protobuf::MessageLite& message,
                              const pb::RunSet& runs) {
  pb::Part part;
  for (const pb::CatalogRun& run : runs.runs()) {
    part.mutable_content()->mutable_spans()->MergeFrom(run.copies());
  }
  part.set_name(std::string(name));
  part.add_attributes()->set_value(message.SerializeAsString());
  return SerializePart(part);
}

Status ValidateControlPart(const SerializedPart& part) {
  const std::string_view name = part.name();
  bool is_valid = false;
  if (name == kMapPartName) {
    pb::ShardMap map;
    is_valid = TryParse(part, map) && IsValidMap(map);
  } else if (name == kPropertiesPartName || name.starts_with(kViewAttributesPrefix)) {
    pb::Properties properties;
    is_valid = TryParse(part, properties) && properties.has_version();
  } else if (name == kCutPartName) {
    pb::PublishedCut cut;
    is_valid = TryParse(part, cut);
  } else if (name == kClaimLeasePartName) {
    pb::ClaimLease lease;
    is_valid = TryParse(part, lease) && lease.end_time_ms() <= kMaxIndex;
  } else if (name.starts_with(kViewPrefix)) {
    pb::View view;
    is_valid = TryParse(part, view) && name == GetViewPartName(view) &&
               view.lease_ms() <= kMaxLeaseMs && view.time_ms() <= kMaxIndex;
  } else if (name.starts_with(kFormerRunsPrefix)) {
    pb::FormerRuns former;
    is_valid = TryParse(part, former) && IsValidRunSet(former.run_set());
  } else if (name.starts_with(kDecisionPrefix)) {
    pb::Decision decision;
    is_valid =
        TryParse(part, decision) && name == GetTryPartName(kDecisionPrefix, ParseTryId(name));
  } else {
    pb::Intent intent;
    is_valid = TryParse(part, intent) && IsValidIntent(intent) &&
               name == GetTryPartName(kIntentPrefix, intent.try_id());
  }
  return is_valid ? Status()
                  : MakeError(StatusCode::kCorrupt, "corrupt internal part {}", QuoteText(name));
}

void ParseControlPart(const SerializedPart& part, google::protobuf::MessageLite& message) {
  DEED_CHECK(TryParse(part, message));
}

}  // namespace deed
