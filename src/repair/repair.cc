#include "repair/repair.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "attempt/reader.h"
#include "attempt/replacement.h"
#include "base/names.h"
#include "format/keys.h"
#include "format/zonal_keys.h"
#include "fsck/fsck.h"
#include "node/node_components.h"
#include "node/node_core.h"
#include "pool/binding.h"
#include "pool/pool_setup.h"
#include "pool/pool_upgrade.h"
#include "pool/store_safety.h"
#include "pool/unloaded_directory.h"
#include "repair/catalog_repair.h"
#include "repair/control_repair.h"
#include "repair/hidden_part_repair.h"
#include "repair/loss_lists.h"
#include "repair/lost_data.h"
#include "repair/namespace_repair.h"
#include "repair/removed_parts.h"
#include "repair/zonal_repair.h"

namespace deed {
namespace {

constexpr size_t kMaxListedLossCount = 1'000'000;
// A caller can rename or clone a lost part between a check and the removals.
constexpr int kMaxDiscardRoundCount = 4;
constexpr int kMaxRepairRoundCount = 4;

// Returns true for damage to the payload of a segment, a pack or a blob, or after it.
bool IsDataProblem(const FsckProblem& problem) {
  return IsLostData(problem) || problem.kind == FsckProblemKind::kDamagedTrailer;
}

bool AffectsIndex(const FsckProblem& problem) {
  return !IsDataProblem(problem) && problem.kind != FsckProblemKind::kDamagedControlObject &&
         problem.kind != FsckProblemKind::kDamagedCopy;
}

// Keeps every remaining byte as the payload. A segment becomes a pack, since its records are lost.
Task<Status> AppendTrailer(PoolAccess& pool, std::string key, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(GetReply object, co_await ReadWholeObject(pool, key, deadline));
  if (DecodeTrailer(object.body).ok()) {
    co_return Status();  // It was restored meanwhile.
  }
  const ObjectKind kind = key.starts_with("blobs/") ? ObjectKind::kBlob : ObjectKind::kPack;
  co_return co_await ReplaceObject(pool, std::move(key), std::move(object.token),
                                   {.kind = kind, .payload = std::move(object.body)}, deadline);
}

// No object in the standard bucket may differ from the zonal content of its slot (S50).
bool HasRepairableTrailer(const FsckProblem& problem) {
  return problem.kind == FsckProblemKind::kDamagedTrailer && !IsZonalSlotKey(problem.object_key);
}

Task<Status> RepairTrailers(RepairContext& context, const FsckReport& check) {
  for (const FsckProblem& problem : check.problems) {
    if (HasRepairableTrailer(problem)) {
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
  DEED_CO_RETURN_IF_ERROR(AdoptPoolVersion(pool, *settings));
  co_return *settings;
}

// Repairs only what the upgrade needs, and then fails, unless it lists a lost zonal set.
Task<Result<RepairReport>> RepairBeforeUpgrade(RepairContext& context) {
  PoolAccess& pool = context.pool;
  DEED_CO_RETURN_IF_ERROR(co_await DetectUpgrade(pool, context.GetDeadline()));
  if (pool.guard->CheckWritable(kPoolKey).ok()) {  // The earlier release can no longer repair.
    DEED_CO_ASSIGN_OR_RETURN(const bool are_logs_readable, co_await AbandonLostZonalSets(context));
    if (!are_logs_readable) {
      co_return context.report;
    }
  }
  if (!context.options.is_dry_run) {  // No release can read a damaged secret.
    pool.guard->BeginUpgrade();
    DEED_CO_RETURN_IF_ERROR(co_await ReplaceSecret(pool, context.GetDeadline()));
  }
  co_return MakeError(StatusCode::kMisconfigured,
                      "the pool has a format version below {}; stop the earlier release, start "
                      "`deed node` once to upgrade the pool, and repeat the repair",
                      pool.guard->process_version());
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

// Requires that fsck has loaded `shard` despite its damaged marker. If the binding still starts
// with an unloaded term, a checkpoint of a later term therefore has the state.
Task<Status> RepairMarker(RepairContext& context, ShardId shard) {
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                           co_await ReadBinding(context.pool, shard, context.GetDeadline()));
  if (!StartsUnloaded(binding.value) || IsUnloaded(binding.value)) {
    co_return co_await RestoreBindingMarker(context.pool, shard, context.GetDeadline());
  }
  // S36: a marker with the snapshot of `min_term` or of a later term is not written.
  const auto raise_term = [min_term = GetMinMarkerTerm(binding.value)](pb::BindingMarker& marker) {
    const bool is_outdated = marker.term() < min_term;
    marker.set_term(min_term);
    marker.clear_snapshot();
    return is_outdated;
  };
  co_return co_await RepairRegister<pb::BindingMarker>(
      context.pool, GetBindingMarkerKey(shard.namespace_name()), raise_term, context.GetDeadline());
}

// Returns true if the index is to be rebuilt.
Task<Result<bool>> RepairProblems(RepairContext& context, const FsckReport& check) {
  DEED_CO_RETURN_IF_ERROR(co_await SurveyPool(context.fsck));
  DEED_CO_RETURN_IF_ERROR(co_await RepairWriteOnceObjects(context));
  std::set<std::string> shards_with_lost_runs;
  for (const FsckProblem& problem : check.problems) {
    if (problem.kind == FsckProblemKind::kDamagedCopy) {
      DEED_CO_ASSIGN_OR_RETURN(const bool is_restored, co_await RestoreRunCopies(context, problem));
      if (!is_restored) {
        shards_with_lost_runs.insert(problem.namespace_name);
      }
    } else if (problem.object_key == GetBindingMarkerKey(problem.namespace_name)) {
      DEED_CO_RETURN_IF_ERROR(
          co_await context.RunAction(problem.object_key, "rebuild the marker from the binding",
                                     RepairMarker(context, ShardId(problem.namespace_name))));
    } else if (problem.object_key.starts_with(kUnloadedDirectoryPrefix)) {
      DEED_CO_RETURN_IF_ERROR(co_await context.RunAction(
          problem.object_key, "list the unloaded namespace " + QuoteText(problem.namespace_name),
          RepairUnloadedEntry(context, ShardId(problem.namespace_name))));
    }
  }
  if (!context.fsck.survey.PreventsRebuild() && shards_with_lost_runs.empty() &&
      std::ranges::none_of(check.problems, AffectsIndex)) {
    co_return false;
  }
  // S31: the counts are invalid from the first of these changes until the rebuild.
  DEED_CO_RETURN_IF_ERROR(co_await StopCollectorForRepair(context));
  DEED_CO_RETURN_IF_ERROR(co_await RepairLogRegisters(context));
  DEED_CO_ASSIGN_OR_RETURN(const bool is_complete,
                           co_await RepairNamespaces(context, std::move(shards_with_lost_runs)));
  if (is_complete) {
    DEED_CO_RETURN_IF_ERROR(co_await RepairHiddenParts(context, check.problems));
  }
  co_return is_complete;
}

// Returns true if `check` has damage outside file data that `treated_keys` lacks, and adds it.
bool AddNewDamage(const FsckReport& check, std::set<std::string>& treated_keys) {
  const size_t previous_count = treated_keys.size();
  for (const FsckProblem& problem : check.problems) {
    if (!IsDataProblem(problem)) {
      treated_keys.insert(problem.object_key);
    }
  }
  return treated_keys.size() > previous_count;
}

// Replaces the remaining problems of `report` by those of `check`.
void SetRemainingProblems(FsckReport check, RepairReport& report) {
  // RepairTrailers has repaired these.
  const size_t unlisted_count = check.problem_count - check.problems.size();
  std::erase_if(check.problems, HasRepairableTrailer);
  report.is_collector_stopped = check.is_collector_stopped;
  report.unlisted_problem_count = unlisted_count;
  report.remaining_problems = std::move(check.problems);
}

void AddFinalCheck(FsckReport check, const RepairOptions& options, RepairReport& report) {
  for (RepairLoss& loss : report.losses) {
    loss = DescribeLoss(std::move(loss));
  }
  for (const FsckProblem& problem : check.problems) {
    if (IsLostPart(problem)) {
      report.losses.push_back(DescribeLoss(problem));
    }
  }
  SortLosses(report.losses);
  SetRemainingProblems(std::move(check), report);
  std::erase_if(report.remaining_problems, [&](const FsckProblem& problem) {
    return IsLostPart(problem) || (options.is_dry_run && !IsDataProblem(problem));
  });
}

// Returns the shards that have lost data, and adds the objects to `checks`.
std::set<std::string> AddSuspects(const std::vector<FsckProblem>& problems, RepairChecks& checks) {
  std::set<std::string> shards;
  for (const FsckProblem& problem : problems | std::views::filter(IsLostData)) {
    shards.insert(problem.namespace_name);
    checks.suspect_keys.insert(problem.object_key);
    checks.has_suspect_manifests |= problem.kind == FsckProblemKind::kCorruptManifest;
  }
  return shards;
}

}  // namespace

Task<Result<RepairReport>> RepairStoredObjects(PoolAccess& pool, RepairOptions options,
                                               Duration timeout,
                                               std::vector<FsckProblem>* lost_data) {
  RepairReport report;
  if (!options.is_dry_run) {  // S28
    DEED_CO_RETURN_IF_ERROR(co_await CheckStoreSafety(pool, pool.runtime.GetTime() + timeout));
  }
  DEED_CO_ASSIGN_OR_RETURN(const pb::Pool settings,
                           co_await OpenOrRestorePool(pool, options, report, timeout));
  const uint32_t shard_count = settings.member_shard_count();
  const FsckOptions fsck_options{.on_progress = options.on_progress,
                                 .max_listed_problem_count = kMaxListedLossCount};
  const RepairChecks checks{.treats_forks_as_damage = true};
  FsckContext fsck{pool, shard_count, fsck_options, timeout, checks};
  RepairContext context{pool, settings, options, fsck, report};
  if (!pool.guard->is_upgraded()) {
    co_return co_await RepairBeforeUpgrade(context);
  }
  DEED_CO_ASSIGN_OR_RETURN(const bool are_logs_readable, co_await AbandonLostZonalSets(context));
  if (!are_logs_readable) {
    co_return report;
  }
  DEED_CO_ASSIGN_OR_RETURN(FsckReport check,
                           co_await CheckPool(pool, shard_count, fsck_options, timeout, checks));
  // Concurrent writes can add evidence of damage (S30), so the later check decides on the repair.
  const bool is_data_verified =
      options.verify_data && std::ranges::all_of(check.problems, IsDataProblem);
  if (is_data_verified) {
    FsckOptions data_options = fsck_options;
    data_options.verify_data = true;
    DEED_CO_ASSIGN_OR_RETURN(check,
                             co_await CheckPool(pool, shard_count, data_options, timeout, checks));
  }
  // The check after the actions may find further damage, such as a corrupt copy in a namespace that
  // was unreadable before.
  std::set<std::string> treated_keys;
  for (int round = 0; round < kMaxRepairRoundCount && AddNewDamage(check, treated_keys); ++round) {
    DEED_CO_ASSIGN_OR_RETURN(const bool rebuilds_index, co_await RepairProblems(context, check));
    if (rebuilds_index) {
      report.actions.push_back({kCollectorStateKey, "rebuild the collector's index"});
    }
    if (options.verify_data || !options.is_dry_run) {
      FsckOptions final_options = fsck_options;
      final_options.rebuild_index = rebuilds_index && !options.is_dry_run;
      final_options.verify_data = options.verify_data;
      RepairChecks final_checks = checks;
      for (const FsckProblem& problem : check.problems) {
        if (problem.kind == FsckProblemKind::kHiddenPart) {
          final_checks.shards_with_copied_parts.insert(problem.namespace_name);
        }
      }
      DEED_CO_ASSIGN_OR_RETURN(
          check, co_await CheckPool(pool, shard_count, final_options, timeout, final_checks));
    }
    if (options.is_dry_run || (!report.losses.empty() && !options.discards_lost)) {
      break;
    }
  }
  DEED_CO_RETURN_IF_ERROR(co_await RepairTrailers(context, check));
  if (lost_data != nullptr) {
    std::ranges::copy_if(check.problems, std::back_inserter(*lost_data), IsLostData);
  }
  AddFinalCheck(std::move(check), options, report);
  if (lost_data == nullptr || !NeedsDiscardOfData(options, *lost_data)) {
    DEED_CO_RETURN_IF_ERROR(co_await ReportEarlierLosses(context));
  }
  co_return report;
}

Task<Result<RepairReport>> DiscardLostData(NodeCore& node, RepairOptions options, Duration timeout,
                                           RepairReport report,
                                           std::vector<FsckProblem> lost_data) {
  DEED_CHECK(options.discards_lost && !options.is_dry_run);
  PoolAccess& pool = node.components().pool;
  const pb::Pool& settings = node.components().settings;
  const FsckOptions fsck_options{.on_progress = options.on_progress,
                                 .max_listed_problem_count = kMaxListedLossCount};
  std::erase_if(report.losses, [](const RepairLoss& loss) {  // The rounds list these again.
    return !loss.part_name.empty() && loss.object_key != GetBindingKey(kLostNamespace);
  });
  RepairChecks checks;
  std::set<std::string> shards = AddSuspects(lost_data, checks);
  for (int round = 0; round < kMaxDiscardRoundCount && !shards.empty(); ++round) {
    FsckContext fsck{pool, settings.member_shard_count(), fsck_options, timeout, checks};
    RepairContext context{pool, settings, options, fsck, report};
    for (const std::string& shard : shards) {
      DEED_CO_RETURN_IF_ERROR(co_await DiscardLostDataOfShard(context, node, shard));
    }
    DEED_CO_ASSIGN_OR_RETURN(
        FsckReport check,
        co_await CheckPool(pool, settings.member_shard_count(), fsck_options, timeout, checks));
    DEED_CO_RETURN_IF_ERROR(co_await RepairTrailers(context, check));
    shards = AddSuspects(check.problems, checks);
    SetRemainingProblems(std::move(check), report);
  }
  SortLosses(report.losses);
  FsckContext fsck{pool, settings.member_shard_count(), fsck_options, timeout, checks};
  RepairContext context{pool, settings, options, fsck, report};
  DEED_CO_RETURN_IF_ERROR(co_await ReportEarlierLosses(context));
  co_return report;
}

}  // namespace deed
