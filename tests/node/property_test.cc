// Properties, shard keys, TTLs and deletions in split namespaces (S141-S144), on virtual time.
#include <fmt/core.h>

#include "node/node_components.h"
#include "service/restore.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class PropertyTest : public ::testing::Test {
 protected:
  void StartNodes() {
    cluster_.default_config().options.max_shard_count = 3;
    cluster_.default_config().options.split_load = 50;
    for (const char* server_id : {"n0", "n1", "n2"}) {
      nodes_.push_back(&cluster_.StartNode(server_id));
    }
  }

  sim::SimNode& GetNode() { return *nodes_[0]; }
  uint64_t GetCounter(const std::string& name) { return cluster_.GetCounters()[name]; }

  static Put CreateMarker(std::string name, std::chrono::milliseconds ttl = {}) {
    return {.namespace_name = "t", .name = std::move(name), .is_empty = true, .ttl = ttl};
  }

  // Returns the version.
  std::string OverwriteProperties(const NamespaceProperties& properties) {
    const Outcome outcome = Commit(GetNode(), {{SetProperties{"t", properties, {}, true}}});
    EXPECT_THAT(outcome, IsCommitted());
    return outcome.parts.empty() ? "" : outcome.parts.front().version;
  }

  Result<VersionedProperties> GetProperties(sim::SimNode& node) {
    return node.Run(node.core().GetProperties("t", node.runtime().GetTime() + 30s));
  }

  // Returns the sequences of the parts in the shard key "key/", by name.
  std::map<std::string, uint64_t> ListSequences(const std::string& namespace_name) {
    const Result<PartPage> page =
        GetNode().Run(GetNode().core().ListParts(namespace_name, {.prefix = "key/"}, kNoDeadline));
    std::map<std::string, uint64_t> sequences;
    for (const PartInfo& part : page->parts) {
      sequences[part.name] = part.sequence;
    }
    return sequences;
  }

  void RunLoad() {
    {
      const BackgroundLoad load(GetNode(), "t");
      cluster_.scheduler().RunFor(15s);
    }
    cluster_.scheduler().RunFor(5s);
  }

  const NamespaceProperties properties_{{{"schema", "1"}}, 0, "/"};
  sim::Cluster cluster_{{.latency = kExpressLatency}};
  std::vector<sim::SimNode*> nodes_;
};

TEST_F(PropertyTest, AGuardedInsertWithItsMarkerIsOneRecordInASplitNamespace) {
  StartNodes();
  const std::string version = OverwriteProperties(properties_);
  RunLoad();
  ASSERT_GT(GetCounter("shard.splits"), 0);
  const uint64_t commit_count = GetCounter("shard.commits");
  const uint64_t claim_count = GetCounter("node.id_claims");
  for (int key = 0; key < 12; ++key) {
    const Outcome outcome = Commit(
        GetNode(), {{RequireProperties{"t", version}, CreateMarker(fmt::format("{}/part", key)),
                     CreateMarker(fmt::format("{}/marker", key))}});
    EXPECT_THAT(outcome, IsCommitted());
  }
  EXPECT_EQ(GetCounter("shard.commits"), commit_count);
  EXPECT_EQ(GetCounter("node.id_claims"), claim_count);
}

TEST_F(PropertyTest, AMergeThatKeepsTheSequenceOfASourceIsOneRecordInASplitNamespace) {
  StartNodes();
  OverwriteProperties(properties_);
  RunLoad();
  ASSERT_GT(GetCounter("shard.splits"), 0);
  const uint64_t commit_count = GetCounter("shard.commits");
  BoundName merged = Commit(GetNode(), {{CreateMarker("key/first")}}).parts.at(0);
  const uint64_t first_sequence = merged.sequence;
  for (int level = 0; level < 2; ++level) {  // The source of the second merge has a stated one.
    const BoundName later = Commit(GetNode(), {{CreateMarker("key/later")}}).parts.at(0);
    EXPECT_GT(later.sequence, first_sequence);
    Put output = CreateMarker(fmt::format("key/merged{}", level));
    output.sequence = merged.sequence;
    merged = Commit(GetNode(), {{output, Remove{"t", merged.name, merged.version},
                                 Remove{"t", later.name, later.version}}})
                 .parts.at(0);
    EXPECT_THAT(ListSequences("t"), ElementsAre(std::pair(output.name, first_sequence)));
  }
  EXPECT_EQ(GetCounter("shard.commits"), commit_count);

  // Any other sequence must raise those of all shards.
  Put copy = CreateMarker("key/copy");
  copy.sequence = first_sequence + (uint64_t{1} << 30);
  ASSERT_THAT(Commit(GetNode(), {{copy, Remove{"t", merged.name}}}), IsCommitted());
  for (int key = 0; key < 12; ++key) {
    EXPECT_GT(Commit(GetNode(), {{CreateMarker(fmt::format("{}/part", key))}}).parts.at(0).sequence,
              copy.sequence);
  }
}

