#include "catalog/draft.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/errors.h"
#include "catalog/drop_history.h"
#include "catalog/internal_parts.h"
#include "catalog/part_cursor.h"
#include "catalog/properties.h"
#include "catalog/purge_plan.h"
#include "format/shard_name.h"

namespace deed {
namespace {

constexpr size_t kMaxPartBytesPerChange = size_t{2} << 20;

}  // namespace

std::vector<PartPointer> Draft::GetParts(std::string_view prefix, size_t max_count) const {
  std::vector<PartPointer> parts;
  PartCursor cursor(view_.parts, {.prefix = std::string(prefix)}, blocks_);
  for (PartPointer part; parts.size() <= max_count && (part = cursor.Next()) != nullptr;) {
    if (const auto entry = entries_.find(part->name());
        entry == entries_.end() || !entry->second.is_edited) {
      parts.push_back(part);
    }
  }
  for (auto entry = entries_.lower_bound(prefix);
       entry != entries_.end() && entry->first.starts_with(prefix); ++entry) {
    if (entry->second.is_edited && entry->second.current != nullptr) {
      parts.push_back(entry->second.current);
    }
  }
  return parts;
}

pb::Version Draft::Bind(PartFields fields) {
  is_changed_ = true;
  fields.term = view_.term;
  fields.term_nonce = static_cast<uint32_t>(view_.log.value);
  // S151: the parts that are bound after a copy get higher sequences than it has kept.
  const uint64_t kept_sequence = view_.has_provisional_indexes ? 0 : fields.sequence;
  last_index_ = std::max(last_index_, kept_sequence);
  last_index_ = AdvanceIndex(view_.shard_number, std::max(last_index_, view_.reserved_index));
  fields.index = last_index_;
  fields.bound_index = 0;
  Entry& entry = GetEntry(fields.name);
  entry.current = SerializePart(fields);
  entry.is_edited = true;
  return entry.current->version();
}

void Draft::Remove(std::string_view name) {
  Entry& entry = GetEntry(name);
  DEED_CHECK(entry.current != nullptr);
  is_changed_ = true;
  entry.current = nullptr;
  entry.is_edited = true;
}

void Draft::DeferDrop(std::string prefix) {
  is_changed_ = true;
  dropped_prefix_ = std::move(prefix);
}

void Draft::RecordDrop(std::string_view prefix) {
  dropped_prefix_digests_.push_back(ComputeNameDigest(prefix));
}

void Draft::AddUndo(const std::string& operation_id, const std::string& prefix,
                    bool may_move_part) {
  if (undo_ == nullptr) {
    undo_ = std::make_shared<pb::Undo>();
  }
  undo_->set_operation_id(operation_id);
  undo_->add_prefixes(prefix);
  undo_->set_binds_names(undo_->binds_names() || may_move_part);
}

bool Draft::HasUndoWithin(std::string_view prefix) const {
  return undo_ != nullptr && std::ranges::any_of(undo_->prefixes(), [&](const std::string& other) {
           return other.size() > prefix.size() && other.starts_with(prefix);
         });
}

Change Draft::CreateChange(uint64_t time_ms) const {
  Change change;
  change.header.set_namespace_name(GetShardName(name_, view_.shard_number));
  change.header.set_term(view_.term);
  change.header.set_time_ms(time_ms);
  return change;
}

void Draft::MoveChangesTo(std::vector<Change>& changes, uint64_t time_ms, int max_part_count) {
  DEED_CHECK(max_part_count > 0 && last_index_ >= view_.last_index);
  if (!std::exchange(is_changed_, false)) {
    return;
  }
  // S15: a transaction that only removes parts also leads to a new position.
  last_index_ = std::max(last_index_, view_.last_index + 1);
  AppendPurges(changes, time_ms, max_part_count);
  changes.emplace_back(CreateChange(time_ms)).header.set_last_index(last_index_);
  if (undo_ != nullptr && !undo_->binds_names()) {
    undo_->set_binds_names(std::ranges::any_of(
        std::views::values(entries_),
        [](const Entry& entry) { return entry.is_edited && entry.current != nullptr; }));
  }
  changes.back().undo = std::move(undo_);
  for (const uint64_t digest : dropped_prefix_digests_) {
    changes.back().header.add_dropped_prefix_digests(digest);
  }
  if (dropped_prefix_) {
    DEED_CHECK(entries_.empty());
    AddDeferredDrop(view_.parts, *dropped_prefix_, changes.back().header);
  }
  int part_count = 0;
  size_t part_bytes = 0;
  for (auto& [name, entry] : entries_) {
    if (!entry.is_edited) {
      continue;
    }
    if (part_count >= max_part_count || part_bytes >= kMaxPartBytesPerChange) {
      changes.emplace_back(CreateChange(time_ms)).header.set_last_index(last_index_);
      part_count = 0;
      part_bytes = 0;
    }
    ++part_count;
    // S23: the removed references come from the leader's own state.
    if (entry.original != nullptr) {
      part_bytes += entry.original->bytes().size();
      changes.back().removed.push_back(std::move(entry.original));
    }
    if (entry.current != nullptr) {
      // Promise 2: a name gets only a version that no earlier transaction has issued.
      DEED_CHECK(entry.current->version().index() > view_.last_index);
      part_bytes += entry.current->bytes().size();
      changes.back().added.push_back(std::move(entry.current));
    }
  }
  if (properties_ != view_.properties) {  // Last, so that the view of a drop gets the old ones.
    changes.emplace_back(CreateChange(time_ms)).header.set_is_relocation(true);
    pb::Properties properties = *properties_;
    properties.set_min_index(last_index_);
    properties.set_time_ms(time_ms);
    ReplaceProperties(view_.parts, properties, changes.back());
  }
}

// S37: a dropped part is purged before its name is bound again.
void Draft::AppendPurges(std::vector<Change>& changes, uint64_t time_ms, int max_part_count) const {
  if (!view_.parts.has_drops()) {
    return;
  }
  uint64_t position = 0;
  size_t part_bytes = 0;
  for (const auto& [name, entry] : entries_) {
    PartPointer part = entry.current == nullptr ? nullptr : view_.parts.FindDropped(name, blocks_);
    if (part == nullptr) {
      continue;
    }
    const uint64_t previous_position = std::exchange(position, view_.parts.FindDropPosition(*part));
    if (position != previous_position || std::ssize(changes.back().removed) >= max_part_count ||
        part_bytes >= kMaxPartBytesPerChange) {
      pb::Change& header = changes.emplace_back(CreateChange(time_ms)).header;
      MarkAsPurge(*view_.parts.FindDrop(*part), header);
      part_bytes = 0;
    }
    part_bytes += part->bytes().size();
    changes.back().removed.push_back(std::move(part));
  }
}

Draft::Entry& Draft::GetEntry(std::string_view name) {
  auto entry = entries_.lower_bound(name);
  if (entry == entries_.end() || entry->first != name) {
    const PartPointer part = view_.parts.Find(name, blocks_);
    entry = entries_.emplace_hint(entry, name, Entry{part, part});
  }
  return entry->second;
}

}  // namespace deed
