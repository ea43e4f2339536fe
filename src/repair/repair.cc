#include "repair/repair.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "attempt/reader.h"
#include "attempt/replacement.h"
#include "base/names.h"
#include "catalog/internal_parts.h"
#include "format/keys.h"
#include "format/shard_name.h"
#include "format/zonal_keys.h"
#include "fsck/fsck.h"
#include "node/node_core.h"
#include "pool/binding.h"
#include "pool/pool_setup.h"
#include "pool/store_safety.h"
#include "pool/unloaded_directory.h"
#include "repair/control_repair.h"
#include "repair/namespace_repair.h"

namespace deed {
namespace {

constexpr size_t kMaxListedLossCount = 1'000'000;
constexpr size_t kRemovalsPerTransaction = 256;

bool IsLoss(const FsckProblem& problem) {
  return problem.kind == FsckProblemKind::kMissingObject ||
         problem.kind == FsckProblemKind::kCorruptData ||
         problem.kind == FsckProblemKind::kCorruptManifest;
}

// Returns true for damage to the payload of a segment, a pack or a blob, or after it.
bool IsDataProblem(const FsckProblem& problem) {
  return IsLoss(problem) || problem.kind == FsckProblemKind::kDamagedTrailer ||
         problem.kind == FsckProblemKind::kLostReceipts;
}

bool AffectsIndex(const FsckProblem& problem) {
  return !IsDataProblem(problem) && problem.kind != FsckProblemKind::kDamagedControlObject;
}

// Keeps every remaining byte as the payload. A segment becomes a pack, since its records are lost.
Task<Status> AppendTrailer(PoolAccess& pool, std::string key, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(GetReply object,
                           co_await ReadVerified(
                               pool, {.key = key, .traffic_class = TrafficClass::kBulk},
                               [](const GetReply&) { return Status(); }, deadline));
  if (DecodeTrailer(object.body).ok()) {
    co_return Status();  // It was restored meanwhile.
  }
  const ObjectKind kind = key.starts_with("blobs/") ? ObjectKind::kBlob : ObjectKind::kPack;
  co_return co_await ReplaceObject(pool, std::move(key), std::move(object.token),
                                   {.kind = kind, .payload = std::move(object.body)}, deadline);
}

Task<Status> RepairTrailers(RepairContext& context, const FsckReport& check) {
  for (const FsckProblem& problem : check.problems) {
    // No object in the standard bucket may differ from the zonal content of its slot (S50).
    if (problem.kind == FsckProblemKind::kDamagedTrailer && !IsZonalSlotKey(problem.object_key)) {
      DEED_CO_RETURN_IF_ERROR(co_await context.RunAction(
          problem.object_key, "append a new trailer",
          AppendTrailer(context.pool, problem.object_key, context.GetDeadline())));
    }
  }
  co_return Status();
}

Task<Result<pb::Pool>> OpenOrRestorePool(PoolAccess& pool, const RepairOptions& options,
                                         RepairReport& report, Duration timeout) {
  NodeOptions node_options;
  node_options.mode = NodeMode::kReadOnly;
  Result<OpenedPool> opened =
      co_await OpenPool(pool, node_options, pool.runtime.GetTime() + timeout);
  if (opened.ok() && !pool.guard->is_upgraded()) {
    co_return MakeError(StatusCode::kMisconfigured,
                        "the pool has a format version below {}; upgrade it before a repair",
                        kFormatVersion);
  }
  if (opened.code() != StatusCode::kCorrupt) {
    DEED_CO_RETURN_IF_ERROR(opened.status());
    co_return std::move(opened->settings);
  }
  DEED_CO_ASSIGN_OR_RETURN(const std::optional<pb::Pool> settings,
                           co_await FindSettingsCopy(pool, timeout));
  if (!settings) {
    co_return AddContext(opened.status(), "no registration holds a copy of the settings");
  }
  report.actions.push_back({kPoolKey, "restore the settings from a registration"});
  if (!options.is_dry_run) {
    DEED_CO_RETURN_IF_ERROR(
        co_await RestoreObject(pool, kPoolKey, {ObjectKind::kPool, settings->SerializeAsString()},
                               pool.runtime.GetTime() + timeout));
  }
  pool.guard->SetPool(settings->pool_id(), /*is_upgraded=*/true);
  co_return *settings;
}

// The entry is due at once, so a leader will replace it by an exact one.
Task<Status> RepairUnloadedEntry(RepairContext& context, ShardId shard) {
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                           co_await ReadBinding(context.pool, shard, context.GetDeadline()));
  const uint64_t term = GetCurrentTerm(binding.value).term() - 1;
  const auto add = [&](UnloadedEntryMap& entries) {
    UnloadedEntry& entry = entries[shard.namespace_name()];
    if (entry.term() >= term) {
      return false;
    }
    entry.set_namespace_name(shard.namespace_name());
    entry.set_term(term);
    entry.set_wake_time_ms(1);
    entry.set_has_retained_parts(true);  // Unknown, so an erasure must wake the shard (S68).
    return true;
  };
  co_return co_await UpdateUnloadedDirectory(context.pool, GetUnloadedDirectoryIndex(shard), add,
                                             context.GetDeadline());
}

LostRunMap FindDiscardedRuns(const FsckReport& check, const RepairOptions& options) {
  LostRunMap runs;
  for (const FsckProblem& problem : check.problems) {
    if (problem.kind == FsckProblemKind::kLostReceipts && options.discards_lost) {
      runs[problem.namespace_name].insert(problem.object_key);
    }
  }
  return runs;
}

// Returns true if the index is to be rebuilt.
Task<Result<bool>> RepairProblems(RepairContext& context, const FsckReport& check) {
  const LostRunMap lost_runs = FindDiscardedRuns(check, context.options);
  DEED_CO_RETURN_IF_ERROR(co_await SurveyPool(context.fsck));
  DEED_CO_RETURN_IF_ERROR(co_await RepairWriteOnceObjects(context));
  for (const FsckProblem& problem : check.problems) {
    if (problem.object_key == GetBindingMarkerKey(problem.namespace_name)) {
      DEED_CO_RETURN_IF_ERROR(co_await context.RunAction(
          problem.object_key, "rebuild the marker from the binding",
          RestoreBindingMarker(context.pool, ShardId(problem.namespace_name),
                               context.GetDeadline())));
    } else if (problem.object_key.starts_with(kUnloadedDirectoryPrefix)) {
      DEED_CO_RETURN_IF_ERROR(co_await context.RunAction(
          problem.object_key, "list the unloaded namespace " + QuoteText(problem.namespace_name),
          RepairUnloadedEntry(context, ShardId(problem.namespace_name))));
    }
  }
  if (!context.fsck.survey.PreventsRebuild() && lost_runs.empty() &&
      std::ranges::none_of(check.problems, AffectsIndex)) {
    co_return false;
  }
  // S31: the counts are invalid from the first of these changes until the rebuild.
  DEED_CO_RETURN_IF_ERROR(co_await StopCollectorForRepair(context));
  DEED_CO_RETURN_IF_ERROR(co_await RepairLogRegisters(context));
  co_return co_await RepairNamespaces(context, lost_runs);
}

void AddFinalCheck(FsckReport check, const RepairOptions& options, RepairReport& report) {
  report.is_collector_stopped = check.is_collector_stopped;
  report.unlisted_problem_count = check.problem_count - check.problems.size();
  for (FsckProblem& problem : check.problems) {
    if (IsLoss(problem)) {
      report.losses.push_back({std::move(problem.namespace_name), std::move(problem.part_name),
                               std::move(problem.part_version), std::move(problem.object_key),
                               std::move(problem.message)});
    } else if (problem.kind == FsckProblemKind::kLostReceipts ||
               (!options.is_dry_run && problem.kind != FsckProblemKind::kDamagedTrailer)) {
      report.remaining_problems.push_back(std::move(problem));
    }
  }
  for (RepairLoss& loss : report.losses) {
    loss.namespace_name.resize(GetNamespaceOfShard(loss.namespace_name).size());
  }
  std::ranges::sort(report.losses, {}, [](const RepairLoss& loss) {
    return std::tie(loss.namespace_name, loss.part_name, loss.object_key, loss.message);
  });
}

Task<Status> CommitRemovals(NodeCore& node, Transaction transaction) {
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await node.Commit(std::move(transaction)));
  co_return outcome.kind == OutcomeKind::kCommitted
      ? Status()
      : MakeError(StatusCode::kUnavailable,
                  "the removal of lost parts is {}: {}; repeat the repair",
                  GetOutcomeName(outcome.kind), outcome.message);
}

}  // namespace

