#include "backup/switch_commit.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>
#include <variant>

#include "backup/parallel_jobs.h"
#include "backup/part_staging.h"
#include "base/errors.h"
#include "base/names.h"
#include "routing/writes/operation_validation.h"
#include "runtime/backoff.h"

namespace deed {
namespace {

constexpr size_t kMaxClonesPerCopyStep = 1000;
constexpr uint64_t kMaxManifestBytesPerCopyStep = uint64_t{4} << 20;
constexpr size_t kConcurrentCopyResolveCount = 16;

struct CopiedPart {
  std::string name;
  uint64_t sequence = 0;
  bool has_ttl = false;
  uint64_t manifest_bytes = 0;
};

// The manifests of stored parts are valid, so the second reason stands for their total size.
bool NeedsTooMuchMemory(const Outcome& outcome) {
  return outcome.reason == Reason::kMemoryLimit || outcome.reason == Reason::kInvalidManifest;
}

// The leader of the table's first shard then joins it. A deleted table has that limit already.
Task<Status> LimitToOneShard(const Destination& destination, const std::string& name) {
  DEED_CO_ASSIGN_OR_RETURN(const auto stored, co_await destination.pool().FindProperties(name));
  DEED_CO_ASSIGN_OR_RETURN(const bool is_deleted,
                           co_await destination.pool().ReadIsDeleted(name, /*revision=*/""));
  SetProperties set{name, stored ? stored->properties : NamespaceProperties()};
  if (is_deleted || std::exchange(set.properties.max_shard_count, 1) == 1) {
    co_return Status();
  }
  set.overwrite = true;
  co_return co_await destination.CommitFenced({set});
}

// Returns the namespaces whose delimiter `mutation` can change.
std::vector<std::string> ListDelimitedNamespaces(const Mutation& mutation) {
  if (const auto* rename = std::get_if<RenameNamespace>(&mutation)) {
    return {rename->to_namespace};
  }
  if (const auto* exchange = std::get_if<ExchangeNamespaces>(&mutation)) {
    return {exchange->namespace_name, exchange->to_namespace};
  }
  return {std::get<SetProperties>(mutation).namespace_name};
}

// Repeats the transaction, with a new id, while a table whose delimiter it changes is joined.
Task<Result<Outcome>> CommitAfterJoins(const Destination& destination,
                                       const std::vector<Mutation>& mutations,
                                       std::optional<OperationId> operation_id = std::nullopt) {
  Runtime& runtime = destination.pool().runtime();
  const TimePoint deadline = runtime.GetTime() + ClampTimeout(destination.pool().timeout());
  for (Backoff backoff(runtime, 500ms, 2s);; operation_id.reset()) {
    DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                             co_await destination.TryCommitFenced(mutations, operation_id));
    if (outcome.reason != Reason::kDelimiterInUse || !outcome.mutation_index) {
      co_return outcome;
    }
    runtime.Count<"backup.awaited_joins">();
    for (const std::string& name : ListDelimitedNamespaces(mutations.at(*outcome.mutation_index))) {
      DEED_CO_RETURN_IF_ERROR(co_await LimitToOneShard(destination, name));
    }
    if (!co_await backoff.Wait(deadline)) {
      co_return MakeError(StatusCode::kUnavailable, "the destination has not joined a table: {}",
                          outcome.message);
    }
  }
}

// Removes the mutations of type T from `mutations`, and returns the first. A switch with a snapshot
// changes no other table.
template <typename T>
std::optional<T> TakeMutation(std::vector<Mutation>& mutations) {
  const auto has_type = [](const Mutation& mutation) {
    return std::holds_alternative<T>(mutation);
  };
  const auto found = std::ranges::find_if(mutations, has_type);
  std::optional<T> first = found == mutations.end() ? std::optional<T>() : std::get<T>(*found);
  std::erase_if(mutations, has_type);
  return first;
}

// Appends a transfer, which passes the parts by reference, in place of `snapshot`.
Task<Status> AppendTransfer(const Destination& destination, const Snapshot& snapshot,
                            std::vector<Mutation>& mutations) {
  const std::string& name = snapshot.to_namespace;
  bool has_parts = false;
  // A transfer cannot require this, so Destination::ClearAssembly checks it again.
  DEED_CO_RETURN_IF_ERROR(
      co_await destination.pool().VisitParts(name, {}, [&](const PartInfo& info) {
        has_parts = true;
        return CheckBackupOwner(info);
      }));
  const std::optional<SetProperties> planned = TakeMutation<SetProperties>(mutations);
  DEED_CO_ASSIGN_OR_RETURN(auto stored, co_await destination.pool().FindProperties(name));
  // The limit for a join would give the target properties, which refuse a rename.
  if (!stored && planned && !planned->properties.shard_key_delimiter.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await LimitToOneShard(destination, name));
    DEED_CO_ASSIGN_OR_RETURN(stored, co_await destination.pool().FindProperties(name));
  }
  const SetProperties set = planned.value_or(
      SetProperties{.namespace_name = name,
                    .properties = stored ? stored->properties : NamespaceProperties(),
                    .overwrite = true});
  // A split target needs a source with its delimiter.
  SetProperties set_in_assembly = set;
  set_in_assembly.namespace_name = snapshot.namespace_name;
  const std::vector<Mutation> preparation{set_in_assembly};
  DEED_CO_RETURN_IF_ERROR(RequireCommitted(co_await CommitAfterJoins(destination, preparation)));
  if (has_parts || stored) {
    mutations.emplace_back(ExchangeNamespaces{snapshot.namespace_name, name});
  } else {  // It may be deleted, or never written. A later run needs the assembly again.
    mutations.emplace_back(RenameNamespace{snapshot.namespace_name, name});
    mutations.emplace_back(std::move(set_in_assembly));
  }
  mutations.emplace_back(set);
  co_return Status();
}

}  // namespace

