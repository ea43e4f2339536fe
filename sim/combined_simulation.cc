#include "sim/combined_simulation.h"

#include <algorithm>
#include <list>
#include <memory>
#include <vector>

#include "backup/destination.h"
#include "base/names.h"
#include "service/restore_record.h"
#include "sim/backup_workload.h"
#include "sim/drop_scenario.h"
#include "sim/engine_scenario.h"
#include "sim/fault_driver.h"
#include "sim/idle_check.h"
#include "sim/operation_id_scenario.h"
#include "sim/pool_check.h"
#include "sim/recovery_check.h"
#include "sim/simulation.h"
#include "sim/transfer_scenario.h"
#include "sim/zonal_faults.h"

namespace deed::sim {
namespace {

// A serial workload needs about a second for each step.
constexpr Duration kMinCombinedDuration = 20s;
constexpr Duration kMaxCombinedDuration = 60s;
constexpr Duration kSerialCallsTimeout = 30min;

struct WorkloadMix {
  bool has_engine = false;
  bool has_transfers = false;
  bool has_drops = false;
  bool has_backups = false;
  bool has_reused_ids = false;
};

WorkloadMix DrawWorkloadMix(uint64_t seed) {
  RandomSource random(SeededRandom(~seed, 63));
  WorkloadMix mix;
  while (!mix.has_engine && !mix.has_transfers && !mix.has_drops) {
    mix = {random.DrawBool(0.5), random.DrawBool(0.5), random.DrawBool(0.5), random.DrawBool(0.3),
           random.DrawBool(0.4)};
  }
  return mix;
}

void AdaptSettings(const WorkloadMix& mix, Settings& settings) {
  settings.has_other_workloads = true;
  if (settings.duration < kMinCombinedDuration) {
    settings.workload.mean_think_time *= kMinCombinedDuration / settings.duration;
  }
  settings.duration = std::clamp(settings.duration, kMinCombinedDuration, kMaxCombinedDuration);
  if (mix.has_engine || mix.has_transfers) {  // A wrong clock may extend a TTL by its error.
    settings.faults.max_clock_jump = std::min<Duration>(settings.faults.max_clock_jump, 10s);
  }
  // An erasure ends the views and the undo periods that the workloads rely on.
  settings.workload.has_killed_erasures = false;
  // The restores of both would share kRestoreNamespace. The workload of drops has its own views.
  settings.workload.has_views &= !mix.has_drops;
  for (NodeConfig& node : settings.nodes) {
    // The workloads repeat an operation until it has an outcome.
    node.options.pool_settings.receipt_retention = PoolSettings().receipt_retention;
    // As with any setting of a node. A transfer waits for the flush of more than that.
    CatalogTuning& catalog = node.tuning.leader.catalog;
    catalog.flush_bytes = std::min(catalog.flush_bytes, catalog.max_flush_bytes);
    // The smallest of these limits suit a few dozen parts. With more, an erasure takes hours.
    size_t& object_bytes = node.tuning.leader.log.checkpoint_object_bytes;
    object_bytes = std::max<size_t>(object_bytes, 4096);
    CollectorTuning& collector = node.tuning.collector;
    collector.max_round_entry_count = CollectorTuning().max_round_entry_count;
    collector.index.max_run_entry_count =
        std::max<uint64_t>(collector.index.max_run_entry_count, 64);
    if (mix.has_drops) {
      node.options.collector.undo_period = kDropUndoPeriod;
    }
  }
}

class CombinedSimulation {
 public:
  CombinedSimulation(uint64_t seed, bool is_tracing)
      : mix_(DrawWorkloadMix(seed)),
        context_(seed, is_tracing, [&](Settings& settings) { AdaptSettings(mix_, settings); }) {}

  SeedResult Run() {
    reporter_.Trace("{} engine={} transfers={} drops={} backups={} ids={}",
                    DescribeSettings(context_.settings), mix_.has_engine, mix_.has_transfers,
                    mix_.has_drops, mix_.has_backups, mix_.has_reused_ids);
    std::vector<std::string> omitted_prefixes{std::string(kWorkloadPrefix), kDeletionNamespace,
                                              kBackupNamespace};
    if (mix_.has_drops) {
      omitted_prefixes.emplace_back(kRestoreNamespace);
    }
    context_.catalog.OmitNamespaces(std::move(omitted_prefixes));
    ObserveStores(context_);
    CreateWorkloads();
    TaskScope tasks(cluster_.runtime());
    std::vector<Future<bool>> serial_calls;
    for (const auto& workload : workloads_) {
      serial_calls.push_back(SpawnFuture(tasks, workload->RunSerialCalls()));
    }
    RunWithFaults();
    std::ranges::for_each(workloads_, &Workload::Stop);
    const bool has_ended = cluster_.scheduler().RunUntil(
        [&] { return HasViolation() || std::ranges::all_of(serial_calls, &Future<bool>::IsReady); },
        kSerialCallsTimeout);
    reporter_.Check(has_ended, "liveness: a call of a workload does not end after the faults");
    CheckRecovery(context_, hosts_);
    CheckFinalState();
    return FinishSimulation(context_);
  }

