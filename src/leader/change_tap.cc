#include "leader/change_tap.h"

#include <utility>

#include "catalog/change_index.h"
#include "catalog/timeline.h"

namespace deed {
namespace {

size_t CountParts(const Change& change) { return 1 + change.removed.size() + change.added.size(); }

}  // namespace

pb::Change SelectFeedFields(const pb::Change& header) {
  pb::Change fields;
  fields.set_last_index(header.last_index());
  fields.set_operation_id(header.has_receipt() ? header.receipt().operation_id()
                                               : header.operation_id());
  fields.set_principal(header.has_receipt() ? header.receipt().principal() : header.principal());
  fields.set_time_ms(GetCommitTimeMs(header));
  fields.set_try_id(header.try_id());
  fields.set_share_count(header.share_count());
  fields.set_transfers_runs(header.transfers_runs());
  if (header.has_move_target()) {
    *fields.mutable_move_target() = header.move_target();
  }
  if (header.has_drop_list()) {
    *fields.mutable_drop_list() = header.drop_list();
  }
  return fields;
}

void ChangeTap::AddChange(const Change& change, const pb::Slot& slot) {
  if (change.header.is_release()) {
    changed_.NotifyAll();
  }
  // The tap may have started within a large record.
  if (!IsVisibleChange(change.header) || change.header.last_index() <= start_.index()) {
    return;
  }
  log_id_ = slot.log_id();
  entries_.push_back(
      {{SelectFeedFields(change.header), change.removed, change.added}, slot.sequence()});
  part_count_ += CountParts(change);
  if (part_count_ > max_part_count_) {
    while (!entries_.empty()) {
      PopChange();
    }
  }
  changed_.NotifyAll();
}

bool ChangeTap::SkipTo(const pb::ShardPosition& position) {
  while (!entries_.empty() && entries_.front().change.header.last_index() <= position.index()) {
    PopChange();
  }
  return start_.index() == position.index() && start_.log_id() == position.log_id();
}

std::vector<Change> ChangeTap::TakeChanges(uint64_t log_position) {
  std::vector<Change> changes;
  while (!entries_.empty() && entries_.front().sequence < log_position) {
    changes.push_back(PopChange());
  }
  return changes;
}

Change ChangeTap::PopChange() {
  Change change = std::move(entries_.front().change);
  entries_.pop_front();
  part_count_ -= CountParts(change);
  start_.set_index(change.header.last_index());
  start_.set_log_id(log_id_);
  return change;
}

}  // namespace deed
