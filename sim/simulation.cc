#include "sim/simulation.h"

#include <list>

#include "sim/context.h"
#include "sim/fault_driver.h"
#include "sim/garbage_check.h"
#include "sim/host.h"
#include "sim/identity_scenarios.h"
#include "sim/recovery_check.h"
#include "sim/unsafe_store_check.h"
#include "sim/zonal_faults.h"

namespace deed::sim {
namespace {

void RunWithFaults(Context& context, std::list<Host>& hosts) {
  const Settings& settings = context.settings;
  const TimePoint end_time = context.GetTime() + settings.duration;
  for (size_t index = 0; index < settings.nodes.size(); ++index) {
    hosts.emplace_back(context, index, settings.nodes[index].options.server_id, end_time);
  }
  const FaultDriver driver(context, hosts, end_time);
  const ZonalFaultDriver zonal_driver(context, hosts);
  context.cluster.scheduler().RunUntil([&] { return !context.reporter.violations().empty(); },
                                       settings.duration);
  context.reporter.Trace("the faults end");
}

void CheckHistory(Context& context) {
  const history::CheckReport report = context.history.Finish();
  context.is_history_checked = true;
  for (const history::Violation& violation : report.violations) {
    context.reporter.Check(false, "history: {}", history::FormatViolation(violation));
  }
}

}  // namespace

void ObserveStores(Context& context) {
  context.cluster.server().SetObserver([&](const AppliedChange& change) {
    context.attempt_oracle.Observe(change);
    context.zonal_oracle.ObserveStandard(change);
  });
  for (size_t index = 0; index < kZonalBucketCount; ++index) {
    context.cluster.zonal_buckets().server(index).SetObserver(
        [&context, index](const AppliedChange& change) {
          context.zonal_oracle.ObserveZonal(index, change);
        });
  }
}

SeedResult FinishSimulation(Context& context) {
  CheckHistory(context);
  std::map<std::string, uint64_t> counters = context.cluster.GetCounters();
  for (const char* name : kDamageCounters) {
    context.reporter.Check(counters.at(name) == 0, "{} reports damage in an intact pool", name);
  }
  return {.violations = context.reporter.violations(),
          .digest = context.reporter.digest(),
          .virtual_seconds =
              std::chrono::duration<double>(context.cluster.scheduler().GetElapsedTime()).count(),
          .counters = std::move(counters)};
}

SeedResult RunSimulation(uint64_t seed, bool is_tracing) {
  if (IsIdentitySeed(seed)) {
    return RunIdentityScenario(seed, is_tracing);
  }
  Context context(seed, is_tracing);
  if (is_tracing) {
    context.reporter.Trace("{}", DescribeSettings(context.settings));
  }
  ObserveStores(context);
  std::list<Host> hosts;
  RunWithFaults(context, hosts);
  CheckRecovery(context, hosts);
  CheckGarbageIsCollected(context);
  SeedResult result = FinishSimulation(context);
  if (result.violations.empty() && context.random.DrawBool(0.05)) {
    CheckUnsafeStoreIsRefused(context, hosts);
    result.violations = context.reporter.violations();
  }
  return result;
}

}  // namespace deed::sim
