#include "sim/operator_actions.h"

#include <tuple>

#include "gc/collector.h"
#include "gc/control.h"

namespace deed::sim {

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

Task<> InterruptCollector(Context& context, SimNode& node) {
  const Duration duration = context.random.DrawDuration(10ms, context.settings.duration / 8);
  if (context.random.DrawBool(0.5)) {
    std::ignore = co_await SuspendCollector(node.pool(), duration, context.GetTime() + 5s);
    co_return;
  }
  context.may_collector_be_paused = true;
  std::ignore = co_await PauseCollector(node.pool(), context.GetTime() + 5s);
  co_await Sleep(node.runtime(), duration);
  std::ignore = co_await ResumeCollector(node.pool(), context.GetTime() + 5s);
}

}  // namespace deed::sim
