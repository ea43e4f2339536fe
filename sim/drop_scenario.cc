#include "sim/drop_scenario.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <set>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/shard_map.h"
#include "format/shard_name.h"
#include "node/node_components.h"
#include "runtime/combinators.h"
#include "service/restore.h"
#include "sim/cluster/cluster.h"
#include "sim/idle_check.h"
#include "sim/pool_check.h"
#include "sim/random_source.h"
#include "sim/reporter.h"

namespace deed::sim {
namespace {

constexpr std::array kDropNamespaces = {"w.drop.a", "w.drop.b", "w.drop.c"};
constexpr int kDropRoundCount = 30;
constexpr std::chrono::milliseconds kDropViewLease = 4min;
constexpr const char* kWriteAttribute = "write";

// The value of kWriteAttribute by part name. It is also the content of the part's file.
using WritesByName = std::map<std::string, std::string>;

struct ModelTable {
  bool operator==(const ModelTable&) const = default;

  WritesByName parts;
  bool is_deleted = false;
};

using ModelPool = std::map<std::string, ModelTable>;

// Each overload returns false if the mutation is refused.
struct ModelMutator {
  bool operator()(const Put& put) const {
    pool[put.namespace_name].parts[put.name] = put.attributes.at(kWriteAttribute);
    return !pool[put.namespace_name].is_deleted;
  }
  bool operator()(const Drop& drop) const {
    std::erase_if(pool[drop.namespace_name].parts,
                  [&](const auto& entry) { return entry.first.starts_with(drop.prefix); });
    return true;
  }
  bool operator()(const DeleteNamespace& deletion) const {
    pool[deletion.namespace_name] = {.is_deleted = true};
    return true;
  }
  bool operator()(const SetProperties& change) const {
    pool[change.namespace_name].is_deleted = false;
    return true;
  }
  bool operator()(const RenameNamespace& rename) const {
    std::swap(pool[rename.namespace_name], pool[rename.to_namespace]);
    return pool[rename.namespace_name].is_deleted && !pool[rename.to_namespace].is_deleted;
  }
  bool operator()(const ExchangeNamespaces& exchange) const {
    std::swap(pool[exchange.namespace_name], pool[exchange.to_namespace]);
    return !pool[exchange.namespace_name].is_deleted && !pool[exchange.to_namespace].is_deleted;
  }
  bool operator()(const Snapshot& snapshot) const {
    const ModelTable& source = snapshot_sources.at(snapshot.namespace_name);
    return std::exchange(pool[snapshot.to_namespace], source) == ModelTable() && !source.is_deleted;
  }
  bool operator()(const auto& /*other*/) const { return false; }

  ModelPool& pool;
  const ModelPool& snapshot_sources;  // A snapshot reads its source at any instant of its call.
};

struct ModelCall {
  std::vector<Mutation> mutations;
  Outcome outcome = {};
  // The parts that the first mutation has dropped, in each order that explains the round.
  std::set<WritesByName> dropped_parts = {};
};

// Returns the drop that the first mutation of `call` is or implies.
std::optional<Drop> FindFirstDrop(const ModelCall& call) {
  if (const auto* deletion = std::get_if<DeleteNamespace>(&call.mutations.front())) {
    return Drop{deletion->namespace_name, "", deletion->is_permanent};
  }
  const auto* drop = std::get_if<Drop>(&call.mutations.front());
  return drop == nullptr ? std::nullopt : std::optional(*drop);
}

class DropWorkload final : public Workload {
 public:
  using Workload::Workload;

  void CreateTables() override {
    for (const char* name : kDropNamespaces) {
      cluster_.runtime().Run(RunRound({{{CreatePropertyChange(name)}}}));
    }
    for (const char* name : kDropNamespaces) {
      cluster_.runtime().Run(RunRound({{CreatePuts(name, "k1/")}, {CreatePuts(name, "k2/")}}));
    }
  }

  Task<> RunRandomRound() {
    std::vector<ModelCall> calls(random_.DrawOneOf({1, 2, 2}));
    for (ModelCall& call : calls) {
      call.mutations = DrawMutations();
    }
    co_await RunRound(std::move(calls));
    if (random_.DrawBool(0.1) && !undoable_calls_.empty()) {  // Its purge may still run.
      co_await CheckUndo(undoable_calls_.back());
      undoable_calls_.pop_back();
    }
  }

