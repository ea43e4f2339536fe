#include "catalog/state_delta.h"

#include <utility>

#include "base/errors.h"

namespace deed {

void StateDelta::AddChange(const pb::Change& change, const pb::Slot& slot) {
  DEED_CHECK(additions_.Apply(change, slot, &removed_names_).ok());
  has_horizon_ = has_horizon_ || change.has_horizon();
}

NamespaceSnapshot StateDelta::Finish() && {
  additions_.CompressReceipts();
  NamespaceSnapshot delta = additions_.TakeSnapshot();
  delta.removed_names = std::move(removed_names_);
  if (!has_horizon_) {
    delta.horizon.reset();
  }
  return delta;
}

}  // namespace deed
