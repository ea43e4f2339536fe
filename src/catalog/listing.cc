#include "catalog/listing.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "catalog/internal_parts.h"
#include "catalog/position_cursor.h"
#include "catalog/queries.h"
#include "catalog/run_inheritance.h"
#include "catalog/view_parts.h"
#include "deed/limits.h"

namespace deed {
namespace {

using List = pb::Request::List;

// Twice the usual size, so that one round of reads covers a page.
constexpr uint64_t kStoredBytesPerListedPart = 160;

void CopyWithoutLocations(const PartFields& part, bool includes_attributes, pb::Part& copy) {
  if (includes_attributes) {  // They are serialized as fields of a Part.
    DEED_CHECK(
        copy.ParseFromArray(part.attributes.data(), static_cast<int>(part.attributes.size())));
  }
  copy.set_name(std::string(part.name));
  copy.mutable_version()->set_term(part.term);
  copy.mutable_version()->set_index(part.index);
  copy.mutable_version()->set_term_nonce(part.term_nonce);
  copy.set_owner(std::string(part.owner));
  copy.set_operation_id(std::string(part.operation_id));
  copy.set_commit_time_ms(part.commit_time_ms);
  copy.set_ttl_ms(part.ttl_ms);
  copy.set_sequence(part.sequence);
  copy.mutable_content()->set_manifest_id(std::string(part.content.manifest_id));
  copy.mutable_content()->set_size(part.content.size);
}

// Equals the size of PartFields::attributes, so that all sources of a page end it at the same part.
size_t GetSerializedAttributeBytes(const pb::Part& part) {
  size_t total_bytes = 0;
  for (const pb::Attribute& attribute : part.attributes()) {
    const size_t size = attribute.ByteSizeLong();
    total_bytes += 1 + google::protobuf::io::CodedOutputStream::VarintSize64(size) + size;
  }
  return total_bytes;
}

size_t CountEntries(const pb::Reply& page) {
  return page.parts().size() + page.common_prefixes().size();
}

// Adds the parts of `table` that were bound at `max_index` to `reply`. Returns a bound on the names
// that it covers.
std::string ScanBoundParts(const PartTable& table, const FormerTables& former, const List& list,
                           uint64_t max_index, bool has_view, BlockSet& blocks, pb::Reply& reply) {
  const std::string& start = std::max(list.start_after(), list.scan_after());
  // A scan that continues another one will probably skip as many names.
  const uint64_t name_count =
      list.limit() + (list.scan_after().empty() ? 0 : list.max_skipped_count());
  blocks.ExpectScanBytes(std::min<uint64_t>(name_count, kMaxListLimit) * kStoredBytesPerListedPart);
  PositionCursor cursor(table, former.tables,
                        {list.prefix(), max_index, /*includes_retained=*/has_view}, blocks);
  const std::string_view first_name =
      std::max<std::string_view>(list.prefix(), GetFirstVisibleName(""));
  start < first_name ? cursor.SeekTo(first_name) : cursor.SeekAfter(start);
  uint64_t skipped_count = 0;
  size_t attribute_bytes = 0;
  for (auto entry = cursor.Next(); entry && entry->part.name.starts_with(list.prefix());
       entry = cursor.Next()) {
    const PartFields& part = entry->part;
    if (!entry->is_at_position) {
      if (++skipped_count >= list.max_skipped_count()) {
        reply.mutable_listing()->set_scan_end(std::string(part.name));
        return std::string(part.name);
      }
    } else if (CountEntries(reply) == list.limit() || attribute_bytes >= kMaxPageAttributeBytes) {
      reply.set_is_truncated(true);
      return std::string(part.name);
    } else if (const std::optional<std::string_view> prefix = FindCommonPrefix(part.name, list)) {
      if (*prefix > list.start_after()) {
        reply.add_common_prefixes(std::string(*prefix));
      }
      cursor.SeekTo(std::string(*prefix) + kMaxNameByte);
    } else {
      CopyWithoutLocations(part, list.includes_attributes(), *reply.add_parts());
      attribute_bytes += list.includes_attributes() ? part.attributes.size() : 0;
    }
  }
  return list.prefix() + kMaxNameByte;
}

bool MayHoldListedPart(const pb::ReplacedVersions& versions, const List& list,
                       std::string_view end_name) {
  if (!versions.last_name().empty() &&
      (versions.first_name() > end_name || versions.last_name() < list.prefix() ||
       versions.last_name() <= std::max(list.start_after(), list.scan_after()))) {
    return false;
  }
  return std::ranges::any_of(
      versions.indexes(),
      [max_index = list.position().index()](uint64_t index) { return index <= max_index; });
}

pb::Reply MakeExpiredReply(std::string_view reason) {
  return MakeErrorReply(
      MakeError(StatusCode::kExpired, "the revision {}; start a new listing", reason));
}

}  // namespace

std::optional<std::string_view> FindCommonPrefix(std::string_view name, const List& list) {
  const size_t offset = name.find(list.delimiter(), list.prefix().size());
  if (list.delimiter().empty() || offset == std::string_view::npos) {
    return std::nullopt;
  }
  return name.substr(0, offset + list.delimiter().size());
}

std::string GetPrecedingName(std::string name) {
  if (name.ends_with('\0')) {
    name.pop_back();
  } else if (!name.empty()) {
    name.back() = static_cast<char>(static_cast<uint8_t>(name.back()) - 1);
    name += kMaxNameByte;
  }
  return name;
}

pb::Reply AnswerList(const NamespaceState& state, const List& list, const HistoryBounds& bounds,
                     BlockSet& blocks) {
  const uint64_t index = list.has_position() ? list.position().index() : state.last_index();
  const FormerTables former =
      list.has_position() ? LoadFormerTables(state.part_table(), index) : FormerTables();
  if (list.has_position() && HasViewAt(state.part_table(), list.position(), list.prefix())) {
    pb::Reply reply = MakeReply(pb::Reply::OK);  // S65: it needs no history.
    *reply.mutable_listing()->mutable_position() = list.position();
    reply.mutable_listing()->set_is_from_view(true);
    ScanBoundParts(state.part_table(), former, list, index, /*has_view=*/true, blocks, reply);
    return reply;
  }
  if (former.has_expired || index < state.lineage().min_index()) {
    return MakeExpiredReply("is no longer retained");
  }
  pb::Reply reply = MakeReply(pb::Reply::OK);
  pb::Reply::Listing& listing = *reply.mutable_listing();
  *listing.mutable_position() = state.lineage().GetPosition(index);
  if (index > state.last_index() ||
      (list.has_position() && list.position().log_id() != listing.position().log_id())) {
    return MakeExpiredReply("is from a copy of the pool, or from before a restore");
  }
  const std::string end_name =
      ScanBoundParts(state.part_table(), former, list, index, /*has_view=*/false, blocks, reply);
  DEED_CHECK(CountEntries(reply) <= list.limit());

  bool is_expired = false;
  state.replaced_versions().VisitEntriesAfter(index, [&](const pb::ReplacedVersions& versions) {
    is_expired = is_expired || versions.time_ms() < bounds.min_removal_time_ms;
    if (versions.min_position() <= bounds.max_uncached_position &&
        index < bounds.max_uncached_position && MayHoldListedPart(versions, list, end_name)) {
      (*listing.add_removal_segments() = versions).clear_indexes();
    }
  });
  return is_expired ? MakeExpiredReply("is no longer retained") : std::move(reply);
}

void RemovedEntries::Add(const PartPointer& part) {
  const std::string_view name = part->name();
  // An earlier scan of the page has listed such a part, which must not use up this scan's limit.
  if (!name.starts_with(list_.prefix()) || name <= list_.scan_after()) {
    return;
  }
  const std::string_view key = FindCommonPrefix(name, list_).value_or(name);
  if (key <= list_.start_after() || IsFullAt(key)) {
    return;
  }
  if (const auto [entry, is_new] = parts_.try_emplace(std::string(key), part); is_new) {
    attribute_bytes_ += GetAttributeBytes(entry->first, *part);
  }
  while (FillsPage(/*excluded_count=*/2)) {
    const auto last = parts_.extract(std::prev(parts_.end()));
    attribute_bytes_ -= GetAttributeBytes(last.key(), *last.mapped());
  }
}

size_t RemovedEntries::GetAttributeBytes(const std::string& key, const SerializedPart& part) const {
  return list_.includes_attributes() && !FindCommonPrefix(key, list_)
             ? part.GetFields().attributes.size()
             : 0;
}

bool RemovedEntries::FillsPage(size_t excluded_count) const {
  if (parts_.size() < excluded_count) {
    return false;
  }
  size_t size_bytes = attribute_bytes_;
  auto entry = parts_.rbegin();
  for (size_t count = 0; count < excluded_count; ++count, ++entry) {
    size_bytes -= GetAttributeBytes(entry->first, *entry->second);
  }
  return parts_.size() - excluded_count >= list_.limit() || size_bytes >= kMaxPageAttributeBytes;
}

bool RemovedEntries::NeedsRange(std::string_view first_name, std::string_view last_name) const {
  const std::optional<std::string_view> prefix =
      first_name.starts_with(list_.prefix()) ? FindCommonPrefix(first_name, list_) : std::nullopt;
  if (prefix && last_name.starts_with(*prefix) &&
      (*prefix <= list_.start_after() || parts_.contains(ToAbslView(*prefix)))) {
    return false;
  }
  return !IsFullAt(first_name);
}

bool RemovedEntries::IsFullAt(std::string_view name) const {
  return FillsPage(/*excluded_count=*/1) && parts_.rbegin()->first <= name;
}

void RemovedEntries::CopyTo(pb::Reply::Listing& listing) const {
  for (const auto& [key, part] : parts_) {
    const PartFields fields = part->GetFields();
    DEED_CHECK(fields.GetBoundIndex() <= listing.position().index());
    CopyWithoutLocations(fields, GetAttributeBytes(key, *part) > 0, *listing.add_removed_parts());
  }
}

void RemovedEntries::MergeInto(pb::Reply& page) const {
  if (parts_.empty() && !list_.includes_attributes()) {  // Several scans may exceed their limit.
    return;
  }
  auto& parts = *page.mutable_parts();
  auto& prefixes = *page.mutable_common_prefixes();
  for (const auto& [key, part] : parts_) {
    if (FindCommonPrefix(key, list_)) {
      *prefixes.Add() = key;
    } else {
      CopyWithoutLocations(part->GetFields(), list_.includes_attributes(), *parts.Add());
    }
  }
  // A part that was removed between two scans of the page occurs twice.
  NormalizePage(list_.limit(), page);
}

void NormalizePage(uint64_t limit, pb::Reply& page) {
  auto& parts = *page.mutable_parts();
  auto& prefixes = *page.mutable_common_prefixes();
  std::sort(parts.pointer_begin(), parts.pointer_end(),
            [](const pb::Part* a, const pb::Part* b) { return a->name() < b->name(); });
  parts.erase(
      std::unique(parts.begin(), parts.end(),
                  [](const pb::Part& a, const pb::Part& b) { return a.name() == b.name(); }),
      parts.end());
  std::sort(prefixes.begin(), prefixes.end());
  prefixes.erase(std::unique(prefixes.begin(), prefixes.end()), prefixes.end());
  size_t attribute_bytes = 0;
  for (int index = 0; index < parts.size() && attribute_bytes < kMaxPageAttributeBytes; ++index) {
    attribute_bytes += GetSerializedAttributeBytes(parts[index]);
    if (attribute_bytes >= kMaxPageAttributeBytes) {
      const auto prefix_count =
          std::lower_bound(prefixes.begin(), prefixes.end(), parts[index].name()) -
          prefixes.begin();
      limit = std::min<uint64_t>(limit, index + 1 + prefix_count);
    }
  }
  while (CountEntries(page) > limit) {
    page.set_is_truncated(true);
    const bool is_part_last =
        prefixes.empty() || (!parts.empty() && parts.rbegin()->name() > *prefixes.rbegin());
    is_part_last ? parts.RemoveLast() : prefixes.RemoveLast();
  }
}

}  // namespace deed
