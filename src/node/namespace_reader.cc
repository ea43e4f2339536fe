#include "node/namespace_reader.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/names.h"
#include "catalog/queries.h"
#include "catalog/version.h"

namespace deed {
namespace {

constexpr size_t kMaxLoaderCount = 256;
constexpr size_t kMaxOutageCount = 100'000;
constexpr Duration kLoaderIdleTimeout = 30s;
// After this, the read goes to the store, which this node may reach although the leader does not.
constexpr Duration kLeaderTimeout = 5s;
// The delayed reads of a namespace share one search for its leader in this period. Otherwise their
// requests for the binding would grow with the outage, until the store throttles the takeover.
constexpr Duration kProbeInterval = 200ms;

PartPointer FindRemovedPart(const pb::Segment& segment, const pb::Request& request) {
  for (const pb::Change& change : segment.changes()) {
    if (change.namespace_name() != request.namespace_name() || change.is_relocation()) {
      continue;
    }
    for (const pb::Part& part : change.removed()) {
      if (part.name() == request.resolve().name() &&
          FormatVersion(part.version()) == request.resolve().version()) {
        return SerializePart(part);
      }
    }
  }
  return nullptr;
}

}  // namespace

NamespaceReader::NamespaceReader(NodeContext& context, OwnLog& own_log, PeerClient& peers,
                                 LogTailCache& tails, LeaderDirectory& directory)
    : context_(context),
      own_log_(own_log),
      peers_(peers),
      tails_(tails),
      directory_(directory),
      resolve_budget_(context.tuning),
      evictor_(context.runtime) {}

Task<Result<pb::Reply>> NamespaceReader::Query(pb::Request request, TimePoint deadline) {
  PeerRequest peer_request{std::move(request)};
  Backoff backoff(context_.runtime, 10ms, 200ms);
  while (true) {
    Result<pb::Reply> reply =
        co_await (peer_request.message.has_resolve() ? ResolveWithinBudget(peer_request, deadline)
                                                     : QueryOnce(peer_request, deadline));
    const Status error = reply.ok() ? GetReplyError(*reply) : reply.status();
    if (error.ok()) {
      co_return reply;
    }
    if (!IsTransient(error.code()) || !co_await backoff.Wait(deadline)) {
      co_return error;
    }
  }
}

Task<Result<PartPointer>> NamespaceReader::Resolve(std::string namespace_name, std::string name,
                                                   std::optional<std::string> version,
                                                   TimePoint deadline) {
  pb::Request request;
  request.set_namespace_name(std::move(namespace_name));
  request.mutable_resolve()->set_name(std::move(name));
  if (version) {
    request.mutable_resolve()->set_version(std::move(*version));
  }
  DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply, co_await Query(request, deadline));
  if (!reply.parts().empty()) {
    co_return SerializePart(reply.parts(0));
  }
  if (!reply.has_removal_slot()) {
    co_return PartPointer();
  }
  co_return co_await ReadReplacedVersion(request, reply.removal_slot(), deadline);
}

Task<Result<PartPointer>> NamespaceReader::ReadReplacedVersion(const pb::Request& request,
                                                               const pb::Slot& slot,
                                                               TimePoint deadline) {
  ResolveBudget::Reservation reservation(resolve_budget_);
  const auto admit = [&](size_t size_bytes) { return reservation.GrowTo(size_bytes, deadline); };
  const Result<SegmentPointer> segment = co_await ReadSlot(
      context_.pool, {slot.log_id()}, slot.sequence(), deadline, kDefaultMetadataBytes, admit);
  if (segment.code() == StatusCode::kNotFound || (segment.ok() && *segment == nullptr)) {
    co_return MakeError(StatusCode::kExpired, "version {} of part {} was replaced and collected",
                        QuoteText(request.resolve().version()),
                        QuoteText(request.resolve().name()));
  }
  DEED_CO_RETURN_IF_ERROR(segment.status());
  context_.runtime.Count<"node.replaced_versions_read">();
  co_return FindRemovedPart(**segment, request);
}

Task<Result<std::vector<PartPointer>>> NamespaceReader::ReadAllParts(std::string namespace_name,
                                                                     TimePoint deadline) {
  const std::shared_ptr<NamespaceLoader> loader = GetLoader(namespace_name);
  DEED_CO_RETURN_IF_ERROR(co_await loader->Refresh(deadline));
  const auto parts = std::views::values(loader->state().parts());
  co_return std::vector<PartPointer>(parts.begin(), parts.end());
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
    context_.runtime.Count<"node.oversized_resolves">();
    DEED_CO_RETURN_IF_ERROR(co_await reservation.GrowTo(reply->oversized_part_bytes(), deadline));
  } while (context_.runtime.GetTime() < deadline);
  co_return MakeError(StatusCode::kUnavailable,
                      "timeout before the transfer of a manifest of {} bytes",
                      reservation.size_bytes());
}

