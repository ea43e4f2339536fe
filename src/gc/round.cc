#include "gc/round.h"

#include <algorithm>
#include <set>
#include <utility>

#include "attempt/deleter.h"
#include "attempt/store_controller.h"
#include "base/logging.h"
#include "format/keys.h"
#include "gc/erasure_summary.h"
#include "gc/index_correction.h"
#include "gc/index_merge.h"
#include "gc/index_pin.h"
#include "gc/log_fold.h"
#include "gc/round_evidence.h"
#include "gc/sweep.h"
#include "gc/unerased_bytes.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kCleanupTimeout = 10s;

// One worker sorts, so that the collector takes at most one core of its node.
EntrySorter CreateChangeSorter(const ActorContext& actor) {
  return {actor.pool.runtime, actor.tuning.index.max_run_entry_count, 1};
}

class Round {
 public:
  // `announced` is a state in which the round is announced and not committed.
  Round(ActorContext& actor, pb::CollectorState announced, TimePoint deadline)
      : actor_(actor),
        runtime_(actor.pool.runtime),
        announced_(std::move(announced)),
        round_(announced_.announced_round()),
        start_time_(runtime_.GetTime()),
        deadline_(deadline),
        tasks_(runtime_) {
    DEED_CHECK(round_ == announced_.committed_round() + 1);
  }

  Task<Result<RoundOutcome>> Run() {
    DEED_CO_ASSIGN_OR_RETURN(parent_, co_await actor_.LoadRoot(announced_.index(), deadline_));
    if (parent_->round() != announced_.committed_round()) {
      co_return MakeOutdatedStateError(announced_.committed_round(), parent_->round());
    }
    const auto state_check = SpawnFuture(tasks_, CheckNoLaterRound(actor_.pool, round_));
    // It does not depend on the cut, so it uses the time that the writers need to reach it.
    const auto sweep = SpawnFuture(tasks_, SweepPool(actor_, announced_, *parent_, deadline_));
    DEED_CO_ASSIGN_OR_RETURN(std::vector<LogStatus> logs,
                             co_await ListLogs(actor_, *parent_, deadline_));
    const auto member_check = SpawnFuture(tasks_, CheckRegistrations(actor_, logs, deadline_));
    DEED_CO_RETURN_IF_ERROR(
        co_await WaitForCut(actor_, round_, announced_.index(), logs, deadline_));
    // S30: a round that misses a log, or starts from an old cut, would miss references.
    DEED_CO_RETURN_IF_ERROR(co_await state_check.Take());
    DEED_CO_ASSIGN_OR_RETURN(retired_logs_, co_await member_check.Take());
    DEED_CO_ASSIGN_OR_RETURN(Fold fold, co_await FoldLogs(actor_, logs, changes_, deadline_));
    ReserveDeleteRate(fold.created_object_count);
    DEED_CO_ASSIGN_OR_RETURN(MergeResult result, co_await Merge(fold, co_await sweep.Take()));
    if (!result.inconsistency.empty()) {
      co_return co_await Stop(result.inconsistency);
    }
    DEED_CO_RETURN_IF_ERROR(co_await ReportSkippedList(result.skipped_list_error));
    CompleteRoot(std::move(result));
    DEED_CO_RETURN_IF_ERROR(co_await Commit(logs));
    co_await tasks_.Join();
    co_return outcome_;
  }

 private:
  // Deletes yield to writes in a throttled bucket, down to the rate that keeps the backlog flat.
  void ReserveDeleteRate(uint64_t created_object_count) {
    constexpr double kCatchUpFactor = 1.5;
    const std::optional<TimePoint> previous = std::exchange(actor_.fold_start_time, start_time_);
    const Duration period = std::max<Duration>(
        {start_time_ - previous.value_or(start_time_), actor_.options.interval, 1ms});
    actor_.pool.controller->deletes().SetMinLimit(
        kCatchUpFactor * static_cast<double>(created_object_count) / (period / (1.0 * 1s)));
  }

