#include "sim/damage/move_scenario.h"

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "catalog/internal_parts.h"
#include "format/shard_name.h"
#include "fsck/fsck.h"
#include "repair/removed_parts.h"
#include "sim/cluster/cluster.h"
#include "sim/damage/repair_process.h"
#include "sim/random_source.h"
#include "sim/reporter.h"
#include "sim/stored_message.h"
#include "sim/world/store_client.h"

namespace deed::sim {
namespace {

class MoveDamageScenario {
 public:
  MoveDamageScenario(uint64_t seed, bool is_tracing)
      : random_(SeededRandom(seed, 131)),
        cluster_({.latency = kS3Latency, .seed = seed}),
        reporter_(cluster_.scheduler(), is_tracing) {
    cluster_.server().SetObserver([this](const AppliedChange& change) { Observe(change); });
  }

  SeedResult Run() {
    DrawSettings();
    RunUntilCrash();
    CheckTables(ReadTables(), "after the crash");
    if (reporter_.violations().empty()) {
      DamageSegments();
      Repair();
      const Tables tables = ReadTables();
      CheckTables(tables, "after the repair");
      CheckPoolIsIntact("after the repair");
      CheckService(tables);
    }
    return {.violations = reporter_.violations(),
            .digest = reporter_.digest(),
            .virtual_seconds =
                std::chrono::duration<double>(cluster_.scheduler().GetElapsedTime()).count(),
            .counters = cluster_.GetCounters()};
  }

 private:
  // The value of a part is the content of its only file.
  using Table = std::map<std::string, std::string>;
  using Tables = std::array<Table, 2>;

  static constexpr std::array<const char*, 2> kTableNames = {"a", "b"};
  static constexpr int kNameCount = 40;
  static constexpr std::chrono::milliseconds kTimeout = 20s;

  static bool IsMoveIntent(const pb::Part& part) {
    pb::Intent intent;
    return part.name().starts_with(kIntentPrefix) &&
           intent.ParseFromString(part.attributes(0).value()) &&
           (intent.has_map() || intent.has_transfer());
  }

  static std::vector<std::string> ListNames(std::string_view prefix) {
    std::vector<std::string> names;
    for (int number = 1; number <= kNameCount; ++number) {
      if (std::string name = fmt::format("part-{}", number); name.starts_with(prefix)) {
        names.push_back(std::move(name));
      }
    }
    return names;
  }

  void DrawSettings() {
    NodeConfig& config = cluster_.default_config();
    config.options.collector.interval = 1s;
    config.options.collector.retention = 0s;
    config.options.pool_settings.member_shard_count = 1;
    config.encoder.max_inline_bytes = 0;  // A damaged segment has no file bytes.
    config.options.max_shard_count = random_.DrawOneOf({1, 2, 2, 3, 3});
    config.options.split_load = 2;
    config.options.join_delay = 3s;
    config.tuning.sharding = {.load_interval = 500ms, .max_shards_per_server = 3};
    config.tuning.collector.max_idle_interval_factor = 1;
    config.tuning.collector.unreachable_seal_delay = 1s;
    LeaderTuning& leader = config.tuning.leader;
    leader.log.checkpoint_segment_count = random_.DrawOneOf({8, 96, 4096});
    leader.adoption_checkpoint_delay = random_.DrawOneOf<Duration>({1s, 60min});
    leader.max_parts_per_change = random_.DrawOneOf({3, 1000});
    if (random_.DrawBool(0.7)) {
      leader.catalog.flush_bytes = random_.DrawSize(512, 8192);
      leader.catalog.compaction = {.merge_width = random_.DrawSize(2, 8), .min_class_bytes = 1024};
    }
    exchange_probability_ =
        config.options.max_shard_count == 1 || random_.DrawBool(0.3) ? 0.05 : 0.0;
    drop_probability_ = random_.DrawOneOf({0.0, 0.04});
    leader.purge_step_bytes = random_.DrawOneOf({1, 4096});
    node_count_ = random_.DrawInteger(1, 3);
  }

