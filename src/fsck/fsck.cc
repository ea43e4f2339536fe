#include "fsck/fsck.h"

#include <memory>
#include <utility>

#include "attempt/register.h"
#include "format/keys.h"
#include "fsck/fsck_blobs.h"
#include "fsck/fsck_data.h"
#include "fsck/fsck_pass.h"
#include "fsck/traced_transfers.h"
#include "gc/control.h"

namespace deed {
namespace {

using Checkpoint = pb::FsckCheckpoint;

// A try is repeated if it fails after a round has committed and its pin is lost. That takes a pause
// of this process, a `deed gc resume`, or credentials that cannot write a pin. A try that has
// traced only one side of a transfer (S155) or of a split or join (S125) is repeated too.
constexpr int kMaxTryCount = 5;

// Returns a state without an index if the survey has reported the stored one.
Task<Result<pb::CollectorState>> ReadState(FsckContext& context) {
  if (context.survey.is_state_damaged) {
    co_return pb::CollectorState();
  }
  DEED_CO_ASSIGN_OR_RETURN(Revision<pb::CollectorState> state,
                           co_await ReadRegister<pb::CollectorState>(
                               context.pool, kCollectorStateKey, context.GetDeadline()));
  co_return std::move(state.value);
}

Task<Status> StopUnsafeCollector(FsckContext& context) {
  const auto& problems = context.report.problems;
  const auto is_unsafe = [](const FsckProblem& problem) {
    return problem.kind == FsckProblemKind::kUndercount ||
           problem.kind == FsckProblemKind::kCondemnedObject ||
           problem.kind == FsckProblemKind::kUnreadableIndex ||
           problem.kind == FsckProblemKind::kUnreadableNamespace ||
           problem.kind == FsckProblemKind::kDamagedControlObject ||
           problem.kind == FsckProblemKind::kUnregisteredLog;
  };
  std::string reason = "fsck found that the index endangers data";
  if (const auto problem = std::ranges::find_if(problems, is_unsafe); problem != problems.end()) {
    reason += fmt::format(" ({} at {})", GetProblemName(problem->kind), problem->object_key);
  }
  const Status status =
      co_await StopCollector(context.pool, std::move(reason), context.GetDeadline());
  context.report.is_collector_stopped = status.ok();
  co_return IgnoreUnwritableState(status);
}

// Returns the checkpoint of an interrupted run, if it can be continued.
Task<Result<std::optional<Checkpoint>>> FindCheckpoint(FsckContext& context, FsckLease& lease) {
  if (!context.options.resume) {
    co_return std::optional<Checkpoint>();
  }
  DEED_CO_ASSIGN_OR_RETURN(std::optional<Checkpoint> checkpoint, co_await lease.TakeOver());
  if (checkpoint && checkpoint->mode() == Checkpoint::REPLACE) {
    DEED_CO_ASSIGN_OR_RETURN(const pb::CollectorState state, co_await ReadState(context));
    if (!IsSameObject(state.index(), checkpoint->state().index())) {
      co_return std::optional<Checkpoint>();
    }
  }
  co_return checkpoint;
}

// A rebuild corrects the index of a collector that may run, and otherwise replaces it.
Task<Result<Checkpoint::Mode>> ChooseRebuildMode(FsckContext& context) {
  const Result<pb::CollectorState> state = co_await ReadState(context);
  DEED_CO_RETURN_IF_ERROR(IgnoreUnwritableState(state.status()));
  co_return state.ok() && state->has_index() && CheckRunnable(*state, state->clock_ms()).ok()
      ? Checkpoint::CORRECT
      : Checkpoint::REPLACE;
}

// Surveys the pool under a pin, which is that of `checkpoint` if it is set.
Task<Result<std::unique_ptr<FsckPass>>> StartPass(FsckContext& context, FsckLease& lease,
                                                  std::optional<Checkpoint> checkpoint,
                                                  Checkpoint::Mode mode) {
  if (checkpoint) {
    DEED_CO_RETURN_IF_ERROR(co_await SurveyPool(context));
    if (!context.survey.is_state_damaged) {
      context.pool.runtime.Count<"fsck.resumed_passes">();
      // The collector may have stopped since the checkpoint.
      DEED_CO_ASSIGN_OR_RETURN(const pb::CollectorState state, co_await ReadState(context));
      checkpoint->mutable_state()->set_stop_reason(state.stop_reason());
      co_return std::make_unique<FsckPass>(context, lease, *std::move(checkpoint), true);
    }
    context.report = {};
  }
  DEED_CO_ASSIGN_OR_RETURN(std::optional<pb::CollectorState> state,
                           co_await lease.Acquire(mode == Checkpoint::REPLACE));
  DEED_CO_RETURN_IF_ERROR(co_await SurveyPool(context));
  const bool is_pinned = state && !context.survey.is_state_damaged;
  if (!is_pinned) {
    DEED_CO_ASSIGN_OR_RETURN(state, co_await ReadState(context));
  }
  Checkpoint start;
  *start.mutable_state() = std::move(state).value_or(pb::CollectorState());
  start.set_mode(mode);
  co_return std::make_unique<FsckPass>(context, lease, std::move(start), is_pinned);
}

// Returns true if the collector, or a run that has taken the pin, may have caused the error or the
// problems of `pass`.
Task<Result<bool>> IsPassDisturbed(FsckContext& context, FsckLease& lease, const FsckPass& pass) {
  DEED_CO_ASSIGN_OR_RETURN(const bool is_held, co_await lease.Renew());
  DEED_CO_ASSIGN_OR_RETURN(const pb::CollectorState state, co_await ReadState(context));
  const bool is_index_replaced = !IsSameObject(state.index(), pass.index_name());
  co_return is_held ? pass.mode() == Checkpoint::REPLACE&& is_index_replaced
                    : is_index_replaced || pass.has_used_checkpoint();
}

// Returns false if the pass must be repeated.
Task<Result<bool>> RunPass(FsckContext& context, FsckLease& lease, FsckPass& pass) {
  const Status status = co_await pass.Run();
  if (status.ok() && pass.mode() == Checkpoint::REPLACE) {
    co_return true;
  }
  if (!status.ok() || context.report.problem_count > 0) {
    DEED_CO_ASSIGN_OR_RETURN(const bool is_disturbed,
                             co_await IsPassDisturbed(context, lease, pass));
    if (is_disturbed) {
      co_return false;
    }
  }
  DEED_CO_RETURN_IF_ERROR(status);
  if (pass.is_unsafe() && !context.report.is_collector_stopped) {
    DEED_CO_RETURN_IF_ERROR(co_await StopUnsafeCollector(context));
  }
  co_return !pass.is_correction_refused();
}

// Returns the names of the readable namespaces. A replacement may follow a correcting pass, and a
// check follows a replacement.
Task<Result<std::vector<std::string>>> CheckUnderLease(FsckContext& context, FsckLease& lease) {
  DEED_CO_ASSIGN_OR_RETURN(std::optional<Checkpoint> checkpoint,
                           co_await FindCheckpoint(context, lease));
  const bool is_resumed = checkpoint.has_value();
  Checkpoint::Mode mode = checkpoint ? checkpoint->mode() : Checkpoint::CHECK;
  if (!checkpoint && context.options.rebuild_index) {
    DEED_CO_ASSIGN_OR_RETURN(mode, co_await ChooseRebuildMode(context));
  }
  for (int try_count = 0; try_count < kMaxTryCount;) {
    context.report = {};
    DEED_CO_ASSIGN_OR_RETURN(
        const std::unique_ptr<FsckPass> pass,
        co_await StartPass(context, lease, std::exchange(checkpoint, std::nullopt), mode));
    const Result<bool> is_valid = co_await RunPass(context, lease, *pass);
    if (is_valid.status().GetDetail<DividedTrace>() == nullptr || try_count + 1 == kMaxTryCount) {
      DEED_CO_RETURN_IF_ERROR(is_valid.status());
    }
    if (!is_valid.ok() || !*is_valid) {
      context.pool.runtime.Count<"fsck.repeated_tries">();
      ++try_count;
    } else if (mode == Checkpoint::REPLACE) {
      mode = Checkpoint::CHECK;
    } else if (mode == Checkpoint::CORRECT &&
               (pass->needs_replacement() || context.report.is_collector_stopped)) {
      mode = Checkpoint::REPLACE;
    } else {
      context.report.is_index_rebuilt = context.options.rebuild_index;
      context.report.is_resumed = is_resumed && try_count == 0;
      co_return pass->TakeNamespaceNames();
    }
  }
  co_return MakeError(StatusCode::kUnavailable,
                      "the collector committed a round during each of {} tries; run `deed gc "
                      "pause` first",
                      kMaxTryCount);
}

// The pin keeps the segments in which the verification finds the parts that move during it.
Task<Status> VerifyDataUnderLease(FsckContext& context, FsckLease& lease,
                                  const std::vector<std::string>& namespace_names) {
  DEED_CO_RETURN_IF_ERROR((co_await lease.Acquire(/*suspends=*/false)).status());
  co_return co_await VerifyData(context, namespace_names, SweepScope::kPool);
}

}  // namespace

Task<Result<FsckReport>> CheckPool(PoolAccess& pool, uint32_t member_shard_count,
                                   FsckOptions options, Duration timeout,
                                   RepairChecks repair_checks) {
  if (options.max_objects_per_pass == 0) {
    co_return MakeError(StatusCode::kInvalidArgument, "max_objects_per_pass must be positive");
  }
  if (options.checkpoint_interval <= Duration::zero()) {
    co_return MakeError(StatusCode::kInvalidArgument, "checkpoint_interval must be positive");
  }
  if (options.rebuild_index) {
    DEED_CO_RETURN_IF_ERROR(pool.guard->CheckWritable(kCollectorStateKey));
  }
  FsckContext context{pool, member_shard_count, options, timeout, std::move(repair_checks)};
  FsckLease lease(context);
  const Result<std::vector<std::string>> namespace_names = co_await CheckUnderLease(context, lease);
  if (IsTransient(namespace_names.code()) && lease.has_checkpoint()) {
    co_return AddContext(namespace_names.status(),
                         "interrupted; `--resume` continues within 30 minutes");
  }
  Status status = namespace_names.status();
  if (status.ok() && (options.verify_data || context.repair_checks.HasSuspects())) {
    status = co_await VerifyDataUnderLease(context, lease, *namespace_names);
  }
  co_await lease.Release();
  DEED_CO_RETURN_IF_ERROR(status);
  DEED_CO_RETURN_IF_ERROR(IgnoreUnwritableState(co_await RecordDamagedBlobs(context)));
  co_return std::move(context.report);
}

}  // namespace deed
