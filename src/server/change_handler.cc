#include <utility>

#include "server/handlers.h"

namespace deed {
namespace {

Task<Status> RespondWithChanges(ApiRequest& request, bool reads_log) {
  const std::optional<std::string> after = request.FindParameter("after");
  if (after && after->empty()) {  // An unset variable must not skip changes.
    co_return MakeError(StatusCode::kInvalidArgument, "after is empty; omit it to start at the {}",
                        reads_log ? "oldest entry" : "current revision");
  }
  ChangeRequest query{request.namespace_name, after.value_or(""), request.timeout};
  query.reads_log = reads_log;
  DEED_CO_ASSIGN_OR_RETURN(query.include_attributes,
                           request.GetBooleanParameter("include_attributes"));
  DEED_CO_ASSIGN_OR_RETURN(ChangePage page,
                           co_await request.RunInterruptibly(
                               request.context.service.ReadChanges(query, request.memory)));
  size_t entry_count = 0;
  for (const ChangeEntry& change : page.changes) {
    entry_count += change.added.size() + change.removed.size();
  }
  // The header lets a client verify that no proxy has altered `after`.
  co_return co_await request.RespondWithEntries(std::make_shared<ChangePage>(std::move(page)),
                                                entry_count, {{"Deed-After", query.after}});
}

}  // namespace

Task<Status> HandleReadChanges(ApiRequest& request) {
  return RespondWithChanges(request, /*reads_log=*/false);
}

Task<Status> HandleReadLog(ApiRequest& request) {
  return RespondWithChanges(request, /*reads_log=*/true);
}

}  // namespace deed
