#include "backup/switch_commit.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <variant>

#include "backup/parallel_jobs.h"
#include "backup/part_staging.h"
#include "base/errors.h"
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

// The manifests of a snapshot are valid, so this reason stands for the leader's memory limit.
bool IsSnapshotTooLarge(const Outcome& outcome) {
  return outcome.reason == Reason::kInvalidManifest;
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

Task<Status> CopyNamespace(const Destination& destination, Snapshot snapshot) {
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await destination.TryCommitFenced({snapshot}));
  if (!IsSnapshotTooLarge(outcome)) {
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
      DEED_CO_RETURN_IF_ERROR(co_await destination.CommitFenced(std::exchange(clones, {})));
      manifest_bytes = 0;
    }
  }
  co_return Status();
}

Task<Result<bool>> CommitSwitchMutations(const Destination& destination,
                                         std::vector<Mutation> mutations,
                                         OperationId operation_id) {
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                           co_await CommitAfterJoins(destination, mutations, operation_id));
  const std::optional<Snapshot> snapshot = TakeMutation<Snapshot>(mutations);
  if (!snapshot || !IsSnapshotTooLarge(outcome)) {
    DEED_CO_RETURN_IF_ERROR(RequireCommitted(outcome));
    co_return outcome.operation_id == operation_id;
  }
  destination.pool().runtime().Count<"backup.replaced_snapshots">();
  TakeMutation<Drop>(mutations);
  if (!MayHaveProperties(snapshot->to_namespace)) {
    DEED_CO_RETURN_IF_ERROR(
        co_await destination.CommitFenced({CreateOwnPartsDrop(snapshot->to_namespace)}));
    DEED_CO_RETURN_IF_ERROR(co_await CopyNamespace(destination, *snapshot));
  } else {
    DEED_CO_RETURN_IF_ERROR(co_await AppendTransfer(destination, *snapshot, mutations));
  }
  DEED_CO_RETURN_IF_ERROR(RequireCommitted(co_await CommitAfterJoins(destination, mutations)));
  co_return false;
}

}  // namespace deed
