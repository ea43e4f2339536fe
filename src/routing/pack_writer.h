#pragma once

#include <map>
#include <memory>

#include "data/uploader.h"
#include "pool/shard_id.h"
#include "runtime/task_scope.h"

namespace deed {

// Stores the payloads that bypass a leader. Those of one shard share a pack while it waits for its
// permit or for the interval between two packs, so a backlog does not cost one write per operation.
class PackWriter {
 public:
  struct Location {
    std::shared_ptr<HeldObject> pack;
    uint64_t offset = 0;
    uint64_t pack_size = 0;
  };

  PackWriter(PoolAccess& pool, ReferenceSource& references)
      : pool_(pool), uploader_(pool, references), tasks_(pool.runtime) {}

  // Fails if the pack is not durable by `deadline` or within 2 s. The bytes should then
  // go to the leader, which may reach the store although this node does not.
  Task<Result<Location>> StorePayload(ShardId shard, Cord payload, TimePoint deadline);

  // Writes a pack of the least size, for a payload that the leader does not accept.
  Task<Result<Location>> StorePayloadAlone(Cord payload, TimePoint deadline);

 private:
  struct Pack {
    Cord payload;
    Future<std::shared_ptr<HeldObject>> result;  // Null after a failure.
  };
  using PackPointer = std::shared_ptr<Pack>;

  // Exists while the shard has an open pack, and for one interval after a pack was closed.
  struct ShardState {
    PackPointer open_pack;
    TimePoint next_close_time;
  };

  Task<> WritePack(ShardId shard, PackPointer pack, TimePoint close_time);

  PoolAccess& pool_;
  Uploader uploader_;
  std::map<ShardId, ShardState> shards_;
  TaskScope tasks_;
};

}  // namespace deed
