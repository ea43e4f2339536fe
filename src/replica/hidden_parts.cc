#include "replica/hidden_parts.h"

#include <algorithm>
#include <set>
#include <string>

#include "attempt/replacement.h"
#include "base/name_hash.h"
#include "catalog/drop_history.h"
#include "catalog/internal_parts.h"
#include "catalog/restore_history.h"
#include "catalog/run_inheritance.h"
#include "catalog/stored_cursor.h"
#include "catalog/view_parts.h"
#include "sorted/bloom_filter.h"

namespace deed {
namespace {

// Later releases narrow each inherited run whose source had only some of the names.
bool IsUnfilteredShare(const pb::CatalogRun& run) {
  const pb::CatalogRun::Inheritance& inheritance = run.inheritance();
  return run.has_inheritance() && !inheritance.is_narrowed() &&
         (inheritance.first_hash() > 0 || inheritance.last_hash() < UINT32_MAX);
}

bool IsOutsideSource(const CatalogRunPointer& run, std::string_view name) {
  const pb::CatalogRun::Inheritance& inheritance = run->inheritance();
  const uint32_t hash = HashShardKey(name, inheritance.shard_key_delimiter());
  return IsUnfilteredShare(*run) &&
         (hash < inheritance.first_hash() || hash > inheritance.last_hash());
}

struct NameEntries {
  // With their runs, newest first. The resident shadow has no run.
  std::vector<std::pair<CatalogEntry, CatalogRunPointer>> own_entries;
  std::set<uint64_t> misplaced_indexes;  // The bound indexes of the misplaced parts.
  bool has_misplaced_entry = false;
};

NameEntries FindNameEntries(const PartTable& table, const std::string& name, BlockSet& blocks) {
  NameEntries entries;
  if (const auto shadow = table.shadows().find(name); shadow != table.shadows().end()) {
    entries.own_entries.emplace_back(CatalogEntry{name, nullptr, shadow->second}, nullptr);
  }
  for (const CatalogRunPointer& run : table.runs().GetRuns()) {
    if (name < run->first_name() || name > run->last_name() || !IsInHashRange(*run, name)) {
      continue;
    }
    CatalogTierSource source({&run, 1}, blocks, {});
    const TierLookup found = FindInTier(source, kContentSection, name, HashFilterKey(name));
    if (found.state != CursorState::kAtEntry) {
      continue;
    }
    // The shadow of a misplaced part has the bound index from before the inheritance.
    const bool is_misplaced = IsOutsideSource(run, name);
    pb::Part buffer;
    CatalogEntry entry{name};
    if (!DecodeCatalogValue(is_misplaced ? pb::CatalogRun::default_instance() : *run, found.value,
                            buffer, entry)) {
      blocks.RecordMalformedRun(*run);
    } else if (!is_misplaced) {
      entries.own_entries.emplace_back(std::move(entry), run);
    } else if (entries.has_misplaced_entry = true; entry.part != nullptr) {
      entries.misplaced_indexes.insert(Shadow::Describe(*entry.part).bound_index);
    }
  }
  std::ranges::sort(entries.own_entries, std::greater(), [](const auto& entry) {
    return entry.second == nullptr ? UINT64_MAX : entry.second->tier();
  });
  return entries;
}

// Returns the drops of the shard that no undo has followed or can follow. An undo omits the hidden
// parts, so they must stay for a repair.
pb::DropHistory ListFinalDrops(const NamespaceState& state) {
  std::set<uint64_t> undoable_indexes;
  VisitViews(state.part_table(), [&](const PartPointer& /*part*/, const pb::View& view) {
    undoable_indexes.insert(view.drop().position());
  });
  const uint64_t restore_index = ReadRestoreHistory(state).records().index();
  const pb::DropHistory& history = state.timeline().message().drops();
  pb::DropHistory drops;
  // The first entry of a full history stands for unknown prefixes.
  for (int entry = history.indexes_size() < kMaxDropHistorySize ? 0 : 1;
       entry < history.indexes_size(); ++entry) {
    if (const uint64_t index = history.indexes(entry);
        index > restore_index && !undoable_indexes.contains(index)) {
      drops.add_indexes(index);
      drops.add_prefix_digests(history.prefix_digests(entry));
    }
  }
  return drops;
}

// A drop after the join would have removed the part, although its purge could not find it.
bool IsDroppedAfterJoin(const pb::DropHistory& drops, const pb::CatalogRun& run,
                        const std::string& name) {
  for (int entry = 0; entry < drops.indexes_size(); ++entry) {
    if (drops.indexes(entry) > run.inheritance().bound_index() &&
        HasPrefixWithDigest(name, drops.prefix_digests(entry))) {
      return true;
    }
  }
  return false;
}

// Requires that a shadow hides the name of `entries`.
PartPointer SelectHiddenPart(const NameEntries& entries, const pb::DropHistory& drops) {
  for (const auto& [entry, run] : entries.own_entries) {
    if (entry.part != nullptr) {
      return entries.has_misplaced_entry && IsUnfilteredShare(*run) &&
                     !IsDroppedAfterJoin(drops, *run, entry.name)
                 ? entry.part
                 : nullptr;
    }
    if (entry.shadow && !entries.misplaced_indexes.contains(entry.shadow->bound_index)) {
      return nullptr;
    }
  }
  return nullptr;
}

Task<Status> AddHiddenParts(CatalogReader& reader, PartTable table, pb::DropHistory drops,
                            size_t max_count, std::vector<PartPointer>& parts) {
  std::vector<std::string> names;
  const auto check_names = [&](std::vector<PartPointer> /*bound_parts*/) -> Task<Status> {
    for (const std::string& name : std::exchange(names, {})) {
      if (parts.size() >= max_count) {
        co_return MakeError(StatusCode::kUnavailable, "the scan has found {} parts", max_count);
      }
      BlockSet blocks(&reader.cache());
      NameEntries entries = FindNameEntries(table, name, blocks);
      while (!blocks.is_complete()) {
        DEED_CO_RETURN_IF_ERROR(co_await reader.ReadMissingBlocks(blocks, kNoDeadline));
        entries = FindNameEntries(table, name, blocks);
      }
      if (PartPointer part = SelectHiddenPart(entries, drops)) {
        parts.push_back(std::move(part));
      }
    }
    co_return Status();
  };
  const auto add_name = [&](std::string_view name) { names.emplace_back(name); };
  Status status = co_await reader.ScanParts(table, {.needs_contents = false, .on_shadow = add_name},
                                            check_names, kNoDeadline);
  if (status.ok()) {
    status = co_await check_names({});
  }
  co_return parts.size() >= max_count ? Status() : status;
}

}  // namespace

uint64_t GetLastHidingTier(const PartTable& table) {
  for (const CatalogTier& tier : table.runs().tiers()) {
    if (std::ranges::any_of(tier.runs, [](const auto& run) { return IsUnfilteredShare(*run); })) {
      return tier.GetNumber();
    }
  }
  return 0;
}

bool MayHideParts(const pb::FormerRuns& former) {
  return std::ranges::any_of(former.run_set().runs(), IsUnfilteredShare);
}

std::vector<PartPointer> ListHidingFormerRuns(const PartTable& table) {
  std::vector<PartPointer> control_parts = ListFormerRunParts(table);
  std::erase_if(control_parts, [](const PartPointer& part) {
    pb::FormerRuns former;
    ParseControlPart(*part, former);
    return !MayHideParts(former);
  });
  return control_parts;
}

Task<Result<std::vector<PartPointer>>> FindHiddenParts(CatalogReader& reader,
                                                       const NamespaceState& state,
                                                       size_t max_count) {
  // `state` may advance during the reads.
  const std::vector<PartPointer> control_parts = ListHidingFormerRuns(state.part_table());
  std::vector<PartPointer> parts;
  if (GetLastHidingTier(state.part_table()) > 0) {
    DEED_CO_RETURN_IF_ERROR(co_await AddHiddenParts(reader, state.part_table(),
                                                    ListFinalDrops(state), max_count, parts));
  }
  for (const PartPointer& control_part : control_parts) {
    pb::FormerRuns former;
    ParseControlPart(*control_part, former);
    // Only the shards that have inherited these runs know whether a drop was undone.
    const Status status =
        co_await AddHiddenParts(reader, LoadRunSet(former.run_set()), {}, max_count, parts);
    DEED_CO_RETURN_IF_ERROR(IsDamage(status.code()) ? Status() : status);
  }
  co_return parts;
}

}  // namespace deed
