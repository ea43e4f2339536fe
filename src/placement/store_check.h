#pragma once

#include <tuple>
#include <utility>

#include "attempt/deleter.h"
#include "attempt/reader.h"
#include "attempt/resolver.h"
#include "runtime/task_scope.h"

namespace deed {

// Writes and reads throwaway objects, to time this node's path to the store.
class StoreCheck {
 public:
  explicit StoreCheck(PoolAccess& pool) : pool_(pool) {}

  Task<Status> Write(TimePoint deadline) {
    std::string key =
        fmt::format("probe/{:016x}{:016x}/latency", pool_.CreateUniqueId(), pool_.CreateUniqueId());
    DEED_CO_RETURN_IF_ERROR(co_await EnsureObject(
        pool_, key, {ObjectKind::kProbe, {}, Cord(std::string(kSizeBytes, '\0'))}, deadline));
    const Status status = (co_await ReadMetadata(pool_, key, deadline, size_t{1} << 10)).status();
    deletions_.Spawn(Delete(std::move(key)));
    co_return status.code() == StatusCode::kMissingObject ? Status() : status;  // It was swept.
  }

 private:
  // That of a typical segment, so that a congested link delays it too.
  static constexpr size_t kSizeBytes = size_t{256} << 10;

  // The sweep deletes the object if this fails.
  Task<> Delete(std::string key) {
    std::ignore = co_await DeleteKeys(pool_, {key}, pool_.runtime.GetTime() + 10s);
  }

  PoolAccess& pool_;
  TaskScope deletions_{pool_.runtime};
};

}  // namespace deed
