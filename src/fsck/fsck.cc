#include "fsck/fsck.h"

#include <limits>
#include <tuple>
#include <utility>

#include "attempt/register.h"
#include "data/semaphore.h"
#include "format/keys.h"
#include "format/shard_name.h"
#include "fsck/fsck_blobs.h"
#include "fsck/fsck_cut.h"
#include "fsck/fsck_data.h"
#include "fsck/fsck_index.h"
#include "gc/control.h"
#include "gc/index_pin.h"

namespace deed {
namespace {

constexpr Duration kLeaseDuration = 60s;
constexpr Duration kRenewalInterval = 10s;
// A try is repeated if it fails after a round has committed and its pin is lost. That takes a pause
// of this process, a `deed gc resume`, or credentials that cannot write a pin.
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

// The checks that rely on the index of `state` and the logs from its cut on.
class IndexCheck {
 public:
  IndexCheck(FsckContext& context, pb::CollectorState state, bool is_pinned)
      : context_(context),
        index_{std::move(state), nullptr},
        problems_(context),
        counts_(context,
                is_pinned ? std::optional(index_.state.committed_round() + 1) : std::nullopt) {}

  Task<Status> Run(bool is_rebuilding) {
    DEED_CO_RETURN_IF_ERROR(co_await ListObjects(context_, counts_));
    const Status status = co_await (is_rebuilding ? Rebuild() : Check());
    co_await counts_.DeleteTemporaryRuns();
    co_return status;
  }

  Task<Result<bool>> IsIndexUnchanged() {
    DEED_CO_ASSIGN_OR_RETURN(const pb::CollectorState state, co_await ReadState(context_));
    co_return IsSameObject(state.index(), index_.state.index());
  }

  bool is_unsafe() const { return is_unsafe_; }
  std::vector<std::string> TakeNamespaceNames() { return std::move(summary_.namespace_names); }

 private:
  Task<Status> Rebuild() {
    const Result<IndexRootPointer> root = co_await ReadRoot();
    if (!root.ok() && root.code() != StatusCode::kCorrupt) {
      co_return root.status();
    }
    // Segments and checkpoints below the present cut are not needed, so they may be lost.
    DEED_CO_ASSIGN_OR_RETURN(const Cut cut,
                             co_await ReadCurrentCut(context_, root.ok() ? GetCut(**root) : Cut()));
    co_return co_await RebuildIndex(context_, index_.state, cut, counts_);
  }

  Task<Status> Check() {
    if (!index_.state.stop_reason().empty()) {
      context_.report.is_collector_stopped = true;
      context_.AddProblem({FsckProblemKind::kCollectorStopped, index_.state.stop_reason()});
    }
    DEED_CO_ASSIGN_OR_RETURN(const Cut cut, co_await PrepareComparison());
    DEED_CO_ASSIGN_OR_RETURN(summary_, co_await TraceReferences(context_, cut, counts_));
    // A repair may need the older checkpoints and segments that are condemned already.
    is_unsafe_ = is_unsafe_ || summary_.has_unregistered_log || context_.survey.PreventsRebuild() ||
                 !summary_.unreadable_namespaces.empty();
    is_comparable_ = index_.root != nullptr && summary_.IsComplete();
    if (is_comparable_) {
      AddIndexInputs(index_, merger_);
    }
    const auto check = [this](std::vector<MergedEntry> batch) {
      return CheckBatch(std::move(batch));
    };
    DEED_CO_RETURN_IF_ERROR(co_await counts_.Merge(merger_, "checking objects", check));
    DEED_CO_RETURN_IF_ERROR(CheckIndexWasRead());
    for (const std::string& object_id : counts_.invalid_ids()) {
      problems_.Add(object_id, FsckProblemKind::kMissingObject, "the object id is invalid");
    }
    context_.report.namespace_count =
        std::ranges::count(summary_.namespace_names, 0U, GetShardNumber);
    context_.report.part_count = summary_.part_count;
    context_.report.logical_bytes = summary_.logical_bytes;
    if (is_comparable_) {
      context_.report.compared_round = index_.state.committed_round();
    }
    co_return co_await problems_.ReportWithParts(summary_.namespace_names);
  }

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
        context_.is_merged_in_slices =
            !index_.root->tiers().empty() ||
            CountEntries(index_.root->base()) > IndexTuning().min_slice_entry_count;
        co_return GetCut(*index_.root);
      }
      DEED_CO_RETURN_IF_ERROR(AddIndexDamage(root.status()));
    }
    co_return co_await ReadCurrentCut(context_, {});
  }

  Task<Status> CheckBatch(std::vector<MergedEntry> batch) {
    DEED_CO_RETURN_IF_ERROR(CheckIndexWasRead());
    for (const MergedEntry& entry : batch) {
      is_unsafe_ = (is_comparable_ && CompareWithIndex(entry, problems_)) || is_unsafe_;
    }
    const Epoch max_generation = context_.survey.is_state_damaged
                                     ? std::numeric_limits<Epoch>::max()
                                     : index_.state.announced_round();
    co_return co_await CheckObjectsExist(context_, batch, max_generation, problems_);
  }

  // The comparison ends at the first run that the merger has skipped.
  Status CheckIndexWasRead() {
    return !merger_.skipped_error().ok() && std::exchange(is_comparable_, false)
               ? AddIndexDamage(merger_.skipped_error())
               : Status();
  }

  Status AddIndexDamage(const Status& error) {
    is_unsafe_ = true;
    return context_.AddDamage(error, {.kind = FsckProblemKind::kUnreadableIndex});
  }

  FsckContext& context_;
  CommittedIndex index_;
  ObjectProblems problems_;
  TracedCounts counts_;
  TierMerger merger_{context_.runs, kMergeBufferBytes};
  bool is_comparable_ = false;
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