  Task<Result<MergeResult>> Merge(const Fold& fold, SweepResult sweep) {
    tasks_.Spawn(DeleteUnusedObjects(std::move(sweep.unused_keys)));
    root_->set_round(round_);
    *root_->mutable_parent() = announced_.index();
    *root_->mutable_sweep() = sweep.cursor;
    root_->mutable_cut()->Add(fold.cut.begin(), fold.cut.end());
    outcome_.is_idle = changes_.entry_count() == 0 && fold.spills.empty() &&
                       std::ranges::none_of(fold.cut, &pb::LogCut::has_sealed);
    outcome_.is_behind = !fold.is_complete;
    if (!fold.is_complete) {
      runtime_.Count<"gc.partial_rounds">();
    }
    actor_.max_log_growth = GetMaxLogGrowth(*parent_, *root_);
    for (const ObjectId& object : sweep.objects) {
      changes_.Add({object.encoded(), kUnrecordedChange});
    }
    for (const IndexEntry& entry : actor_.undeleted_objects) {
      changes_.Add({entry.object_id, ToZeroChange(entry.value)});
    }
    undeleted_count_ = actor_.undeleted_objects.size();
    attempted_round_ = actor_.attempted_round;
    RoundRules rules{.parent = parent_, .is_complete = fold.is_complete};
    DEED_CO_ASSIGN_OR_RETURN(rules.pinned,
                             co_await ReadPinnedRoot(actor_.pool, announced_, deadline_));
    DEED_CO_ASSIGN_OR_RETURN(stored_changes_,
                             co_await ReadCorrections(actor_.pool, announced_, deadline_));
    std::ranges::copy(fold.spills, std::back_inserter(stored_changes_));
    co_return co_await MergeIndex(actor_, std::move(rules), changes_, stored_changes_, false,
                                  deadline_);
  }

  // The sweep finds the objects of an unreadable list again. Later rounds delete the list too.
  Task<Status> ReportSkippedList(Status error) {
    if (error.ok()) {
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await actor_.state.Read(deadline_));
    if (!IsSameObject(actor_.state.value().index(), announced_.index())) {
      co_return error;
    }
    co_return co_await actor_.RecordError(AddContext(error, "skipped a candidate list"), deadline_);
  }

  // No operation with an earlier pin can commit any more, so the index before the parent is unused.
  // The sweep finds what this fails to delete.
  Task<> DeleteUnusedObjects(std::vector<std::string> swept_keys) {
    std::set<std::string> keys(swept_keys.begin(), swept_keys.end());
    std::ranges::transform(retired_logs_, std::inserter(keys, keys.end()), GetRegistrationKey);
    for (const pb::CollectorObject& object : parent_->superseded_objects()) {
      if (!IsPinned(object, announced_)) {
        keys.insert(GetCollectorKey(object));
      }
    }
    // S21: only a committed marker deletes a segment, a checkpoint, a pack or a blob.
    DEED_CHECK(std::ranges::none_of(
        keys, [](const std::string& key) { return ObjectId::ParseKey(key).has_value(); }));
    std::ignore = co_await DeleteKeys(actor_.pool, {keys.begin(), keys.end()},
                                      std::min(deadline_, runtime_.GetTime() + kCleanupTimeout));
  }

  void CompleteRoot(MergeResult result) {
    root_->MergeFrom(result.root);
    outcome_.is_idle =
        outcome_.is_idle && root_->tiers().empty() && SumGarbage(*root_, round_).object_count == 0;
    for (const pb::Marker& marker : parent_->markers()) {
      if (marker.round() > announced_.deleted_round()) {
        pb::Marker& copy = *root_->add_markers() = marker;
        copy.set_commit_clock_ms(GetCommitClockMs(marker, announced_));
      }
    }
    has_marker_ = !result.condemned.empty();
    if (has_marker_) {
      pb::Marker& marker = *root_->add_markers();
      marker.set_round(round_);
      *marker.mutable_lists() = std::move(result.condemned);
    }
    AddSupersededObjects();
    AddRetiredLogs();
  }

  void AddRetiredLogs() {
    for (const LogId log : retired_logs_) {
      root_->add_retired_log_ids(log.value);
    }
    // Only its retirement removes a log from the cut (S20).
    for (const pb::LogCut& cut : parent_->cut()) {
      if (!std::ranges::binary_search(root_->cut(), cut.log_id(), {}, &pb::LogCut::log_id)) {
        root_->add_retired_log_ids(cut.log_id());
      }
    }
  }

