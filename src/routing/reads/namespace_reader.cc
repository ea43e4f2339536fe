#include "routing/reads/namespace_reader.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/names.h"
#include "catalog/internal_parts.h"
#include "catalog/queries.h"
#include "catalog/shard_control.h"
#include "catalog/shard_map.h"
#include "catalog/version.h"
#include "format/shard_name.h"
#include "log/segment_copy.h"
#include "runtime/combinators.h"
#include "sharding/resolution.h"

namespace deed {
namespace {

constexpr size_t kMaxLoaderCount = 256;
constexpr size_t kMaxOutageCount = 100'000;
constexpr Duration kLoaderIdleTimeout = 30s;
// After this, the read goes to the store, which this node may reach although the leader does not.
constexpr Duration kLeaderTimeout = 5s;
// The same for a takeover that is running.
constexpr Duration kReplacementTimeout = 3s;

std::vector<PartPointer> SelectRemovedParts(const pb::Segment& segment,
                                            const std::string& namespace_name,
                                            const NamespaceReader::RemovalSelector& select) {
  std::vector<PartPointer> parts;
  for (const pb::Change& change : segment.changes()) {
    if (change.namespace_name() != namespace_name || change.is_relocation()) {
      continue;
    }
    for (const pb::Part& part : change.removed()) {
      if (PartPointer selected = select(change, part)) {
        parts.push_back(std::move(selected));
      }
    }
  }
  return parts;
}

std::optional<pb::Reply> InterceptRead(const NamespaceState& state, const pb::Request& request) {
  return ShardControl(request.namespace_name(), state).InterceptRead(request, state);
}

}  // namespace

NamespaceReader::NamespaceReader(PoolAccess& pool, const NodeIdentity& identity,
                                 const RoutingTuning& tuning, OwnLog& own_log, LogTailCache& tails,
                                 LeaderDirectory& directory, OutcomeFinder& outcomes,
                                 Router& router)
    : pool_(pool),
      identity_(identity),
      tuning_(tuning),
      own_log_(own_log),
      tails_(tails),

      directory_(directory),
      outcomes_(outcomes),
      router_(router),
      resolve_budget_(tuning),
      evictor_(runtime_) {}

Task<Result<pb::Reply>> NamespaceReader::Query(pb::Request request, TimePoint deadline) {
  PeerRequest peer_request{std::move(request)};
  const auto run_try = [&] {
    return peer_request.message.has_resolve() ? ResolveWithinBudget(peer_request, deadline)
                                              : QueryOnce(peer_request, deadline);
  };
  co_return co_await router_.RepeatUntilAnswered(std::ref(run_try), Backoff(runtime_, 10ms, 200ms),
                                                 deadline);
}

Task<Result<std::vector<PartPointer>>> NamespaceReader::ReadRemovedParts(std::string namespace_name,
                                                                         LogId log,
                                                                         uint64_t sequence,
                                                                         RemovalSelector select,
                                                                         TimePoint deadline) {
  ResolveBudget::Reservation reservation(resolve_budget_);
  const auto admit = [&](size_t size_bytes) { return reservation.GrowTo(size_bytes, deadline); };
  Result<SegmentPointer> segment = co_await ReadSegment(pool_, log, sequence, deadline, admit);
  if (segment.code() == StatusCode::kMissingObject) {
    co_return MakeError(StatusCode::kExpired, "the history of namespace {} is no longer retained",
                        QuoteText(GetNamespaceOfShard(namespace_name)));
  }
  DEED_CO_RETURN_IF_ERROR(segment.status());
  // The worker also frees the segment.
  auto work = [segment = *std::move(segment), name = std::move(namespace_name),
               select = std::move(select)]() mutable {
    return SelectRemovedParts(*std::exchange(segment, nullptr), name, select);
  };
  co_return co_await RunOnWorker(runtime_, std::move(work));
}

Task<Result<bool>> NamespaceReader::HasBinding(std::string namespace_name, TimePoint deadline) {
  const ShardId id(std::move(namespace_name));
  if (own_log_.Find(id) != nullptr || directory_.FindRoute(id)) {
    co_return true;
  }
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                           co_await ReadBinding(pool_, id, deadline));
  co_return GetCurrentTerm(binding.value).term() > 0;
}

