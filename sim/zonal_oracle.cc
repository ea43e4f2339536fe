#include "sim/zonal_oracle.h"

#include <algorithm>

#include "format/segment_kind.h"
#include "format/zonal_keys.h"
#include "sim/cluster/zonal_buckets.h"

namespace deed::sim {
namespace {

std::string GetSetDirectory(const std::string& stored_key) {
  return stored_key.substr(0, stored_key.find('/'));
}

}  // namespace

bool ZonalOracle::IsMember(size_t bucket_index, const std::string& stored_key) const {
  return joined_directories_.at(bucket_index).contains(GetSetDirectory(stored_key));
}

void ZonalOracle::ObserveStandard(const AppliedChange& change) {
  if (!IsZonalSlotKey(change.key)) {
    store_oracle_.Observe(change);
  } else if (change.is_delete) {
    slots_[change.key].is_collected = true;
    store_oracle_.Observe(change);
  } else {
    RecordContent(slots_[change.key], change);
  }
}

void ZonalOracle::ObserveZonal(size_t bucket_index, const AppliedChange& change) {
  const std::string key = RemoveSetDirectory(change.key);
  const Trailer trailer = *DecodeTrailer(change.body);
  reporter_.Trace("{} zonal bucket {} {} {} ({} bytes)", change.client, bucket_index,
                  change.is_delete ? "deleted" : "wrote", key, change.body.size());
  if (key == kZonalIdentityKey && trailer.kind == ObjectKind::kZonalSet) {
    joined_directories_.at(bucket_index).insert(GetSetDirectory(change.key));
  }
  if (!IsZonalSlotKey(key)) {
    reporter_.Check(!change.is_delete, "S52: the permanent zonal object {} was deleted", key);
    return;
  }
  Slot& slot = slots_[key];
  const AppliedChange slot_change{change.client, key, change.is_delete, change.body};
  if (change.is_delete) {
    slot.is_collected = true;
    store_oracle_.Observe(slot_change);
  } else if (IsMember(bucket_index, change.key) && !slot.first_copies.at(bucket_index)) {
    slot.first_copies.at(bucket_index) = trailer.attempt_id;
    if (trailer.kind != ObjectKind::kSeal &&
        std::ranges::count(slot.first_copies, std::optional(trailer.attempt_id)) ==
            (RequiresAllCopies(change.body) ? 3 : 2)) {
      RecordContent(slot, slot_change);
    }
  }
}

void ZonalOracle::RecordContent(Slot& slot, const AppliedChange& change) {
  const AttemptId id = DecodeTrailer(change.body)->attempt_id;
  reporter_.Check(
      slot.is_collected || slot.content.value_or(id) == id,
      "S50: {} has one content in a quorum of zonal buckets, and another in the standard bucket",
      change.key);
  if (!std::exchange(slot.content, id)) {
    store_oracle_.Observe(change);
  }
}

}  // namespace deed::sim
