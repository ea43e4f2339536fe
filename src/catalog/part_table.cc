#include "catalog/part_table.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/internal_parts.h"
#include "deed/limits.h"

namespace deed {

namespace {

PartPointer FindIn(const PartTable::Map& parts, std::string_view name) {
  const auto entry = parts.find(name);
  return entry == parts.end() ? nullptr : entry->second;
}

bool HasPrefix(const PartTable::Map::value_type& entry, std::string_view prefix) {
  return std::string_view(entry.first).starts_with(prefix);
}

uint64_t GetContentBytes(const SerializedPart& part) {
  const std::string_view name = part.name();
  return IsInternalName(name) && !IsRetainedName(name) ? 0 : part.GetFields().content.size;
}

}  // namespace

PartTable::Cursor::Cursor(const PartTable& table, bool includes_dropped)
    : bound_map_(&table.map()),
      dropped_map_(includes_dropped ? &table.dropped_map() : &GetEmptyMap()),
      bound_(bound_map_->begin()),
      dropped_(dropped_map_->begin()) {}

void PartTable::Cursor::SeekTo(std::string_view name) {
  bound_ = bound_map_->lower_bound(name);
  dropped_ = dropped_map_->lower_bound(name);
}

void PartTable::Cursor::SeekAfter(std::string_view name) {
  bound_ = bound_map_->upper_bound(name);
  dropped_ = dropped_map_->upper_bound(name);
}

const PartPointer* PartTable::Cursor::Next() {
  if (dropped_ != dropped_map_->end() &&
      (bound_ == bound_map_->end() ||
       std::string_view(dropped_->first) < std::string_view(bound_->first))) {
    return &(dropped_++)->second;
  }
  return bound_ == bound_map_->end() ? nullptr : &(bound_++)->second;
}

Status PartTable::Insert(PartPointer part) {
  // Sums of these sizes must not overflow.
  if (std::ranges::any_of(part->GetSpans(),
                          [](const SpanFields& span) { return span.size > kMaxPartBytes; })) {
    return MakeError(StatusCode::kCorrupt, "corrupt record: a span of part {} exceeds {} bytes",
                     QuoteText(part->name()), kMaxPartBytes);
  }
  const size_t size = part->bytes().size();
  const std::string_view name = part->name();
  const uint64_t content_size = GetContentBytes(*part);
  const bool is_dropped = FindDropPosition(*part) != 0;
  if ((is_dropped ? map() : dropped_map()).contains(name) ||
      !GetUnsharedMap(is_dropped ? dropped_map_ : map_)
           .try_emplace(NameKey(name), std::move(part))
           .second) {
    return MakeError(StatusCode::kCorrupt, "corrupt record: it binds part {}, which is bound",
                     QuoteText(name));
  }
  serialized_bytes_ += size;
  internal_count_ += IsInternalName(name) ? 1 : 0;
  content_bytes_ += content_size;
  return {};
}

PartPointer PartTable::Extract(std::string_view name) {
  Map& parts = GetUnsharedMap(dropped_map().contains(name) ? dropped_map_ : map_);
  const auto entry = parts.find(name);
  if (entry == parts.end()) {
    return nullptr;
  }
  PartPointer part = std::move(entry->second);
  parts.erase(entry);
  DEED_CHECK(serialized_bytes_ >= part->bytes().size());
  serialized_bytes_ -= part->bytes().size();
  internal_count_ -= IsInternalName(part->name()) ? 1 : 0;
  content_bytes_ -= GetContentBytes(*part);
  DEED_CHECK(!map().empty() || !dropped_map().empty() || serialized_bytes_ == 0);
  return part;
}

void PartTable::SetDropList(const pb::DropList& list, uint64_t max_index) {
  for (const pb::DropList::Drop& drop : list.drops()) {
    if (std::ranges::count(drop_list().drops(), drop.position(), &pb::DropList::Drop::position) ==
        0) {
      DropParts(drop, /*are_all_older=*/max_index < drop.position());
    }
  }
  drop_list_ = list.drops().empty() ? nullptr : std::make_shared<pb::DropList>(list);
}

// Unless it must compare versions, it reads no part, each of which would miss the CPU's cache.
void PartTable::DropParts(const pb::DropList::Drop& drop, bool are_all_older) {
  const std::string_view first_name = GetFirstVisibleName("");
  if (const auto visible = map().lower_bound(first_name);
      are_all_older && dropped_map().empty() && visible != map().end() &&
      HasPrefix(*visible, drop.prefix()) && HasPrefix(*map().rbegin(), drop.prefix())) {
    dropped_map_ = std::exchange(map_, std::make_shared<Map>(map().begin(), visible));
    if (!map().empty()) {
      Map& dropped = GetUnsharedMap(dropped_map_);
      dropped.erase(dropped.begin(), dropped.lower_bound(first_name));
    }
    return;
  }
  Map& bound = GetUnsharedMap(map_);
  Map& dropped = GetUnsharedMap(dropped_map_);
  const auto first = bound.lower_bound(GetFirstVisibleName(drop.prefix()));
  std::vector<PartPointer> newer_parts;
  auto hint = dropped.lower_bound(drop.prefix());
  auto last = first;
  for (; last != bound.end() && HasPrefix(*last, drop.prefix()); ++last) {
    if (are_all_older || last->second->version().index() < drop.position()) {
      hint = std::next(dropped.try_emplace(hint, last->first, std::move(last->second)));
    } else {
      newer_parts.push_back(std::move(last->second));
    }
  }
  bound.erase(first, last);
  for (const PartPointer& part : newer_parts) {
    bound.try_emplace(NameKey(part->name()), part);
  }
}

PartPointer PartTable::Find(std::string_view name) const { return FindIn(map(), name); }

PartPointer PartTable::FindDropped(std::string_view name) const {
  return FindIn(dropped_map(), name);
}

PartPointer PartTable::FindBoundOrDropped(std::string_view name) const {
  const PartPointer part = Find(name);
  return part != nullptr ? part : FindDropped(name);
}

uint64_t PartTable::FindDropPosition(const SerializedPart& part) const {
  const uint64_t index = has_drops() ? part.version().index() : 0;
  for (const pb::DropList::Drop& drop : drop_list().drops()) {
    if (index < drop.position() && part.name().starts_with(drop.prefix()) &&
        !IsInternalName(part.name())) {
      return drop.position();
    }
  }
  return 0;
}

const PartTable::Map& PartTable::GetEmptyMap() {
  static const Map* const kEmptyMap = new Map();
  return *kEmptyMap;
}

PartTable::Map& PartTable::GetUnsharedMap(std::shared_ptr<Map>& map) {
  if (map.use_count() != 1) {
    map = map == nullptr ? std::make_shared<Map>() : std::make_shared<Map>(*map);
  }
  return *map;
}

}  // namespace deed
