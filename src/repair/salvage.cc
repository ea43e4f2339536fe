#include "repair/salvage.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
#include <utility>

#include "attempt/replacement.h"
#include "catalog/internal_parts.h"
#include "catalog/version.h"
#include "format/keys.h"
#include "fsck/dropped_parts.h"
#include "fsck/fsck_objects.h"
#include "repair/catalog_repair.h"
#include "replica/marker_snapshot.h"
#include "replica/replica_loading.h"
#include "zonal/zonal_store.h"

namespace deed {
namespace {

using TermState = pb::Checkpoint::TermState;

// Returns false if `change`, which follows the loss, may depend on a part that a lost record has
// bound.
bool AddLaterChange(const pb::Change& change, uint64_t exact_index, IsolatedLoss& loss) {
  if (change.dropped_prefix_digests_size() > 0 || change.has_drop_list() || change.is_move() ||
      change.is_transfer() || change.has_catalog_edit() || change.span_mappings_size() > 0) {
    return false;
  }
  for (const pb::Part& part : change.removed()) {
    const uint64_t index = part.version().index();
    if (!IsInternalName(part.name()) && index > exact_index &&
        !loss.later_indexes.contains(index)) {
      return false;
    }
  }
  for (const pb::Part& part : change.added()) {
    if (!IsInternalName(part.name())) {
      loss.later_indexes.insert(part.version().index());
    } else if (pb::Intent intent; part.name().starts_with(kIntentPrefix)) {
      ParseControlPart(*SerializePart(part), intent);
      if (intent.removed().ByteSizeLong() > 0) {  // Its resolution may be missing.
        return false;
      }
    }
  }
  return true;
}

class Salvager {
 public:
  Salvager(FsckContext& context, TermLocations locations)
      : context_(context), locations_(std::move(locations)) {}

  // Returns the state at the end of `term`.
  Task<Result<Salvage>> SalvageTerm(uint64_t term) {
    if (term > 0 && term == GetSnapshotTerm()) {
      DEED_CO_ASSIGN_OR_RETURN(
          ShardReplica replica,
          co_await DecodeMarker(context_.pool.runtime, ShardId(name_), locations_.marker));
      co_return Salvage{std::move(replica)};
    }
    if (!locations_.logs.contains(term)) {
      co_return co_await SkipUnknownTerms(term);
    }
    PartialLog& log = *locations_.logs.at(term);
    std::optional<Salvage> newest;
    uint64_t start_position = 0;
    for (const uint64_t number : std::views::reverse(log.checkpoint_numbers())) {
      DEED_CO_ASSIGN_OR_RETURN(const auto checkpoint, co_await log.FindCheckpoint(number));
      if (checkpoint == nullptr) {
        RecordUnusableCheckpoint(log, number);
        continue;
      }
      const TermState* entry = FindTerm(*checkpoint, {name_, term});
      if (entry == nullptr) {
        start_position = checkpoint->position();  // The term began later.
        break;
      }
      Result<Salvage> salvage = co_await LoadIntactSections(*checkpoint, *entry, !newest);
      if (newest && IsDamage(salvage.code())) {
        continue;
      }
      DEED_CO_RETURN_IF_ERROR(salvage.status());
      const size_t section_loss_count = salvage->losses.size();
      DEED_CO_RETURN_IF_ERROR(co_await ReplayLog(log, checkpoint->position(), *salvage));
      if (salvage->losses.empty()) {
        salvage->is_from_named_checkpoint =
            term == locations_.last_term && !entry->is_continuation() &&
            number == log.head().checkpoint_number() && log.head().state() != pb::Head::RETIRED;
        co_return salvage;
      }
      // Every earlier starting point needs the same segments.
      const bool is_segment_lost = salvage->losses.size() > section_loss_count;
      if (!newest) {
        newest = *std::move(salvage);
      }
      if (is_segment_lost) {
        co_return *std::move(newest);
      }
      RecordUnusableCheckpoint(log, number);
    }
    DEED_CO_ASSIGN_OR_RETURN(Salvage replayed, co_await SalvageTerm(term - 1));
    replayed.replica.StartNextTerm();
    DEED_CO_RETURN_IF_ERROR(co_await ReplayLog(log, start_position, replayed));
    co_return newest && !replayed.losses.empty() ? *std::move(newest) : std::move(replayed);
  }

