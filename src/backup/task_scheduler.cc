#include "backup/task_scheduler.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include "base/errors.h"

namespace deed {
namespace {

// A member has further tasks while it reports one and gets the next.
constexpr uint64_t kTasksPerWindow = 8;
// The results of a task, which has an eighth of them, must fit into its attributes.
constexpr uint64_t kMaxPartsPerWindow = 1024;

}  // namespace

Task<Status> TaskScheduler::StageParts(std::span<const StagingJob> jobs) {
  DEED_CHECK(unfinished_cost_ == 0 && assignments_.empty() && unassigned_jobs_.empty());
  if (!jobs.empty()) {
    unassigned_jobs_.push_back(jobs);
  }
  for (const StagingJob& job : jobs) {
    unfinished_cost_ += GetCost(job);
  }
  for (TimePoint poll_time = runtime_.GetTime(); unfinished_cost_ > 0;) {
    co_await Sleep(runtime_, std::max(poll_time - runtime_.GetTime(), Duration::zero()));
    poll_time = runtime_.GetTime() + kRosterPollInterval;
    DEED_CO_RETURN_IF_ERROR(co_await pipeline_.Poll());
    DEED_CO_ASSIGN_OR_RETURN(const RunRoster roster, co_await ReadRoster(destination_.pool()));
    if (!roster.leader || roster.leader->member_id != destination_.process_id()) {
      co_return MakeLostClaimError();
    }
    monitor_.Observe(roster);
    std::vector<Mutation> mutations;
    DEED_CO_RETURN_IF_ERROR(CollectResults(roster, mutations));
    DEED_CO_RETURN_IF_ERROR(co_await AssignTasks(roster, mutations));
    if (!mutations.empty()) {
      DEED_CO_RETURN_IF_ERROR(co_await destination_.CommitFenced(std::move(mutations)));
    }
  }
  co_return co_await pipeline_.Finish();
}

// A small part costs its round trips, and a large one its bytes.
uint64_t TaskScheduler::GetCost(const StagingJob& job) const {
  const uint64_t window_bytes = options_.window_bytes;
  // A part of any size occupies only one of a member's concurrent streams.
  return std::clamp(job.part->size, window_bytes / kMaxPartsPerWindow, window_bytes / 4);
}

Status TaskScheduler::CollectResults(const RunRoster& roster, std::vector<Mutation>& mutations) {
  const auto is_alive = [this](const std::string& member_id) {
    return member_id == destination_.process_id() || monitor_.IsAlive(member_id);
  };
  for (auto next = assignments_.begin(); next != assignments_.end();) {
    const auto current = next++;
    const auto& [name, assignment] = *current;
    if (const auto task = roster.tasks.find(name);
        task != roster.tasks.end() && task->second.results) {
      DEED_RETURN_IF_ERROR(DecodeTaskResults(task->second.results.value_or(""), assignment.jobs));
      mutations.emplace_back(Remove{kBackupNamespace, name, {}, /*ignore_missing=*/true});
    }
    if (AreAllStaged(assignment.jobs)) {
      unfinished_cost_ -= assignment.cost;
      worker_ids_.insert(assignment.member_id);
      assignments_.erase(current);
    } else if (!is_alive(assignment.member_id)) {
      runtime_.Count<"backup.reassigned_tasks">();
      unassigned_jobs_.push_front(assignment.jobs);
      assignments_.erase(current);
    }
  }
  // One at a time, since a transaction has a limited number of drops.
  const auto ids = std::views::keys(roster.member_versions);
  if (const auto silent_id = std::ranges::find_if_not(ids, is_alive); silent_id != ids.end()) {
    std::ranges::move(CreateMemberRemoval(*silent_id), std::back_inserter(mutations));
  }
  return {};
}

Task<Status> TaskScheduler::AssignTasks(const RunRoster& roster, std::vector<Mutation>& mutations) {
  std::map<std::string, uint64_t> costs = {{destination_.process_id(), 0}};  // By member id.
  for (const std::string& id : std::views::keys(roster.member_versions)) {
    if (monitor_.IsAlive(id)) {
      costs.try_emplace(id);
    }
  }
  for (const Assignment& assignment : std::views::values(assignments_)) {
    costs.at(assignment.member_id) += assignment.cost;
  }
  // Near the end, each member gets an equal share of the rest.
  const uint64_t max_cost = std::min(options_.window_bytes, unfinished_cost_ / costs.size() + 1);
  while (!unassigned_jobs_.empty() && mutations.size() < kMaxMutationsPerTransaction / 2) {
    auto& [member_id, cost] =
        *std::ranges::min_element(costs, {}, [](const auto& entry) { return entry.second; });
    if (cost >= max_cost) {
      break;
    }
    const std::string name = GetTaskPrefix(member_id) + fmt::format("{:012}", ++task_count_);
    const Assignment& assignment = assignments_[name] =
        TakeJobs(member_id, std::min(max_cost - cost, options_.window_bytes / kTasksPerWindow));
    cost += assignment.cost;
    if (member_id == destination_.process_id()) {
      DEED_CO_RETURN_IF_ERROR(co_await pipeline_.AddJobs(assignment.jobs));
    } else {
      runtime_.Count<"backup.assigned_tasks">();
      DEED_CO_ASSIGN_OR_RETURN(mutations.emplace_back(),
                               co_await CreateTask(destination_, name, assignment.jobs));
    }
  }
  co_return Status();
}

TaskScheduler::Assignment TaskScheduler::TakeJobs(const std::string& member_id, uint64_t max_cost) {
  Jobs& jobs = unassigned_jobs_.front();
  Assignment assignment{.member_id = member_id, .jobs = {}};
  size_t count = 0;
  while (count < jobs.size() && assignment.cost < max_cost) {
    assignment.cost += GetCost(jobs[count++]);
  }
  DEED_CHECK(count > 0);
  assignment.jobs = std::exchange(jobs, jobs.subspan(count)).first(count);
  if (jobs.empty()) {
    unassigned_jobs_.pop_front();
  }
  return assignment;
}

}  // namespace deed
