#include "sim/load/faults.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

#include "attempt/register.h"
#include "runtime/combinators.h"

namespace deed::sim::load {
namespace {

constexpr Duration kRestartDelay = 300ms;
constexpr Duration kBlobReadInterval = 16ms;
constexpr Duration kMeanChurnFaultDuration = 10s;
constexpr Duration kMaxStealPeriod = 8s;

using NodeList = std::vector<size_t>;

// Each public method is one fault.
class FaultInjection {
 public:
  FaultInjection(const Parameters& parameters, Fleet& fleet, Generator& generator,
                 Measurements& measurements)
      : parameters_(parameters),
        fleet_(fleet),
        generator_(generator),
        measurements_(measurements) {}

  Task<> WaitForEnd() { co_await SleepUntil(end_time_); }

  // The reference brownout of docs/benchmark.md.
  Task<> DegradeStore() {
    FaultSettings rule{.read_error = 0.01, .throttle = 0.01, .latency_multiplier = 2};
    constexpr int kAmbiguousFaultCount = std::to_underlying(Fault::kSpurious412) + 1;
    for (int index = 0; index < kAmbiguousFaultCount; ++index) {
      rule.*kFaultDescriptions[index].probability = 0.02 / kAmbiguousFaultCount;
    }
    SetStoreFaults({rule});
    return WaitForEnd();
  }

  Task<> LoseReadReplies() {
    SetStoreFaults({{.methods = {StoreMethod::kGet}, .drop_reply = 1}});
    return WaitForEnd();
  }

  Task<> LoseAllReplies() {
    using enum StoreMethod;
    SetStoreFaults({{.methods = {kPut, kDelete, kGet, kList}, .drop_reply = 1}});
    return WaitForEnd();
  }

  // After one second that measures the usual rate of the requests for logs, their queue serves that
  // rate divided by the factor. After the fault it serves 1.25 times that rate.
  Task<> SaturateLogQueue() {
    const uint64_t initial_count = fleet_.log_request_count();
    co_await Sleep(fleet_.runtime(), 1s);
    const auto usual_rate = static_cast<double>(fleet_.log_request_count() - initial_count);
    fleet_.SetLogQueueCapacity(
        {usual_rate / parameters_.fault_factor, end_time_, 1.25 * usual_rate});
    co_await WaitForEnd();
  }

  // The store answers the requests for the victim's log late, without a queue or a 503.
  Task<> SlowDownLogPartition() {
    const std::string log_id = GetNode(FindVictim()).core().GetStatus().log_id;
    SetStoreFaults(
        {{.key_prefix = "logs/" + log_id + "/", .latency_multiplier = parameters_.fault_factor}});
    return WaitForEnd();
  }

  // The store answers a random 9% of the requests with 503 for 3 s. The kill follows after 1 s.
  Task<> KillMachineAfterThrottling() {
    SetStoreFaults({{.throttle = 0.09}});
    co_await Sleep(fleet_.runtime(), 3s);
    SetStoreFaults({});
    co_await Sleep(fleet_.runtime(), 1s);
    co_await KillMachine();
  }

  // Every node reads one large file three times as often as its prefix admits. The workload has no
  // other key under that prefix, and these reads count in no metric.
  Task<> ThrottleBlobReads() {
    const Result<Part> part =
        co_await SpawnFuture(GetNode(0).tasks(), PublishBlob(GetNode(0))).Take();
    DEED_CHECK(part.ok());
    SetStoreFaults({{.key_prefix = "blobs/",
                     .methods = {StoreMethod::kGet},
                     .max_requests_per_second =
                         static_cast<double>(fleet_.size()) * 1s / (3 * kBlobReadInterval)}});
    for (; GetTime() < end_time_; co_await Sleep(fleet_.runtime(), kBlobReadInterval)) {
      for (const size_t index : ListAllNodes()) {
        SpawnFuture(GetNode(index).tasks(),
                    GetNode(index).ReadRanges(*part, {{.path = part->files[0].path, .length = 1}},
                                              parameters_.request_timeout_s * 1s));
      }
    }
  }