Task<Status> CommitInSteps(const Destination& destination, std::vector<Mutation> mutations) {
  auto step_size = std::ssize(mutations);
  for (auto next = mutations.begin(); next != mutations.end();) {
    step_size = std::min(step_size, mutations.end() - next);
    DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                             co_await destination.TryCommitFenced({next, next + step_size}));
    if (NeedsTooMuchMemory(outcome) && step_size > 1) {
      step_size /= 2;
      continue;
    }
    DEED_CO_RETURN_IF_ERROR(RequireCommitted(outcome));
    next += step_size;
  }
  co_return Status();
}

Task<Status> CopyNamespace(const Destination& destination, Snapshot snapshot) {
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await destination.TryCommitFenced({snapshot}));
  if (!NeedsTooMuchMemory(outcome)) {
    co_return RequireCommitted(outcome);
  }
  const NodeClient& pool = destination.pool();
  std::vector<CopiedPart> parts;
  DEED_CO_RETURN_IF_ERROR(co_await pool.VisitParts(snapshot.namespace_name, {}, [&](PartInfo info) {
    parts.push_back({std::move(info.name), info.sequence, info.ttl_ms > 0});
    return Status();
  }));
  const auto measure_part = [&](size_t index) -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(const auto part,
                             co_await pool.FindPart(snapshot.namespace_name, parts[index].name));
    parts[index].manifest_bytes = part ? CountManifestBytes(*part) : 0;
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunParallelJobs(pool.runtime(), parts.size(),
                                                   kConcurrentCopyResolveCount, measure_part));
  std::vector<Mutation> clones;
  uint64_t manifest_bytes = 0;
  for (const CopiedPart& part : parts) {
    clones.emplace_back(Clone{.namespace_name = snapshot.namespace_name,
                              .name = part.name,
                              .to_name = part.name,
                              .to_namespace = snapshot.to_namespace,
                              .ignore_missing = part.has_ttl,
                              .sequence = part.sequence});
    manifest_bytes += part.manifest_bytes;
    if (clones.size() == kMaxClonesPerCopyStep || manifest_bytes >= kMaxManifestBytesPerCopyStep ||
        &part == &parts.back()) {
      DEED_CO_RETURN_IF_ERROR(co_await CommitInSteps(destination, std::exchange(clones, {})));
      manifest_bytes = 0;
    }
  }
  co_return Status();
}

