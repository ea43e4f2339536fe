#include "routing/views/revision_finder.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "base/names.h"
#include "catalog/shard_map.h"
#include "catalog/timeline.h"
#include "catalog/token_codec.h"
#include "catalog/view_parts.h"
#include "format/shard_name.h"
#include "routing/views/view_client.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxTimelineReadsInFlight = 16;

uint32_t GetMaxShardNumber(const pb::ShardMap& map) {
  uint32_t number = 0;
  for (uint32_t generation = 0; generation <= GetCurrentGeneration(map); ++generation) {
    number = std::max(number, GetShardNumbers(map, generation).back());
  }
  return number;
}

// Omits the views that some of their shards lack. `replies` has one entry for each shard number.
std::vector<std::vector<pb::View>> GroupViews(const std::vector<pb::ShardReply>& replies) {
  // Drops with different prefixes may share an id (S220), and each shard has them in its own order.
  std::map<std::pair<std::string, std::set<std::string>>, std::vector<pb::View>> groups;
  for (uint32_t number = 0; number < replies.size(); ++number) {
    for (const pb::View& view : replies[number].views()) {
      const auto& prefixes = view.drop().prefixes();
      if (auto& group = groups[{view.id(), {prefixes.begin(), prefixes.end()}}];
          number == view.first_shard() + group.size()) {
        group.push_back(view);
      }
    }
  }
  std::vector<std::vector<pb::View>> views;
  for (std::vector<pb::View>& group : std::views::values(groups)) {
    if (!group.empty() && group[0].first_shard() + group.size() == group[0].last_shard() + 1) {
      views.push_back(std::move(group));
    }
  }
  return views;
}

uint64_t GetExpiryTimeMs(const std::vector<pb::View>& shard_views) {
  return std::ranges::min(shard_views | std::views::transform([](const pb::View& view) {
                            return view.time_ms() + view.lease_ms();
                          }));
}

uint64_t GetPriorTimeMs(const std::vector<pb::View>& shard_views) {
  return std::ranges::max(shard_views | std::views::transform([](const pb::View& view) {
                            return view.drop().prior_time_ms();
                          }));
}

// S145. The indexes of the first shard rise across splits and joins (S44).
bool IsLaterThan(const pb::Properties& properties, const pb::RevisionToken& revision) {
  return properties.min_index() > revision.shards(0).position().index();
}

// S262. Returns the latest cut of the current generation that `replies` have, by shard number. The
// split or join that has started the generation is its first cut.
std::optional<pb::Cut> SelectCut(const std::vector<pb::ShardReply>& replies) {
  const pb::ShardMap& map = replies[0].map();
  const uint32_t generation = GetCurrentGeneration(map);
  const auto numbers = GetShardNumbers(map, generation);
  std::optional<pb::Cut> latest;
  pb::Cut move;
  move.set_time_ms(UINT64_MAX);  // It was decided before any shard has applied it.
  move.set_first_shard_number(numbers.front());
  for (const uint32_t number : numbers) {
    const pb::ShardReply& reply = replies[number];
    if (const pb::Cut& cut = reply.logged_cut(); reply.has_logged_cut() &&
                                                 cut.generation() == generation &&
                                                 (!latest || PrecedesCut(*latest, cut))) {
      latest = cut;
    }
    if (reply.has_move() && GetCurrentGeneration(reply.map()) == generation) {
      *move.add_positions() = reply.move().positions(0);
      move.set_time_ms(std::min(move.time_ms(), reply.move().time_ms()));
    }
  }
  return !latest && std::cmp_equal(move.positions_size(), numbers.size()) ? move : latest;
}

bool IsSplit(const pb::ShardMap& map) {
  return GetShardNumbers(map, GetCurrentGeneration(map)).size() > 1;
}

Status MakeNotRetainedError(const RestoreRequest& request) {
  return MakeError(StatusCode::kExpired,
                   "the state of namespace {} {} is not retained; `deed view ls` shows the drops "
                   "that can be undone, each for its prefix",
                   QuoteText(request.namespace_name),
                   request.before ? "before operation " + request.before->ToString()
                                  : fmt::format("at time_ms {}", request.time_ms.value_or(0)));
}

