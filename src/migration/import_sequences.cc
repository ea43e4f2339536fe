#include "migration/import_sequences.h"

#include <algorithm>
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
#include "migration/source_parts.h"
#include "service/sequence_offsets.h"

namespace deed {
namespace {

uint64_t FindLastFullDropIndex(const ShardDrops& drops) {
  uint64_t index = 0;
  for (const pb::DropHistory& history : drops.histories) {
    for (int entry = 0; entry < history.indexes_size(); ++entry) {
      index = GetNameSize(history.prefix_digests(entry)) == 0
                  ? std::max(index, history.indexes(entry))
                  : index;
    }
  }
  return index;
}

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
    claims_.SetRun(scope_.summary.table_id,
                   fmt::format("{} {} {} {}", scope_.summary.id, scope_.share.number,
                               scope_.share.count, options_.selection.prefix));
    const std::string target_id =
        (co_await node_.DescribePool()).id + "/" + options_.namespace_name;
    is_divided_ = scope_.summary.has_shares && scope_.summary.table_id != target_id;
    // Only a comparison that follows the reservation and the claim of its offset counts.
    for (std::optional<uint64_t> claimed_offset;;) {
      DEED_CO_ASSIGN_OR_RETURN(const Comparison comparison, co_await CompareParts());
      const uint64_t offset = comparison.offset;
      const bool is_final = !comparison.has_pending_parts || offset == claimed_offset;
      if (offset != comparison.stored_offset &&
          (offset > 0 || (is_divided_ && offset == claimed_offset))) {
        DEED_CO_RETURN_IF_ERROR(co_await record_.StoreSequenceOffset(GetSourceId(), offset));
      }
      if (is_final) {
        co_return ImportSequences{offset, offset + max_sequence_};
      }
      // A new offset is far above the index. Its reservation would raise that of other shares.
      if (!comparison.is_new_offset) {
        DEED_CO_RETURN_IF_ERROR(co_await ReserveSequences(offset + max_sequence_));
      }
      DEED_CO_RETURN_IF_ERROR(
          co_await claims_.StoreClaim({offset, offset + max_sequence_}, comparison.index));
      claimed_offset = offset;
    }
  }

 private:
  struct ExportedPart {
    size_t name_hash = 0;
    uint64_t sequence = 0;
    bool has_prefix = false;  // So one of the shares of this run may bind it.
  };

  struct Comparison {
    uint64_t offset = 0;
    std::optional<uint64_t> stored_offset = {};  // That of the source's marker.
    uint64_t index = 0;                          // The greatest version index of the namespace.
    bool has_pending_parts = false;
    bool is_new_offset = false;
  };

  // A share on its own disk recognizes neither the parts of the other shares, nor those of an
  // export of another prefix. So all divided exports of one table have one offset.
  std::string GetSourceId() const {
    return is_divided_ ? scope_.summary.table_id : scope_.summary.id;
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

  Task<Result<Comparison>> CompareParts() {
    // The index is read first, so that it is not that of a share whose parts the listing lacks.
    DEED_CO_ASSIGN_OR_RETURN(const ShardDrops drops,
                             co_await node_.ReadDrops(options_.namespace_name));
    const uint64_t index = std::ranges::max(drops.fence.indexes());
    uint64_t max_used_sequence = index;
    // The claims precede the parts, since a run releases its claim after its last put.
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<SequenceClaims::Range> claimed_ranges,
                             co_await claims_.ListOtherRanges(FindLastFullDropIndex(drops)));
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
    DEED_CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> stored_offset,
                             co_await record_.ReadSequenceOffset(GetSourceId()));

    uint64_t offset = stored_offset.value_or(0);
    // It then decides for all shares, which may have any sequence in the range.
    bool is_first_share = is_divided_ && scope_.summary.lacks_indexes && !stored_offset;
    std::ranges::sort(assigned_sequences);
    std::vector<uint64_t> pending_sequences;
    std::vector<uint64_t> later_sequences;  // Of the absent parts of other prefixes.
    for (const ExportedPart& part : parts_) {
      bool is_pending = true;
      if (const auto stored = stored_sequences.find(part.name_hash);
          stored != stored_sequences.end()) {
        is_pending = part.has_prefix && options_.overwrites;
        const bool is_imported = IsImportedSequence(stored->second, part.sequence);
        offset = std::max(offset, is_imported ? stored->second - part.sequence : 0);
        is_first_share = is_first_share && !is_imported;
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
    }

    std::ranges::sort(pending_sequences);
    const auto is_repeated = [&](uint64_t sequence) {
      return sequence > offset &&
             (is_first_share ? sequence - offset <= max_sequence_
                             : std::ranges::binary_search(pending_sequences, sequence - offset));
    };
    const auto is_assigned = [&](uint64_t sequence) {
      return std::ranges::binary_search(assigned_sequences, sequence + offset);
    };
    const bool is_claimed = std::ranges::any_of(claimed_ranges, [&](SequenceClaims::Range range) {
      return range.offset < offset + max_sequence_ && offset < range.max_sequence;
    });
    if (pending_sequences.empty() ||
        (!is_claimed && std::ranges::none_of(std::views::values(stored_sequences), is_repeated) &&
         std::ranges::none_of(later_sequences, is_assigned))) {
      co_return Comparison{offset, stored_offset, index, !pending_sequences.empty()};
    }
    // Another share may reserve these sequences, and writers take further ones until the first put.
    max_used_sequence = std::max(max_used_sequence, offset + max_sequence_);
    for (const SequenceClaims::Range& range : claimed_ranges) {
      max_used_sequence = std::max(max_used_sequence, range.max_sequence);
    }
    // Two runs that have seen each other's claim are unlikely to choose the same offset again.
    const uint64_t spread =
        is_claimed ? ComputeSha256(fmt::format("{} {}", scope_.summary.table_id, offset))[0] % 16
                   : 0;
    co_return Comparison{GetOffsetAbove(max_used_sequence) + spread * kSequenceOffsetUnit,
                         stored_offset, index, /*has_pending_parts=*/true, /*is_new_offset=*/true};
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
