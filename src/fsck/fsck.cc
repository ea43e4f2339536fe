#include "fsck/fsck.h"

#include <tuple>
#include <utility>

#include "attempt/register.h"
#include "format/keys.h"
#include "fsck/fsck_blobs.h"
#include "fsck/fsck_cut.h"
#include "fsck/fsck_data.h"
#include "fsck/fsck_index.h"
#include "gc/control.h"

namespace deed {
namespace {

constexpr Duration kSuspensionDuration = 60s;
constexpr Duration kRenewalInterval = 5s;
// A try is repeated if a round commits during it. That takes the end of another check's
// suspension, a `deed gc resume`, or credentials that cannot suspend the collector.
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

// Read-only credentials, and a damaged `gc/state`, still get a report.
Status IgnoreUnwritableState(const Status& status) {
  return status.code() == StatusCode::kPermissionDenied || status.code() == StatusCode::kCorrupt
             ? Status()
             : status;
}

Cut GetCut(const pb::IndexRoot& root) {
  Cut cut;
  for (const pb::LogCut& entry : root.cut()) {
    cut.emplace(LogId{entry.log_id()}, entry);
  }
  return cut;
}

// The checks that rely on the collector's state staying `state`.
class IndexCheck {
 public:
  IndexCheck(FsckContext& context, pb::CollectorState state)
      : context_(context), index_{std::move(state), nullptr}, problems_(context) {}

  Task<Status> Rebuild() {
    const Result<IndexRootPointer> root = co_await ReadRoot();
    if (!root.ok() && root.code() != StatusCode::kCorrupt) {
      co_return root.status();
    }
    // Segments and checkpoints below the present cut are not needed, so they may be lost.
    DEED_CO_ASSIGN_OR_RETURN(const Cut cut,
                             co_await ReadCurrentCut(context_, root.ok() ? GetCut(**root) : Cut()));
    co_return co_await RebuildIndex(context_, index_.state, cut);
  }

  Task<Status> Check() {
    if (!index_.state.stop_reason().empty()) {
      context_.report.is_collector_stopped = true;
      context_.AddProblem({FsckProblemKind::kCollectorStopped, index_.state.stop_reason()});
    }
    DEED_CO_ASSIGN_OR_RETURN(const Cut cut, co_await PrepareComparison());
    for (std::optional<std::string> lower_bound = ""; lower_bound;) {
      TracedCounts counts(*lower_bound, context_.options.max_objects_per_pass);
      DEED_CO_RETURN_IF_ERROR(co_await CheckRange(cut, counts, lower_bound->empty()));
      lower_bound = counts.upper_bound();
    }
    context_.report.namespace_count = summary_.namespace_names.size();
    context_.report.part_count = summary_.part_count;
    context_.report.logical_bytes = summary_.logical_bytes;
    if (comparison_) {
      context_.report.compared_round = index_.state.committed_round();
    }
    co_return co_await problems_.ReportWithParts(summary_.namespace_names);
  }

  // Returns false if objects that the check needed may have been collected during it.
  Task<Result<bool>> IsIndexUnchanged() {
    DEED_CO_ASSIGN_OR_RETURN(const pb::CollectorState state, co_await ReadState(context_));
    co_return IsSameObject(state.index(), index_.state.index());
  }

  bool is_unsafe() const { return is_unsafe_; }
  std::vector<std::string> TakeNamespaceNames() { return std::move(summary_.namespace_names); }

 private:
  Task<Result<IndexRootPointer>> ReadRoot() {
    return ReadIndexRoot(context_.pool, index_.state.index(), context_.GetDeadline());
  }

  // Returns the cut to trace at. Without a readable index, the present one needs the fewest reads.
  Task<Result<Cut>> PrepareComparison() {
    if (!index_.state.has_index() && index_.state.committed_round() == 0 &&
        !context_.survey.is_state_damaged) {
      co_return Cut();  // The first round needs every checkpoint.
    }
    if (index_.state.has_index()) {
      Result<IndexRootPointer> root = co_await ReadRoot();
      if (root.ok()) {
        index_.root = *std::move(root);
        comparison_.emplace(context_, index_, problems_);
        co_return GetCut(*index_.root);
      }
      DEED_CO_RETURN_IF_ERROR(AddIndexDamage(root.status()));
    }
    co_return co_await ReadCurrentCut(context_, {});
  }

