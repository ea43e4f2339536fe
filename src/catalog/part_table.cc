#include "catalog/part_table.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/internal_parts.h"
#include "catalog/stored_cursor.h"
#include "catalog/version.h"
#include "deed/limits.h"

namespace deed {

namespace {

// The keys of a part in the table, the operation index and the repacker.
constexpr size_t kResidentEntryOverheadBytes = 160;

PartPointer FindIn(const PartTable::Map& parts, std::string_view name) {
  const auto entry = parts.find(name);
  return entry == parts.end() ? nullptr : entry->second;
}

bool HasPrefix(const PartTable::Map::value_type& entry, std::string_view prefix) {
  return std::string_view(entry.first).starts_with(prefix);
}

template <typename Map>
Map& GetUnsharedMap(std::shared_ptr<Map>& map) {
  if (map.use_count() != 1) {
    map = map == nullptr ? std::make_shared<Map>() : std::make_shared<Map>(*map);
  }
  return *map;
}

uint64_t ClampToUnsigned(int64_t value) { return std::max<int64_t>(value, 0); }

}  // namespace

PartTable::ResidentCursor::ResidentCursor(const PartTable& table, bool includes_dropped)
    : bound_map_(&table.map()),
      dropped_map_(includes_dropped ? &table.dropped_map() : &GetEmptyMap<Map>()),
      bound_(bound_map_->begin()),
      dropped_(dropped_map_->begin()) {}

void PartTable::ResidentCursor::SeekTo(std::string_view name) {
  bound_ = bound_map_->lower_bound(name);
  dropped_ = dropped_map_->lower_bound(name);
}

void PartTable::ResidentCursor::SeekAfter(std::string_view name) {
  bound_ = bound_map_->upper_bound(name);
  dropped_ = dropped_map_->upper_bound(name);
}

const PartPointer* PartTable::ResidentCursor::Next() {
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
  const SerializedPart& inserted = *part;
  const std::string_view name = part->name();
  const bool is_dropped = FindDropPosition(*part) != 0;
  if ((is_dropped ? map() : dropped_map()).contains(name) ||
      !GetUnsharedMap(is_dropped ? dropped_map_ : map_)
           .try_emplace(NameKey(name), std::move(part))
           .second) {
    return MakeError(StatusCode::kCorrupt, "corrupt record: it binds part {}, which is bound",
                     QuoteText(name));
  }
  CountResidentPart(inserted, 1);
  return name.starts_with(kFormerRunsPrefix) ? AddFormerTable(inserted) : Status();
}

Status PartTable::AddFormerTable(const SerializedPart& control_part) {
  DEED_RETURN_IF_ERROR(ValidateControlPart(control_part));
  pb::FormerRuns former;
  ParseControlPart(control_part, former);
  if (!former.run_set().drop_list().drops().empty()) {
    auto table = std::make_shared<PartTable>();
    DEED_RETURN_IF_ERROR(table->LoadRunSet(former.run_set()));
    GetUnsharedMap(former_tables_)[std::string(control_part.name())] = std::move(table);
  }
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
  if (former_tables_ != nullptr && part->name().starts_with(kFormerRunsPrefix)) {
    GetUnsharedMap(former_tables_).erase(std::string(part->name()));
  }
  DEED_CHECK(serialized_bytes_ >= part->bytes().size());
  CountResidentPart(*part, -1);
  DEED_CHECK(!map().empty() || !dropped_map().empty() || serialized_bytes_ == 0);
  return part;
}

bool PartTable::AddShadow(std::string_view name, const Shadow& shadow) {
  if (runs_.empty() || !IsFlushableName(name) ||
      !GetUnsharedMap(shadows_).try_emplace(std::string(name), shadow).second) {
    return false;
  }
  CountShadow(name, shadow, 1);
  return true;
}

Status PartTable::LoadRuns(const CatalogRunMessages& runs,
                           const google::protobuf::RepeatedPtrField<pb::Shadow>& shadows) {
  DEED_RETURN_IF_ERROR(EditRuns({}, runs));
  for (const pb::Shadow& shadow : shadows) {
    if (!AddShadow(shadow.name(), Shadow::Decode(shadow))) {
      return MakeError(StatusCode::kCorrupt,
                       "corrupt record: it shadows part {}, which is not stored",
                       QuoteText(shadow.name()));
    }
  }
  return {};
}

Status PartTable::LoadRunSet(const pb::RunSet& runs) {
  SetDropList(runs.drop_list(), /*max_index=*/0);
  return LoadRuns(runs.runs(), runs.shadows());
}

Status PartTable::ApplyEdit(const pb::CatalogEdit& edit,
                            absl::FunctionRef<void(const SerializedPart&)> on_evict) {
  if (!edit.last_name().empty() &&
      (!IsFlushableName(edit.first_name()) || edit.first_name() > edit.last_name())) {
    return MakeError(StatusCode::kCorrupt,
                     "corrupt record: its catalog edit has a malformed range");
  }
  DEED_RETURN_IF_ERROR(EditRuns(edit.removed_runs(), edit.added_runs()));
  if (!shadows().empty() && (runs_.empty() || !edit.last_name().empty())) {
    absl::erase_if(GetUnsharedMap(shadows_), [&](const ShadowMap::value_type& entry) {
      const bool is_erased =
          runs_.empty() || (edit.first_name() <= entry.first && entry.first <= edit.last_name());
      if (is_erased) {
        CountShadow(entry.first, entry.second, -1);
      }
      return is_erased;
    });
  }
  if (edit.evicts_parts() && !edit.last_name().empty()) {
    EvictParts(edit, GetUnsharedMap(map_), on_evict);
    EvictParts(edit, GetUnsharedMap(dropped_map_), on_evict);
  }
  return LoadRuns({}, edit.shadows());
}

Status PartTable::EditRuns(const CatalogRunMessages& removed, const CatalogRunMessages& added) {
  DEED_RETURN_IF_ERROR(runs_.ApplyEdit(removed, added));
  for (const auto& [runs, sign] : {std::pair(&removed, -1), std::pair(&added, 1)}) {
    for (const pb::CatalogRun& run : *runs) {
      stored_.Add(run.first_name(), run.part_count(), run.content_bytes(), sign);
      stored_.Add(run.first_name(), run.shadow_count(), run.shadow_content_bytes(), -sign);
    }
  }
  return {};
}

void PartTable::EvictParts(const pb::CatalogEdit& edit, Map& parts,
                           absl::FunctionRef<void(const SerializedPart&)> on_evict) {
  const auto first = parts.lower_bound(edit.first_name());
  const auto last = parts.upper_bound(edit.last_name());
  std::vector<PartPointer> kept_parts;
  for (const auto& [name, part] : std::ranges::subrange(first, last)) {
    if (std::binary_search(edit.kept_names().begin(), edit.kept_names().end(),
                           std::string_view(name))) {
      kept_parts.push_back(part);
    } else {
      CountResidentPart(*part, -1);
      on_evict(*part);
    }
  }
  parts.erase(first, last);
  for (const PartPointer& part : kept_parts) {
    parts.try_emplace(NameKey(part->name()), part);
  }
}

// The sums wrap around, since a corrupt run may state any totals.
void PartTable::Totals::Add(std::string_view name, uint64_t count, uint64_t size_bytes, int sign) {
  int64_t& total_count = IsRetainedName(name) ? retained_count : visible_count;
  total_count = static_cast<int64_t>(total_count + sign * count);
  content_bytes = static_cast<int64_t>(content_bytes + sign * size_bytes);
}

void PartTable::CountResidentPart(const SerializedPart& part, int sign) {
  serialized_bytes_ += sign * part.bytes().size();
  if (const PartFields fields = part.GetFields(); IsFlushableName(fields.name)) {
    flushable_bytes_ += sign * (part.bytes().size() + kResidentEntryOverheadBytes);
    resident_.Add(fields.name, 1, fields.content.size, sign);
  }
}

void PartTable::CountShadow(std::string_view name, const Shadow& shadow, int sign) {
  flushable_bytes_ += sign * (name.size() + kResidentEntryOverheadBytes);
  stored_.Add(name, 1, shadow.content_bytes, -sign);
}

PartUsage PartTable::GetUsage() const {
  const uint64_t stored_count = ClampToUnsigned(stored_.visible_count);
  uint64_t undropped_count = has_drops() ? 0 : stored_count;
  for (const CatalogRunPointer& run :
       has_drops() ? runs_.GetRuns() : std::vector<CatalogRunPointer>()) {
    undropped_count =
        std::min(stored_count,
                 undropped_count +
                     (HasRetainedNames(*run) || IsRunDropped(*run, "") ? 0 : run->part_count()));
  }
  return {.bound_count = resident_.visible_count - dropped_map().size() + undropped_count,
          .dropped_count = dropped_map().size() + stored_count - undropped_count,
          .retained_count = resident_.retained_count + ClampToUnsigned(stored_.retained_count),
          .content_bytes = resident_.content_bytes + ClampToUnsigned(stored_.content_bytes)};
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
    if (are_all_older || last->second->GetFields().GetBoundIndex() < drop.position()) {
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

PartPointer PartTable::FindResident(std::string_view name) const { return FindIn(map(), name); }

PartPointer PartTable::Find(std::string_view name, BlockSet& blocks) const {
  PartPointer part = FindBoundOrDropped(name, blocks);
  return part != nullptr && FindDrop(*part) == nullptr ? std::move(part) : nullptr;
}

PartPointer PartTable::FindDropped(std::string_view name, BlockSet& blocks) const {
  PartPointer part = has_drops() ? FindBoundOrDropped(name, blocks) : nullptr;
  return part != nullptr && FindDrop(*part) != nullptr ? std::move(part) : nullptr;
}

PartPointer PartTable::FindBoundOrDropped(std::string_view name, BlockSet& blocks) const {
  for (const Map* parts : {&map(), &dropped_map()}) {
    if (PartPointer part = FindIn(*parts, name)) {
      return part;
    }
  }
  return runs_.empty() || shadows().contains(name) ? nullptr
                                                   : FindStoredPart(runs_.tiers(), name, blocks);
}

const pb::DropList::Drop* PartTable::FindDrop(const SerializedPart& part) const {
  const uint64_t index = has_drops() ? part.GetFields().GetBoundIndex() : 0;
  for (const pb::DropList::Drop& drop : drop_list().drops()) {
    if (index < drop.position() && part.name().starts_with(drop.prefix()) &&
        !IsInternalName(part.name())) {
      return &drop;
    }
  }
  return nullptr;
}

uint64_t PartTable::FindDropPosition(const SerializedPart& part) const {
  const pb::DropList::Drop* drop = FindDrop(part);
  return drop == nullptr ? 0 : drop->position();
}

const PartTable* PartTable::FindFormerTable(const pb::DropList::Drop& drop) const {
  if (drop.former_position() == 0 || former_tables_ == nullptr) {
    return nullptr;
  }
  const auto entry =
      former_tables_->find(GetTryPartName(kFormerRunsPrefix, drop.former_position()));
  return entry == former_tables_->end() ? nullptr : entry->second.get();
}

PartPointer PartTable::FindDetached(std::string_view name, std::string_view version,
                                    BlockSet& blocks) const {
  for (const pb::DropList::Drop& drop : drop_list().drops()) {
    const PartTable* former = FindFormerTable(drop);
    if (former == nullptr || !name.starts_with(drop.prefix()) || name < drop.next_name()) {
      continue;
    }
    if (PartPointer part = former->FindBoundOrDropped(name, blocks);
        part != nullptr && former->FindDropPosition(*part) == drop.position() &&
        FormatVersion(part->version()) == version) {
      return part;
    }
  }
  return nullptr;
}

bool PartTable::IsRunDropped(const pb::CatalogRun& run, std::string_view prefix) const {
  return std::ranges::any_of(drop_list().drops(), [&](const pb::DropList::Drop& drop) {
    // An inherited shadow keeps the index of its source, which may be below a detached drop.
    return drop.former_position() == 0 && run.max_bound_index() < drop.position() &&
           !HasRetainedNames(run) &&
           (prefix.starts_with(drop.prefix()) || (run.first_name().starts_with(drop.prefix()) &&
                                                  run.last_name().starts_with(drop.prefix())));
  });
}

}  // namespace deed