Task<Result<std::vector<Mutation>>> AssembleSwitch(const Destination& destination,
                                                   std::string namespace_name,
                                                   std::vector<Mutation> mutations) {
  const NodeClient& pool = destination.pool();
  pool.runtime().Count<"backup.assembled_oversized_switches">();
  if (const std::optional<DeleteNamespace> deletion = TakeMutation<DeleteNamespace>(mutations)) {
    co_return std::vector<Mutation>{CreateOwnPartsDrop(namespace_name), *deletion};
  }
  std::vector<Mutation> swap;
  if (const std::optional<SetProperties> set = TakeMutation<SetProperties>(mutations)) {
    swap.emplace_back(*set);
  }
  std::set<std::string> own_names;
  DEED_CO_RETURN_IF_ERROR(co_await pool.VisitParts(namespace_name, {}, [&](const PartInfo& info) {
    own_names.insert(info.name);
    return CheckBackupOwner(info);
  }));
  const std::string assembly_name = GetAssemblyNamespace(namespace_name);
  DEED_CO_RETURN_IF_ERROR(co_await destination.ClearAssembly(assembly_name));
  if (!own_names.empty()) {
    swap.emplace_back(CreateOwnPartsDrop(namespace_name));
    DEED_CO_RETURN_IF_ERROR(co_await CopyNamespace(destination, {namespace_name, assembly_name}));
    // The copy of another writer's part would count as one of the backup.
    DEED_CO_RETURN_IF_ERROR(co_await pool.VisitParts(assembly_name, {}, [&](const PartInfo& info) {
      return own_names.contains(info.name)
                 ? Status()
                 : MakeError(StatusCode::kPreconditionFailed,
                             "another writer has added part {} to namespace {}",
                             QuoteText(info.name), QuoteText(namespace_name));
    }));
  }
  for (Mutation& mutation : mutations) {
    if (auto* clone = std::get_if<Clone>(&mutation)) {
      clone->to_namespace = assembly_name;
    } else if (auto* remove = std::get_if<Remove>(&mutation)) {
      *remove = {assembly_name, remove->name, std::nullopt, /*ignore_missing=*/true};
    } else {
      co_return MakeError(StatusCode::kCorrupt, "the switch of namespace {} has an unexpected drop",
                          QuoteText(namespace_name));
    }
  }
  DEED_CO_RETURN_IF_ERROR(co_await CommitInSteps(destination, std::move(mutations)));
  DEED_CO_ASSIGN_OR_RETURN(const auto part, co_await pool.FindFirstPart(assembly_name, {}));
  if (part) {
    swap.emplace_back(Snapshot{assembly_name, namespace_name});
  }
  co_return swap;
}

Task<Result<bool>> CommitSwitchMutations(const Destination& destination,
                                         std::vector<Mutation> mutations,
                                         OperationId operation_id) {
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                           co_await CommitAfterJoins(destination, mutations, operation_id));
  const std::optional<Snapshot> snapshot = TakeMutation<Snapshot>(mutations);
  const auto changes_part = [](const Mutation& mutation) {
    const auto* remove = std::get_if<Remove>(&mutation);
    return std::holds_alternative<Clone>(mutation) ||
           (remove != nullptr && remove->namespace_name != kBackupNamespace);
  };
  if (!snapshot && NeedsTooMuchMemory(outcome) && std::ranges::any_of(mutations, changes_part)) {
    co_return RequireCommitted(outcome).WithDetail(OversizedSwitch{});
  }
  // A deletion has two phases, which read no manifest for a drop. Any other drop has its own
  // switch.
  const bool has_deletion = std::ranges::any_of(mutations, [](const Mutation& mutation) {
    return std::holds_alternative<DeleteNamespace>(mutation);
  });
  const std::optional<Drop> drop = TakeMutation<Drop>(mutations);
  if (!NeedsTooMuchMemory(outcome) || has_deletion || (!snapshot && !drop)) {
    DEED_CO_RETURN_IF_ERROR(RequireCommitted(outcome));
    co_return outcome.operation_id == operation_id;
  }
  destination.pool().runtime().Count<"backup.replaced_snapshots">();
  const std::string& name = snapshot ? snapshot->to_namespace : drop->namespace_name;
  if (!MayHaveProperties(name)) {
    DEED_CO_RETURN_IF_ERROR(co_await destination.CommitFenced({CreateOwnPartsDrop(name)}));
    if (snapshot) {
      DEED_CO_RETURN_IF_ERROR(co_await CopyNamespace(destination, *snapshot));
    }
  } else {
    const Snapshot next_state = snapshot.value_or(Snapshot{GetAssemblyNamespace(name), name});
    if (!snapshot) {
      DEED_CO_RETURN_IF_ERROR(co_await destination.ClearAssembly(next_state.namespace_name));
    }
    DEED_CO_RETURN_IF_ERROR(co_await AppendTransfer(destination, next_state, mutations));
  }
  DEED_CO_RETURN_IF_ERROR(RequireCommitted(co_await CommitAfterJoins(destination, mutations)));
  co_return false;
}

}  // namespace deed
