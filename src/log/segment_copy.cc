#include "log/segment_copy.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "attempt/replacement.h"
#include "attempt/resolver.h"
#include "log/log_options.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

Task<Result<Cord>> ReadCarriedBytes(PoolAccess& pool, const pb::Segment& carrier,
                                    const pb::Segment::Copy& copy, TimePoint deadline) {
  const auto verify = [&](const GetReply& reply) {
    if (reply.object_size <= kMaxSealBytes) {
      return MakeError(StatusCode::kMissingObject, "the segment was collected");
    }
    return reply.body.size() == copy.size() && ComputeCrc32c(reply.body) == copy.crc32c()
               ? Status()
               : MakeError(StatusCode::kCorrupt,
                           "corrupt object: its copy of slot {} fails its checksum",
                           copy.sequence());
  };
  GetRequest request{.key = GetSegmentId(carrier.slot()).ToKey(),
                     .range = ByteRange{.offset = copy.offset(), .length = copy.size()}};
  DEED_CO_ASSIGN_OR_RETURN(GetReply reply,
                           co_await ReadVerified(pool, std::move(request), verify, deadline));
  co_return std::move(reply.body);
}

Task<Result<Cord>> ReadFromCarrier(PoolAccess& pool, ObjectId segment, uint32_t distance,
                                   TimePoint deadline) {
  const Result<SlotObject> slot =
      co_await ReadSlot(pool, segment.GetLog(), segment.GetNumber() + distance, deadline);
  // Usually the segment was collected, and a damaged neighbor must not hide that.
  DEED_CO_RETURN_IF_ERROR(IsDamage(slot.code()) ? Status() : slot.status());
  const SegmentPointer carrier = slot.ok() ? slot->segment : nullptr;
  const pb::Segment::Copy* copy = carrier ? FindCopy(*carrier, segment.GetNumber()) : nullptr;
  if (copy == nullptr) {
    co_return MakeError(StatusCode::kMissingObject, "{} does not exist", segment.ToKey());
  }
  co_return co_await ReadCarriedBytes(pool, *carrier, *copy, deadline);
}

Task<Result<Cord>> ReadWholeSegment(PoolAccess& pool, std::string key, TimePoint deadline) {
  const auto verify = [&](const GetReply& reply) -> Status {
    DEED_ASSIGN_OR_RETURN(const Trailer trailer, DecodeTrailer(reply.body));
    if (trailer.kind == ObjectKind::kSeal) {
      return MakeError(StatusCode::kMissingObject, "the slot holds a seal");
    }
    return DecodeMetadata(reply.body, trailer).status();
  };
  DEED_CO_ASSIGN_OR_RETURN(GetReply reply,
                           co_await ReadVerified(pool, {.key = key}, verify, deadline));
  co_return std::move(reply.body);
}

// Returns the first success, or else an error that shows more than an absence.
Task<Result<Cord>> TakeFirstSuccess(std::vector<Future<Result<Cord>>> reads) {
  std::optional<Status> error;
  for (const Future<Result<Cord>>& read : reads) {
    Result<Cord> bytes = co_await read.Take();
    if (bytes.ok()) {
      co_return bytes;
    }
    if (!error || error->code() == StatusCode::kMissingObject) {
      error = bytes.status();
    }
  }
  co_return error.value_or(Status());
}

Result<ObjectMetadata> DecodeObject(const Cord& bytes) {
  ObjectMetadata object;
  DEED_ASSIGN_OR_RETURN(object.trailer, DecodeTrailer(bytes));
  DEED_ASSIGN_OR_RETURN(object.metadata, DecodeMetadata(bytes, object.trailer));
  object.payload_size = bytes.size() - object.metadata.size() - kTrailerBytes;
  return object;
}

Result<SegmentPointer> DecodeCopy(const ObjectId& id, const Cord& bytes) {
  DEED_ASSIGN_OR_RETURN(const ObjectMetadata object, DecodeObject(bytes));
  DEED_ASSIGN_OR_RETURN(std::shared_ptr<pb::Segment> segment, ParseSegment(id, object));
  segment->clear_copies();  // Only the original holds them.
  return SegmentPointer(std::move(segment));
}

}  // namespace

