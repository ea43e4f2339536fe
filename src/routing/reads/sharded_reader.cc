#include "routing/reads/sharded_reader.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/names.h"
#include "catalog/internal_parts.h"
#include "catalog/outcome_search.h"
#include "catalog/queries.h"
#include "catalog/version.h"
#include "format/shard_name.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr int kMaxLeaseFactor = 128;

pb::Request CreateResolve(std::string shard_name, std::string_view name,
                          std::optional<std::string> version = {}) {
  pb::Request request;
  request.set_namespace_name(std::move(shard_name));
  request.mutable_resolve()->set_name(std::string(name));
  if (version) {
    request.mutable_resolve()->set_version(*std::move(version));
  }
  return request;
}

Status MakeTimeoutError(std::string_view namespace_name) {
  return MakeError(StatusCode::kUnavailable,
                   "timeout while the shards of namespace {} keep changing",
                   QuoteText(namespace_name));
}

// S142: a read-only node gives no shard a leader.
Status MakeUnappliedTransactionError(std::string_view namespace_name) {
  return MakeError(StatusCode::kUnavailable,
                   "timeout while namespace {} has a committed transaction that no leader has "
                   "applied; after a crash, start a server and read the namespace through it",
                   QuoteText(namespace_name));
}

bool IsOk(const pb::Reply& reply) { return reply.code() == pb::Reply::OK; }

// Returns nullopt if no reply has a part.
std::optional<pb::Reply> MergeLiveParts(const std::vector<pb::Reply>& replies) {
  pb::Reply merged = MakeReply(pb::Reply::OK);
  for (const pb::Reply& reply : replies) {
    merged.mutable_receipt()->MergeFrom(reply.receipt());
  }
  auto& names = *merged.mutable_receipt()->mutable_bound_names();
  std::ranges::sort(names, {}, &pb::Receipt::BoundName::name);
  return names.empty() ? std::nullopt : std::optional(std::move(merged));
}

// S43: the shard has neither changed a part nor gained an intent.
bool IsUnchanged(const pb::Reply& collected, const pb::Reply& verified) {
  const pb::ShardReply& before = collected.shard();
  const pb::ShardReply& after = verified.shard();
  return IsOk(collected) && IsOk(verified) &&
         before.position().index() == after.position().index() &&
         before.position().log_id() == after.position().log_id() &&
         std::ranges::includes(before.intents(), after.intents(), {}, &pb::Intent::try_id,
                               &pb::Intent::try_id);
}

pb::Cut CreateCut(uint32_t generation, uint32_t first_shard_number,
                  const std::vector<pb::Reply>& replies) {
  pb::Cut cut;
  cut.set_generation(generation);
  cut.set_first_shard_number(first_shard_number);
  for (const pb::Reply& reply : replies) {
    const pb::ShardReply& shard = reply.shard();
    *cut.add_positions() = shard.position();
    cut.set_time_ms(std::max(cut.time_ms(), shard.position_time_ms()));
    cut.set_max_commit_time_ms(std::max(cut.max_commit_time_ms(), shard.max_commit_time_ms()));
  }
  return cut;
}

}  // namespace

pb::RevisionToken GetCutRevision(const pb::Cut& cut) {
  pb::RevisionToken revision;
  uint32_t number = cut.first_shard_number();
  for (const pb::ShardPosition& position : cut.positions()) {
    pb::RevisionToken::Shard& shard = *revision.add_shards();
    shard.set_id(number++);
    *shard.mutable_position() = position;
  }
  return revision;
}

Task<Result<PartPointer>> ShardedReader::Resolve(std::string namespace_name, std::string name,
                                                 std::optional<std::string> version,
                                                 TimePoint deadline) {
  return ResolveInOwner(std::move(namespace_name), CreateResolve({}, name, std::move(version)),
                        deadline);
}