// Such a restore binds every absent name of its prefix, also the sources of later merges.
bool IsUndoInPlace(const RestoreRequest& request) {
  return request.before && request.keeps_existing && request.to_namespace == request.namespace_name;
}

// For a drop that has left no view, since it was permanent or has removed nothing.
Status CheckDroppedPrefix(const RestoreRequest& request, const pb::Receipt& receipt) {
  const auto covers_request = [&](uint64_t digest) {
    return HasPrefixWithDigest(request.prefix, digest);
  };
  if (!IsUndoInPlace(request) || receipt.dropped_prefix_digests().empty() ||
      std::ranges::any_of(receipt.dropped_prefix_digests(), covers_request)) {
    return {};
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "the operation has not dropped all names with prefix {}; undo it with the "
                   "prefix of its drop, since other names may have been merged since",
                   QuoteText(request.prefix));
}

}  // namespace

Task<Result<RevisionFinder::History>> RevisionFinder::QueryShards(const std::string& namespace_name,
                                                                  pb::ViewQuery query,
                                                                  TimePoint deadline) {
  std::vector<pb::ShardReply> replies(1);
  const auto ask = [&](size_t number) -> Task<Status> {
    pb::Request request;
    request.set_namespace_name(GetShardName(namespace_name, number));
    *request.mutable_view_query() = query;
    DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply, co_await reader_.Query(request, deadline));
    replies[number] = std::move(*reply.mutable_shard());
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await ask(0));
  replies.resize(GetMaxShardNumber(replies[0].map()) + 1);
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, replies.size() - 1,
                                                 kMaxTimelineReadsInFlight,
                                                 [&](size_t index) { return ask(index + 1); }));
  co_return History{
      .root = replies[0], .views = GroupViews(replies), .replies = std::move(replies)};
}

Task<Result<ShardDrops>> RevisionFinder::ReadDrops(std::string namespace_name, TimePoint deadline) {
  pb::ViewQuery query;
  query.set_reads_drop_history(true);
  DEED_CO_ASSIGN_OR_RETURN(const History history,
                           co_await QueryShards(namespace_name, query, deadline));
  ShardDrops drops;
  drops.fence.set_namespace_name(namespace_name);
  for (const pb::ShardReply& reply : history.replies) {
    drops.fence.add_indexes(reply.position().index());
    drops.histories.push_back(reply.drop_history());
    drops.native_changes.push_back({reply.native_change_time_ms(), reply.native_change_index()});
    drops.restores.push_back(reply.restore_history());
  }
  co_return drops;
}

Task<Result<pb::Properties>> RevisionFinder::FindProperties(std::string namespace_name,
                                                            std::string revision,
                                                            TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(
      const pb::RevisionToken token,
      TokenCodec(pool_id_, namespace_name).DecodeRevision("revision", revision));
  DEED_CO_ASSIGN_OR_RETURN(pb::Properties properties,
                           co_await shards_.ReadProperties(namespace_name, deadline));
  if (!properties.has_version() || token.shards().empty() || !IsLaterThan(properties, token)) {
    co_return properties;
  }
  pb::ViewQuery query;
  query.set_lists_views(true);
  DEED_CO_ASSIGN_OR_RETURN(const History history,
                           co_await QueryShards(namespace_name, query, deadline));
  bool precedes_all_versions = properties.change_count() == 1;
  for (const std::vector<pb::View>& shard_views : history.views) {
    const pb::View& view = shard_views.front();
    const pb::Properties& stored = GetViewProperties(view);
    const bool is_view_later = view.position().index() >= token.shards(0).position().index();
    if (IsLaterThan(stored, token)) {
      precedes_all_versions |= stored.change_count() == 1;
    } else if (is_view_later && CoversPrefix(view, "")) {  // No copy means that there were none.
      if (!view.shares_attributes()) {
        co_return stored;
      }
      pb::ViewQuery attribute_query;  // A list of views has no attributes.
      attribute_query.set_view_id(view.id());
      DEED_CO_ASSIGN_OR_RETURN(const History found,
                               co_await QueryShards(namespace_name, attribute_query, deadline));
      if (!found.views.empty() && !found.views[0][0].shares_attributes()) {
        co_return GetViewProperties(found.views[0][0]);
      }
    }
  }
  if (precedes_all_versions) {
    co_return pb::Properties();
  }
  co_return MakeError(StatusCode::kExpired,
                      "the properties of namespace {} have changed since that state, and no view "
                      "retains the earlier ones",
                      QuoteText(namespace_name));
}

