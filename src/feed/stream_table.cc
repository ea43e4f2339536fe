#include "feed/stream_table.h"

#include "catalog/queries.h"

namespace deed {
namespace {

constexpr size_t kMaxStreamCount = 16'384;

}  // namespace

Result<Subscription> StreamTable::Subscribe(const ShardId& shard,
                                            const pb::ShardPosition& position) {
  if (const auto entry = streams_.find(shard); entry != streams_.end()) {
    return Subscription(entry->second);
  }
  if (is_stopped_) {
    return MakeError(StatusCode::kUnavailable, "the node is closed");
  }
  if (streams_.size() >= kMaxStreamCount) {
    return MakeError(StatusCode::kOverloaded, "the node already follows {} shards",
                     kMaxStreamCount);
  }
  dependencies_.runtime.Count<"feed.streams_started">();
  const auto stream = std::make_shared<ShardStream>(dependencies_, usage_, shard, position);
  streams_.emplace(shard, stream);
  tasks_.Spawn(RunStream(stream));
  return Subscription(stream);
}

Task<> StreamTable::RunStream(std::shared_ptr<ShardStream> stream) {
  co_await stream->Run();
  streams_.erase(stream->id());
}

// Only a leader runs a stream for the sake of other nodes.
Task<pb::Reply> StreamTable::ServeFollow(const pb::Request& request, TimePoint deadline) {
  const ShardId shard(request.namespace_name());
  if (dependencies_.own_log.Find(shard) != nullptr) {
    const Result<Subscription> subscription = Subscribe(shard, request.follow().after());
    if (!subscription.ok()) {
      co_return MakeErrorReply(subscription.status());
    }
    co_return co_await (*subscription)->ServePoll(request, deadline);
  }
  const auto entry = streams_.find(shard);
  if (!request.follow().is_to_relay() || entry == streams_.end() || !entry->second->CanRelay()) {
    co_return MakeReply(pb::Reply::NOT_LEADER);
  }
  const std::shared_ptr<ShardStream> stream = entry->second;
  co_return co_await stream->ServePoll(request, deadline);
}

void StreamTable::Stop() {
  is_stopped_ = true;
  tasks_.CancelAll();
  streams_.clear();
}

}  // namespace deed
