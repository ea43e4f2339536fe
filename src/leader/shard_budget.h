#pragma once

#include <cstddef>

#include "leader/log_session.h"

namespace deed {

// Bounds the state that no flush frees: the shards that this node leads, and the views of their
// drops. The unloader measures it, and evicts the least recently used shards (S36). Without an
// unloader, nothing is bounded.
class ShardBudget {
 public:
  struct Usage {
    // The shards that cannot be unloaded. They do not count, since a wait would free none of them.
    size_t pinned_count = SIZE_MAX;
    size_t drop_count = 0;
  };

  explicit ShardBudget(Runtime& runtime) : runtime_(runtime) {}

  // `session` may be null.
  bool HasSpaceForShard(const SessionPointer& session) const;
  Task<Status> WaitForShardSpace(SessionPointer session, TimePoint deadline) const;

  // These precede a drop that can be undone. They fail with kOverloaded.
  Status CheckDropSpace(const LogSession& session) const;
  Task<Status> WaitForDropSpace(SessionPointer session, TimePoint deadline) const;

  Usage& usage() { return usage_; }

 private:
  Status CheckShardSpace(const LogSession& session) const;
  using Check = Status (ShardBudget::*)(const LogSession&) const;
  Task<Status> WaitForSpace(Check check, SessionPointer session, TimePoint deadline) const;

  Runtime& runtime_;
  Usage usage_;
};

}  // namespace deed
