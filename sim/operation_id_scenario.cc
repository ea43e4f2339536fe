#include "sim/operation_id_scenario.h"

#include <algorithm>
#include <deque>
#include <set>

#include "node/node_components.h"
#include "runtime/combinators.h"
#include "sim/cluster/cluster.h"
#include "sim/cluster/forgotten_claim.h"
#include "sim/random_source.h"
#include "sim/reporter.h"

namespace deed::sim {
namespace {

constexpr size_t kIdNodeCount = 3;
constexpr int kFaultRoundCount = 8;
constexpr size_t kRecentUseCount = 12;

// An operation that binds its own part name in each of its namespaces.
struct Use {
  OperationId id;
  std::string part_name;
  std::set<std::string> namespace_names;
  bool is_reported_committed = false;
  bool is_reported_rejected = false;  // Refused, or an error.
  bool is_reported_aborted = false;
};

// The final outcome of a wait or an abort.
struct Lookup {
  OperationId id;
  std::string namespace_name;
  Outcome outcome;
};

class OperationIdScenario {
 public:
  OperationIdScenario(uint64_t seed, bool is_tracing)
      : random_(SeededRandom(~seed, 0)),
        cluster_({.latency = kS3Latency, .seed = seed}),
        reporter_(cluster_.scheduler(), is_tracing) {
    NodeConfig& config = cluster_.default_config();
    config.options.collector.is_enabled = false;
    config.options.pool_settings.member_shard_count = 1;
    config.options.max_shard_count = random_.DrawOneOf({2, 3, 5});
    config.options.split_load = random_.DrawOneOf({1, 4, 16});
    config.options.join_delay = random_.DrawMilliseconds(200ms, 20s);
    config.tuning.sharding.max_shards_per_server = 4;
    config.tuning.sharding.min_split_interval = config.tuning.sharding.load_interval;
  }

  SeedResult Run() {
    for (size_t index = 0; index < kIdNodeCount; ++index) {
      nodes_.push_back(&cluster_.StartNode(fmt::format("n{}", index)));
    }
    for (int round = 0; round < kFaultRoundCount; ++round) {
      RunCalls(random_.DrawDuration(300ms, 2s));
      DisturbNode(random_.DrawElement(nodes_));
    }
    RunCalls(3s);
    ForgetClaim();
    cluster_.scheduler().RunFor(20s);
    ReuseCommittedIds();
    cluster_.scheduler().RunFor(30s);
    CheckAnswers(ListCommittedUses());
    return {.violations = reporter_.violations(), .counters = cluster_.GetCounters()};
  }

