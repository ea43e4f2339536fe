// Building and reading incremental checkpoints (S8).
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "attempt/pool_access.h"
#include "format/records.pb.h"
#include "log/log_options.h"
#include "log/segment.h"

namespace deed {

// A namespace and a term.
using TermKey = std::pair<std::string, uint64_t>;

// Returns the serialized SnapshotPieces of a state that was captured earlier. Thread-safe.
using SnapshotEncoder = std::move_only_function<std::vector<Cord>()>;

struct CheckpointInput {
  LogId log;
  pb::Checkpoint previous;
  // All segments from the position of `previous` on, serialized.
  std::vector<std::string> segments;
  // The states after `segments`. Required for each term that `previous` lacks.
  std::map<TermKey, SnapshotEncoder> snapshots;
  // Terms that no binding lists any more (S11).
  std::set<TermKey> dropped_terms;
};

struct BuiltCheckpoint {
  pb::Checkpoint metadata;
  Cord payload;
};

// Returns the checkpoint that follows `input.previous`. A term without a new snapshot keeps its
// sections and gains a delta. Performs no I/O.
BuiltCheckpoint BuildCheckpoint(CheckpointInput input);

// Returns the entry of a term, or null.
const pb::Checkpoint::TermState* FindTerm(const pb::Checkpoint& checkpoint, const TermKey& key);

// Returns true if reading the sections of `term` costs twice as much as reading a new snapshot of
// `snapshot_bytes` would.
bool IsSnapshotDue(const pb::Checkpoint::TermState& term, uint64_t snapshot_bytes,
                   const LogOptions& options);

// Returns true if most bytes of the retained checkpoints are no longer in use.
bool IsFullCheckpointDue(const pb::Checkpoint& checkpoint);

// Fails with kNotFound if the collector has deleted the checkpoint.
Task<Result<pb::Checkpoint>> ReadCheckpoint(PoolAccess& pool, LogId log, uint64_t number,
                                            TimePoint deadline);
Task<Result<Cord>> ReadSection(PoolAccess& pool, LogId log, pb::Checkpoint::Section section,
                               TimePoint deadline);

}  // namespace deed
