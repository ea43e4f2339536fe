#include "migration/import_sequences.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/errors.h"
#include "migration/source_parts.h"

namespace deed {
namespace {

// Each offset is a multiple of it, so shares that start beside writers compute the same one.
constexpr uint64_t kImportOffsetUnit = uint64_t{1} << 32;

}  // namespace

bool IsImportedSequence(uint64_t stored_sequence, uint64_t source_sequence) {
  return stored_sequence >= source_sequence &&
         (stored_sequence - source_sequence) % kImportOffsetUnit == 0;
}

Task<Result<ImportSequences>> PlanImportSequences(const NodeClient& node, Source& source,
                                                  const ImportOptions& options) {
  const std::hash<std::string> hash_name;
  // By the hash of the name. The pass over the export leaves only the parts of other origins.
  std::unordered_map<size_t, uint64_t> stored_sequences;
  uint64_t max_stored_sequence = 0;
  const auto add_stored_part = [&](const PartInfo& part) {
    stored_sequences[hash_name(part.name)] = part.sequence;
    max_stored_sequence = std::max(max_stored_sequence, part.sequence);
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await node.VisitParts(options.namespace_name, {}, add_stored_part));

  ImportSequences plan;
  std::vector<uint64_t> pending_sequences;  // Of the parts that any share may bind.
  const auto add_source_part = [&](PlainPart part, Status /*error*/) -> Task<Status> {
    if (part.sequence == 0) {
      co_return Status();
    }
    plan.max_sequence = std::max(plan.max_sequence, part.sequence);
    const auto stored = stored_sequences.find(hash_name(part.name));
    const bool is_stored = stored != stored_sequences.end();
    const bool is_imported = is_stored && IsImportedSequence(stored->second, part.sequence);
    const bool is_pending =
        part.name.starts_with(options.selection.prefix) && (!is_stored || options.overwrites);
    if (is_imported) {
      plan.offset = std::max(plan.offset, stored->second - part.sequence);
    }
    if (is_pending && !stored_sequences.empty()) {
      pending_sequences.push_back(part.sequence);
    }
    if (is_imported || (is_stored && is_pending)) {
      stored_sequences.erase(stored);
    }
    co_return Status();
  };
  const Selection all_names{.allows_empty = true};
  const Status status = co_await VisitSourceParts(node.runtime(), source, options.part_depth,
                                                  all_names, options.checks_md5, add_source_part);
  // The import reports a damaged index when it gets there, after the parts before it.
  if (IsTransient(status.code())) {
    co_return status;
  }

  std::ranges::sort(pending_sequences);
  const auto is_repeated = [&](uint64_t sequence) {
    return sequence > plan.offset &&
           std::ranges::binary_search(pending_sequences, sequence - plan.offset);
  };
  if (std::ranges::any_of(std::views::values(stored_sequences), is_repeated)) {
    // The writers of the namespace take further sequences until the first transaction.
    plan.offset = (max_stored_sequence / kImportOffsetUnit + 2) * kImportOffsetUnit;
  }
  plan.max_sequence += plan.offset;
  co_return plan;
}

}  // namespace deed