Task<Result<pb::Reply>> NamespaceReader::QueryOnce(PeerRequest& request, TimePoint deadline) {
  const std::string& name = request.message.namespace_name();
  if (context_.options.mode == NodeMode::kReadOnly) {
    co_return co_await QueryStore(request.message, deadline);
  }
  if (const LedNamespacePointer led = own_log_.Find(name)) {
    const LeaderPointer leader = own_log_.GetLeader();
    co_return co_await leader->Query(led, request.message, deadline);
  }
  const std::optional<std::string> route = directory_.FindRoute(name);
  if (route) {
    if (std::optional<pb::Reply> reply = co_await AskLeader(*route, request, deadline)) {
      co_return std::move(*reply);
    }
  }
  if (const auto outage = outages_.find(name);
      outage != outages_.end() && context_.runtime.GetTime() < outage->second.next_probe_time) {
    co_return MakeError(StatusCode::kUnavailable, "the leader of {} does not answer",
                        QuoteText(name));
  }
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                           co_await ReadBinding(context_.pool, name, deadline));
  if (!binding.exists()) {
    co_return AnswerQuery({}, request.message, 0);
  }
  const std::string& address = binding.value.peer_address();
  if (address != route && address != context_.peer_address) {
    if (std::optional<pb::Reply> reply = co_await AskLeader(address, request, deadline)) {
      directory_.SetRoute(name, address);
      co_return std::move(*reply);
    }
  }
  if (!IsStoreReadDue(name, binding.value)) {
    context_.runtime.Count<"node.reads_delayed">();
    outages_[name].next_probe_time = context_.runtime.GetTime() + kProbeInterval;
    co_return MakeError(StatusCode::kUnavailable, "the leader at {} does not answer", address);
  }
  co_return co_await QueryStore(request.message, deadline);
}

bool NamespaceReader::IsStoreReadDue(const std::string& name, const pb::Binding& binding) {
  const bool is_claimed = binding.claimant_log_id() != 0;
  if (context_.options.mode != NodeMode::kServer ||
      (binding.peer_address() == context_.peer_address && !is_claimed)) {
    return true;
  }
  if (outages_.size() >= kMaxOutageCount) {
    outages_.clear();
  }
  const TimePoint now = context_.runtime.GetTime();
  Outage& outage = outages_[name];
  if (outage.term != GetCurrentTerm(binding).term()) {
    outage = {GetCurrentTerm(binding).term(), now};
  }
  const NodeTuning& tuning = context_.tuning;
  return now - outage.start_time >= (is_claimed || peers_.IsSlow(binding.peer_address())
                                         ? tuning.claimed_read_delay
                                         : tuning.store_read_delay);
}

Task<std::optional<pb::Reply>> NamespaceReader::AskLeader(std::string address, PeerRequest& request,
                                                          TimePoint deadline) {
  Result<pb::Reply> reply = co_await peers_.Call(
      address, request, std::min(deadline, context_.runtime.GetTime() + kLeaderTimeout));
  if (reply.ok() && reply->code() != pb::Reply::NOT_LEADER &&
      !IsTransient(GetReplyError(*reply).code())) {
    outages_.erase(request.message.namespace_name());
    co_return std::move(*reply);
  }
  directory_.ForgetRoute(request.message.namespace_name(), address);
  co_return std::nullopt;
}

Task<Result<pb::Reply>> NamespaceReader::QueryStore(const pb::Request& request,
                                                    TimePoint deadline) {
  context_.runtime.Count<"node.reads_from_store">();
  const std::shared_ptr<NamespaceLoader> loader = GetLoader(request.namespace_name());
  DEED_CO_RETURN_IF_ERROR(co_await loader->Refresh(deadline));
  // A server adopts a namespace that has no leader, so that later reads are fast again.
  if (context_.options.mode == NodeMode::kServer && loader->binding().exists() &&
      loader->IsTermEnded()) {
    directory_.EstablishInBackground(request.namespace_name());
  }
  // The removals have the times of other nodes' clocks. A version expires here once the collector
  // has deleted the segment that removed it.
  co_return AnswerQuery(loader->state(), request, /*min_removal_time_ms=*/0);
}

std::shared_ptr<NamespaceLoader> NamespaceReader::GetLoader(const std::string& name) {
  if (loaders_.size() >= kMaxLoaderCount && !loaders_.contains(name)) {
    loaders_.erase(std::ranges::min_element(
        loaders_, {}, [](const auto& entry) { return entry.second.last_use_time; }));
  }
  CachedLoader& cached = loaders_[name];
  if (cached.loader == nullptr) {
    cached.loader = std::make_shared<NamespaceLoader>(context_.pool, tails_, name);
  }
  cached.last_use_time = context_.runtime.GetTime();
  if (evictor_.size() == 0) {
    evictor_.Spawn(EvictIdleLoaders());
  }
  return cached.loader;
}

Task<> NamespaceReader::EvictIdleLoaders() {
  while (!loaders_.empty()) {
    const TimePoint start_time = context_.runtime.GetTime();
    co_await Sleep(context_.runtime, kLoaderIdleTimeout);
    std::erase_if(loaders_,
                  [&](const auto& entry) { return entry.second.last_use_time <= start_time; });
  }
}

}  // namespace deed
