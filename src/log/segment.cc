#include "log/segment.h"

#include <algorithm>

#include "format/change.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// Parsing this much takes about a millisecond.
constexpr size_t kMinOffloadedBytes = size_t{512} << 10;

Result<SlotObject> ParseSlot(const ObjectId& id, const ObjectMetadata& object) {
  if (object.trailer.kind == ObjectKind::kSeal) {
    pb::Seal seal;
    DEED_RETURN_IF_ERROR(ParseMetadata(id.ToKey(), object, ObjectKind::kSeal, seal));
    return SlotObject{nullptr,
                      id.GetNumber() - std::min<uint64_t>(id.GetNumber(), seal.distance())};
  }
  DEED_ASSIGN_OR_RETURN(const SegmentPointer segment, ParseSegment(id, object));
  return SlotObject{segment, segment->durable_position()};
}

}  // namespace

pb::SegmentLink GetLink(const pb::Segment& segment) {
  pb::SegmentLink link;
  link.set_attempt_id(segment.slot().attempt_id());
  link.set_repeat_distance(segment.next_repeat_distance());
  return link;
}

ObjectBody EncodeSeal(uint64_t sequence, uint64_t end_position) {
  DEED_CHECK(sequence >= end_position);
  pb::Seal seal;
  seal.set_distance(sequence - end_position);
  return {ObjectKind::kSeal, seal.SerializeAsString()};
}

Result<std::shared_ptr<pb::Segment>> ParseSegment(const ObjectId& id,
                                                  const ObjectMetadata& object) {
  const std::string key = id.ToKey();
  auto segment = std::make_shared<pb::Segment>();
  DEED_RETURN_IF_ERROR(ParseMetadata(key, object, ObjectKind::kSegment, *segment));
  if (GetSegmentId(segment->slot()) != id) {
    return MakeError(StatusCode::kCorrupt, "{}: corrupt object: it holds the segment {}", key,
                     GetSegmentId(segment->slot()).ToKey());
  }
  if (const Status status = ExpandSpanMappings(*segment); !status.ok()) {
    return AddContext(status, key);
  }
  segment->set_write_time_ms(object.modified_time_ms);
  return segment;
}

Task<Result<SlotObject>> ReadSlot(PoolAccess& pool, LogId log, uint64_t sequence,
                                  TimePoint deadline, size_t expected_bytes,
                                  MemoryAdmission admit) {
  const ObjectId id = ObjectId::ForSegment(log, sequence);
  DEED_CO_ASSIGN_OR_RETURN(
      ObjectMetadata object,
      co_await ReadMetadata(pool, id.ToKey(), deadline, expected_bytes, std::move(admit)));
  if (object.metadata.size() < kMinOffloadedBytes) {
    co_return ParseSlot(id, object);
  }
  auto parse = [id, object = std::move(object)] { return ParseSlot(id, object); };
  co_return co_await RunOnWorker(pool.runtime, std::move(parse));
}

}  // namespace deed
