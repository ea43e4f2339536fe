#include "fsck/fsck_sweep.h"

#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "catalog/run_inheritance.h"
#include "format/keys.h"
#include "fsck/fsck_cut.h"
#include "fsck/move_follower.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr int kMaxSweepTryCount = 5;
constexpr size_t kConcurrentSweptShardCount = 8;
constexpr size_t kConcurrentMoveCount = 32;
constexpr Duration kMovePollInterval = 1s;

class ShardSweep {
 public:
  // Each of the `earlier_problems` is reported unless the sweep finds one for the same object.
  ShardSweep(FsckContext& context, const SweepVisitor& visitor,
             std::vector<FsckProblem> earlier_problems)
      : context_(context), visitor_(visitor), follower_(context) {
    AddMovedProblems(std::move(earlier_problems));
  }

  // A move that could not be read does not end the visit of the shards. It sets move_status().
  Task<Status> Run(std::vector<std::string> shard_names, SweepScope scope) {
    if (scope == SweepScope::kPool) {
      move_status_ = co_await StartFollower(shard_names);
      DEED_CO_RETURN_IF_ERROR(context_.IsDamage(move_status_) ? Status() : move_status_);
      is_following_ = move_status_.ok();
    }
    TaskScope tasks(context_.pool.runtime);
    if (is_following_) {
      tasks.Spawn(PollLogs());
      for (size_t index = 0; index < kConcurrentMoveCount; ++index) {
        tasks.Spawn(CheckMoves());
      }
    }
    const auto visit = [&](size_t index) { return VisitShard(shard_names[index]); };
    const size_t count = shard_names.size();
    DEED_CO_RETURN_IF_ERROR(co_await (
        visitor_.phase.empty()
            ? RunInParallel(context_.pool.runtime, count, kConcurrentSweptShardCount, visit)
            : context_.RunPhase(visitor_.phase, count, kConcurrentSweptShardCount, visit)));
    are_shards_visited_.Set(true);
    co_await tasks.Join();
    ReportMovedProblems();
    co_return Status();
  }

  const Status& move_status() const { return move_status_; }
  bool is_following() const { return is_following_; }

 private:
  using ProblemKey = std::tuple<FsckProblemKind, std::string, std::string>;
  using RunKey = std::tuple<std::string, uint64_t, uint32_t, uint32_t>;

  static ProblemKey GetProblemKey(const FsckProblem& problem) {
    return {problem.kind, problem.object_key, problem.object_key.empty() ? problem.part_name : ""};
  }

  // A shard that gets its first part after the start gets it by a change that the follower reads.
  Task<Status> StartFollower(std::vector<std::string>& shard_names) {
    std::set<std::string> new_names;
    DEED_CO_RETURN_IF_ERROR(co_await follower_.Start(new_names));
    DEED_CO_ASSIGN_OR_RETURN(std::set<std::string> listed_names, co_await ListShardNames(context_));
    new_names.merge(listed_names);
    for (const std::string& name : shard_names) {
      new_names.erase(name);
    }
    for (const FsckProblem& problem : context_.report.problems) {
      if (problem.kind == FsckProblemKind::kUnreadableNamespace) {
        new_names.erase(problem.namespace_name);
      }
    }
    shard_names.insert(shard_names.end(), new_names.begin(), new_names.end());
    co_return Status();
  }

  Task<Status> VisitShard(const std::string& name) {
    ReplicaLoader loader(context_.pool, context_.tails, ShardId(name));
    const TimePoint deadline = context_.GetDeadline();
    Status status = co_await loader.Refresh(deadline);
    // A load takes a pause of this process for a stall, and then fails before its deadline.
    if (status.code() == StatusCode::kUnavailable && context_.pool.runtime.GetTime() < deadline) {
      status = co_await loader.Refresh(deadline);
    }
    if (status.ok() && is_following_) {
      status = co_await follower_.AddIntents(name, loader.state());
    }
    if (status.ok()) {
      status = co_await visitor_.visit_shard(loader, name);
    }
    co_return context_.AddDamage(
        status, {.kind = FsckProblemKind::kUnreadableNamespace, .namespace_name = name});
  }

  // Only the poll after the last visit must succeed, since it repeats the failed reads.
  Task<> PollLogs() {
    while (!has_last_poll_ended_) {
      const bool is_last_poll =
          co_await are_shards_visited_.Wait(context_.pool.runtime.GetTime() + kMovePollInterval);
      const Status status = co_await follower_.Poll();
      if (is_last_poll) {
        RecordMoveStatus(status);
      }
      has_last_poll_ended_ = is_last_poll;
      poll_ended_.NotifyAll();
    }
  }

