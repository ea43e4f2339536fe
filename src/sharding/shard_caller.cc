#include "sharding/shard_caller.h"

#include "base/names.h"
#include "catalog/queries.h"
#include "format/shard_name.h"
#include "runtime/backoff.h"
#include "sharding/participant.h"

namespace deed {

Task<Result<pb::Reply>> ShardCaller::Call(PeerRequest& request, TimePoint deadline) {
  const ShardId id(request.message.namespace_name());
  Backoff backoff(runtime_, 1ms, 250ms);
  do {
    DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply, co_await CallOnce(id, request, deadline));
    DEED_CO_RETURN_IF_ERROR(GetReplyError(reply));
    if (reply.code() != pb::Reply::NOT_LEADER) {
      co_return reply;
    }
  } while (co_await backoff.Wait(deadline));
  co_return MakeError(StatusCode::kUnavailable, "timeout while looking for the leader of {}",
                      QuoteText(FormatShardName(id.namespace_name())));
}

Task<Result<pb::Reply>> ShardCaller::CallOnce(const ShardId& id, PeerRequest& request,
                                              TimePoint deadline) {
  while (true) {
    if (ShardLeaderPointer shard = own_log_.Find(id)) {
      co_return co_await ServeShardRequest(runtime_, retention_, own_log_, std::move(shard),
                                           request, deadline);
    }
    if (const std::optional<Route> route = directory_.FindRoute(id)) {
      runtime_.Count<"shard.peer_requests">();
      co_return co_await directory_.CallLeader(*route, request, deadline);
    }
    DEED_CO_RETURN_IF_ERROR(co_await EstablishLeader(id, deadline));
  }
}

Task<Status> ShardCaller::EstablishLeader(ShardId id, TimePoint deadline) {
  if (own_log_.Find(id) != nullptr || directory_.FindRoute(id)) {
    co_return Status();
  }
  // A try does not wait for space, since it may hold locks in the shards that are to be unloaded.
  DEED_CO_RETURN_IF_ERROR(
      co_await directory_.Establish(id, LeaderDirectory::Goal::kAnyLeader, deadline));
  woken_shards_.RecordAdoption(own_log_.Find(id));
  co_return Status();
}

Task<Result<bool>> ShardCaller::HasBinding(ShardId id, TimePoint deadline) {
  if (own_log_.Find(id) != nullptr || directory_.FindRoute(id)) {
    co_return true;
  }
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                           co_await directory_.bindings().Read(id, deadline));
  co_return binding.exists();
}

Task<Status> ShardCaller::WaitForSpace(ShardId id, TimePoint deadline) {
  return WaitForShardSpace(own_log_, directory_, std::move(id), deadline);
}

Task<Status> WaitForShardSpace(OwnLog& own_log, LeaderDirectory& directory, ShardId id,
                               TimePoint deadline) {
  const ShardBudget& budget = own_log.shard_budget();
  if (budget.HasSpaceForShard(own_log.GetSession()) || own_log.Find(id) != nullptr ||
      directory.FindRoute(id)) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                           co_await directory.bindings().Read(id, deadline));
  if (binding.exists() && !IsUnloaded(binding.value)) {
    co_return Status();
  }
  co_return co_await budget.WaitForShardSpace(own_log.GetSession(), deadline);
}

PeerRequest CreateShardRequest(const ShardId& shard, uint64_t try_id) {
  PeerRequest request;
  request.message.set_namespace_name(shard.namespace_name());
  request.message.mutable_shard()->set_try_id(try_id);
  return request;
}

}  // namespace deed