  Task<bool> RunSerialCalls() override {
    while (!is_stopping_) {
      co_await (random_.DrawBool(0.2) ? CheckViewAcrossRounds() : RunRandomRound());
      co_await Sleep(cluster_.runtime(), random_.DrawDuration(1ms, 1s));
    }
    co_return true;
  }

  void RunFinalCalls() override {
    SimRuntime& runtime = cluster_.runtime();
    for (const char* name : kDropNamespaces) {  // Only a leader purges.
      runtime.Run(RunRound({{{Drop{name, "none"}}}}));
    }
    cluster_.scheduler().RunFor(40s);  // The purges end, and the idle tables are joined.
    CheckFinalState();
    for (const ModelCall& call : undoable_calls_) {
      runtime.Run(CheckUndo(call));
    }
  }

  void CheckFinalState() override {
    reporter_.Check(cluster_.runtime().Run(ReadPool()) == pool_,
                    "promise 1: the parts of an idle table have changed");
    for (const auto& [name, table] : pool_) {
      cluster_.runtime().Run(CheckFiles(name, table.parts));
    }
  }

 private:
  // Returns the first result of `call` that no fault explains. `call` receives its timeout.
  template <typename T>
  Task<Result<T>> CallNode(
      std::function<Task<Result<T>>(SimNode&, std::chrono::milliseconds)> call) {
    const std::chrono::milliseconds timeout = has_all_faults_ && !is_stopping_ ? 5s : 10min;
    const auto is_final = [this](const Result<T>& result) {
      if constexpr (std::is_same_v<T, Outcome>) {
        if (result.ok()) {
          return !has_all_faults_ || IsResolved(result);
        }
      }
      return !has_all_faults_ || !IsTransient(result.code());
    };
    return CallUntilFinal<Result<T>>([call, timeout](SimNode& node) { return call(node, timeout); },
                                     is_final, timeout + 5s);
  }

  Mutation CreatePropertyChange(std::string namespace_name) {
    return SetProperties{.namespace_name = std::move(namespace_name),
                         .properties = {{}, random_.DrawOneOf<uint32_t>({0, 0, 1, 2}), delimiter_},
                         .overwrite = true};
  }

  std::vector<Mutation> CreatePuts(const std::string& name, const std::string& prefix) {
    std::vector<Mutation> puts;
    for (size_t count = random_.DrawInteger(1, max_put_count_); puts.size() < count;) {
      puts.emplace_back(Put{.namespace_name = name,
                            .name = fmt::format("{}{}", prefix, puts.size()),
                            .overwrite = true,
                            .attributes = {{kWriteAttribute, std::to_string(++write_count_)}}});
    }
    return puts;
  }

  std::string DrawUsedPrefix(const WritesByName& parts) {
    const auto offset = static_cast<ptrdiff_t>(random_.DrawInteger(0, parts.size() - 1));
    return std::next(parts.begin(), offset)->first.substr(0, 3);
  }

  std::vector<Mutation> DrawMutations() {
    const size_t index = random_.DrawInteger(0, 2);
    const std::string name = kDropNamespaces.at(index);
    const std::string other_name = kDropNamespaces.at((index + random_.DrawInteger(1, 2)) % 3);
    const bool is_permanent = random_.DrawBool(0.3);
    const uint64_t percent = random_.DrawInteger(0, 99);
    const std::string prefix = percent < 40 || pool_[name].parts.empty()
                                   ? fmt::format("k{}/", random_.DrawInteger(1, 3))
                                   : DrawUsedPrefix(pool_[name].parts);
    if (pool_[name].is_deleted && percent < 80) {
      return {percent < 40 ? CreatePropertyChange(name) : RenameNamespace{other_name, name}};
    }
    if (percent < 40 || (pool_[name].parts.empty() && percent < 60)) {
      return CreatePuts(name, prefix);
    }
    if (percent < 65) {
      std::vector<Mutation> mutations{Drop{name, percent < 60 ? prefix : "", is_permanent}};
      if (!pool_[name].is_deleted && random_.DrawBool(0.4)) {  // It may start a join at once.
        mutations.push_back(CreatePropertyChange(name));
      }
      return mutations;
    }
    if (percent < 70) {
      return {DeleteNamespace{name, std::nullopt, is_permanent}};
    }
    if (percent < 76) {
      return {CreatePropertyChange(name)};
    }
    if (percent < 80) {
      return {Snapshot{name, other_name}};
    }
    return {percent < 85 ? Mutation(RenameNamespace{name, other_name})
                         : ExchangeNamespaces{name, other_name}};
  }