 private:
  bool HasViolation() const { return !reporter_.violations().empty(); }

  SimNode* DrawNode() {
    std::vector<SimNode*> nodes;
    for (const Host& host : hosts_) {
      if (host.IsServing() && host.node()->config().options.mode != NodeMode::kReadOnly) {
        nodes.push_back(host.node());
      }
    }
    return nodes.empty() ? first_node_ : context_.random.DrawElement(nodes);
  }

  // The hosts start with their faults, so another node creates the tables.
  void CreateWorkloads() {
    cluster_.default_config() = context_.settings.nodes.front();
    first_node_ = &cluster_.StartNode("first");
    const WorkloadEnvironment environment{cluster_,
                                          reporter_,
                                          context_.random,
                                          [this] { return DrawNode(); },
                                          cluster_.StartNode("reader", NodeMode::kReadOnly),
                                          /*has_all_faults=*/true,
                                          context_.settings.faults.store.incomplete_list > 0};
    for (const auto& [is_drawn, create] :
         {std::pair(mix_.has_engine, &CreateEngineWorkload),
          std::pair(mix_.has_transfers, &CreateTransferWorkload),
          std::pair(mix_.has_drops, &CreateDropWorkload),
          std::pair(mix_.has_backups, &CreatePoolBackupWorkload),
          std::pair(mix_.has_reused_ids, &CreateOperationIdWorkload)}) {
      if (is_drawn) {
        workloads_.emplace_back(create(environment))->CreateTables();
      }
    }
    SimNode& node = *std::exchange(first_node_, nullptr);
    context_.random.DrawBool(0.5) ? cluster_.CloseNode(node) : cluster_.CrashNode(node);
  }

  void RunWithFaults() {
    const Settings& settings = context_.settings;
    const TimePoint end_time = context_.GetTime() + settings.duration;
    for (size_t index = 0; index < settings.nodes.size(); ++index) {
      hosts_.emplace_back(context_, index, settings.nodes[index].options.server_id, end_time);
    }
    const FaultDriver driver(context_, hosts_, end_time);
    const ZonalFaultDriver zonal_driver(context_, hosts_);
    const Duration max_call_interval = context_.random.DrawDuration(150ms, 1s);
    while (!HasViolation() && context_.GetTime() < end_time) {
      if (SimNode* node = DrawNode()) {
        context_.random.DrawElement(workloads_)->StartCall(*node);
      }
      cluster_.scheduler().RunFor(std::min(context_.random.DrawDuration(2ms, max_call_interval),
                                           end_time - context_.GetTime()));
    }
    reporter_.Trace("the faults end");
  }

  void CheckFinalState() {
    for (const auto& workload : workloads_) {
      if (!HasViolation()) {
        workload->RunFinalCalls();
      }
    }
    if (HasViolation()) {
      return;
    }
    if (!mix_.has_drops) {
      CheckIdlePoolSettles(cluster_, reporter_);
    }
    CheckIdlePoolIsErased(cluster_, reporter_);
    CheckIdlePoolSettles(cluster_, reporter_, /*allows_views=*/mix_.has_drops);
    std::ranges::for_each(workloads_, &Workload::CheckFinalState);
    CheckQuietPool(cluster_.StartNode("checker", NodeMode::kTransient), reporter_,
                   {.verify_data = true});
  }

  const WorkloadMix mix_;
  Context context_;
  Cluster& cluster_ = context_.cluster;
  Reporter& reporter_ = context_.reporter;
  SimNode* first_node_ = nullptr;
  std::vector<std::unique_ptr<Workload>> workloads_;
  std::list<Host> hosts_;
};

}  // namespace

SeedResult RunCombinedSimulation(uint64_t seed, bool is_tracing) {
  return CombinedSimulation(seed, is_tracing).Run();
}

}  // namespace deed::sim