Task<Result<RepairReport>> RepairStoredObjects(PoolAccess& pool, RepairOptions options,
                                               Duration timeout) {
  RepairReport report;
  if (!options.is_dry_run) {  // S28
    DEED_CO_RETURN_IF_ERROR(co_await CheckStoreSafety(pool, pool.runtime.GetTime() + timeout));
  }
  DEED_CO_ASSIGN_OR_RETURN(const pb::Pool settings,
                           co_await OpenOrRestorePool(pool, options, report, timeout));
  const uint32_t shard_count = settings.member_shard_count();
  FsckOptions fsck_options{.on_progress = options.on_progress,
                           .max_listed_problem_count = kMaxListedLossCount};
  DEED_CO_ASSIGN_OR_RETURN(FsckReport check,
                           co_await CheckPool(pool, shard_count, fsck_options, timeout));
  const bool needs_repair = !std::ranges::all_of(check.problems, IsDataProblem);
  FsckContext fsck{pool, shard_count, fsck_options, timeout};
  RepairContext context{pool, settings, options, fsck, report};
  if (needs_repair) {
    DEED_CO_ASSIGN_OR_RETURN(const bool rebuilds_index, co_await RepairProblems(context, check));
    if (rebuilds_index) {
      report.actions.push_back({kCollectorStateKey, "rebuild the collector's index"});
      fsck_options.rebuild_index = !options.is_dry_run;
    }
  }
  if (options.verify_data || (needs_repair && !options.is_dry_run)) {
    fsck_options.verify_data = options.verify_data;
    DEED_CO_ASSIGN_OR_RETURN(check, co_await CheckPool(pool, shard_count, fsck_options, timeout));
  }
  DEED_CO_RETURN_IF_ERROR(co_await RepairTrailers(context, check));
  // Only the final check finds the runs that are corrupt, or whose namespace was unreadable.
  if (!options.is_dry_run && !FindDiscardedRuns(check, options).empty()) {
    DEED_CO_ASSIGN_OR_RETURN(fsck_options.rebuild_index, co_await RepairProblems(context, check));
    DEED_CO_ASSIGN_OR_RETURN(check, co_await CheckPool(pool, shard_count, fsck_options, timeout));
  }
  AddFinalCheck(std::move(check), options, report);
  co_return report;
}

Task<Status> RemoveLostParts(NodeCore& node, std::vector<RepairLoss> losses) {
  std::map<std::string, std::map<std::string, std::string>> versions;  // By namespace and name.
  for (const RepairLoss& loss : losses) {
    // A staged part gets its name, or is dropped, when its intent is resolved.
    if (!loss.part_name.empty() && !IsInternalName(loss.part_name)) {
      versions[loss.namespace_name][loss.part_name] = loss.part_version;
    }
  }
  for (const auto& [namespace_name, parts] : versions) {
    Transaction transaction;
    for (const auto& [name, version] : parts) {
      transaction.mutations.emplace_back(
          Remove{namespace_name, name, version, /*ignore_missing=*/true});
      if (transaction.mutations.size() == kRemovalsPerTransaction ||
          name == parts.rbegin()->first) {
        DEED_CO_RETURN_IF_ERROR(co_await CommitRemovals(node, std::exchange(transaction, {})));
      }
    }
  }
  co_return Status();
}

}  // namespace deed
