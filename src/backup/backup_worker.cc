#include "backup/backup_worker.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>
#include <vector>

#include "backup/backup.h"
#include "backup/destination.h"
#include "backup/pending_switches.h"
#include "base/errors.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// The others state that the operator must act, or that the destination is no longer this backup.
bool MayPassWithTime(const Status& error) {
  const StatusCode code = error.code();
  return IsTransient(code) || code == StatusCode::kExpired || code == StatusCode::kCorrupt ||
         error.GetDetail<SourceUpdateInProgress>() != nullptr ||
         error.GetDetail<ViewLimitReached>() != nullptr;
}

}  // namespace

Task<Result<Json>> BackupWorker::CompleteRun() {
  if (!last_report_) {
    DEED_CO_ASSIGN_OR_RETURN(last_report_, co_await ReadStoredReport(pool_));
  }
  for (bool may_have_completed = true;;) {
    DEED_CO_ASSIGN_OR_RETURN(const RunRoster roster, co_await ReadRoster(pool_));
    monitor_.Observe(roster);
    const bool has_leader = roster.leader && monitor_.IsAlive(roster.leader->member_id);
    if (has_leader) {
      yielded_sequence_ = 0;
    }
    const bool is_due = !has_leader && !ShouldYield(roster) && runtime_.GetTime() >= next_run_time_;
    if (std::exchange(may_have_completed, has_leader) || is_due) {
      DEED_CO_ASSIGN_OR_RETURN(const std::optional<Json> report, co_await FindNewReport());
      if (report) {
        co_return *report;
      }
    }
    if (has_leader || is_due) {  // A member without a source would delay the run.
      DEED_CO_RETURN_IF_ERROR(co_await CheckSourceIsReachable(source_));
    }
    if (roster.leader && has_leader) {
      DEED_CO_RETURN_IF_ERROR(co_await HelpLeader(*roster.leader));
    } else if (is_due) {
      DEED_CO_ASSIGN_OR_RETURN(const std::optional<Json> report, co_await LeadRun(roster));
      if (report) {
        co_return *report;
      }
    } else {
      co_await Sleep(runtime_, kRosterPollInterval);
    }
  }
}

Task<Status> BackupWorker::FollowSource(Duration interval,
                                        std::function<void(const Result<Json>&)> on_run) {
  interval_ = interval;
  while (true) {
    const Result<Json> report = co_await CompleteRun();
    if (!report.ok() && !MayPassWithTime(report.status())) {
      co_return report.status();
    }
    for (const NodeClient* client : {&source_, &pool_}) {
      DEED_CO_RETURN_IF_ERROR((co_await client->DescribePool()).stop_status);
    }
    on_run(report);
    if (!report.ok()) {
      co_await Sleep(runtime_, 1s);
    }
  }
}

Task<Result<std::optional<Json>>> BackupWorker::FindNewReport() {
  DEED_CO_ASSIGN_OR_RETURN(const std::string text, co_await ReadStoredReport(pool_));
  if (std::exchange(last_report_, text) == text || text.empty()) {
    co_return std::optional<Json>();
  }
  DEED_CO_ASSIGN_OR_RETURN(const Json report, ParseJsonObject(text));
  // The run may be that of another pool, and this worker may not have joined it.
  DEED_CO_RETURN_IF_ERROR(co_await CheckBackupOfSource(pool_, source_, options_.source_location));
  co_return GetString(report, "prefix") == options_.prefix ? std::optional(report) : std::nullopt;
}

bool BackupWorker::ShouldYield(const RunRoster& roster) {
  if (!roster.queue_head || roster.queue_head->prefix_id == prefix_id_) {
    return false;
  }
  if (yielded_sequence_ != roster.queue_head->sequence) {
    yielded_sequence_ = roster.queue_head->sequence;
    yield_end_time_ = runtime_.GetTime() + options_.sharing.worker_timeout;
  }
  return runtime_.GetTime() < yield_end_time_;
}

Task<Result<std::optional<Json>>> BackupWorker::LeadRun(const RunRoster& roster) {
  Destination destination(pool_, options_.undo_period);
  const TimePoint start_time = runtime_.GetTime();
  std::vector<Mutation> election =
      CreateElection(roster.leader, destination.process_id(), prefix_id_);
  if (roster.queue_head && roster.queue_head->prefix_id != prefix_id_) {  // Its worker is silent.
    election.emplace_back(CreateQueueEntryRemoval(roster.queue_head->prefix_id));
  }
  DEED_CO_ASSIGN_OR_RETURN(const bool is_elected, co_await destination.ClaimIfElected(
                                                      source_, options_.source_location,
                                                      options_.adopts, std::move(election)));
  if (!is_elected) {
    co_return std::optional<Json>();
  }
  if (roster.leader) {
    runtime_.Count<"backup.replaced_leaders">();
  }
  next_run_time_ = start_time + interval_;
  options_.adopts = false;  // A later run must not adopt the pool again after its recovery.
  TaskScope heartbeats(runtime_);
  heartbeats.Spawn(
      SendHeartbeats(source_, pool_, destination.process_id(), options_.sharing.worker_timeout));
  const Result<Json> report =
      co_await UpdateDestination(source_, destination, options_, /*is_shared=*/true);
  // After a failure of this, another worker takes over once the heartbeats have stopped.
  const Status resignation = co_await destination.CommitFenced({CreateRosterDrop()});
  if (report.ok()) {
    last_report_ = FormatJson(*report);
    co_return std::optional(*report);
  }
  if (resignation.code() == StatusCode::kPreconditionFailed) {
    co_return std::optional<Json>();
  }
  co_return report.status();
}