Task<Result<bool>> RevisionFinder::WasTransferred(std::string namespace_name, std::string revision,
                                                  TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(
      const pb::RevisionToken token,
      TokenCodec(pool_id_, namespace_name).DecodeRevision("revision", revision));
  DEED_CO_ASSIGN_OR_RETURN(const pb::Properties properties,
                           co_await shards_.ReadProperties(namespace_name, deadline));
  // S153: a transfer sets the bound to at least the positions before it, and below its own.
  co_return properties.base_index() > 0 && !token.shards().empty() &&
      properties.base_index() >= token.shards(0).position().index();
}

Task<Result<bool>> RevisionFinder::PrecedesPlainDrop(std::string namespace_name,
                                                     std::string revision, std::string prefix,
                                                     TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(
      pb::RevisionToken token,
      TokenCodec(pool_id_, namespace_name).DecodeRevision("revision", revision));
  token.clear_prefix();
  pb::ViewQuery query;
  query.set_lists_views(true);
  DEED_CO_ASSIGN_OR_RETURN(const History history,
                           co_await QueryShards(namespace_name, query, deadline));
  const auto is_plain_drop = [&](const pb::View& view) {
    return view.drop().binds_no_name() && CoversPrefix(view, prefix);
  };
  co_return std::ranges::any_of(history.views, [&](const std::vector<pb::View>& shard_views) {
    return std::ranges::all_of(shard_views, is_plain_drop) &&
           GetViewRevision(shard_views).SerializeAsString() == token.SerializeAsString();
  });
}

Task<Result<ViewList>> RevisionFinder::ListViews(std::string namespace_name, TimePoint deadline) {
  // A listing waits until the shards have applied the drops that are committed (S43).
  DEED_CO_RETURN_IF_ERROR(
      (co_await lister_.ListPage(namespace_name, {.limit = 1}, deadline)).status());
  pb::ViewQuery query;
  query.set_lists_views(true);
  DEED_CO_ASSIGN_OR_RETURN(const History history,
                           co_await QueryShards(namespace_name, query, deadline));
  ViewList list;
  for (const std::vector<pb::View>& shard_views : history.views) {
    if (const pb::View& view = shard_views[0]; view.has_drop()) {
      list.drops.push_back({{CopyBytes<16>(view.id())},
                            {view.drop().prefixes().begin(), view.drop().prefixes().end()},
                            view.drop().time_ms(),
                            GetExpiryTimeMs(shard_views)});
    } else {
      list.views.push_back(DecodeView(pool_id_, namespace_name, shard_views));
    }
  }
  std::ranges::sort(list.views, {}, &View::renewal_time_ms);
  std::ranges::sort(list.drops, {}, &RestorableDrop::time_ms);
  co_return list;
}