  static Task<Result<Outcome>> StageAndCommit(SimNode& node, Transaction transaction,
                                              Duration delay) {
    for (Mutation& mutation : transaction.mutations) {
      if (auto* put = std::get_if<Put>(&mutation)) {
        DEED_CO_ASSIGN_OR_RETURN(
            put->upload, co_await node.StageFiles({{"data", put->attributes.at(kWriteAttribute)}}));
      }
    }
    co_await Sleep(node.runtime(), delay);
    co_return co_await node.core().Commit(std::move(transaction));
  }

  Task<bool> CommitCall(ModelCall& call) {
    // With faults, the tries on several nodes need one id.
    const std::optional<OperationId> id =
        has_all_faults_ ? std::optional(store_reader_->core().CreateOperationId()) : std::nullopt;
    const Duration delay = random_.DrawDuration(1ms, 200ms);
    const Result<Outcome> outcome = co_await CallNode<Outcome>(
        [mutations = call.mutations, id, delay](SimNode& node, std::chrono::milliseconds timeout) {
          return StageAndCommit(node, {mutations, id, timeout}, delay);
        });
    call.outcome = outcome.ok() ? *outcome : Outcome{.message = outcome.status().message()};
    reporter_.Trace("{} mutations, the first of type {}, in {}: {} {}", call.mutations.size(),
                    call.mutations.front().index(), GetHomeNamespace(call.mutations),
                    GetOutcomeName(call.outcome.kind), call.outcome.message);
    co_return reporter_.Check(outcome.ok() && outcome->kind != OutcomeKind::kUnresolved,
                              "a transaction has no outcome: {}", call.outcome.message);
  }

