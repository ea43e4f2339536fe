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

// Returns the offset of `earlier_restart`, which may be null, if `target` has a sequence in its
// range, and otherwise 0. If a part of `source` would then get the sequence of another name in
// `target`, returns an offset that lifts all sequences of `source` above those of `target`, and
// above its version index, which was `target_index` at some time during this request.
Task<Result<uint64_t>> FindSequenceOffset(PartIterator source, PartIterator target,
                                          const pb::RestoreRun* earlier_restart,
                                          uint64_t target_index);

}  // namespace deed