  void Observe(const AppliedChange& change) {
    reporter_.AddToDigest(change.body);
    if (change.is_delete || !change.key.starts_with("logs/") ||
        DecodeTrailer(change.body)->kind != ObjectKind::kSegment) {
      return;
    }
    const auto segment = DecodeOrAbort<pb::Segment>(change.body);
    segments_.emplace_back(change.key, segment);
    for (const pb::Change& logged : segment.changes()) {
      for (const pb::Part& part : logged.added()) {
        if (IsMoveIntent(part)) {
          move_ids_.insert(ParseTryId(part.name()));
        }
      }
      if (reporter_.is_tracing()) {
        TraceChange(change.key, logged);
      }
    }
  }

  void TraceChange(const std::string& key, const pb::Change& change) const {
    std::string text;
    for (const auto* parts : {&change.removed(), &change.added()}) {
      for (const pb::Part& part : *parts) {
        text += (parts == &change.added() ? " +" : " -") + part.name();
      }
    }
    std::ranges::replace(text, '\0', '^');
    reporter_.Trace("{} {} index {}{}{}{}:{}", key, FormatShardName(change.namespace_name()),
                    change.last_index(), change.is_move() ? " move" : "",
                    change.is_transfer() ? " transfer" : "",
                    change.has_catalog_edit() ? " catalog" : "", text);
  }

  void StartNodes() {
    for (size_t index = 0; index < node_count_; ++index) {
      nodes_.push_back(&cluster_.StartNode(fmt::format("server-{}", index)));
    }
  }

  void CrashNodes() {
    for (SimNode* node : std::exchange(nodes_, {})) {
      cluster_.CrashNode(*node);
    }
    cluster_.scheduler().RunFor(5s);  // The writes in flight arrive.
  }

  static Task<Result<Outcome>> PutValue(SimNode& node, std::string table, std::string name,
                                        std::string value) {
    Put put{.namespace_name = std::move(table),
            .name = std::move(name),
            .upload = {},
            .overwrite = true};
    return node.Publish(std::move(put), {{"file", std::move(value)}}, kTimeout);
  }

  static bool IsCommitted(const Result<Outcome>& outcome) {
    return outcome.ok() && outcome->kind == OutcomeKind::kCommitted;
  }

  Task<> ChangePart(SimNode& node, size_t index, bool may_remove) {
    const std::string name = fmt::format("part-{}", random_.DrawInteger(1, kNameCount));
    const bool was_uncertain = !uncertain_names_.insert(name).second;
    if (exchange_count_ > 0) {
      names_after_exchange_.insert(name);
    }
    bool is_committed = false;
    if (may_remove && expected_[index].contains(name) && random_.DrawBool(0.4)) {
      is_committed = IsCommitted(co_await node.core().Commit(
          {.mutations = {Remove{kTableNames[index], name}}, .timeout = kTimeout}));
      expected_[index].erase(name);
    } else {
      const std::string value = fmt::format("value-{}", ++value_count_);
      is_committed = IsCommitted(co_await PutValue(node, kTableNames[index], name, value));
      expected_[index][name] = value;
    }
    if (is_committed && !was_uncertain) {
      uncertain_names_.erase(name);
    }
  }

  // Its purge may be deferred, and then overlaps the next move.
  Task<> DropParts(SimNode& node) {
    const std::string prefix = fmt::format("part-{}", random_.DrawInteger(1, 3));
    const std::set<std::string> earlier_names = uncertain_names_;
    for (const std::string& name : ListNames(prefix)) {
      uncertain_names_.insert(name);
      names_after_exchange_.insert(name);
      expected_[0].erase(name);
    }
    if (IsCommitted(co_await node.core().Commit(
            {.mutations = {Drop{kTableNames[0], prefix}}, .timeout = kTimeout}))) {
      uncertain_names_ = earlier_names;
    }
  }

