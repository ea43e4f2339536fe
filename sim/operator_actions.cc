#include "sim/operator_actions.h"

#include <algorithm>
#include <tuple>

#include "fsck/fsck.h"
#include "gc/collector.h"
#include "gc/control.h"
#include "node/node_components.h"
#include "pool/pool_upgrade.h"
#include "runtime/combinators.h"

namespace deed::sim {
namespace {

constexpr uint64_t kMaxFsckPassCount = 32;

}  // namespace

Task<> RunCompetingCollector(Context& context, SimNode& node) {
  RandomSource& random = context.random;
  const CollectorRunOptions options{
      .is_dry_run = random.DrawBool(0.15),
      .max_round_count = static_cast<int>(random.DrawInteger(1, 3)),
      .max_retention_wait = random.DrawDuration(1ms, context.settings.duration / 4)};
  const Result<CollectorRunReport> report = co_await node.core().RunCollector(
      options, context.GetTime() + random.DrawDuration(200ms, 10s));
  context.reporter.Trace("{} collector run: {} {}", node.address(), GetCodeName(report.code()),
                         report.status().message());
}

Task<> RunFsck(Context& context, SimNode& node, bool must_succeed) {
  RandomSource& random = context.random;
  const uint32_t shard_count = node.config().options.pool_settings.member_shard_count;
  FsckOptions options{.verify_data = random.DrawBool(0.3), .rebuild_index = random.DrawBool(0.4)};
  if (random.DrawBool(0.3)) {
    // The timeout applies to each step, so only a bound on the passes bounds the whole run.
    options.max_objects_per_pass = std::max<uint64_t>(
        random.DrawSize(16, 256),
        context.cluster.server().objects().ListKeys().size() / kMaxFsckPassCount);
  }
  context.may_collector_be_paused = true;
  if (options.rebuild_index && random.DrawBool(0.5)) {  // The rebuild then replaces the index.
    std::ignore = co_await SuspendCollector(node.pool(), 2s, context.GetTime() + 5s);
  }
  if (random.DrawBool(0.5)) {
    options.checkpoint_interval = std::chrono::milliseconds(random.DrawInteger(20, 500));
    options.resume = true;
    for (uint64_t count = random.DrawInteger(0, 3); count > 0; --count) {
      std::ignore = co_await RunWithDeadline(node.runtime(),
                                             CheckPool(node.pool(), shard_count, options, 10s),
                                             context.GetTime() + random.DrawDuration(200ms, 5s));
    }
  }
  context.reporter.Trace("{} fsck starts, rebuild={}", node.address(), options.rebuild_index);
  const Result<FsckReport> report = co_await CheckPool(
      node.pool(), shard_count, options, must_succeed ? 90s : random.DrawDuration(500ms, 10s));
  context.reporter.Trace("{} fsck ends: {}", node.address(), GetCodeName(report.code()));
  if (!report.ok()) {
    context.reporter.Check(!must_succeed && IsTransient(report.code()), "S22: fsck failed: {}",
                           report.status().message());
    co_return;
  }
  for (const FsckProblem& problem : report->problems) {
    context.reporter.Check(false, "S22: fsck reports {} at {} in an intact pool: {}",
                           GetProblemName(problem.kind), problem.object_key, problem.message);
  }
}

Task<> RepeatUpgrade(Context& context, SimNode& node) {
  const Status status = co_await RunUpgradeSteps(node.pool(), node.core().components().settings,
                                                 /*has_all_registers=*/false, 10s);
  context.reporter.Check(status.ok() || IsTransient(status.code()),
                         "S72: a late upgrade failed: {}", status.message());
}

Task<> InterruptCollector(Context& context, SimNode& node) {
  const Duration duration = context.random.DrawDuration(10ms, context.settings.duration / 8);
  if (context.random.DrawBool(0.5)) {
    std::ignore = co_await SuspendCollector(node.pool(), duration, context.GetTime() + 5s);
    co_return;
  }
  context.may_collector_be_paused = true;
  std::ignore = co_await PauseCollector(node.pool(), context.GetTime() + 5s);
  // S251: the objects that are condemned by now keep the longer period.
  const NodeOptions& options = node.config().options;
  const auto set_retention = [&](std::chrono::milliseconds retention) {
    return ChangeSettings(node.pool(), options.pool_settings.member_shard_count,
                          {.retention = retention}, context.GetTime() + 5s);
  };
  TaskScope changes(node.runtime());
  const auto longer =
      SpawnFuture(changes, set_retention(options.collector.retention +
                                         std::chrono::floor<std::chrono::milliseconds>(duration)));
  co_await Sleep(node.runtime(), duration);
  std::ignore = co_await ResumeCollector(node.pool(), context.GetTime() + 5s);
  std::ignore = co_await longer.Take();
  std::ignore = co_await set_retention(options.collector.retention);
}

}  // namespace deed::sim