 private:
  uint64_t GetSnapshotTerm() const {
    return locations_.marker.snapshot().empty() ? 0 : locations_.marker.term();
  }

  Salvage CreateEmptySalvage() const { return {ShardReplica(ShardId(name_))}; }

  void AddLoss(std::string key, std::string message, Salvage& salvage) const {
    if (salvage.losses.empty()) {
      salvage.exact_index = salvage.replica.state().last_index();
    }
    // A part from between two losses may be the output of a merge whose sources a lost record
    // removed.
    if (salvage.isolated_loss && !salvage.isolated_loss->later_indexes.empty()) {
      salvage.isolated_loss.reset();
    }
    salvage.losses.push_back(
        {.namespace_name = name_, .object_key = std::move(key), .message = std::move(message)});
  }

  void CheckLossIsIsolated(const pb::Segment& segment, Salvage& salvage) const {
    for (const pb::Change& change : segment.changes()) {
      if (salvage.isolated_loss && change.namespace_name() == name_ &&
          !AddLaterChange(change, salvage.exact_index, *salvage.isolated_loss)) {
        salvage.isolated_loss.reset();
      }
    }
  }

  void RecordUnusableCheckpoint(const PartialLog& log, uint64_t number) {
    if (damaged_key_.empty() && number <= log.head().checkpoint_number()) {
      damaged_key_ = ObjectId::ForCheckpoint(log.id(), number).ToKey();
    }
  }

  Task<Result<Salvage>> SkipUnknownTerms(uint64_t term) {
    const auto next = locations_.logs.upper_bound(term);
    const uint64_t known_term =
        std::max(next == locations_.logs.begin() ? 0 : std::prev(next)->first,
                 GetSnapshotTerm() < term ? GetSnapshotTerm() : 0);
    const bool has_lost_marker = locations_.unloaded_term > known_term + 1;
    const bool has_lost_snapshot = locations_.marker.term() > std::max<uint64_t>(known_term, 1);
    const bool are_terms_empty = known_term + 1 >= locations_.min_provably_empty_term &&
                                 damaged_key_.empty() && !has_lost_snapshot && !has_lost_marker;
    if (has_lost_marker && damaged_key_.empty()) {
      damaged_key_ = GetBindingMarkerKey(name_);
    }
    Salvage salvage = CreateEmptySalvage();
    if (known_term > 0) {
      DEED_CO_ASSIGN_OR_RETURN(salvage, co_await SalvageTerm(known_term));
    }
    if (term > known_term && !are_terms_empty) {
      AddLoss(damaged_key_.empty() ? GetBindingKey(name_) : damaged_key_,
              fmt::format("the changes of terms {} to {}", known_term + 1, term), salvage);
    }
    while (salvage.replica.term() < term) {
      salvage.replica.StartNextTerm();
    }
    co_return salvage;
  }