  // Its calls do not overlap. Its busy and idle phases cause the splits and the joins.
  Task<> RunClient(SimNode& node) {
    while (true) {
      for (uint64_t count = random_.DrawInteger(10, 50); count > 0; --count) {
        if (random_.DrawBool(drop_probability_)) {
          co_await DropParts(node);
          continue;
        }
        if (!random_.DrawBool(exchange_probability_)) {
          co_await ChangePart(node, random_.DrawBool(0.85) ? 0 : 1, /*may_remove=*/true);
          continue;
        }
        ++exchange_count_;
        is_exchange_uncertain_ = true;
        if (!IsCommitted(co_await node.core().Commit(
                {.mutations = {ExchangeNamespaces{kTableNames[0], kTableNames[1]}},
                 .timeout = kTimeout}))) {
          co_return;
        }
        std::swap(expected_[0], expected_[1]);
        is_exchange_uncertain_ = false;
      }
      co_await Sleep(node.runtime(), random_.DrawDuration(1s, 12s));
    }
  }

  void RunUntilCrash() {
    StartNodes();
    for (size_t index = 0; index < expected_.size(); ++index) {
      SimNode& node = *random_.DrawElement(nodes_);
      node.Run(ChangePart(node, index, /*may_remove=*/false));
    }
    SimNode& node = *random_.DrawElement(nodes_);
    node.tasks().Spawn(RunClient(node));
    const size_t move_count = random_.DrawInteger(1, 5);
    cluster_.scheduler().RunUntil([&] { return move_ids_.size() >= move_count; }, 60s);
    cluster_.scheduler().RunFor(random_.DrawBool(0.7) ? random_.DrawInteger(0, 150) * 1ms
                                                      : random_.DrawDuration(100ms, 4s));
    reporter_.Trace("all nodes crash");
    CrashNodes();
  }

  void DamageSegments() {
    const uint64_t max_age = std::min<uint64_t>(random_.DrawOneOf({4, 10, 30}), segments_.size());
    std::set<std::string> keys;
    for (int count = random_.DrawOneOf({1, 1, 2, 4, 8}); count > 0; --count) {
      const auto& [key, segment] = segments_[segments_.size() - random_.DrawInteger(1, max_age)];
      const Result<StoredObject> object = cluster_.server().objects().Get(key);
      if (!object.ok() || !keys.insert(key).second) {
        continue;
      }
      reporter_.Trace("DAMAGE: {}", key);
      DEED_CHECK(cluster_.server().objects().Corrupt(key, object->body.size() - 1).ok());
      for (const pb::Change& change : segment.changes()) {
        RecordLostChange(change);
      }
    }
  }

  // A split or a join excuses a part only if the records of its source and its target are lost.
  void RecordLostChange(const pb::Change& change) {
    for (const pb::DropList::Drop& drop : change.drop_list().drops()) {
      if (drop.position() == change.last_index()) {
        std::ranges::copy(ListNames(drop.prefix()),
                          std::inserter(uncertain_names_, uncertain_names_.end()));
      }
    }
    for (const auto* parts : {&change.removed(), &change.added()}) {
      for (const pb::Part& part : *parts) {
        const std::string& name = part.name();
        if (change.is_move()) {
          const auto other_side = std::tuple(change.try_id(), name, parts != &change.added());
          lost_moves_.emplace(change.try_id(), name, parts == &change.added());
          if (lost_moves_.contains(other_side)) {
            uncertain_names_.insert(name);
          }
        } else if (!IsInternalName(name)) {
          if (!change.is_transfer() && !change.is_relocation()) {
            uncertain_names_.insert(name);
          }
        } else if (name.starts_with(kStagedPrefix) && !move_ids_.contains(ParseTryId(name))) {
          uncertain_names_.insert(name.substr(GetTryPartName(kStagedPrefix, 0).size()));
        }
        const bool is_of_move = name.starts_with(kIntentPrefix) ||
                                name.starts_with(kStagedPrefix) ||
                                name.starts_with(kDecisionPrefix);
        may_divide_exchange_ |=
            exchange_count_ > 0 && is_of_move && move_ids_.contains(ParseTryId(name));
      }
    }
  }