Task<Result<NamespaceReader::LoadedTable>> NamespaceReader::LoadTable(std::string namespace_name,
                                                                      TimePoint deadline) {
  const std::shared_ptr<ReplicaLoader> loader = GetLoader(ShardId(namespace_name));
  DEED_CO_RETURN_IF_ERROR(co_await loader->Refresh(deadline));
  const NamespaceState& state = loader->state();
  const ShardControl control(namespace_name, state);
  pb::Request listing;
  listing.set_namespace_name(namespace_name);
  listing.mutable_list();
  co_return LoadedTable{.namespace_name = namespace_name,
                        .parts = state.part_table(),
                        .last_index = state.last_index(),
                        .generation = GetCurrentGeneration(control.map()),
                        .exists = state.last_index() > 0 && !control.properties().is_deleted(),
                        .is_readable = !control.InterceptRead(listing, state),
                        .is_split = !control.IsSoleShard()};
}

Task<Result<NamespaceReader::AllParts>> NamespaceReader::ReadAllParts(LoadedTable table,
                                                                      TimePoint deadline) {
  // A cached loader would keep its replica and the tail of its log outside every memory budget.
  loaders_.erase(ShardId(table.namespace_name));
  if (!table.is_readable) {
    co_return AllParts{.needs_lock = true};
  }
  const ErasureState erasure = table.parts.erasure().value_or(ErasureState());
  Result<std::vector<PartPointer>> parts =
      co_await catalog_reader_.ReadParts(std::move(table.parts), {}, deadline);
  if (parts.code() == StatusCode::kMissingObject) {  // Only the leader has the current runs.
    co_return AllParts{.needs_lock = true};
  }
  DEED_CO_RETURN_IF_ERROR(parts.status());
  parts = co_await RunOnWorker(runtime_, [erasure, copies = *std::move(parts)]() mutable {
    for (PartPointer& part : copies) {
      part = AddErasedEpochs(erasure, std::move(part));  // S123
    }
    return std::move(copies);
  });
  co_return AllParts{.parts = *std::move(parts), .exists = table.exists};
}

Task<Status> NamespaceReader::ScanRecentParts(std::string namespace_name,
                                              CatalogReader::BatchVisitor visit,
                                              TimePoint deadline) {
  std::vector<PartTable> tables;
  pb::ShardMap map;
  const auto load_shard = [&](ShardId id) -> Task<Status> {
    const ShardLeaderPointer shard = own_log_.Find(id);
    const std::shared_ptr<ReplicaLoader> loader = shard == nullptr ? GetLoader(id) : nullptr;
    if (loader != nullptr) {
      DEED_CO_RETURN_IF_ERROR(co_await loader->Refresh(deadline));
      loaders_.erase(id);  // As in ReadAllParts.
    }
    const NamespaceState& state = loader != nullptr ? loader->state() : shard->state();
    if (const ShardControl control(id.namespace_name(), state);
        GetCurrentGeneration(control.map()) > GetCurrentGeneration(map)) {
      map = control.map();
    }
    tables.push_back(state.part_table());
    co_return Status();
  };
  // The shards of each generation know their successors.
  for (bool is_current = false; !is_current;) {
    tables.clear();
    const uint32_t generation = GetCurrentGeneration(map);
    const auto numbers = GetShardNumbers(map, generation);
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(runtime_, numbers.size(), numbers.size(), [&](size_t index) {
          return load_shard(ShardId(GetShardName(namespace_name, numbers[index])));
        }));
    is_current = GetCurrentGeneration(map) == generation;
  }
  for (PartTable& table : tables) {
    const Status status = co_await catalog_reader_.ScanParts(std::move(table), {}, visit, deadline);
    DEED_CO_RETURN_IF_ERROR(status.code() == StatusCode::kMissingObject ? Status() : status);
  }
  co_return Status();
}

