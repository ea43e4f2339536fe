#include "sim/pool_check.h"

#include <tuple>
#include <utility>

namespace deed::sim {

Task<Status> CheckPoolOnce(SimNode& checker, Reporter& reporter, FsckOptions options) {
  const Result<FsckReport> report =
      co_await CheckPool(checker.pool(), checker.config().options.pool_settings.member_shard_count,
                         std::move(options), 30s);
  reporter.Trace("fsck ends: {}", report.status().message());
  for (size_t index = 0; report.ok() && index < report->problems.size(); ++index) {
    const FsckProblem& problem = report->problems[index];
    reporter.Check(false, "S155: fsck reports {} at {} in an intact pool: {}",
                   GetProblemName(problem.kind), problem.object_key, problem.message);
  }
  reporter.Check(report.ok() || IsTransient(report.code()), "S155: fsck has failed: {}",
                 report.status().message());
  co_return report.status();
}

Task<bool> CheckPoolRepeatedly(SimNode& checker, Reporter& reporter, RandomSource& random,
                               const bool& is_stopping) {
  while (!is_stopping) {
    std::ignore =
        co_await CheckPoolOnce(checker, reporter, {.rebuild_index = random.DrawBool(0.2)});
    co_await Sleep(checker.runtime(), random.DrawDuration(10ms, 2s));
  }
  co_return true;
}

void CheckQuietPool(SimNode& checker, Reporter& reporter, const FsckOptions& options) {
  Status status = checker.Run(CheckPoolOnce(checker, reporter, options));
  // An idle table is still joined, which a check may meet.
  for (int count = 0; count < 2 && IsTransient(status.code()); ++count) {
    status = checker.Run(CheckPoolOnce(checker, reporter, options));
  }
  reporter.Check(status.ok(), "S155: the final fsck has failed: {}", status.message());
}

}  // namespace deed::sim
