#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "format/shards.pb.h"
#include "runtime/runtime.h"

namespace deed {

// Returns true if the try moves the shard's resident parts, and passes its runs by reference.
inline bool PassesRuns(pb::ShardRequest::LockMode mode) {
  return mode == pb::ShardRequest::RESHARD || mode == pb::ShardRequest::TRANSFER;
}

// The names of one shard that tries of transactions have locked or are waiting for (S40).
class LockTable {
 public:
  enum class State {
    kQueued,    // It excludes later locks, and waits for earlier ones.
    kGranted,   // It exists only in this leader's memory.
    kPrepared,  // The shard's state has its intent.
  };

  struct Lock {
    pb::Intent intent;  // Before kPrepared, only `try_id`, `home_shard` and `scope`.
    pb::ShardRequest::LockMode mode = pb::ShardRequest::NAMES;
    State state = State::kQueued;
    uint64_t token = 0;
    TimePoint inquiry_time = TimePoint::min();  // The delay of the next inquiry counts from it.
    bool is_decided = false;                    // A reader has found the try's decision (S42).
  };
  using Predicate = absl::FunctionRef<bool(const Lock&)>;

  LockTable() = default;
  LockTable(const LockTable&) = delete;
  LockTable& operator=(const LockTable&) = delete;

  // Requires that the try has no lock. Its scope must not change afterwards.
  Lock& Add(Lock lock);
  void Erase(uint64_t try_id);
  Lock* Find(uint64_t try_id);

  // Returns a lock that satisfies `predicate` and overlaps `scope`, or null. A name that both of
  // them share is no overlap.
  const Lock* FindOverlap(const pb::Scope& scope, Predicate predicate) const;
  // The same for the locks that may change `name` or a name of `scope`.
  const Lock* FindWriter(const pb::Scope& scope, Predicate predicate) const;
  const Lock* FindWriter(std::string_view name, Predicate predicate) const;
  // Returns a lock with a prefix that satisfies `predicate`, or null.
  const Lock* FindPrefixLock(Predicate predicate) const;

  const std::map<uint64_t, Lock>& locks() const { return locks_; }

 private:
  // By name and try id. The names point into `locks_`.
  using NameIndex = absl::btree_map<std::pair<std::string_view, uint64_t>, const Lock*>;

  // Searches the names that equal `name`, or with `is_prefix` those that start with it.
  const Lock* FindInNames(std::string_view name, bool is_prefix, bool ignores_readers,
                          Predicate predicate) const;
  const Lock* FindInScope(const pb::Scope& scope, bool ignores_readers, Predicate predicate) const;
  const Lock* FindAtName(std::string_view name, bool ignores_readers, Predicate predicate) const;

  std::map<uint64_t, Lock> locks_;  // By try id.
  // Thousands of tries may share one name, such as a schema's, so a search for its writers must
  // not pass them.
  NameIndex exclusive_names_;
  NameIndex shared_names_;
  std::vector<const Lock*> prefix_locks_;
};

}  // namespace deed
