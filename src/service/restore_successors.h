// Keeps a restore into its own table from binding a part beside its successor, which would
// duplicate its rows. A *successor* is a name that was bound by the transaction that removed
// the part, as by a merge or a rename, or a successor of that name.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "deed/changes.h"
#include "deed/view.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace deed {

class NodeCore;

class SuccessorCheck {
 public:
  // `core` and `request` must outlive the check. `revision` is that of the restored state.
  SuccessorCheck(Runtime& runtime, NodeCore& core, const RestoreRequest& request,
                 std::string revision)
      : runtime_(runtime), core_(core), request_(request), state_revision_(std::move(revision)) {}

  // `names` are those of parts of the state that a listing of the namespace has lacked. Fails with
  // kPreconditionFailed if the namespace may have a successor of one of them.
  // `undropped_name` is one of them that no drop has covered, if there is one. Without the feed,
  // only such a name fails the check, so that an old drop can be undone beside newer parts.
  Task<Status> CheckAbsentNames(std::vector<std::string> names,
                                std::optional<std::string> undropped_name);

  // Returns true if the source was renamed or exchanged since the state. No feed then shows the
  // successors, and they may be in any target.
  Task<Result<bool>> ReadIsTransferred();
  // Fails with kPreconditionFailed if the target has a part that the state lacks, which may be a
  // successor of `absent_name`.
  Task<Status> RequireNoOtherParts(const std::string& absent_name);

 private:
  // What the first removal of a name has left.
  struct Successor {
    bool has_outputs = false;
    std::string_view bound_name = {};  // Empty if no successor is bound at `feed_revision_`.
  };

  void FindSuccessors();
  // Returns false if the feed has no further change.
  Task<Result<bool>> ReadNextChanges();

  Runtime& runtime_;
  NodeCore& core_;
  const RestoreRequest& request_;
  const std::string state_revision_;
  std::string feed_revision_ = state_revision_;
  bool is_feed_expired_ = false;
  // Up to `feed_revision_`, in order: those that remove a name, or bind one again.
  std::deque<ChangeEntry> entries_;
  std::map<std::string_view, Successor> successors_;  // By the removed names of `entries_`.
};

}  // namespace deed
