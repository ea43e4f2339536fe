// The parts through which the workers of a shared run find each other, and exchange tasks. They
// only divide the work: the claim alone decides who may change the backup (S160).
//
//   work/leader          It exists while a shared run does. It names the leader's member.
//   work/members/ID      Each process of the run replaces its own at intervals.
//   work/tasks/ID/N      Parts that the leader has assigned to that member, and then their results.
//   work-queue/ID        A worker with this prefix id waits for the run of another prefix.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "backup/part_staging.h"
#include "copy/node_client.h"

namespace deed {

inline constexpr Duration kRosterPollInterval = 200ms;

// One instant of those parts.
struct RunRoster {
  struct Leader {
    std::string version;  // It identifies the run.
    std::string member_id;
    std::string prefix_id;
  };
  struct QueueEntry {
    std::string prefix_id;
    uint64_t sequence = 0;
  };
  struct TaskEntry {
    std::string version;
    std::optional<std::string> results;
  };

  std::optional<Leader> leader;
  std::optional<QueueEntry> queue_head;                // The oldest entry.
  std::map<std::string, std::string> member_versions;  // By id.
  std::map<std::string, TaskEntry> tasks;              // By name.
};

// The parts of a task, as its worker has read them.
struct AssignedTask {
  std::vector<AddedPart> parts;
  std::vector<StagingJob> jobs;  // They refer to `parts`.
};

Task<Result<RunRoster>> ReadRoster(const NodeClient& pool);

// Identifies the `prefix` option of a run.
std::string ComputePrefixId(std::string_view prefix);
// The two mutations change nothing if the prefix already has, or lacks, an entry in the queue.
Put CreateQueueEntry(const std::string& prefix_id);
Remove CreateQueueEntryRemoval(const std::string& prefix_id);

// Returns the mutation that ends any shared run.
Drop CreateRosterDrop();
// Returns mutations that start a run of `member_id`. They are refused unless `previous` is the
// current leader, so that of the workers that see the same roster only one leads.
std::vector<Mutation> CreateElection(const std::optional<RunRoster::Leader>& previous,
                                     const std::string& member_id, const std::string& prefix_id);

// Commits `mutations` too. Fails with kPreconditionFailed if the run of `leader` has ended.
Task<Status> AddMember(const NodeClient& pool, const RunRoster::Leader& leader,
                       const std::string& member_id, std::vector<Mutation> mutations);
// Returns the mutations that remove a member and its tasks.
std::vector<Mutation> CreateMemberRemoval(const std::string& member_id);
// Sends a request to the store of `source`, which other calls may avoid by asking a peer.
Task<Status> CheckSourceIsReachable(const NodeClient& source);
// Replaces the part of the member in `pool`, while that exists, until it is cancelled. It is silent
// while `source` is unreachable, so that the others take the member's work.
Task<> SendHeartbeats(const NodeClient& source, const NodeClient& pool, std::string member_id,
                      Duration worker_timeout);

std::string GetTaskPrefix(const std::string& member_id);
Task<Result<Put>> CreateTask(const Destination& destination, std::string name,
                             std::span<const StagingJob> jobs);
Task<Result<AssignedTask>> ReadTask(const NodeClient& pool, std::string name);
// Returns the mutation that replaces that version of a task with the results of its staged `jobs`.
Put CreateTaskResults(std::string name, std::string version, std::span<const StagingJob> jobs);
// Sets AddedPart::staged of each job.
Status DecodeTaskResults(const std::string& results, std::span<const StagingJob> jobs);

// Measures for how long the part of each member has kept its version, on the observer's own clock.
class HeartbeatMonitor {
 public:
  HeartbeatMonitor(Runtime& runtime, Duration worker_timeout)
      : runtime_(runtime), worker_timeout_(worker_timeout) {}

  void Observe(const RunRoster& roster);
  // Returns false if the latest roster lacks the member, or it has been silent for the timeout.
  bool IsAlive(const std::string& member_id) const;

 private:
  struct Member {
    std::string version;
    Duration silence{};
  };

  Runtime& runtime_;
  const Duration worker_timeout_;
  TimePoint observation_time_ = runtime_.GetTime();
  std::map<std::string, Member> members_;
};

}  // namespace deed
