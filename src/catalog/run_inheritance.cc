#include "catalog/run_inheritance.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/name_hash.h"
#include "catalog/internal_parts.h"
#include "catalog/shard_map.h"
#include "catalog/version.h"
#include "catalog/view_parts.h"

namespace deed {
namespace {

HashRange IntersectHashRanges(HashRange a, HashRange b) {
  return {std::max(a.first, b.first), std::min(a.last, b.last)};
}

double CountHashes(HashRange range) { return 1.0 + range.last - range.first; }

// The totals are estimates until a compaction has rewritten the run.
void NarrowRun(double fraction, pb::CatalogRun& run) {
  const auto scale = [fraction](uint64_t value) {
    return static_cast<uint64_t>(std::round(static_cast<double>(value) * fraction));
  };
  run.mutable_inheritance()->set_is_narrowed(true);
  run.set_part_count(scale(run.part_count()));
  run.set_content_bytes(scale(run.content_bytes()));
  run.set_shadow_count(scale(run.shadow_count()));
  run.set_shadow_content_bytes(scale(run.shadow_content_bytes()));
}

// Makes `run`, which is still listed as in its source, hide the parts that `drops` cover there.
void ExcludeDroppedParts(const pb::DropList& drops, pb::CatalogRun& run) {
  const bool is_inherited = run.has_inheritance();
  for (const pb::DropList::Drop& drop : drops.drops()) {
    if (run.last_name() >= drop.prefix() && run.first_name() < drop.prefix() + kMaxNameByte &&
        run.inheritance().bound_index() < drop.position()) {
      pb::DropList::Drop& excluded = *run.mutable_inheritance()->add_excluded_drops();
      excluded.set_prefix(drop.prefix());
      // The entries of an inherited run have the indexes of an earlier shard.
      excluded.set_position(is_inherited ? UINT64_MAX : drop.position());
    }
  }
}

bool HidesDroppedPart(const pb::DropList& drops, const pb::Shadow& shadow) {
  return std::ranges::any_of(drops.drops(), [&](const pb::DropList::Drop& drop) {
    return shadow.name().starts_with(drop.prefix()) && shadow.bound_index() < drop.position();
  });
}

// The attached drops continue in the former runs at `position`. Without runs, they end.
void DetachDrops(const PartTable& table, bool has_runs, uint64_t position, Change& last) {
  if (!table.has_drops()) {
    return;
  }
  pb::DropList& list = *last.header.mutable_drop_list();
  for (const pb::DropList::Drop& drop : table.drop_list().drops()) {
    if (drop.former_position() != 0) {
      *list.add_drops() = drop;
    } else if (has_runs) {
      (*list.add_drops() = drop).set_former_position(position);
    }
  }
}

std::string GetFormerRunsName(uint64_t position) {
  return GetTryPartName(kFormerRunsPrefix, position);
}

// Returns the control parts with a position above `index`, oldest first.
auto GetFormerRunParts(const PartTable& table, uint64_t index) {
  return std::views::values(
      std::ranges::subrange(table.map().upper_bound(GetFormerRunsName(index)),
                            table.map().upper_bound(GetFormerRunsName(UINT64_MAX))));
}

bool HasRunReferences(const PartPointer& part) { return !part->GetFields().content.spans.empty(); }

// The sources no longer see the removals of the inherited parts, which their views contain.
PartPointer CreateInheritedView(const pb::Intent& intent, uint64_t position) {
  pb::View view;
  view.set_id(GetTryPartName("", intent.try_id()) + "-inherited");
  view.mutable_position()->set_index(position);
  view.set_time_ms(intent.time_ms());
  view.set_epoch(intent.epoch());
  *view.mutable_inheritance()->mutable_source_shards() = intent.source_shards();
  view.mutable_inheritance()->set_try_id(intent.try_id());
  view.mutable_inheritance()->set_max_source_index(intent.has_transfer() ? intent.max_source_index()
                                                                         : intent.min_index());
  return CreateViewPart(view);
}

}  // namespace

HashRange GetHashRange(const pb::ShardMap& map, uint32_t shard_number) {
  const uint64_t count = GetShardCount(map, GetCurrentGeneration(map));
  if (std::ranges::count(GetShardNumbers(map, GetCurrentGeneration(map)), shard_number) == 0) {
    return {.first = 1, .last = 0};
  }
  if (shard_number == 0 || IsChangeIncomplete(map)) {
    return {};
  }
  const auto get_start = [count](uint64_t index) { return ((index << 32) + count - 1) / count; };
  return {static_cast<uint32_t>(get_start(shard_number - 1)),
          static_cast<uint32_t>(get_start(shard_number) - 1)};
}

pb::RunSet GetVisibleRuns(const PartTable& table) {
  pb::RunSet visible;
  for (const CatalogRunPointer& run : table.runs().GetRuns()) {
    if (!HasRetainedNames(*run)) {
      *visible.add_runs() = *run;
    }
  }
  for (const auto& [name, shadow] : table.shadows()) {
    if (!IsInternalName(name)) {
      *visible.add_shadows() = shadow.Encode(name);
    }
  }
  for (const pb::DropList::Drop& drop : table.drop_list().drops()) {
    if (drop.former_position() == 0) {
      *visible.mutable_drop_list()->add_drops() = drop;
    }
  }
  return visible;
}

PartTable LoadRunSet(const pb::RunSet& runs) {
  PartTable table;
  DEED_CHECK(table.LoadRunSet(runs).ok());
  return table;
}

// The sources have disjoint ranges, so only the order of each one's own tiers matters. Each has
// compacted its own shadows, so two listings of one run stay apart. Release 0.5.0 may have flushed
// dropped parts and their shadows outside the range of a source, so its runs are narrowed to that.
void InheritRuns(const pb::RunSet& runs, HashRange source, HashRange target,
                 std::string_view delimiter, pb::RunSet& inherited) {
  uint64_t tier = inherited.runs().empty() ? 0 : inherited.runs().rbegin()->tier();
  std::optional<uint64_t> source_tier;
  PartTable drop_table;
  drop_table.SetDropList(runs.drop_list(), /*max_index=*/0);
  for (const pb::CatalogRun& run : std::views::reverse(runs.runs())) {
    const pb::CatalogRun::Inheritance& earlier = run.inheritance();
    const HashRange listed =
        earlier.is_narrowed() ? HashRange{earlier.first_hash(), earlier.last_hash()} : source;
    const HashRange range = IntersectHashRanges(listed, target);
    if (range.first > range.last || drop_table.IsRunDropped(run, "")) {
      continue;
    }
    tier += std::exchange(source_tier, run.tier()) != run.tier() ? 1 : 0;
    pb::CatalogRun& copy = *inherited.add_runs() = run;
    copy.set_tier(tier);
    ExcludeDroppedParts(runs.drop_list(), copy);
    copy.mutable_inheritance()->set_first_hash(range.first);
    copy.mutable_inheritance()->set_last_hash(range.last);
    copy.mutable_inheritance()->set_shard_key_delimiter(std::string(delimiter));
    if (CountHashes(range) < CountHashes({}) || !copy.inheritance().excluded_drops().empty()) {
      NarrowRun(CountHashes(range) / CountHashes(listed), copy);
    }
  }
  const HashRange common = IntersectHashRanges(source, target);
  for (const pb::Shadow& shadow : runs.shadows()) {
    if (const uint32_t hash = HashShardKey(shadow.name(), delimiter);
        source_tier && common.first <= hash && hash <= common.last &&
        !HidesDroppedPart(runs.drop_list(), shadow)) {
      *inherited.add_shadows() = shadow;
    }
  }
}

bool ReplacesRuns(const PartTable& table, const pb::Intent& intent) {
  return !intent.inherited().runs().empty() ||
         std::ranges::any_of(table.runs().GetRuns(),
                             [](const CatalogRunPointer& run) { return !HasRetainedNames(*run); });
}

void PlanInheritance(const PartTable& table, const pb::Intent& intent, uint64_t position,
                     Change& last) {
  pb::FormerRuns former;
  const pb::RunSet& own = *former.mutable_run_set() = GetVisibleRuns(table);
  DetachDrops(table, !own.runs().empty(), position, last);
  if (!ReplacesRuns(table, intent)) {
    return;
  }
  pb::CatalogEdit& edit = *last.header.mutable_catalog_edit();
  *edit.mutable_removed_runs() = own.runs();
  *edit.mutable_added_runs() = intent.inherited().runs();
  for (pb::CatalogRun& run : *edit.mutable_added_runs()) {
    run.set_tier(run.tier() + table.GetNextTierNumber());
    run.mutable_inheritance()->set_bound_index(position);
    run.set_max_bound_index(position);
  }
  edit.set_first_name(std::string(GetFirstVisibleName("")));
  edit.set_last_name(std::string(1, kMaxNameByte));
  *edit.mutable_shadows() = intent.inherited().shadows();
  if (!own.runs().empty()) {
    former.set_position(position);
    former.set_time_ms(last.header.time_ms());
    if (intent.has_transfer()) {
      *former.mutable_transfer() = intent.transfer();
    }
    last.added.push_back(CreateControlPart(GetFormerRunsName(position), former, own));
  }
  if (!intent.inherited().runs().empty()) {
    last.added.push_back(CreateInheritedView(intent, position));
  }
}

FormerTables LoadFormerTables(const PartTable& table, uint64_t index) {
  FormerTables result;
  for (const PartPointer& part : GetFormerRunParts(table, index)) {
    pb::FormerRuns former;
    ParseControlPart(*part, former);
    const PartTable& loaded = result.tables.emplace_back(LoadRunSet(former.run_set()));
    result.has_expired = result.has_expired || loaded.runs().empty();
  }
  return result;
}

std::optional<TransferredPart> FindTransferredPart(const PartTable& table, std::string_view name,
                                                   std::string_view version, BlockSet& blocks) {
  const uint64_t index = ParseVersionIndex(version).value_or(UINT64_MAX);
  for (const PartPointer& control_part : GetFormerRunParts(table, index)) {
    pb::FormerRuns former;
    ParseControlPart(*control_part, former);
    if (index > former.transfer().max_index()) {
      continue;
    }
    if (PartPointer part = LoadRunSet(former.run_set()).Find(name, blocks);
        part != nullptr && FormatVersion(part->version()) == version) {
      return TransferredPart{std::move(part), former.transfer()};
    }
  }
  return std::nullopt;
}

std::optional<pb::FormerRuns> FindOldestFormerRuns(const PartTable& table) {
  for (const PartPointer& part : GetFormerRunParts(table, 0)) {
    if (HasRunReferences(part)) {
      pb::FormerRuns former;
      ParseControlPart(*part, former);
      return former;
    }
  }
  return std::nullopt;
}

bool HasFormerRuns(const PartTable& table) {
  return std::ranges::any_of(GetFormerRunParts(table, 0), HasRunReferences);
}

std::vector<PartPointer> ListFormerRunParts(const PartTable& table) {
  std::vector<PartPointer> parts;
  std::ranges::copy_if(GetFormerRunParts(table, 0), std::back_inserter(parts), HasRunReferences);
  return parts;
}

// A part without runs stays, and marks the positions below it as expired.
void PlanFormerRunsExpiry(const PartTable& table, Change& change) {
  change.header.set_is_relocation(true);
  for (const PartPointer& part : GetFormerRunParts(table, 0)) {
    change.removed.push_back(part);
    if (HasRunReferences(part)) {
      change.added.push_back(CreateControlPart(part->name(), pb::FormerRuns()));
      return;
    }
  }
  DEED_CHECK(false);
}

}  // namespace deed