  Task<Status> CheckRange(const Cut& cut, TracedCounts& counts, bool is_first_range) {
    const FsckReport earlier_report = context_.report;
    DEED_CO_ASSIGN_OR_RETURN(TraceSummary summary, co_await TraceReferences(context_, cut, counts));
    // Every trace meets the damage that the first one has reported.
    if (!is_first_range && (!summary_.IsComplete() || summary_.has_unregistered_log)) {
      context_.report = earlier_report;
    }
    summary_ = std::move(summary);
    is_unsafe_ = is_unsafe_ || summary_.has_unregistered_log || context_.survey.PreventsRebuild();
    // A repair may need the older checkpoints and segments that are condemned already.
    is_unsafe_ = is_unsafe_ || !summary_.unreadable_namespaces.empty();
    if (!summary_.IsComplete()) {
      comparison_.reset();
    }
    if (comparison_) {
      const Status status = co_await comparison_->CompareRange(counts);
      is_unsafe_ = is_unsafe_ || comparison_->is_unsafe();
      if (!status.ok()) {
        comparison_.reset();
        DEED_CO_RETURN_IF_ERROR(AddIndexDamage(status));
      }
    }
    co_return co_await CheckObjectsExist(context_, counts, problems_);
  }

  Status AddIndexDamage(const Status& error) {
    is_unsafe_ = true;
    return context_.AddDamage(error, {.kind = FsckProblemKind::kUnreadableIndex});
  }

  FsckContext& context_;
  CommittedIndex index_;
  ObjectProblems problems_;
  std::optional<IndexComparison> comparison_;
  TraceSummary summary_;
  bool is_unsafe_ = false;
};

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

Task<Status> Suspend(FsckContext& context, Duration duration) {
  co_return IgnoreUnwritableState(
      co_await SuspendCollector(context.pool, duration, context.GetDeadline()));
}

Task<> RenewSuspension(FsckContext& context) {
  while (true) {
    co_await Sleep(context.pool.runtime, kRenewalInterval);
    // If the suspension expires, IsIndexUnchanged detects the consequences.
    std::ignore = co_await Suspend(context, kSuspensionDuration);
  }
}

// Returns the names of the readable namespaces.
Task<Result<std::vector<std::string>>> CheckWhileSuspended(FsckContext& context) {
  TaskScope renewal(context.pool.runtime);
  renewal.Spawn(RenewSuspension(context));
  bool is_rebuilt = false;
  for (int try_count = 0; try_count < kMaxTryCount;) {
    context.report = {.is_index_rebuilt = is_rebuilt};
    DEED_CO_RETURN_IF_ERROR(co_await Suspend(context, kSuspensionDuration));
    DEED_CO_RETURN_IF_ERROR(co_await SurveyPool(context));
    DEED_CO_ASSIGN_OR_RETURN(pb::CollectorState state, co_await ReadState(context));
    IndexCheck check(context, std::move(state));
    const bool is_rebuilding = context.options.rebuild_index && !is_rebuilt;
    const Status status = co_await (is_rebuilding ? check.Rebuild() : check.Check());
    if (status.ok() && is_rebuilding) {
      is_rebuilt = true;
      continue;
    }
    if (!status.ok() || context.report.problem_count > 0) {
      DEED_CO_ASSIGN_OR_RETURN(const bool is_unchanged, co_await check.IsIndexUnchanged());
      if (!is_unchanged) {
        context.pool.runtime.Count<"fsck.repeated_tries">();
        ++try_count;
        continue;
      }
    }
    DEED_CO_RETURN_IF_ERROR(status);
    if (check.is_unsafe() && !context.report.is_collector_stopped) {
      DEED_CO_RETURN_IF_ERROR(co_await StopUnsafeCollector(context));
    }
    co_return check.TakeNamespaceNames();
  }
  co_return MakeError(StatusCode::kUnavailable,
                      "the collector committed a round during each of {} tries; run `deed gc "
                      "pause` first",
                      kMaxTryCount);
}

}  // namespace

Task<Result<FsckReport>> CheckPool(PoolAccess& pool, uint32_t member_shard_count,
                                   FsckOptions options, Duration timeout) {
  if (options.max_objects_per_pass == 0) {
    co_return MakeError(StatusCode::kInvalidArgument, "max_objects_per_pass must be positive");
  }
  FsckContext context{pool, member_shard_count, options, timeout};
  const Result<std::vector<std::string>> namespace_names = co_await CheckWhileSuspended(context);
  std::ignore = co_await Suspend(context, Duration::zero());  // It also expires.
  DEED_CO_RETURN_IF_ERROR(namespace_names.status());
  if (options.verify_data) {
    DEED_CO_RETURN_IF_ERROR(co_await VerifyData(context, *namespace_names));
  }
  DEED_CO_RETURN_IF_ERROR(IgnoreUnwritableState(co_await RecordDamagedBlobs(context)));
  co_return std::move(context.report);
}

}  // namespace deed
