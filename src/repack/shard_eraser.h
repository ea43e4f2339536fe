#pragma once

#include <vector>

#include "repack/shard_isolator.h"

namespace deed {

// Raises the erased epochs of the shards of one log to that of an erasure request (S123).
class ShardEraser {
 public:
  ShardEraser(Runtime& runtime, LogSession& session, const EpochTracker& epochs,
              ShardIsolator& isolator)
      : runtime_(runtime), session_(session), epochs_(epochs), isolator_(isolator) {}

  // Returns true if every shard has reached the epoch of the request.
  bool IsRequestExecuted(uint64_t request_number) const;

  // Returns the other shards, except those that must first end a view, a drop or a transaction.
  std::vector<ShardLeaderPointer> SelectDueShards(uint64_t request_number) const;

  // Verifies the due shards. One that receives a part of an unverified shard meanwhile stays due.
  Task<Status> VerifyDueShards(uint64_t request_number);

  // Erases the shard for its erasure period, or only its runs without `moves_parts`.
  Task<Status> EraseForPeriod(ShardLeaderPointer shard, bool moves_parts);

 private:
  void AppendState(const ShardLeaderPointer& shard, const ErasureState& state);

  Runtime& runtime_;
  LogSession& session_;
  const EpochTracker& epochs_;
  ShardIsolator& isolator_;
};

}  // namespace deed