  Task<> CutOffZonalBucket() {
    CutOffZonalBuckets(1);
    return WaitForEnd();
  }

  Task<> CutOffTwoZonalBuckets() {
    CutOffZonalBuckets(2);
    return WaitForEnd();
  }

  Task<> LoseZonalBucket() {
    CutOffZonalBuckets(1);
    co_await Sleep(fleet_.runtime(), 2s);
    fleet_.cluster().zonal_buckets().server(0).DropObjects();
    SetStoreFaults({});
  }

  Task<> KillZoneWithBucket() {
    CutOffZonalBuckets(1);
    return KillZone();
  }

  Task<> SlowDownStorePath() {
    SetNodeFaults(SelectVictims(), {.latency_multiplier = parameters_.fault_factor});
    return WaitForEnd();
  }

  // Store requests get no connection, as during a DNS outage. The callers count as healthy.
  Task<> StallStorePath() {
    for (const size_t index : fleet_.ListMachineNodes(fleet_.GetMachine(FindVictim()))) {
      fleet_.StallStoreRequests(index, end_time_);
    }
    return WaitForEnd();
  }

  Task<> FailCheckpoints() {
    std::vector<FaultSettings> rules;
    for (const size_t index : SelectVictims()) {
      rules.push_back(
          {.key_prefix = "logs/" + GetNode(index).core().GetStatus().log_id + "/checkpoints/",
           .methods = {StoreMethod::kPut},
           .error_before_apply = 1});
    }
    SetStoreFaults(rules);
    return WaitForEnd();
  }

  Task<> SlowDownCpu() {
    return ApplyFactor([this, victims = SelectVictims()](double factor) {
      for (const size_t index : victims) {
        GetNode(index).runtime().SetCpuSlowdown(parameters_.cpu_slowdown * factor);
      }
    });
  }

  // In each period, other tenants take between a quarter and all of `stolen_fraction`.
  Task<> StealCores() {
    const auto steal = [this](size_t machine) -> Task<> {
      SeededRandom random = fleet_.cluster().scheduler().CreateRandom();
      while (GetTime() < end_time_) {
        fleet_.SetStolenFraction(
            machine, parameters_.stolen_fraction * std::lerp(0.25, 1.0, random.GenerateFraction()));
        co_await SleepUntil(
            std::min(end_time_, GetTime() + GenerateDuration(random, kMaxStealPeriod)));
      }
      fleet_.SetStolenFraction(machine, 0);
    };
    TaskScope scope(fleet_.runtime());
    for (size_t machine = 0; machine < machine_count_; ++machine) {
      scope.Spawn(steal(machine));
    }
    co_await scope.Join();
  }

  Task<> StealCoresOfMachine() {
    const size_t machine = fleet_.GetMachine(SelectVictims().front());
    fleet_.SetStolenFraction(machine, parameters_.stolen_fraction);
    co_await WaitForEnd();
    fleet_.SetStolenFraction(machine, 0);
  }

  Task<> SlowDownLink() {
    return ApplyFactor([this, victims = SelectVictims()](double factor) {
      const double bytes_per_second = parameters_.link_mib_per_second * kBytesPerMib / factor;
      SetNodeFaults(victims, {.client_bytes_per_second = static_cast<uint64_t>(bytes_per_second)});
      for (const size_t index : victims) {
        GetNode(index).transport().SetBandwidth(bytes_per_second);
      }
    });
  }

  Task<> MultiplyLoad() {
    return ApplyFactor([this](double factor) { generator_.SetRateFactor(factor); });
  }

  Task<> MultiplySharedLoad() {
    return ApplyFactor([this](double factor) { generator_.SetSharedRateFactor(factor); });
  }

  Task<> KillMachine() { return KillNodes(ProbeTables(SelectVictims()), end_time_); }

