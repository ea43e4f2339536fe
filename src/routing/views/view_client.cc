#include "routing/views/view_client.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/names.h"
#include "catalog/properties.h"
#include "catalog/shard_map.h"
#include "catalog/token_codec.h"
#include "deed/limits.h"
#include "format/shard_name.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// An id is random bytes, and then the first and the last number of its shards.
constexpr size_t kRandomIdBytes = 12;
constexpr size_t kShardNumberBytes = 2;

std::pair<uint32_t, uint32_t> GetShardRange(std::string_view id) {
  return {ParseBigEndian(id.substr(kRandomIdBytes, kShardNumberBytes)),
          ParseBigEndian(id.substr(kRandomIdBytes + kShardNumberBytes))};
}

Result<std::string> ParseViewId(const std::string& text) {
  std::string id = DecodeHex(text).value_or("");
  if (id.size() == kRandomIdBytes + 2 * kShardNumberBytes) {
    if (const auto [first, last] = GetShardRange(id);
        first <= 1 && first <= last && last <= kMaxShardCount) {
      return id;
    }
  }
  return MakeError(StatusCode::kInvalidArgument, "{} is not the id of a view", QuoteText(text));
}

bool HasView(const pb::Reply& reply) { return !reply.shard().views().empty(); }

}  // namespace

pb::RevisionToken GetViewRevision(const std::vector<pb::View>& shard_views) {
  pb::RevisionToken revision;
  for (const pb::View& view : shard_views) {
    const uint32_t number = view.first_shard() + revision.shards_size();
    pb::RevisionToken::Shard& shard = *revision.add_shards();
    shard.set_id(number);
    *shard.mutable_position() = view.position();
  }
  return revision;
}

View DecodeView(std::string_view pool_id, const std::string& namespace_name,
                const std::vector<pb::View>& shard_views) {
  const pb::View& first = shard_views.front();
  return {namespace_name,
          EncodeHex(first.id()),
          TokenCodec(pool_id, namespace_name).EncodeRevision(GetViewRevision(shard_views)),
          std::chrono::milliseconds(first.lease_ms()),
          first.time_ms(),
          first.has_opening_time_ms() ? first.opening_time_ms() : first.time_ms()};
}

Task<Result<View>> ViewClient::OpenView(OpenViewRequest request, TimePoint deadline,
                                        std::string reader_principal) {
  if (request.lease <= 0ms || std::cmp_greater(request.lease.count(), kMaxViewLeaseMs)) {
    co_return MakeError(StatusCode::kInvalidArgument, "lease is {} ms; it must be 1 to {} ms",
                        request.lease.count(), kMaxViewLeaseMs);
  }
  pb::ViewStep step;
  step.set_action(pb::ViewStep::OPEN);
  step.set_lease_ms(request.lease.count());
  step.set_reader_principal(std::move(reader_principal));
  for (Backoff backoff(runtime_, 10ms, 250ms);;) {
    Result<View> view = co_await TryOpen(request, step, deadline);
    if (view.ok() || !IsTransient(view.code()) || !co_await backoff.Wait(deadline)) {
      runtime_.Count<"view.opened">(view.ok() ? 1 : 0);
      co_return view;
    }
  }
}

Task<Result<View>> ViewClient::TryOpen(const OpenViewRequest& request, pb::ViewStep& step,
                                       TimePoint deadline) {
  const std::string& name = request.namespace_name;
  Replies replies;
  if (shards_.MayHaveOneShard(name)) {
    step.clear_cut();
    DEED_CO_ASSIGN_OR_RETURN(
        replies,
        co_await OpenInShards(name, GetCurrentGeneration(maps_.Get(name)), step, deadline));
    if (HasView(replies.front())) {
      co_return DecodeReplies(name, replies);
    }
  }
  // S65: each shard logs the view at the position that the cut collects.
  const auto collect = [&](uint32_t generation,
                           const pb::CutRequest& cut) -> Task<Result<Replies>> {
    *step.mutable_cut() = cut;
    DEED_CO_ASSIGN_OR_RETURN(replies, co_await OpenInShards(name, generation, step, deadline));
    co_return replies;
  };
  DEED_CO_RETURN_IF_ERROR((co_await shards_.FindCut(name, deadline, collect)).status());
  runtime_.Count<"view.opened_at_cut">();
  co_return DecodeReplies(name, replies);
}

