#include "sim/operation_id_scenario.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <set>
#include <utility>

#include "node/node_components.h"
#include "runtime/combinators.h"
#include "sim/cluster/cluster.h"
#include "sim/random_source.h"
#include "sim/reporter.h"

namespace deed::sim {
namespace {

constexpr size_t kIdNodeCount = 3;
constexpr int kFaultRoundCount = 8;
constexpr size_t kRecentUseCount = 12;
constexpr size_t kDelayedPayloadBytes = 16'000;
// In the order of their names.
constexpr const char* kFirstIdTable = "w.id.a";
constexpr const char* kSecondIdTable = "w.id.b";
constexpr const char* kBusyIdTable = "w.id.t";

// An operation that binds one part name in each of its namespaces. That is its first name, which
// only other uses of its id may share.
struct Use {
  OperationId id;
  std::string part_name;
  std::set<std::string> namespace_names;
  std::string principal;  // Identifies the use in outcomes and parts.
  bool is_reported_committed = false;
  bool is_reported_rejected = false;  // Refused, or an error.
  bool is_reported_aborted = false;
  bool is_reported_reused = false;
  bool is_bound = false;  // By the final state.
};

// The final answer to a wait or an abort.
struct Lookup {
  OperationRequest request;
  bool is_abort = false;
  Result<Outcome> outcome;
};

class OperationIdWorkload final : public Workload {
 public:
  using Workload::Workload;

  void RunFinalCalls() override {
    cluster_.scheduler().RunFor(20s);
    ReuseCommittedIds();
    cluster_.scheduler().RunFor(30s);
  }

  void CheckFinalState() override {
    FindBoundUses();
    CheckUses();
    CheckLookups();
  }

  void StartCall(SimNode& node) override {
    if (uses_.empty() || random_.DrawBool(0.4)) {
      Use& use = AddUse(OperationId::Create(cluster_.runtime().GetWallTimeMs() - id_lag_ms_,
                                            node.runtime().GenerateBytes<16>()));
      if (random_.DrawBool(0.2)) {
        use.id = use.id.AlignWith(*use.namespace_names.begin(),
                                  random_.DrawBool(0.7) ? use.part_name : "");
      }
      return node.tasks().Spawn(Submit(node, use));
    }
    Use& recent =
        uses_[uses_.size() - random_.DrawInteger(1, std::min(uses_.size(), kRecentUseCount))];
    if (random_.DrawBool(0.25)) {
      return node.tasks().Spawn(
          LookUp(node, recent, random_.DrawBool(0.8) ? kBusyIdTable : kFirstIdTable));
    }
    node.tasks().Spawn(Submit(node, random_.DrawBool(0.6) ? AddReuse(recent) : recent));
  }

  void ReuseCommittedIds() {
    SimNode& node = *DrawNode();
    for (size_t index = uses_.size(); index-- > 0;) {
      if (uses_[index].is_reported_committed) {
        node.tasks().Spawn(Submit(node, AddReuse(uses_[index])));
      }
    }
  }

  Use& AddUse(OperationId id) {
    return uses_.emplace_back(
        id, fmt::format("part{}", uses_.size()),
        random_.DrawOneOf<std::set<std::string>>({{kBusyIdTable},
                                                  {kBusyIdTable},
                                                  {kBusyIdTable},
                                                  {kBusyIdTable},
                                                  {kFirstIdTable},
                                                  {kFirstIdTable, kBusyIdTable},
                                                  {kSecondIdTable, kBusyIdTable}}),
        fmt::format("use{}", uses_.size()));
  }

  Use& AddReuse(const Use& original) {
    Use& use = AddUse(original.id);
    if (random_.DrawBool(0.3)) {
      use.part_name = original.part_name;
    }
    return use;
  }

