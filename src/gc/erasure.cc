#include "gc/erasure.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "attempt/store_controller.h"
#include "base/names.h"
#include "gc/erasure_summary.h"
#include "gc/index_root.h"
#include "gc/open_holds.h"
#include "gc/state_register.h"
#include "log/log_evidence.h"
#include "log/members.h"
#include "runtime/combinators.h"
#include "zonal/cleanup.h"

namespace deed {
namespace {

// After the leaders have released an object, S18 delays its condemnation by at most these rounds.
constexpr int kCondemnationRoundCount = 3;
constexpr Duration kRoundSpacing = 100ms;
constexpr Duration kWithdrawalTimeout = 5s;
constexpr Duration kDiagnosisTimeout = 5s;
constexpr size_t kMaxErasureHeadReadCount = 64;

// The tails of these logs may have records from before the request.
std::set<uint64_t> GetSealedLogIds(const pb::IndexRoot& root) {
  std::set<uint64_t> log_ids;
  for (const pb::LogCut& cut : root.cut()) {
    if (cut.has_sealed()) {
      log_ids.insert(cut.log_id());
    }
  }
  return log_ids;
}

class Erasure {
 public:
  Erasure(PoolAccess& pool, Collector& actor, uint32_t member_shard_count, ErasureOptions options,
          TimePoint deadline)
      : pool_(pool),
        actor_(actor),
        member_shard_count_(member_shard_count),
        options_(std::move(options)),
        deadline_(deadline) {}

  Task<Result<CollectorRunReport>> Run(ShardWaker wake_shards,
                                       std::optional<Duration> retention_override) {
    retention_override_ = retention_override;
    DEED_CO_RETURN_IF_ERROR(co_await AdvanceEpoch());
    DEED_CO_ASSIGN_OR_RETURN(const OpenHoldMap initial_holds, co_await ReadHolds());
    if (options_.check_preconditions) {
      DEED_CO_RETURN_IF_ERROR(co_await options_.check_preconditions());
    }
    const Status status = co_await WaitForAllShards(std::move(wake_shards));
    co_await WithdrawRequest();
    DEED_CO_RETURN_IF_ERROR(status);
    DEED_CO_RETURN_IF_ERROR(co_await ReportRemainingHolds(initial_holds));
    // The requests took several rounds, so every upload from before this call may be condemned now.
    min_sweep_round_ = options_.skips_sweep ? 0 : root_->round() + 1;
    DEED_CO_RETURN_IF_ERROR(co_await DeleteGarbage(retention_override));
    // The sweep of a large pool may take hours, and has not delayed the other deletions.
    if (!is_sweep_folded_) {
      DEED_CO_RETURN_IF_ERROR(co_await WaitForSweep());
      DEED_CO_RETURN_IF_ERROR(co_await DeleteGarbage(retention_override));
    }
    co_return report_;
  }

  // The deadline ends whichever request is in flight, so its error shows no fault of the store.
  Task<Status> ExplainFailure(Status error) {
    if (error.code() != StatusCode::kUnavailable || GetRemainingTime() > kRoundSpacing ||
        is_failure_explained_) {
      co_return error;
    }
    const TimePoint deadline = pool_.runtime.GetTime() + kDiagnosisTimeout;
    if (!(co_await state_.Read(deadline)).ok()) {
      co_return error;
    }
    std::string blocker =
        request_blocker_.empty() ? state_.value().round_blocker() : request_blocker_;
    if (blocker.empty()) {
      blocker = (co_await DescribeUnjoinedLog(deadline)).value_or(step_blocker_);
    }
    co_return pool_.controller->AddRepeatedError(
        MakeError(StatusCode::kUnavailable, "timeout while erasing: {}",
                  blocker.empty() ? "its rounds have not finished" : blocker));
  }

 private:
  Duration GetRemainingTime() const {
    return std::max(Duration::zero(), deadline_ - pool_.runtime.GetTime());
  }

