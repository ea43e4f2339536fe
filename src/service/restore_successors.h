// Keeps a restore from binding a part beside its *successor*, such as the output of its merge,
// which would duplicate its rows (S175). A merge may take several transactions, and any table may
// have a copy of the part. So each part that the state lacks counts as a successor, unless the
// restore undoes a drop whose rows have not returned to its table.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "catalog/drop_history.h"
#include "deed/view.h"
#include "runtime/runtime.h"
#include "runtime/task.h"
#include "service/restore_record.h"

namespace deed {

class NodeCore;

class SuccessorCheck {
 public:
  // All arguments must outlive the check.
  SuccessorCheck(Runtime& runtime, NodeCore& core, const RestoreRequest& request,
                 RestoreRecord& record)
      : runtime_(runtime), core_(core), request_(request), record_(record) {}

  Task<Status> Open(std::string state_revision);
  // Required after each SelectRun of the record, which must follow each read of the target's drops.
  Task<Status> CheckUndo();
  // Returns true if the state precedes a drop whose rows can have returned to the target only
  // through the runs of this state that the record has.
  bool undoes_drop() const { return undoes_drop_; }

  // `names` are those of parts of the state that a listing of the target has lacked, in order.
  // Fails with kPreconditionFailed if the target may have a successor of one of them. `drops` are
  // those of the target.
  Task<Status> CheckAbsentNames(std::span<const std::string> names, const ShardDrops& drops);

 private:
  TimePoint GetDeadline() const;
  // Returns true if a restore may have bound the rows of the drop in `namespace_name`, at a
  // position after `start`.
  Task<Result<bool>> HasRestoreAfter(std::string namespace_name, pb::RevisionToken start);
  // Returns true if the target lacked all `names` at its check. Returns false if that revision has
  // expired, or may show another table than the target is now.
  Task<Result<bool>> WereAbsent(std::span<const std::string> names,
                                pb::RestoreRun::CheckedTarget checked);
  // Fails with kPreconditionFailed if the target has a part that the state lacks.
  Task<Status> RequireNoOtherParts(const std::string& absent_name);

  Runtime& runtime_;
  NodeCore& core_;
  const RestoreRequest& request_;
  RestoreRecord& record_;
  std::string state_revision_;
  bool undoes_drop_ = false;
};

}  // namespace deed
