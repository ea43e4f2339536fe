#include "migration/import_sequences.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "catalog/drop_history.h"
#include "catalog/sequence_reservation.h"
#include "copy/outcome_status.h"
#include "deed/limits.h"
#include "migration/offset_decisions.h"
#include "migration/source_parts.h"
#include "runtime/backoff.h"
#include "service/sequence_offsets.h"

namespace deed {
namespace {

class ImportSequencePlanner {
 public:
  ImportSequencePlanner(const NodeClient& node, const ImportRecord& record,
                        const ImportScope& scope, const ImportOptions& options,
                        SequenceClaims& claims)
      : node_(node), record_(record), scope_(scope), options_(options), claims_(claims) {}

  Task<Result<ImportSequences>> Plan(Source& source) {
    DEED_CO_RETURN_IF_ERROR(co_await ReadExport(source));
    if (parts_.empty()) {
      co_return ImportSequences();
    }
    claims_.SetRun(GetClaimingTableId(),
                   fmt::format("{} {} {} {}", scope_.summary.id, scope_.share.number,
                               scope_.share.count, options_.selection.prefix));
    DEED_CO_RETURN_IF_ERROR(co_await decisions_.ReadTarget());
    if (max_sequence_ < kSequenceOffsetUnit) {
      claims_.set_exported_namespace(decisions_.GetLocalSourceNamespace());
    }
    is_divided_ = scope_.summary.has_shares && !decisions_.is_own_export();
    Backoff backoff(node_.runtime(), 100ms, 2s);
    std::optional<TimePoint> deadline;
    // Only a comparison that follows the reservation and the claim of its offset counts.
    for (std::optional<Comparison> claimed;;) {
      DEED_CO_ASSIGN_OR_RETURN(const Comparison comparison, co_await CompareParts(claimed));
      const uint64_t offset = comparison.decision.offset;
      if (comparison.conflict != Conflict::kNone) {
        DEED_CO_RETURN_IF_ERROR(co_await claims_.ReleaseClaims());
        claimed.reset();
        // The other run usually moves its claim to another range, or releases it.
        deadline = deadline.value_or(node_.runtime().GetTime() + ClampTimeout(node_.timeout()));
        if (comparison.conflict != Conflict::kClaim || !co_await backoff.Wait(*deadline)) {
          co_return MakeOrderError(comparison.conflict, offset);
        }
      } else if (!comparison.has_pending_parts || (claimed && claimed->decision.offset == offset)) {
        bool is_decided = !comparison.has_pending_parts &&
                          offset == comparison.latest.decision.value_or(OffsetDecision()).offset;
        if (!is_decided) {
          DEED_CO_ASSIGN_OR_RETURN(
              is_decided, co_await decisions_.StoreDecision(comparison.latest, comparison.decision,
                                                            comparison.index));
        }
        if (is_decided) {
          co_return ImportSequences{offset, offset + max_sequence_};
        }
      } else {
        // A new offset is far above the index. Its reservation would raise that of other shares.
        if (!comparison.is_new_offset) {
          DEED_CO_RETURN_IF_ERROR(co_await ReserveSequences(offset + max_sequence_));
        }
        DEED_CO_RETURN_IF_ERROR(
            co_await claims_.StoreClaim({offset, offset + max_sequence_}, comparison.index));
        claimed = comparison;
      }
    }
  }

 private:
  struct ExportedPart {
    size_t name_hash = 0;
    uint64_t sequence = 0;
    bool has_prefix = false;  // So one of the shares of this run may bind it.
  };

  // The reason for which a run cannot use an offset.
  enum class Conflict { kNone, kClaim, kSequence, kEarlierOffset };

  struct Comparison {
    OffsetDecisions::Latest latest = {};
    OffsetDecision decision = {};  // The one that the run needs.
    uint64_t index = 0;            // The greatest version index of the namespace.
    bool has_pending_parts = false;
    bool is_new_offset = false;
    Conflict conflict = Conflict::kNone;  // With the offset of `decision`, which must not change.
  };

  bool has_pool_id() const { return !scope_.summary.table_id.starts_with('/'); }

  // Without the id of its pool, an export may be from another table of the same name.
  std::string GetClaimingTableId() const {
    const ExportSummary& summary = scope_.summary;
    return has_pool_id() ? summary.table_id : summary.table_id + " " + summary.id;
  }

