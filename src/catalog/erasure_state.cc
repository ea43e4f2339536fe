#include "catalog/erasure_state.h"

#include <algorithm>

#include "format/ids.h"

namespace deed {
namespace {

// A span without a write time was uploaded for its part. Its segment is that of the commit, and it
// fills its blob. Only its pack may have held another part before the commit.
uint64_t GetOwnErasedEpoch(const SpanFields& span) {
  return span.write_time_ms == 0 &&
                 !span.object_id.starts_with(static_cast<char>(ObjectId::Kind::kPack))
             ? kUnboundedEpoch
             : std::max(span.erased_epoch, GetObjectErasedEpoch(span.object_id));
}

// The own epoch of a span held only until its commit, which followed the verification.
uint64_t GetSpanErasedEpoch(const ErasureState& state, uint64_t bound_index,
                            const SpanFields& span) {
  const uint64_t epoch = bound_index <= state.verified_index
                             ? state.verified_epoch
                             : std::min(state.verified_epoch, GetOwnErasedEpoch(span));
  return std::max({epoch, state.erased_epoch, GetObjectErasedEpoch(span.object_id)});
}

}  // namespace

ErasureState ErasureState::Decode(const pb::ErasureState& message) {
  return {message.erased_epoch(), message.verified_epoch(), message.verified_index(),
          message.scan_time_ms()};
}

pb::ErasureState ErasureState::Encode() const {
  pb::ErasureState message;
  message.set_erased_epoch(erased_epoch);
  message.set_verified_epoch(verified_epoch);
  message.set_verified_index(verified_index);
  message.set_scan_time_ms(scan_time_ms);
  return message;
}

uint64_t GetObjectErasedEpoch(std::string_view object_id) {
  if (!MayHoldSeveralExtents(object_id)) {
    return kUnboundedEpoch;
  }
  const std::optional<ObjectId> id = ObjectId::Decode(object_id);
  return id && id->kind() != ObjectId::Kind::kSegment ? id->GetGeneration() : 0;
}

uint64_t GetIncomingErasedEpoch(const SerializedPart& part) {
  uint64_t epoch = kUnboundedEpoch;
  for (const SpanFields& span : part.GetSpans()) {
    epoch = std::min(epoch, GetOwnErasedEpoch(span));
  }
  return epoch;
}

uint64_t GetCurrentErasedEpoch(const ErasureState& state, const SerializedPart& part) {
  const uint64_t bound_index = part.GetFields().GetBoundIndex();
  uint64_t epoch = kUnboundedEpoch;
  for (const SpanFields& span : part.GetSpans()) {
    epoch = std::min(epoch, GetSpanErasedEpoch(state, bound_index, span));
  }
  return epoch;
}

PartPointer AddErasedEpochs(const ErasureState& state, PartPointer part) {
  const uint64_t bound_index = part->GetFields().GetBoundIndex();
  auto spans = part->GetSpans();
  bool is_changed = false;
  for (SpanFields& span : spans) {
    if (MayHoldSeveralExtents(span.object_id)) {
      const uint64_t epoch = GetSpanErasedEpoch(state, bound_index, span);
      is_changed |= std::exchange(span.erased_epoch, epoch) != epoch;
    }
  }
  return is_changed ? ReplaceSpans(*part, spans) : part;
}

}  // namespace deed