Task<Result<ViewClient::Replies>> ViewClient::OpenInShards(const std::string& namespace_name,
                                                           uint32_t generation, pb::ViewStep& step,
                                                           TimePoint deadline) {
  const auto numbers = GetShardNumbers(maps_.Get(namespace_name), generation);
  std::string id(ViewBytes(runtime_.GenerateBytes<kRandomIdBytes>()));
  AppendBigEndian(numbers.front(), kShardNumberBytes, id);
  AppendBigEndian(numbers.back(), kShardNumberBytes, id);
  step.set_replaced_id(std::exchange(*step.mutable_id(), std::move(id)));
  co_return co_await CallShards(namespace_name, generation, step, deadline);
}

Task<Result<ViewClient::Replies>> ViewClient::CallShards(const std::string& namespace_name,
                                                         uint32_t generation,
                                                         const pb::ViewStep& step,
                                                         TimePoint deadline) {
  const auto [first, last] = GetShardRange(step.id());
  Replies replies(last - first + 1);
  const auto call = [&, first = first](size_t index) -> Task<Status> {
    const ShardId shard(GetShardName(namespace_name, first + index));
    if (step.action() != pb::ViewStep::OPEN) {  // The caller's id must not create a shard.
      DEED_CO_ASSIGN_OR_RETURN(const bool exists, co_await caller_.HasBinding(shard, deadline));
      if (!exists) {
        co_return Status();
      }
    }
    PeerRequest request = CreateShardRequest(shard, /*try_id=*/0);
    request.message.set_generation(generation);
    *request.message.mutable_shard()->mutable_view() = step;
    DEED_CO_ASSIGN_OR_RETURN(replies[index], co_await caller_.Call(request, deadline));
    if (replies[index].code() == pb::Reply::WRONG_SHARD) {
      maps_.Update(namespace_name, replies[index].shard().map());
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, replies.size(), replies.size(), call));
  co_return replies;
}

Task<Result<ViewClient::Replies>> ViewClient::CallUntilAnswered(const ViewRequest& request,
                                                                pb::ViewStep::Action action,
                                                                TimePoint deadline) {
  pb::ViewStep step;
  step.set_action(action);
  DEED_CO_ASSIGN_OR_RETURN(*step.mutable_id(), ParseViewId(request.view_id));
  for (Backoff backoff(runtime_, 10ms, 250ms);;) {
    Result<Replies> replies =
        co_await CallShards(request.namespace_name, /*generation=*/0, step, deadline);
    if (replies.ok() || !IsTransient(replies.code()) || !co_await backoff.Wait(deadline)) {
      co_return replies;
    }
  }
}

Task<Result<View>> ViewClient::RenewView(ViewRequest request, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const Replies replies,
                           co_await CallUntilAnswered(request, pb::ViewStep::RENEW, deadline));
  if (!std::ranges::all_of(replies, HasView) || replies[0].shard().views(0).shares_attributes()) {
    co_return MakeError(StatusCode::kExpired,
                        "view {} of namespace {} has expired, or was released or erased",
                        request.view_id, QuoteText(request.namespace_name));
  }
  co_return DecodeReplies(request.namespace_name, replies);
}

Task<Result<bool>> ViewClient::ReleaseView(ViewRequest request, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const Replies replies,
                           co_await CallUntilAnswered(request, pb::ViewStep::RELEASE, deadline));
  co_return std::ranges::any_of(replies, HasView);
}

// A cached route may be outdated, so only an answer shows that the shard has a leader.
Task<Status> ViewClient::WakeShard(ShardId shard, TimePoint deadline) {
  PeerRequest request = CreateShardRequest(shard, /*try_id=*/0);
  request.message.mutable_shard()->mutable_view()->set_action(pb::ViewStep::RELEASE);
  for (Backoff backoff(runtime_, 10ms, 250ms);;) {
    const Status status = (co_await caller_.Call(request, deadline)).status();
    if (!IsTransient(status.code()) || !co_await backoff.Wait(deadline)) {
      co_return status;
    }
  }
}

View ViewClient::DecodeReplies(const std::string& namespace_name, const Replies& replies) const {
  std::vector<pb::View> shard_views;
  for (const pb::Reply& reply : replies) {
    shard_views.push_back(reply.shard().views(0));
  }
  View view = DecodeView(pool_id_, namespace_name, shard_views);
  view.properties = DecodeProperties(shard_views.front().properties());
  return view;
}

}  // namespace deed
