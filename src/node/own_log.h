#pragma once

#include <memory>
#include <optional>

#include "node/checkpointer.h"
#include "node/log_tail_cache.h"

namespace deed {

// The life cycle of this node's log: opens it, maintains it, and opens another after a seal (S9).
class OwnLog {
 public:
  OwnLog(NodeContext& context, EpochTracker& epochs, HoldTable& holds, LogTailCache& tails);

  // Returns the leader of the open log, or null.
  LeaderPointer GetLeader() const;

  // Returns the leader of the open log. The first call opens one.
  Task<Result<LeaderPointer>> WaitForLeader(TimePoint deadline);

  // Returns null unless this node serves the namespace.
  LedNamespacePointer Find(std::string_view name) const;

  // Checkpoints and seals the log, and opens no other.
  Task<> Close(TimePoint deadline);

 private:
  Task<> Run();
  Task<Status> OpenLog();
  Task<> SealEarlierLog(LogId log);
  Task<> Maintain();
  void AdvanceHorizons();

  NodeContext& context_;
  EpochTracker& epochs_;
  HoldTable& holds_;
  LogTailCache& tails_;
  LeaderPointer leader_;
  std::shared_ptr<Checkpointer> checkpointer_;
  Status open_error_;
  bool has_opened_ = false;
  bool is_closed_ = false;
  Condition changed_;
  TaskScope tasks_;
};

}  // namespace deed