  // Returns nullopt unless the head of an open log shows that the announced round waits for it.
  Task<std::optional<std::string>> DescribeUnjoinedLog(TimePoint deadline) {
    const Result<std::vector<pb::Member>> members =
        co_await ReadMembers(pool_, member_shard_count_, deadline);
    const Epoch round = state_.value().announced_round();
    std::optional<std::string> description;
    const auto check_member = [&](size_t index) -> Task<Status> {
      const pb::Member& member = (*members)[index];
      const LogId log{member.log_id()};
      DEED_CO_ASSIGN_OR_RETURN(const Revision<pb::Head> head,
                               co_await FindHead(pool_, log, deadline));
      if (head.exists() && head.value.state() == pb::Head::OPEN && head.value.min_epoch() < round) {
        description = fmt::format("log {} of server {} has not joined round {}", log.ToString(),
                                  QuoteText(member.server_id()), round);
      }
      co_return Status();
    };
    std::ignore = co_await RunInParallel(pool_.runtime, members.ok() ? members->size() : 0,
                                         kMaxErasureHeadReadCount, check_member);
    co_return description;
  }

  // S81. Each view from before this call has an epoch below `view_epoch_`, and none from after it.
  // So a request that outlives this process ends no later view or drop.
  Task<Status> AdvanceEpoch() {
    DEED_CO_RETURN_IF_ERROR(co_await state_.Read(deadline_));
    const Epoch start_round = state_.value().announced_round();
    while (true) {
      DEED_CO_ASSIGN_OR_RETURN(const CommittedIndex index, co_await RunStep({}));
      // A rebuild does not wait for the logs.
      if (index.root->round() > start_round && !index.root->is_rebuilt()) {
        view_epoch_ = index.root->round();
        co_return Status();
      }
      if (GetRemainingTime() <= kRoundSpacing) {
        co_return MakeError(StatusCode::kUnavailable, "no round has committed");
      }
      co_await Sleep(pool_.runtime, kRoundSpacing);
    }
  }

  // The request expires with the deadline, in case this process is killed.
  Task<Status> WriteRequest() {
    Status refusal;
    const auto request = [&](pb::CollectorState& state) {
      // A suspension ends by itself.
      refusal = CheckRunnable(state, state.suspended_until_clock_ms());
      if (!refusal.ok()) {
        return false;
      }
      if (state.clock_ms() >= state.erase_until_clock_ms()) {
        state.clear_erasure_retention_ms();
      }
      if (retention_override_ &&
          (!state.has_erasure_retention_ms() ||
           ToMilliseconds(*retention_override_) < state.erasure_retention_ms())) {
        state.set_erasure_retention_ms(ToMilliseconds(*retention_override_));
      }
      // Leaders remember the numbers. A repair of the state resets them, but not the round.
      request_number_ = std::max(state.erasure_request_number() + 1,
                                 state.announced_round() * kMaxErasureRequestsPerRound);
      state.set_erasure_request_number(request_number_);
      state.set_bounded_erasure_number(request_number_);
      // The request replaces those of concurrent erasures.
      state.set_erasure_view_epoch(std::max(state.erasure_view_epoch(), view_epoch_));
      state.set_erase_until_clock_ms(std::max(
          state.erase_until_clock_ms(), state.clock_ms() + ToMilliseconds(GetRemainingTime())));
      state.clear_last_error();
      return true;
    };
    DEED_CO_RETURN_IF_ERROR((co_await state_.Update(request, deadline_)).status());
    co_return refusal;
  }

  Task<> WithdrawRequest() {
    const auto withdraw = [&](pb::CollectorState& state) {
      state.clear_erase_until_clock_ms();
      return request_number_ != 0 && state.erasure_request_number() == request_number_;
    };
    std::ignore = co_await state_.Update(withdraw, pool_.runtime.GetTime() + kWithdrawalTimeout);
  }

  // S68. Leaders that have executed a request unload nothing while it is active, so the list of
  // unloaded shards is complete only then. The second request covers those that are woken. It also
  // erases the records and checkpoints in which the first has stored removed manifests again.
  Task<Status> WaitForAllShards(ShardWaker wake_shards) {
    for (bool is_executed = false; !is_executed;) {
      DEED_CO_ASSIGN_OR_RETURN(is_executed, co_await ExecuteRequest());
      if (is_executed) {
        DEED_CO_RETURN_IF_ERROR((co_await wake_shards()).status());
        DEED_CO_ASSIGN_OR_RETURN(is_executed, co_await ExecuteRequest());
      }
    }
    co_return Status();
  }

  Task<Result<OpenHoldMap>> ReadHolds() {
    if (!options_.on_staged_chunks) {
      co_return OpenHoldMap();
    }
    co_return co_await ReadOpenHolds(pool_, *root_, deadline_);
  }

