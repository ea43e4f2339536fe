// How much removed data the objects of a shard can still keep (S123).
//
// The *erased epoch* of a span or a shard states that its objects keep no data that was removed
// before that epoch was announced.
#pragma once

#include <cstdint>

#include "format/serialized_part.h"

namespace deed {

// The erased epoch of a shard that fills all its objects, until its next change.
inline constexpr uint64_t kUnboundedEpoch = UINT64_MAX;

// See pb::ErasureState.
struct ErasureState {
  static ErasureState Decode(const pb::ErasureState& message);
  pb::ErasureState Encode() const;
  bool operator==(const ErasureState&) const = default;

  uint64_t erased_epoch = 0;
  uint64_t verified_epoch = 0;
  uint64_t verified_index = 0;
  uint64_t scan_time_ms = 0;
};

// Returns the erased epoch that follows from the id of the object alone.
uint64_t GetObjectErasedEpoch(std::string_view object_id);

// Returns the least erased epoch of the spans of `part`, which an operation is about to bind.
uint64_t GetIncomingErasedEpoch(const SerializedPart& part);

// The same for a part that the shard with `state` has had so far.
uint64_t GetCurrentErasedEpoch(const ErasureState& state, const SerializedPart& part);

// Returns `part`, which the shard with `state` has, with the erased epoch in each span. A copy of a
// part without these epochs is safe, but an erasure must then verify its shard again.
PartPointer AddErasedEpochs(const ErasureState& state, PartPointer part);

}  // namespace deed
