#include "cli/backup/namespace_switch.h"

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "base/errors.h"
#include "base/names.h"
#include "cli/backup/parallel_jobs.h"
#include "cli/backup/pending_switches.h"
#include "deed/limits.h"

namespace deed {
namespace {

// Half of a transaction's limits, which leaves room for the fence and the version records.
constexpr size_t kMaxBatchMutationCount = kMaxMutationsPerTransaction / 2;
constexpr uint64_t kMaxBatchManifestBytes = uint64_t{64} << 20;
constexpr size_t kMaxPlansPerBatch = kMaxNamespacesPerTransaction - 1;
// Each may hold kMaxBatchManifestBytes of the node's buffers.
constexpr size_t kMaxTransactionsInFlight = 8;

// Mutations that must commit together.
struct Batch {
  bool CanAppend(const Batch& other) const {
    return mutations.empty() ||
           (mutations.size() + other.mutations.size() <= kMaxBatchMutationCount &&
            manifest_bytes + other.manifest_bytes <= kMaxBatchManifestBytes &&
            stored_bytes + other.stored_bytes <= kMaxStoredMutationBytes &&
            plans.size() + other.plans.size() <= kMaxPlansPerBatch && !has_snapshot &&
            !other.has_snapshot);
  }

  void Append(Batch other) {
    std::ranges::move(other.mutations, std::back_inserter(mutations));
    std::ranges::copy(other.plans, std::back_inserter(plans));
    manifest_bytes += other.manifest_bytes;
    stored_bytes += other.stored_bytes;
    has_snapshot = has_snapshot || other.has_snapshot;
  }

