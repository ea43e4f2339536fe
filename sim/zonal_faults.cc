#include "sim/zonal_faults.h"

#include <tuple>
#include <utility>

#include "zonal/zonal_config.h"

namespace deed::sim {

using enum StoreMethod;

ZonalFaultDriver::ZonalFaultDriver(Context& context, std::list<Host>& hosts)
    : context_(context), random_(context.random), hosts_(hosts), tasks_(context.cluster.runtime()) {
  if (!context.settings.has_zonal_logs) {
    return;
  }
  for (size_t index = 0; index < kZonalBucketCount; ++index) {
    rules_.at(index).push_back(context.settings.faults.store);
    rules_.at(index).back().key_prefix.clear();
    ApplyRules(index);
  }
  tasks_.Spawn(SwitchLogs());
}

ZonalFaultDriver::~ZonalFaultDriver() { context_.cluster.zonal_buckets().SetFaults({}); }

Task<> ZonalFaultDriver::SwitchLogs() {
  const Duration duration = context_.settings.duration;
  ModelStore store(context_.cluster.server(), "operator");
  PoolAccess pool{context_.cluster.runtime(), store};
  ZonalStore zonal(pool, context_.cluster.zonal_buckets().CreateFactory("operator"));
  const auto enable = [&] { return EnableZonalLogs(pool, ZonalBuckets::GetNames(), kNoDeadline); };
  co_await Sleep(pool.runtime,
                 random_.DrawBool(0.7) ? 0s : random_.DrawDuration(1ms, duration / 2));
  const Status status = co_await enable();
  context_.reporter.Check(status.ok(), "liveness: zonal logs cannot be enabled: {}",
                          status.message());
  tasks_.Spawn(InjectFaults());
  for (bool is_enabled = true; random_.DrawBool(0.4); is_enabled = !is_enabled) {
    co_await Sleep(pool.runtime, random_.DrawDuration(duration / 10, duration / 2));
    context_.reporter.Trace("zonal logs are turned {}", is_enabled ? "off" : "on");
    std::ignore = co_await (is_enabled ? DisableZonalLogs(pool, kNoDeadline) : enable());
  }
}

Task<> ZonalFaultDriver::InjectFaults() {
  const Duration run_duration = context_.settings.duration;
  const Duration max_interval = random_.DrawDuration(run_duration / 10, run_duration);
  while (true) {
    co_await SleepUntil(context_.GetTime() +
                        Duration(random_.DrawInteger(0, max_interval.count())));
    const size_t index = random_.DrawInteger(0, kZonalBucketCount - 1);
    const Duration duration = random_.DrawDuration(run_duration / 20, run_duration / 2);
    switch (random_.DrawInteger(0, 5)) {
      case 0:
        tasks_.Spawn(AddRule((index + 1) % kZonalBucketCount, DrawOutage(), duration));
        [[fallthrough]];
      case 1:
        tasks_.Spawn(AddRule(index, DrawOutage(), duration));
        break;
      case 2:
        tasks_.Spawn(
            AddRule(index, {.latency_multiplier = random_.DrawLogUniform(3, 200)}, duration));
        break;
      case 3:
        if (!std::exchange(has_loss_, true)) {
          tasks_.Spawn(LoseBucket(index, random_.DrawDuration(10ms, 4s)));
        }
        break;
      default:
        tasks_.Spawn(CrashAtSingleCopy(index, duration));
    }
  }
}

Task<> ZonalFaultDriver::AddRule(size_t bucket_index, FaultSettings rule, Duration duration) {
  context_.reporter.Trace("zonal bucket {} has a fault for {} ms on client '{}'", bucket_index,
                          duration / 1ms, rule.client);
  std::list<FaultSettings>& rules = rules_.at(bucket_index);
  const auto entry = rules.insert(rules.begin(), std::move(rule));
  ApplyRules(bucket_index);
  co_await SleepUntil(context_.GetTime() + duration);
  rules.erase(entry);
  ApplyRules(bucket_index);
}

Task<> ZonalFaultDriver::LoseBucket(size_t bucket_index, Duration outage) {
  // Only the slots that the bucket gets late, or shares with just one other, are at risk.
  co_await AddRule((bucket_index + 1) % kZonalBucketCount,
                   {.methods = {kPut}, .error_before_apply = 1}, outage / 4);
  co_await AddRule(bucket_index, {.methods = {kPut, kDelete, kGet, kList}, .error_before_apply = 1},
                   outage);
  context_.reporter.Trace("zonal bucket {} returns empty", bucket_index);
  context_.cluster.runtime().Count<"sim.zonal_losses">();
  context_.cluster.zonal_buckets().server(bucket_index).DropObjects();
  context_.zonal_oracle.RecordLoss(bucket_index);
}

// A leader's last segments reach one bucket and perhaps a second, which its successor cannot reach.
Task<> ZonalFaultDriver::CrashAtSingleCopy(size_t bucket_index, Duration duration) {
  Host& host = random_.DrawElement(hosts_);
  if (host.node() == nullptr) {
    co_return;
  }
  const size_t hidden_index = (bucket_index + 1) % kZonalBucketCount;
  FaultSettings rule{.methods = {kPut}, .client = host.node()->address(), .late_apply = 1};
  rule.late_apply_ms = random_.DrawDuration(10ms, 2 * duration) / 1ms;
  const Duration lead_time = random_.DrawDuration(100ms, 1s);
  tasks_.Spawn(AddRule((bucket_index + 2) % kZonalBucketCount, rule, lead_time + 100ms));
  if (random_.DrawBool(0.5)) {
    tasks_.Spawn(AddRule(hidden_index, rule, lead_time + 100ms));
  }
  co_await SleepUntil(context_.GetTime() + lead_time);
  random_.DrawBool(0.6) ? host.Crash(random_.DrawOneOf<Duration>({0s, duration}))
                        : host.Pause(duration);
  co_await AddRule(hidden_index, {.methods = {kPut, kDelete, kGet, kList}, .error_before_apply = 1},
                   duration);
}

FaultSettings ZonalFaultDriver::DrawOutage() {
  const Host& host = random_.DrawElement(hosts_);
  FaultSettings rule{
      .methods = random_.DrawOneOf<std::vector<StoreMethod>>(
          {{kPut, kDelete, kGet, kList}, {kPut, kDelete, kGet, kList}, {kPut, kDelete}})};
  rule.client = host.node() != nullptr && random_.DrawBool(0.4) ? host.node()->address() : "";
  rule.*random_.DrawOneOf({&FaultSettings::error_before_apply, &FaultSettings::drop_reply}) = 1;
  return rule;
}

void ZonalFaultDriver::ApplyRules(size_t bucket_index) {
  const std::list<FaultSettings>& rules = rules_.at(bucket_index);
  context_.cluster.zonal_buckets().server(bucket_index).SetFaults({rules.begin(), rules.end()});
}

}  // namespace deed::sim
