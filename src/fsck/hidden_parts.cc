#include "fsck/hidden_parts.h"

#include <algorithm>
#include <set>
#include <string>

#include "base/name_hash.h"
#include "catalog/drop_history.h"
#include "catalog/internal_parts.h"
#include "catalog/stored_cursor.h"
#include "sorted/bloom_filter.h"

namespace deed {
namespace {

// Later releases narrow each inherited run whose source had only some of the names.
bool IsUnfilteredShare(const CatalogRunPointer& run) {
  const pb::CatalogRun::Inheritance& inheritance = run->inheritance();
  return run->has_inheritance() && !inheritance.is_narrowed() &&
         (inheritance.first_hash() > 0 || inheritance.last_hash() < UINT32_MAX);
}

bool IsOutsideSource(const CatalogRunPointer& run, std::string_view name) {
  const pb::CatalogRun::Inheritance& inheritance = run->inheritance();
  const uint32_t hash = HashShardKey(name, inheritance.shard_key_delimiter());
  return IsUnfilteredShare(run) &&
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

// A drop after the join would have removed the part, although its purge could not find it.
bool IsDroppedAfterJoin(const pb::Timeline& timeline, const pb::CatalogRun& run,
                        const std::string& name) {
  pb::DropFence fence;
  fence.add_indexes(std::max(run.inheritance().bound_index(), timeline.move_index()));
  pb::Scope scope;
  scope.add_names(name);
  return ViolatesDropFence(fence, /*shard_number=*/0, timeline, scope);
}

// Requires that a shadow hides the name of `entries`.
PartPointer SelectHiddenPart(const NameEntries& entries, const pb::Timeline& timeline) {
  for (const auto& [entry, run] : entries.own_entries) {
    if (entry.part != nullptr) {
      return entries.has_misplaced_entry && IsUnfilteredShare(run) &&
                     !IsDroppedAfterJoin(timeline, *run, entry.name)
                 ? entry.part
                 : nullptr;
    }
    if (entry.shadow && !entries.misplaced_indexes.contains(entry.shadow->bound_index)) {
      return nullptr;
    }
  }
  return nullptr;
}

}  // namespace

Task<Result<std::vector<PartPointer>>> FindHiddenParts(FsckContext& context,
                                                       const NamespaceState& state) {
  std::vector<PartPointer> parts;
  if (std::ranges::none_of(state.part_table().runs().GetRuns(), IsUnfilteredShare)) {
    co_return parts;
  }
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): `state` may advance meanwhile.
  const PartTable table = state.part_table();
  const pb::Timeline timeline = state.timeline().message();
  std::vector<std::string> names;
  const auto check_names = [&](std::vector<PartPointer> /*bound_parts*/) -> Task<Status> {
    for (const std::string& name : std::exchange(names, {})) {
      BlockSet blocks(&context.catalog.cache());
      NameEntries entries = FindNameEntries(table, name, blocks);
      while (!blocks.is_complete()) {
        DEED_CO_RETURN_IF_ERROR(
            co_await context.catalog.ReadMissingBlocks(blocks, context.GetDeadline()));
        entries = FindNameEntries(table, name, blocks);
      }
      if (PartPointer part = SelectHiddenPart(entries, timeline)) {
        parts.push_back(std::move(part));
      }
    }
    co_return Status();
  };
  const auto add_name = [&](std::string_view name) { names.emplace_back(name); };
  DEED_CO_RETURN_IF_ERROR(co_await context.catalog.ScanParts(
      table, {.needs_contents = false, .on_shadow = add_name}, check_names, kNoDeadline));
  DEED_CO_RETURN_IF_ERROR(co_await check_names({}));
  co_return parts;
}

}  // namespace deed