  Status MakeOrderError(Conflict conflict, uint64_t offset) const {
    const std::string cause =
        conflict == Conflict::kClaim
            ? fmt::format(
                  "an unfinished import or restore may bind the same sequences; finish that one, "
                  "or remove the claim of an abandoned import (prefix {} in namespace {}), and "
                  "repeat this run",
                  QuoteText(record_.GetClaimPrefix()), QuoteText(record_.marker_namespace()))
        : conflict == Conflict::kSequence
            ? "a part would repeat the sequence of another; first remove the parts that the source "
              "has dropped, or import into an empty namespace"
            : "a part would follow later ones, which have a lower offset; import into an empty "
              "namespace";
    return MakeError(StatusCode::kPreconditionFailed,
                     "the imports from this table add the offset {} to its sequences, with which "
                     "{}, or pass --allow-reorder to let these parts follow all others",
                     offset, cause);
  }

  Task<Status> ReadExport(Source& source) {
    const auto add_part = [this](PlainPart part, Status /*error*/) -> Task<Status> {
      if (part.sequence != 0) {
        parts_.push_back({record_.HashPartName(part.name), part.sequence,
                          part.name.starts_with(options_.selection.prefix)});
        max_sequence_ = std::max(max_sequence_, part.sequence);
      }
      co_return Status();
    };
    const Status status =
        co_await VisitSourceParts(node_.runtime(), source, options_.part_depth,
                                  scope_.SelectKnownNames(), options_.checks_md5, add_part);
    if (scope_.summary.lacks_indexes) {  // The other shares may have higher sequences.
      max_sequence_ |= kSequenceOffsetUnit - 1;
    }
    // The import reports a damaged index when it gets there, after the parts before it.
    co_return IsTransient(status.code()) ? status : Status();
  }