  Task<> Submit(SimNode& node, Use& use) {
    const Result<Upload> upload = co_await node.StageFiles({{"data", content_}});
    if (!CheckStatus("an upload", upload.status())) {
      co_return;
    }
    Transaction transaction{.operation_id = use.id, .timeout = 10s, .principal = use.principal};
    for (const std::string& name : use.namespace_names) {
      transaction.mutations.emplace_back(Put{.namespace_name = name,
                                             .name = use.part_name,
                                             .upload = *upload,
                                             .attributes = {{"use", use.principal}}});
    }
    const Result<Outcome> outcome = co_await node.core().Commit(std::move(transaction));
    reporter_.Trace("{} {} {}: {}", node.address(), use.id.ToString(), use.part_name,
                    outcome.ok() ? GetOutcomeName(outcome->kind) : outcome.status().message());
    use.is_reported_committed |= outcome.ok() && outcome->kind == OutcomeKind::kCommitted;
    use.is_reported_rejected |= outcome.ok() ? outcome->kind == OutcomeKind::kRefused
                                             : !has_all_faults_ || !IsTransient(outcome.code());
    use.is_reported_aborted |= outcome.ok() && outcome->reason == Reason::kAborted;
    // Only the uses of one id share a name.
    reporter_.Check(!outcome.ok() || outcome->reason != Reason::kAlreadyExists,
                    "S220: two operations with id {} and first name {} were executed",
                    use.id.ToString(), use.part_name);
    use.is_reported_reused |= outcome.code() == StatusCode::kOperationIdReused;
  }

 private:
  Task<> LookUp(SimNode& node, const Use& use, std::string namespace_name) {
    const OperationRequest request{
        .home_namespace = namespace_name,
        .operation_id = use.id,
        .timeout = 3s,
        .first_name = random_.DrawBool(0.6) ? std::optional(use.part_name) : std::nullopt};
    const bool is_abort = random_.DrawBool(0.5);
    if (is_abort) {
      aborted_ids_.insert(use.id);
    }
    Result<Outcome> outcome = co_await (is_abort ? node.core().AbortOperation(request)
                                                 : node.core().WaitForOperation(request));
    if (outcome.ok() ? outcome->kind != OutcomeKind::kUnresolved
                     : outcome.code() == StatusCode::kOperationIdReused) {
      reporter_.Trace("{} {} {} in {}: {}", node.address(), use.id.ToString(),
                      request.first_name.value_or("-"), namespace_name,
                      outcome.ok() ? GetOutcomeName(outcome->kind) : outcome.status().message());
      lookups_.emplace_back(request, is_abort, std::move(outcome));
    }
  }

