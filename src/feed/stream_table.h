#pragma once

#include <map>
#include <memory>
#include <utility>

#include "feed/shard_stream.h"

namespace deed {

// Keeps a stream running.
class Subscription {
 public:
  explicit Subscription(std::shared_ptr<ShardStream> stream) : stream_(std::move(stream)) {
    stream_->AddSubscription();
  }
  Subscription(Subscription&&) noexcept = default;
  Subscription& operator=(Subscription&&) = delete;
  ~Subscription() {
    if (stream_ != nullptr) {
      stream_->RemoveSubscription();
    }
  }

  ShardStream* operator->() const { return stream_.get(); }

 private:
  std::shared_ptr<ShardStream> stream_;
};

// The streams of a node. It has none, and runs nothing, while nobody subscribes. It must outlive
// its subscriptions.
class StreamTable {
 public:
  explicit StreamTable(const ShardStream::Dependencies& dependencies)
      : dependencies_(dependencies), tasks_(dependencies.runtime) {}

  // A new stream starts at `position`.
  Result<Subscription> Subscribe(const ShardId& shard, const pb::ShardPosition& position);

  // Answers a request with `follow`.
  Task<pb::Reply> ServeFollow(const pb::Request& request, TimePoint deadline);

  // Ends the streams, and starts no other.
  void Stop();

 private:
  Task<> RunStream(std::shared_ptr<ShardStream> stream);

  const ShardStream::Dependencies dependencies_;
  ShardStream::Usage usage_;
  bool is_stopped_ = false;
  std::map<ShardId, std::shared_ptr<ShardStream>> streams_;
  TaskScope tasks_;
};

}  // namespace deed
