#include "server/property_json.h"

#include "format/shard_name.h"

namespace deed {

Json EncodePropertyFields(const NamespaceProperties& properties) {
  Json json = {{"attributes", EncodeAttributes(properties.attributes)}};
  if (properties.max_shard_count != 0) {
    json["max_shards"] = properties.max_shard_count;
  }
  if (!properties.shard_key_delimiter.empty()) {
    json["shard_key_delimiter"] = properties.shard_key_delimiter;
  }
  if (properties.undo_period.count() != 0) {
    json["undo_period_ms"] = properties.undo_period.count();
  }
  return json;
}

NamespaceProperties ReadPropertyFields(FieldReader& fields) {
  const uint64_t max_shard_count = fields.ReadUnsigned("max_shards").value_or(0);
  if (max_shard_count > kMaxShardCount) {
    fields.Fail("max_shards", fmt::format("must be 0 to {}", kMaxShardCount));
  }
  return {fields.ReadAttributes().value_or(Attributes()), static_cast<uint32_t>(max_shard_count),
          fields.ReadOptional("shard_key_delimiter").value_or(""),
          std::chrono::milliseconds(fields.ReadUnsigned("undo_period_ms").value_or(0))};
}

}  // namespace deed