  std::vector<Mutation> mutations = {};
  std::vector<const NamespacePlan*> plans = {};  // Those that the mutations complete.
  uint64_t manifest_bytes = 0;
  size_t stored_bytes = 0;    // As a pending switch.
  bool has_snapshot = false;  // Its size is unbounded, so it shares no transaction.
};

// Adds `next` to the last of `batches` if it fits, and otherwise to a new one.
void AddToBatches(Batch next, std::vector<Batch>& batches) {
  if (batches.empty() || !batches.back().CanAppend(next)) {
    batches.emplace_back();
  }
  batches.back().Append(std::move(next));
}

// Returns the mutations that turn the previous state of `plan` in `namespace_name` into the next.
// In the plan's own namespace, they are refused instead of removing a part of another writer.
std::vector<Batch> CreateChanges(const NamespacePlan& plan, const std::string& namespace_name) {
  const bool is_conditional = namespace_name == plan.namespace_name;
  // See AssembleState.
  const bool has_previous_state = is_conditional || !plan.kept_parts.empty();
  std::vector<Batch> batches;
  const auto remove_part = [&](const std::string& name, const std::string& version) {
    if (!has_previous_state) {
      return;
    }
    const Remove remove{namespace_name, name,
                        is_conditional ? std::optional(version) : std::nullopt};
    AddToBatches({.mutations = {remove}, .stored_bytes = CountStoredBytes(remove)}, batches);
  };
  for (const RemovedPart& part : plan.removed_parts) {
    remove_part(part.name, part.version);
  }
  for (const AddedPart& part : plan.added_parts) {
    if (part.replaced_version) {
      remove_part(part.name, *part.replaced_version);
    }
    const Clone clone{.namespace_name = kBackupNamespace,
                      .name = GetStagedName(part.version_digest),
                      .to_name = part.name,
                      .to_namespace = namespace_name};
    AddToBatches({.mutations = {clone},
                  .manifest_bytes = part.manifest_bytes + part.name.size(),
                  .stored_bytes = CountStoredBytes(clone)},
                 batches);
  }
  return batches;
}

// Builds the next state in another namespace, and returns a batch that swaps it in.
Result<Batch> AssembleState(const Destination& destination, const NamespacePlan& plan) {
  Batch swap{.plans = {&plan}, .has_snapshot = true};
  if (plan.stored_part_count > 0) {  // Otherwise any part refuses the snapshot.
    swap.mutations.emplace_back(CreateOwnPartsDrop(plan.namespace_name));
  }
  if (plan.kept_parts.empty() && plan.added_parts.empty()) {
    return swap;
  }
  const std::string assembly_name = GetAssemblyNamespace(plan.namespace_name);
  DEED_RETURN_IF_ERROR(destination.CommitFenced({Drop{assembly_name, "", /*is_permanent=*/true}}));
  if (!plan.kept_parts.empty()) {
    DEED_RETURN_IF_ERROR(destination.CommitFenced({Snapshot{plan.namespace_name, assembly_name}}));
    DEED_RETURN_IF_ERROR(CheckSnapshotOfPlan(destination.pool(), plan, assembly_name));
  }
  for (Batch& batch : CreateChanges(plan, assembly_name)) {
    DEED_RETURN_IF_ERROR(destination.CommitFenced(std::move(batch.mutations)));
  }
  swap.mutations.emplace_back(Snapshot{assembly_name, plan.namespace_name});
  return swap;
}

Result<Batch> PrepareSwitch(const Destination& destination, const NamespacePlan& plan) {
  if (std::vector<Batch> changes = CreateChanges(plan, plan.namespace_name); changes.size() == 1) {
    changes.front().plans = {&plan};
    return std::move(changes.front());
  }
  return AssembleState(destination, plan);
}

// Returns the guards of the stored copy of `batch`. A run of version 0.3 replaces the version
// record of each namespace that it switches, and drops an assembled state before it builds its own
// there.
Result<std::vector<Require>> CreateGuards(const PoolReader& pool, const Batch& batch,
                                          const std::map<std::string, Require>& record_guards) {
  std::vector<Require> guards;
  for (const NamespacePlan* plan : batch.plans) {
    const auto guard = record_guards.find(plan->namespace_name);
    if (guard == record_guards.end()) {
      return MakeError(StatusCode::kPreconditionFailed,
                       "the version record of namespace {} was removed during the backup",
                       QuoteText(plan->namespace_name));
    }
    guards.push_back(guard->second);
  }
  if (const auto* snapshot =
          batch.mutations.empty() ? nullptr : std::get_if<Snapshot>(&batch.mutations.back())) {
    Require guard{snapshot->namespace_name, ""};
    DEED_RETURN_IF_ERROR(pool.VisitParts(guard.namespace_name, {}, [&](PartInfo info) {
      guard.name = std::move(info.name);
      guard.if_version = std::move(info.version);
      return Status();
    }));
    guards.push_back(std::move(guard));
  }
  return guards;
}

Status CommitSwitch(const Destination& destination, Batch batch) {
  for (const NamespacePlan* plan : batch.plans) {
    DEED_RETURN_IF_ERROR(CheckPlanIsCurrent(destination.pool(), *plan));
  }
  const OperationId operation_id = destination.pool().node.CreateOperationId();
  for (const NamespacePlan* plan : batch.plans) {
    DEED_ASSIGN_OR_RETURN(
        Put record, CreateVersionRecord(destination, *plan, operation_id, batch.has_snapshot));
    batch.mutations.emplace_back(std::move(record));
  }
  return destination.CommitFenced(std::move(batch.mutations), operation_id);
}

}  // namespace

Status SwitchNamespaces(const Destination& destination, const std::vector<NamespacePlan>& plans,
                        size_t thread_count) {
  thread_count = std::min(thread_count, kMaxTransactionsInFlight);
  std::vector<Batch> switches(plans.size());
  DEED_RETURN_IF_ERROR(RunParallelJobs(plans.size(), thread_count, [&](size_t index) -> Status {
    DEED_ASSIGN_OR_RETURN(switches[index], PrepareSwitch(destination, plans[index]));
    return {};
  }));
  std::vector<Batch> batches;
  for (Batch& next : switches) {
    AddToBatches(std::move(next), batches);
  }
  const bool is_atomic = batches.size() <= 1;
  if (!is_atomic) {
    DEED_ASSIGN_OR_RETURN(const auto record_guards, CreateVersionRecordGuards(destination, plans));
    DEED_RETURN_IF_ERROR(RunParallelJobs(batches.size(), thread_count, [&](size_t index) -> Status {
      DEED_ASSIGN_OR_RETURN(auto guards,
                            CreateGuards(destination.pool(), batches[index], record_guards));
      return StorePendingSwitch(destination, index, std::move(guards), batches[index].mutations);
    }));
    DEED_RETURN_IF_ERROR(EnablePendingSwitches(destination));
  }
  DEED_RETURN_IF_ERROR(RunParallelJobs(batches.size(), thread_count, [&](size_t index) {
    return CommitSwitch(destination, std::move(batches[index]));
  }));
  return is_atomic ? Status() : CompletePendingSwitches(destination);
}

}  // namespace deed
