#include "sim/load/fleet.h"

#include <fmt/core.h>

#include <cmath>
#include <numeric>

#include "runtime/combinators.h"
#include "sim/cluster/flow_constants.h"

namespace deed::sim::load {
namespace {

// Those of deed::Node's destructor.
constexpr Duration kHandoverTimeout = 10s;
constexpr Duration kCloseTimeout = 5s;

// The machines of the standard fleet. journal/cpu-shortage.md has the calibration.
constexpr Duration kCoreSampleInterval = 50ms;
constexpr double kNetworkCoresPerNode = 0.2;
constexpr uint64_t kMessageOverheadBytes = uint64_t{4} << 10;
// TCP and TLS, in messages on the link and in the CPU time of store requests.
constexpr int kHandshakeMessageCount = 4;

StoreModelOptions GetStoreOptions(const Parameters& parameters) {
  StoreModelOptions options = parameters.store;
  options.seed = parameters.seed;
  options.client_bytes_per_second =
      static_cast<uint64_t>(parameters.link_mib_per_second * kBytesPerMib);
  options.max_etag_input_bytes = 64;  // The trailer has the attempt id.
  return options;
}

}  // namespace

Fleet::Fleet(const Parameters& parameters)
    : parameters_(parameters),
      servers_(parameters.node_count),
      cluster_(GetStoreOptions(parameters)) {
  cluster_.network().SetOptions({.cross_zone_latency = parameters.zone_latency_us * 1us});
  cluster_.server().SetObserver(
      [this](const AppliedChange& change) { meter_.RecordChange(change); });
  if (parameters.has_shared_links) {
    cluster_.network().ShareLinks(cluster_.server(),
                                  cluster_.server().options().client_bytes_per_second);
  }
  if (parameters.cores_per_node > 0) {
    cluster_.network().shared_links()->set_message_overhead_bytes(kMessageOverheadBytes);
    for (size_t machine = 0; machine <= GetMachine(size() - 1); ++machine) {
      core_schedulers_.Spawn(ShareCores(machine));
    }
  }
  if (parameters.has_zonal_logs) {
    cluster_.EnableZonalLogs();
  }
}

std::vector<size_t> Fleet::ListMachineNodes(size_t machine) const {
  std::vector<size_t> indexes;
  for (size_t index = machine * GetNodesPerMachine();
       index < size() && GetMachine(index) == machine; ++index) {
    indexes.push_back(index);
  }
  return indexes;
}

std::vector<std::string> Fleet::ListLedTables(size_t index) const {
  SimNode* node = FindNode(index);
  return node == nullptr ? std::vector<std::string>() : node->core().GetStatus().led_namespaces;
}

std::map<uint32_t, size_t> Fleet::FindSharedShardLeaders() const {
  const std::string prefix = fmt::format("{}#", kSharedTableName);
  std::map<uint32_t, size_t> leaders;
  for (size_t index = 0; index < size(); ++index) {
    for (const std::string& name : ListLedTables(index)) {
      if (name.starts_with(prefix)) {
        leaders[std::stoul(name.substr(prefix.size()))] = index;
      }
    }
  }
  return leaders;
}

NodeConfig Fleet::CreateConfig(size_t index) {
  NodeConfig config;
  config.options.server_id = fmt::format("node{}", index);
  config.options.zone = fmt::format("zone{}", GetZone(index));
  config.options.collector = parameters_.collector;
  config.options.max_shard_count = parameters_.max_shard_count;
  config.options.split_load = parameters_.split_load;
  config.options.uses_commit_witness = parameters_.uses_commit_witness;
  config.options.pool_settings = parameters_.pool_settings;
  config.address = fmt::format("node{}:{}", index, ++servers_[index].start_count);
  if (parameters_.has_shared_links && GetNodesPerMachine() > 1) {
    // Placement spreads shards over hosts, which it takes from the addresses.
    config.address = fmt::format("machine{}:{}", GetMachine(index),
                                 servers_[index].start_count * size() + index);
  }
  config.max_small_reply_bytes = uint64_t{256} << 10;  // ExtentReader's default.
  // Those of the S3 client.
  config.store_connections = {.control_count = 128, .bulk_count = 384, .log_count = 256};
  config.tuning.placement = parameters_.placement;
  config.tuning.leader.log.repeat_distance = parameters_.repeat_distance;
  SeededRandom random(parameters_.seed, UINT64_MAX);  // The same for all nodes.
  ScaleFlowConstants(config.tuning.admission, [&] {
    return std::pow(parameters_.flow_spread, 2 * random.GenerateFraction() - 1);
  });
  config.tuning.sharding = parameters_.sharding;
  config.tuning.sharding.min_thread_capacity /= parameters_.cpu_slowdown;
  config.tuning.leader.log.zonal_flush_wait = parameters_.zonal_flush_wait_ms * 1ms;
  config.runtime.cpu_costs = kMeasuredCpuCosts;
  config.peer_bytes_per_second = parameters_.link_mib_per_second * kBytesPerMib;
  return config;
}

Duration Fleet::DelayStoreEvent(Server& server, SimNode& node, const StoreEvent& event) {
  const TimePoint now = runtime_.GetTime();
  if (event.is_reply) {
    return Duration::zero();
  }
  if (parameters_.cores_per_node == 0) {
    return server.stall_end_time - now;
  }
  const bool is_new = server.store_connections.RecordRequest(node.store().in_flight_count(), now);
  opened_connection_count_ += is_new ? 1 : 0;
  const int handshake_count = is_new ? kHandshakeMessageCount : 0;
  for (int count = 0; count < handshake_count; ++count) {
    node.runtime().ChargeCpu(&CpuCosts::store_request);
  }
  const Duration link_delay = cluster_.network().shared_links()->ReserveStoreMessages(
                                  node.address(), now, 1 + handshake_count) -
                              now;
  // Both round trips of a handshake wait in the link's queue, and so does the request.
  return std::max(server.stall_end_time - now, link_delay * (is_new ? 3 : 1));
}

// Returns the shard that serves `event` of the node `index`. See ShardSet for key groups.
size_t Fleet::GetStoreShard(size_t index, const StoreEvent& event) {
  constexpr size_t kGroupSuffixBytes = 3;
  if (!parameters_.is_store_sharded) {
    return 0;
  }
  const std::string group(
      event.key.substr(0, event.key.size() - std::min(event.key.size(), kGroupSuffixBytes)));
  if (event.method == StoreMethod::kPut) {
    store_shards_by_key_group_.try_emplace(group, GetMachine(index));
  }
  const auto entry = store_shards_by_key_group_.find(group);
  return entry != store_shards_by_key_group_.end() ? entry->second : GetMachine(index);
}

// A request waits for the bytes of all earlier requests and replies of its shard.
Duration Fleet::ReserveStoreTime(size_t index, const StoreEvent& event) {
  if (parameters_.store_mib_per_second == 0) {
    return Duration::zero();
  }
  const TimePoint now = runtime_.GetTime();
  const double size_mib =
      static_cast<double>(event.body_bytes + kMessageOverheadBytes) / kBytesPerMib;
  TimePoint& idle_time = store_idle_times_[GetStoreShard(index, event)];
  idle_time = std::max(idle_time, now) +
              std::chrono::ceil<Duration>(size_mib / parameters_.store_mib_per_second * 1s);
  return event.is_reply ? Duration::zero() : idle_time - now;
}

Duration Fleet::ReserveLogQueueTime(const StoreEvent& event) {
  if (event.is_reply || !event.key.starts_with("logs/")) {
    return Duration::zero();
  }
  ++log_request_count_;
  const TimePoint now = runtime_.GetTime();
  log_queue_idle_time_ = std::max(log_queue_idle_time_, now);
  const double rate = log_queue_idle_time_ < log_queue_capacity_.change_time
                          ? log_queue_capacity_.requests_per_second
                          : log_queue_capacity_.later_requests_per_second;
  log_queue_idle_time_ += rate == 0 ? Duration::zero() : std::chrono::ceil<Duration>(1s / rate);
  return log_queue_idle_time_ - now;
}

// Processor sharing: all threads of the machine slow down by one factor, those of its network too.
Task<> Fleet::ShareCores(size_t machine) {
  const std::vector<size_t> indexes = ListMachineNodes(machine);
  const auto node_count = static_cast<double>(indexes.size());
  for (double slowdown = 1;;) {
    co_await Sleep(runtime_, kCoreSampleInterval);
    double thread_count = kNetworkCoresPerNode * node_count;  // Of those that are runnable.
    for (const size_t index : indexes) {
      if (Server& server = servers_[index]; server.node != nullptr) {
        const Duration busy_time = server.node->runtime().busy_time();
        thread_count +=
            std::min(1.0, 1.0 * (busy_time - std::exchange(server.sampled_busy_time, busy_time)) /
                              kCoreSampleInterval);
      }
    }
    const double core_count =
        parameters_.cores_per_node * node_count * (1 - stolen_fractions_[machine]);
    slowdown = std::midpoint(slowdown, std::max(1.0, thread_count / core_count));
    cluster_.network().shared_links()->SetSlowdown(fmt::format("machine{}", machine), slowdown);
    for (const size_t index : indexes) {
      if (SimNode* node = FindNode(index)) {
        node->runtime().SetCpuSlowdown(parameters_.cpu_slowdown * slowdown);
      }
    }
  }
}

Task<> Fleet::StartNode(size_t index) {
  while (servers_[index].node == nullptr) {
    SimNode& node = cluster_.AddNode(CreateConfig(index));
    node.runtime().SetCpuSlowdown(parameters_.cpu_slowdown);
    if (SharedLinks* links = cluster_.network().shared_links()) {
      links->AddNode(node.address(), fmt::format("machine{}", GetMachine(index)));
    }
    node.store().SetInterceptor([this, index, &node](const StoreEvent& event) {
      meter_.RecordEvent(index, event, runtime_.GetTime());
      if (parameters_.traces_store) {
        fmt::print("{} node{} {} {} {} {}\n", runtime_.GetTime().time_since_epoch() / 1ms, index,
                   kStoreMethodNames[std::to_underlying(event.method)], event.key, event.body_bytes,
                   event.is_reply ? GetCodeName(event.code) : "sent");
      }
      return std::max({DelayStoreEvent(servers_[index], node, event),
                       ReserveStoreTime(index, event), ReserveLogQueueTime(event)});
    });
    if ((co_await SpawnFuture(node.tasks(), node.Start()).Take()).ok()) {
      servers_[index].node = &node;
    } else {
      cluster_.CrashNode(node);
      co_await Sleep(runtime_, 1s);
    }
  }
}

void Fleet::KillNode(size_t index) {
  Server& server = servers_[index];
  ended_node_cpu_time_ += server.node->runtime().cpu_time();
  cluster_.CrashNode(*server.node);
  server = {.start_count = server.start_count};
}

Task<> Fleet::StopNode(size_t index) {
  SimNode& node = *servers_[index].node;
  servers_[index].is_stopping = true;
  const auto close_node = [&]() -> Task<Status> {
    co_await node.core().HandOverNamespaces(node.runtime().GetTime() + kHandoverTimeout);
    co_await node.core().Close(node.runtime().GetTime() + kCloseTimeout);
    co_return Status();
  };
  co_await SpawnFuture(node.tasks(), close_node()).Wait();
  KillNode(index);
}

// The kernel drops a SYN while the backlog is full, and the client repeats it after 1, 3, 7... s.
Task<bool> Fleet::Connect(Server& server, TimePoint deadline) {
  for (Duration delay = 1s; server.node != nullptr && runtime_.GetTime() < deadline; delay *= 2) {
    const bool is_scarce = server.node->pool().cpu_load->IsScarce(runtime_.GetTime());
    if (server.unaccepted_connection_count < (is_scarce ? kShortAcceptBacklog : kAcceptBacklog)) {
      ++server.unaccepted_connection_count;
      co_return true;
    }
    co_await SleepUntil(std::min(runtime_.GetTime() + delay, deadline));
  }
  co_return false;
}

// Like the HTTP server, takes several connections in each iteration of the event loop.
Task<> Fleet::AcceptConnection(Server& server) {
  const auto permit = co_await server.acceptor->Acquire(1);
  if (server.node->pool().cpu_load->is_saturated) {
    co_await Sleep(server.node->runtime(), kSaturatedAcceptInterval);
  }
  if (++server.accepted_connection_count % kAcceptsPerYield == 0) {
    co_await SleepUntil(TimePoint::min());
  }
  --server.unaccepted_connection_count;
}

Metrics Fleet::GetTotals() {
  const std::map<std::string, uint64_t> counters = cluster_.GetCounters();
  Metrics totals(counters.begin(), counters.end());
  meter_.AddTotals(totals);
  Duration cpu_time = ended_node_cpu_time_;
  for (const Server& server : servers_) {
    cpu_time += server.node == nullptr ? Duration::zero() : server.node->runtime().cpu_time();
  }
  const StoreCounters store = cluster_.server().GetCounters();
  for (size_t method = 0; method < kStoreMethodNames.size(); ++method) {
    totals[fmt::format("server_errors.{}", kStoreMethodNames[method])] =
        static_cast<double>(store.server_error_counts[method]);
  }
  totals["cpu_us"] = static_cast<double>(cpu_time / 1us);
  totals["store_connections"] = opened_connection_count_;
  totals["peer_calls"] = static_cast<double>(cluster_.network().request_count());
  totals["cross_zone_bytes"] = static_cast<double>(cluster_.network().cross_zone_bytes());
  totals["stored_objects"] = static_cast<double>(store.object_count);
  totals["stored_bytes"] = static_cast<double>(store.stored_bytes);
  return totals;
}

}  // namespace deed::sim::load