  Task<Result<Comparison>> CompareParts(const std::optional<Comparison>& claimed) {
    // The index is read first, so that it is not that of a share whose parts the listing lacks.
    DEED_CO_ASSIGN_OR_RETURN(const ShardDrops drops,
                             co_await node_.ReadDrops(options_.namespace_name));
    const uint64_t index = std::ranges::max(drops.fence.indexes());
    uint64_t max_used_sequence = index;
    // The claims precede the parts, since a run releases its claim after its last put.
    DEED_CO_ASSIGN_OR_RETURN(std::vector<SequenceRange> claimed_ranges,
                             co_await claims_.ListOtherRanges(drops));
    std::vector<uint64_t> assigned_sequences;
    // By the hash of the name. The pass over the export leaves only the parts of other origins.
    std::unordered_map<size_t, uint64_t> stored_sequences;
    const auto add_stored_part = [&](const PartInfo& part) {
      stored_sequences[record_.HashPartName(part.name)] = part.sequence;
      max_used_sequence = std::max(max_used_sequence, part.sequence);
      if (HasAssignedSequence(part)) {
        assigned_sequences.push_back(part.sequence);
      }
      return Status();
    };
    DEED_CO_RETURN_IF_ERROR(
        co_await node_.VisitParts(options_.namespace_name, {}, add_stored_part));
    ImportRecord::MarkerStates markers;
    if (!stored_sequences.empty() && options_.removed_part_policy != RemovedPartPolicy::kImport) {
      DEED_CO_ASSIGN_OR_RETURN(markers, co_await record_.ListMarkerStates());
    }
    // The parts with the offset may have been merged, or may be those of another disk.
    DEED_CO_ASSIGN_OR_RETURN(const OffsetDecisions::Latest latest,
                             co_await ReadDecision(drops, !stored_sequences.empty()));

    const OffsetDecision earlier = latest.decision.value_or(OffsetDecision());
    uint64_t offset = earlier.offset;
    // It then decides for all shares, which may have any sequence in the range.
    bool is_first_share = is_divided_ && scope_.summary.lacks_indexes && !latest.decision;
    uint64_t min_new_sequence = UINT64_MAX;  // Of the pending parts that the namespace lacks.
    uint64_t max_imported_sequence = 0;      // In the export, of the parts that the namespace has.
    std::ranges::sort(assigned_sequences);
    std::vector<uint64_t> pending_sequences;
    std::vector<uint64_t> later_sequences;  // Of the absent parts of other prefixes.
    for (const ExportedPart& part : parts_) {
      bool is_pending = true;
      bool is_imported = false;
      if (const auto stored = stored_sequences.find(part.name_hash);
          stored != stored_sequences.end()) {
        is_pending = part.has_prefix && options_.overwrites;
        is_imported = IsImportedSequence(stored->second, part.sequence);
        offset = std::max(offset, is_imported ? stored->second - part.sequence : 0);
        is_first_share = is_first_share && !is_imported;
        max_imported_sequence = std::max(max_imported_sequence, is_imported ? part.sequence : 0);
        if (is_imported || is_pending) {
          stored_sequences.erase(stored);
        }
      } else if (const auto marker = markers.find(part.name_hash); marker != markers.end()) {
        // The merge that has replaced the part may have stated its sequence.
        is_pending = marker->second && scope_.imports_retired_names;
      }
      if (is_pending) {
        (part.has_prefix ? pending_sequences : later_sequences).push_back(part.sequence);
      }
      if (is_pending && part.has_prefix && !is_imported) {
        min_new_sequence = std::min(min_new_sequence, part.sequence);
      }
    }

    // A common part shows that the name of the source still stands for the same table.
    if (max_imported_sequence == 0) {
      std::ranges::copy(claims_.source_name_ranges(), std::back_inserter(claimed_ranges));
    }
    if (options_.overwrites && latest.decision && !stored_sequences.empty() &&
        max_imported_sequence > 0) {
      const SequenceRange range{earlier.offset, earlier.offset + earlier.max_sequence};
      DEED_CO_ASSIGN_OR_RETURN(const bool is_only_source, co_await IsOnlySourceOf(range));
      // The source has replaced these parts, and its merges may have stated their sequences.
      std::erase_if(stored_sequences, [&](const auto& entry) {
        const auto& [name_hash, sequence] = entry;
        const auto marker = markers.find(name_hash);
        return is_only_source && marker != markers.end() && !marker->second &&
               range.Overlaps({sequence - 1, sequence}) &&
               !std::ranges::binary_search(assigned_sequences, sequence);
      });
    }

    std::ranges::sort(pending_sequences);
    const auto find_conflict = [&](uint64_t candidate) {
      const auto is_repeated = [&](uint64_t sequence) {
        return sequence > candidate &&
               (is_first_share
                    ? sequence - candidate <= max_sequence_
                    : std::ranges::binary_search(pending_sequences, sequence - candidate));
      };
      const auto is_assigned = [&](uint64_t sequence) {
        return std::ranges::binary_search(assigned_sequences, sequence + candidate);
      };
      const auto is_overlapping = [&](const SequenceRange& range) {
        return range.Overlaps({candidate, candidate + max_sequence_});
      };
      if (std::ranges::any_of(std::views::values(stored_sequences), is_repeated) ||
          std::ranges::any_of(later_sequences, is_assigned)) {
        return Conflict::kSequence;
      }
      return std::ranges::any_of(claimed_ranges, is_overlapping) ? Conflict::kClaim
                                                                 : Conflict::kNone;
    };
    Comparison comparison{.latest = latest,
                          .decision = {offset, std::max(earlier.max_sequence, max_sequence_),
                                       earlier.max_sequence_of_earlier_offset},
                          .index = index,
                          .has_pending_parts = !pending_sequences.empty()};
    if (pending_sequences.empty()) {
      co_return comparison;
    }
    // S151: another offset keeps the order only if the new parts follow all that a decision covers.
    // A restore, a snapshot or an import of version 0.5 has bound its parts without one.
    const uint64_t max_bound_sequence =
        std::max(earlier.max_sequence, decisions_.is_own_export() ? 0 : max_imported_sequence);
    const bool keeps_order = min_new_sequence > max_bound_sequence;
    const Conflict conflict = find_conflict(offset);
    if (!keeps_order && !options_.allows_reorder) {
      comparison.conflict = min_new_sequence <= earlier.max_sequence_of_earlier_offset
                                ? Conflict::kEarlierOffset
                                : conflict;
      co_return comparison;
    }
    // A return to `offset` could meet the return of the run that has caused the move.
    const bool has_moved = claimed && claimed->is_new_offset &&
                           claimed->latest.number == latest.number &&
                           claimed->decision.offset > offset;
    if (!has_moved && conflict == Conflict::kNone) {
      co_return comparison;
    }
    comparison.is_new_offset = true;
    comparison.decision.max_sequence_of_earlier_offset = keeps_order ? max_bound_sequence : 0;
    offset = has_moved ? claimed->decision.offset : offset;
    if (!has_moved || find_conflict(offset) != Conflict::kNone) {
      offset = FindFreeOffset({offset, offset + max_sequence_}, max_used_sequence, claimed_ranges);
    }
    comparison.decision.offset = offset;
    co_return comparison;
  }