Task<Result<RestoreReport>> RevisionFinder::FindRestorePoint(RestoreRequest request,
                                                             TimePoint deadline) {
  const std::string& name = request.namespace_name;
  DEED_CO_RETURN_IF_ERROR((co_await lister_.ListPage(name, {.limit = 1}, deadline)).status());
  pb::ViewQuery query;
  if (request.before) {
    query.set_view_id(std::string(ViewBytes(request.before->bytes)));
  } else {
    query.set_time_ms(request.time_ms.value_or(0));
  }
  DEED_CO_ASSIGN_OR_RETURN(History history, co_await QueryShards(name, query, deadline));
  const TokenCodec codec(pool_id_, name);
  // Each shard applies a drop at its own time, so the positions agree only on the dropped names.
  for (const std::vector<pb::View>& shard_views : history.views) {
    if (shard_views[0].has_drop() && CoversPrefix(shard_views[0], request.prefix)) {
      pb::RevisionToken revision = GetViewRevision(shard_views);
      if (shard_views.size() > 1 && !CoversPrefix(shard_views[0], "")) {
        revision.set_prefix(request.prefix);
      }
      co_return RestoreReport{.revision = codec.EncodeRevision(revision),
                              .expiry_time_ms = GetExpiryTimeMs(shard_views),
                              .state_time_ms = request.before ? 0 : GetPriorTimeMs(shard_views)};
    }
  }
  for (const std::vector<pb::View>& shard_views : history.views) {
    if (const auto& prefixes = shard_views[0].drop().prefixes();
        !prefixes.empty() && IsUndoInPlace(request)) {
      co_return MakeError(StatusCode::kInvalidArgument,
                          "the operation has dropped only names with prefixes such as {}; undo it "
                          "with such a prefix, since other names may have been merged since",
                          QuoteText(prefixes[0]));
    }
  }
  if (request.before) {
    DEED_CO_ASSIGN_OR_RETURN(const pb::Receipt receipt, co_await FindReceipt(request, deadline));
    DEED_CO_RETURN_IF_ERROR(CheckDroppedPrefix(request, receipt));
    if (receipt.has_prior_index()) {
      query.set_index(receipt.prior_index());
    } else if (!receipt.dropped_prefix_digests().empty()) {
      co_return MakeNotRetainedError(
          request);  // S262: an undo brings back exactly the dropped parts.
    } else {
      query.set_before_commit_time_ms(receipt.time_ms());
    }
    DEED_CO_ASSIGN_OR_RETURN(history, co_await QueryShards(name, query, deadline));
  }
  // The map and the position are from one state of the root.
  std::optional<pb::Cut> cut;
  if (!query.has_index() && IsSplit(history.root.map())) {
    cut = SelectCut(history.replies);
  } else if (history.root.has_position()) {
    *cut.emplace().add_positions() = history.root.position();
    cut->set_time_ms(history.root.position_time_ms());
  }
  if (!cut) {
    co_return MakeNotRetainedError(request);
  }
  co_return RestoreReport{.revision = codec.EncodeRevision(GetCutRevision(*cut)),
                          .state_time_ms = cut->time_ms()};
}

Task<Result<pb::Receipt>> RevisionFinder::FindReceipt(const RestoreRequest& request,
                                                      TimePoint deadline) {
  const OperationId id = request.before.value_or(OperationId());
  DEED_CO_ASSIGN_OR_RETURN(
      const pb::Reply reply,
      co_await shards_.FindOutcome(request.namespace_name, {std::string(ViewBytes(id.bytes))},
                                   deadline));
  if (const std::string& home = reply.receipt().claim().home_namespace(); !home.empty()) {  // S48
    DEED_CO_ASSIGN_OR_RETURN(
        const pb::Reply home_reply,
        co_await shards_.FindOutcome(home, {std::string(ViewBytes(id.bytes))}, deadline));
    if (home_reply.code() != pb::Reply::NO_RECEIPT &&
        home_reply.receipt().refusal() == pb::Receipt::NONE) {
      co_return AddContext(MakeNotRetainedError(request),
                           "outside an operation's home, only the undo period of a drop retains "
                           "the state before it");
    }
  }
  if (reply.code() == pb::Reply::NO_RECEIPT || reply.receipt().refusal() != pb::Receipt::NONE) {
    co_return MakeError(StatusCode::kNotFound,
                        "namespace {} is not the home of a committed operation {}",
                        QuoteText(request.namespace_name), id.ToString());
  }
  co_return reply.receipt();
}

}  // namespace deed