  void Repair() {
    const RepairOptions options{
        .verify_data = true, .discards_lost = true, .divides_transactions = true};
    if (random_.DrawBool(0.3)) {  // An earlier repair crashes.
      RepairProcess process(cluster_, "interrupted-repair", options, kTimeout);
      process.PauseAt([this](const StoreEvent& event) {
        return event.method == StoreMethod::kPut && !event.key.contains("probe/") &&
               random_.DrawBool(0.03);
      });
      process.RunUntilPaused();
    }
    RepairProcess process(cluster_, "repair", options, kTimeout);
    const Result<RepairReport>& report = process.Finish();
    if (!reporter_.Check(report.ok(), "S31: the repair failed: {}", report.status().message())) {
      return;
    }
    for (const RepairAction& action : report->actions) {
      reporter_.Trace("repair: {}: {}", action.object_key, action.description);
    }
    for (const auto* losses : {&report->losses, &report->earlier_losses}) {
      for (const RepairLoss& loss : *losses) {
        reporter_.Trace("lost: {}/{}: {}", loss.namespace_name, loss.part_name, loss.message);
        if (!loss.part_name.empty()) {  // The collector may have followed a lost removal.
          reporter_.Check(uncertain_names_.contains(loss.part_name) || may_divide_exchange_,
                          "S31: the repair discards the intact part {}", loss.part_name);
          uncertain_names_.insert(loss.part_name);
        }
      }
    }
    for (const FsckProblem& problem : report->remaining_problems) {
      reporter_.Check(false, "S31: a problem remains after the repair: {}", problem.message);
    }
  }

  // Also resolves and reads each listed part.
  Table ReadTable(SimNode& node, const std::string& table_name) {
    Table table;
    const Result<PartPage> page = node.Run(
        node.core().ListParts(table_name, {.limit = 1000}, node.runtime().GetTime() + kTimeout));
    if (!reporter_.Check(page.ok(), "promise 5: {} cannot list {}: {}", node.address(), table_name,
                         page.status().message())) {
      return table;
    }
    for (const PartInfo& part : page->parts) {
      const Result<FileMap> files = node.Run(node.Fetch({table_name, part.name, {}, kTimeout}));
      if (reporter_.Check(files.ok(), "promise 4: {} lists {}/{}, and its read fails: {}",
                          node.address(), table_name, part.name, files.status().message())) {
        reporter_.Check(table.emplace(part.name, files->at("file")).second,
                        "promise 2: {}/{} is listed twice", table_name, part.name);
      }
    }
    return table;
  }

  Tables ReadTables() {
    SimNode& reader = cluster_.StartNode("reader", NodeMode::kReadOnly);
    Tables tables = {ReadTable(reader, kTableNames[0]), ReadTable(reader, kTableNames[1])};
    copies_ = ReadTable(reader, kLostNamespace);
    cluster_.CrashNode(reader);
    return tables;
  }

  std::string FindDifference(const Table& expected, const Table& actual) const {
    for (const Table* table : {&expected, &actual}) {
      for (const std::string& name : std::views::keys(*table)) {
        const auto get_value = [&](const Table& parts) {
          return parts.contains(name) ? parts.at(name) : "absent";
        };
        if (!uncertain_names_.contains(name) && get_value(expected) != get_value(actual)) {
          return fmt::format("{} is {} instead of {}; ", name, get_value(actual),
                             get_value(expected));
        }
      }
    }
    return "";
  }