// A pin of the committed index and, for a rebuild, a suspension of the collector.
class Lease {
 public:
  explicit Lease(FsckContext& context) : context_(context) { renewal_.Spawn(RenewForEver()); }

  // Returns the state that names the pinned index, or nullopt if `gc/state` cannot be written.
  Task<Result<std::optional<pb::CollectorState>>> Acquire(bool suspends) {
    const auto permit = co_await lock_.Acquire(1);
    DEED_CO_RETURN_IF_ERROR(co_await SetSuspended(suspends));
    Result<pb::CollectorState> state =
        co_await pin_.Acquire(kLeaseDuration, context_.GetDeadline());
    DEED_CO_RETURN_IF_ERROR(IgnoreUnwritableState(state.status()));
    co_return state.ok() ? std::optional(*std::move(state)) : std::nullopt;
  }

  // Returns false if objects that the check needed may have been collected during it.
  Task<Result<bool>> Renew() {
    const auto permit = co_await lock_.Acquire(1);
    DEED_CO_RETURN_IF_ERROR(co_await SetSuspended(is_suspended_));
    const Result<bool> is_held = co_await pin_.Renew(kLeaseDuration, context_.GetDeadline());
    DEED_CO_RETURN_IF_ERROR(IgnoreUnwritableState(is_held.status()));
    co_return is_held.ok() && *is_held;
  }

  // Both also expire.
  Task<> Release() {
    renewal_.CancelAll();
    std::ignore = co_await SetSuspended(false);
    std::ignore = co_await pin_.Renew(Duration::zero(), context_.GetDeadline());
  }

 private:
  Task<Status> SetSuspended(bool is_suspended) {
    if (!std::exchange(is_suspended_, is_suspended) && !is_suspended) {
      co_return Status();
    }
    co_return IgnoreUnwritableState(co_await SuspendCollector(
        context_.pool, is_suspended ? kLeaseDuration : Duration::zero(), context_.GetDeadline()));
  }

  Task<> RenewForEver() {
    while (true) {
      co_await Sleep(context_.pool.runtime, kRenewalInterval);
      std::ignore = co_await Renew();  // A try that fails asks again.
    }
  }

  FsckContext& context_;
  IndexPin pin_{context_.pool};
  bool is_suspended_ = false;
  Semaphore lock_{1};
  TaskScope renewal_{context_.pool.runtime};
};

// Returns the names of the readable namespaces.
Task<Result<std::vector<std::string>>> CheckUnderLease(FsckContext& context, Lease& lease) {
  bool is_rebuilt = false;
  for (int try_count = 0; try_count < kMaxTryCount;) {
    context.report = {.is_index_rebuilt = is_rebuilt};
    const bool is_rebuilding = context.options.rebuild_index && !is_rebuilt;
    DEED_CO_ASSIGN_OR_RETURN(std::optional<pb::CollectorState> state,
                             co_await lease.Acquire(is_rebuilding));
    DEED_CO_RETURN_IF_ERROR(co_await SurveyPool(context));
    const bool is_pinned = state && !context.survey.is_state_damaged;
    if (!is_pinned) {
      DEED_CO_ASSIGN_OR_RETURN(state, co_await ReadState(context));
    }
    IndexCheck check(context, std::move(state).value_or(pb::CollectorState()), is_pinned);
    const Status status = co_await check.Run(is_rebuilding);
    if (status.ok() && is_rebuilding) {
      is_rebuilt = true;
      continue;
    }
    if (!status.ok() || context.report.problem_count > 0) {
      DEED_CO_ASSIGN_OR_RETURN(const bool is_held, co_await lease.Renew());
      DEED_CO_ASSIGN_OR_RETURN(const bool is_unchanged, co_await check.IsIndexUnchanged());
      if (!is_unchanged && (!is_held || is_rebuilding)) {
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
  Lease lease(context);
  const Result<std::vector<std::string>> namespace_names = co_await CheckUnderLease(context, lease);
  co_await lease.Release();
  DEED_CO_RETURN_IF_ERROR(namespace_names.status());
  if (options.verify_data) {
    DEED_CO_RETURN_IF_ERROR(co_await VerifyData(context, *namespace_names));
  }
  DEED_CO_RETURN_IF_ERROR(IgnoreUnwritableState(co_await RecordDamagedBlobs(context)));
  co_return std::move(context.report);
}

}  // namespace deed
