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
constexpr size_t kKeysPerSequence = 4;
constexpr uint32_t kMaxTryCount = 8;
constexpr size_t kFaultCount = 6;
constexpr std::chrono::milliseconds kGatewayTimeout = 5s;

// One SDK call, with the answers to all its tries, including those that the client never received.
struct Call {
  WriteTry write;
  bool is_acknowledged = false;
  std::vector<std::string> committed_versions;
  bool was_refused = false;
  bool was_unavailable_after_commit = false;
  // For a call of RunSequence: the later of the two calls on its key.
  const Call* last_call = nullptr;
};

class GatewaySimulation {
 public:
  explicit GatewaySimulation(uint64_t seed) : cluster_({.latency = kS3Latency, .seed = seed}) {}

  GatewayReport Run(const NetworkOptions& network_options) {
    for (size_t index = 0; index < kGatewayCount; ++index) {
      RestartGateway(index);
    }
    SimGateway& gateway = *gateways_.front();
    copy_source_ =
        gateway.node().Run(gateway.WriteObject({"bucket", "source", "source"}, 1min))->parts.at(0);
    cluster_.network().SetOptions(network_options);
    for (size_t index = 0; index < kClientCount; ++index) {
      tasks_.Spawn(RunClient(index));
      tasks_.Spawn(RunSequence(index));
    }
    for (size_t index = 0; index < kFaultCount; ++index) {
      InjectFault();
    }
    const bool have_clients_ended =
        cluster_.scheduler().RunUntil([this] { return tasks_.size() == 0; });
    DEED_CHECK(have_clients_ended);
    cluster_.network().SetOptions({});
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
      call.write = {.bucket = "bucket",
                    .key = is_create ? fmt::format("created{}", call_index)
                                     : fmt::format("overwritten{}", client_index),
                    .content = call_name,
                    .requires_absence = is_create};
      if (!is_create || random_.GenerateBelow(2) == 0) {
        call.write.invocation =
            Invocation{.key = call_name, .may_collide = is_create && random_.GenerateBelow(2) == 0};
      }
      co_await RetryCall(call);
    }
  }

  // Writes each key twice, so that its final state shows a late execution of the first call.
  Task<> RunSequence(size_t client_index) {
    for (size_t key_index = 0; key_index < kKeysPerSequence; ++key_index) {
      Call& first = calls_.emplace_back();
      Call& last = calls_.emplace_back();
      first.write = GenerateWrite(fmt::format("sequence{} key{}", client_index, key_index));
      // Only a deletion makes the condition of a create hold again.
      last.write = {"bucket", first.write.key, first.write.requires_absence ? "" : "later"};
      first.last_call = last.last_call = &last;
      co_await RetryCall(first);
      co_await RetryCall(last);
    }
  }

  WriteTry GenerateWrite(const std::string& key) {
    WriteTry write{"bucket", key, "earlier"};
    switch (random_.GenerateBelow(4)) {
      case 0:
        write.requires_absence = true;
        break;
      case 1:
        write.copy_source = copy_source_;
        break;
      case 2:
        write.content.clear();
        break;
      default:
        break;
    }
    if (random_.GenerateBelow(2) == 0) {
      write.invocation = Invocation{.key = key, .may_collide = random_.GenerateBelow(3) != 0};
    }
    return write;
  }

  Task<> RetryCall(Call& call) {
    for (uint32_t try_number = 1; try_number <= kMaxTryCount; ++try_number) {
      WriteTry write = call.write;
      if (write.invocation) {
        write.invocation->try_number = try_number;
        write.invocation->signing_time_ms = cluster_.runtime().GetWallTimeMs();
      }
      const auto caller = std::make_shared<SimCaller>();
      write.caller = caller;
      const Future<bool> is_final;
      tasks_.Spawn(SendTry(call, std::move(write), is_final));
      co_await Sleep(cluster_.runtime(), 200ms + GenerateDelay(2s));
      // An invocation id must suffice, because a proxy may keep its own connection open.
      if (!call.write.invocation || random_.GenerateBelow(4) == 0) {
        caller->Disconnect();
      }
      const bool is_reply_lost = random_.GenerateBelow(3) == 0;
      if (is_final.IsReady() && !is_reply_lost) {
        call.is_acknowledged = true;
        co_return;
      }
    }
  }

  // A delayed try can arrive after the client's later calls.
  Task<> SendTry(Call& call, WriteTry write, Future<bool> is_final) {
    co_await Sleep(cluster_.runtime(), GenerateDelay(random_.GenerateBelow(5) == 0 ? 20s : 1ms));
    if (SimGateway* gateway = gateways_.at(random_.GenerateBelow(kGatewayCount)).get()) {
      gateway->node().tasks().Spawn(
          ServeTry(*gateway, call, std::move(write), std::move(is_final)));
    }
  }

  static Task<> ServeTry(SimGateway& gateway, Call& call, WriteTry write, Future<bool> is_final) {
    const Result<Outcome> outcome = co_await gateway.WriteObject(std::move(write), kGatewayTimeout);
    if (!outcome.ok()) {
      call.was_unavailable_after_commit |= !call.committed_versions.empty();
      co_return;
    }
    if (outcome->kind == OutcomeKind::kCommitted) {
      call.committed_versions.push_back(call.write.content.empty() ? ""
                                                                   : outcome->parts.at(0).version);
    } else {
      call.was_refused = true;
    }
    is_final.Set(true);
  }

  std::string ReadObject(const WriteTry& write) {
    SimNode& node = gateways_.front()->node();
    const Result<FileMap> files = node.Run(node.Fetch({write.bucket, write.key}));
    DEED_CHECK(files.ok() || files.code() == StatusCode::kNotFound);
    return files.ok() ? files->begin()->second : "";
  }

  void Expect(bool condition, const Call& call, std::string_view violation) {
    if (!condition) {
      report_.violations.push_back(fmt::format("the write of '{}' to '{}' {}", call.write.content,
                                               call.write.key, violation));
    }
  }

  void CheckSequenceCall(const Call& call, const std::string& content) {
    const Call& last = *call.last_call;
    if (&call != &last && call.is_acknowledged && last.is_acknowledged) {
      Expect(content == last.write.content, call, "undid a later acknowledged write");
      ++report_.checked_sequence_count;
    }
    Expect(!call.was_refused, call, "was refused, but had no contender");
  }

  void CheckCalls() {
    // By key, the contents of the calls that were acknowledged before a later call was sent.
    std::map<std::string, std::set<std::string>> acknowledged_contents;
    for (const Call& call : calls_) {
      const std::string content = ReadObject(call.write);
      const std::vector<std::string>& versions = call.committed_versions;
      // Without an invocation id, each try of an unconditional write is an operation of its own.
      if (call.write.invocation || call.write.requires_absence) {
        Expect(std::set(versions.begin(), versions.end()).size() <= 1, call, "committed twice");
      }
      if (call.last_call != nullptr) {
        CheckSequenceCall(call, content);
      } else if (call.write.requires_absence) {
        const bool is_owner = content == call.write.content;
        Expect(is_owner || versions.empty(), call, "was committed, but is not the object");
        Expect(!is_owner || !call.was_refused, call, "was refused, but is the object");
      } else if (call.is_acknowledged) {
        std::set<std::string>& earlier_contents = acknowledged_contents[call.write.key];
        Expect(!call.was_refused, call, "was refused without a condition");
        Expect(!content.empty() && !earlier_contents.contains(content), call,
               "was overwritten by an earlier call");
        earlier_contents.insert(call.write.content);
      }
      report_.repeated_commit_count += std::max<size_t>(versions.size(), 1) - 1;
      report_.withheld_refusal_count += !call.write.invocation && call.was_unavailable_after_commit;
      report_.refusal_count += call.was_refused;
    }
  }

  Cluster cluster_;
  SeededRandom random_ = cluster_.scheduler().CreateRandom();
  GatewayReport report_;
  BoundName copy_source_;
  std::deque<Call> calls_;
  std::array<std::unique_ptr<SimGateway>, kGatewayCount> gateways_;  // Null during a restart.
  TaskScope tasks_{cluster_.runtime()};
};

}  // namespace

GatewayReport RunGatewaySimulation(uint64_t seed) {
  GatewayReport report = GatewaySimulation(seed).Run({});
  // S92: a forwarded copy can then overtake its abort, or outlive its gateway.
  for (const std::string& violation :
       GatewaySimulation(seed).Run({.delay_probability = 0.1, .max_delay = 20s}).violations) {
    report.violations.push_back("with delayed peer messages, " + violation);
  }
  return report;
}

}  // namespace deed::sim
