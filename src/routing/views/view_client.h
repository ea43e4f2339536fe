#pragma once

#include <string>
#include <vector>

#include "deed/view.h"
#include "routing/reads/sharded_reader.h"
#include "sharding/shard_caller.h"

namespace deed {

// The caller's side of views. A view of a namespace is one view with the same id in each shard.
class ViewClient {
 public:
  ViewClient(Runtime& runtime, std::string pool_id, ShardMapCache& maps, ShardCaller& caller,
             ShardedReader& shards)
      : runtime_(runtime),
        pool_id_(std::move(pool_id)),
        maps_(maps),
        caller_(caller),
        shards_(shards) {}

  // These implement the methods of deed::Node. The namespace must be valid. `reader_principal` is
  // that of a credential without `write`, whose views have a limit of their own.
  Task<Result<View>> OpenView(OpenViewRequest request, TimePoint deadline,
                              std::string reader_principal = {});
  Task<Result<View>> RenewView(ViewRequest request, TimePoint deadline);
  Task<Result<bool>> ReleaseView(ViewRequest request, TimePoint deadline);

  // Returns once the shard has had a leader during the call.
  Task<Status> WakeShard(ShardId shard, TimePoint deadline);

 private:
  using Replies = std::vector<pb::Reply>;

  Task<Result<View>> TryOpen(const OpenViewRequest& request, pb::ViewStep& step,
                             TimePoint deadline);
  // Gives `step` a new id, and sends it to the shards of `generation`.
  Task<Result<Replies>> OpenInShards(const std::string& namespace_name, uint32_t generation,
                                     pb::ViewStep& step, TimePoint deadline);
  // Sends `step` to the shards that its id names. The reply of an absent shard is empty.
  Task<Result<Replies>> CallShards(const std::string& namespace_name, uint32_t generation,
                                   const pb::ViewStep& step, TimePoint deadline);
  Task<Result<Replies>> CallUntilAnswered(const ViewRequest& request, pb::ViewStep::Action action,
                                          TimePoint deadline);
  // Requires that each reply has the view.
  View DecodeReplies(const std::string& namespace_name, const Replies& replies) const;

  Runtime& runtime_;
  const std::string pool_id_;
  ShardMapCache& maps_;
  ShardCaller& caller_;
  ShardedReader& shards_;
};

// `shard_views` has the view of each of its shards, in their order.
pb::RevisionToken GetViewRevision(const std::vector<pb::View>& shard_views);
View DecodeView(std::string_view pool_id, const std::string& namespace_name,
                const std::vector<pb::View>& shard_views);

}  // namespace deed
