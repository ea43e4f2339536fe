#include "catalog/catalog_run.h"

#include <algorithm>

#include "base/errors.h"
#include "base/name_hash.h"
#include "catalog/internal_parts.h"
#include "catalog/version.h"
#include "deed/limits.h"
#include "format/ids.h"
#include "sorted/bloom_filter.h"
#include "sorted/byte_codec.h"

namespace deed {

Shadow Shadow::Describe(const SerializedPart& part) {
  const PartFields fields = part.GetFields();
  return {fields.content.size, fields.GetBoundIndex()};
}

Shadow Shadow::Describe(const pb::Part& part) {
  const pb::Version& version = part.version();
  return {part.content().size(),
          version.bound_index() == 0 ? version.index() : version.bound_index()};
}

pb::Shadow Shadow::Encode(std::string_view name) const {
  pb::Shadow message;
  message.set_name(std::string(name));
  message.set_content_bytes(content_bytes);
  message.set_bound_index(bound_index);
  return message;
}

// A value is 0, or 1 and the two fields of a shadow, followed by the part if there is one.
bool DecodeCatalogValue(const pb::CatalogRun& run, std::string_view value, pb::Part& buffer,
                        CatalogEntry& entry) {
  ByteDecoder decoder(value);
  entry.part = nullptr;
  entry.shadow.reset();
  if (decoder.ReadUnsigned() != 0) {
    entry.shadow = Shadow{decoder.ReadUnsigned(), decoder.ReadUnsigned()};
  }
  if (decoder.IsAtEnd()) {
    return !decoder.is_malformed();
  }
  const auto is_oversized = [](const pb::Span& span) { return span.size() > kMaxPartBytes; };
  if (!buffer.ParseFromArray(decoder.unread().data(), static_cast<int>(decoder.unread().size())) ||
      buffer.name() != entry.name || std::ranges::any_of(buffer.content().spans(), is_oversized)) {
    return false;
  }
  if (std::ranges::any_of(run.inheritance().excluded_drops(), [&](const pb::DropList::Drop& drop) {
        return entry.name.starts_with(drop.prefix()) &&
               Shadow::Describe(buffer).bound_index < drop.position();
      })) {
    return true;
  }
  if (run.has_inheritance()) {  // No earlier position of this shard shows the part (S15).
    buffer.mutable_version()->set_bound_index(run.inheritance().bound_index());
  }
  ShiftVersionIndex(run.inheritance().index_offset(), buffer);
  entry.part = SerializePart(buffer);
  return true;
}

bool IsInHashRange(const pb::CatalogRun& run, std::string_view name) {
  const pb::CatalogRun::Inheritance& inheritance = run.inheritance();
  if (!inheritance.is_narrowed()) {
    return true;
  }
  const uint32_t hash = HashShardKey(name, inheritance.shard_key_delimiter());
  return inheritance.first_hash() <= hash && hash <= inheritance.last_hash();
}

bool HasRetainedNames(const pb::CatalogRun& run) { return IsRetainedName(run.first_name()); }

RunRange GetIndexRange(const pb::CatalogRun& run) {
  return {run.copies(0).size() - run.index_size(), run.index_size(), run.index_crc32c()};
}

std::string GetCopyKey(const pb::CatalogRun& run, int copy_index) {
  const std::optional<ObjectId> object = ObjectId::Decode(run.copies(copy_index).object_id());
  DEED_CHECK(object.has_value());
  return object->ToKey();
}

CatalogRunBuilder::CatalogRunBuilder(const CatalogRunOptions& options)
    : options_(options),
      builder_({.section_count = kOperationSection + 1,
                .block_bytes = options.block_bytes,
                .filter_bits_per_key = options.filter_bits_per_key}) {}

void CatalogRunBuilder::AddEntry(const CatalogEntry& entry) {
  DEED_CHECK(IsFlushableName(entry.name) && (entry.part != nullptr || entry.shadow));
  if (HasRetainedNames(run_) != IsRetainedName(entry.name)) {
    EndRun();  // A split moves only the visible parts.
  }
  if (builder_.IsEmpty()) {
    run_.set_first_name(entry.name);
  }
  run_.set_last_name(entry.name);
  value_.clear();
  AppendUnsigned(entry.shadow ? 1 : 0, value_);
  if (entry.shadow) {
    AppendUnsigned(entry.shadow->content_bytes, value_);
    AppendUnsigned(entry.shadow->bound_index, value_);
    run_.set_shadow_count(run_.shadow_count() + 1);
    run_.set_shadow_content_bytes(run_.shadow_content_bytes() + entry.shadow->content_bytes);
    run_.set_max_bound_index(std::max(run_.max_bound_index(), entry.shadow->bound_index));
  }
  const size_t shadow_size = value_.size();
  if (entry.part != nullptr) {
    AddToTotals(*entry.part);
    value_ += entry.part->bytes();
  }
  builder_.Add(kContentSection, entry.name, value_);
  if (entry.part != nullptr) {
    value_.replace(shadow_size, std::string::npos, SummarizePart(*entry.part)->bytes());
  }
  builder_.Add(kListingSection, entry.name, value_);
  builder_.AddFilterKey(entry.name);
  if (builder_.GetSizeBytes() >= options_.run_bytes) {
    EndRun();
  }
}

void CatalogRunBuilder::AddToTotals(const SerializedPart& part) {
  const PartFields fields = part.GetFields();
  if (run_.part_count() == 0 || fields.operation_id < run_.min_operation_id()) {
    run_.set_min_operation_id(std::string(fields.operation_id));
  }
  if (run_.part_count() == 0 || fields.index < run_.min_version_index()) {
    run_.set_min_version_index(fields.index);
  }
  if (fields.operation_id > run_.max_operation_id()) {
    run_.set_max_operation_id(std::string(fields.operation_id));
  }
  operation_hashes_.push_back(HashFilterKey(fields.operation_id));
  if (const uint64_t time_ms = fields.GetExpiryTimeMs();
      fields.ttl_ms > 0 && !IsInternalName(fields.name) &&
      (!run_.has_min_expiry_time_ms() || time_ms < run_.min_expiry_time_ms())) {
    run_.set_min_expiry_time_ms(time_ms);
  }
  run_.set_part_count(run_.part_count() + 1);
  run_.set_content_bytes(run_.content_bytes() + fields.content.size);
  run_.set_max_bound_index(std::max(run_.max_bound_index(), fields.GetBoundIndex()));
}

void CatalogRunBuilder::EndRun() {
  if (builder_.IsEmpty()) {
    return;
  }
  builder_.Add(kOperationSection, run_.first_name(),
               BuildBloomFilter(operation_hashes_, options_.filter_bits_per_key));
  operation_hashes_.clear();
  BuiltSortedRun built = builder_.Finish();
  run_.set_index_size(built.index_range.size);
  run_.set_index_crc32c(built.index_range.crc32c);
  ended_runs_.push_back({std::exchange(run_, {}), std::move(built.bytes), std::move(built.index)});
}

}  // namespace deed
