#pragma once

#include <map>
#include <optional>
#include <utility>

#include "deed/status.h"
#include "runtime/condition.h"
#include "runtime/task_scope.h"

namespace deed {

// Runs at most one Task for each key, and shares its result. Cancelling a waiter does not
// interrupt the Task.
template <typename Key>
class SingleFlight {
 public:
  explicit SingleFlight(Runtime& runtime) : tasks_(runtime) {}

  // Returns the result of the running Task of `key`. If there is none, starts `create_task()`.
  template <typename CreateTask>
  Future<Status> Join(const Key& key, CreateTask create_task) {
    const auto [entry, is_new] = results_.try_emplace(key);
    if (is_new) {
      tasks_.Spawn(Run(key, create_task()));
    }
    return entry->second;
  }

  std::optional<Future<Status>> Find(const Key& key) const {
    const auto entry = results_.find(key);
    return entry == results_.end() ? std::nullopt : std::optional(entry->second);
  }

 private:
  Task<> Run(Key key, Task<Status> task) {
    Status status = co_await task;
    results_.extract(key).mapped().Set(std::move(status));
  }

  std::map<Key, Future<Status>> results_;
  TaskScope tasks_;
};

}  // namespace deed
