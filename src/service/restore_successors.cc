#include "service/restore_successors.h"

#include <utility>

#include "base/names.h"
#include "catalog/listing.h"
#include "node/node_components.h"
#include "service/part_iterator.h"
#include "service/restore_target.h"

namespace deed {

TimePoint SuccessorCheck::GetDeadline() const {
  return runtime_.GetTime() + ClampTimeout(request_.timeout);
}

Task<Status> SuccessorCheck::Open(std::string state_revision) {
  state_revision_ = std::move(state_revision);
  const std::string& source = request_.namespace_name;
  const bool is_in_place = source == request_.to_namespace;
  RevisionFinder& revisions = core_.components().revisions;
  // After a rename or an exchange, any target may be the table of the state.
  DEED_CO_ASSIGN_OR_RETURN(
      relation_.has_transferred_source,
      co_await revisions.WasTransferred(source, state_revision_, GetDeadline()));
  if (!request_.restarts && (is_in_place || relation_.has_transferred_source)) {
    // Otherwise the check of the target covers all names, and so finds any successor.
    relation_.may_have_successors = request_.keeps_existing || !request_.prefix.empty();
    DEED_CO_ASSIGN_OR_RETURN(relation_.undoes_drop,
                             co_await revisions.PrecedesPlainDrop(source, state_revision_,
                                                                  request_.prefix, GetDeadline()));
  }
  if (relation_.undoes_drop && relation_.has_transferred_source) {
    DEED_CO_ASSIGN_OR_RETURN(const bool has_run,
                             co_await record_.HasConflictingRunUnderAnyName(state_revision_));
    relation_.undoes_drop = !has_run;
  }
  record_.set_relation(relation_);
  co_return Status();
}

// A part gets no successor while it is absent. So it suffices that it had none at one instant of
// its absence, and that no restore of another state has bound its rows since.
Task<Status> SuccessorCheck::CheckAbsentNames(std::span<const std::string> names) {
  if (names.empty() || !relation_.may_have_successors ||
      (relation_.undoes_drop && !record_.HasConflictingRunAfterState())) {
    co_return Status();
  }
  if (std::optional<std::string> revision = record_.FindCheckedRevision()) {
    DEED_CO_ASSIGN_OR_RETURN(const bool were_absent,
                             co_await WereAbsent(names, *std::move(revision)));
    if (were_absent) {
      co_return Status();
    }
  }
  co_return co_await RequireNoOtherParts(names.front());
}

Task<Result<bool>> SuccessorCheck::WereAbsent(std::span<const std::string> names,
                                              std::string revision) {
  DEED_CO_ASSIGN_OR_RETURN(const bool was_transferred,
                           co_await core_.components().revisions.WasTransferred(
                               request_.to_namespace, revision, GetDeadline()));
  if (was_transferred) {
    co_return false;
  }
  PartIterator target(runtime_, core_, request_.to_namespace,
                      {.prefix = request_.prefix,
                       .start_after = GetPrecedingName(names.front()),
                       .revision = std::move(revision)},
                      request_.timeout);
  for (const std::string& name : names) {
    const Result<const PartInfo*> part = co_await target.SeekTo(name);
    if (part.code() == StatusCode::kExpired) {
      co_return false;
    }
    DEED_CO_RETURN_IF_ERROR(part.status());
    if (*part != nullptr && (*part)->name == name) {
      co_return false;
    }
  }
  co_return true;
}

Task<Status> SuccessorCheck::RequireNoOtherParts(const std::string& absent_name) {
  DEED_CO_ASSIGN_OR_RETURN(
      const PartPage current,
      co_await core_.ListParts(request_.to_namespace, {.limit = 1}, GetDeadline()));
  const auto list_parts = [&](const std::string& name, const std::string& revision) {
    return PartIterator(runtime_, core_, name, {.revision = revision}, request_.timeout);
  };
  const Status status = co_await CheckTargetParts(
      core_, request_, list_parts(request_.namespace_name, state_revision_),
      list_parts(request_.to_namespace, current.revision), "");
  // The view of the drop of a prefix does not show the other names of the state.
  const bool is_state_partial =
      !request_.prefix.empty() &&
      (status.code() == StatusCode::kExpired || status.code() == StatusCode::kInvalidArgument);
  if (status.code() == StatusCode::kPreconditionFailed || is_state_partial) {
    runtime_.Count<"restore.refused_successors">();
    co_return MakeError(
        StatusCode::kPreconditionFailed,
        "restoring part {} may duplicate its rows, since namespace {} has other parts than the "
        "state, which may have replaced it, as by a merge; restore into an empty namespace, or "
        "pass restart (--restart) to bind the part in any case",
        QuoteText(absent_name), QuoteText(request_.to_namespace));
  }
  DEED_CO_RETURN_IF_ERROR(status);
  record_.RecordCheckedRevision(current.revision);
  co_return Status();
}

}  // namespace deed