Task<Result<PartPointer>> ShardedReader::ResolveReferenced(std::string namespace_name,
                                                           std::string name,
                                                           std::optional<std::string> version,
                                                           TimePoint deadline) {
  pb::Request request = CreateResolve({}, name, std::move(version));
  request.mutable_resolve()->set_needs_reference(true);
  Result<PartPointer> part =
      co_await ResolveInOwner(std::move(namespace_name), std::move(request), deadline);
  co_return part.code() == StatusCode::kExpired ? PartPointer() : std::move(part);
}

Task<Result<pb::Properties>> ShardedReader::ReadProperties(std::string namespace_name,
                                                           TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(
      const PartPointer part,
      co_await ResolveInOwner(std::move(namespace_name), CreateResolve({}, kPropertiesPartName),
                              deadline));
  pb::Properties properties;
  if (part != nullptr) {
    DEED_CO_RETURN_IF_ERROR(ValidateControlPart(*part));
    ParseControlPart(*part, properties);
  }
  co_return properties;
}

Task<Result<PartPointer>> ShardedReader::ResolveInOwner(std::string namespace_name,
                                                        pb::Request request, TimePoint deadline) {
  const std::string name = request.resolve().name();
  Backoff backoff(runtime_, 1ms, 200ms);
  do {
    const pb::ShardMap& map = maps_.Get(namespace_name);
    request.set_namespace_name(
        GetShardName(namespace_name, GetShardOfName(map, GetCurrentGeneration(map), name)));
    Result<pb::Reply> reply = co_await QueryShard(request, deadline);
    if (reply.ok() && !IsOk(*reply)) {
      continue;
    }
    const bool is_replaced = reply.ok() && reply->has_removal_slot();
    Result<PartPointer> part = co_await ReadResolvedPart(request, std::move(reply), deadline);
    if (part.code() == StatusCode::kExpired || (is_replaced && part.ok() && *part == nullptr)) {
      co_return co_await SearchEarlierOwners(std::move(request), part.status(), deadline);
    }
    co_return part;
  } while (co_await backoff.Wait(deadline));
  co_return MakeTimeoutError(namespace_name);
}

Task<Result<PartPointer>> ShardedReader::ReadResolvedPart(const pb::Request& request,
                                                          Result<pb::Reply> reply,
                                                          TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(reply.status());
  if (!reply->parts().empty() && reply->has_transfer()) {
    co_return co_await FollowTransfer(request, reply->transfer(), reply->parts(0), deadline);
  }
  if (!reply->parts().empty()) {
    co_return SerializePart(reply->parts(0));
  }
  if (!reply->has_removal_slot()) {
    co_return PartPointer();
  }
  co_return co_await replaced_versions_.ReadVersion(request, reply->removal_slot(), deadline);
}

// S154: the target has the references of the part, and may have moved its files since.
Task<Result<PartPointer>> ShardedReader::FollowTransfer(pb::Request request, pb::Transfer transfer,
                                                        pb::Part summary, TimePoint deadline) {
  runtime_.Count<"shard.followed_transfers">();
  pb::Version version = summary.version();
  version.set_index(version.index() + transfer.index_offset());
  request.mutable_resolve()->set_version(FormatVersion(version));
  request.mutable_resolve()->clear_is_from_history();
  const Result<PartPointer> moved =
      co_await ResolveInOwner(transfer.target_namespace(), std::move(request), deadline);
  if (moved.ok() ? *moved == nullptr : moved.code() == StatusCode::kExpired) {
    co_return MakeError(StatusCode::kExpired, "version {} of part {} is no longer retained",
                        QuoteText(FormatVersion(summary.version())), QuoteText(summary.name()));
  }
  DEED_CO_RETURN_IF_ERROR(moved.status());
  PartFields fields = (*moved)->GetFields();
  fields.index = summary.version().index();
  fields.bound_index = summary.version().bound_index();
  co_return SerializePart(fields);
}

