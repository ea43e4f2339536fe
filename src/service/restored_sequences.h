// Keeps the sequences of a restore apart from the others in its target (S151).
#pragma once

#include <cstdint>

#include "format/restore.pb.h"
#include "service/part_iterator.h"

namespace deed {

// Returns an upper bound of the sequences that `run` states.
uint64_t GetMaxRestoredSequence(const pb::RestoreRun& run);

// Returns 0 unless a part of `source` has the sequence of another name in `target`. Otherwise
// returns an offset that lifts all sequences of `source` above those of `target`.
Task<Result<uint64_t>> FindSequenceOffset(PartIterator source, PartIterator target);

}  // namespace deed
