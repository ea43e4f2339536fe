// Random restores beside merges, drops, snapshots and exchanges never give a table a row twice
// (S175). On virtual time.
#include <absl/strings/str_split.h>

#include <random>
#include <set>

#include "service/restore.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

// Each part has the numbers of its rows as an attribute.
class RestoreRowsTest : public ::testing::TestWithParam<uint64_t> {
 protected:
  RestoreRowsTest() {
    sim::NodeConfig& config = cluster_.default_config();
    config.options.max_shard_count = GetParam() % 2 == 0 ? 1 : 3;
    config.options.split_load = 3;
    config.options.join_delay = 2s;
    for (const char* server_id : {"n0", "n1", "n2"}) {
      nodes_.push_back(&cluster_.StartNode(server_id));
    }
  }

  size_t DrawIndex(size_t count) { return random_() % count; }
  std::string DrawTable() { return DrawIndex(2) == 0 ? "a" : "b"; }
  std::string DrawPrefix() { return std::array{"", "p/", "q/"}.at(DrawIndex(3)); }

  Put CreateRowsPut(const std::string& table, std::string rows) {
    return {.namespace_name = table,
            .name = fmt::format("{}/{}", "pq"[DrawIndex(2)], ++last_number_),
            .upload = upload_,
            .attributes = {{"rows", std::move(rows)}}};
  }

  Task<PartPage> ListAndCheckRows(sim::SimNode& node, std::string table) {
    const Result<PartPage> page = co_await node.core().ListParts(
        table, {.include_attributes = true}, node.runtime().GetTime() + 30s);
    std::set<std::string> rows;
    for (const PartInfo& part : page.ok() ? page->parts : std::vector<PartInfo>()) {
      const std::vector<std::string> part_rows =
          absl::StrSplit(part.attributes.value_or(Attributes())["rows"], ' ');
      for (const std::string& row : part_rows) {
        if (!rows.emplace(row).second && !std::exchange(is_stopped_, true)) {
          ADD_FAILURE() << "table " << table << " has row " << row << " twice, as in " << part.name;
        }
      }
    }
    co_return page.ok() ? *page : PartPage();
  }

  // Sets the prefix of `undo` for a drop.
  std::vector<Mutation> DrawMutations(const std::vector<PartInfo>& parts, RestoreRequest& undo) {
    const std::string& table = undo.namespace_name;
    const std::string other = table == "a" ? "b" : "a";
    const size_t kind = DrawIndex(13);
    if (kind == 0) {
      return {ExchangeNamespaces{table, other}};
    }
    if (parts.empty() && kind < 6) {
      return {Snapshot{other, table}};
    }
    if (parts.empty() || kind < 5) {
      return {CreateRowsPut(table, std::to_string(++last_number_)),
              CreateRowsPut(table, std::to_string(++last_number_))};
    }
    if (kind < 8) {
      undo.prefix = DrawPrefix();
      return {Drop{table, undo.prefix}};
    }
    std::vector<Mutation> mutations;
    std::string rows;
    for (const size_t index : std::set{DrawIndex(parts.size()), DrawIndex(parts.size())}) {
      mutations.emplace_back(Remove{table, parts[index].name, parts[index].version});
      rows += (rows.empty() ? "" : " ") + parts[index].attributes.value_or(Attributes())["rows"];
    }
    if (kind > 8) {
      mutations.emplace_back(CreateRowsPut(table, rows));
    }
    return mutations;
  }

  Task<> RunWriter(sim::SimNode& node) {
    while (!is_stopped_) {
      co_await Sleep(node.runtime(), DrawIndex(300) * 1ms);
      RestoreRequest undo{.namespace_name = DrawTable()};
      const PartPage page = co_await ListAndCheckRows(node, undo.namespace_name);
      const Result<Upload> upload = co_await node.StageFiles({});
      upload_ = *upload;
      const Result<Outcome> outcome =
          co_await node.core().Commit({DrawMutations(page.parts, undo)});
      if (outcome.ok() && outcome->kind == OutcomeKind::kCommitted) {
        undo.before = outcome->operation_id;
        states_.push_back({.namespace_name = undo.namespace_name, .revision = page.revision});
        states_.push_back(undo);
      }
    }
  }

  // Some requests end after their first part, so that later ones continue them.
  Task<> RunRestorer(sim::SimNode& node) {
    const auto stage_part = [&node](const Part& /*part*/) { return node.StageFiles({}); };
    while (!is_stopped_) {
      co_await Sleep(node.runtime(), DrawIndex(300) * 1ms);
      if (states_.empty()) {
        continue;
      }
      RestoreRequest request = states_.rbegin()[DrawIndex(std::min<size_t>(states_.size(), 16))];
      request.to_namespace = DrawIndex(3) == 0 ? DrawTable() : request.namespace_name;
      request.prefix = request.prefix.empty() && DrawIndex(3) == 0 ? DrawPrefix() : request.prefix;
      request.keeps_existing = DrawIndex(4) != 0;
      const Result<RestoreProgress> progress =
          co_await RestoreParts(node.runtime(), node.core(), stage_part, request,
                                DrawIndex(3) == 0 ? TimePoint() : kNoDeadline, SourceAccess::kWrite,
                                /*parts_per_transaction=*/1 + DrawIndex(2));
      if (progress.ok()) {
        bound_count_ += progress->report.part_count - progress->report.skipped_part_count;
      }
      co_await ListAndCheckRows(node, request.to_namespace);
    }
  }

  sim::Cluster cluster_{{.latency = kExpressLatency, .seed = GetParam()}};
  std::vector<sim::SimNode*> nodes_;
  std::mt19937_64 random_{GetParam()};
  std::vector<RestoreRequest> states_;
  Upload upload_;
  uint64_t last_number_ = 0;
  uint64_t bound_count_ = 0;
  bool is_stopped_ = false;
};

TEST_P(RestoreRowsTest, NoTableHasARowTwice) {
  nodes_[0]->tasks().Spawn(RunWriter(*nodes_[0]));
  for (sim::SimNode* node : nodes_) {
    node->tasks().Spawn(RunRestorer(*node));
  }
  cluster_.scheduler().RunFor(40s);
  is_stopped_ = true;
  cluster_.scheduler().RunFor(2min);
  EXPECT_GT(bound_count_, 0);
  upload_ = nullptr;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestoreRowsTest, ::testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace deed
