// Keeps a restore into its own table from binding a part beside its *successor*, such as the output
// of its merge, which would duplicate its rows. A merge may take several transactions, so any part
// that the state lacks counts as a successor, unless the restore undoes a drop.
#pragma once

#include <span>
#include <string>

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

  // Tells the record how the target relates to the state. Required before its SelectRun.
  Task<Status> Open(std::string state_revision);

  // `names` are those of parts of the state that a listing of the target has lacked, in order.
  // Fails with kPreconditionFailed if the target may have a successor of one of them.
  Task<Status> CheckAbsentNames(std::span<const std::string> names);

 private:
  TimePoint GetDeadline() const;
  // Returns true if the target lacked all `names` at `revision`. Returns false if that revision has
  // expired, or may show another table than the target is now.
  Task<Result<bool>> WereAbsent(std::span<const std::string> names, std::string revision);
  // Fails with kPreconditionFailed if the target has a part that the state lacks.
  Task<Status> RequireNoOtherParts(const std::string& absent_name);

  Runtime& runtime_;
  NodeCore& core_;
  const RestoreRequest& request_;
  RestoreRecord& record_;
  std::string state_revision_;
  RestoreRecord::Relation relation_;
};

}  // namespace deed