  void AddSupersededObjects() {
    std::set<std::string> named_ids = {""};
    for (const pb::CollectorObject& object : GetNamedObjects(*root_)) {
      named_ids.insert(object.attempt_id());
    }
    std::vector<pb::CollectorObject> objects = GetNamedObjects(*parent_);
    objects.push_back(announced_.index());
    std::ranges::copy(announced_.corrections(), std::back_inserter(objects));
    for (const pb::Tier& tier : stored_changes_) {
      std::ranges::transform(tier.runs(), std::back_inserter(objects), &pb::Run::object);
    }
    std::ranges::copy_if(
        parent_->superseded_objects(), std::back_inserter(objects),
        [&](const pb::CollectorObject& object) { return IsPinned(object, announced_); });
    for (const pb::CollectorObject& object : objects) {
      if (!named_ids.contains(object.attempt_id())) {
        *root_->add_superseded_objects() = object;
      }
    }
  }

  // Only a running server reports these bytes. A failure of the estimate must not fail the round.
  Task<> EstimateUnerasedBytesWithoutServers(const std::vector<LogStatus>& logs) {
    if (std::ranges::any_of(logs, [](const LogStatus& log) {
          return log.member.has_retention_ms() && IsLogOpen(log);
        })) {
      co_return;
    }
    const TimePoint now = runtime_.GetTime();
    const Result<uint64_t> byte_count =
        co_await MeasureUnerasedBytes(actor_, *root_, now + (deadline_ - now) / 2);
    root_->mutable_erasure()->set_unerased_bytes(
        byte_count.ok() ? *byte_count : parent_->erasure().unerased_bytes());
  }

  Task<Status> Commit(const std::vector<LogStatus>& logs) {
    root_->set_is_behind(outcome_.is_behind || !announced_.pins().empty());
    *root_->mutable_erasure() = SummarizeErasure(announced_, parent_->erasure(), logs, *root_);
    co_await EstimateUnerasedBytesWithoutServers(logs);
    // S99: an ignored condition would let this commit replace a later round.
    const auto store_check = SpawnFuture(tasks_, actor_.host.VerifyConditions(deadline_));
    DEED_CO_ASSIGN_OR_RETURN(const pb::CollectorObject name,
                             co_await WriteIndexRoot(actor_.pool, round_, *root_, deadline_));
    DEED_CO_RETURN_IF_ERROR(co_await store_check.Take());
    const auto commit = [&](pb::CollectorState& state) {
      if (!IsSameObject(state.index(), announced_.index()) ||
          !CheckRunnable(state, state.clock_ms()).ok()) {
        return false;
      }
      state.set_committed_round(round_);
      *state.mutable_previous_index() = state.index();
      *state.mutable_index() = name;
      RemoveFoldedCorrections(announced_, state);
      state.set_commit_clock_ms(state.clock_ms());
      state.clear_round_blocker();
      state.set_round_duration_ms(ToMilliseconds(runtime_.GetTime() - start_time_));
      return true;
    };
    DEED_CO_ASSIGN_OR_RETURN(const bool is_written,
                             co_await actor_.state.Update(commit, deadline_));
    // S21: only the attempt id shows the author. Another actor's root may have the same contents.
    const pb::CollectorState& state = actor_.state.value();
    outcome_.is_author = is_written || IsSameObject(state.index(), name) ||
                         IsSameObject(state.previous_index(), name);
    if (outcome_.is_author) {
      runtime_.Count<"gc.rounds">();
      actor_.root_name = name;
      actor_.root = root_;
      actor_.cache.RetainRuns(*root_);
      FinishAttemptedMarkers();
    } else if (IsSameObject(state.index(), announced_.index())) {
      co_return MakeError(StatusCode::kUnavailable, "the collector was paused during round {}",
                          round_);
    } else {
      runtime_.Count<"gc.contested_rounds">();
      outcome_.has_lost_marker = has_marker_;
      runtime_.Count<"gc.contested_markers">(has_marker_ ? 1 : 0);
    }
    co_return Status();
  }

  // The committed root has the objects that the store had refused to delete.
  void FinishAttemptedMarkers() {
    std::vector<IndexEntry>& objects = actor_.undeleted_objects;
    if (undeleted_count_ > 0) {
      objects.erase(objects.begin(), objects.begin() + static_cast<ptrdiff_t>(undeleted_count_));
      actor_.state.SetDeletedRound(objects.empty() ? actor_.attempted_round : attempted_round_);
    }
  }