Task<Result<pb::Reply>> NamespaceReader::ResolveWithinBudget(PeerRequest& request,
                                                             TimePoint deadline) {
  ResolveBudget::Reservation reservation(resolve_budget_);
  do {
    request.message.mutable_resolve()->set_max_part_bytes(reservation.size_bytes());
    Result<pb::Reply> reply = co_await QueryOnce(request, deadline);
    if (!reply.ok() || reply->oversized_part_bytes() == 0) {
      co_return reply;
    }
    runtime_.Count<"node.oversized_resolves">();
    DEED_CO_RETURN_IF_ERROR(co_await reservation.GrowTo(reply->oversized_part_bytes(), deadline));
  } while (runtime_.GetTime() < deadline);
  co_return MakeError(StatusCode::kUnavailable,
                      "timeout before the transfer of a manifest of {} bytes",
                      reservation.size_bytes());
}

Task<Result<pb::Reply>> NamespaceReader::QueryOnce(PeerRequest& request, TimePoint deadline) {
  const ShardId id(request.message.namespace_name());
  if (identity_.mode == NodeMode::kReadOnly) {
    co_return co_await QueryStore(request.message, deadline);
  }
  Route failed_route;
  for (bool has_waited = false;; has_waited = true) {
    if (const ShardLeaderPointer shard = own_log_.Find(id)) {
      const SessionPointer session = own_log_.GetSession();
      if (request.message.has_find_operation_id()) {
        co_return co_await outcomes_.QueryLeader(session, request.message, deadline);
      }
      co_return co_await session->Query(shard, request.message, deadline);
    }
    if (const auto cached = loaders_.find(id);
        cached != loaders_.end() && IsUnloaded(cached->second.loader->binding().value)) {
      co_return co_await QueryStore(request.message, deadline);  // Concurrent reads share one GET.
    }
    std::optional<Route> route = directory_.FindRoute(id);
    while (route) {
      if (std::optional<pb::Reply> reply = co_await AskLeader(*route, request, deadline)) {
        co_return std::move(*reply);
      }
      failed_route = *route;
      const std::optional<Route> next = directory_.FindRoute(id);
      route = next && next->term > route->term ? next : std::nullopt;
    }
    if (has_waited) {
      co_return co_await QueryWithoutRoute(request, std::move(failed_route), deadline);
    }
    if (directory_.NeedsReplacement(id)) {
      co_await AwaitReplacement(id, deadline);
    }
  }
}

// It leaves half of the time to a read from the store, in case no takeover can succeed.
Task<> NamespaceReader::AwaitReplacement(const ShardId& id, TimePoint deadline) {
  const auto [first, last] =
      failure_signals_.equal_range(std::string(GetNamespaceOfShard(id.namespace_name())));
  for (auto entry = first; entry != last; ++entry) {
    entry->second.NotifyAll();
  }
  const TimePoint now = runtime_.GetTime();
  co_await directory_.AwaitReplacement(id,
                                       now + std::min((deadline - now) / 2, kReplacementTimeout));
}

