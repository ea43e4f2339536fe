#include "sim/gateway/gateway_simulation.h"

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <set>
#include <utility>

#include "runtime/combinators.h"
#include "sim/cluster/cluster.h"
#include "sim/gateway/sim_gateway.h"

namespace deed::sim {
namespace {

constexpr size_t kGatewayCount = 3;
constexpr size_t kClientCount = 4;
constexpr size_t kCallsPerClient = 9;
constexpr uint32_t kMaxTryCount = 8;
constexpr size_t kFaultCount = 6;
constexpr std::chrono::milliseconds kGatewayTimeout = 5s;

// One SDK call, with the answers to all its tries, including those that the client never received.
struct Call {
  ObjectPut put;
  bool is_acknowledged = false;
  std::vector<std::string> committed_versions;
  bool was_refused = false;
  bool was_unavailable_after_commit = false;
};

class GatewaySimulation {
 public:
  explicit GatewaySimulation(uint64_t seed) : cluster_({.latency = kS3Latency, .seed = seed}) {}

  GatewayReport Run() {
    for (size_t index = 0; index < kGatewayCount; ++index) {
      RestartGateway(index);
    }
    for (size_t index = 0; index < kClientCount; ++index) {
      tasks_.Spawn(RunClient(index));
    }
    for (size_t index = 0; index < kFaultCount; ++index) {
      InjectFault();
    }
    const bool have_clients_ended =
        cluster_.scheduler().RunUntil([this] { return tasks_.size() == 0; });
    DEED_CHECK(have_clients_ended);
    cluster_.scheduler().RunFor(1min);  // The abandoned tries end.
    CheckCalls();
    return std::move(report_);
  }

 private:
  Duration GenerateDelay(Duration max_delay) { return GenerateDuration(random_, max_delay); }

  void RestartGateway(size_t index) {
    std::unique_ptr<SimGateway>& gateway = gateways_.at(index);
    if (gateway != nullptr) {
      SimNode& node = gateway->node();
      gateway.reset();
      cluster_.CrashNode(node);
    }
    gateway = std::make_unique<SimGateway>(cluster_.StartNode(fmt::format("node{}", index)));
  }

  void InjectFault() {
    Scheduler& scheduler = cluster_.scheduler();
    scheduler.RunFor(GenerateDelay(2s));
    const size_t index = random_.GenerateBelow(kGatewayCount);
    SimNode& node = gateways_.at(index)->node();
    switch (random_.GenerateBelow(4)) {
      case 0:
        RestartGateway(index);
        return;
      case 1:
        node.runtime().Pause();
        break;
      case 2:
        cluster_.network().SetAllLinks(node.address(), LinkState::kDropping);
        break;
      default:
        cluster_.server().SetFaults({{.drop_reply = 0.3, .late_apply = 0.3}});
    }
    scheduler.RunFor(GenerateDelay(10s));
    if (node.runtime().is_paused()) {
      node.runtime().Resume();
    }
    cluster_.network().RestoreLinks();
    cluster_.server().SetFaults({});
  }

  // Every third call overwrites the client's own key. The others race to create a key.
  Task<> RunClient(size_t client_index) {
    for (size_t call_index = 0; call_index < kCallsPerClient; ++call_index) {
      const bool is_create = call_index % 3 != 0;
      const std::string call_name = fmt::format("client{} call{}", client_index, call_index);
      Call& call = calls_.emplace_back();
      call.put = {.bucket = "bucket",
                  .key = is_create ? fmt::format("created{}", call_index)
                                   : fmt::format("overwritten{}", client_index),
                  .content = call_name,
                  .requires_absence = is_create};
      if (!is_create || random_.GenerateBelow(2) == 0) {
        call.put.invocation = Invocation{.key = call_name};
      }
      co_await RetryCall(call);
    }
  }

