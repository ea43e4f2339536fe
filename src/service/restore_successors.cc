#include "service/restore_successors.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/names.h"
#include "catalog/listing.h"
#include "catalog/restore_history.h"
#include "catalog/token_codec.h"
#include "node/node_components.h"
#include "service/part_iterator.h"
#include "service/restore_target.h"
#include "service/restored_sequences.h"

namespace deed {

TimePoint SuccessorCheck::GetDeadline() const {
  return runtime_.GetTime() + ClampTimeout(request_.timeout);
}

Task<Status> SuccessorCheck::Open(std::string state_revision) {
  state_revision_ = std::move(state_revision);
  if (!request_.restarts) {
    DEED_CO_ASSIGN_OR_RETURN(undoes_drop_, co_await core_.components().revisions.PrecedesPlainDrop(
                                               request_.namespace_name, state_revision_,
                                               request_.prefix, GetDeadline()));
  }
  co_return Status();
}

// The result holds until the commit. A restore of another state that follows these reads changes
// the record, and a transfer counts as a drop of all names (S101).
Task<Status> SuccessorCheck::CheckUndo() {
  if (!std::exchange(undoes_drop_, false) || record_.run().restarts()) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const pb::Properties properties,
                           co_await core_.components().sharded_reader.ReadProperties(
                               request_.to_namespace, GetDeadline()));
  const pb::RevisionToken& state = record_.run().revision();
  const std::vector<pb::Properties::FormerName> names =
      FindNamesSince(properties, request_.to_namespace, request_.namespace_name,
                     state.shards(0).position().index());
  for (const pb::Properties::FormerName& name : names) {
    pb::RevisionToken arrival;
    arrival.add_shards()->mutable_position()->set_index(name.base_index());
    DEED_CO_ASSIGN_OR_RETURN(
        const bool has_restore,
        co_await HasRestoreAfter(name.namespace_name(), &name == &names.front() ? state : arrival));
    if (has_restore) {
      co_return Status();
    }
  }
  undoes_drop_ = !names.empty();
  co_return Status();
}

Task<Result<bool>> SuccessorCheck::HasRestoreAfter(std::string namespace_name,
                                                   pb::RevisionToken start) {
  DEED_CO_ASSIGN_OR_RETURN(const ShardDrops drops,
                           co_await core_.ReadDrops(namespace_name, GetDeadline()));
  if (HasOtherRestoreAfter(drops.restores, start, record_.ComputeStateDigest())) {
    co_return true;
  }
  // Only the record shows which names the runs of this state have bound, and it may have been
  // freed. Its id is read second, since the first run may register at any time.
  std::vector<pb::RestoreHistory> records(drops.restores.size());
  std::ranges::transform(drops.restores, records.begin(), &pb::RestoreHistory::records);
  if (HasOtherRestoreAfter(records, start, /*state_digest=*/0)) {
    DEED_CO_ASSIGN_OR_RETURN(const uint64_t record_id, co_await record_.ReadId(namespace_name));
    if (HasOtherRestoreAfter(records, start, record_id)) {
      co_return true;
    }
  }
  if (namespace_name == request_.to_namespace) {
    co_return false;
  }
  co_return co_await record_.HasRunOfState(std::move(namespace_name));
}

// A part gets no successor while it is absent. So it suffices that it had none at one instant of
// its absence, and that no restore of another state has bound its rows since.
Task<Status> SuccessorCheck::CheckAbsentNames(std::span<const std::string> names,
                                              const ShardDrops& drops) {
  if (names.empty() || undoes_drop_) {
    co_return Status();
  }
  if (std::optional<pb::RestoreRun::CheckedTarget> target = record_.FindCheckedTarget()) {
    DEED_CO_ASSIGN_OR_RETURN(const pb::RevisionToken revision,
                             TokenCodec(GetPoolIdBytes(core_), request_.to_namespace)
                                 .DecodeRevision("revision", target->revision()));
    // A snapshot or an import has no run.
    if (HasOtherRestoreAfter(drops.restores, revision, record_.ComputeStateDigest())) {
      co_return co_await RequireNoOtherParts(names.front());
    }
    DEED_CO_ASSIGN_OR_RETURN(const bool were_absent,
                             co_await WereAbsent(names, *std::move(target)));
    if (were_absent) {
      co_return Status();
    }
  }
  co_return co_await RequireNoOtherParts(names.front());
}

Task<Result<bool>> SuccessorCheck::WereAbsent(std::span<const std::string> names,
                                              pb::RestoreRun::CheckedTarget checked) {
  DEED_CO_ASSIGN_OR_RETURN(const bool was_transferred,
                           co_await core_.components().revisions.WasTransferred(
                               request_.to_namespace, checked.revision(), GetDeadline()));
  if (was_transferred || checked.was_empty()) {
    co_return !was_transferred;
  }
  PartIterator target(runtime_, core_, request_.to_namespace,
                      {.prefix = request_.prefix,
                       .start_after = GetPrecedingName(names.front()),
                       .revision = checked.revision()},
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
  std::vector<uint64_t> other_sequences;
  const Status status = co_await CheckTargetParts(
      core_, request_, list_parts(request_.namespace_name, state_revision_),
      list_parts(request_.to_namespace, current.revision), "", &other_sequences);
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
  // S151: a clone or an upload of a part of the state has a sequence of the target.
  DEED_CO_RETURN_IF_ERROR(co_await CheckAbsentSequences(
      request_, list_parts(request_.namespace_name, state_revision_),
      list_parts(request_.to_namespace, current.revision), std::move(other_sequences)));
  record_.RecordCheckedTarget(current.revision, current.parts.empty() && !current.is_truncated);
  co_return Status();
}

}  // namespace deed