Cord EncodeCopy(const pb::Segment& segment, const Cord& object) {
  if (segment.copies().empty()) {
    return object;
  }
  Cord copy = object.Subcord(0, segment.copies(0).offset());
  copy.Append(object.Subcord(segment.payload_size(), object.size()));
  return copy;
}

const pb::Segment::Copy* FindCopy(const pb::Segment& carrier, uint64_t sequence) {
  const auto copy = std::ranges::find(carrier.copies(), sequence, &pb::Segment::Copy::sequence);
  return copy == carrier.copies().end() ? nullptr : &*copy;
}

Task<Result<SegmentPointer>> ReadCopiedSegment(PoolAccess& pool, const pb::Segment& carrier,
                                               const pb::Segment::Copy& copy, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const Cord bytes,
                           co_await ReadCarriedBytes(pool, carrier, copy, deadline));
  pool.runtime.Count<"log.copies_loaded">();
  co_return DecodeCopy(ObjectId::ForSegment({carrier.slot().log_id()}, copy.sequence()), bytes);
}

// A carrier is deleted only once the slot or the preserved copy holds the segment, so those are
// read last.
Task<Result<Cord>> ReadCopy(PoolAccess& pool, ObjectId segment, TimePoint deadline) {
  TaskScope scope(pool.runtime);
  std::vector<Future<Result<Cord>>> reads;
  for (uint32_t distance = 1; distance <= kMaxRepeatDistance; ++distance) {
    reads.push_back(SpawnFuture(scope, ReadFromCarrier(pool, segment, distance, deadline)));
  }
  Result<Cord> bytes = co_await TakeFirstSuccess(std::exchange(reads, {}));
  if (!bytes.ok()) {
    reads.push_back(SpawnFuture(scope, ReadStoredCopy(pool, segment, deadline)));
    reads.emplace_back().Set(std::move(bytes));
    bytes = co_await TakeFirstSuccess(std::move(reads));
  }
  pool.runtime.Count<"log.copies_read">(bytes.ok() ? 1 : 0);
  co_return bytes;
}

Task<Result<Cord>> ReadStoredCopy(PoolAccess& pool, ObjectId segment, TimePoint deadline) {
  TaskScope scope(pool.runtime);
  co_return co_await TakeFirstSuccess(
      {SpawnFuture(scope, ReadWholeSegment(pool, segment.ToKey(), deadline)),
       SpawnFuture(scope, ReadWholeSegment(pool, segment.ToCopyKey(), deadline))});
}

Task<Result<SegmentPointer>> ReadSegment(PoolAccess& pool, LogId log, uint64_t sequence,
                                         TimePoint deadline, MemoryAdmission admit) {
  const Result<SlotObject> slot =
      co_await ReadSlot(pool, log, sequence, deadline, kDefaultMetadataBytes, std::move(admit));
  if (slot.ok() && slot->segment != nullptr) {
    co_return slot->segment;
  }
  if (!slot.ok() && slot.code() != StatusCode::kMissingObject) {
    co_return slot.status();
  }
  const ObjectId id = ObjectId::ForSegment(log, sequence);
  DEED_CO_ASSIGN_OR_RETURN(const Cord bytes, co_await ReadCopy(pool, id, deadline));
  co_return DecodeCopy(id, bytes);
}

Task<Status> PreserveCopy(PoolAccess& pool, ObjectId segment, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const Cord bytes, co_await ReadCopy(pool, segment, deadline));
  DEED_CO_ASSIGN_OR_RETURN(ObjectMetadata object, DecodeObject(bytes));
  pool.runtime.Count<"log.copies_preserved">();
  co_return co_await EnsureObject(
      pool, segment.ToCopyKey(),
      {ObjectKind::kSegment, std::move(object.metadata), bytes.Subcord(0, object.payload_size)},
      deadline);
}

}  // namespace deed
