#include "catalog/purge_plan.h"

#include <algorithm>

#include "catalog/internal_parts.h"
#include "catalog/part_cursor.h"

namespace deed {
namespace {

// A larger drop is deferred, so that it does not delay the other records of its segment (S37).
constexpr size_t kMaxImmediateDropBytes = size_t{256} << 10;
// Each insertion into a namespace searches its pending drops.
constexpr int kMaxPendingDropCount = 256;
// Visiting them takes a few milliseconds.
constexpr size_t kMaxNamesPerPurgeStep = 4096;

struct PurgeLimits {
  int max_part_count = 0;
  size_t max_bytes = 0;
};

// Lets `change` remove the next parts of `drop` in `table`. Returns true if there are no others.
bool CollectDroppedParts(const PartTable& table, const pb::DropList::Drop& drop, PurgeLimits limits,
                         BlockSet& blocks, PurgeProgress& progress, Change& change) {
  MarkAsPurge(drop, change.header);
  PartCursor cursor(table, {.prefix = drop.prefix(), .includes_dropped = true}, blocks);
  cursor.SeekTo(progress.next_name);
  size_t part_bytes = 0;
  for (size_t name_count = 0; cursor.Advance(); ++name_count) {
    if (name_count == kMaxNamesPerPurgeStep ||
        std::ssize(change.removed) >= limits.max_part_count || part_bytes >= limits.max_bytes) {
      return false;
    }
    progress.next_name = std::string(cursor.GetName()) + '\0';
    if (const PartPointer& part = cursor.part();
        part != nullptr && table.FindDropPosition(*part) == drop.position()) {
      change.removed.push_back(part);
      part_bytes += part->bytes().size();
    }
  }
  return true;
}

}  // namespace

bool ShouldDeferDrop(const PartTable& table, const std::string& prefix, size_t max_part_count,
                     BlockSet& blocks) {
  if (table.drop_list().drops_size() >= kMaxPendingDropCount) {
    return false;
  }
  size_t part_count = 0;
  size_t part_bytes = 0;
  PartCursor cursor(table, {.prefix = prefix}, blocks);
  while (const PartPointer part = cursor.Next()) {
    part_bytes += part->bytes().size();
    if (++part_count > max_part_count || part_bytes > kMaxImmediateDropBytes) {
      return true;
    }
  }
  return false;
}

void AddDeferredDrop(const PartTable& table, const std::string& prefix, pb::Change& header) {
  pb::DropList& list = *header.mutable_drop_list() = table.drop_list();
  pb::DropList::Drop& drop = *list.add_drops();
  drop.set_prefix(prefix);
  drop.set_position(header.last_index());
  drop.set_time_ms(header.transaction_time_ms());
}

void MarkAsPurge(const pb::DropList::Drop& drop, pb::Change& header) {
  header.set_is_purge(true);
  header.set_last_index(drop.position());
  header.set_transaction_time_ms(drop.time_ms());
}

bool HasDropBeforeMove(const NamespaceState& state) {
  return std::ranges::any_of(state.part_table().drop_list().drops(), [&](const auto& drop) {
    return drop.former_position() == 0 && drop.position() < state.timeline().message().move_index();
  });
}

bool HasDetachedDrop(const PartTable& table, uint64_t position) {
  return std::ranges::count(table.drop_list().drops(), position,
                            &pb::DropList::Drop::former_position) > 0;
}

PurgeStepPlan PlanPurge(const PartTable& table, PurgeProgress progress, int max_part_count,
                        size_t max_bytes, BlockSet& blocks, const pb::Change& header) {
  DEED_CHECK(table.has_drops());
  const pb::DropList::Drop& oldest = table.drop_list().drops(0);
  // A detached drop has two passes: over the former runs, and then over the shard's own table.
  const std::string end_name(1, kMaxNameByte);
  const bool is_detached = oldest.former_position() != 0;
  const bool reads_former_runs = is_detached && oldest.next_name() != end_name;
  if (progress.drop_position != oldest.position()) {
    progress = {oldest.position(), reads_former_runs ? oldest.next_name() : ""};
  }
  const PartTable* source = reads_former_runs ? table.FindFormerTable(oldest) : &table;
  Change purge{header};
  const bool is_at_end =
      source == nullptr ||
      CollectDroppedParts(*source, oldest, {max_part_count, max_bytes}, blocks, progress, purge);
  PurgeStepPlan plan{.changes = {}, .progress = std::move(progress)};
  Change list_change{header};
  pb::DropList& list = *list_change.header.mutable_drop_list() = table.drop_list();
  if (!purge.removed.empty()) {
    if (is_detached && !reads_former_runs) {
      // Only a repair leaves such parts. The first pass may have retained copies of them already.
      purge.header = header;
      purge.header.set_is_relocation(true);
    }
    purge.header.set_is_former_purge(reads_former_runs);
    plan.changes.push_back(std::move(purge));
    if (reads_former_runs) {  // They get no shadows, so only this prevents a second removal.
      list.mutable_drops(0)->set_next_name(plan.progress.next_name);
      plan.changes.push_back(std::move(list_change));
    }
  } else if (is_at_end) {
    if (reads_former_runs) {
      list.mutable_drops(0)->set_next_name(end_name);
    } else {
      list.mutable_drops()->DeleteSubrange(0, 1);
    }
    plan.progress = {};
    plan.changes.push_back(std::move(list_change));
  }
  return plan;
}

}  // namespace deed
