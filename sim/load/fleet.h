#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "data/semaphore.h"
#include "sim/cluster/cluster.h"
#include "sim/load/parameters.h"
#include "sim/load/store_connections.h"
#include "sim/load/store_meter.h"

namespace deed::sim::load {

using Timeout = std::chrono::milliseconds;

inline constexpr const char* kSharedTableName = "shared";

// What a server knows about a call before it reads the body.
struct CallHead {
  std::optional<FlowKey> flow;  // Unset for a health check.
  size_t body_bytes = 0;
  Timeout timeout{};
};

// The servers of a run, identified by their index, and the way from a client to each. Consecutive
// servers form a machine, which is the unit of a fault. Each has its own core, unless
// Parameters::cores_per_node is set.
class Fleet {
 public:
  static constexpr size_t kZoneCount = 3;

  explicit Fleet(const Parameters& parameters);

  Cluster& cluster() { return cluster_; }
  StoreMeter& meter() { return meter_; }
  // The runtime of the clients and the faults. All Tasks of this class run on it.
  SimRuntime& runtime() { return runtime_; }
  size_t size() const { return servers_.size(); }

  size_t GetNodesPerMachine() const {
    return (size() + parameters_.max_machine_count - 1) / parameters_.max_machine_count;
  }
  size_t GetMachine(size_t index) const { return index / GetNodesPerMachine(); }
  size_t GetZone(size_t index) const { return GetMachine(index) % kZoneCount; }
  std::vector<size_t> ListMachineNodes(size_t machine) const;

  // Returns null unless the server's process has started.
  SimNode* FindNode(size_t index) const { return servers_[index].node; }
  bool IsDegraded(size_t index) const {
    return FindNode(index) != nullptr && FindNode(index)->core().IsDegraded();
  }
  // Includes the children of split tables, as TABLE#NUMBER.
  std::vector<std::string> ListLedTables(size_t index) const;
  // Returns the node that leads each child of the shared table, by shard number.
  std::map<uint32_t, size_t> FindSharedShardLeaders() const;

  // Starts a process on a new port, and again until one succeeds.
  Task<> StartNode(size_t index);
  void KillNode(size_t index);
  // A shutdown as on SIGTERM.
  Task<> StopNode(size_t index);
  // Of one queue for the requests to the keys of logs. It sends no 503, and also serves the
  // requests whose sender has left.
  struct LogQueueCapacity {
    double requests_per_second = 0;  // 0 is unlimited.
    TimePoint change_time;
    double later_requests_per_second = 0;
  };
  void SetLogQueueCapacity(const LogQueueCapacity& capacity) { log_queue_capacity_ = capacity; }
  uint64_t log_request_count() const { return log_request_count_; }

  // Holds back the requests that the process sends to the store before `end_time`.
  void StallStoreRequests(size_t index, TimePoint end_time) {
    servers_[index].stall_end_time = end_time;
  }

  // Other tenants take `fraction` of the machine's cores from now on.
  void SetStolenFraction(size_t machine, double fraction) { stolen_fractions_[machine] = fraction; }

  // Runs `handler(node, remaining_timeout)` on the server, as its HTTP API would. Returns nullopt
  // if the connection is refused or reset, or has no response soon after the timeout. A handler
  // continues when its caller has left.
  template <typename Handler,
            typename T = decltype(std::declval<std::invoke_result_t<Handler, SimNode&, Timeout>>()
                                      .await_resume())>
  Task<std::optional<T>> CallNode(size_t index, CallHead head, Handler handler) {
    const TimePoint deadline = runtime_.GetTime() + head.timeout + kResponseSlack;
    Server& server = servers_[index];
    if (server.node == nullptr || server.is_stopping) {
      co_return std::nullopt;
    }
    const bool is_new = server.idle_connection_count == 0;
    if (!is_new) {
      --server.idle_connection_count;
    } else if (!co_await Connect(server, deadline)) {
      co_return std::nullopt;
    }
    const int start_count = server.start_count;
    auto connection = std::make_unique<Connection<T>>(is_new, deadline);
    const Future<Response<T>> response = connection->response;
    server.node->tasks().Spawn(
        ServeCall(server, std::move(head), std::move(handler), std::move(connection)));
    if (!co_await response.Wait(deadline)) {
      co_return std::nullopt;
    }
    co_await SleepUntil(response.Get().send_time);
    if (server.start_count != start_count || server.node == nullptr) {
      co_return std::nullopt;  // The process has ended before it has sent the response.
    }
    server.idle_connection_count += response.Get().is_persistent ? 1 : 0;
    co_return std::move(response.Get().value);
  }