Task<Status> BackupWorker::HelpLeader(RunRoster::Leader leader) {
  DEED_CO_RETURN_IF_ERROR(co_await CheckBackupOfSource(pool_, source_, options_.source_location));
  options_.adopts = false;
  const TimePoint start_time = runtime_.GetTime();
  const std::string member_id = CreateProcessId(runtime_);
  const bool has_own_prefix = leader.prefix_id == prefix_id_;
  std::vector<Mutation> queue_entry;
  if (!has_own_prefix && start_time >= next_run_time_) {
    queue_entry.emplace_back(CreateQueueEntry(prefix_id_));
  }
  if (const Status status = co_await AddMember(pool_, leader, member_id, std::move(queue_entry));
      !status.ok()) {
    co_return status.code() == StatusCode::kPreconditionFailed ? Status() : status;
  }
  TaskScope heartbeats(runtime_);
  heartbeats.Spawn(SendHeartbeats(source_, pool_, member_id, options_.sharing.worker_timeout));
  const Status status = co_await StageTasks(leader, member_id);
  DEED_CO_ASSIGN_OR_RETURN(const RunRoster roster, co_await ReadRoster(pool_));
  monitor_.Observe(roster);
  // The views of a run that has ended, and the tasks of a removed member, can cause any error.
  if (!status.ok() && IsWorking(roster, leader, member_id)) {
    std::ignore = co_await pool_.Commit(CreateMemberRemoval(member_id));
    co_return status;
  }
  // A takeover does not wait.
  if (has_own_prefix && (!roster.leader || monitor_.IsAlive(roster.leader->member_id))) {
    next_run_time_ = start_time + interval_;
  }
  co_return Status();
}

bool BackupWorker::IsWorking(const RunRoster& roster, const RunRoster::Leader& leader,
                             const std::string& member_id) const {
  return roster.member_versions.contains(member_id) && monitor_.IsAlive(leader.member_id);
}

Task<Status> BackupWorker::StageTasks(const RunRoster::Leader& leader,
                                      const std::string& member_id) {
  const std::string prefix = GetTaskPrefix(member_id);
  std::map<std::string, AssignedTask> tasks;  // By name.
  StagingPipeline pipeline(source_, pool_, member_id, options_.pipeline);
  while (true) {
    const TimePoint poll_time = runtime_.GetTime() + kRosterPollInterval;
    DEED_CO_ASSIGN_OR_RETURN(const RunRoster roster, co_await ReadRoster(pool_));
    monitor_.Observe(roster);
    if (!IsWorking(roster, leader, member_id)) {
      co_return Status();
    }
    std::vector<std::string> new_names;
    std::vector<Mutation> results;
    for (const auto& [name, entry] : roster.tasks) {
      if (!name.starts_with(prefix) || entry.results) {
        continue;
      }
      if (const auto task = tasks.find(name); task == tasks.end()) {
        new_names.push_back(name);
      } else if (AreAllStaged(task->second.jobs)) {
        results.emplace_back(CreateTaskResults(name, entry.version, task->second.jobs));
        tasks.erase(task);
      }
    }
    const auto read_task = [&](size_t index) -> Task<Status> {
      DEED_CO_ASSIGN_OR_RETURN(tasks[new_names[index]], co_await ReadTask(pool_, new_names[index]));
      co_return Status();
    };
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(runtime_, new_names.size(), new_names.size(), read_task));
    for (const std::string& name : new_names) {
      DEED_CO_RETURN_IF_ERROR(co_await pipeline.AddJobs(tasks.at(name).jobs));
    }
    if (!results.empty()) {  // If the leader has withdrawn the tasks, the next roster shows that.
      DEED_CO_RETURN_IF_ERROR((co_await pool_.Commit(std::move(results))).status());
    }
    DEED_CO_RETURN_IF_ERROR(co_await pipeline.Poll());
    co_await Sleep(runtime_, std::max(poll_time - runtime_.GetTime(), Duration::zero()));
  }
}

}  // namespace deed
