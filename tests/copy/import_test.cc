// Imports beside merges, other imports and restarts (S104 and S151), on virtual time.
#include "migration/import.h"

#include <map>
#include <string>

#include "migration/export_index.h"
#include "service/import_claims.h"
#include "service/restore.h"
#include "sim/backup/command_process.h"
#include "sim/backup/memory_files.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using Sequences = std::map<std::string, uint64_t>;  // By part name.

class ImportTest : public ::testing::Test {
 protected:
  // Returns an export of `table` whose parts have no files.
  sim::MemorySource CreateExport(const std::string& table, const Sequences& sequences) {
    std::string index;
    for (const auto& [name, sequence] : sequences) {
      index += FormatIndexLine(
          {.name = name, .location = name, .has_chunks = true, .sequence = sequence}, table);
    }
    const Json settings{{"namespace", table},
                        {kExportPoolField, "pool"},
                        {kExportIdField, table},
                        {"share_count", 1U}};
    sim::MemorySource source(cluster_.scheduler(), random_);
    source.AddPart(".deed",
                   {{{"export.json", FormatCompactJson(settings)},
                     {"parts-1-of-1.jsonl", index + FormatIndexTrailer(sequences.size(), table)}}});
    return source;
  }

  Status RunImport(Source& source, const ImportOptions& options = {"t"}) {
    const auto import_parts = [&](const std::vector<NodeClient>& clients) -> Task<Status> {
      co_return (co_await ImportParts(clients.front(), source, options)).status();
    };
    const sim::CommandProcess process(cluster_.scheduler(), fmt::format("import{}", ++run_count_),
                                      {&pool_}, import_parts);
    EXPECT_TRUE(cluster_.scheduler().RunUntil([&] { return process.has_exited(); }));
    return process.exit_status();
  }

  void InsertPart(const std::string& table, const std::string& name, uint64_t sequence = 0) {
    const Put put{.namespace_name = table, .name = name, .is_empty = true, .sequence = sequence};
    EXPECT_THAT(Commit(node_, {{put}}), IsCommitted());
  }

  // Returns the name of a claim for another table, as an interrupted import leaves it.
  std::string StoreClaim(SequenceRange range) {
    std::string name = GetImportClaimPrefix("t") + FormatImportClaim({.range = range});
    InsertPart(GetImportMarkerNamespace("t"), name);
    return name;
  }

  PartPage ListTable(const std::string& table) {
    return *node_.Run(node_.core().ListParts(table, {}, kNoDeadline));
  }

  Sequences ListSequences() {
    Sequences sequences;
    for (const PartInfo& part : ListTable("t").parts) {
      sequences[part.name] = part.sequence;
    }
    return sequences;
  }

  RestoreRequest CreateRestart() {
    return {.namespace_name = "source",
            .to_namespace = "t",
            .revision = ListTable("source").revision,
            .keeps_existing = true,
            .restarts = true};
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  sim::SimNode& node_ = cluster_.StartNode("server");
  const sim::PoolEnvironment pool_{cluster_.server(), cluster_.zonal_buckets(), cluster_.network(),
                                   cluster_.default_config()};
  sim::RandomSource random_{SeededRandom(1, 1)};
  int run_count_ = 0;
};

TEST_F(ImportTest, ARestartDoesNotApplyToAReturnedTable) {
  sim::MemorySource source = CreateExport("source", {{"a", 1000}, {"b", 2000}});
  ASSERT_TRUE(RunImport(source).ok());
  ASSERT_THAT(Commit(node_, {{Rename{"t", "b", "merged"}}}), IsCommitted());
  const Sequences expected = ListSequences();
  ASSERT_THAT(Commit(node_, {{RenameNamespace{"t", "saved"}}}), IsCommitted());
  ASSERT_TRUE(
      RunImport(source, {.namespace_name = "t", .selection = {.prefix = "a"}, .restarts = true})
          .ok());
  ASSERT_THAT(Commit(node_, {{ExchangeNamespaces{"t", "saved"}}}), IsCommitted());
  ASSERT_TRUE(
      RunImport(source, {.namespace_name = "t", .is_first_import = true}).ok());  // "b" fails.
  EXPECT_EQ(ListSequences(), expected);
}

TEST_F(ImportTest, AClaimDoesNotChangeADecidedOffset) {
  const Sequences expected{{"a", 2000}, {"b", 1000}};
  sim::MemorySource source = CreateExport("source", expected);
  ASSERT_TRUE(RunImport(source, {.namespace_name = "t", .selection = {.prefix = "a"}}).ok());
  const std::string claim_name = StoreClaim({0, 2000});
  EXPECT_EQ(RunImport(source).code(), StatusCode::kPreconditionFailed);
  EXPECT_EQ(ListSequences(), (Sequences{{"a", 2000}}));
  ASSERT_THAT(Commit(node_, {{Remove{GetImportMarkerNamespace("t"), claim_name}}}), IsCommitted());
  ASSERT_TRUE(RunImport(source).ok());
  EXPECT_EQ(ListSequences(), expected);
}

TEST_F(ImportTest, ARestartAvoidsTheClaimOfAnImport) {
  InsertPart("source", "p", 1000);
  StoreClaim({0, 2000});
  ASSERT_TRUE(node_
                  .Run(RestoreParts(node_.runtime(), node_.core(), {}, CreateRestart(), kNoDeadline,
                                    SourceAccess::kWrite))
                  .ok());
  EXPECT_GT(ListSequences().at("p"), 2000);
}

TEST_F(ImportTest, ARestartComparesAgainAfterAnImport) {
  InsertPart("source", "p", 1000);
  const RestoreRequest request = CreateRestart();
  ASSERT_THAT(Commit(node_, {{Remove{"source", "p"}}}), IsCommitted());
  bool is_copying = false;
  bool has_imported = false;
  const PartStager stage_part = [&](const Part& /*part*/) -> Task<Result<Upload>> {
    is_copying = true;
    while (!has_imported) {
      co_await Sleep(node_.runtime(), 100ms);
    }
    co_return co_await node_.StageFiles({{"f", "1"}});
  };
  const Future<Result<RestoreProgress>> progress =
      SpawnFuture(node_.tasks(), RestoreParts(node_.runtime(), node_.core(), stage_part, request,
                                              kNoDeadline, SourceAccess::kWrite));
  ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return is_copying; }));
  sim::MemorySource source = CreateExport("other", {{"q", 1000}});
  EXPECT_TRUE(RunImport(source).ok());
  has_imported = true;
  ASSERT_TRUE(node_.Run(progress.Take()).ok());
  EXPECT_EQ(ListSequences().at("q"), 1000);
  EXPECT_GT(ListSequences().at("p"), 1000);
}

}  // namespace
}  // namespace deed
