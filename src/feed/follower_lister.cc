#include "feed/follower_lister.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "catalog/token_codec.h"
#include "format/shard_name.h"

namespace deed {
namespace {

// A request costs a leader about as much as this many listed parts.
constexpr uint64_t kPartsPerRequest = 100;
// A listing of all parts would take as long as the load, and would double the leader's work.
constexpr Duration kMaxLoadWait = 5s;

}  // namespace

Task<Result<PartPage>> FollowerLister::ListPage(std::string namespace_name, ListOptions options,
                                                TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(PartPage page,
                           co_await ReadPage(namespace_name, std::move(options), deadline));
  const std::vector<ShardId> shards = ListCurrentShards(namespace_name);
  for (const ShardId& shard : shards) {
    followers_.RecordRead(shard, kPartsPerRequest + page.parts.size() / shards.size());
  }
  co_return page;
}

Task<Result<PartPage>> FollowerLister::ReadPage(const std::string& namespace_name,
                                                ListOptions options, TimePoint deadline) {
  const TokenCodec codec(dependencies_.pool_id, namespace_name);
  pb::RevisionToken revision;
  DEED_CO_ASSIGN_OR_RETURN(const pb::Request::List list, codec.DecodeOptions(options, revision));
  const bool is_first_page = revision.shards().empty();
  if (is_first_page) {
    DEED_CO_ASSIGN_OR_RETURN(revision, co_await FindRevision(namespace_name, list, deadline));
  }
  if (std::optional<PartPage> page =
          co_await ReadFollowers(namespace_name, list, revision, deadline)) {
    runtime_.Count<"follower.pages">();
    SetPageTokens(codec, list, revision, *page);
    co_return *std::move(page);
  }
  if (is_first_page && !revision.shards().empty()) {
    ListOptions at_revision = options;
    at_revision.revision = codec.EncodeRevision(revision);
    Result<PartPage> page =
        co_await dependencies_.lister.ListPage(namespace_name, std::move(at_revision), deadline);
    if (page.code() != StatusCode::kExpired) {
      co_return page;
    }
  }
  co_return co_await dependencies_.lister.ListPage(namespace_name, std::move(options), deadline);
}

Task<Result<pb::RevisionToken>> FollowerLister::FindRevision(const std::string& namespace_name,
                                                             const pb::Request::List& list,
                                                             TimePoint deadline) {
  const TimePoint now = runtime_.GetTime();
  const TimePoint load_deadline = now + std::min<Duration>(kMaxLoadWait, (deadline - now) / 4);
  const std::vector<ShardId> shards = ListCurrentShards(namespace_name);
  for (const ShardId& shard : shards) {
    if (const FollowerPointer follower = followers_.Find(shard)) {
      co_await follower->changed.WaitUntil(
          [&] { return follower->state != Follower::State::kLoading; }, load_deadline);
    }
  }
  if (shards.size() > 1) {
    co_return co_await dependencies_.cuts.FindCut(namespace_name, deadline);
  }
  pb::RevisionToken revision;
  if (followers_.Find(shards.front()) != nullptr) {
    pb::Request::List empty_list;  // Its limit is zero, so the leader returns only the position.
    empty_list.set_prefix(list.prefix());
    DEED_CO_RETURN_IF_ERROR(
        (co_await dependencies_.lister.ReadPage(namespace_name, empty_list, revision, deadline))
            .status());
    if (empty_list.has_position()) {
      *revision.add_shards()->mutable_position() = empty_list.position();
    }
  }
  co_return revision;
}

Task<std::optional<PartPage>> FollowerLister::ReadFollowers(const std::string& namespace_name,
                                                            const pb::Request::List& list,
                                                            const pb::RevisionToken& revision,
                                                            TimePoint deadline) {
  if (revision.shards().empty() || !revision.unresolved_try_ids().empty()) {
    co_return std::nullopt;
  }
  deadline = std::min(deadline, runtime_.GetTime() + dependencies_.tuning.max_follower_wait);
  std::vector<FollowerPointer> followers;
  for (const pb::RevisionToken::Shard& shard : revision.shards()) {
    const FollowerPointer follower =
        followers_.Find(ShardId(GetShardName(namespace_name, shard.id())));
    const auto has_stopped_waiting = [&] {
      return follower->state != Follower::State::kFollowing ||
             follower->replica->position().index() >= shard.position().index();
    };
    if (follower == nullptr) {
      co_return std::nullopt;
    }
    co_await follower->changed.WaitUntil(has_stopped_waiting, deadline);
    followers.push_back(follower);
  }
  std::vector<FollowerReplica::Source> sources;
  for (const pb::RevisionToken::Shard& shard : revision.shards()) {
    const Follower& follower = *followers[sources.size()];
    if (follower.state != Follower::State::kFollowing ||
        !follower.replica->HasPosition(shard.position())) {
      runtime_.Count<"follower.missed_pages">();
      co_return std::nullopt;
    }
    sources.push_back({&*follower.replica, shard.position().index()});
  }
  co_return FollowerReplica::ListPage(sources, list);
}

std::vector<ShardId> FollowerLister::ListCurrentShards(const std::string& namespace_name) const {
  const pb::ShardMap& map = dependencies_.maps.Get(namespace_name);
  std::vector<ShardId> shards;
  for (const uint32_t number : GetShardNumbers(map, GetCurrentGeneration(map))) {
    shards.emplace_back(GetShardName(namespace_name, number));
  }
  return shards;
}

}  // namespace deed
