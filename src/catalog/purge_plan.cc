#include "catalog/purge_plan.h"

#include "catalog/part_cursor.h"

namespace deed {
namespace {

// A larger drop is deferred, so that it does not delay the other records of its segment (S37).
constexpr size_t kMaxImmediateDropBytes = size_t{256} << 10;
// Each insertion into a namespace searches its pending drops.
constexpr int kMaxPendingDropCount = 256;
// Visiting them takes a few milliseconds.
constexpr size_t kMaxNamesPerPurgeStep = 4096;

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

PurgeProgress PlanPurge(const PartTable& table, PurgeProgress progress, int max_part_count,
                        size_t max_bytes, BlockSet& blocks, Change& change) {
  DEED_CHECK(table.has_drops());
  const pb::DropList::Drop& oldest = table.drop_list().drops(0);
  if (progress.drop_position != oldest.position()) {
    progress = {oldest.position()};
  }
  PartCursor cursor(table, {.prefix = oldest.prefix(), .includes_dropped = true}, blocks);
  cursor.SeekTo(progress.next_name);
  size_t part_bytes = 0;
  for (size_t name_count = 0; cursor.Advance(); ++name_count) {
    const PartPointer& part = cursor.part();
    const pb::DropList::Drop* drop = part == nullptr ? nullptr : table.FindDrop(*part);
    progress.next_name = cursor.GetName();
    if (name_count == kMaxNamesPerPurgeStep || std::ssize(change.removed) >= max_part_count ||
        part_bytes >= max_bytes ||
        (drop != nullptr && !change.removed.empty() &&
         drop->position() != change.header.last_index())) {
      return progress;
    }
    if (drop != nullptr) {
      MarkAsPurge(*drop, change.header);
      change.removed.push_back(part);
      part_bytes += part->bytes().size();
    }
  }
  if (change.removed.empty()) {
    pb::DropList& list = *change.header.mutable_drop_list() = table.drop_list();
    list.mutable_drops()->DeleteSubrange(0, 1);
  }
  return progress;
}

}  // namespace deed