  // Returns the cumulative counts of the store, the network and the nodes' counters.
  Metrics GetTotals();

  // The most bytes of calls that one process has read and not answered.
  size_t max_pending_bytes() const { return max_pending_bytes_; }

 private:
  static constexpr size_t kAcceptBacklog = 4096;
  static constexpr size_t kAcceptsPerYield = 32;
  static constexpr Duration kResponseSlack = 1s;  // Lets the node's own timeout answer first.

  struct Server {
    SimNode* node = nullptr;
    bool is_stopping = false;
    int start_count = 0;
    size_t pending_bytes = 0;
    TimePoint stall_end_time;
    Duration sampled_busy_time{};
    StoreConnections store_connections;
    size_t idle_connection_count = 0;
    size_t unaccepted_connection_count = 0;
    size_t accepted_connection_count = 0;
    std::unique_ptr<Semaphore> acceptor = std::make_unique<Semaphore>(1);
  };

  template <typename T>
  struct Response {
    std::optional<T> value;
    TimePoint send_time;
    bool is_persistent = false;
  };

  // The end of the process resets it.
  template <typename T>
  struct Connection {
    ~Connection() { response.Set({}); }

    bool is_new = false;
    TimePoint close_time;  // When the caller gives up.
    Future<Response<T>> response;
  };

  template <typename Handler, typename T>
  Task<> ServeCall(Server& server, CallHead head, Handler handler,
                   std::unique_ptr<Connection<T>> connection) {
    SimNode& node = *server.node;
    if (connection->is_new) {
      co_await AcceptConnection(server);
    }
    SimRuntime& runtime = node.runtime();
    runtime.ChargeCpu(&CpuCosts::client_message);
    const TimePoint deadline = runtime.GetTime() + head.timeout;
    const auto has_caller_left = [&] { return runtime.GetTime() >= connection->close_time; };
    const Status admission =
        head.flow ? co_await node.core().AdmitRequest(*head.flow, deadline, has_caller_left)
                  : Status();
    std::optional<T> value;
    if (admission.ok()) {
      server.pending_bytes += head.body_bytes;
      max_pending_bytes_ = std::max(max_pending_bytes_, server.pending_bytes);
      runtime.ChargeCpu(&CpuCosts::client_call, head.body_bytes);
      value.emplace(co_await handler(
          node, std::max(Timeout(), std::chrono::ceil<Timeout>(deadline - runtime.GetTime()))));
      runtime.ChargeCpu(&CpuCosts::client_call);
      server.pending_bytes -= head.body_bytes;
    } else {
      value.emplace(admission);
    }
    runtime.ChargeCpu(&CpuCosts::client_message, head.body_bytes);
    connection->response.Set({std::move(value), runtime.GetTime(),
                              admission.ok() || !node.pool().cpu_load->is_saturated});
  }

  // Returns false if the connection is refused, or is not in the accept backlog by `deadline`.
  Task<bool> Connect(Server& server, TimePoint deadline);
  static Task<> AcceptConnection(Server& server);
  NodeConfig CreateConfig(size_t index);
  // Returns the time for which the event waits.
  Duration DelayStoreEvent(Server& server, SimNode& node, const StoreEvent& event);
  size_t GetStoreShard(size_t index, const StoreEvent& event);
  Duration ReserveStoreTime(size_t index, const StoreEvent& event);
  Duration ReserveLogQueueTime(const StoreEvent& event);
  Task<> ShareCores(size_t machine);

  const Parameters& parameters_;
  StoreMeter meter_;
  std::vector<Server> servers_;
  size_t max_pending_bytes_ = 0;
  Duration ended_node_cpu_time_{};
  std::map<size_t, double> stolen_fractions_;  // By machine.
  double opened_connection_count_ = 0;
  LogQueueCapacity log_queue_capacity_;
  TimePoint log_queue_idle_time_;
  uint64_t log_request_count_ = 0;
  // By shard of the store: when its queue of Parameters::store_mib_per_second is empty.
  std::map<size_t, TimePoint> store_idle_times_;
  std::map<std::string, size_t> store_shards_by_key_group_;
  Cluster cluster_;
  SimRuntime runtime_{cluster_.scheduler()};
  TaskScope core_schedulers_{runtime_};
};

}  // namespace deed::sim::load
