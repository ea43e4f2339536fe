#include "sharding/placement_guard.h"

#include <utility>

#include "leader/catalog_maintainer.h"
#include "sharding/participant.h"

namespace deed {

Task<pb::Reply> ServeGuardedShardRequest(Runtime& runtime, RetentionClock& retention,
                                         OwnLog& own_log, ShardLeaderPointer shard,
                                         const PeerRequest& request, TimePoint deadline) {
  if (const pb::ShardRequest& step = request.message.shard();
      step.has_lock() && PassesRuns(step.lock().mode())) {
    const Status status = co_await own_log.catalog_maintainer().CheckPlacement(shard, deadline);
    if (!status.ok()) {
      co_return MakeErrorReply(status);
    }
    if (own_log.Find(shard->id()) != shard) {
      co_return MakeReply(pb::Reply::NOT_LEADER);
    }
  }
  co_return co_await ServeShardRequest(runtime, retention, own_log, std::move(shard), request,
                                       deadline);
}

}  // namespace deed
