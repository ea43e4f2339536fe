// Reading one slot of a log.
#pragma once

#include <memory>

#include "attempt/reader.h"
#include "format/ids.h"
#include "format/records.pb.h"
#include "runtime/task.h"

namespace deed {

using SegmentPointer = std::shared_ptr<const pb::Segment>;

inline ObjectId GetSegmentId(const pb::Slot& slot) {
  return ObjectId::ForSegment({slot.log_id()}, slot.sequence());
}

// Returns the position below which the object in slot `sequence` shows every slot to have held a
// segment. `segment` is null for a seal, which is created only in the first empty slot (S7).
inline uint64_t GetProvenPosition(uint64_t sequence, const SegmentPointer& segment) {
  return segment == nullptr ? sequence : segment->proven_position();
}

// Returns the records of the segment in a slot, or null for a seal. Fails with kMissingObject for
// an empty slot. The last two parameters are those of ReadMetadata.
Task<Result<SegmentPointer>> ReadSlot(PoolAccess& pool, LogId log, uint64_t sequence,
                                      TimePoint deadline,
                                      size_t expected_bytes = kDefaultMetadataBytes,
                                      MemoryAdmission admit = nullptr);

}  // namespace deed