TEST_F(PropertyTest, EveryShardRefusesAReplacedVersion) {
  StartNodes();
  const std::string version = OverwriteProperties(properties_);
  RunLoad();
  const std::string new_version = OverwriteProperties({{{"schema", "2"}}, 0, "/"});
  for (int key = 0; key < 12; ++key) {
    EXPECT_THAT(Commit(GetNode(), {{CreateMarker(fmt::format("{}/part", key)),
                                    RequireProperties{"t", version}}}),
                IsRefused(Reason::kVersionMismatch));
  }
  EXPECT_EQ(GetProperties(cluster_.StartNode("reader", NodeMode::kReadOnly))->version, new_version);
}

TEST_F(PropertyTest, TheDelimiterChangesOnlyAfterAJoin) {
  cluster_.default_config().tuning.leader.catalog.flush_bytes = 4096;
  StartNodes();
  for (int index = 0; index < 20; ++index) {
    ASSERT_THAT(Commit(GetNode(), {{CreateMarker(fmt::format("{}/part", index))}}), IsCommitted());
  }
  RunLoad();
  EXPECT_THAT(Commit(GetNode(), {{SetProperties{"t", properties_}}}),
              IsRefused(Reason::kDelimiterInUse));
  OverwriteProperties({.max_shard_count = 1});
  RunLoad();
  ASSERT_EQ(GetCounter("shard.joins"), 1);
  const uint64_t split_count = GetCounter("shard.splits");
  OverwriteProperties(properties_);
  RunLoad();
  ASSERT_GT(GetCounter("shard.splits"), split_count);
  for (int index = 0; index < 20; ++index) {
    EXPECT_TRUE(GetNode().Run(GetNode().core().Resolve({"t", fmt::format("{}/part", index)})).ok());
  }
}

TEST_F(PropertyTest, PartsExpireInCatalogRunsAndAfterATakeover) {
  cluster_.default_config().tuning.leader.catalog.flush_bytes = 4096;
  StartNodes();
  std::vector<Mutation> mutations{CreateMarker("kept"), CreateMarker("renewed", 60s)};
  for (int index = 0; index < 3000; ++index) {
    mutations.emplace_back(CreateMarker(fmt::format("marker{}", index), 60s));
  }
  ASSERT_THAT(Commit(*nodes_[1], {mutations}), IsCommitted());
  cluster_.scheduler().RunFor(30s);
  cluster_.CrashNode(*nodes_[1]);
  Put renewal = CreateMarker("renewed", 60s);
  renewal.overwrite = true;
  ASSERT_THAT(Commit(GetNode(), {{renewal}}), IsCommitted());
  cluster_.scheduler().RunFor(25s);
  EXPECT_EQ(ListNames(GetNode(), "t").size(), 3002);
  cluster_.scheduler().RunFor(10s);
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("kept", "renewed"));
  EXPECT_GT(GetCounter("node.expiry_scans"), 0);
  cluster_.scheduler().RunFor(30s);
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("kept"));
}

TEST_F(PropertyTest, AnUnloadedNamespaceIsWokenForAnExpiry) {
  cluster_.default_config().options.collector.retention = 10s;
  cluster_.default_config().options.pool_settings.receipt_retention = 120s;
  nodes_.push_back(&cluster_.StartNode("n0"));
  ASSERT_THAT(Commit(GetNode(), {{CreateMarker("marker", 600s)}}), IsCommitted());
  cluster_.scheduler().RunFor(400s);
  ASSERT_THAT(GetNode().core().GetStatus().led_namespaces, IsEmpty());
  cluster_.scheduler().RunFor(204s);
  EXPECT_EQ(GetCounter("node.parts_expired"), 1);
}

TEST_F(PropertyTest, TheDeletionOfASplitNamespaceIsUndoneWithItsProperties) {
  StartNodes();
  OverwriteProperties(properties_);
  RunLoad();
  sim::SimNode& node = GetNode();
  const std::vector<std::string> names = ListNames(node, "t");
  const Outcome deletion = Commit(node, {{DeleteNamespace{"t"}}});
  ASSERT_THAT(deletion, IsCommitted());
  EXPECT_EQ(GetProperties(node).code(), StatusCode::kNotFound);
  for (int key = 0; key < 12; ++key) {
    EXPECT_THAT(Commit(node, {{CreateMarker(fmt::format("{}/part", key))}}),
                IsRefused(Reason::kNotFound));
  }
  cluster_.scheduler().RunFor(10s);
  EXPECT_EQ(GetCounter("shard.joins"), 1);
  const auto restored =
      node.Run(RestoreParts(node.runtime(), node.core(), {}, {"t", "t", deletion.operation_id},
                            kNoDeadline, SourceAccess::kWrite));
  ASSERT_TRUE(restored.ok()) << restored.status().message();
  EXPECT_EQ(GetProperties(node)->properties, properties_);
  EXPECT_EQ(ListNames(node, "t"), names);
}

