// Reading incremental checkpoints (S8).
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <set>
#include <string>
#include <utility>

#include "attempt/reader.h"
#include "format/records.pb.h"
#include "log/log_options.h"
#include "log/reference_deltas.h"
#include "log/segment.h"

namespace deed {

// A namespace and a term.
using TermKey = std::pair<std::string, uint64_t>;

// Inserts the terms of a checkpoint's states, or of a segment's changes.
template <typename Entries>
void InsertTerms(const Entries& entries, std::set<TermKey>& terms) {
  for (const auto& entry : entries) {
    terms.emplace(entry.namespace_name(), entry.term());
  }
}

inline uint64_t GetDecodedSize(const pb::Checkpoint::Section& section) {
  return std::max(section.size(), section.uncompressed_size());
}

// Returns the lowest number of a checkpoint that a load of `checkpoint` needs; 0 for the default.
inline uint64_t GetOldestRetainedNumber(const pb::Checkpoint& checkpoint) {
  return checkpoint.retained().empty() ? 0 : checkpoint.retained(0).number();
}

inline auto GetSectionLists(const pb::Checkpoint::TermState& term) {
  return std::array{&term.snapshot(), &term.deltas(), &term.summary(), &term.name_indexes()};
}

// Returns the entry of a term, or null.
const pb::Checkpoint::TermState* FindTerm(const pb::Checkpoint& checkpoint, const TermKey& key);

// The same, but returns null for a continuation too.
inline const pb::Checkpoint::TermState* FindSnapshot(const pb::Checkpoint& checkpoint,
                                                     const TermKey& key) {
  const pb::Checkpoint::TermState* term = FindTerm(checkpoint, key);
  return term == nullptr || term->is_continuation() ? nullptr : term;
}

// Returns the cost of reading the sections of `term`, relative to that of a new snapshot of
// `snapshot_bytes`.
double GetReadCostRatio(const pb::Checkpoint::TermState& term, uint64_t snapshot_bytes,
                        const LogOptions& options);

// Returns true if most bytes of the retained checkpoints are no longer in use.
bool IsFullCheckpointDue(const pb::Checkpoint& checkpoint);

// Fails with kMissingObject if the collector has deleted the checkpoint.
Task<Result<pb::Checkpoint>> ReadCheckpoint(PoolAccess& pool, LogId log, uint64_t number,
                                            TimePoint deadline,
                                            size_t expected_bytes = kDefaultMetadataBytes);
Task<Result<Cord>> ReadSection(PoolAccess& pool, LogId log, pb::Checkpoint::Section section,
                               TrafficClass traffic_class, TimePoint deadline);

// Returns the serialized message in `bytes`, which are the stored range of `section`.
Result<std::string> DecodeSection(const pb::Checkpoint::Section& section, std::string bytes);

// Reads the entry of `checkpoint.reference_sections()` with `index`. Fails with kCorrupt if it is
// missing, so the collector must not have folded a later checkpoint.
Task<Result<ReferenceDeltaList>> ReadReferenceSection(PoolAccess& pool,
                                                      const pb::Checkpoint& checkpoint, int index,
                                                      TimePoint deadline);

}  // namespace deed
