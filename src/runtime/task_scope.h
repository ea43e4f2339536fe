#pragma once

#include <cstddef>

#include "runtime/condition.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace deed {

// Owns concurrent Tasks, and cancels those that remain when it is destroyed. Declare it after the
// variables that its Tasks use. A Task must not destroy or cancel its own scope.
class TaskScope {
 public:
  explicit TaskScope(Runtime& runtime) : runtime_(runtime) {}
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { CancelAll(); }

  // Schedules `task`. It starts after the caller suspends.
  void Spawn(Task<> task);

  // Cancels the Tasks, newest first.
  void CancelAll();

  // Waits until at most `max_task_count` Tasks remain. Returns false if `deadline` passes first.
  Task<bool> Join(size_t max_task_count = 0, TimePoint deadline = kNoDeadline);

  size_t size() const { return task_count_; }

 private:
  struct Root;
  struct Member : boost::intrusive::list_base_hook<AutoUnlink> {
    Waiter start;
  };

  static Root RunRoot(Task<> task);

  Runtime& runtime_;
  boost::intrusive::list<Member, VariableTimeSize> members_;
  size_t task_count_ = 0;
  Condition task_ended_;
};

}  // namespace deed
