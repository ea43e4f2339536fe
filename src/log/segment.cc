#include "log/segment.h"

#include "runtime/combinators.h"

namespace deed {
namespace {

// Parsing this much takes about a millisecond.
constexpr size_t kMinOffloadedBytes = size_t{512} << 10;

Result<SegmentPointer> ParseSegment(const ObjectId& id, const ObjectMetadata& object) {
  const std::string key = id.ToKey();
  auto segment = std::make_shared<pb::Segment>();
  DEED_RETURN_IF_ERROR(ParseMetadata(key, object, ObjectKind::kSegment, *segment));
  if (GetSegmentId(segment->slot()) != id) {
    return MakeError(StatusCode::kCorrupt, "{}: corrupt object: it holds the segment {}", key,
                     GetSegmentId(segment->slot()).ToKey());
  }
  return SegmentPointer(std::move(segment));
}

}  // namespace

Task<Result<SegmentPointer>> ReadSlot(PoolAccess& pool, LogId log, uint64_t sequence,
                                      TimePoint deadline, size_t expected_bytes,
                                      MemoryAdmission admit) {
  const ObjectId id = ObjectId::ForSegment(log, sequence);
  DEED_CO_ASSIGN_OR_RETURN(
      ObjectMetadata object,
      co_await ReadMetadata(pool, id.ToKey(), deadline, expected_bytes, std::move(admit)));
  if (object.trailer.kind == ObjectKind::kSeal) {
    co_return SegmentPointer();
  }
  if (object.metadata.size() < kMinOffloadedBytes) {
    co_return ParseSegment(id, object);
  }
  auto parse = [id, object = std::move(object)] { return ParseSegment(id, object); };
  co_return co_await RunOnWorker(pool.runtime, std::move(parse));
}

}  // namespace deed
