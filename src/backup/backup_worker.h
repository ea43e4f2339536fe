// One of the equal processes that share the runs of a backup, and that may follow its source.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "backup/backup_options.h"
#include "backup/run_roster.h"
#include "copy/node_client.h"
#include "server/json.h"

namespace deed {

class BackupWorker {
 public:
  // The clients must outlive the worker. Its Tasks are safe to cancel.
  BackupWorker(const NodeClient& source, const NodeClient& destination, BackupOptions options)
      : source_(source), pool_(destination), options_(std::move(options)) {}

  // Stages parts for the leader of the current run. If there is none, or it is silent, it leads a
  // new run. Returns the report of the next run with its prefix that completes, whoever leads it.
  Task<Result<Json>> CompleteRun();

  // Repeats that, and passes each result to `on_run`. It leads no run sooner than `interval` after
  // the start of the previous one. It returns only an error that a later run would have too, such
  // as that of a stopped node.
  Task<Status> FollowSource(Duration interval, std::function<void(const Result<Json>&)> on_run);

 private:
  // Returns the report of a run with the worker's prefix that has completed since the last call.
  Task<Result<std::optional<Json>>> FindNewReport();
  // Returns true while a worker with another prefix should lead the next run. It has waited longer,
  // and has until the worker timeout to start it.
  bool ShouldYield(const RunRoster& roster);
  // Returns nullopt if another worker has won the election, or has taken the run over.
  Task<Result<std::optional<Json>>> LeadRun(const RunRoster& roster);
  // Returns once this process is no member of the run, or the leader is silent.
  Task<Status> HelpLeader(RunRoster::Leader leader);
  Task<Status> StageTasks(const RunRoster::Leader& leader, const std::string& member_id);
  bool IsWorking(const RunRoster& roster, const RunRoster::Leader& leader,
                 const std::string& member_id) const;

  const NodeClient& source_;
  const NodeClient& pool_;
  BackupOptions options_;
  Runtime& runtime_ = pool_.runtime();
  HeartbeatMonitor monitor_{runtime_, options_.sharing.worker_timeout};
  const std::string prefix_id_ = ComputePrefixId(options_.prefix);
  uint64_t yielded_sequence_ = 0;  // Of the entry of the queue that `yield_end_time_` is for.
  TimePoint yield_end_time_;
  Duration interval_{};
  TimePoint next_run_time_ = runtime_.GetTime();
  std::optional<std::string> last_report_;  // As it is stored. Unset before the first read.
};

}  // namespace deed
