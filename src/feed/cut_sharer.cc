#include "feed/cut_sharer.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "catalog/queries.h"
#include "format/shard_name.h"

namespace deed {
namespace {

// After this, a listing searches by itself: it may reach shards that the shared search does not.
constexpr Duration kSharedSearchTimeout = 5s;

}  // namespace

CutSharer::Search::Search(CutSharer& sharer, std::string namespace_name)
    : runs(sharer.runtime_, [this, &sharer, name = std::move(namespace_name)] {
        return sharer.RunSearch(name, revision);
      }) {}

Task<Result<pb::RevisionToken>> CutSharer::FindCut(std::string namespace_name, TimePoint deadline) {
  const pb::ShardMap& map = maps_.Get(namespace_name);
  const ShardId shard(
      GetShardName(namespace_name, GetShardNumbers(map, GetCurrentGeneration(map)).front()));
  const TimePoint shared_deadline = std::min(deadline, runtime_.GetTime() + kSharedSearchTimeout);
  if (own_log_.Find(shard) != nullptr) {
    if (auto cut = co_await JoinSearch(namespace_name, shared_deadline); cut.ok()) {
      co_return cut;
    }
  } else if (const std::optional<Route> route = directory_.FindRoute(shard)) {
    PeerRequest request;
    request.message.set_namespace_name(shard.namespace_name());
    request.message.set_find_cut(true);
    request.message.set_route_term(route->term);
    // A failure may be that of another shard, so it must not change the route.
    const Result<pb::Reply> reply = co_await peers_.Call(route->address, request, shared_deadline);
    if (pb::RevisionToken cut; reply.ok() && reply->code() == pb::Reply::OK &&
                               cut.ParseFromString(reply->cut_revision())) {
      runtime_.Count<"follower.shared_cuts">();
      co_return cut;
    }
  }
  co_return co_await shards_.FindCut(std::move(namespace_name), deadline);
}

Task<pb::Reply> CutSharer::ServeFindCut(const pb::Request& request, TimePoint deadline) {
  const Result<pb::RevisionToken> cut =
      co_await JoinSearch(std::string(GetNamespaceOfShard(request.namespace_name())), deadline);
  if (!cut.ok()) {
    co_return MakeErrorReply(cut.status());
  }
  pb::Reply reply = MakeReply(pb::Reply::OK);
  reply.set_cut_revision(cut->SerializeAsString());
  co_return reply;
}

Task<Result<pb::RevisionToken>> CutSharer::JoinSearch(std::string namespace_name,
                                                      TimePoint deadline) {
  std::erase_if(searches_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<Search>& entry = searches_[namespace_name];
  std::shared_ptr<Search> search = entry.lock();
  if (search == nullptr) {
    entry = search = std::make_shared<Search>(*this, namespace_name);
  }
  // S64: the run starts after this call.
  DEED_CO_RETURN_IF_ERROR(co_await search->runs.Run(deadline));
  co_return search->revision;
}

Task<Status> CutSharer::RunSearch(std::string namespace_name, pb::RevisionToken& revision) {
  DEED_CO_ASSIGN_OR_RETURN(revision,
                           co_await shards_.FindCut(std::move(namespace_name),
                                                    runtime_.GetTime() + kSharedSearchTimeout));
  co_return Status();
}

}  // namespace deed
