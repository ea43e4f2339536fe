#include "node/pool_views.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "base/names.h"
#include "catalog/partner_table.h"
#include "catalog/shard_map.h"
#include "deed/limits.h"
#include "format/shard_name.h"
#include "node/node_components.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr int kMaxRoundCount = 10;
// It doubles with each round, in case the previous one has outlasted it.
constexpr Duration kInitialFenceLease = 3s;

class PoolViewOpener {
 public:
  PoolViewOpener(NodeCore& node, PoolViewsRequest request)
      : node_(node), request_(std::move(request)) {}

  Task<Result<std::vector<View>>> OpenViews() {
    const Status status = co_await RunRounds();
    std::ignore = co_await VisitEntries(&PoolViewOpener::EndFence);
    if (!status.ok()) {  // After a further error, the leases end the remaining views.
      std::ignore = co_await VisitEntries(&PoolViewOpener::ReleaseView);
      co_return status;
    }
    std::vector<View> views;
    for (Entry& entry : std::views::values(entries_)) {
      views.push_back(std::move(entry.view));
    }
    co_return views;
  }

 private:
  using Replies = std::vector<pb::ShardReply>;

  struct Entry {
    View view = {};                     // Its id is empty until it is open.
    std::vector<uint64_t> tokens = {};  // Of its shards, from before the view was opened.
    bool needs_view = true;
    // Its view may depend on a namespace that the latest listing lacks.
    bool needs_listing = false;
    int view_count = 0;
  };

  Task<Status> RunRounds() {
    DEED_CO_RETURN_IF_ERROR(co_await AddNamespaces());
    for (int round = 0; round < kMaxRoundCount; ++round, fence_lease_ *= 2) {
      DEED_CO_RETURN_IF_ERROR(co_await VisitEntries(&PoolViewOpener::OpenView));
      DEED_CO_RETURN_IF_ERROR(co_await VisitEntries(&PoolViewOpener::VerifyView));
      if (round == 0 || std::ranges::any_of(std::views::values(entries_), &Entry::needs_listing)) {
        DEED_CO_RETURN_IF_ERROR(co_await AddNamespaces());
      } else {
        DEED_CO_RETURN_IF_ERROR(co_await AddPartners());
      }
      if (std::ranges::none_of(std::views::values(entries_), &Entry::needs_view)) {
        co_return Status();
      }
      runtime_.Count<"view.repeated_pool_rounds">();
    }
    co_return MakeRoundLimitError();
  }

  Status MakeRoundLimitError() const {
    std::string_view last_name;
    for (const auto& [name, entry] : entries_) {
      last_name = entry.needs_view ? std::string_view(name) : last_name;
    }
    return MakeError(
        StatusCode::kUnavailable,
        "the view of namespace {} may divide a transaction after {} rounds; its leader keeps "
        "changing, or new namespaces keep being created by transactions across namespaces",
        QuoteText(last_name), kMaxRoundCount);
  }

  Task<Status> AddNamespaces() {
    for (Entry& entry : std::views::values(entries_)) {
      entry.needs_listing = false;
    }
    partner_ids_.clear();
    DEED_CO_ASSIGN_OR_RETURN(const auto names, co_await ListNewNamespaces());
    for (const std::string& name : names) {
      AddEntry(name);
    }
    co_return Status();
  }

