#include "backup/namespace_switch.h"

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <optional>
#include <string>
#include <utility>

#include "backup/parallel_jobs.h"
#include "backup/pending_switches.h"
#include "backup/switch_commit.h"
#include "base/errors.h"
#include "base/names.h"
#include "routing/writes/operation_validation.h"

namespace deed {
namespace {

constexpr uint64_t kMaxBatchManifestBytes = uint64_t{64} << 20;
// Each may hold kMaxBatchManifestBytes of the node's buffers.
constexpr size_t kMaxTransactionsInFlight = 8;

// Mutations that must commit together.
struct Batch {
  bool CanAppend(const Batch& other, const SwitchLimits& limits) const {
    return mutations.empty() ||
           (mutations.size() + other.mutations.size() <= limits.max_mutation_count &&
            manifest_bytes + other.manifest_bytes <= kMaxBatchManifestBytes &&
            stored_bytes + other.stored_bytes <= kMaxStoredMutationBytes &&
            plans.size() + other.plans.size() <= limits.max_namespace_count && !has_snapshot &&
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
void AddToBatches(Batch next, const SwitchLimits& limits, std::vector<Batch>& batches) {
  if (batches.empty() || !batches.back().CanAppend(next, limits)) {
    batches.emplace_back();
  }
  batches.back().Append(std::move(next));
}

// Returns the mutations that turn the previous state of `plan` in `namespace_name` into the next.
// In the plan's own namespace, they are refused instead of removing a part of another writer.
std::vector<Batch> CreateChanges(const NamespacePlan& plan, const std::string& namespace_name,
                                 const SwitchLimits& limits) {
  const bool is_conditional = namespace_name == plan.namespace_name;
  // See AssembleState.
  const bool has_previous_state = is_conditional || !plan.kept_parts.empty();
  std::vector<Batch> batches;
  const auto remove_part = [&](const std::string& name, const std::string& version) {
    if (!has_previous_state) {
      return;
    }
    const Remove remove{namespace_name, name,
                        is_conditional ? std::optional(version) : std::nullopt,
                        /*ignore_missing=*/plan.expiring_names.contains(name)};
    AddToBatches({.mutations = {remove}, .stored_bytes = CountStoredBytes(remove)}, limits,
                 batches);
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
                      .to_namespace = namespace_name,
                      .sequence = part.sequence};
    AddToBatches(
        {.mutations = {clone},
         .manifest_bytes = part.staged.value_or(StagedCopy()).manifest_bytes + part.name.size(),
         .stored_bytes = CountStoredBytes(clone)},
        limits, batches);
  }
  return batches;
}

// Builds the next state in another namespace, and returns a batch that swaps it in.
Task<Result<Batch>> AssembleState(const Destination& destination, const NamespacePlan& plan,
                                  const SwitchLimits& limits) {
  destination.pool().runtime().Count<"backup.assembled_states">();
  Batch swap{.plans = {&plan}, .has_snapshot = true};
  if (plan.stored_part_count > 0) {  // Otherwise any part refuses the snapshot.
    swap.mutations.emplace_back(CreateOwnPartsDrop(plan.namespace_name));
  }
  if (plan.kept_parts.empty() && plan.added_parts.empty()) {
    co_return swap;
  }
  const std::string assembly_name = GetAssemblyNamespace(plan.namespace_name);
  DEED_CO_RETURN_IF_ERROR(co_await destination.ClearAssembly(assembly_name));
  if (!plan.kept_parts.empty()) {
    DEED_CO_RETURN_IF_ERROR(
        co_await CopyNamespace(destination, {plan.namespace_name, assembly_name}));
    DEED_CO_RETURN_IF_ERROR(co_await CheckSnapshotOfPlan(destination.pool(), plan, assembly_name));
  }
  for (Batch& batch : CreateChanges(plan, assembly_name, limits)) {
    DEED_CO_RETURN_IF_ERROR(co_await CommitInSteps(destination, std::move(batch.mutations)));
  }
  swap.mutations.emplace_back(Snapshot{assembly_name, plan.namespace_name});
  co_return swap;
}

// A namespace loses its properties by its deletion, and gets new ones before it gets new parts.
void AddPropertyChange(const NamespacePlan& plan, Batch& batch) {
  const auto insert = [&](size_t index, Mutation mutation) {
    batch.stored_bytes += CountStoredBytes(mutation);
    batch.mutations.insert(batch.mutations.begin() + static_cast<ptrdiff_t>(index),
                           std::move(mutation));
  };
  if (plan.properties || !plan.added_parts.empty() || !plan.kept_parts.empty()) {
    insert(0, SetProperties{.namespace_name = plan.namespace_name,
                            .properties = plan.properties.value_or(NamespaceProperties()),
                            .overwrite = true});
    return;
  }
  insert(batch.mutations.size(), CreateOwnPartsDrop(plan.namespace_name));
  insert(batch.mutations.size(), DeleteNamespace{plan.namespace_name});
}

Task<Result<Batch>> PrepareSwitch(const Destination& destination, const NamespacePlan& plan,
                                  const SwitchLimits& limits) {
  std::vector<Batch> changes = CreateChanges(plan, plan.namespace_name, limits);
  Batch batch{.plans = {&plan}};
  if (changes.size() > 1) {
    DEED_CO_ASSIGN_OR_RETURN(batch, co_await AssembleState(destination, plan, limits));
  } else if (!changes.empty()) {
    batch.Append(std::move(changes.front()));
  }
  if (plan.changes_properties()) {
    AddPropertyChange(plan, batch);
  }
  co_return batch;
}

// Returns the transactions of the whole update.
Task<Result<std::vector<Batch>>> PrepareSwitches(const Destination& destination,
                                                 const std::vector<NamespacePlan>& plans,
                                                 const SwitchLimits& limits, size_t concurrency) {
  std::vector<Batch> switches(plans.size());
  const auto prepare_switch = [&](size_t index) -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(switches[index],
                             co_await PrepareSwitch(destination, plans[index], limits));
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunParallelJobs(destination.pool().runtime(), plans.size(),
                                                   concurrency, prepare_switch));
  std::vector<Batch> batches;
  for (Batch& next : switches) {
    AddToBatches(std::move(next), limits, batches);
  }
  co_return batches;
}

// Returns true unless CommitSwitchMutations may change the namespaces in several steps.
bool IsSingleStep(const Batch& batch) {
  const auto get_delimiter = [](const std::optional<NamespaceProperties>& properties) {
    return properties.value_or(NamespaceProperties()).shard_key_delimiter;
  };
  return std::ranges::all_of(batch.plans, [&](const NamespacePlan* plan) {
    return get_delimiter(plan->properties) == get_delimiter(plan->stored_properties) &&
           (!batch.has_snapshot || MayHaveProperties(plan->namespace_name));
  });
}

Task<Status> RewriteVersionRecords(const Destination& destination,
                                   const std::vector<const NamespacePlan*>& plans) {
  for (const NamespacePlan* plan : plans) {
    if (!plan->has_import_markers) {
      DEED_CO_RETURN_IF_ERROR(co_await RewriteVersionRecord(destination, *plan));
    }
  }
  co_return Status();
}

Task<Status> CommitSwitch(const Destination& destination, Batch batch) {
  for (const NamespacePlan* plan : batch.plans) {
    DEED_CO_RETURN_IF_ERROR(co_await CheckPlanIsCurrent(destination.pool(), *plan));
  }
  const OperationId operation_id = destination.pool().CreateOperationId();
  for (const NamespacePlan* plan : batch.plans) {
    if (!plan->has_import_markers) {
      DEED_CO_ASSIGN_OR_RETURN(
          batch.mutations.emplace_back(),
          co_await CreateVersionRecord(destination, *plan, operation_id, batch.has_snapshot));
    }
  }
  DEED_CO_ASSIGN_OR_RETURN(
      const bool has_planned_id,
      co_await CommitSwitchMutations(destination, std::move(batch.mutations), operation_id));
  if (!has_planned_id) {
    DEED_CO_RETURN_IF_ERROR(co_await RewriteVersionRecords(destination, batch.plans));
  }
  destination.pool().runtime().Count<"backup.committed_switches">();
  co_return Status();
}

Task<Status> CommitStoredSwitches(const Destination& destination, std::vector<Batch> batches,
                                  Put report, size_t concurrency) {
  Runtime& runtime = destination.pool().runtime();
  const auto store_switch = [&](size_t index) {
    return StorePendingSwitch(destination, index, batches[index].mutations);
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunParallelJobs(runtime, batches.size(), concurrency, store_switch));
  DEED_CO_RETURN_IF_ERROR(co_await EnablePendingSwitches(destination, std::move(report)));
  std::vector<const NamespacePlan*> oversized_plans;  // Their switches stay pending.
  const auto commit_switch = [&](size_t index) -> Task<Status> {
    const std::vector<const NamespacePlan*> plans = batches[index].plans;
    const Status status = co_await CommitSwitch(destination, std::move(batches[index]));
    if (status.GetDetail<OversizedSwitch>() == nullptr) {
      co_return status;
    }
    oversized_plans.insert(oversized_plans.end(), plans.begin(), plans.end());
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunParallelJobs(runtime, batches.size(), concurrency, commit_switch));
  DEED_CO_RETURN_IF_ERROR(co_await CompletePendingSwitches(destination));
  co_return co_await RewriteVersionRecords(destination, oversized_plans);
}

}  // namespace

Task<Status> SwitchNamespaces(const Destination& destination,
                              const std::vector<NamespacePlan>& plans, std::string report,
                              const BackupOptions& options) {
  if (plans.empty()) {
    co_return Status();
  }
  Runtime& runtime = destination.pool().runtime();
  const size_t concurrency = std::min(options.pipeline.concurrency, kMaxTransactionsInFlight);
  DEED_CO_ASSIGN_OR_RETURN(
      std::vector<Batch> batches,
      co_await PrepareSwitches(destination, plans, options.switch_limits, concurrency));
  const auto retain_state = [&](size_t index) -> Task<Status> {
    const NamespacePlan& plan = plans[index];
    co_return plan.stored_part_count == 0 ? Status()
                                          : co_await destination.RetainState(plan.namespace_name);
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunParallelJobs(runtime, plans.size(), options.pipeline.concurrency, retain_state));
  DEED_CO_ASSIGN_OR_RETURN(Put report_put,
                           co_await destination.CreateSwitchedReport(std::move(report)));
  DEED_CHECK(!batches.empty());
  if (batches.size() == 1 && IsSingleStep(batches.front())) {
    Batch batch = batches.front();
    batch.mutations.emplace_back(report_put);
    const Status status = co_await CommitSwitch(destination, std::move(batch));
    if (status.GetDetail<OversizedSwitch>() == nullptr) {
      co_return status;
    }
  }
  co_return co_await CommitStoredSwitches(destination, std::move(batches), std::move(report_put),
                                          concurrency);
}

}  // namespace deed
