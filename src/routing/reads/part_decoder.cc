#include "routing/reads/part_decoder.h"

#include "base/bytes.h"
#include "base/errors.h"
#include "catalog/file_list.h"
#include "catalog/manifest.h"
#include "catalog/version.h"

namespace deed {
namespace {

Result<std::shared_ptr<const PartLocations>> DecodeLocations(const pb::Content& content) {
  DEED_ASSIGN_OR_RETURN(pb::FileList files, DecodeFiles(content));
  return std::make_shared<const PartLocations>(std::move(files), content.spans());
}

Attributes GetPartAttributes(const pb::Part& part) {
  Attributes attributes;
  for (const pb::Attribute& attribute : part.attributes()) {
    attributes.emplace(attribute.key(), attribute.value());
  }
  return attributes;
}

}  // namespace

PartInfo GetPartInfo(const pb::Part& part, bool includes_attributes) {
  return {.name = part.name(),
          .version = FormatVersion(part.version()),
          .owner = part.owner(),
          .operation_id = {CopyBytes<16>(part.operation_id())},
          .manifest_id = EncodeHex(part.content().manifest_id()),
          .size = part.content().size(),
          .commit_time_ms = part.commit_time_ms(),
          .attributes = includes_attributes ? std::optional(GetPartAttributes(part)) : std::nullopt,
          .sequence = GetSequence(part),
          .ttl_ms = part.ttl_ms()};
}

PartInfo GetSerializedPartInfo(const SerializedPart& part) {
  const PartFields fields = part.GetFields();
  return {.name = std::string(fields.name),
          .version = FormatVersion(part.version()),
          .owner = std::string(fields.owner),
          .operation_id = {CopyBytes<16>(fields.operation_id)},
          .manifest_id = EncodeHex(fields.content.manifest_id),
          .size = fields.content.size,
          .commit_time_ms = fields.commit_time_ms,
          .sequence = fields.GetSequence(),
          .ttl_ms = fields.ttl_ms};
}

Result<Part> PartDecoder::Decode(const std::string& namespace_name,
                                 const SerializedPart& serialized) {
  const pb::Part stored = serialized.Decode();
  Part part{.namespace_name = namespace_name, .info = GetPartInfo(stored)};
  DEED_ASSIGN_OR_RETURN(
      part.locations,
      GetPlainBytes(serialized) <= tuning_.max_small_part_bytes
          ? DecodeLocations(stored.content())
          : GetSharedLocations({namespace_name, part.info.version}, stored.content()));
  part.files.reserve(part.locations->files.files_size());
  for (const pb::File& file : part.locations->files.files()) {
    part.files.push_back({file.path(), GetFileSize(file)});
  }
  part.attributes = GetPartAttributes(stored);
  return part;
}

// The files of a version never change, but a repack moves its spans.
Result<PartDecoder::LocationsPointer> PartDecoder::GetSharedLocations(Key key,
                                                                      const pb::Content& content) {
  if (shared_locations_.size() >= next_cleanup_entry_count_) {
    std::erase_if(shared_locations_, [](const auto& entry) { return entry.second.expired(); });
    next_cleanup_entry_count_ = 2 * shared_locations_.size();
  }
  std::weak_ptr<const PartLocations>& entry = shared_locations_[std::move(key)];
  LocationsPointer locations = entry.lock();
  if (locations != nullptr && HasSpans(*locations, content.spans())) {
    runtime_.Count<"node.shared_manifests">();
    return locations;
  }
  DEED_ASSIGN_OR_RETURN(locations, DecodeLocations(content));
  entry = locations;
  return locations;
}

}  // namespace deed
