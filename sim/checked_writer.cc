#include "sim/checked_writer.h"

#include <span>
#include <utility>

#include "catalog/internal_parts.h"

namespace deed::sim {
namespace {

using history::MutationType;
using history::TryKind;

Mutation ConvertMutation(const PlannedMutation& planned, Upload upload) {
  const history::Mutation& from = planned.description;
  switch (from.type) {
    case MutationType::kPut:
      return Put{from.namespace_name, from.name,         std::move(upload),
                 from.if_version,     from.is_overwrite, planned.attributes.value_or(Attributes())};
    case MutationType::kRemove:
      return Remove{from.namespace_name, from.name, from.if_version, from.ignores_missing};
    case MutationType::kRequire:
      return Require{from.namespace_name, from.name, from.if_version};
    case MutationType::kRename:
      return Rename{from.namespace_name, from.name, from.to_name, from.to_namespace,
                    from.if_version};
    case MutationType::kClone:
      return Clone{
          from.namespace_name,  from.name,
          from.to_name,         from.to_namespace,
          from.if_version,      planned.files ? std::optional(std::move(upload)) : std::nullopt,
          planned.remove_paths, from.is_overwrite,
          planned.attributes};
    case MutationType::kDrop:
      return Drop{from.namespace_name, from.name};
    case MutationType::kSnapshot:
      return Snapshot{from.namespace_name, from.to_namespace};
  }
  std::unreachable();
}

Concatenate ConvertConcatenation(std::span<const PlannedMutation> planned) {
  const history::Mutation& clone = planned.front().description;
  Concatenate concatenate{
      clone.namespace_name, {}, clone.to_name, clone.to_namespace, clone.is_overwrite};
  for (const PlannedMutation& remove : planned.subspan(1, planned.front().concatenated_count)) {
    concatenate.sources.push_back({remove.description.name, remove.description.if_version});
  }
  return concatenate;
}

std::vector<Mutation> ConvertMutations(std::span<const PlannedMutation> planned,
                                       std::vector<Upload> uploads) {
  uploads.resize(planned.size());
  std::vector<Mutation> mutations;
  for (size_t index = 0; index < planned.size(); index += 1 + planned[index].concatenated_count) {
    mutations.push_back(planned[index].concatenated_count > 0
                            ? ConvertConcatenation(planned.subspan(index))
                            : ConvertMutation(planned[index], std::move(uploads[index])));
  }
  return mutations;
}

history::Outcome ConvertOutcome(OutcomeKind kind) {
  if (kind == OutcomeKind::kUnresolved) {
    return history::Outcome::kUnresolved;
  }
  return kind == OutcomeKind::kCommitted ? history::Outcome::kCommitted
                                         : history::Outcome::kRefused;
}

bool HasIntent(CatalogOracle& catalog, const std::string& namespace_name) {
  return std::ranges::any_of(catalog.ListShards(namespace_name), [&](const std::string& shard) {
    const auto& parts = catalog.GetShard(shard).parts;
    const auto entry = parts.lower_bound(std::string(kIntentPrefix));
    return entry != parts.end() && entry->first.starts_with(kIntentPrefix);
  });
}

std::string GetPlannedFirstName(const PlannedOperation& operation) {
  return GetFirstName(
      ConvertMutations(operation.mutations, std::vector<Upload>(operation.mutations.size())));
}

// The timeouts are random, so about half of the waits and aborts of an operation state the name.
std::optional<std::string> SelectFirstName(const PlannedOperation& operation,
                                           std::chrono::milliseconds timeout) {
  return (timeout.count() + operation.id.bytes[9]) % 2 == 0
             ? std::optional(GetPlannedFirstName(operation))
             : std::nullopt;
}

}  // namespace

PlannedOperation& CheckedWriter::CreateOperation(std::vector<PlannedMutation> mutations) {
  std::vector<Mutation> converted = ConvertMutations(mutations, {});
  PlannedOperation& operation = context_.operations.emplace_back(
      node_.core().CreateOperationId(), GetHomeNamespace(converted), std::move(mutations));
  if (context_.random.DrawBool(context_.settings.workload.derived_id_probability)) {
    operation.last_try_time_ms = operation.id.GetTimestampMs();
    operation.key = operation.id.ToString();
    operation.id = OperationId::Derive(
        operation.id.GetTimestampMs(), operation.key,
        context_.random.DrawBool(0.5) ? operation.last_try_time_ms : std::nullopt);
  }
  // A revision may lack a transaction that is decided, but is not yet resolved and acknowledged.
  if (!HasIntent(context_.catalog, operation.home_namespace)) {
    operation.min_state_time_ns = context_.reporter.TakeTimestamp();
  }
  context_.catalog.transactions().AddOperation(operation.id, std::move(converted));
  return operation;
}

// Like the gateway, it assumes that the timestamps of the tries do not fall.
OperationRequest CheckedWriter::CreateRequest(PlannedOperation& operation,
                                              std::chrono::milliseconds timeout) {
  OperationRequest request{.home_namespace = operation.home_namespace,
                           .operation_id = operation.id,
                           .timeout = timeout,
                           .first_name = SelectFirstName(operation, timeout)};
  if (operation.last_try_time_ms && context_.random.DrawBool(0.8)) {
    node_.runtime().Count<"sim.tries_with_new_timestamps">();
    operation.last_try_time_ms =
        std::max(*operation.last_try_time_ms, node_.runtime().GetWallTimeMs());
    // Either the id or the request states the time of the first try.
    std::optional<uint64_t> time_in_id_ms = operation.id.GetTimestampMs();
    if (context_.random.DrawBool(0.5)) {
      request.min_try_time_ms = std::exchange(time_in_id_ms, std::nullopt);
    }
    request.operation_id =
        OperationId::Derive(*operation.last_try_time_ms, operation.key, time_in_id_ms);
  }
  return request;
}

Task<std::vector<Upload>> CheckedWriter::StageUploads(const PlannedOperation& operation,
                                                      Duration file_delay) {
  std::vector<Upload> uploads;
  for (const PlannedMutation& mutation : operation.mutations) {
    uploads.push_back(mutation.files ? *co_await node_.StageFiles(*mutation.files, file_delay)
                                     : nullptr);
  }
  co_return uploads;
}

Task<Outcome> CheckedWriter::Submit(PlannedOperation& operation, std::vector<Upload> uploads,
                                    std::chrono::milliseconds timeout) {
  const OperationRequest request = CreateRequest(operation, timeout);
  return RunTry(operation, TryKind::kSubmit,
                node_.core().Commit({ConvertMutations(operation.mutations, std::move(uploads)),
                                     request.operation_id, timeout, request.min_try_time_ms}));
}

Task<Outcome> CheckedWriter::Wait(PlannedOperation& operation, std::chrono::milliseconds timeout) {
  return RunTry(operation, TryKind::kWait,
                node_.core().WaitForOperation({.home_namespace = operation.home_namespace,
                                               .operation_id = operation.id,
                                               .timeout = timeout,
                                               .first_name = SelectFirstName(operation, timeout)}));
}

Task<Outcome> CheckedWriter::Abort(PlannedOperation& operation, std::chrono::milliseconds timeout) {
  return RunTry(operation, TryKind::kAbort,
                node_.core().AbortOperation(CreateRequest(operation, timeout)));
}

Task<> CheckedWriter::ReuseOperationId(const PlannedOperation& operation,
                                       std::chrono::milliseconds timeout) {
  // The prefix is its first name, so it reaches the same shard (S220).
  const Drop drop{.namespace_name = operation.home_namespace,
                  .prefix = GetPlannedFirstName(operation),
                  .if_owner_prefix = "no owner"};
  const Result<Outcome> outcome = co_await node_.core().Commit({{drop}, operation.id, timeout});
  if (outcome.code() == StatusCode::kOperationIdReused) {
    node_.runtime().Count<"sim.reused_operation_ids">();
    co_return;
  }
  // An abort's receipt matches any mutations. Without a receipt, the reuse cannot be detected.
  context_.reporter.Check(
      outcome.ok() && (outcome->reason == Reason::kAborted || !outcome->evidence),
      "S13: the reuse of operation id {} was not reported", operation.id.ToString());
}

Task<> CheckedWriter::CommitWithoutId(std::string namespace_name,
                                      std::chrono::milliseconds timeout) {
  const std::string name =
      fmt::format("{}{}", kNameOfOperationWithoutId, context_.reporter.TakeTimestamp());
  const Result<Outcome> outcome =
      co_await node_.core().Commit({{Require{std::move(namespace_name), name}}, {}, timeout});
  if (context_.reporter.Check(outcome.ok(), "promise 3: an operation without an id failed: {}",
                              outcome.status().message()) &&
      outcome->kind != OutcomeKind::kUnresolved) {
    context_.catalog.CheckOutcome(*outcome);
  }
}

Task<Outcome> CheckedWriter::RunTry(PlannedOperation& operation, TryKind kind,
                                    Task<Result<Outcome>> call) {
  Reporter& reporter = context_.reporter;
  const int64_t start_ns = reporter.TakeTimestamp();
  history::OperationTry event{.interval = {start_ns, start_ns},
                              .operation_id = GetCanonicalId(operation.id),
                              .kind = kind,
                              .server_id = node_.config().options.server_id};
  if (kind == TryKind::kSubmit) {
    for (const PlannedMutation& mutation : operation.mutations) {
      event.mutations.push_back(mutation.description);
    }
  }
  context_.Record(node_, event);  // A crash may cancel the call.

  Result<Outcome> outcome = co_await call;
  if (!reporter.Check(outcome.ok(), "promise 3: the valid operation {} failed with {}: {}",
                      operation.id.ToString(), GetCodeName(outcome.code()),
                      outcome.status().message())) {
    co_return Outcome();
  }
  if (outcome->kind == OutcomeKind::kUnresolved) {
    reporter.Trace("{} unresolved {} {}: {}", node_.address(), operation.id.ToString(),
                   GetReasonName(outcome->reason), outcome->message);
    CheckHorizon(operation, *outcome);
    co_return *outcome;
  }
  event.interval.end_ns = reporter.TakeTimestamp();
  event.outcome = ConvertOutcome(outcome->kind);
  if (outcome->kind == OutcomeKind::kRefused) {
    event.reason = GetReasonName(outcome->reason);
  }
  for (const BoundName& part : outcome->parts) {
    event.versions.push_back(part.version);
  }
  // An outcome without evidence lacks some of the versions, so only the oracle can check it.
  if (outcome->evidence) {
    context_.Record(node_, event);
  }
  const bool may_lack_home = outcome->reason == Reason::kAborted || !outcome->evidence;
  const std::string reported_home =
      std::exchange(outcome->home_namespace, operation.home_namespace);
  reporter.Check(
      reported_home == operation.home_namespace || (may_lack_home && reported_home.empty()),
      "S111: operation {} was reported with home \"{}\"", operation.id.ToString(), reported_home);
  context_.catalog.CheckOutcome(*outcome);
  operation.is_final = true;
  if (outcome->kind == OutcomeKind::kCommitted) {
    reporter.Check(!outcome->revision.empty(), "S147: operation {} has no revision",
                   operation.id.ToString());
    context_.commit_revisions.push_back({*outcome, operation.min_state_time_ns});
  }
  co_return *outcome;
}

void CheckedWriter::CheckHorizon(const PlannedOperation& operation, const Outcome& outcome) {
  if (outcome.reason != Reason::kBelowHorizon) {
    node_.runtime().Count<"sim.unresolved_outcomes">();
    return;
  }
  node_.runtime().Count<"sim.below_horizon_outcomes">();
  for (const auto& [name, part] : context_.catalog.GetNamespace(outcome.home_namespace).parts) {
    context_.reporter.Check(part.operation_id() != ViewBytes(outcome.operation_id.bytes),
                            "S14: operation {} was reported below the horizon, and has part {}",
                            outcome.operation_id.ToString(), name);
  }
  const auto retention = context_.settings.GetCommonOptions().pool_settings.receipt_retention;
  const uint64_t min_try_time_ms =
      outcome.operation_id.GetMinTryTimeMs().value_or(operation.id.GetTimestampMs());
  const uint64_t max_horizon_ms = context_.cluster.runtime().GetWallTimeMs() + 1 - retention / 1ms;
  context_.reporter.Check(
      min_try_time_ms < outcome.horizon_ms && outcome.horizon_ms <= max_horizon_ms,
      "S14: operation {} has timestamp {} and was reported below horizon {}; "
      "no horizon may exceed {}",
      outcome.operation_id.ToString(), operation.id.GetTimestampMs(), outcome.horizon_ms,
      max_horizon_ms);
}

}  // namespace deed::sim
