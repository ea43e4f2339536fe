// The copies of unproven segments that later segments of their log carry (S29).
//
// A copy is a whole object: the segment's own payload, its metadata and its trailer. So locations
// keep their offsets, and name the slot whether or not the segment ever reaches it.
#pragma once

#include <cstdint>

#include "log/segment.h"

namespace deed {

// Returns the copy of `object`, the stored form of `segment`.
Cord EncodeCopy(const pb::Segment& segment, const Cord& object);

// Returns the entry of `carrier` for the slot `sequence`, or null.
const pb::Segment::Copy* FindCopy(const pb::Segment& carrier, uint64_t sequence);

// Returns the records in a copy that `carrier` holds.
Task<Result<SegmentPointer>> ReadCopiedSegment(PoolAccess& pool, const pb::Segment& carrier,
                                               const pb::Segment::Copy& copy, TimePoint deadline);

// For a slot that was found empty or sealed: returns the bytes of its segment from a carrier or
// from the preserved copy. Fails with kMissingObject if there is neither.
Task<Result<Cord>> ReadCopy(PoolAccess& pool, ObjectId segment, TimePoint deadline);

// The same without the carriers.
Task<Result<Cord>> ReadStoredCopy(PoolAccess& pool, ObjectId segment, TimePoint deadline);

// Returns the records of a segment that took effect, from its slot or from a copy. Fails with
// kMissingObject once it is collected. `admit` is that of ReadMetadata.
Task<Result<SegmentPointer>> ReadSegment(PoolAccess& pool, LogId log, uint64_t sequence,
                                         TimePoint deadline, MemoryAdmission admit = nullptr);

// Stores the copy of `segment` under a key of its own, so that its carriers may be deleted.
Task<Status> PreserveCopy(PoolAccess& pool, ObjectId segment, TimePoint deadline);

}  // namespace deed
