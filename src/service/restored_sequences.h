// Keeps the sequences of a restore apart from the others in its target (S151).
#pragma once

#include <cstdint>
#include <vector>

#include "deed/view.h"
#include "format/restore.pb.h"
#include "service/part_iterator.h"

namespace deed {

// Returns an upper bound of the sequences in the state of `run`.
uint64_t GetMaxSourceSequence(const pb::RestoreRun& run);

// Lets the target of `request` assign only sequences above `max_sequence`. A later listing has each
// part that it has given a lower one.
Task<Status> ReserveSequences(NodeCore& core, const RestoreRequest& request, uint64_t max_sequence);

// Fails with kPreconditionFailed if `target` lacks a part of `source` that has one of
// `used_sequences`.
Task<Status> CheckAbsentSequences(const RestoreRequest& request, PartIterator source,
                                  PartIterator target, std::vector<uint64_t> used_sequences);

struct OtherSequences {
  const pb::RestoreRun* earlier_restart = nullptr;  // Of the same state.
  // Of other tables. They may still bind any sequence in their ranges.
  std::vector<pb::RestoreRun> unfinished_restarts = {};
  uint64_t target_index = 0;  // The version index of the target at some time during the request.
};

// Returns the offset of the earlier restart if `target` has a sequence in its range, and otherwise
// 0. If a part of `source` would then get the sequence of another name in `target`, or may get one
// of an unfinished restart, returns an offset that lifts all sequences of `source` above those.
// `source` may have more names than `request` selects. `max_sequence` bounds its sequences.
Task<Result<uint64_t>> FindSequenceOffset(const RestoreRequest& request, PartIterator source,
                                          uint64_t max_sequence, PartIterator target,
                                          OtherSequences others);

}  // namespace deed