  Task<> CheckMoves() {
    std::deque<Move>& moves = follower_.moves();
    while (!moves.empty() || !has_last_poll_ended_) {
      if (moves.empty()) {
        co_await poll_ended_.Wait();
        continue;
      }
      Move move = std::move(moves.front());
      moves.pop_front();
      RecordMoveStatus(co_await CheckMove(std::move(move)));
    }
  }

  Task<Status> CheckMove(Move move) {
    context_.pool.runtime.Count<"fsck.followed_moves">();
    const auto check_parts = [&](std::vector<PartPointer> parts) {
      return CheckBatch({.shard_name = move.shard_name, .parts = std::move(parts)});
    };
    DEED_CO_RETURN_IF_ERROR(co_await check_parts(std::move(move.parts)));
    if (!RecordRuns(move.runs)) {
      co_return Status();
    }
    PartTable table = LoadRunSet(move.runs);
    MovedBatch runs{.shard_name = move.shard_name, .runs = table.runs().GetRuns()};
    DEED_CO_RETURN_IF_ERROR(co_await CheckBatch(std::move(runs)));
    co_return co_await context_.catalog.ScanParts(std::move(table), {}, check_parts, kNoDeadline);
  }

  // Returns false if earlier moves had all of `runs`, so that repeated exchanges cost one scan.
  bool RecordRuns(const pb::RunSet& runs) {
    const size_t earlier_count = moved_runs_.size();
    for (const pb::CatalogRun& run : runs.runs()) {
      moved_runs_.emplace(run.copies(0).object_id(), run.copies(0).offset(),
                          run.inheritance().first_hash(), run.inheritance().last_hash());
    }
    return moved_runs_.size() > earlier_count;
  }

  Task<Status> CheckBatch(MovedBatch batch) {
    DEED_CO_ASSIGN_OR_RETURN(std::vector<FsckProblem> problems,
                             co_await visitor_.check_moved(batch));
    AddMovedProblems(std::move(problems));
    co_return Status();
  }

  void AddMovedProblems(std::vector<FsckProblem> problems) {
    for (FsckProblem& problem : problems) {
      const ProblemKey key = GetProblemKey(problem);
      moved_problems_[key] = std::move(problem);
    }
  }

  void RecordMoveStatus(const Status& status) {
    if (move_status_.ok()) {
      move_status_ = status;
    }
  }

  void ReportMovedProblems() {
    for (const FsckProblem& problem : context_.report.problems) {
      moved_problems_.erase(GetProblemKey(problem));
    }
    for (auto& [key, problem] : moved_problems_) {
      context_.AddProblem(std::move(problem));
    }
  }

  FsckContext& context_;
  const SweepVisitor& visitor_;
  MoveFollower follower_;
  bool is_following_ = false;
  Future<bool> are_shards_visited_;
  bool has_last_poll_ended_ = false;
  Condition poll_ended_;
  Status move_status_;
  std::set<RunKey> moved_runs_;
  std::map<ProblemKey, FsckProblem> moved_problems_;
};

}  // namespace

Task<Status> SweepShards(FsckContext& context, const std::vector<std::string>& shard_names,
                         SweepScope scope, SweepVisitor visitor) {
  std::vector<FsckProblem>& problems = context.report.problems;
  const auto initial_listed_count = std::ssize(problems);
  const auto initial_count = context.report.problem_count;
  std::set<std::string> failed_keys;
  for (int try_count = 1;; ++try_count) {
    ShardSweep sweep(context, visitor, {problems.begin() + initial_listed_count, problems.end()});
    problems.resize(initial_listed_count);  // A repeated try finds them again.
    context.report.problem_count = initial_count;
    DEED_CO_RETURN_IF_ERROR(co_await sweep.Run(shard_names, scope));
    if (!context.IsDamage(sweep.move_status())) {
      co_return sweep.move_status();
    }
    // A try needs no object that was collected before its start. So these failures are caused by
    // damage, and a repair needs the report.
    const bool is_repeated =
        !failed_keys.emplace(FindObjectKey(sweep.move_status().message())).second;
    if (context.report.problem_count > 0 && (is_repeated || !sweep.is_following())) {
      co_return Status();
    }
    if (try_count == kMaxSweepTryCount) {
      co_return MakeError(StatusCode::kUnavailable,
                          "the moves of parts were unreadable in each of {} tries; run `deed gc "
                          "pause` first: {}",
                          kMaxSweepTryCount, sweep.move_status().message());
    }
    context.pool.runtime.Count<"fsck.repeated_sweeps">();
  }
}

}  // namespace deed