  // The shared table gets a burst, and the victim dies while the first split has it locked.
  Task<> KillMachineDuringSplit() {
    generator_.SetSharedRateFactor(parameters_.fault_factor);
    while (GetTime() < end_time_ && fleet_.GetTotals().at("shard.planned_steps") == 0) {
      co_await Sleep(fleet_.runtime(), 20ms);
    }
    co_await KillNodes(SelectVictims(), end_time_);
  }

  Task<> PauseMachine() { return PauseNodes(ProbeTables(SelectVictims()), end_time_); }

  Task<> StopMachine() { return RestartGracefully(SelectVictims()); }

  Task<> KillZone() { return KillNodes(ProbeTables(SelectVictimZone()), end_time_); }

  // Like the event zone-loss of bench/fleet: the machines close no connection, and their callers
  // are lost with them.
  Task<> LoseZone() {
    const NodeList victims = SelectVictimZone();
    generator_.SetLostCallers(victims);
    co_await PauseNodes(ProbeTables(victims), end_time_);
    generator_.SetLostCallers({});
  }

  Task<> RestartAllNodes() {
    return KillNodes(ProbeTables(ListAllNodes()), GetTime() + kRestartDelay);
  }

  // A database server lists its tables when it starts.
  Task<> RestartAllNodesAndList() {
    co_await RestartAllNodes();
    for (const size_t index : ListAllNodes()) {
      generator_.ListWrittenTables(index);
    }
  }

  Task<> RestartMachinesInTurn() {
    for (size_t machine = 0; machine < machine_count_; ++machine) {
      co_await SleepUntil(measurements_.origin +
                          (end_time_ - measurements_.origin) * machine / machine_count_);
      co_await RestartGracefully(fleet_.ListMachineNodes(machine));
    }
  }

  // Both halves keep their callers and the store.
  Task<> PartitionPeers() {
    return CutLinks([this](size_t first, size_t second) {
      return first < fleet_.size() / 2 && second >= fleet_.size() / 2;
    });
  }

  // Both zones still reach the third.
  Task<> PartitionTwoZones() {
    return CutLinks([this](size_t first, size_t second) {
      return fleet_.GetZone(first) == 0 && fleet_.GetZone(second) == 1;
    });
  }

  // The leader of the first extra table and the node that is taking it over both restart.
  Task<> KillClaimant() {
    const std::string table = kExtraTablePrefix + std::string("0");
    const size_t leader = FindLeader(table);
    const size_t writer = (leader + 1) % fleet_.size();
    const std::string head_key = "logs/" + GetNode(leader).core().GetStatus().log_id + "/head";
    GetNode(leader).runtime().Pause();
    SpawnFuture(GetNode(writer).tasks(),
                GetNode(writer).core().Commit({{Require{table, "part_1"}}}));
    std::string address;
    while (address.empty() && GetTime() < end_time_) {
      co_await Sleep(fleet_.runtime(), 5ms);
      const auto head = co_await ReadHead(GetNode(writer), head_key);
      address = head.release_requests().empty() ? "" : head.release_requests(0).successor_address();
    }
    size_t claimant = writer;
    for (size_t index = 0; index < fleet_.size(); ++index) {
      claimant = GetNode(index).address() == address ? index : claimant;
    }
    measurements_.affected_nodes = {leader, claimant};
    co_await KillNodes({leader, claimant}, GetTime() + kRestartDelay);
    generator_.ProbeResolve(table, claimant);
  }

  // The dead node has just restarted and leads no table, so only the collector can seal its log.
  Task<> SlowDownStorePathAndKill() {
    const NodeList victims = SelectVictims();
    SetNodeFaults(victims, {.latency_multiplier = parameters_.fault_factor});
    const size_t dead_node = (victims.back() + 1) % fleet_.size();
    measurements_.affected_nodes.insert(dead_node);
    co_await RestartGracefully({dead_node});
    co_await KillNodes({dead_node}, end_time_);
  }

