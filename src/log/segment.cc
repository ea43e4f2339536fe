#include "log/segment.h"

namespace deed {

Task<Result<SegmentPointer>> ReadSlot(PoolAccess& pool, LogId log, uint64_t sequence,
                                      TimePoint deadline, size_t expected_bytes) {
  const ObjectId id = ObjectId::ForSegment(log, sequence);
  const std::string key = id.ToKey();
  DEED_CO_ASSIGN_OR_RETURN(const ObjectMetadata object,
                           co_await ReadMetadata(pool, key, deadline, expected_bytes));
  if (object.trailer.kind == ObjectKind::kSeal) {
    co_return SegmentPointer();
  }
  auto segment = std::make_shared<pb::Segment>();
  DEED_CO_RETURN_IF_ERROR(ParseMetadata(key, object, ObjectKind::kSegment, *segment));
  if (GetSegmentId(segment->slot()) != id) {
    co_return MakeError(StatusCode::kCorrupt, "{}: corrupt object: it holds the segment {}", key,
                        GetSegmentId(segment->slot()).ToKey());
  }
  co_return SegmentPointer(std::move(segment));
}

}  // namespace deed
