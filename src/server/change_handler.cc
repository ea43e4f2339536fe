#include <utility>

#include "runtime/combinators.h"
#include "server/access_control.h"
#include "server/handlers.h"

namespace deed {
namespace {

// Checks the request's token against the policy of the newest reload.
Status CheckCurrentAccess(const ApiRequest& request) {
  const AccessPolicy& access = *request.context.access;
  if (!access.requires_token()) {
    return {};
  }
  const ScopePointer scope =
      access.FindToken(GetBearerToken(request.exchange.GetRequest().headers));
  return (scope != nullptr ? *scope : AccessScope{request.scope->name})
      .Check(Permission::kRead, request.namespace_name);
}

// A wait can last an hour, which must neither delay a shutdown nor outlive its client or its
// token.
Task<Result<ChangePage>> WaitForInterruption(ApiRequest& request) {
  constexpr Duration kCheckInterval = 250ms;
  while (!request.context.requests.IsDraining() && !request.exchange.HasClientLeft()) {
    DEED_CO_RETURN_IF_ERROR(CheckCurrentAccess(request));
    co_await Sleep(request.GetLoop(), kCheckInterval);
  }
  co_return MakeError(StatusCode::kOverloaded, "the node is shutting down");
}

}  // namespace

Task<Status> HandleReadChanges(ApiRequest& request) {
  const std::optional<std::string> after = request.FindParameter("after");
  if (after && after->empty()) {  // An unset variable must not skip changes.
    co_return MakeError(StatusCode::kInvalidArgument,
                        "after is empty; omit it to start at the current revision");
  }
  const ChangeRequest query{request.namespace_name, after.value_or(""), request.timeout};
  DEED_CO_ASSIGN_OR_RETURN(
      ChangePage page, co_await Race(request.GetLoop(), request.context.service.ReadChanges(query),
                                     WaitForInterruption(request)));
  DEED_CO_RETURN_IF_ERROR(CheckCurrentAccess(request));
  size_t entry_count = 0;
  for (const ChangeEntry& change : page.changes) {
    entry_count += change.added.size() + change.removed.size();
  }
  // The header lets a client verify that no proxy has altered `after`.
  co_return co_await request.RespondWithEntries(std::make_shared<ChangePage>(std::move(page)),
                                                entry_count, {{"Deed-After", query.after}});
}

}  // namespace deed
