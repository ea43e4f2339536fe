// What the zonal buckets hold in one slot, and what follows from that (S50).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "attempt/request_context.h"
#include "format/envelope.h"
#include "zonal/fan_out.h"

namespace deed {

// The content of a slot in one bucket.
struct SlotCopy {
  bool IsSegment() const { return object && trailer.kind != ObjectKind::kSeal; }
  bool HasSameObject(const SlotCopy& other) const;

  std::optional<GetReply> object;  // At least its trailer. Unset for an empty slot.
  Trailer trailer = {};
};

// `request` is for a whole object or a suffix.
Task<Result<SlotCopy>> ReadSlotCopy(PoolAccess& pool, GetRequest request, RequestContext context);

// The same with a check of the bucket's identity (S51).
Task<Result<SlotCopy>> ReadZonalCopy(ZonalBucket& bucket, GetRequest request, TimePoint deadline);

GetRequest CreateTrailerRequest(std::string key);

// The answers so far. Each index names a bucket that holds the segment.
struct Tally {
  explicit Tally(const FanOut<SlotCopy>& copies);

  // The unanswered buckets cannot hide a quorum of an unseen segment.
  bool has_quorum_of_answers = false;
  std::optional<size_t> quorum_index;
  // The segments that have two copies if the unanswered buckets hold them too.
  std::vector<size_t> contender_indexes;
};

}  // namespace deed
