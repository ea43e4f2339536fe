// Deferred drops beside splits, joins and transfers (S37, S116, S152), on virtual time.
#include <gtest/gtest-spi.h>

#include "catalog/internal_parts.h"
#include "catalog/shard_map.h"
#include "format/shard_name.h"
#include "fsck/fsck.h"
#include "gc/control.h"
#include "leader/catalog_maintainer.h"
#include "node/node_components.h"
#include "repair/removed_parts.h"
#include "repair/repair.h"
#include "service/restore.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class PendingDropTest : public ::testing::Test {
 protected:
  PendingDropTest() {
    sim::NodeConfig& config = cluster_.default_config();
    config.options.collector = {.interval = 1s, .retention = 2s};
    config.options.max_shard_count = 2;
    config.options.split_load = 50;
    config.options.join_delay = 60min;
    config.tuning.sharding.max_shards_per_server = 8;
    config.tuning.leader.max_parts_per_change = 5;
    config.tuning.leader.purge_step_bytes = 1;  // One part for each store write.
    node_ = &cluster_.StartNode("node");
  }

  void RunFor(Duration duration) { cluster_.scheduler().RunFor(duration); }
  uint64_t GetCounter(const std::string& name) { return cluster_.GetCounters()[name]; }
  void SetUndoPeriod(std::chrono::milliseconds period) {
    const uint32_t shard_count = node_->core().GetPoolSettings().member_shard_count();
    ASSERT_TRUE(
        node_->Run(ChangeSettings(node_->pool(), shard_count, {.undo_period = period}, kNoDeadline))
            .ok());
  }
  OwnLog& GetOwnLog() { return node_->core().components().own_log; }

  ShardLeaderPointer GetShard(const std::string& namespace_name, uint32_t number) {
    return GetOwnLog().Find(ShardId(GetShardName(namespace_name, number)));
  }

  // Returns the sorted names. The content of each part is `namespace_name` and its name.
  std::vector<std::string> InsertParts(const std::string& namespace_name, const std::string& prefix,
                                       size_t part_count) {
    std::vector<std::string> names;
    Transaction transaction;
    for (size_t index = 0; index < part_count; ++index) {
      const std::string& name = names.emplace_back(fmt::format("{}{:04}", prefix, index));
      transaction.mutations.emplace_back(
          CreatePut(*node_, namespace_name, name, namespace_name + name));
    }
    EXPECT_THAT(Commit(*node_, std::move(transaction)), IsCommitted());
    return names;
  }

  void FlushShard(const ShardLeaderPointer& shard) {
    ASSERT_TRUE(
        node_->Run(GetOwnLog().catalog_maintainer().FlushShard(GetOwnLog().GetSession(), shard))
            .ok());
  }

  // Leaves only the parts that the table had.
  void SplitTable(const std::string& namespace_name) {
    const uint64_t split_count = GetCounter("shard.splits");
    for (int count = 0; count < 5000 && GetCounter("shard.splits") == split_count; ++count) {
      const Remove removal{namespace_name, fmt::format("absent{}", count), std::nullopt, true};
      std::ignore = SpawnFuture(node_->tasks(), node_->core().Commit({{removal}}));
      RunFor(2ms);
    }
    ASSERT_GT(GetCounter("shard.splits"), split_count);
    RunFor(1s);
  }

  void JoinTable(const std::string& namespace_name) {
    const uint64_t join_count = GetCounter("shard.joins");
    ASSERT_THAT(Commit(*node_, {{SetProperties{namespace_name, {{}, 1}, std::nullopt, true}}}),
                IsCommitted());
    RunFor(5s);
    ASSERT_GT(GetCounter("shard.joins"), join_count);
  }

  Status UndoDrop(const Drop& drop, const Outcome& outcome, const std::string& to_namespace) {
    return node_
        ->Run(RestoreParts(node_->runtime(), node_->core(), {},
                           {.namespace_name = drop.namespace_name,
                            .to_namespace = to_namespace,
                            .before = outcome.operation_id,
                            .prefix = drop.prefix,
                            .keeps_existing = true},
                           kNoDeadline, SourceAccess::kWrite))
        .status();
  }

  std::string ReadContent(const std::string& namespace_name, const std::string& name) {
    const Result<sim::FileMap> files = node_->Run(node_->Fetch({namespace_name, name}));
    return files.ok() ? files->at("data.bin") : files.status().message();
  }

  std::vector<FsckProblem> FindProblems() {
    const Result<FsckReport> report = node_->Run(CheckPool(
        node_->pool(), node_->core().components().settings.member_shard_count(), {}, 30s));
    EXPECT_TRUE(report.ok()) << report.status().message();
    return report.ok() ? report->problems : std::vector<FsckProblem>();
  }

  // Gives a shard of "table" the state in which release 0.5.0 left it after it had flushed dropped
  // parts with the `names` of other shards, and had then purged them if `is_purged`.
  void StoreMisplacedParts(uint32_t number, const std::vector<std::string>& names, bool is_purged) {
    const ShardLeaderPointer shard = GetShard("table", number);
    const pb::ShardMap& map = shard->control().map();
    Change addition = shard->CreateChange();
    Change removal = shard->CreateChange();
    for (const std::string& name : names) {
      if (GetShardOfName(map, GetCurrentGeneration(map), name) != number) {
        pb::Part part;
        part.set_name(name);
        part.mutable_version()->set_index(1);
        removal.removed.push_back(addition.added.emplace_back(SerializePart(part)));
      }
    }
    addition.header.set_is_relocation(true);
    removal.header.set_is_relocation(true);
    GetOwnLog().GetSession()->Append({.changes = {std::move(addition)}});
    FlushShard(shard);
    if (is_purged) {
      GetOwnLog().GetSession()->Append({.changes = {std::move(removal)}});
    }
  }

  // The other parts of each shard keep a compaction from removing the misplaced entries.
  std::vector<std::string> CreateTableWithMisplacedShadows() {
    InsertParts("table", "first", 1);
    SplitTable("table");
    const std::vector<std::string> names = InsertParts("table", "p", 20);
    InsertParts("table", "q", 400);
    FlushShard(GetShard("table", 1));
    FlushShard(GetShard("table", 2));
    for (const uint32_t number : {1, 2}) {
      StoreMisplacedParts(number, names, /*is_purged=*/true);
    }
    ForgetPlacementCheck();
    FlushShard(GetShard("table", 2));  // Shard 1 keeps its shadows resident.
    return ListNames(*node_, "table");
  }

  // Gives "table" the runs of a join of release 0.5.0. Its second source had no name of its own,
  // but misplaced parts with `names`, and their shadows.
  void HideParts(const std::vector<std::string>& names, bool flushes_shadows) {
    const ShardLeaderPointer shard = GetShard("table", 0);
    FlushShard(shard);
    const uint64_t own_tier = shard->state().part_table().runs().tiers().front().GetNumber();
    Change addition = shard->CreateChange();
    Change removal = shard->CreateChange();
    for (const std::string& name : names) {
      pb::Part part;
      part.set_name(name);
      part.mutable_version()->set_index(1'000'000);
      removal.removed.push_back(addition.added.emplace_back(SerializePart(part)));
    }
    addition.header.set_is_relocation(true);
    removal.header.set_is_relocation(true);
    GetOwnLog().GetSession()->Append({.changes = {std::move(addition)}});
    FlushShard(shard);
    Change join = shard->CreateChange();
    pb::CatalogEdit& edit = *join.header.mutable_catalog_edit();
    for (const CatalogRunPointer& run : shard->state().part_table().runs().GetRuns()) {
      *edit.add_removed_runs() = *run;
      auto& inheritance = *(*edit.add_added_runs() = *run).mutable_inheritance();
      inheritance.set_first_hash(run->tier() > own_tier ? UINT32_MAX : 0);
      inheritance.set_last_hash(run->tier() > own_tier ? UINT32_MAX : UINT32_MAX - 1);
      inheritance.set_bound_index(shard->state().last_index());
    }
    GetOwnLog().GetSession()->Append({.changes = {std::move(removal)}});
    GetOwnLog().GetSession()->Append({.changes = {std::move(join)}});
    if (flushes_shadows) {
      FlushShard(shard);
    }
    RunFor(10s);
  }

  // Makes the current generation of "table" one of release 0.5.0.
  void ForgetPlacementCheck() {
    for (const uint32_t number : {0, 1, 2}) {
      const ShardLeaderPointer shard = GetShard("table", number);
      pb::ShardMap map = shard->control().map();
      map.mutable_generations()->rbegin()->clear_has_checked_placement();
      Change change = shard->CreateChange();
      change.header.set_is_relocation(true);
      change.removed.push_back(shard->state().FindPart(kMapPartName));
      change.added.push_back(CreateControlPart(kMapPartName, map));
      GetOwnLog().GetSession()->Append({.changes = {std::move(change)}});
    }
  }

  Result<RepairReport> RepairPool(const RepairOptions& options) {
    sim::SimNode& admin = cluster_.StartNode("admin", NodeMode::kReadOnly);
    Result<RepairReport> report = admin.Run(RepairStoredObjects(admin.pool(), options, 30s));
    cluster_.CrashNode(admin);
    return report;
  }

  std::vector<std::string> FindHiddenNames() {
    std::vector<std::string> names;
    for (const FsckProblem& problem : FindProblems()) {
      if (problem.kind == FsckProblemKind::kHiddenPart) {
        names.push_back(problem.part_name);
      }
    }
    return names;
  }

  // Expects that "p0000" and "p0001" of "table" are hidden, and that a repair copies their bytes.
  void ExpectRepairOfHiddenParts() {
    EXPECT_THAT(FindHiddenNames(), ElementsAre("p0000", "p0001"));
    const Result<RepairReport> report = RepairPool({});
    ASSERT_TRUE(report.ok()) << report.status().message();
    EXPECT_THAT(report->losses, IsEmpty());
    EXPECT_THAT(report->remaining_problems, IsEmpty());
    RunFor(2min);
    const std::vector<std::string> copies = ListNames(*node_, kLostNamespace);
    ASSERT_THAT(copies, SizeIs(2));
    EXPECT_EQ(ReadContent(kLostNamespace, copies[1]), "tablep0001");
    EXPECT_THAT(FindProblems(), IsEmpty());
  }

  sim::Cluster cluster_{{.latency = kS3Latency}};
  sim::SimNode* node_ = nullptr;
};