  Task<WritesByName> ListWrites(std::string namespace_name, std::string revision = "") {
    ListOptions options{.limit = 10'000};
    options.revision = std::move(revision);
    options.include_attributes = true;
    const Result<PartPage> page = co_await CallNode<PartPage>([=](SimNode& node, Duration timeout) {
      return node.core().ListParts(namespace_name, options, node.runtime().GetTime() + timeout);
    });
    WritesByName writes;
    if (reporter_.Check(page.ok(), "a listing has failed: {}", page.status().message())) {
      for (const PartInfo& part : page->parts) {
        writes[part.name] = part.attributes.value().at(kWriteAttribute);
      }
    }
    co_return writes;
  }

  Task<ModelPool> ReadPool() {
    ModelPool pool;
    for (const std::string& name : std::views::keys(pool_)) {
      const auto properties =
          co_await CallNode<VersionedProperties>([name](SimNode& node, Duration timeout) {
            return node.core().GetProperties(name, node.runtime().GetTime() + timeout);
          });
      WritesByName parts = co_await ListWrites(name);
      pool[name] = {std::move(parts), properties.code() == StatusCode::kNotFound};
    }
    co_return pool;
  }

  // Returns true if `calls` in this order have their outcomes and lead to `actual`.
  bool ReplayCalls(std::vector<ModelCall>& calls, bool reads_sources_first,
                   const ModelPool& actual) const {
    ModelPool pool = pool_;
    std::vector<WritesByName> dropped_parts;
    for (const ModelCall& call : calls) {
      const std::optional<Drop> drop = FindFirstDrop(call);
      WritesByName& dropped =
          dropped_parts.emplace_back(drop ? pool[drop->namespace_name].parts : WritesByName());
      std::erase_if(dropped,
                    [&](const auto& entry) { return !entry.first.starts_with(drop->prefix); });
      ModelPool next = pool;
      const bool is_valid = std::ranges::all_of(call.mutations, [&](const Mutation& mutation) {
        return std::visit(ModelMutator{next, reads_sources_first ? pool_ : pool}, mutation);
      });
      if (call.outcome.reason == Reason::kUploadLost) {
        continue;
      }
      if (is_valid != (call.outcome.kind == OutcomeKind::kCommitted)) {
        return false;
      }
      if (is_valid) {
        pool = std::move(next);
      }
    }
    for (size_t index = 0; pool == actual && index < calls.size(); ++index) {
      calls[index].dropped_parts.insert(dropped_parts[index]);
    }
    return pool == actual;
  }

  // Runs one call, or two concurrent ones.
  Task<> RunRound(std::vector<ModelCall> calls) {
    TaskScope tasks(cluster_.runtime());
    for (ModelCall& call : calls) {
      pool_.try_emplace(GetHomeNamespace(call.mutations));
      std::ignore = SpawnFuture(tasks, CommitCall(call));
    }
    co_await tasks.Join();
    ModelPool actual = co_await ReadPool();
    bool is_explained = false;
    for (size_t count = 0; count < calls.size(); ++count) {
      for (const bool reads_sources_first : {false, true}) {
        is_explained = ReplayCalls(calls, reads_sources_first, actual) || is_explained;
      }
      std::ranges::reverse(calls);
    }
    for (const auto& [name, table] : actual) {
      reporter_.Trace("  {}{}: {}", name, table.is_deleted ? " (deleted)" : "", table.parts);
    }
    reporter_.Check(is_explained, "promise 1: no order of the transactions leads to the listings");
    pool_ = std::move(actual);
    std::ranges::copy_if(calls, std::back_inserter(undoable_calls_), [](const ModelCall& call) {
      const std::optional<Drop> drop = FindFirstDrop(call);
      return drop && !drop->is_permanent && !call.dropped_parts.contains({});
    });
  }

  // The view must keep its parts, whatever the rounds do to its table.
  Task<> CheckViewAcrossRounds() {
    const std::string name = random_.DrawElement(kDropNamespaces);
    const ModelTable table = pool_[name];
    const Result<View> view =
        co_await CallNode<View>([name](SimNode& node, std::chrono::milliseconds timeout) {
          return node.core().OpenView({name, kDropViewLease, timeout});
        });
    const TimePoint end_time = cluster_.runtime().GetTime() + kDropViewLease / 2;
    for (uint64_t count = random_.DrawInteger(1, 4); count > 0; --count) {
      co_await RunRandomRound();
    }
    if (table.is_deleted || cluster_.runtime().GetTime() > end_time ||
        !CheckStatus("the opening of a view", view.status())) {
      co_return;
    }
    reporter_.Check(co_await ListWrites(name, view->revision) == table.parts,
                    "S65: a view of {} has other parts than at its opening", name);
    std::ignore = co_await CallNode<bool>(
        [name, id = view->id](SimNode& node, std::chrono::milliseconds timeout) {
          return node.core().ReleaseView({name, id, timeout});
        });
  }

  Task<> CheckFiles(std::string namespace_name, WritesByName writes) {
    for (const auto& [name, write] : writes) {
      const Result<FileMap> files = co_await CallNode<FileMap>(
          [request = PartRequest{namespace_name, name}](SimNode& node, Duration /*timeout*/) {
            return node.Fetch(request);
          });
      reporter_.Check(files.ok() && *files == FileMap{{"data", write}},
                      "promise 4: {}/{} lacks its file: {}", namespace_name, name,
                      files.status().message());
    }
  }

  Task<> CheckUndo(const ModelCall& call) {
    const Drop drop = FindFirstDrop(call).value();
    const std::string target = "w.undo_" + call.outcome.operation_id.ToString();
    std::ignore = co_await CommitUntilResolved({SetProperties{target, {{}, 1, delimiter_}}});
    const RestoreRequest request{.namespace_name = drop.namespace_name,
                                 .to_namespace = target,
                                 .before = call.outcome.operation_id,
                                 .prefix = drop.prefix,
                                 .keeps_existing = true};
    const auto report =
        co_await CallNode<RestoreProgress>([request](SimNode& node, Duration /*timeout*/) {
          return RestoreParts(node.runtime(), node.core(), {}, request, kNoDeadline,
                              SourceAccess::kWrite);
        });
    if (reporter_.Check(report.ok(), "S67: the undo of a drop in {} has failed: {}",
                        drop.namespace_name, report.status().message())) {
      const WritesByName writes = co_await ListWrites(target);
      reporter_.Check(call.dropped_parts.contains(writes),
                      "S67: the undo of a drop in {} has the parts {} instead of {}",
                      drop.namespace_name, writes, call.dropped_parts);
      co_await CheckFiles(target, writes);
    }
  }

  const std::string delimiter_ = random_.DrawBool(0.5) ? "/" : "";
  const size_t max_put_count_ = has_all_faults_ ? random_.DrawOneOf<size_t>({4, 10, 20})
                                                : random_.DrawOneOf<size_t>({10, 40, 80});
  size_t write_count_ = 0;
  ModelPool pool_;
  std::vector<ModelCall> undoable_calls_;
};

class DropScenario {
 public:
  DropScenario(uint64_t seed, bool is_tracing)
      : random_(SeededRandom(~seed, 37)),
        cluster_({.latency = kS3Latency, .seed = seed}),
        reporter_(cluster_.scheduler(), is_tracing) {
    NodeConfig& config = cluster_.default_config();
    config.options.collector = {.interval = 2s,
                                .retention = random_.DrawMilliseconds(2s, 10s),
                                .erasure_period = random_.DrawMilliseconds(10s, 300s),
                                .undo_period = kDropUndoPeriod};
    config.options.pool_settings.member_shard_count = 1;
    config.options.max_shard_count = random_.DrawOneOf({1, 2, 3, 4});
    config.options.split_load = 1;
    config.options.join_delay = random_.DrawMilliseconds(200ms, 20s);
    config.tuning.sharding.max_shards_per_server = 8;
    config.tuning.sharding.min_split_interval = config.tuning.sharding.load_interval;
    config.tuning.leader.max_parts_per_change = random_.DrawOneOf({2, 5});
    config.tuning.leader.purge_step_bytes = random_.DrawOneOf({1, 1, 4096});
  }