  Task<> RetryCall(Call& call) {
    for (uint32_t try_number = 1; try_number <= kMaxTryCount; ++try_number) {
      ObjectPut put = call.put;
      if (put.invocation) {
        put.invocation->try_number = try_number;
        put.invocation->signing_time_ms = cluster_.runtime().GetWallTimeMs();
      }
      const Future<bool> is_final;
      tasks_.Spawn(SendTry(call, std::move(put), is_final));
      co_await Sleep(cluster_.runtime(), 200ms + GenerateDelay(2s));
      const bool is_reply_lost = random_.GenerateBelow(3) == 0;
      if (is_final.IsReady() && !is_reply_lost) {
        call.is_acknowledged = true;
        co_return;
      }
    }
  }

  // A delayed try can arrive after the client's later calls.
  Task<> SendTry(Call& call, ObjectPut put, Future<bool> is_final) {
    co_await Sleep(cluster_.runtime(), GenerateDelay(random_.GenerateBelow(5) == 0 ? 20s : 1ms));
    if (SimGateway* gateway = gateways_.at(random_.GenerateBelow(kGatewayCount)).get()) {
      gateway->node().tasks().Spawn(ServeTry(*gateway, call, std::move(put), std::move(is_final)));
    }
  }

  static Task<> ServeTry(SimGateway& gateway, Call& call, ObjectPut put, Future<bool> is_final) {
    const Result<Outcome> outcome = co_await gateway.PutObject(std::move(put), kGatewayTimeout);
    if (!outcome.ok()) {
      call.was_unavailable_after_commit |= !call.committed_versions.empty();
      co_return;
    }
    if (outcome->kind == OutcomeKind::kCommitted) {
      call.committed_versions.push_back(outcome->parts.at(0).version);
    } else {
      call.was_refused = true;
    }
    is_final.Set(true);
  }

  std::string ReadObject(const ObjectPut& put) {
    SimNode& node = gateways_.front()->node();
    const Result<FileMap> files = node.Run(node.Fetch({put.bucket, put.key}));
    DEED_CHECK(files.ok() || files.code() == StatusCode::kNotFound);
    return files.ok() ? files->begin()->second : "";
  }

  void Expect(bool condition, const Call& call, std::string_view violation) {
    if (!condition) {
      report_.violations.push_back(fmt::format("{} {}", call.put.content, violation));
    }
  }

  void CheckCalls() {
    // By key, the contents of the calls that were acknowledged before a later call was sent.
    std::map<std::string, std::set<std::string>> acknowledged_contents;
    for (const Call& call : calls_) {
      const std::string content = ReadObject(call.put);
      const std::vector<std::string>& versions = call.committed_versions;
      Expect(std::set(versions.begin(), versions.end()).size() <= 1, call, "committed twice");
      if (call.put.requires_absence) {
        const bool is_owner = content == call.put.content;
        Expect(is_owner || versions.empty(), call, "was committed, but is not the object");
        Expect(!is_owner || !call.was_refused, call, "was refused, but is the object");
      } else if (call.is_acknowledged) {
        std::set<std::string>& earlier_contents = acknowledged_contents[call.put.key];
        Expect(!call.was_refused, call, "was refused without a condition");
        Expect(!content.empty() && !earlier_contents.contains(content), call,
               "was overwritten by an earlier call");
        earlier_contents.insert(call.put.content);
      }
      report_.repeated_commit_count += std::max<size_t>(versions.size(), 1) - 1;
      report_.withheld_refusal_count += !call.put.invocation && call.was_unavailable_after_commit;
      report_.refusal_count += call.was_refused;
    }
  }

  Cluster cluster_;
  SeededRandom random_ = cluster_.scheduler().CreateRandom();
  GatewayReport report_;
  std::deque<Call> calls_;
  std::array<std::unique_ptr<SimGateway>, kGatewayCount> gateways_;  // Null during a restart.
  TaskScope tasks_{cluster_.runtime()};
};

}  // namespace

GatewayReport RunGatewaySimulation(uint64_t seed) { return GatewaySimulation(seed).Run(); }

}  // namespace deed::sim