  // Fails on a damaged section unless `skips_damage` is set.
  Task<Result<Salvage>> LoadIntactSections(const pb::Checkpoint& checkpoint, TermState entry,
                                           bool skips_damage) {
    Salvage salvage = CreateEmptySalvage();
    const auto load = [&]() -> Task<Status> {
      salvage.replica = ShardReplica(ShardId(name_));
      if (entry.is_continuation()) {
        DEED_CO_ASSIGN_OR_RETURN(Salvage base, co_await SalvageTerm(entry.term() - 1));
        salvage.replica = std::move(base.replica);
        salvage.replica.StartNextTerm();
        salvage.has_incomplete_delta = salvage.has_incomplete_delta || base.has_incomplete_delta;
        if (salvage.losses.empty()) {
          salvage.losses = std::move(base.losses);
          salvage.exact_index = base.exact_index;
        }
      }
      if (!salvage.losses.empty()) {
        salvage.replica.TolerateLostChanges();
      }
      co_return co_await LoadCheckpoint(context_.pool, checkpoint, entry, salvage.replica,
                                        context_.GetDeadline());
    };
    const Status status = co_await load();
    if (!IsDamage(status.code()) || !skips_damage) {
      DEED_CO_RETURN_IF_ERROR(status);
      co_return salvage;
    }
    const LogId log{checkpoint.log_id()};
    const bool has_exact_base = salvage.losses.empty();
    uint64_t first_lost_number = UINT64_MAX;
    for (auto* sections : {entry.mutable_snapshot(), entry.mutable_deltas()}) {
      uint64_t previous_number = 0;
      for (pb::Checkpoint::Section& section : *sections) {
        const bool is_continuation = std::exchange(previous_number, section.checkpoint_number()) ==
                                     section.checkpoint_number();
        const Result<Cord> bytes = co_await ReadSection(
            context_.pool, log, section, TrafficClass::kBulk, context_.GetDeadline());
        if (!IsDamage(bytes.code())) {
          DEED_CO_RETURN_IF_ERROR(bytes.status());
          continue;
        }
        AddLoss(ObjectId::ForCheckpoint(log, section.checkpoint_number()).ToKey(),
                fmt::format("the {} in the section of {} bytes at offset {}",
                            sections == &entry.snapshot() ? "parts and receipts" : "changes",
                            section.size(), section.offset()),
                salvage);
        if (sections == &entry.deltas() && is_continuation) {
          salvage.has_incomplete_delta = true;
        }
        first_lost_number = std::min(first_lost_number, section.checkpoint_number());
        section.clear_size();  // It then holds an empty piece.
        section.clear_uncompressed_size();
      }
    }
    if (has_exact_base) {  // The snapshot and the deltas before the loss give `exact_index`.
      const auto deltas = entry.deltas();
      entry.mutable_deltas()->erase(std::ranges::find_if(entry.deltas(),
                                                         [&](const pb::Checkpoint::Section& delta) {
                                                           return delta.checkpoint_number() >=
                                                                  first_lost_number;
                                                         }),
                                    entry.deltas().end());
      DEED_CO_RETURN_IF_ERROR(co_await load());
      salvage.exact_index = salvage.replica.state().last_index();
      *entry.mutable_deltas() = deltas;
    }
    DEED_CO_RETURN_IF_ERROR(co_await load());
    co_return salvage;
  }

  bool IsInAbandonedSet(LogId log) const {
    const ZonalStore* const store = GetZonalStore(context_.pool);
    return store != nullptr && store->IsAbandoned(GetZonalSetNumber(log));
  }

  // S77: no object shows how many further segments the lost buckets of an abandoned set held.
  std::string DescribeLostSlots(LogId log, uint64_t first_slot, uint64_t last_slot) const {
    return fmt::format(
        "any changes in slots {} to {} of log {}{}", first_slot, last_slot, log.ToString(),
        IsInAbandonedSet(log)
            ? ", and in an unknown number of later slots that only the lost zonal buckets held"
            : "");
  }

