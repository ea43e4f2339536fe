#include "catalog/state_delta.h"

#include <memory>
#include <utility>

#include "base/errors.h"

namespace deed {

void StateDelta::AddChange(const pb::Change& change, const pb::Slot& slot) {
  DEED_CHECK(!change.has_catalog_edit());
  DEED_CHECK(additions_.Apply(change, slot, &removed_names_).ok());
  for (const pb::Part& part : change.removed()) {
    if (removed_parts_.size() < removed_names_.size() &&
        part.name() == removed_names_[removed_parts_.size()]) {
      removed_parts_.push_back(Shadow::Describe(part));
    }
  }
  has_horizon_ = has_horizon_ || change.has_horizon();
  if (change.has_drop_list()) {
    drop_list_ = change.drop_list();
  }
  clears_receipts_ = clears_receipts_ || change.receipt_edit().clears_receipts();
  // This includes the runs that the changes added, which a loader may have applied from a segment.
  for (const pb::ReceiptRun& run : change.receipt_edit().removed_runs()) {
    removed_runs_.push_back(std::make_shared<pb::ReceiptRun>(run));
  }
}

NamespaceSnapshot StateDelta::Finish() && {
  additions_.CompressReceipts();
  NamespaceSnapshot delta = additions_.TakeSnapshot();
  delta.removed_names = std::move(removed_names_);
  delta.removed_parts = std::move(removed_parts_);
  delta.drop_list = std::move(drop_list_);
  delta.receipts.clears_receipts = clears_receipts_;
  delta.receipts.removed_runs = std::move(removed_runs_);
  if (!has_horizon_) {
    delta.horizon.reset();
  }
  return delta;
}

}  // namespace deed