  // Adds only the namespaces that may share a transaction with a view. The others are later than
  // the start of the call, and their views could need ever more namespaces.
  Task<Status> AddPartners() {
    std::set<uint64_t> ids = std::exchange(partner_ids_, {});
    for (const std::string& name : std::views::keys(entries_)) {
      ids.erase(ComputePartnerId(GetShardName(name, 0)));
    }
    if (ids.empty()) {
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(const auto names, co_await ListNewNamespaces());
    for (const std::string& name : names) {
      if (ids.erase(ComputePartnerId(GetShardName(name, 0))) > 0) {
        AddEntry(name);
      }
    }
    // The remaining ids are those of unselected namespaces, or of other shards than the first.
    const auto add_if_split = [&](size_t index) -> Task<Status> {
      DEED_CO_ASSIGN_OR_RETURN(const ShardDrops shards,
                               co_await node_.ReadDrops(names[index], GetDeadline()));
      if (shards.histories.size() > 1) {
        AddEntry(names[index]);
      }
      co_return Status();
    };
    co_return co_await RunInParallel(runtime_, ids.empty() ? 0 : names.size(), request_.concurrency,
                                     add_if_split);
  }

  void AddEntry(const std::string& name) { entries_[name].view.namespace_name = name; }

  // Returns the selected namespaces that have no entry.
  Task<Result<std::vector<std::string>>> ListNewNamespaces() {
    std::vector<std::string> prefixes = request_.further_prefixes;
    prefixes.push_back(request_.prefix);
    std::vector<std::string> names;
    for (const std::string& prefix : prefixes) {
      ListOptions options{.prefix = prefix, .limit = kMaxListLimit, .include_deleted = true};
      for (bool is_truncated = true; is_truncated;) {
        DEED_CO_ASSIGN_OR_RETURN(const NamespacePage page,
                                 co_await node_.ListNamespaces(options, GetDeadline()));
        for (const std::string& name : page.namespace_names) {
          options.start_after = name;
          if ((!request_.is_excluded || !request_.is_excluded(name)) && !entries_.contains(name)) {
            names.push_back(name);
          }
        }
        is_truncated = page.is_truncated;
      }
    }
    co_return names;
  }

  Task<Status> VisitEntries(Task<Status> (PoolViewOpener::*visit)(Entry&)) {
    auto next = entries_.begin();
    const auto visit_entry = [&](size_t /*index*/) -> Task<Status> {
      auto& [name, entry] = *next++;
      const Status status = co_await (this->*visit)(entry);
      co_return status.ok() ? status : AddContext(status, "namespace " + QuoteText(name));
    };
    co_return co_await RunInParallel(runtime_, entries_.size(), request_.concurrency, visit_entry);
  }

  // A single view divides no transaction.
  bool NeedsFences() const { return entries_.size() > 1; }

  Task<Status> OpenView(Entry& entry) {
    if (!entry.needs_view) {
      co_return Status();
    }
    if (NeedsFences()) {
      DEED_CO_ASSIGN_OR_RETURN(const Replies replies,
                               co_await CallUntilAnswered(entry, pb::FenceStep::START));
      entry.tokens = GetTokens(replies);
    }
    DEED_CO_RETURN_IF_ERROR(co_await ReleaseView(entry));
    DEED_CO_ASSIGN_OR_RETURN(
        entry.view,
        co_await node_.OpenView({entry.view.namespace_name, request_.lease, request_.timeout}));
    entry.needs_listing = true;
    ++entry.view_count;
    co_return Status();
  }

  // S85: no transaction across namespaces has changed it since its view.
  Task<Status> VerifyView(Entry& entry) {
    entry.needs_view = false;
    if (!NeedsFences()) {
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(const Replies replies,
                             co_await CallUntilAnswered(entry, pb::FenceStep::VERIFY));
    // The source of a clone stays isolated, so that suffices only for a namespace that the latest
    // listing has added. All its parts are later than the start of the call.
    if (entry.view_count == 1 && std::ranges::all_of(replies, &pb::ShardReply::is_isolated)) {
      entry.needs_listing = false;
    }
    // Likewise, a namespace that still has all its parts depends only on its partners.
    if (const auto& ids = replies.front().partner_ids();
        entry.view_count == 1 && entry.needs_listing && replies.size() == 1 &&
        replies.front().has_only_additions() && std::ranges::count(ids, kAnyPartner) == 0) {
      partner_ids_.insert(ids.begin(), ids.end());
      entry.needs_listing = false;
    }
    if (GetTokens(replies) == entry.tokens) {
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(
        const PartPage page,
        co_await node_.ListParts(entry.view.namespace_name, {.limit = 1}, GetDeadline()));
    entry.needs_view = page.revision != entry.view.revision;
    co_return Status();
  }

  Task<Status> EndFence(Entry& entry) {
    if (NeedsFences()) {
      const TimePoint deadline = std::min(GetDeadline(), runtime_.GetTime() + kInitialFenceLease);
      co_return (co_await CallShards(entry, pb::FenceStep::END, deadline)).status();
    }
    co_return Status();
  }

  Task<Status> ReleaseView(Entry& entry) {
    if (const std::string id = std::exchange(entry.view.id, {}); !id.empty()) {
      co_return (co_await node_.ReleaseView({entry.view.namespace_name, id, request_.timeout}))
          .status();
    }
    co_return Status();
  }

  static std::vector<uint64_t> GetTokens(const Replies& replies) {
    std::vector<uint64_t> tokens(replies.size());
    std::ranges::transform(replies, tokens.begin(), &pb::ShardReply::fence_token);
    return tokens;
  }

  Task<Result<Replies>> CallUntilAnswered(const Entry& entry, pb::FenceStep::Action action) {
    const TimePoint deadline = GetDeadline();
    for (Backoff backoff(runtime_, 10ms, 250ms);;) {
      Result<Replies> replies = co_await CallShards(entry, action, deadline);
      if (!IsTransient(replies.code()) || !co_await backoff.Wait(deadline)) {
        co_return replies;
      }
    }
  }

  Task<Result<Replies>> CallShards(const Entry& entry, pb::FenceStep::Action action,
                                   TimePoint deadline) {
    const std::string& name = entry.view.namespace_name;
    ShardMapCache& maps = node_.components().shard_maps;
    const uint32_t generation = GetCurrentGeneration(maps.Get(name));
    const auto numbers = GetShardNumbers(maps.Get(name), generation);
    Replies replies(numbers.size());
    const auto call = [&](size_t index) -> Task<Status> {
      PeerRequest request = CreateShardRequest(ShardId(GetShardName(name, numbers[index])), 0);
      request.message.set_generation(generation);
      pb::FenceStep& step = *request.message.mutable_shard()->mutable_fence();
      step.set_action(action);
      step.set_caller_id(caller_id_);
      step.set_lease_ms(fence_lease_ / 1ms);
      DEED_CO_ASSIGN_OR_RETURN(const pb::Reply reply,
                               co_await node_.components().shard_caller.Call(request, deadline));
      if (reply.code() != pb::Reply::OK) {
        maps.Update(name, reply.shard().map());
        co_return Status(StatusCode::kUnavailable, "its shards have changed");
      }
      replies[index] = reply.shard();
      co_return Status();
    };
    DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, replies.size(), replies.size(), call));
    co_return replies;
  }

  TimePoint GetDeadline() const { return runtime_.GetTime() + request_.timeout; }

  NodeCore& node_;
  const PoolViewsRequest request_;
  Runtime& runtime_ = node_.components().runtime;
  const uint64_t caller_id_ = ParseBigEndian(ViewBytes(runtime_.GenerateBytes<8>()));
  Duration fence_lease_ = kInitialFenceLease;
  std::map<std::string, Entry> entries_;  // By namespace.
  std::set<uint64_t> partner_ids_;        // Of the views since the latest listing; see PartnerLink.
};

}  // namespace

Task<Result<std::vector<View>>> OpenPoolViews(NodeCore& node, PoolViewsRequest request) {
  PoolViewOpener opener(node, std::move(request));
  co_return co_await opener.OpenViews();
}

}  // namespace deed