  void CheckTables(const Tables& tables, std::string_view phase) {
    if (may_divide_exchange_) {
      CheckValuesRemain(tables);
      return;
    }
    const auto compare = [&](size_t first) {
      return FindDifference(expected_[first], tables[0]) +
             FindDifference(expected_[1 - first], tables[1]);
    };
    reporter_.Check(compare(0).empty() || (is_exchange_uncertain_ && compare(1).empty()),
                    "S108: {}, {}", phase, compare(0));
  }

  // After the loss of an exchange, a later write may replace the other table's part of its name.
  void CheckValuesRemain(const Tables& tables) {
    std::set<std::string> values;
    for (const Table& table : {tables[0], tables[1], copies_}) {
      std::ranges::copy(std::views::values(table), std::inserter(values, values.end()));
    }
    for (const auto& [name, value] : expected_ | std::views::join) {
      reporter_.Check(values.contains(value) || uncertain_names_.contains(name) ||
                          names_after_exchange_.contains(name),
                      "S108: {} with {} is neither in a table nor copied", name, value);
    }
  }

  void CheckPoolIsIntact(std::string_view phase) {
    StoreClient client(cluster_.scheduler(), cluster_.server(), "fsck");
    const Result<FsckReport> report = client.runtime.Run(
        CheckPool(client.pool, /*member_shard_count=*/1, {.verify_data = true}, kTimeout));
    if (reporter_.Check(report.ok(), "S31: fsck fails {}: {}", phase, report.status().message())) {
      for (const FsckProblem& problem : report->problems) {
        reporter_.Check(false, "S31: fsck reports {}: {}: {}", phase, problem.object_key,
                        problem.message);
      }
    }
  }

  // The leaders end the remaining intents, and later join the shards. Neither changes a table.
  void CheckService(Tables tables) {
    StartNodes();
    for (size_t index = 0; index < tables.size(); ++index) {
      SimNode& node = *random_.DrawElement(nodes_);
      reporter_.Check(ReadTable(node, kTableNames[index]) == tables[index],
                      "S40: a server and a reader of the store disagree about {}",
                      kTableNames[index]);
      for (const auto& [name, value] : Table(tables[index])) {
        const Transaction removal{.mutations = {Remove{kTableNames[index], name}},
                                  .timeout = kTimeout};
        if (random_.DrawBool(0.4)) {
          reporter_.Check(IsCommitted(node.Run(node.core().Commit(removal))),
                          "S31: the removal of {} fails after the repair", name);
          tables[index].erase(name);
        }
      }
      reporter_.Check(IsCommitted(node.Run(PutValue(node, kTableNames[index], "last", "last"))),
                      "S31: a publish fails after the repair");
      tables[index]["last"] = "last";
    }
    cluster_.scheduler().RunFor(20s);
    CrashNodes();
    reporter_.Check(ReadTables() == tables, "promise 1: a table has changed without a call");
    CheckPoolIsIntact("after further use");
  }

  RandomSource random_;
  Cluster cluster_;
  Reporter reporter_;
  size_t node_count_ = 0;
  double exchange_probability_ = 0;
  double drop_probability_ = 0;
  std::vector<SimNode*> nodes_;
  std::vector<std::pair<std::string, pb::Segment>> segments_;  // In the order of their writes.
  std::set<uint64_t> move_ids_;  // The tries of splits, joins and exchanges.
  std::set<std::tuple<uint64_t, std::string, bool>> lost_moves_;  // The try, the name, and arrival.
  Tables expected_;
  Table copies_;                           // The parts of kLostNamespace.
  std::set<std::string> uncertain_names_;  // One of their changes is unresolved or lost.
  std::set<std::string> names_after_exchange_;
  uint64_t value_count_ = 0;
  uint64_t exchange_count_ = 0;
  bool is_exchange_uncertain_ = false;
  bool may_divide_exchange_ = false;  // A record of an exchange may be damaged.
};

}  // namespace

SeedResult RunMoveDamageScenario(uint64_t seed, bool is_tracing) {
  return MoveDamageScenario(seed, is_tracing).Run();
}

}  // namespace deed::sim
