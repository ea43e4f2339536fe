// Transactions with two phases must have the effects of a single record, on virtual time.
#include "deed/limits.h"
#include "format/keys.h"
#include "format/shard_name.h"
#include "node/node_components.h"
#include "pool/shard_id.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::SizeIs;

class TwoPhasePlanTest : public ::testing::Test {
 protected:
  TwoPhasePlanTest() {
    sim::NodeConfig& config = cluster_.default_config();
    config.options.pool_settings.receipt_retention = 2s;
    config.options.max_shard_count = 2;
    config.options.split_load = 50;
    config.tuning.placement.min_tenure = 60min;
    config.tuning.leader.catalog.flush_bytes = 4000;
    first_ = &cluster_.StartNode("first");
    second_ = &cluster_.StartNode("second");
  }

  static Put CreateEmptyPut(std::string namespace_name, std::string name) {
    return {.namespace_name = std::move(namespace_name), .name = std::move(name), .is_empty = true};
  }

  std::map<std::string, uint64_t> ListSequences(const std::string& namespace_name) {
    std::map<std::string, uint64_t> sequences;
    const Result<PartPage> page =
        first_->Run(first_->core().ListParts(namespace_name, {}, kNoDeadline));
    for (const PartInfo& part : page->parts) {
      sequences[part.name] = part.sequence;
    }
    return sequences;
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  sim::SimNode* first_ = nullptr;
  sim::SimNode* second_ = nullptr;
};

TEST_F(TwoPhasePlanTest, ADropDoesNotCreateItsNamespace) {
  ASSERT_THAT(Publish(*first_, "a", "first"), IsCommitted());
  ASSERT_THAT(Commit(*second_, {{Drop{"b"}}}), IsCommitted());
  ASSERT_THAT(Commit(*first_, {{CreateEmptyPut("a", "second"), Drop{"b"}}}), IsCommitted());
  ASSERT_GT(cluster_.GetCounters().at("shard.commits"), 0);
  EXPECT_THAT(Commit(*first_, {{Snapshot{"b", "c"}}}), IsRefused(Reason::kNotFound));
  EXPECT_THAT(Commit(*first_, {{ExchangeNamespaces{"a", "b"}}}), IsRefused(Reason::kNotFound));
}

TEST_F(TwoPhasePlanTest, SnapshotsKeepTheSequencesOfThePartsOfTheirTransaction) {
  for (const char* name : {"1", "2", "3", "4", "5"}) {
    ASSERT_THAT(Publish(*first_, "a", name), IsCommitted());
  }
  ASSERT_THAT(Commit(*second_, {{SetProperties{"b", {}}}}), IsCommitted());
  const Outcome outcome = Commit(*first_, {{CreateEmptyPut("a", "6"), Snapshot{"a", "b"},
                                            CreateEmptyPut("b", "7"), Snapshot{"b", "c"}}});
  ASSERT_THAT(outcome, IsCommitted());
  ASSERT_GT(cluster_.GetCounters().at("shard.commits"), 0);
  std::map<std::string, uint64_t> sequences = ListSequences("a");
  EXPECT_EQ(sequences.at("6"), outcome.parts.at(0).sequence);
  EXPECT_GT(sequences.at("6"), sequences.at("5"));
  sequences["7"] = outcome.parts.at(1).sequence;
  EXPECT_GT(sequences.at("7"), sequences.at("6"));
  EXPECT_EQ(ListSequences("b"), sequences);
  EXPECT_EQ(ListSequences("c"), sequences);
  EXPECT_THAT(Commit(*first_, {{Require{"a", "6", outcome.parts.at(0).version}}}), IsCommitted());
  EXPECT_GT(Publish(*first_, "a", "8").parts.at(0).sequence, sequences.at("6"));
  EXPECT_GT(Publish(*first_, "c", "8").parts.at(0).sequence, sequences.at("7"));
}

TEST_F(TwoPhasePlanTest, AStatedSequenceRaisesTheSequencesOfAllShards) {
  {
    const BackgroundLoad load(*first_, "table");
    cluster_.scheduler().RunFor(10s);
  }
  ASSERT_GT(cluster_.GetCounters().at("shard.splits"), 0);
  for (uint64_t index = 1; index <= 8; ++index) {  // Either shard gets some of these names.
    Put copy = CreateEmptyPut("table", fmt::format("copy{}", index));
    copy.sequence = index * 1'000'000'000;
    ASSERT_THAT(Commit(*first_, {{copy}}), IsCommitted());
    EXPECT_GT(Publish(*first_, "table", fmt::format("later{}", index)).parts.at(0).sequence,
              copy.sequence);
  }
}

// As a backup, a restore or an import does.
TEST_F(TwoPhasePlanTest, ACopyStatesASequenceThatFollowsTheLargestOneOfACaller) {
  Put put = CreateEmptyPut("table", "stated");
  put.sequence = kMaxSequence;
  ASSERT_THAT(Commit(*first_, {{put}}), IsCommitted());
  Put copy = CreateEmptyPut("copy", "later");
  copy.sequence = Publish(*first_, "table", "later").parts.at(0).sequence;
  ASSERT_GT(copy.sequence, kMaxSequence);
  EXPECT_THAT(Commit(*first_, {{copy}}), IsCommitted());
  EXPECT_EQ(ListSequences("copy")["later"], copy.sequence);
}

TEST_F(TwoPhasePlanTest, AViewOpensWhileItsNodeLearnsManyMaps) {
  const BackgroundLoad load(*first_, "table");
  cluster_.scheduler().RunFor(10s);
  ShardMapCache& maps = first_->core().components().shard_maps;
  const pb::ShardMap map = maps.Get("table");
  ASSERT_GT(map.generations_size(), 0);
  const auto view = SpawnFuture(first_->tasks(), first_->core().OpenView({"table"}));
  for (int count = 0; count < 20'000; ++count) {
    maps.Update(std::to_string(count), map);
    cluster_.scheduler().RunFor(count % 10'000 == 0 ? 100us : 0us);
    ASSERT_GE(maps.Get("table").generations_size(), map.generations_size());
  }
  cluster_.scheduler().RunFor(10s);
  EXPECT_TRUE(view.Get().ok());
}

TEST_F(TwoPhasePlanTest, ADeletedSplitTableIsCreatedAgainWithAnotherDelimiter) {
  {
    const BackgroundLoad load(*first_, "table");
    cluster_.scheduler().RunFor(10s);
  }
  ASSERT_GT(cluster_.GetCounters().at("shard.splits"), 0);
  const SetProperties creation{"table", {.shard_key_delimiter = "_"}};
  ASSERT_THAT(Commit(*first_, {{creation}}), IsRefused(Reason::kDelimiterInUse));
  ASSERT_THAT(Commit(*first_, {{DeleteNamespace{"table"}}}), IsCommitted());
  ASSERT_EQ(cluster_.GetCounters()["shard.joins"], 0);
  EXPECT_THAT(Commit(*first_, {{creation}}), IsCommitted());
  EXPECT_EQ(cluster_.GetCounters()["shard.joins"], 1);
}

TEST_F(TwoPhasePlanTest, AnExchangeGivesThePropertiesDifferentVersions) {
  ASSERT_THAT(Commit(*first_, {{SetProperties{"a", {}}, SetProperties{"b", {}}}}), IsCommitted());
  const Outcome outcome = Commit(*first_, {{ExchangeNamespaces{"a", "b"}}});
  ASSERT_THAT(outcome.parts, SizeIs(2));
  EXPECT_THAT(Commit(*first_, {{RequireProperties{"a", outcome.parts[0].version}}}), IsCommitted());
  EXPECT_THAT(Commit(*first_, {{RequireProperties{"a", outcome.parts[1].version}}}),
              IsRefused(Reason::kVersionMismatch));
}

// The later snapshots are large enough to be flushed.
TEST_F(TwoPhasePlanTest, ExchangesWithSnapshotsDoNotDoubleTheSequences) {
  uint64_t sequence = 0;
  for (int cycle = 0; cycle < 70; ++cycle) {
    const std::string copy = fmt::format("copy{}", cycle);
    sequence = Publish(*first_, "table", fmt::format("{:02}", cycle)).parts.at(0).sequence;
    ASSERT_THAT(Commit(*first_, {{Snapshot{"table", copy}}}), IsCommitted());
    cluster_.scheduler().RunFor(500ms);
    ASSERT_THAT(Commit(*first_, {{ExchangeNamespaces{"table", copy}}}), IsCommitted());
  }
  EXPECT_LT(sequence, 70 * 1000);
}

TEST_F(TwoPhasePlanTest, ATransferredPartProvesNoCommit) {
  ASSERT_THAT(Publish(*first_, "live", "part"), IsCommitted());
  const OperationId id = first_->core().CreateOperationId();
  const Transaction refused{{CreateEmptyPut("live", "part")}, id};
  ASSERT_THAT(Commit(*first_, {{CreateEmptyPut("staging", "part")}, id}), IsCommitted());
  ASSERT_THAT(Commit(*first_, refused), IsRefused(Reason::kAlreadyExists));
  ASSERT_THAT(Commit(*first_, {{ExchangeNamespaces{"live", "staging"}}}), IsCommitted());
  const Transaction committed{{CreateEmptyPut("live", "later")},
                              first_->core().CreateOperationId()};
  ASSERT_THAT(Commit(*first_, committed), IsCommitted());
  for (int count = 0; count < 30; ++count) {
    cluster_.scheduler().RunFor(1s);
    ASSERT_THAT(Publish(*first_, "live", std::to_string(count)), IsCommitted());
  }
  EXPECT_EQ(Commit(*first_, refused).reason, Reason::kBelowHorizon);
  EXPECT_THAT(Commit(*first_, committed), IsCommitted());
}

TEST_F(TwoPhasePlanTest, ASplitRespectsALimitThatIsSetDuringItsFlush) {
  ASSERT_THAT(Publish(*first_, "table", "first"), IsCommitted());
  cluster_.scheduler().RunFor(5s);
  cluster_.server().SetFaults({{.key_prefix = "packs/", .latency_multiplier = 1000}});
  const BackgroundLoad load(*first_, "table");
  const std::string binding_key = GetBindingKey(GetShardName("table", 1));
  for (int count = 0; !cluster_.server().objects().Get(binding_key).ok(); ++count) {
    ASSERT_LT(count, 2000);
    cluster_.scheduler().RunFor(10ms);
  }
  ASSERT_THAT(Commit(*first_, {{SetProperties{"table", {{}, 1}}}}), IsCommitted());
  ASSERT_EQ(cluster_.GetCounters().at("shard.splits"), 0);
  cluster_.scheduler().RunFor(10s);
  EXPECT_EQ(cluster_.GetCounters().at("shard.splits"), 0);
}

}  // namespace
}  // namespace deed
