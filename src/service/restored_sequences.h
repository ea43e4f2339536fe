// Keeps the sequences of a restore apart from the others in its target (S151).
#pragma once

#include <cstdint>
#include <vector>

#include "deed/view.h"
#include "format/restore.pb.h"
#include "format/shards.pb.h"
#include "service/part_iterator.h"
#include "service/sequence_offsets.h"

namespace deed {

// Returns an upper bound of the sequences in the state of `run`.
uint64_t GetMaxSourceSequence(const pb::RestoreRun& run);
// Fails with kInvalidArgument if that bound would raise the target's sequences without a reason.
// The revision may be from the caller, and the listing of a prefix does not check all shards.
Task<Status> CheckMaxSourceSequence(NodeCore& core, const RestoreRequest& request,
                                    uint64_t max_sequence, TimePoint deadline);

SequenceRange GetSequenceRange(const pb::RestoreRun& run);
// Returns false if `run` is finished, or if one of `drops`, those of its target, has ended it.
bool MayBindSequences(const pb::RestoreRun& run, const ShardDrops& drops);

// Returns the greatest version index that both a drop of all names and a copy follow in the
// namespace with `drops`, or 0. A copy alone may be a merge that states a sequence.
uint64_t FindIndexBeforeRefill(const ShardDrops& drops);
// Returns true if the namespace with `properties` and `drops` was never transferred or refilled.
bool HasHadOneTable(const pb::Properties& properties, const ShardDrops& drops);

struct ImportRanges {
  std::vector<SequenceRange> of_other_tables;
  std::vector<SequenceRange> of_source_name;  // That namespace has had several tables.
};

// Returns the ranges that imports have claimed in the target of `request` since the last drop of
// all names in `drops`, if they may have the sequences of other parts than those of the state of
// `run`. A later listing has the parts of the imports that have released theirs.
Task<Result<ImportRanges>> ListImportRanges(Runtime& runtime, NodeCore& core,
                                            const RestoreRequest& request,
                                            const pb::RestoreRun& run, const ShardDrops& drops);

// Lets the target of `request` assign only sequences above `max_sequence`. A later listing has each
// part that it has given a lower one.
Task<Status> ReserveSequences(NodeCore& core, const RestoreRequest& request, uint64_t max_sequence);

// Fails with kPreconditionFailed if `target` lacks a part of `source` that has one of
// `used_sequences`.
Task<Status> CheckAbsentSequences(const RestoreRequest& request, PartIterator source,
                                  PartIterator target, std::vector<uint64_t> used_sequences);

struct OtherSequences {
  const pb::RestoreRun* earlier_restart = nullptr;  // Of the same state.
  // The prefix digests of all earlier restarts of the state, unless it is the target's own.
  std::vector<uint64_t> restarted_prefixes = {};
  // Of the unfinished imports, and of the unfinished restarts of other tables.
  std::vector<SequenceRange> claimed_ranges = {};
  // ImportRanges::of_source_name. They count unless the target has a part of the state.
  std::vector<SequenceRange> source_name_ranges = {};
  uint64_t target_index = 0;  // The version index of the target at some time during the request.
};

// Returns the offset of the earlier restart if `target` has a sequence in its range, and otherwise
// 0. If a part of `source` would then get the sequence of another name in `target`, or may get one
// of a claimed range, returns an offset that lifts all sequences of `source` above those. Fails
// with kPreconditionFailed if that would reorder the parts of a restarted prefix and of a further
// one. `source` may have more names than `request` selects. `max_sequence` bounds its sequences.
Task<Result<uint64_t>> FindSequenceOffset(const RestoreRequest& request, PartIterator source,
                                          uint64_t max_sequence, PartIterator target,
                                          OtherSequences others);

}  // namespace deed