Task<Result<pb::Reply>> NamespaceReader::QueryWithoutRoute(PeerRequest& request, Route failed_route,
                                                           TimePoint deadline) {
  const ShardId id(request.message.namespace_name());
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                           co_await directory_.bindings().Read(id, deadline));
  if (!binding.exists()) {
    if (std::optional<pb::Reply> reply = InterceptRead({}, request.message)) {
      co_return *std::move(reply);
    }
    BlockSet blocks;
    co_return request.message.has_find_operation_id() ? MakeReply(pb::Reply::NO_RECEIPT)
                                                      : AnswerQuery({}, request.message, 0, blocks);
  }
  const Route route{binding.value.peer_address(), GetCurrentTerm(binding.value).term()};
  if (IsUnloaded(binding.value)) {
    co_return co_await QueryStore(request.message, deadline);
  }
  const bool is_remote = route.address != identity_.peer_address;
  if (is_remote && route != failed_route) {
    directory_.SetRoute(id, route);
    if (std::optional<pb::Reply> reply = co_await AskLeader(route, request, deadline)) {
      co_return std::move(*reply);
    }
  }
  if (is_remote && identity_.mode == NodeMode::kServer && !IsStoreReadDue(id, route.term)) {
    runtime_.Count<"node.reads_delayed">();
    co_return MakeError(StatusCode::kUnavailable, "the leader at {} does not answer",
                        route.address);
  }
  const std::shared_ptr<ReplicaLoader> loader = GetLoader(id);
  const bool is_first_read = GetCurrentTerm(loader->binding().value).term() != route.term;
  const LogId log{GetCurrentTerm(binding.value).log_id()};
  const std::shared_ptr<LogTail> tail = tails_.Get(log);
  // S134: only a sealed log has had a sealer that asked the witnesses. The load reports any error.
  if (is_first_read && !directory_.witnesses().IsWitness(log) &&
      (co_await tail->PollView(deadline)).ok() && !tail->view()->is_sealed) {
    DEED_CO_RETURN_IF_ERROR(co_await directory_.witnesses().SamplePositions(log, deadline));
  }
  co_return co_await QueryStore(request.message, deadline);
}

bool NamespaceReader::IsStoreReadDue(const ShardId& id, uint64_t term) {
  if (outages_.size() >= kMaxOutageCount) {
    outages_.clear();
  }
  const TimePoint now = runtime_.GetTime();
  Outage& outage = outages_[id];
  if (outage.term != term) {
    outage = {term, now};
  }
  return now - outage.start_time >= tuning_.store_read_delay;
}

// A leader that reports overload has answered. Its readers would only add load to the store.
Task<std::optional<pb::Reply>> NamespaceReader::AskLeader(Route route, PeerRequest& request,
                                                          TimePoint deadline) {
  const ShardId id(request.message.namespace_name());
  Result<pb::Reply> reply = co_await router_.Forward(
      route, request, std::min(deadline, runtime_.GetTime() + kLeaderTimeout));
  if (reply.ok() && reply->code() != pb::Reply::NOT_LEADER &&
      GetReplyError(*reply).code() != StatusCode::kUnavailable) {
    outages_.erase(id);
    co_return std::move(*reply);
  }
  co_return std::nullopt;
}

Task<Result<pb::Reply>> NamespaceReader::QueryStore(const pb::Request& request,
                                                    TimePoint deadline) {
  if (request.cut().round() == pb::CutRequest::ADMIT) {
    co_return MakeReply(pb::Reply::OK);  // A reader of the store delays no writer.
  }
  runtime_.Count<"node.reads_from_store">();
  const ShardId id(request.namespace_name());
  const std::shared_ptr<ReplicaLoader> loader = GetLoader(id);
  DEED_CO_RETURN_IF_ERROR(co_await loader->Refresh(deadline));
  // A server adopts a namespace that has no leader, so that later reads are fast again and its TTLs
  // end (S143). A term with this node's address is that of an earlier process or log.
  if (const pb::Binding& binding = loader->binding().value;
      identity_.mode == NodeMode::kServer && loader->binding().exists() && !IsUnloaded(binding) &&
      (loader->IsTermEnded() || binding.peer_address() == identity_.peer_address)) {
    directory_.EstablishInBackground(id);
  }
  const auto blocks = std::make_shared<BlockSet>(&catalog_reader_.cache());
  Result<std::optional<pb::Reply>> reply = QueryState(loader->state(), request, blocks);

  while (!blocks->is_complete()) {
    const Status status = co_await catalog_reader_.ReadMissingBlocks(*blocks, deadline);
    const bool is_run_absent = status.code() == StatusCode::kMissingObject;  // S114
    runtime_.Count<"catalog.absent_runs">(is_run_absent ? 1 : 0);
    DEED_CO_RETURN_IF_ERROR(is_run_absent ? Status() : status);
    if (is_run_absent || !loader->has_state()) {
      DEED_CO_RETURN_IF_ERROR(co_await loader->Refresh(deadline));
    }
    reply = QueryState(loader->state(), request, blocks);
  }
  DEED_CO_ASSIGN_OR_RETURN(std::optional<pb::Reply> answer, std::move(reply));
  if (!answer) {
    co_return co_await outcomes_.QueryLoader(*loader, catalog_reader_, request, deadline);
  }
  co_return *std::move(answer);
}

