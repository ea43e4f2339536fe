#include "replica/stored_parts.h"

#include <algorithm>
#include <optional>

#include "log/name_index.h"
#include "replica/section_reader.h"

namespace deed {
namespace {

constexpr size_t kMaxIndexReadsInFlight = 96;
constexpr size_t kMaxSectionsPerLookup = 32;

// Returns the entries for those of `names` that `piece` binds or unbinds.
StoredParts::PartsByName SelectParts(const std::set<std::string>& names,
                                     const pb::SnapshotPiece& piece) {
  StoredParts::PartsByName parts;
  for (const std::string& name : piece.removed_names()) {
    if (names.contains(name)) {
      parts[name] = nullptr;
    }
  }
  for (const pb::Part& part : piece.parts()) {
    if (names.contains(part.name())) {
      parts[part.name()] = SerializePart(part);
    }
  }
  return parts;
}

}  // namespace

Task<Status> StoredParts::ReadIndexes(TimePoint deadline) {
  const pb::Checkpoint::TermState& entry = term_.entry;
  const auto is_in_term = [count = entry.snapshot_size() + entry.deltas_size()](uint32_t index) {
    return std::cmp_less(index, count);
  };
  const auto validate = [is_in_term](pb::NameIndex index) {
    const bool is_valid = index.fingerprints_size() == index.section_indexes_size() &&
                          std::ranges::all_of(index.section_indexes(), is_in_term);
    return is_valid ? std::optional(std::move(index)) : std::nullopt;
  };
  indexes_.resize(entry.name_indexes_size());
  const auto read = [&](size_t position) -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(std::optional<pb::NameIndex> index,
                             co_await ReadAndConvertSection<pb::NameIndex>(
                                 pool_, term_.log, entry.name_indexes(static_cast<int>(position)),
                                 TrafficClass::kBulk, deadline, validate));
    if (!index) {
      co_return MakeError(StatusCode::kCorrupt, "corrupt checkpoint: a name index is malformed");
    }
    indexes_[position] = *std::move(index);
    co_return Status();
  };
  co_return co_await RunInParallel(pool_.runtime, indexes_.size(), kMaxIndexReadsInFlight, read);
}

Task<Result<StoredParts::PartsByName>> StoredParts::FindParts(std::set<std::string> names,
                                                              TimePoint deadline) const {
  PartsByName parts;
  std::set<uint32_t> index_set;
  for (const std::string& name : names) {
    parts[name] = nullptr;
    for (const pb::NameIndex& index : indexes_) {
      FindSections(index, name, index_set);
    }
    if (index_set.size() > kMaxSectionsPerLookup) {
      co_return MakeError(StatusCode::kTooLarge, "the names are in more than {} sections",
                          kMaxSectionsPerLookup);
    }
  }
  const std::vector<int> section_indexes(index_set.begin(), index_set.end());
  std::vector<PartsByName> results(section_indexes.size());
  const auto select = [names](const pb::SnapshotPiece& piece) { return SelectParts(names, piece); };
  const auto read = [&](size_t position) -> Task<Status> {
    const pb::Checkpoint::TermState& entry = term_.entry;
    const int index = section_indexes[position];
    pool_.runtime.Count<"node.lookup_sections_read">();
    DEED_CO_ASSIGN_OR_RETURN(
        results[position],
        co_await ReadAndConvertSection<pb::SnapshotPiece>(
            pool_, term_.log,
            index < entry.snapshot_size() ? entry.snapshot(index)
                                          : entry.deltas(index - entry.snapshot_size()),
            TrafficClass::kControl, deadline, select));
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(pool_.runtime, results.size(), kMaxSectionsPerLookup, read));
  for (PartsByName& result : results) {  // The newest section decides.
    for (auto& [name, part] : result) {
      parts[name] = std::move(part);
    }
  }
  co_return parts;
}

}  // namespace deed