  // Applies the changes of the replica's term from `position` to its release or the end of `log`.
  Task<Status> ReplayLog(PartialLog& log, uint64_t position, Salvage& salvage) {
    DEED_CO_ASSIGN_OR_RETURN(PartialLog::SegmentMap segments, co_await log.ReadSegments(position));
    // S10: a term that has a successor ended with a release or a seal.
    const bool lacks_seal =
        salvage.replica.term() < locations_.last_term && log.lacks_required_seal();
    bool is_end_lost = lacks_seal;
    // S77: an empty last slot stands for all later ones too, which its checkpoint does not cover.
    if (position == log.end_position() && position > log.head().floor() &&
        IsInAbandonedSet(log.id())) {
      DEED_CO_ASSIGN_OR_RETURN(const PartialLog::SegmentMap last_segment,
                               co_await log.ReadSegments(position - 1));
      is_end_lost = is_end_lost || last_segment.empty();
    }
    segments.emplace(log.end_position() + (is_end_lost ? 1 : 0), nullptr);
    std::vector<SegmentPointer> record;
    for (const auto& [slot, segment] : segments) {
      if (salvage.replica.is_released()) {
        break;
      }
      if (slot > position) {
        if (salvage.losses.empty()) {
          salvage.exact_time_ms = salvage.replica.state().timeline().GetLastTimeMs();
          salvage.isolated_loss = IsolatedLoss{salvage.replica.state().partners()};
        }
        AddLoss(position < log.head().floor() && !damaged_key_.empty()
                    ? damaged_key_
                    : ObjectId::ForSegment(log.id(), position).ToKey(),
                DescribeLostSlots(log.id(), position - record.size(), slot - 1), salvage);
        record.clear();
      }
      position = slot + 1;
      if (segment != nullptr && !record.emplace_back(segment)->is_continued()) {
        if (!salvage.losses.empty()) {
          salvage.replica.TolerateLostChanges();
        }
        DEED_CO_RETURN_IF_ERROR(
            co_await LoadSegments(context_.pool.runtime, record, salvage.replica));
        for (const SegmentPointer& applied : record) {
          CheckLossIsIsolated(*applied, salvage);
        }
        record.clear();
      }
    }
    if (lacks_seal && !salvage.replica.is_released()) {
      log.RecordLostEnd();
    }
    co_return Status();
  }

  FsckContext& context_;
  const TermLocations locations_;
  const std::string& name_ = locations_.namespace_name;
  std::string damaged_key_;  // Of the first checkpoint that made older objects necessary.
};

}  // namespace

Task<Result<Salvage>> SalvageNamespace(FsckContext& context, TermLocations locations) {
  const uint64_t term = locations.last_term;
  const bool has_outdated_map = locations.has_outdated_map;
  Salvager salvager(context, std::move(locations));
  DEED_CO_ASSIGN_OR_RETURN(Salvage salvage, co_await salvager.SalvageTerm(term));
  if (has_outdated_map && salvage.losses.empty()) {
    const std::string& name = salvage.replica.id().namespace_name();
    salvage.exact_index = salvage.replica.state().last_index();
    salvage.losses.push_back({.namespace_name = name,
                              .object_key = GetBindingKey(name),
                              .message = "the share of this shard in a split or a join"});
  }
  DEED_CO_RETURN_IF_ERROR(co_await SalvageCatalogRuns(context, salvage));
  co_return salvage;
}

Task<Result<std::vector<RepairLoss>>> FindLostParts(FsckContext& context,
                                                    const ShardReplica& replica) {
  StoredSizes sizes;
  std::vector<RepairLoss> losses;
  const auto check_parts = [&](std::vector<PartPointer> batch) -> Task<Status> {
    std::vector<pb::Part> parts;
    StoredSizes new_sizes;
    batch = RetainDroppedParts(replica.state().part_table(), std::move(batch));
    std::erase_if(batch, [](const PartPointer& part) { return IsControlName(part->name()); });
    for (const PartPointer& part : batch) {
      for (const pb::Span& span : parts.emplace_back(part->Decode()).content().spans()) {
        if (!sizes.contains(span.object_id())) {
          new_sizes.try_emplace(span.object_id());
        }
      }
    }
    DEED_CO_RETURN_IF_ERROR(co_await ReadStoredSizes(context, new_sizes));
    sizes.merge(new_sizes);
    for (const pb::Part& part : parts) {
      for (const pb::Span& span : part.content().spans()) {
        if (!IsSpanStored(span, sizes)) {
          losses.push_back({replica.id().namespace_name(), part.name(),
                            FormatVersion(part.version()), GetObjectKey(span.object_id()),
                            "the object is missing or truncated"});
        }
      }
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await context.catalog.ScanParts(
      replica.state().part_table(), {.includes_dropped = true, .includes_internal = true},
      check_parts, kNoDeadline));
  co_return losses;
}

}  // namespace deed