// The history of a version stays in the shard that replaced it. `error` is the current owner's
// answer, or OK if it found no such version.
Task<Result<PartPointer>> ShardedReader::SearchEarlierOwners(pb::Request request, Status error,
                                                             TimePoint deadline) {
  const std::string namespace_name(GetNamespaceOfShard(request.namespace_name()));
  DEED_CO_ASSIGN_OR_RETURN(
      const pb::Reply root,
      co_await reader_.Query(CreateResolve(namespace_name, kMapPartName), deadline));
  if (!root.parts().empty()) {
    pb::ShardMap root_map;
    ParseControlPart(*SerializePart(root.parts(0)), root_map);
    maps_.Update(namespace_name, root_map);
  }
  const pb::ShardMap map = maps_.Get(namespace_name);
  std::set<uint32_t> asked_numbers = {GetShardNumber(request.namespace_name())};
  request.mutable_resolve()->set_is_from_history(true);
  for (uint32_t generation = GetCurrentGeneration(map) + 1; generation-- > 0;) {
    const uint32_t number = GetShardOfName(map, generation, request.resolve().name());
    if (!asked_numbers.insert(number).second) {
      continue;
    }
    runtime_.Count<"shard.earlier_owners_asked">();
    request.set_namespace_name(GetShardName(namespace_name, number));
    Result<PartPointer> part =
        co_await ReadResolvedPart(request, co_await reader_.Query(request, deadline), deadline);
    if (part.ok() ? *part != nullptr : part.code() != StatusCode::kExpired) {
      co_return part;
    }
  }
  if (error.ok() && map.generations().empty()) {
    co_return PartPointer();
  }
  co_return error.ok()
      ? MakeError(StatusCode::kExpired, "version {} of part {} is not retained",
                  QuoteText(request.resolve().version()), QuoteText(request.resolve().name()))
      : error;
}

Task<Result<pb::Reply>> ShardedReader::FindOutcome(std::string namespace_name,
                                                   OperationSelector selector, TimePoint deadline) {
  pb::Request request;
  request.set_find_operation_id(selector.id_bytes);
  const auto query = [&](std::string shard_name, uint32_t generation) {
    request.set_namespace_name(std::move(shard_name));
    request.set_generation(generation);
    return QueryShard(request, deadline);
  };
  DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply,
                           co_await AskPossibleHomes(runtime_, maps_, namespace_name,
                                                     std::move(selector), query, deadline));
  for (const std::string& shard_name : reply.shard().decided_shards()) {  // S47
    DEED_CO_RETURN_IF_ERROR(
        co_await WaitForResolution(shard_name, reply.shard().decided_try_id(), deadline));
  }
  co_return co_await AddLiveParts(std::move(namespace_name), pb::Operation::default_instance(),
                                  std::move(reply), deadline);
}

Task<Result<pb::Reply>> ShardedReader::AddLiveParts(std::string namespace_name,
                                                    const pb::Operation& operation, pb::Reply reply,
                                                    TimePoint deadline) {
  if (reply.receipt().has_slot() || reply.receipt().operation_id().empty()) {
    co_return reply;
  }
  pb::Request request;
  *request.mutable_find_live_parts() = SummarizeTargets(operation);
  request.mutable_find_live_parts()->set_operation_id(reply.receipt().operation_id());
  Backoff backoff(runtime_, 1ms, 200ms);
  do {
    const pb::ShardMap& map = maps_.Get(namespace_name);
    request.set_generation(GetCurrentGeneration(map));
    const auto numbers = GetShardNumbers(map, request.generation());
    Replies replies(numbers.size());
    const auto query = [&](size_t index) -> Task<Status> {
      request.set_namespace_name(GetShardName(namespace_name, numbers.front() + index));
      DEED_CO_ASSIGN_OR_RETURN(replies[index], co_await QueryShard(request, deadline));
      co_return Status();
    };
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(runtime_, replies.size(), replies.size(), query));
    if (std::ranges::all_of(replies, IsOk)) {
      co_return MergeLiveParts(replies).value_or(std::move(reply));
    }
  } while (co_await backoff.Wait(deadline));
  co_return MakeTimeoutError(namespace_name);
}