 private:
  inline static const std::string kContent = std::string(16'000, 'x');

  void DelayPayloads() {
    cluster_.network().SetOptions(
        {.delay_probability = 1, .max_delay = 20s, .min_delayed_bytes = kContent.size()});
  }

  void RunCalls(Duration duration) {
    const TimePoint end_time = cluster_.scheduler().GetTime() + duration;
    while (cluster_.scheduler().GetTime() < end_time) {
      StartCall(*random_.DrawElement(nodes_));
      cluster_.scheduler().RunFor(random_.DrawDuration(5ms, 150ms));
    }
  }

  void StartCall(SimNode& node) {
    if (uses_.empty() || random_.DrawBool(0.4)) {
      Use& use = AddUse(OperationId::Create(node.runtime().GetWallTimeMs() - id_lag_ms_,
                                            node.runtime().GenerateBytes<16>()));
      if (random_.DrawBool(0.2)) {
        use.id = use.id.AlignWith(*use.namespace_names.begin(),
                                  random_.DrawBool(0.7) ? use.part_name : "");
      }
      return node.tasks().Spawn(Submit(node, use));
    }
    Use& recent =
        uses_[uses_.size() - random_.DrawInteger(1, std::min(uses_.size(), kRecentUseCount))];
    if (random_.DrawBool(0.15)) {
      return node.tasks().Spawn(LookUp(node, recent.id, random_.DrawBool(0.8) ? "t" : "a"));
    }
    node.tasks().Spawn(Submit(node, random_.DrawBool(0.6) ? AddUse(recent.id) : recent));
  }

  void ForgetClaim() {
    SimNode& node = *nodes_.front();
    const OperationId id = node.core().CreateOperationId();
    if (const std::optional<pb::ShardMap> map = StoreClaimLease(nodes_, "t", id)) {
      node.Run(SubmitWithoutClaim(node, *map, AddUse(id)));
    }
    if (random_.DrawBool(0.5)) {
      ReleaseShards(*random_.DrawElement(nodes_));
    }
  }

  void ReuseCommittedIds() {
    SimNode& node = *nodes_.front();
    for (size_t index = uses_.size(); index-- > 0;) {
      if (uses_[index].is_reported_committed) {
        node.tasks().Spawn(Submit(node, AddUse(uses_[index].id)));
      }
    }
  }

  Use& AddUse(OperationId id) {
    return uses_.emplace_back(
        id, fmt::format("part{}", uses_.size()),
        random_.DrawOneOf<std::set<std::string>>({{"t"}, {"t"}, {"t"}, {"t"}, {"a"}, {"a", "t"}}));
  }

  // The node still answers its peers for a while, but none of its records takes effect.
  void DisturbNode(SimNode*& node) {
    const std::string server_id = node->address();
    reporter_.Trace("{} cannot write", server_id);
    cluster_.server().SetFaults(
        {{.methods = {StoreMethod::kPut}, .client = server_id, .error_before_apply = 1}});
    RunCalls(random_.DrawDuration(30ms, 3s));
    const std::vector<Use*> delayed_uses = StartDelayedUses(*node);
    const bool crashes = random_.DrawBool(0.7);
    if (crashes) {
      reporter_.Trace("{} crashes", server_id);
      cluster_.CrashNode(*node);
    }
    cluster_.server().SetFaults({});
    if (crashes) {
      node = &cluster_.StartNode(server_id);
    }
    if (delayed_uses.size() > 1) {
      ReuseAndRetry(delayed_uses);
    }
    if (random_.DrawBool(0.4)) {
      RunCalls(random_.DrawDuration(100ms, 1s));
      ReleaseShards(*random_.DrawElement(nodes_));
    }
  }

  // These operations arrive long after their claims. Their ids may be ahead of all others, and then
  // move to a new generation meanwhile.
  std::vector<Use*> StartDelayedUses(const SimNode& victim) {
    std::vector<Use*> uses;
    std::vector<std::pair<SimNode*, Task<>>> submissions;
    for (const size_t count = random_.DrawOneOf({1, 1, 8}); uses.size() < count;) {
      if (SimNode& node = *random_.DrawElement(nodes_); &node != &victim) {
        Use& use = *uses.emplace_back(&AddUse(node.core().CreateOperationId()));
        const std::optional<pb::ShardMap> map =
            has_claim_leases_ ? StoreClaimLease(nodes_, "t", use.id) : std::nullopt;
        submissions.emplace_back(&node,
                                 map ? SubmitWithoutClaim(node, *map, use) : Submit(node, use));
      }
    }
    DelayPayloads();
    for (auto& [node, submission] : submissions) {
      node->tasks().Spawn(std::move(submission));
    }
    cluster_.scheduler().RunFor(10ms);
    cluster_.network().SetOptions({});
    return uses;
  }

  // Each reuse gets its claim, but does not reach its home before the retry of the first use.
  void ReuseAndRetry(const std::vector<Use*>& uses) {
    DelayPayloads();
    for (const bool is_reuse : {true, false}) {
      for (Use* use : uses) {
        SimNode& node = *random_.DrawElement(nodes_);
        node.tasks().Spawn(Submit(node, is_reuse ? AddUse(use->id) : *use));
      }
      cluster_.scheduler().RunFor(random_.DrawDuration(300ms, 1s));
    }
    cluster_.network().SetOptions({});
  }

  void ReleaseShards(SimNode& node) {
    reporter_.Trace("{} releases its shards", node.address());
    if (const SessionPointer session = node.core().components().own_log.GetSession()) {
      const auto shards = session->shards();
      for (const auto& [id, shard] : shards) {
        node.tasks().Spawn(ReleaseShard(node, session, shard));
      }
    }
  }

  static Task<> ReleaseShard(SimNode& node, SessionPointer session, ShardLeaderPointer shard) {
    std::ignore = co_await session->Release(shard, node.runtime().GetTime() + 10s, "");
  }

  static Task<> SubmitWithoutClaim(SimNode& node, pb::ShardMap map, Use& use) {
    use.namespace_names = {"t"};
    const Put put{"t", use.part_name, *co_await node.StageFiles({{"data", kContent}})};
    use.is_reported_committed |= co_await CommitWithoutClaim(node, std::move(map), put, use.id);
  }

  Task<> Submit(SimNode& node, Use& use) {
    const Upload upload = *co_await node.StageFiles({{"data", kContent}});
    Transaction transaction{.operation_id = use.id, .timeout = 10s};
    for (const std::string& name : use.namespace_names) {
      transaction.mutations.emplace_back(Put{name, use.part_name, upload});
    }
    const Result<Outcome> outcome = co_await node.core().Commit(std::move(transaction));
    reporter_.Trace("{} {} {}: {}", node.address(), use.id.ToString(), use.part_name,
                    outcome.ok() ? GetOutcomeName(outcome->kind) : outcome.status().message());
    use.is_reported_committed |= outcome.ok() && outcome->kind == OutcomeKind::kCommitted;
    use.is_reported_rejected |= !outcome.ok() || outcome->kind == OutcomeKind::kRefused;
    use.is_reported_aborted |= outcome.ok() && outcome->reason == Reason::kAborted;
  }

  Task<> LookUp(SimNode& node, OperationId id, std::string namespace_name) {
    const OperationRequest request{namespace_name, id, 3s};
    const bool is_abort = random_.DrawBool(0.5);
    if (is_abort) {
      aborted_ids_.insert(id);
    }
    const Result<Outcome> outcome = co_await (is_abort ? node.core().AbortOperation(request)
                                                       : node.core().WaitForOperation(request));
    if (outcome.ok() && outcome->kind != OutcomeKind::kUnresolved) {
      reporter_.Trace("{} {} in {}: {}", node.address(), id.ToString(), namespace_name,
                      GetOutcomeName(outcome->kind));
      lookups_.emplace_back(id, std::move(namespace_name), *outcome);
    }
  }

  // By id and namespace. Checks that each has one use.
  using UseMap = std::map<std::pair<OperationId, std::string>, std::string>;
  UseMap ListCommittedUses() {
    UseMap part_names;
    SimNode& node = *nodes_.front();
    for (const char* namespace_name : {"a", "t"}) {
      const Result<PartPage> page = node.Run(
          node.core().ListParts(namespace_name, {.limit = 10'000}, node.runtime().GetTime() + 60s));
      reporter_.Check(page.ok(), "the final listing failed: {}", page.status().message());
      for (const PartInfo& part : page.ok() ? page->parts : std::vector<PartInfo>()) {
        const auto [entry, is_new] =
            part_names.try_emplace({part.operation_id, namespace_name}, part.name);
        reporter_.Check(is_new, "S48: operation id {} has committed both {} and {} in {}",
                        part.operation_id.ToString(), entry->second, part.name, namespace_name);
      }
    }
    return part_names;
  }

  void CheckAnswers(const UseMap& part_names) {
    for (const Use& use : uses_) {
      const std::string& home = *use.namespace_names.begin();
      const auto entry = part_names.find({use.id, home});
      const bool is_committed = entry != part_names.end() && entry->second == use.part_name;
      reporter_.Check(is_committed ? !use.is_reported_rejected : !use.is_reported_committed,
                      "promise 3: {} is {}, against an answer to operation {}", use.part_name,
                      is_committed ? "bound" : "absent", use.id.ToString());
      reporter_.Check(!use.is_reported_aborted || aborted_ids_.contains(use.id),
                      "S140: operation {} was reported as aborted without an abort",
                      use.id.ToString());
      reporter_.Check(!is_committed || use.id.PermitsHome(home),
                      "S111: the aligned id {} has committed in another home", use.id.ToString());
    }
    for (const auto& [id, namespace_name, outcome] : lookups_) {
      const bool is_refused = outcome.kind == OutcomeKind::kRefused;
      reporter_.Check(!is_refused || !part_names.contains({id, namespace_name}),
                      "promise 3: operation {} has committed in {}, where it was reported refused",
                      id.ToString(), namespace_name);
      const std::string& home = outcome.home_namespace;
      reporter_.Check(id.IsAligned() ? id.PermitsHome(home) : home.empty() == is_refused,
                      "S111: operation {} was reported {} with home \"{}\"", id.ToString(),
                      GetOutcomeName(outcome.kind), home);
    }
  }

  RandomSource random_;
  const uint64_t id_lag_ms_ = random_.DrawOneOf({0, 20'000});
  const bool has_claim_leases_ = random_.DrawBool(0.5);  // As release 0.5 has left them.
  std::deque<Use> uses_;
  std::vector<Lookup> lookups_;
  std::set<OperationId> aborted_ids_;
  Cluster cluster_;
  Reporter reporter_;
  std::vector<SimNode*> nodes_;
};

}  // namespace

SeedResult RunOperationIdScenario(uint64_t seed, bool is_tracing) {
  return OperationIdScenario(seed, is_tracing).Run();
}

}  // namespace deed::sim
