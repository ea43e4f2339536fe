#include "migration/import_sequences.h"

#include <algorithm>
#include <memory>
#include <ranges>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "catalog/drop_history.h"
#include "catalog/sequence_reservation.h"
#include "copy/outcome_status.h"
#include "migration/source_parts.h"

namespace deed {
namespace {

// Each offset is a multiple of it, so shares that start beside writers compute the same one.
constexpr uint64_t kImportOffsetUnit = uint64_t{1} << 32;

class ImportSequencePlanner {
 public:
  ImportSequencePlanner(const NodeClient& node, const ImportRecord& record,
                        const ImportScope& scope, const ImportOptions& options)
      : node_(node), record_(record), scope_(scope), options_(options) {}

  Task<Result<ImportSequences>> Plan(Source& source) {
    DEED_CO_RETURN_IF_ERROR(co_await ReadExport(source));
    if (parts_.empty()) {
      co_return ImportSequences();
    }
    DEED_CO_ASSIGN_OR_RETURN(Comparison comparison, co_await CompareParts());
    if (comparison.needs_reservation) {
      DEED_CO_RETURN_IF_ERROR(co_await ReserveSequences(comparison.offset + max_sequence_));
      // A higher offset is new, or that of a share whose transaction has raised the index.
      DEED_CO_ASSIGN_OR_RETURN(comparison, co_await CompareParts());
    }
    if (comparison.offset > comparison.stored_offset) {
      DEED_CO_RETURN_IF_ERROR(
          co_await record_.StoreSequenceOffset(scope_.summary.id, comparison.offset));
    }
    co_return ImportSequences{comparison.offset, comparison.offset + max_sequence_};
  }

 private:
  struct ExportedPart {
    size_t name_hash = 0;
    uint64_t sequence = 0;
    bool has_prefix = false;  // So one of the shares may bind it.
  };

  struct Comparison {
    uint64_t offset = 0;
    uint64_t stored_offset = 0;      // That of the export's marker.
    bool needs_reservation = false;  // A writer may still take the sequence of a pending part.
  };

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
      max_sequence_ |= kImportOffsetUnit - 1;
    }
    // The import reports a damaged index when it gets there, after the parts before it.
    co_return IsTransient(status.code()) ? status : Status();
  }

  Task<Result<Comparison>> CompareParts() const {
    // The index is read first, so that it is not that of a share whose parts the listing lacks.
    DEED_CO_ASSIGN_OR_RETURN(const ShardDrops drops,
                             co_await node_.ReadDrops(options_.namespace_name));
    uint64_t max_used_sequence = std::ranges::max(drops.fence.indexes());
    // By the hash of the name. The pass over the export leaves only the parts of other origins.
    std::unordered_map<size_t, uint64_t> stored_sequences;
    const auto add_stored_part = [&](const PartInfo& part) {
      stored_sequences[record_.HashPartName(part.name)] = part.sequence;
      max_used_sequence = std::max(max_used_sequence, part.sequence);
      return Status();
    };
    DEED_CO_RETURN_IF_ERROR(
        co_await node_.VisitParts(options_.namespace_name, {}, add_stored_part));
    ImportRecord::MarkerStates markers;
    if (!stored_sequences.empty() && options_.removed_part_policy != RemovedPartPolicy::kImport) {
      DEED_CO_ASSIGN_OR_RETURN(markers, co_await record_.ListMarkerStates());
    }
    // The parts with the offset may have been merged, or may be those of another disk.
    DEED_CO_ASSIGN_OR_RETURN(const uint64_t stored_offset,
                             co_await record_.ReadSequenceOffset(scope_.summary.id));

    uint64_t offset = stored_offset;
    std::vector<uint64_t> pending_sequences;
    for (const ExportedPart& part : parts_) {
      bool is_pending = part.has_prefix;
      if (const auto stored = stored_sequences.find(part.name_hash);
          stored != stored_sequences.end()) {
        is_pending = is_pending && options_.overwrites;
        const bool is_imported = IsImportedSequence(stored->second, part.sequence);
        offset = std::max(offset, is_imported ? stored->second - part.sequence : 0);
        if (is_imported || is_pending) {
          stored_sequences.erase(stored);
        }
      } else if (const auto marker = markers.find(part.name_hash); marker != markers.end()) {
        // The merge that has replaced the part may have stated its sequence.
        is_pending = is_pending && marker->second && scope_.imports_retired_names;
      }
      if (is_pending) {
        pending_sequences.push_back(part.sequence);
      }
    }

    std::ranges::sort(pending_sequences);
    const auto is_repeated = [&](uint64_t sequence) {
      return sequence > offset && std::ranges::binary_search(pending_sequences, sequence - offset);
    };
    if (std::ranges::none_of(std::views::values(stored_sequences), is_repeated)) {
      co_return Comparison{offset, stored_offset, /*needs_reservation=*/!pending_sequences.empty()};
    }
    // Another share may reserve these sequences, and writers take further ones until the first put.
    max_used_sequence = std::max(max_used_sequence, offset + max_sequence_);
    co_return Comparison{(max_used_sequence / kImportOffsetUnit + 2) * kImportOffsetUnit};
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
  std::vector<ExportedPart> parts_;
  uint64_t max_sequence_ = 0;  // Of `parts_`.
};

}  // namespace

bool IsImportedSequence(uint64_t stored_sequence, uint64_t source_sequence) {
  return stored_sequence >= source_sequence &&
         (stored_sequence - source_sequence) % kImportOffsetUnit == 0;
}

Task<Result<ImportSequences>> PlanImportSequences(const NodeClient& node, Source& source,
                                                  const ImportRecord& record,
                                                  const ImportScope& scope,
                                                  const ImportOptions& options) {
  ImportSequencePlanner planner(node, record, scope, options);
  co_return co_await planner.Plan(source);
}

}  // namespace deed
