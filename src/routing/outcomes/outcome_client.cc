#include "routing/outcomes/outcome_client.h"

#include <algorithm>
#include <utility>

#include "attempt/register.h"
#include "attempt/store_controller.h"
#include "base/names.h"
#include "format/collector.pb.h"
#include "format/keys.h"
#include "pool/namespace_listing.h"
#include "routing/claims/id_claims.h"
#include "routing/outcomes/outcome_decoding.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxLookupsInFlight = 64;

OperationSelector CreateSelector(const OperationRequest& request) {
  return {std::string(ViewBytes(request.operation_id.bytes)), request.first_name};
}

// The timestamp of an id is from its caller's clock, so it does not show which version has executed
// the operation.
Task<Result<bool>> MayLackClaims(PoolAccess& pool, TimePoint deadline) {
  const Result<Revision<pb::CollectorState>> state =
      co_await ReadRegister<pb::CollectorState>(pool, kCollectorStateKey, deadline);
  if (state.code() == StatusCode::kCorrupt) {
    co_return true;
  }
  DEED_CO_RETURN_IF_ERROR(state.status());
  co_return !state->value.has_min_claimed_timestamp_ms() ||
      state->value.min_claimed_timestamp_ms() > 0;
}

}  // namespace

Task<Result<Outcome>> OutcomeClient::WaitForOutcome(OperationRequest request, TimePoint wait_end,
                                                    TimePoint deadline) {
  const OperationSelector selector = CreateSelector(request);
  Backoff backoff(runtime_, 20ms);
  const auto poll = [&](const std::string& name) -> Task<Result<pb::Reply>> {
    while (true) {
      DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply,
                               co_await reader_.FindOutcome(name, selector, deadline));
      if (reply.code() != pb::Reply::NO_RECEIPT || !co_await backoff.Wait(wait_end)) {
        co_return reply;
      }
    }
  };
  co_return co_await FollowClaims(std::move(request), /*is_home=*/false, poll, deadline);
}

Task<Result<Outcome>> OutcomeClient::AbortOperation(OperationRequest request, bool is_home,
                                                    TimePoint deadline) {
  pb::Operation operation;
  operation.set_operation_id(std::string(ViewBytes(request.operation_id.bytes)));
  if (request.min_try_time_ms) {
    operation.set_min_try_time_ms(*request.min_try_time_ms);
  }
  const auto abort = [&](const std::string& name) -> Task<Result<pb::Reply>> {
    // S111: the operation may never pass this namespace, so a refusal here would prove nothing.
    if (!request.operation_id.PermitsHome(name)) {
      co_return co_await reader_.FindOutcome(name, CreateSelector(request), deadline);
    }
    Result<pb::Reply> reply =
        co_await sender_.AbortInAllHomes(name, operation, request.first_name, deadline);
    if (!reply.ok()) {
      co_return pool_.controller->AddRepeatedError(reply.status());
    }
    if (reply->is_namespace_unwritten()) {
      co_await unwritten_markers_.CreateMarkers({name}, deadline);
    }
    co_return co_await reader_.AddLiveParts(name, operation, *std::move(reply), deadline);
  };
  co_return co_await FollowClaims(request, is_home, abort, deadline);
}

Task<Result<Outcome>> OutcomeClient::FollowClaims(OperationRequest request, bool is_home,
                                                  NamespaceQuery query, TimePoint deadline) {
  const OperationId& id = request.operation_id;
  for (std::string name = request.home_namespace;;) {
    DEED_CO_ASSIGN_OR_RETURN(const pb::Reply reply, co_await query(name));
    if (!MatchesFirstName(reply.receipt(), request.first_name)) {  // S220
      co_return MakeError(StatusCode::kOperationIdReused,
                          "operation id {} is used with a first name other than {}; no operation "
                          "with this first_name takes effect",
                          id.ToString(), QuoteText(request.first_name.value_or("")));
    }
    DEED_CO_ASSIGN_OR_RETURN(std::optional<std::string> home, FindOtherHome(maps_, name, reply));
    if (home) {
      name = *std::move(home);
      continue;
    }
    // Below the horizon, the namespace may have had a claim.
    if (reply.code() == pb::Reply::NO_RECEIPT && !id.PermitsHome(name)) {
      co_return MakeOtherHomeError(id, request.home_namespace);
    }
    Outcome outcome = DecodeOutcome(pool_.guard->pool_id(), id, name, reply);
    is_home = is_home || (id.IsAligned() && id.PermitsHome(name));
    // Each namespace that the operation has mutated may have live parts with its id.
    if (outcome.kind == OutcomeKind::kCommitted && !outcome.evidence && !is_home) {
      outcome.home_namespace.clear();
    }
    if (outcome.reason == Reason::kAborted && !is_home) {
      DEED_CO_RETURN_IF_ERROR(co_await CheckNoUnclaimedCommit(request, deadline));
    }
    co_return outcome;
  }
}

// Versions before 0.4 stored no claims, so only its home knows an operation of theirs. That home is
// less than the other namespaces of the operation.
Task<Status> OutcomeClient::CheckNoUnclaimedCommit(const OperationRequest& request,
                                                   TimePoint deadline) {
  const OperationId& id = request.operation_id;
  DEED_CO_ASSIGN_OR_RETURN(const bool may_lack_claims, co_await MayLackClaims(pool_, deadline));
  if (!may_lack_claims) {
    co_return Status();
  }
  runtime_.Count<"node.unclaimed_commit_searches">();
  for (ListOptions options;;) {
    DEED_CO_ASSIGN_OR_RETURN(const NamespacePage page,
                             co_await ListBoundNamespaces(pool_, options, deadline));
    const std::vector<std::string>& names = page.namespace_names;
    const size_t count = std::ranges::lower_bound(names, request.home_namespace) - names.begin();
    const auto check = [&](size_t index) -> Task<Status> {
      DEED_CO_ASSIGN_OR_RETURN(
          const pb::Reply reply,
          co_await reader_.FindOutcome(names[index], CreateSelector(request), deadline));
      if (reply.code() != pb::Reply::OK || reply.receipt().refusal() != pb::Receipt::NONE ||
          !MatchesFirstName(reply.receipt(), request.first_name)) {
        co_return Status();
      }
      co_return MakeError(
          StatusCode::kInvalidArgument,
          "operation {} has committed, and its home is not namespace {}; name the least namespace "
          "that it mutates, or repeat the operation to get its outcome",
          id.ToString(), QuoteText(request.home_namespace));
    };
    DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, count, kMaxLookupsInFlight, check));
    if (count < names.size() || !page.is_truncated) {
      co_return Status();
    }
    options.start_after = names.back();
  }
}

}  // namespace deed