Task<Status> ShardedReader::WaitForResolution(std::string shard_name, uint64_t try_id,
                                              TimePoint deadline) {
  const pb::Request request = CreateResolve(shard_name, GetTryPartName(kIntentPrefix, try_id));
  pb::Request decided_request = request;
  decided_request.add_committed_try_ids(try_id);
  Backoff backoff(runtime_, 10ms, 200ms);
  do {
    DEED_CO_ASSIGN_OR_RETURN(const pb::Reply reply, co_await reader_.Query(request, deadline));
    if (reply.parts().empty()) {
      co_return Status();
    }
    // This makes a leader resolve the intent without the home. Its answer may be from memory (S42).
    DEED_CO_RETURN_IF_ERROR((co_await reader_.Query(decided_request, deadline)).status());
  } while (co_await backoff.Wait(deadline));
  co_return MakeError(StatusCode::kUnavailable, "{} has not applied the transaction yet",
                      QuoteText(FormatShardName(shard_name)));
}

Task<Result<pb::Reply>> ShardedReader::QueryShard(pb::Request request, TimePoint deadline) {
  Backoff backoff(runtime_, 1ms, 200ms);
  for (bool has_waited = false;;) {
    Result<pb::Reply> result = co_await reader_.Query(request, deadline);
    if (!result.ok() && has_waited && runtime_.GetTime() >= deadline) {
      co_return MakeUnappliedTransactionError(GetNamespaceOfShard(request.namespace_name()));
    }
    DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply, std::move(result));
    if (reply.code() == pb::Reply::WRONG_SHARD) {
      maps_.Update(GetNamespaceOfShard(request.namespace_name()), reply.shard().map());
    }
    if (reply.code() != pb::Reply::IN_DOUBT) {
      co_return reply;
    }
    runtime_.Count<"shard.reads_in_doubt">();
    const pb::Intent& intent = reply.shard().intents(0);
    if (std::ranges::count(request.committed_try_ids(), intent.try_id()) > 0) {
      if (!co_await backoff.Wait(deadline)) {  // For the leader's resolution.
        co_return MakeUnappliedTransactionError(GetNamespaceOfShard(request.namespace_name()));
      }
      has_waited = true;
      continue;
    }
    // S42: if the shard still has the intent afterwards, the home had not forgotten a decision.
    DEED_CO_ASSIGN_OR_RETURN(const bool is_committed, co_await HasDecision(intent, deadline));
    (is_committed ? request.mutable_committed_try_ids() : request.mutable_undecided_try_ids())
        ->Add(intent.try_id());
  }
}

Task<Result<bool>> ShardedReader::HasDecision(const pb::Intent& intent, TimePoint deadline) {
  const std::string name = GetTryPartName(kDecisionPrefix, intent.try_id());
  DEED_CO_ASSIGN_OR_RETURN(
      const pb::Reply decision,
      co_await reader_.Query(CreateResolve(intent.home_shard(), name), deadline));
  co_return !decision.parts().empty();
}

bool ShardedReader::MayHaveOneShard(const std::string& namespace_name) const {
  return !maps_.HasSeveralShards(namespace_name);
}