TEST_F(PropertyTest, ASnapshotKeepsTheSequencesOfItsSource) {
  StartNodes();
  OverwriteProperties(properties_);
  RunLoad();
  ASSERT_GT(GetCounter("shard.splits"), 0);
  for (const char* name : {"key/c", "key/a", "key/b"}) {
    ASSERT_THAT(Commit(GetNode(), {{CreateMarker(name)}}), IsCommitted());
  }
  const std::map<std::string, uint64_t> expected = ListSequences("t");
  // The first has two phases, the second one leader, and the third a source on another node.
  for (const auto& [source, target, node_index] :
       {std::tuple("t", "u", 0), std::tuple("u", "v", 0), std::tuple("v", "w", 1)}) {
    ASSERT_THAT(Commit(*nodes_[node_index], {{Snapshot{source, target}}}), IsCommitted());
    EXPECT_EQ(ListSequences(target), expected) << target;
  }
  for (const char* target : {"u", "v", "w"}) {
    const Outcome outcome = Publish(GetNode(), target, "key/0");
    ASSERT_THAT(outcome, IsCommitted());
    EXPECT_GT(outcome.parts[0].sequence, expected.at("key/b")) << target;
  }
}

TEST_F(PropertyTest, APutOrACloneKeepsAStatedSequence) {
  StartNodes();
  OverwriteProperties(properties_);
  Put put = CreateMarker("key/a");
  put.sequence = 1'000'000;
  Outcome outcome = Commit(GetNode(), {{put}});
  ASSERT_THAT(outcome, IsCommitted());
  EXPECT_EQ(outcome.parts[0].sequence, put.sequence);
  RunLoad();
  // The second namespace has another leader, so this has two phases.
  ASSERT_THAT(Publish(*nodes_[1], "u", "part"), IsCommitted());
  const Clone clone{
      .namespace_name = "t", .name = "key/a", .to_name = "key/b", .sequence = 9'000'000};
  outcome = Commit(GetNode(), {{clone, Remove{"u", "part"}}});
  ASSERT_THAT(outcome, IsCommitted());
  EXPECT_EQ(outcome.parts[0].sequence, clone.sequence);
  ASSERT_THAT(Commit(GetNode(), {{Rename{"t", "key/a", "key/c"}}}), IsCommitted());
  const std::map<std::string, uint64_t> sequences = ListSequences("t");
  EXPECT_EQ(sequences.at("key/b"), clone.sequence);
  EXPECT_THAT(sequences.at("key/c"), ::testing::AllOf(::testing::Gt(clone.sequence),
                                                      ::testing::Lt(clone.sequence + 10'000)));
}

TEST_F(PropertyTest, ASnapshotOfADeletedNamespaceIsRefused) {
  StartNodes();
  ASSERT_THAT(Publish(GetNode(), "t", "part"), IsCommitted());
  ASSERT_THAT(Commit(GetNode(), {{DeleteNamespace{"t"}}}), IsCommitted());
  EXPECT_THAT(Commit(GetNode(), {{Snapshot{"t", "local"}}}), IsRefused(Reason::kNotFound));
  EXPECT_THAT(Commit(*nodes_[1], {{Snapshot{"t", "remote"}}}), IsRefused(Reason::kNotFound));
  EXPECT_THAT(Commit(*nodes_[1], {{SetProperties{"locked", {}}, Snapshot{"t", "locked"}}}),
              IsRefused(Reason::kNotFound));
}

TEST_F(PropertyTest, APageOfNamespacesIsFullDespiteDeletedOnes) {
  StartNodes();
  sim::SimNode& node = GetNode();
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) {
    ASSERT_THAT(Publish(node, name, "part"), IsCommitted());
  }
  ASSERT_THAT(Commit(node, {{DeleteNamespace{"a"}, DeleteNamespace{"b"}, DeleteNamespace{"d"}}}),
              IsCommitted());
  const Result<NamespacePage> page =
      node.Run(node.core().ListNamespaces({.limit = 2}, kNoDeadline));
  EXPECT_THAT(page->namespace_names, ElementsAre("c", "e"));
  EXPECT_TRUE(page->is_truncated);
}

}  // namespace
}  // namespace deed