Result<std::optional<pb::Reply>> NamespaceReader::QueryState(
    const NamespaceState& stored, const pb::Request& request,
    const std::shared_ptr<BlockSet>& blocks) {
  // S42. The stored state still has the manifest of a version that such a try replaces. The read
  // of one name shows no order of sequences.
  DEED_ASSIGN_OR_RETURN(
      const std::optional<ResolvedState> resolved,
      ResolveInMemory(request.namespace_name(), stored,
                      {request.committed_try_ids().begin(), request.committed_try_ids().end()},
                      /*keeps_key_order=*/!request.has_resolve(), blocks));
  if (resolved && request.resolve().has_version() &&
      FindCurrentPart(stored, request.resolve(), *blocks) != nullptr) {
    return std::optional(AnswerQuery(stored, request, /*min_removal_time_ms=*/0, *blocks));
  }
  runtime_.Count<"shard.resolutions_in_memory">(resolved ? 1 : 0);
  // S47: the reader of an intent waits for an outcome, which needs a leader's resolution.
  if (resolved && identity_.mode != NodeMode::kReadOnly &&
      request.resolve().name().starts_with(kIntentPrefix)) {
    directory_.EstablishInBackground(ShardId(request.namespace_name()));
  }
  const NamespaceState& state = resolved ? resolved->state : stored;
  // S142: only a leader ends the earlier intent that a decided try must follow.
  if (identity_.mode != NodeMode::kReadOnly &&
      std::ranges::any_of(request.committed_try_ids(), [&](uint64_t try_id) {
        return state.FindPart(GetTryPartName(kIntentPrefix, try_id)) != nullptr;
      })) {
    directory_.EstablishInBackground(ShardId(request.namespace_name()));
  }
  if (std::optional<pb::Reply> reply = InterceptRead(state, request)) {
    if (request.has_cut() && resolved && !resolved->resolution.try_ids().empty()) {
      *reply->mutable_shard()->mutable_memory_resolution() = resolved->resolution;
    }
    return reply;
  }
  if (request.has_find_operation_id()) {
    return std::optional<pb::Reply>();
  }
  // The removals have the times of other nodes' clocks. A version expires here once the collector
  // has deleted the segment that removed it.
  return std::optional(AnswerQuery(state, request, /*min_removal_time_ms=*/0, *blocks));
}

std::shared_ptr<ReplicaLoader> NamespaceReader::GetLoader(const ShardId& id) {
  if (loaders_.size() >= kMaxLoaderCount && !loaders_.contains(id)) {
    loaders_.erase(std::ranges::min_element(
        loaders_, {}, [](const auto& entry) { return entry.second.last_use_time; }));
  }
  CachedLoader& cached = loaders_[id];
  if (cached.loader == nullptr) {
    cached.loader = std::make_shared<ReplicaLoader>(pool_, tails_, id);
  }
  cached.last_use_time = runtime_.GetTime();
  if (evictor_.size() == 0) {
    evictor_.Spawn(EvictIdleLoaders());
  }
  return cached.loader;
}

Task<> NamespaceReader::EvictIdleLoaders() {
  while (!loaders_.empty()) {
    const TimePoint start_time = runtime_.GetTime();
    co_await Sleep(runtime_, kLoaderIdleTimeout);
    for (CachedLoader& cached : std::views::values(loaders_)) {
      if (cached.loader->IsLoading()) {  // The next try of a caller that has timed out needs it.
        cached.last_use_time = runtime_.GetTime();
      }
    }
    std::erase_if(loaders_,
                  [&](const auto& entry) { return entry.second.last_use_time <= start_time; });
  }
}

}  // namespace deed