  // At all times one node is down, one is paused, and one is cut off from its peers and the store.
  Task<> FailNodesInTurn() {
    const std::array faults = {&FaultInjection::KillNodes, &FaultInjection::PauseNodes,
                               &FaultInjection::IsolateNodes};
    NodeList healthy_nodes = ListAllNodes();
    const auto repeat_fault = [&](auto fault) -> Task<> {
      while (GetTime() < end_time_) {
        const size_t index = healthy_nodes[fleet_.runtime().GenerateBelow(healthy_nodes.size())];
        std::erase(healthy_nodes, index);
        co_await (this->*fault)(
            {index},
            std::min(end_time_, GetTime() + fleet_.runtime().AddJitter(kMeanChurnFaultDuration)));
        healthy_nodes.push_back(index);
      }
    };
    TaskScope scope(fleet_.runtime());
    for (const auto fault : faults) {
      scope.Spawn(repeat_fault(fault));
    }
    co_await scope.Join();
  }

 private:
  static Task<pb::Head> ReadHead(SimNode& node, std::string key) {
    const auto head =
        co_await SpawnFuture(node.tasks(), ReadRegister<pb::Head>(node.pool(), key, kNoDeadline))
            .Take();
    co_return head->value;
  }

  static Task<Result<Part>> PublishBlob(SimNode& node) {
    const FileMap files = {{"file", std::string(PoolSettings().pack_threshold_bytes + 1, 'x')}};
    DEED_CO_RETURN_IF_ERROR((co_await node.Publish({"large", "part", nullptr}, files)).status());
    co_return co_await node.core().Resolve({.namespace_name = "large", .name = "part"});
  }

  TimePoint GetTime() { return fleet_.runtime().GetTime(); }
  SimNode& GetNode(size_t index) { return *fleet_.FindNode(index); }