  // The chunks of a hold that has ended by the latest cut are deleted with the other garbage.
  Task<Status> ReportRemainingHolds(const OpenHoldMap& initial_holds) {
    if (initial_holds.empty()) {
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(const OpenHoldMap holds, co_await ReadHolds());
    std::map<uint64_t, uint64_t> chunk_counts;  // By log id.
    for (const auto& [object_id, log] : holds) {
      if (initial_holds.contains(object_id)) {
        ++chunk_counts[log.value];
      }
    }
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<pb::Member> members,
                             co_await ReadMembers(pool_, member_shard_count_, deadline_));
    for (const auto& [log_id, chunk_count] : chunk_counts) {
      const auto member = std::ranges::find(members, log_id, &pb::Member::log_id);
      options_.on_staged_chunks(member == members.end() ? "" : member->server_id(), chunk_count);
    }
    co_return Status();
  }

  Task<Status> DeleteGarbage(std::optional<Duration> retention_override) {
    // A rebuild voids the markers, and makes their objects candidates again.
    uint64_t rebuild_count = 0;
    do {
      rebuild_count = rebuild_count_;
      DEED_CO_RETURN_IF_ERROR(co_await WaitForCondemnation());
      DEED_CO_RETURN_IF_ERROR(co_await DeleteCondemned(retention_override));
    } while (rebuild_count != rebuild_count_);
    DEED_CO_RETURN_IF_ERROR(co_await ApplyPendingCleanups(pool_, deadline_));
    co_return co_await AnnounceEnd();
  }

  bool IsSwept() const { return root_->sweep().completed_start_round() >= min_sweep_round_; }

  Task<Status> WaitForSweep() {
    while (!IsSwept()) {
      if (const Status status = (co_await RunStep({})).status(); !status.ok()) {
        const Status error = co_await ExplainFailure(status);
        is_failure_explained_ = true;
        co_return AddContext(
            error,
            "the recorded objects are erased, but the sweep for the uploads of crashed nodes has "
            "not finished; raise --max-duration, run `deed zonal forget` if a zonal bucket is "
            "lost, or pass --skip-sweep (EraseRequest::skips_sweep)");
      }
    }
    co_return Status();
  }

  // It follows the deletions, so that no cache can read the erased bytes again.
  Task<Status> AnnounceEnd() {
    const auto announce = [this](pb::CollectorState& state) {
      state.set_finished_erasure_id(pool_.CreateUniqueId());
      return true;
    };
    co_return (co_await state_.Update(announce, deadline_)).status();
  }

  // Makes a request. Returns false if another erasure has withdrawn it before its execution.
  Task<Result<bool>> ExecuteRequest() {
    DEED_CO_RETURN_IF_ERROR(co_await WriteRequest());
    while (true) {
      const Result<CommittedIndex> index = co_await RunStep({});
      if (index.ok() &&
          index->root->erasure().erased_epoch() >= GetErasureRequestEpoch(request_number_)) {
        sealed_log_ids_ = GetSealedLogIds(*index->root);
        request_blocker_.clear();
        co_return true;
      }
      if (index.ok()) {
        request_blocker_ = index->root->erasure().blocker();
      }
      if (GetRemainingTime() <= kRoundSpacing) {
        co_return MakeError(StatusCode::kUnavailable, "the request is not executed");
      }
      DEED_CO_RETURN_IF_ERROR(index.status());
      if (GetActiveErasureRequest(index->state) == 0) {
        co_return false;
      }
      co_await Sleep(pool_.runtime, kRoundSpacing);
    }
  }

  // The first complete round folds the last removals, and the release of the tails and checkpoints
  // of the sealed logs. The others count once those are merged.
  Task<Status> WaitForCondemnation() {
    Epoch fold_round = 0;
    for (int count = 0; count < kCondemnationRoundCount;) {
      DEED_CO_ASSIGN_OR_RETURN(const CommittedIndex index, co_await RunStep({}));
      const pb::IndexRoot& root = *index.root;
      const auto is_unretired = [this](const pb::LogCut& cut) {
        return sealed_log_ids_.contains(cut.log_id());
      };
      if (root.is_behind() || root.is_rebuilt() || std::ranges::any_of(root.cut(), is_unretired)) {
        co_await Sleep(pool_.runtime, kRoundSpacing);
        continue;
      }
      if (fold_round == 0) {
        fold_round = root.round();
        is_sweep_folded_ = IsSwept();
      }
      count += root.tiers().empty() || root.tiers(0).round() > fold_round ? 1 : 0;
    }
    co_return Status();
  }