  SeedResult Run() {
    for (size_t index = 0; index < 3; ++index) {
      nodes_.push_back(&StartNode(fmt::format("n{}", index)));
    }
    DropWorkload workload({cluster_, reporter_, random_,
                           [this] { return random_.DrawElement(nodes_); },
                           cluster_.StartNode("reader", NodeMode::kReadOnly)});
    workload.CreateTables();
    SimNode& checker = cluster_.StartNode("checker", NodeMode::kTransient);
    const Future<bool> has_checked = SpawnFuture(
        checker.tasks(), CheckPoolRepeatedly(checker, reporter_, random_, is_stopping_));
    for (int round = 0; round < kDropRoundCount && reporter_.violations().empty(); ++round) {
      cluster_.runtime().Run(workload.RunRandomRound());
      CheckShadows();
      if (random_.DrawBool(0.1)) {
        SimNode*& node = random_.DrawElement(nodes_);
        const std::string server_id = node->address();
        cluster_.CrashNode(*node);
        node = &StartNode(server_id);
      }
      cluster_.scheduler().RunFor(random_.DrawBool(0.3) ? random_.DrawDuration(10ms, 3s) : 0s);
    }
    is_stopping_ = true;
    if (reporter_.violations().empty() &&
        reporter_.Check(checker.Run(has_checked.Wait(checker.runtime().GetTime() + 10min)),
                        "fsck does not end")) {
      workload.RunFinalCalls();
      CheckQuietPool(checker, reporter_, {});
      CheckIdlePoolIsErased(cluster_, reporter_);
      CheckIdlePoolSettles(cluster_, reporter_, /*allows_views=*/true);
    }
    return {.violations = reporter_.violations(), .counters = cluster_.GetCounters()};
  }

 private:
  // The limits differ, so a takeover or a split may lead to the first flush of a table.
  SimNode& StartNode(const std::string& server_id) {
    CatalogTuning& catalog = cluster_.default_config().tuning.leader.catalog;
    catalog.flush_bytes = random_.DrawOneOf<size_t>({500, 8000, 16'000, 32'000, 4'000'000});
    catalog.runs.run_bytes = random_.DrawSize(512, 65'536);
    return cluster_.StartNode(server_id);
  }

  // A flush of a name outside the range of its shard leads to a shadow of that name.
  void CheckShadows() {
    for (SimNode* node : nodes_) {
      const SessionPointer session = node->core().components().own_log.GetSession();
      for (const auto& [id, shard] :
           session == nullptr ? std::map<ShardId, ShardLeaderPointer>() : session->shards()) {
        const pb::ShardMap& map = shard->control().map();
        for (const std::string& name : std::views::keys(shard->state().part_table().shadows())) {
          reporter_.Check(
              IsInternalName(name) || !session->CanAppend(id) ||
                  GetShardOfName(map, GetCurrentGeneration(map), name) == shard->control().number(),
              "S116: {} has stored {}, which belongs to another shard",
              FormatShardName(id.namespace_name()), name);
        }
      }
    }
  }

  RandomSource random_;
  bool is_stopping_ = false;
  Cluster cluster_;
  Reporter reporter_;
  std::vector<SimNode*> nodes_;
};

}  // namespace

std::unique_ptr<Workload> CreateDropWorkload(WorkloadEnvironment environment) {
  return std::make_unique<DropWorkload>(std::move(environment));
}

SeedResult RunDropScenario(uint64_t seed, bool is_tracing) {
  return DropScenario(seed, is_tracing).Run();
}

}  // namespace deed::sim