  // Returns true if each listed part with a marker and with a stated sequence in `range` is from an
  // export of this table. `--first-import` also marks the parts of other origins.
  Task<Result<bool>> IsOnlySourceOf(SequenceRange range) const {
    DEED_CO_ASSIGN_OR_RETURN(const bool has_table_marker, co_await record_.BelongsToTable());
    DEED_CO_ASSIGN_OR_RETURN(const bool has_arrival_marker, co_await record_.HasArrivalMarker());
    if (!has_table_marker || has_arrival_marker) {
      co_return false;
    }
    DEED_CO_ASSIGN_OR_RETURN(const bool has_other_source,
                             co_await decisions_.HasOtherSource(range));
    co_return !has_other_source;
  }

  uint64_t FindFreeOffset(SequenceRange refused, uint64_t max_used_sequence,
                          const std::vector<SequenceRange>& claimed_ranges) const {
    // Another share may reserve these sequences, and writers take further ones until the first put.
    max_used_sequence = std::max(max_used_sequence, refused.max_sequence);
    bool is_claimed = false;
    for (const SequenceRange& range : claimed_ranges) {
      max_used_sequence = std::max(max_used_sequence, range.max_sequence);
      is_claimed = is_claimed || range.Overlaps(refused);
    }
    // Two runs that have seen each other's claim are unlikely to choose the same offset again.
    const uint64_t spread =
        is_claimed
            ? ComputeSha256(fmt::format("{} {}", GetClaimingTableId(), refused.offset))[0] % 16
            : 0;
    return GetOffsetAbove(max_used_sequence) + spread * kSequenceOffsetUnit;
  }

  Task<Result<OffsetDecisions::Latest>> ReadDecision(const ShardDrops& drops,
                                                     bool has_parts) const {
    DEED_CO_ASSIGN_OR_RETURN(
        OffsetDecisions::Latest latest,
        co_await decisions_.ReadLatest(FindLastFullDropIndex(drops), has_parts));
    if (!latest.decision && has_parts) {
      const std::string& source_id = is_divided_ ? scope_.summary.table_id : scope_.summary.id;
      DEED_CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> offset,
                               co_await record_.ReadSequenceOffset(source_id));
      if (offset) {
        latest.decision = {*offset, max_sequence_};
      }
    }
    co_return latest;
  }

  Task<Status> ReserveSequences(uint64_t max_sequence) const {
    const SequenceReservation reservation =
        CreateSequenceReservation(options_.namespace_name, max_sequence);
    const auto fence = std::make_shared<const pb::DropFence>(reservation.fence);
    co_return RequireCommit(co_await node_.RunWithRetries(
        [&] { return node_.TryCommit(reservation.mutations, std::nullopt, fence); }));
  }

  const NodeClient& node_;
  const ImportRecord& record_;
  const ImportScope& scope_;
  const ImportOptions& options_;
  SequenceClaims& claims_;
  OffsetDecisions decisions_{node_, options_.namespace_name, scope_.summary};
  std::vector<ExportedPart> parts_;
  bool is_divided_ = false;    // The export has several shares, and is from another table.
  uint64_t max_sequence_ = 0;  // Of `parts_`.
};

}  // namespace

bool IsImportedSequence(uint64_t stored_sequence, uint64_t source_sequence) {
  return stored_sequence >= source_sequence &&
         (stored_sequence - source_sequence) % kSequenceOffsetUnit == 0;
}

Task<Result<ImportSequences>> PlanImportSequences(const NodeClient& node, Source& source,
                                                  const ImportRecord& record,
                                                  const ImportScope& scope,
                                                  const ImportOptions& options,
                                                  SequenceClaims& claims) {
  ImportSequencePlanner planner(node, record, scope, options, claims);
  co_return co_await planner.Plan(source);
}

}  // namespace deed
