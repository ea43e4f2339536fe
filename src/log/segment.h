// Reading one slot of a log, and sealing it.
#pragma once

#include <memory>

#include "attempt/reader.h"
#include "format/ids.h"
#include "format/records.pb.h"
#include "runtime/task.h"

namespace deed {

// Every segment is larger.
inline constexpr size_t kMaxSealBytes = kTrailerBytes + 6;

using SegmentPointer = std::shared_ptr<const pb::Segment>;

struct SlotObject {
  SegmentPointer segment;  // Null for a seal.
  // Every slot below it had a segment or a copy when this object was written.
  uint64_t durable_position = 0;
};

inline ObjectId GetSegmentId(const pb::Slot& slot) {
  return ObjectId::ForSegment({slot.log_id()}, slot.sequence());
}

// Returns what `segment` states about the slot after it.
pb::SegmentLink GetLink(const pb::Segment& segment);

// Returns the seal for slot `sequence` of a log whose first slot without a segment is
// `end_position` (S7).
ObjectBody EncodeSeal(uint64_t sequence, uint64_t end_position);

// Fails with kCorrupt unless `object` is the segment `id`.
Result<std::shared_ptr<pb::Segment>> ParseSegment(const ObjectId& id, const ObjectMetadata& object);

// Fails with kMissingObject for an empty slot. The last two parameters are those of ReadMetadata.
Task<Result<SlotObject>> ReadSlot(PoolAccess& pool, LogId log, uint64_t sequence,
                                  TimePoint deadline, size_t expected_bytes = kDefaultMetadataBytes,
                                  MemoryAdmission admit = nullptr);

}  // namespace deed