Task<Result<pb::RevisionToken>> ShardedReader::FindCut(std::string namespace_name,
                                                       TimePoint deadline, CutCollector collect) {
  Backoff backoff(runtime_, 1ms, 200ms);
  CutSearch search{std::move(namespace_name), runtime_.GetTime(), std::move(collect)};
  do {
    Result<std::optional<pb::RevisionToken>> result = co_await TryCut(search, deadline);
    if (!result.ok() && !search.unresolved_try_ids.empty() && runtime_.GetTime() >= deadline) {
      break;
    }
    DEED_CO_ASSIGN_OR_RETURN(std::optional<pb::RevisionToken> cut, std::move(result));
    if (cut) {
      runtime_.Count<"shard.cuts">();
      co_return *std::move(cut);
    }
    runtime_.Count<"shard.repeated_cuts">();
    search.lease_factor = std::min(2 * search.lease_factor, kMaxLeaseFactor);
  } while (co_await backoff.Wait(deadline));
  co_return search.unresolved_try_ids.empty()
      ? MakeTimeoutError(search.namespace_name)
      : MakeUnappliedTransactionError(search.namespace_name);
}

Task<Result<std::optional<pb::Cut>>> ShardedReader::TryCutForPublication(std::string namespace_name,
                                                                         int lease_factor,
                                                                         TimePoint deadline) {
  CutSearch search{std::move(namespace_name), runtime_.GetTime()};
  search.lease_factor = lease_factor;
  search.is_for_publication = true;
  DEED_CO_ASSIGN_OR_RETURN(const auto revision, co_await TryCut(search, deadline));
  co_return revision ? std::optional(std::move(search.found)) : std::nullopt;
}

// S46. `replies` are those of VERIFY, the only round with a proof.
std::optional<pb::RevisionToken> ShardedReader::FindPublishedCut(
    const std::vector<pb::Request>& requests, const Replies& replies, CutSearch& search) {
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!IsOk(replies[index])) {
      continue;
    }
    const pb::PublishedCut& cut = replies[index].shard().published_cut();
    const auto first =
        search.first_published_ids.try_emplace(requests[index].namespace_name(), cut.id());
    if (cut.id() != first.first->second && cut.has_revision()) {
      return cut.revision();
    }
  }
  return std::nullopt;
}

Task<Result<std::optional<pb::RevisionToken>>> ShardedReader::TryCut(CutSearch& search,
                                                                     TimePoint deadline) {
  const pb::ShardMap& map = maps_.Get(search.namespace_name);
  const uint64_t cut_id = ParseBigEndian(ViewBytes(runtime_.GenerateBytes<8>()));
  pb::RevisionToken cut;
  cut.mutable_unresolved_try_ids()->Assign(search.unresolved_try_ids.begin(),
                                           search.unresolved_try_ids.end());
  std::vector<pb::Request> requests;
  for (const uint32_t number : GetShardNumbers(map, GetCurrentGeneration(map))) {
    cut.add_shards()->set_id(number);
    pb::Request& request = requests.emplace_back();
    request.set_namespace_name(GetShardName(search.namespace_name, number));
    request.set_generation(GetCurrentGeneration(map));
    *request.mutable_committed_try_ids() = cut.unresolved_try_ids();
    request.mutable_cut()->set_cut_id(cut_id);
    request.mutable_cut()->set_is_for_publication(search.is_for_publication);
  }
  const auto run_round = [&](pb::CutRequest::Round round, Duration lease) {
    if (round == pb::CutRequest::COLLECT && search.collect) {
      pb::CutRequest& request = *requests[0].mutable_cut();
      request.set_round(round);
      request.set_lease_ms(search.lease_factor * lease / 1ms);
      return search.collect(requests[0].generation(), request);
    }
    return RunCutRound(requests, round, search.lease_factor * lease, deadline);
  };
  if (!search.is_for_publication) {
    DEED_CO_RETURN_IF_ERROR(co_await WaitForAdmission(
        requests[0], search.lease_factor * (tuning_.drain_lease + tuning_.pause_lease), deadline));
  }
  DEED_CO_RETURN_IF_ERROR(
      (co_await run_round(pb::CutRequest::DRAIN, tuning_.drain_lease)).status());
  DEED_CO_ASSIGN_OR_RETURN(const Replies collected,
                           co_await run_round(pb::CutRequest::COLLECT, tuning_.pause_lease));
  DEED_CO_ASSIGN_OR_RETURN(const bool are_undecided,
                           co_await AreUndecided(collected, search, deadline));
  // S65: a published cut has no view.
  const bool reads_published_cut = !search.collect && !search.is_for_publication;
  for (pb::Request& request : requests) {
    request.mutable_cut()->set_reads_published_cut(reads_published_cut);
  }
  DEED_CO_ASSIGN_OR_RETURN(const Replies verified, co_await run_round(pb::CutRequest::VERIFY, {}));
  // One proven read of a sole shard without intents is an instant by itself.
  const bool is_plain_read = !search.collect && verified.size() == 1 && IsOk(verified[0]) &&
                             verified[0].shard().intents().empty();
  if (!is_plain_read && (!are_undecided || !std::ranges::equal(collected, verified, IsUnchanged))) {
    co_return reads_published_cut ? FindPublishedCut(requests, verified, search) : std::nullopt;
  }
  for (int index = 0; index < cut.shards_size(); ++index) {
    const pb::ShardReply& reply = verified[index].shard();
    *cut.mutable_shards(index)->mutable_position() = reply.position();
    if (reply.has_memory_resolution()) {
      *cut.mutable_shards(index)->mutable_memory_resolution() = reply.memory_resolution();
    }
  }
  if (search.is_for_publication) {
    search.found = CreateCut(requests[0].generation(), cut.shards(0).id(), verified);
  }
  co_return std::optional(std::move(cut));
}