  // Checks that each use is bound in all its namespaces or in none.
  void FindBoundUses() {
    std::map<std::string, size_t> part_counts;  // By principal.
    SimNode& node = *DrawNode();
    for (const char* namespace_name : {kFirstIdTable, kSecondIdTable, kBusyIdTable}) {
      const Result<PartPage> page = node.Run(
          node.core().ListParts(namespace_name, {.limit = 10'000, .include_attributes = true},
                                node.runtime().GetTime() + 60s));
      reporter_.Check(page.ok(), "the final listing failed: {}", page.status().message());
      for (const PartInfo& part : page.ok() ? page->parts : std::vector<PartInfo>()) {
        ++part_counts[part.attributes.value_or(Attributes()).at("use")];
      }
    }
    for (Use& use : uses_) {
      use.is_bound = part_counts[use.principal] > 0;
      reporter_.Check(!use.is_bound || part_counts[use.principal] == use.namespace_names.size(),
                      "promise 2: {} is bound in only some of its namespaces", use.principal);
    }
  }

  void CheckUses() {
    std::map<OperationId, size_t> use_counts;
    std::map<std::pair<OperationId, std::string>, size_t> commit_counts;  // By id and home.
    for (const Use& use : uses_) {
      ++use_counts[use.id];
    }
    for (const Use& use : uses_) {
      const std::string& home = *use.namespace_names.begin();
      reporter_.Check(use.is_bound ? !use.is_reported_rejected : !use.is_reported_committed,
                      "promise 3: {} is {}, against an answer to operation {}", use.principal,
                      use.is_bound ? "bound" : "absent", use.id.ToString());
      reporter_.Check(!use.is_reported_aborted || aborted_ids_.contains(use.id),
                      "S140: operation {} was reported as aborted without an abort",
                      use.id.ToString());
      reporter_.Check(!use.is_reported_reused || use_counts[use.id] > 1,
                      "S220: the only use of operation id {} was reported as a reuse",
                      use.id.ToString());
      reporter_.Check(!use.is_bound || use.id.PermitsHome(home),
                      "S111: the aligned id {} has committed in another home", use.id.ToString());
      if (use.is_bound && ++commit_counts[{use.id, home}] > 1) {
        cluster_.runtime().Count<"sim.ids_with_two_commits">();
      }
    }
  }

  // Returns true if a use that `request` may ask about is bound. Of these, `principal` selects one.
  bool HasBoundUse(const OperationRequest& request,
                   const std::optional<std::string>& principal = {}) const {
    return std::ranges::any_of(uses_, [&](const Use& use) {
      return use.is_bound && use.id == request.operation_id &&
             use.part_name == request.first_name.value_or(use.part_name) &&
             (principal ? use.principal == principal
                        : use.namespace_names.contains(request.home_namespace));
    });
  }

  void CheckLookups() {
    for (const auto& [request, is_abort, outcome] : lookups_) {
      const OperationId& id = request.operation_id;
      const bool is_committed = outcome.ok() && outcome->kind == OutcomeKind::kCommitted;
      if (is_committed) {
        reporter_.Check(
            HasBoundUse(request, outcome->principal),
            "S220: a lookup of operation {} with first name {} has reported the commit of {}",
            id.ToString(), request.first_name.value_or("-"), outcome->principal);
      } else if (request.first_name || (is_abort && outcome.ok())) {
        // Without a first name, a wait may follow the claim of one use while another commits.
        reporter_.Check(
            !HasBoundUse(request),
            "promise 3: operation {} has committed in {}, where it was reported rejected",
            id.ToString(), request.home_namespace);
      }
      if (outcome.ok()) {
        const std::string& home = outcome->home_namespace;
        reporter_.Check(id.IsAligned() ? id.PermitsHome(home)
                                       : home.empty() == (outcome->reason == Reason::kAborted),
                        "S111: operation {} was reported {} with home \"{}\"", id.ToString(),
                        GetOutcomeName(outcome->kind), home);
      }
    }
  }

  const std::string content_ = std::string(has_all_faults_ ? 100 : kDelayedPayloadBytes, 'x');
  const uint64_t id_lag_ms_ = random_.DrawOneOf({0, 20'000});
  std::deque<Use> uses_;
  std::vector<Lookup> lookups_;
  std::set<OperationId> aborted_ids_;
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
    workload_.emplace(WorkloadEnvironment{cluster_, reporter_, random_,
                                          [this] { return nodes_.front(); },
                                          cluster_.StartNode("reader", NodeMode::kReadOnly)});
    for (int round = 0; round < kFaultRoundCount; ++round) {
      RunCalls(random_.DrawDuration(300ms, 2s));
      DisturbNode(random_.DrawElement(nodes_));
    }
    RunCalls(3s);
    workload_->RunFinalCalls();
    workload_->CheckFinalState();
    return {.violations = reporter_.violations(), .counters = cluster_.GetCounters()};
  }

 private:
  void DelayPayloads() {
    cluster_.network().SetOptions(
        {.delay_probability = 1, .max_delay = 20s, .min_delayed_bytes = kDelayedPayloadBytes});
  }

  void RunCalls(Duration duration) {
    const TimePoint end_time = cluster_.scheduler().GetTime() + duration;
    while (cluster_.scheduler().GetTime() < end_time) {
      workload_->StartCall(*random_.DrawElement(nodes_));
      cluster_.scheduler().RunFor(random_.DrawDuration(5ms, 150ms));
    }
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
        Use& use = *uses.emplace_back(&workload_->AddUse(node.core().CreateOperationId()));
        submissions.emplace_back(&node, workload_->Submit(node, use));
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
        node.tasks().Spawn(workload_->Submit(node, is_reuse ? workload_->AddReuse(*use) : *use));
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

  RandomSource random_;
  std::optional<OperationIdWorkload> workload_;  // It outlives its calls on the nodes.
  Cluster cluster_;
  Reporter reporter_;
  std::vector<SimNode*> nodes_;
};

}  // namespace

std::unique_ptr<Workload> CreateOperationIdWorkload(WorkloadEnvironment environment) {
  return std::make_unique<OperationIdWorkload>(std::move(environment));
}

SeedResult RunOperationIdScenario(uint64_t seed, bool is_tracing) {
  return OperationIdScenario(seed, is_tracing).Run();
}

}  // namespace deed::sim