  // A suspension ends by itself.
  Task<Result<CollectorRunReport>> RunUnsuspended(CollectorRunOptions options) {
    while (true) {
      Result<CollectorRunReport> report = co_await actor_.RunOnce(options, deadline_);
      if (report.ok() || GetRemainingTime() > Duration::zero()) {
        step_blocker_ = report.status().message();
      }
      if (report.code() != StatusCode::kUnavailable || GetRemainingTime() <= kRoundSpacing ||
          !(co_await state_.Read(deadline_)).ok() || state_.value().is_paused()) {
        co_return report;
      }
      co_await Sleep(pool_.runtime, kRoundSpacing);
    }
  }

  Task<Status> DeleteCondemned(std::optional<Duration> retention_override) {
    const Epoch last_round = report_.round;
    const CollectorRunOptions options{.max_round_count = 0,
                                      .retention_override = retention_override,
                                      .max_retention_wait = GetRemainingTime(),
                                      .last_deleted_round = last_round};
    DEED_CO_ASSIGN_OR_RETURN(const CommittedIndex index, co_await RunStep(options));
    if (!index.state.last_error().empty()) {
      is_failure_explained_ = true;
      co_return MakeError(StatusCode::kUnavailable, "the erasure is incomplete: {}",
                          index.state.last_error());
    }
    for (const pb::Marker& marker : index.root->markers()) {
      if (marker.round() > index.state.deleted_round() && marker.round() <= last_round) {
        is_failure_explained_ = true;
        co_return MakeError(StatusCode::kUnavailable,
                            "the retention period of round {} ends after the timeout",
                            marker.round());
      }
    }
    co_return Status();
  }

  // Runs the actor once, and returns the index after it.
  Task<Result<CommittedIndex>> RunStep(CollectorRunOptions options) {
    options.min_sweep_round = min_sweep_round_;
    DEED_CO_ASSIGN_OR_RETURN(CollectorRunReport report, co_await RunUnsuspended(options));
    report.authored_round_count += report_.authored_round_count;
    report.contested_marker_count += report_.contested_marker_count;
    report.deleted_object_count += report_.deleted_object_count;
    report.deleted_bytes += report_.deleted_bytes;
    report_ = report;
    DEED_CO_ASSIGN_OR_RETURN(CommittedIndex index, co_await ReadCommittedIndex(pool_, deadline_));
    rebuild_count_ = index.state.rebuild_count();
    root_ = index.root;
    co_return index;
  }

  PoolAccess& pool_;
  Collector& actor_;
  const uint32_t member_shard_count_;
  const ErasureOptions options_;
  const TimePoint deadline_;
  StateRegister state_{pool_};
  uint64_t request_number_ = 0;
  Epoch view_epoch_ = 0;
  std::optional<Duration> retention_override_;
  std::set<uint64_t> sealed_log_ids_;  // In the cut that has shown the latest request executed.
  uint64_t rebuild_count_ = 0;         // After the latest step.
  IndexRootPointer root_;              // Likewise.
  Epoch min_sweep_round_ = 0;
  bool is_sweep_folded_ = false;  // The latest condemnation covers all that the sweep has found.
  std::string request_blocker_;   // Names a log that has not executed the active request.
  std::string step_blocker_;  // The error of the latest step that has ended before the deadline.
  bool is_failure_explained_ = false;
  CollectorRunReport report_;
};

}  // namespace

Task<Result<CollectorRunReport>> EraseGarbage(PoolAccess& pool, Collector& actor,
                                              uint32_t member_shard_count, ShardWaker wake_shards,
                                              std::optional<Duration> retention_override,
                                              ErasureOptions options, TimePoint deadline) {
  Erasure erasure(pool, actor, member_shard_count, std::move(options), deadline);
  Result<CollectorRunReport> report =
      co_await erasure.Run(std::move(wake_shards), retention_override);
  if (!report.ok()) {
    co_return co_await erasure.ExplainFailure(report.status());
  }
  co_return report;
}

}  // namespace deed
