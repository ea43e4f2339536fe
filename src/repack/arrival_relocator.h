#pragma once

#include <list>
#include <vector>

#include "repack/shard_isolator.h"

namespace deed {

// Copies the parts that arrive with an earlier erased epoch during an erasure request, and locks
// their names until they are relocated (S123). A part that is renamed faster than it is copied
// would otherwise never leave its objects.
class ArrivalRelocator {
 public:
  ArrivalRelocator(Runtime& runtime, LogSession& session, const EpochTracker& epochs,
                   ShardIsolator& isolator)
      : runtime_(runtime), session_(session), epochs_(epochs), isolator_(isolator) {}
  ArrivalRelocator(const ArrivalRelocator&) = delete;
  ArrivalRelocator& operator=(const ArrivalRelocator&) = delete;
  ~ArrivalRelocator();

  // Must follow the application of `change` before another operation can use its names.
  void ObserveChange(const ShardLeader& shard, const Change& change);

 private:
  struct Batch {
    std::vector<PartReference> references;
    std::vector<std::pair<ShardLeaderPointer, uint64_t>> locks;  // With their try ids.
    Epoch epoch = 0;                                             // Of the request.
    bool is_closed = false;
  };

  void LockNames(const ShardLeaderPointer& shard, pb::Scope scope, Batch& batch);
  Task<> RelocateBatch(std::list<Batch>::iterator batch);
  static void ReleaseLocks(Batch& batch);

  Runtime& runtime_;
  LogSession& session_;
  const EpochTracker& epochs_;
  ShardIsolator& isolator_;
  std::list<Batch> batches_;
  TaskScope tasks_{runtime_};
};

}  // namespace deed