  NodeList ListAllNodes() const {
    NodeList indexes(fleet_.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    return indexes;
  }

  // Returns node 0, which created the extra tables, if `table` has no leader.
  // For a table that has been split, returns the leader of its first child, or with "#0" its root.
  size_t FindLeader(const std::string& table) const {
    for (const std::string& shard : {table + "#1", table.substr(0, table.find("#0"))}) {
      for (size_t index = 0; index < fleet_.size(); ++index) {
        if (std::ranges::count(fleet_.ListLedTables(index), shard) > 0) {
          return index;
        }
      }
    }
    return 0;
  }

  size_t FindVictim() const {
    return parameters_.victim == "collector" ? fleet_.meter().last_collector_node()
                                             : FindLeader(parameters_.victim);
  }

  // Returns the nodes of the victim's machine, and records them as affected.
  NodeList SelectVictims() {
    NodeList victims = fleet_.ListMachineNodes(fleet_.GetMachine(FindVictim()));
    measurements_.affected_nodes.insert(victims.begin(), victims.end());
    const std::map<uint32_t, size_t> leaders = fleet_.FindSharedShardLeaders();
    measurements_.shared_map.add_generations()->set_shard_count(leaders.size());
    for (const auto& [number, leader] : leaders) {
      if (measurements_.affected_nodes.contains(leader)) {
        measurements_.affected_shards.insert(number);
      }
    }
    return victims;
  }

  // Returns the nodes of the victim's zone, and records them as affected.
  NodeList SelectVictimZone() {
    const size_t zone = fleet_.GetZone(FindVictim());
    NodeList victims = ListAllNodes();
    std::erase_if(victims, [&](size_t index) { return fleet_.GetZone(index) != zone; });
    measurements_.affected_nodes.insert(victims.begin(), victims.end());
    return victims;
  }

  // Sends a commit and a resolve from healthy nodes to each table of `leaders`, which it returns.
  NodeList ProbeTables(NodeList leaders) {
    NodeList callers = ListAllNodes();
    std::erase_if(callers,
                  [&](size_t index) { return measurements_.affected_nodes.contains(index); });
    const auto draw_caller = [&] {
      return callers[fleet_.runtime().GenerateBelow(callers.size())];
    };
    for (const size_t leader : leaders) {
      for (const std::string& table : fleet_.ListLedTables(leader)) {
        if (table.contains('#')) {  // No caller can name a shard.
          continue;
        }
        generator_.ProbeCommit(table, draw_caller());
        generator_.ProbeResolve(table, draw_caller());
      }
    }
    return leaders;
  }

  void SetStoreFaults(const std::vector<FaultSettings>& rules) {
    fleet_.cluster().server().SetFaults(rules);
    fleet_.cluster().zonal_buckets().SetFaults(rules);
  }

  // Requests get no reply, which takes longer to notice than an error.
  void CutOffZonalBuckets(size_t count) {
    using enum StoreMethod;
    for (size_t index = 0; index < count; ++index) {
      fleet_.cluster().zonal_buckets().server(index).SetFaults(
          {{.methods = {kPut, kDelete, kGet, kList}, .drop_reply = 1}});
    }
  }

  void SetNodeFaults(const NodeList& indexes, const FaultSettings& rule) {
    std::vector<FaultSettings> rules;
    for (const size_t index : indexes) {
      rules.emplace_back(rule).client = GetNode(index).address();
    }
    SetStoreFaults(rules);
  }

  // Cuts both directions of each pair of nodes for which `is_cut` holds in one order.
  Task<> CutLinks(std::function<bool(size_t, size_t)> is_cut) {
    Network& network = fleet_.cluster().network();
    for (const size_t first : ListAllNodes()) {
      for (const size_t second : ListAllNodes()) {
        if (is_cut(first, second) || is_cut(second, first)) {
          network.SetLink(GetNode(first).address(), GetNode(second).address(),
                          LinkState::kRetransmitting);
        }
      }
    }
    co_await WaitForEnd();
    network.RestoreLinks();
  }

  Task<> ApplyFactor(std::function<void(double)> set_factor) {
    set_factor(parameters_.fault_factor);
    co_await WaitForEnd();
    set_factor(1);
  }

  Task<> RunOnEachNode(NodeList indexes, Task<> (Fleet::*method)(size_t)) {
    TaskScope scope(fleet_.runtime());
    for (const size_t index : indexes) {
      scope.Spawn((fleet_.*method)(index));
    }
    co_await scope.Join();
  }

  Task<> KillNodes(NodeList indexes, TimePoint restart_time) {
    for (const size_t index : indexes) {
      fleet_.KillNode(index);
    }
    co_await SleepUntil(restart_time);
    co_await RunOnEachNode(indexes, &Fleet::StartNode);
  }

  Task<> PauseNodes(NodeList indexes, TimePoint resume_time) {
    for (const size_t index : indexes) {
      GetNode(index).runtime().Pause();
    }
    co_await SleepUntil(resume_time);
    for (const size_t index : indexes) {
      GetNode(index).runtime().Resume();
    }
  }

  Task<> IsolateNodes(NodeList indexes, TimePoint end_time) {
    Network& network = fleet_.cluster().network();
    for (const size_t index : indexes) {
      fleet_.StallStoreRequests(index, end_time);
      network.SetAllLinks(GetNode(index).address(), LinkState::kRetransmitting);
    }
    co_await SleepUntil(end_time);
    network.RestoreLinks();
  }

  Task<> RestartGracefully(NodeList indexes) {
    const double start_s = measurements_.ToSeconds(GetTime());
    co_await RunOnEachNode(indexes, &Fleet::StopNode);
    max_shutdown_s_ = std::max(max_shutdown_s_, measurements_.ToSeconds(GetTime()) - start_s);
    co_await RunOnEachNode(indexes, &Fleet::StartNode);
  }

  const Parameters& parameters_;
  Fleet& fleet_;
  Generator& generator_;
  Measurements& measurements_;
  double& max_shutdown_s_ = measurements_.values["shutdown_s"];
  const TimePoint end_time_ = measurements_.origin + parameters_.GetFaultEndS() * 1s;
  const size_t machine_count_ = fleet_.GetMachine(fleet_.size() - 1) + 1;
};

struct NamedFault {
  std::string_view name;
  Task<> (FaultInjection::*inject)();
};

constexpr auto kFaults = std::to_array<NamedFault>({
    {"none", &FaultInjection::WaitForEnd},
    {"brownout", &FaultInjection::DegradeStore},
    {"lost_read_replies", &FaultInjection::LoseReadReplies},
    {"store_outage", &FaultInjection::LoseAllReplies},
    {"saturated_logs", &FaultInjection::SaturateLogQueue},
    {"slow_log", &FaultInjection::SlowDownLogPartition},
    {"kill_after_throttling", &FaultInjection::KillMachineAfterThrottling},
    {"throttled_prefix", &FaultInjection::ThrottleBlobReads},
    {"zonal_outage", &FaultInjection::CutOffZonalBucket},
    {"double_zonal_outage", &FaultInjection::CutOffTwoZonalBuckets},
    {"zonal_loss", &FaultInjection::LoseZonalBucket},
    {"kill_zone_with_bucket", &FaultInjection::KillZoneWithBucket},
    {"slow_store", &FaultInjection::SlowDownStorePath},
    {"stalled_store", &FaultInjection::StallStorePath},
    {"failing_checkpoints", &FaultInjection::FailCheckpoints},
    {"slow_cpu", &FaultInjection::SlowDownCpu},
    {"cpu_shortage", &FaultInjection::StealCores},
    {"starved_machine", &FaultInjection::StealCoresOfMachine},
    {"slow_link", &FaultInjection::SlowDownLink},
    {"burst", &FaultInjection::MultiplyLoad},
    {"shared_burst", &FaultInjection::MultiplySharedLoad},
    {"kill", &FaultInjection::KillMachine},
    {"kill_during_split", &FaultInjection::KillMachineDuringSplit},
    {"pause", &FaultInjection::PauseMachine},
    {"stop", &FaultInjection::StopMachine},
    {"kill_zone", &FaultInjection::KillZone},
    {"lose_zone", &FaultInjection::LoseZone},
    {"restart_all", &FaultInjection::RestartAllNodes},
    {"restart_all_and_list", &FaultInjection::RestartAllNodesAndList},
    {"rolling_restart", &FaultInjection::RestartMachinesInTurn},
    {"partition", &FaultInjection::PartitionPeers},
    {"partial_partition", &FaultInjection::PartitionTwoZones},
    {"dead_claimant", &FaultInjection::KillClaimant},
    {"slow_store_and_kill", &FaultInjection::SlowDownStorePathAndKill},
    {"churn", &FaultInjection::FailNodesInTurn},
});

}  // namespace

std::vector<std::string> ListFaultNames() {
  std::vector<std::string> names(kFaults.size());
  std::ranges::transform(kFaults, names.begin(), &NamedFault::name);
  return names;
}

Task<> InjectFault(const Parameters& parameters, Fleet& fleet, Generator& generator,
                   Measurements& measurements) {
  const auto* const fault = std::ranges::find(kFaults, parameters.fault, &NamedFault::name);
  DEED_CHECK(fault != kFaults.end());
  ModelServer& store = fleet.cluster().server();
  store.SetLimits({.writes_per_second = parameters.ScaleLimit(parameters.bucket_writes_per_second),
                   .reads_per_second = parameters.ScaleLimit(parameters.bucket_reads_per_second),
                   .key_writes_per_second = parameters.key_writes_per_second});
  FaultInjection injection(parameters, fleet, generator, measurements);
  co_await (injection.*fault->inject)();
  co_await injection.WaitForEnd();
  store.SetFaults({});
  fleet.cluster().zonal_buckets().SetFaults({});
  co_await SleepUntil(measurements.origin + parameters.duration_s * 1s);
  store.SetLimits({});
}

}  // namespace deed::sim::load
