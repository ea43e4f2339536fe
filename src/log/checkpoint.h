// Reading incremental checkpoints (S8).
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <utility>

#include "attempt/reader.h"
#include "format/records.pb.h"
#include "log/log_options.h"
#include "log/segment.h"

namespace deed {

// A namespace and a term.
using TermKey = std::pair<std::string, uint64_t>;

inline uint64_t GetDecodedSize(const pb::Checkpoint::Section& section) {
  return std::max(section.size(), section.uncompressed_size());
}

// Returns the entry of a term, or null.
const pb::Checkpoint::TermState* FindTerm(const pb::Checkpoint& checkpoint, const TermKey& key);

// Returns true if reading the sections of `term` costs twice as much as reading a new snapshot of
// `snapshot_bytes` would.
bool IsSnapshotDue(const pb::Checkpoint::TermState& term, uint64_t snapshot_bytes,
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

}  // namespace deed