  Task<Status> Stop(std::string reason) {
    const auto stop = [&](pb::CollectorState& state) {
      state.set_stop_reason(ShortenMessage(reason));
      return IsSameObject(state.index(), announced_.index());
    };
    DEED_CO_ASSIGN_OR_RETURN(const bool is_stopped, co_await actor_.state.Update(stop, deadline_));
    if (is_stopped) {
      runtime_.Count<"gc.stops">();
      GetLogger().error("collector: stopped until `deed repair` succeeds: {}", reason);
    }
    co_return Status(StatusCode::kCorrupt, std::move(reason));
  }

  ActorContext& actor_;
  Runtime& runtime_;
  const pb::CollectorState announced_;
  const Epoch round_;
  const TimePoint start_time_;
  const TimePoint deadline_;
  IndexRootPointer parent_;
  const std::shared_ptr<pb::IndexRoot> root_ = std::make_shared<pb::IndexRoot>();
  std::vector<LogId> retired_logs_;  // By earlier rounds, and still with a registration.
  EntrySorter changes_ = CreateChangeSorter(actor_);
  std::vector<pb::Tier> stored_changes_;  // The corrections and the spills.
  size_t undeleted_count_ = 0;            // Of the actor's objects that this round adds.
  Epoch attempted_round_ = 0;
  bool has_marker_ = false;
  RoundOutcome outcome_;
  TaskScope tasks_;
};

// Returns a state in which a round is announced and not committed.
Task<Result<pb::CollectorState>> AnnounceRound(ActorContext& actor, TimePoint deadline) {
  Status refusal;
  pb::CollectorState announced;
  const auto announce = [&](pb::CollectorState& state) {
    refusal = CheckRunnable(state, state.clock_ms());
    const bool is_new = state.announced_round() == state.committed_round();
    state.set_announced_round(state.committed_round() + 1);
    state.clear_previous_index();
    if (is_new) {
      RemoveExpiredPins(state);
    }
    announced = state;
    return refusal.ok() && is_new;
  };
  DEED_CO_RETURN_IF_ERROR((co_await actor.state.Update(announce, deadline)).status());
  DEED_CO_RETURN_IF_ERROR(refusal);
  co_return announced;
}

}  // namespace

Task<Result<RoundOutcome>> RunRound(ActorContext& actor, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const pb::CollectorState announced,
                           co_await AnnounceRound(actor, deadline));
  const Result<RoundOutcome> outcome = co_await Round(actor, announced, deadline).Run();
  if (outcome.ok() || !CheckRunnable(actor.state.value(), actor.state.GetClockMs()).ok()) {
    co_return outcome;
  }
  const std::string reason = ShortenMessage(outcome.status().message());
  const bool is_known = actor.state.value().round_blocker() == reason;
  const Result<bool> is_parent_current =
      co_await actor.RecordBlocker(announced.index(), reason, deadline);
  if (is_parent_current.ok() && !*is_parent_current) {
    // Later rounds delete the inputs of this one, so the error says nothing about the pool.
    actor.pool.runtime.Count<"gc.contested_rounds">();
    co_return RoundOutcome();
  }
  actor.pool.runtime.Count<"gc.failed_rounds">();
  if (!is_known && !IsTransient(outcome.code())) {
    GetLogger().error("collector: round {} cannot commit: {}", announced.announced_round(), reason);
  }
  co_return outcome;
}

Task<Result<GarbageTotals>> PreviewRound(ActorContext& actor, TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(co_await actor.state.Read(deadline));
  const pb::CollectorState state = actor.state.value();
  DEED_CO_ASSIGN_OR_RETURN(const IndexRootPointer parent,
                           co_await actor.LoadRoot(state.index(), deadline));
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<LogStatus> logs,
                           co_await ListLogs(actor, *parent, deadline));
  EntrySorter changes = CreateChangeSorter(actor);
  DEED_CO_RETURN_IF_ERROR((co_await PreviewLogs(actor, logs, changes, deadline)).status());
  DEED_CO_ASSIGN_OR_RETURN(MergeResult result,
                           co_await MergeIndex(actor, {parent}, changes, {}, true, deadline));
  *result.root.mutable_markers() = parent->markers();
  co_return SumGarbage(result.root, state.deleted_round());
}

}  // namespace deed