TEST_F(PendingDropTest, AJoinKeepsThePartsThatAreBoundAgainAfterASplitDuringTheirPurge) {
  const std::vector<std::string> names = InsertParts("table", "p", 400);
  const Drop drop{"table", "p"};
  const Outcome outcome = Commit(*node_, {{drop}});
  SplitTable("table");
  FlushShard(GetShard("table", 0));
  RunFor(2s);
  ASSERT_LT(GetCounter("node.parts_purged"), 400);  // The split has purged the others.
  EXPECT_THAT(FindProblems(), IsEmpty());
  EXPECT_EQ(GetCounter("fsck.misplaced_shadows"), 0);
  RunFor(2min);
  ASSERT_TRUE(UndoDrop(drop, outcome, "table").ok());
  FlushShard(GetShard("table", 1));
  FlushShard(GetShard("table", 2));
  JoinTable("table");
  EXPECT_EQ(ListNames(*node_, "table"), names);
}

TEST_F(PendingDropTest, ATableIsSplitAndJoinedWhileItsRunsArePurged) {
  const std::vector<std::string> dropped_names = InsertParts("table", "p", 1000);
  std::vector<std::string> names = InsertParts("table", "q", 50);
  FlushShard(GetShard("table", 0));
  const Drop drop{"table", "p"};
  const Outcome outcome = Commit(*node_, {{drop}});
  SplitTable("table");
  EXPECT_EQ(ListNames(*node_, "table"), names);
  Transaction puts;  // These names are also in the former runs, ahead of the purge.
  for (const std::string& name : dropped_names | std::views::drop(990)) {
    puts.mutations.emplace_back(CreatePut(*node_, "table", name, "new"));
  }
  names.insert(names.begin(), dropped_names.begin() + 990, dropped_names.end());
  ASSERT_THAT(Commit(*node_, std::move(puts)), IsCommitted());
  FlushShard(GetShard("table", 1));
  JoinTable("table");
  ASSERT_LT(GetCounter("node.parts_purged"), 900);
  EXPECT_THAT(FindProblems(), IsEmpty());
  ASSERT_TRUE(UndoDrop(drop, outcome, "early").ok());
  RunFor(3min);
  EXPECT_EQ(GetCounter("node.parts_purged"), 1000);
  ASSERT_TRUE(UndoDrop(drop, outcome, "late").ok());
  for (const char* namespace_name : {"early", "late"}) {
    EXPECT_EQ(ListNames(*node_, namespace_name), dropped_names);
    EXPECT_EQ(ReadContent(namespace_name, "p0999"), "tablep0999");
  }
  EXPECT_EQ(ListNames(*node_, "table"), names);
  EXPECT_EQ(ReadContent("table", "p0999"), "new");
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(PendingDropTest, AnExchangeDoesNotWaitForPurgesAndTheirSuccessorFinishesThem) {
  for (const char* namespace_name : {"a", "b"}) {
    InsertParts(namespace_name, "p", 500);
    InsertParts(namespace_name, "q", 500);
    FlushShard(GetShard(namespace_name, 0));
  }
  const std::vector<std::string> names = ListNames(*node_, "a");
  const std::string revision = node_->Run(node_->core().OpenView({"a", 10min}))->revision;
  ASSERT_THAT(Commit(*node_, {{Drop{"a", "p", /*is_permanent=*/true}}}), IsCommitted());
  ASSERT_THAT(Commit(*node_, {{Drop{"b", "q", /*is_permanent=*/true}}}), IsCommitted());
  const auto list_revision = [&](const std::string& listed) {
    return node_->Run(
        node_->core().ListParts("a", {.limit = 2000, .revision = listed}, kNoDeadline));
  };
  const std::string later_revision = node_->Run(node_->core().OpenView({"a", 10min}))->revision;
  ASSERT_THAT(Commit(*node_, {{ExchangeNamespaces{"a", "b"}}, std::nullopt, 3s}), IsCommitted());
  RunFor(5s);
  ASSERT_LT(GetCounter("node.parts_purged"), 500);
  EXPECT_THAT(list_revision(revision)->parts, SizeIs(1000));
  EXPECT_THAT(list_revision(later_revision)->parts, SizeIs(500));
  EXPECT_THAT(FindProblems(), IsEmpty());
  cluster_.CrashNode(*node_);
  node_ = &cluster_.StartNode("node");
  for (const char* namespace_name : {"a", "b"}) {
    ASSERT_THAT(Commit(*node_, {{Drop{namespace_name, "none"}}}), IsCommitted());
  }
  RunFor(3min);
  EXPECT_EQ(ListNames(*node_, "a"), std::vector(names.begin(), names.begin() + 500));
  EXPECT_EQ(ListNames(*node_, "b"), std::vector(names.begin() + 500, names.end()));
  EXPECT_EQ(ReadContent("a", "p0499"), "bp0499");
  EXPECT_THAT(list_revision(revision)->parts, SizeIs(1000));
  EXPECT_FALSE(GetShard("a", 0)->state().part_table().has_drops());
  EXPECT_THAT(FindProblems(), IsEmpty());
}

// A repair leaves this state if the resolution that has detached the drop is lost.
TEST_F(PendingDropTest, ADetachedDropWithoutFormerRunsBringsNoPartBack) {
  InsertParts("table", "p", 100);
  const std::vector<std::string> names = InsertParts("table", "q", 10);
  const ShardLeaderPointer shard = GetShard("table", 0);
  FlushShard(shard);
  ASSERT_THAT(Commit(*node_, {{Drop{"table", "p"}}}), IsCommitted());
  Change change = shard->CreateChange();
  pb::DropList& list = *change.header.mutable_drop_list() = shard->state().part_table().drop_list();
  list.mutable_drops(0)->set_former_position(shard->state().last_index() + 1);
  GetOwnLog().GetSession()->Append({.changes = {std::move(change)}});
  RunFor(30s);
  EXPECT_FALSE(shard->state().part_table().has_drops());
  EXPECT_EQ(ListNames(*node_, "table"), names);
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(PendingDropTest, ADetachedDropHidesNoInheritedShadow) {
  const std::vector<std::string> names = InsertParts("source", "p", 20);
  FlushShard(GetShard("source", 0));
  ASSERT_THAT(Commit(*node_, {{Remove{"source", names[0]}}}), IsCommitted());
  InsertParts("target", "p", 500);
  FlushShard(GetShard("target", 0));
  ASSERT_THAT(Commit(*node_, {{DeleteNamespace{"target"}}}), IsCommitted());
  ASSERT_THAT(Commit(*node_, {{RenameNamespace{"source", "target"}}}), IsCommitted());
  FlushShard(GetShard("target", 0));
  ASSERT_TRUE(GetShard("target", 0)->state().part_table().has_drops());
  EXPECT_EQ(ListNames(*node_, "target"), std::vector(names.begin() + 1, names.end()));
}

TEST_F(PendingDropTest, AJoinIgnoresTheMisplacedShadowsOfAnEarlierRelease) {
  const std::vector<std::string> names = CreateTableWithMisplacedShadows();
  ASSERT_THAT(names, SizeIs(421));
  EXPECT_THAT(FindProblems(), IsEmpty());
  EXPECT_EQ(GetCounter("fsck.misplaced_shadows"), 20);
  JoinTable("table");
  EXPECT_EQ(GetCounter("catalog.placement_scans"), 2);
  EXPECT_EQ(ListNames(*node_, "table"), names);
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(PendingDropTest, NoMoveOmitsAMisplacedPartBeforeARepairHasCopiedIt) {
  InsertParts("table", "first", 1);
  SplitTable("table");
  StoreMisplacedParts(1, {"a", "b", "c", "d", "e", "f", "g", "h"}, /*is_purged=*/false);
  ForgetPlacementCheck();
  const std::vector<std::string> names = ListNames(*node_, "table");
  ASSERT_GT(names.size(), 1);
  const Outcome rename = Commit(*node_, {{RenameNamespace{"table", "other"}}, std::nullopt, 3s});
  EXPECT_THAT(rename.message, ::testing::HasSubstr("run deed fsck"));
  ASSERT_THAT(Commit(*node_, {{SetProperties{"table", {{}, 1}, std::nullopt, true}}}),
              IsCommitted());
  RunFor(1min);
  EXPECT_THAT(RepairPool({})->remaining_problems, SizeIs(1));
  RunFor(1min);
  EXPECT_EQ(GetCounter("shard.joins"), 0);
  EXPECT_EQ(ListNames(*node_, "table"), names);

  const Result<RepairReport> report = RepairPool({.discards_lost = true});
  ASSERT_TRUE(report.ok()) << report.status().message();
  EXPECT_THAT(report->remaining_problems, IsEmpty());
  EXPECT_THAT(ListNames(*node_, kLostNamespace), SizeIs(names.size() - 1));
  InsertParts("table", "later", 8);
  RunFor(1min);
  EXPECT_EQ(GetCounter("shard.joins"), 1);
  EXPECT_THAT(ListNames(*node_, "table"), SizeIs(9));
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(PendingDropTest, FsckNamesTheHiddenPartsThatNoLaterChangeHasReplaced) {
  InsertParts("table", "q", 100);
  InsertParts("table", "p", 2);
  InsertParts("table", "r", 2);
  HideParts({"other", "p0000", "p0001", "r0000", "r0001"}, /*flushes_shadows=*/true);
  ASSERT_THAT(ListNames(*node_, "table"), SizeIs(100));
  ASSERT_THAT(Commit(*node_, {{Remove{"table", "q0000"}}}), IsCommitted());
  EXPECT_THAT(FindHiddenNames(), ElementsAre("p0000", "p0001", "r0000", "r0001"));
  InsertParts("table", "p", 1);
  InsertParts("table", "r", 1);
  ASSERT_THAT(Commit(*node_, {{Drop{"table", "p", /*is_permanent=*/true}}}), IsCommitted());
  EXPECT_THAT(FindHiddenNames(), ElementsAre("r0001"));
}

TEST_F(PendingDropTest, ARepairCopiesTheHiddenPartsBeforeItFreesTheirBytes) {
  const std::vector<std::string> names = InsertParts("table", "q", 100);
  HideParts(InsertParts("table", "p", 2), /*flushes_shadows=*/false);
  ExpectRepairOfHiddenParts();
  EXPECT_EQ(ListNames(*node_, "table"), names);
}

TEST_F(PendingDropTest, NoCompactionForgetsAHiddenPart) {
  const std::vector<std::string> names = InsertParts("table", "q", 20);
  HideParts(InsertParts("table", "p", 2), /*flushes_shadows=*/true);
  for (const std::string& name : names) {  // This makes a compaction of all tiers due.
    ASSERT_THAT(Commit(*node_, {{Remove{"table", name}}}), IsCommitted());
    FlushShard(GetShard("table", 0));
  }
  RunFor(10min);
  EXPECT_GT(GetCounter("catalog.compactions"), 0);
  ASSERT_NE(GetShard("table", 0), nullptr);
  EXPECT_LT(GetShard("table", 0)->state().part_table().runs().tiers().size(), 12);
  EXPECT_FALSE(node_
                   ->Run(GetOwnLog().catalog_maintainer().RewriteShard(GetOwnLog().GetSession(),
                                                                       GetShard("table", 0)))
                   .ok());
  ExpectRepairOfHiddenParts();
}

TEST_F(PendingDropTest, ASplitKeepsTheFormerRunsOfHiddenParts) {
  InsertParts("table", "q", 100);
  HideParts(InsertParts("table", "p", 2), /*flushes_shadows=*/false);
  SplitTable("table");
  RunFor(1min);
  cluster_.CrashNode(*node_);
  node_ = &cluster_.StartNode("node");
  InsertParts("table", "r", 10);
  RunFor(10min);
  ExpectRepairOfHiddenParts();
  EXPECT_THAT(ListNames(*node_, "table"), SizeIs(110));
}

TEST_F(PendingDropTest, ARenameKeepsTheFormerRunsOfHiddenParts) {
  InsertParts("table", "q", 100);
  HideParts(InsertParts("table", "p", 2), /*flushes_shadows=*/true);
  ASSERT_THAT(Commit(*node_, {{RenameNamespace{"table", "other"}}}), IsCommitted());
  RunFor(10min);
  ExpectRepairOfHiddenParts();
  EXPECT_THAT(ListNames(*node_, "other"), SizeIs(100));
}

TEST_F(PendingDropTest, NoRebuildOfTheIndexFreesAHiddenPart) {
  InsertParts("table", "q", 100);
  HideParts(InsertParts("table", "p", 2), /*flushes_shadows=*/true);
  const Result<FsckReport> report =
      node_->Run(CheckPool(node_->pool(), node_->core().components().settings.member_shard_count(),
                           {.rebuild_index = true}, 30s));
  EXPECT_THAT(report.status().message(), ::testing::HasSubstr("run `deed repair`"));
  RunFor(10min);
  ExpectRepairOfHiddenParts();
}

TEST_F(PendingDropTest, TheRunsOfAnEarlierJoinAreReleasedOnceTheyHideNoPart) {
  InsertParts("table", "q", 100);
  HideParts(InsertParts("table", "p", 2), /*flushes_shadows=*/true);
  const ShardLeaderPointer shard = GetShard("table", 0);
  ASSERT_TRUE(MayHaveHiddenParts(*shard));
  InsertParts("table", "p-visible", 1);  // A drop without a part logs no change.
  ASSERT_THAT(Commit(*node_, {{Drop{"table", "p", /*is_permanent=*/true}}}), IsCommitted());
  RunFor(6min);
  EXPECT_FALSE(MayHaveHiddenParts(*shard));
  EXPECT_THAT(FindHiddenNames(), IsEmpty());
}

TEST_F(PendingDropTest, TheFormerRunsOfAnEarlierJoinExpireIfTheyHideNoPart) {
  InsertParts("table", "q", 100);
  HideParts({"other"}, /*flushes_shadows=*/true);
  ASSERT_THAT(Commit(*node_, {{RenameNamespace{"table", "other"}}}), IsCommitted());
  RunFor(2min);
  EXPECT_EQ(GetCounter("catalog.hidden_part_scans"), 2);
  EXPECT_EQ(GetCounter("catalog.expired_former_runs"), 1);
}

TEST_F(PendingDropTest, ADropThatIsUndoneKeepsTheHiddenParts) {
  SetUndoPeriod(8min);
  InsertParts("table", "q", 100);
  HideParts(InsertParts("table", "p", 2), /*flushes_shadows=*/true);
  const Drop drop{"table"};
  const Outcome outcome = Commit(*node_, {{drop}});
  RunFor(6min);
  ASSERT_TRUE(UndoDrop(drop, outcome, "table").ok());
  RunFor(15min);
  ASSERT_THAT(node_->Run(node_->core().ListViews("table", kNoDeadline))->drops, IsEmpty());
  ExpectRepairOfHiddenParts();
}

// Expected to fail: that undo leaves no trace in the shard. See
// journal/bugs/undone_drop_forgets_hidden_parts.md.
TEST_F(PendingDropTest, KnownBugAnUndoIntoAnotherTableKeepsHiddenPartsOnlyForTheUndoPeriod) {
  SetUndoPeriod(8min);
  InsertParts("table", "q", 100);
  HideParts(InsertParts("table", "p", 2), /*flushes_shadows=*/true);
  const Drop drop{"table"};
  const Outcome outcome = Commit(*node_, {{drop}});
  RunFor(6min);
  ASSERT_TRUE(UndoDrop(drop, outcome, "other").ok());
  ASSERT_THAT(ListNames(*node_, "other"), SizeIs(100));
  ASSERT_THAT(FindHiddenNames(), SizeIs(2));
  RunFor(15min);
  const size_t hidden_part_count = FindHiddenNames().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hidden_part_count, 2), "hidden_part_count");
}

TEST_F(PendingDropTest, EveryShardAppliesTheUndoPeriodAndTheSqlAttributeOfItsTable) {
  SetUndoPeriod(1min);
  const NamespaceProperties properties{.attributes = {{"duckdb_table", "1"}}, .undo_period = 60min};
  ASSERT_THAT(Commit(*node_, {{SetProperties{"table", properties}}}), IsCommitted());
  InsertParts("table", "p", 20);
  SplitTable("table");
  for (const std::string& name : ListNames(*node_, "table")) {
    Transaction removal{{Remove{"table", name}}};
    removal.principal = "s3-key:key";
    EXPECT_THAT(Commit(*node_, removal), IsRefused(Reason::kReadOnly));
  }
  const Drop drop{"table"};
  const Outcome outcome = Commit(*node_, {{drop}});
  RunFor(10min);
  ASSERT_EQ(UndoDrop(drop, outcome, "table").message(), "");
  EXPECT_THAT(ListNames(*node_, "table"), SizeIs(20));
}

TEST_F(PendingDropTest, AJoinIgnoresTheMisplacedShadowsOfTheRoot) {
  InsertParts("table", "first", 1);
  SplitTable("table");
  const std::vector<std::string> names = InsertParts("table", "p", 20);
  FlushShard(GetShard("table", 1));
  FlushShard(GetShard("table", 2));
  StoreMisplacedParts(0, names, /*is_purged=*/true);
  GetShard("table", 0)->catalog_work().is_flushing = true;  // No compaction removes the entries.
  JoinTable("table");
  EXPECT_THAT(ListNames(*node_, "table"), SizeIs(21));
}

TEST_F(PendingDropTest, AnExchangeBringsNoMisplacedPartOfAnEarlierReleaseBack) {
  InsertParts("other", "first", 1);
  SplitTable("other");
  std::vector<std::string> names = CreateTableWithMisplacedShadows();
  Transaction removals;
  std::erase_if(names, [&](const std::string& name) {
    return name.starts_with('p') && (removals.mutations.emplace_back(Remove{"table", name}), true);
  });
  ASSERT_THAT(Commit(*node_, std::move(removals)), IsCommitted());
  ASSERT_THAT(Commit(*node_, {{ExchangeNamespaces{"table", "other"}}}), IsCommitted());
  EXPECT_EQ(ListNames(*node_, "other"), names);
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(PendingDropTest, AMisplacedPartIsReportedAndAJoinOmitsIt) {
  InsertParts("table", "first", 1);
  SplitTable("table");
  const std::vector<std::string> names = InsertParts("table", "p", 20);
  StoreMisplacedParts(1, names, /*is_purged=*/false);
  EXPECT_THAT(FindProblems(),
              ElementsAre(Field(&FsckProblem::kind, FsckProblemKind::kMisplacedPart)));
  const Outcome snapshot =
      Commit(*node_, {{Drop{"table", "none"}, Snapshot{"table", "copy"}}, std::nullopt, 2s});
  EXPECT_THAT(snapshot.message, ::testing::HasSubstr("run deed fsck"));
  JoinTable("table");
  EXPECT_THAT(FindProblems(), IsEmpty());
  EXPECT_THAT(ListNames(*node_, "table"), SizeIs(21));
}

TEST_F(PendingDropTest, ASnapshotBeforeTheJoinKeepsTheMisplacedParts) {
  InsertParts("table", "first", 1);
  SplitTable("table");
  StoreMisplacedParts(1, {"a", "b", "c", "d", "e", "f", "g", "h"}, /*is_purged=*/false);
  const std::vector<std::string> names = ListNames(*node_, "table");
  ASSERT_GT(names.size(), 1);
  ASSERT_THAT(Commit(*node_, {{Snapshot{"table", "copy"}}}), IsCommitted());
  JoinTable("table");
  EXPECT_THAT(ListNames(*node_, "table"), SizeIs(1));
  EXPECT_EQ(ListNames(*node_, "copy"), names);
}

TEST_F(PendingDropTest, ARenameThatWaitsForTheDeletionOfItsTargetKeepsTheUndo) {
  for (int index = 0; index < 8; ++index) {
    const std::string source = fmt::format("source{}", index);
    const std::string target = fmt::format("target{}", index);
    InsertParts(source, "p", 1);
    const std::vector<std::string> names = InsertParts(target, "p", 50);
    FlushShard(GetShard(target, 0));
    const auto deletion =
        SpawnFuture(node_->tasks(), node_->core().Commit({{DeleteNamespace{target}}}));
    RunFor(index * 20ms);
    std::ignore = Commit(*node_, {{RenameNamespace{source, target}}});
    RunFor(20s);
    ASSERT_TRUE(UndoDrop({target}, ExpectOutcome(deletion.Get()), "undo_" + target).ok());
    EXPECT_EQ(ListNames(*node_, "undo_" + target), names);
  }
}

TEST_F(PendingDropTest, NoUndoIncludesThePartsOfAPermanentDrop) {
  InsertParts("table", "secret/", 1);
  InsertParts("table", "public/", 1);
  const Drop permanent_drop{"table", "secret/", /*is_permanent=*/true};
  for (const Mutation& plain : {Mutation(DeleteNamespace{"table"}), Mutation(Drop{"table", "s"})}) {
    EXPECT_EQ(node_->Run(node_->core().Commit({{permanent_drop, plain}})).code(),
              StatusCode::kInvalidArgument);
  }
  EXPECT_THAT(ListNames(*node_, "table"), SizeIs(2));
  const Outcome outcome =
      Commit(*node_, {{Drop{"table", "", /*is_permanent=*/true}, DeleteNamespace{"table"}}});
  ASSERT_THAT(outcome, IsCommitted());
  RunFor(30s);
  EXPECT_FALSE(UndoDrop({"table"}, outcome, "undo").ok());
  EXPECT_EQ(GetCounter("view.retained_parts"), 0);
}

}  // namespace
}  // namespace deed
