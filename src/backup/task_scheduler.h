// Divides the staging of a shared run between its leader and the other members.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "backup/run_roster.h"

namespace deed {

class TaskScheduler {
 public:
  // `pipeline` is that of the leader, whose member is `destination.process_id()`.
  TaskScheduler(const Destination& destination, StagingPipeline& pipeline,
                const SharingOptions& options)
      : destination_(destination), pipeline_(pipeline), options_(options) {}

  // Returns once every part is staged.
  Task<Status> StageParts(std::span<const StagingJob> jobs);

  // Returns the number of processes that have finished a task.
  size_t GetWorkerCount() const { return worker_ids_.size(); }

 private:
  using Jobs = std::span<const StagingJob>;

  struct Assignment {
    std::string member_id;
    Jobs jobs;
    uint64_t cost = 0;
  };

  uint64_t GetCost(const StagingJob& job) const;
  // These append the changes of the roster to `mutations`.
  Status CollectResults(const RunRoster& roster, std::vector<Mutation>& mutations);
  Task<Status> AssignTasks(const RunRoster& roster, std::vector<Mutation>& mutations);
  // Takes at least one job.
  Assignment TakeJobs(const std::string& member_id, uint64_t max_cost);

  const Destination& destination_;
  StagingPipeline& pipeline_;
  const SharingOptions options_;
  Runtime& runtime_ = destination_.pool().runtime();
  HeartbeatMonitor monitor_{runtime_, options_.worker_timeout};
  std::deque<Jobs> unassigned_jobs_;
  std::map<std::string, Assignment> assignments_;  // By the name of the task.
  uint64_t unfinished_cost_ = 0;
  uint64_t task_count_ = 0;
  std::set<std::string> worker_ids_;
};

}  // namespace deed