Task<Status> ShardedReader::WaitForAdmission(pb::Request request, Duration lease,
                                             TimePoint deadline) {
  request.mutable_cut()->set_round(pb::CutRequest::ADMIT);
  request.mutable_cut()->set_lease_ms(lease / 1ms);
  do {
    DEED_CO_ASSIGN_OR_RETURN(const pb::Reply reply, co_await reader_.Query(request, deadline));
    if (reply.code() != pb::Reply::LOCK_CONFLICT) {
      co_return Status();
    }
  } while (runtime_.GetTime() < deadline);
  co_return MakeTimeoutError(GetNamespaceOfShard(request.namespace_name()));
}

Task<Result<bool>> ShardedReader::AreUndecided(const Replies& replies, CutSearch& search,
                                               TimePoint deadline) {
  std::map<uint64_t, const pb::Intent*> intents;
  for (const pb::Reply& reply : replies) {
    for (const pb::Intent& intent : reply.shard().intents()) {
      intents.emplace(intent.try_id(), &intent);
    }
  }
  // A revision with an unresolved try expires early, so the leaders get time to resolve it.
  const bool is_overdue =
      !search.collect && runtime_.GetTime() - search.start_time >= 4 * tuning_.inquiry_delay;
  bool are_undecided = true;
  auto next = intents.begin();
  const auto check = [&](size_t /*index*/) -> Task<Status> {
    const pb::Intent& intent = *(next++)->second;
    DEED_CO_ASSIGN_OR_RETURN(const bool is_committed, co_await HasDecision(intent, deadline));
    are_undecided = are_undecided && !is_committed;
    if (is_committed && is_overdue) {
      search.unresolved_try_ids.insert(intent.try_id());
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, intents.size(), 64, check));
  co_return are_undecided;
}

Task<Result<ShardedReader::Replies>> ShardedReader::RunCutRound(std::vector<pb::Request>& requests,
                                                                pb::CutRequest::Round round,
                                                                Duration lease,
                                                                TimePoint deadline) {
  Replies replies(requests.size());
  const auto query = [&](size_t index) -> Task<Status> {
    requests[index].mutable_cut()->set_round(round);
    requests[index].mutable_cut()->set_lease_ms(lease / 1ms);
    DEED_CO_ASSIGN_OR_RETURN(replies[index], co_await QueryShard(requests[index], deadline));
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, replies.size(), replies.size(), query));
  co_return replies;
}

}  // namespace deed
