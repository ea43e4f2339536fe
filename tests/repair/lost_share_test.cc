// A repair completes a transaction that has lost one record, and lists the parts of a divided one
// that it cannot copy (S108).
#include "catalog/internal_parts.h"
#include "repair/hidden_namespaces.h"
#include "repair/removed_parts.h"
#include "sim/stored_message.h"
#include "tests/repair/repair_fixture.h"

namespace deed {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Not;

class LostShareCluster : public RepairCluster {
 public:
  LostShareCluster() {
    GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;
    for (const char* name : {"source", "target"}) {
      leaders[name] = &cluster.StartNode(name);
      EXPECT_THAT(Publish(*leaders[name], name, "earlier"), IsCommitted());
    }
  }

  // Returns the segments that the leader of `name` has written for `transaction`. Crashes all
  // nodes.
  std::vector<std::string> CommitAndCrash(const std::string& name, const Transaction& transaction) {
    std::vector<std::string> keys =
        RecordSegments(*leaders[name], [&] { return Commit(*leaders["source"], transaction); });
    EXPECT_THAT(Publish(*leaders[name], name + "-later", "part"), IsCommitted());
    for (const auto& [server, node] : leaders) {
      cluster.CrashNode(*node);
    }
    return keys;
  }

  std::map<std::string, sim::SimNode*> leaders;
};

TEST(LostShareTest, RenameSurvivesTheLossOfAnyOneSegment) {
  for (const std::string name : {"source", "target"}) {
    for (size_t index = 0, count = 1; index < count; ++index) {
      SCOPED_TRACE(fmt::format("segment {} of {}", index, name));
      LostShareCluster pool;
      ASSERT_THAT(Publish(*pool.leaders["source"], "source", "part"), IsCommitted());
      const auto keys = pool.CommitAndCrash(name, {{Rename{"source", "part", "part", "target"}}});
      count = keys.size();
      ASSERT_GE(count, 2);
      pool.DeleteObjects({keys[index]});
      pool.Repair({.discards_lost = true});
      EXPECT_THAT(pool.ListStoredNames("source"), ElementsAre("earlier"));
      EXPECT_THAT(pool.ListStoredNames("target"), ElementsAre("earlier", "part"));
      EXPECT_THAT(pool.FindProblems(), IsEmpty());
    }
  }
}

TEST(LostShareTest, RenameSurvivesTheLossOfAllRecordsOfItsSource) {
  for (const std::string home : {"source", "target"}) {
    SCOPED_TRACE(home);
    LostShareCluster pool;
    ASSERT_THAT(Publish(*pool.leaders["source"], "source", "part"), IsCommitted());
    pool.DeleteObjects(pool.CommitAndCrash(
        "source", {{Remove{home, "absent", std::nullopt, /*ignore_missing=*/true},
                    Rename{"source", "part", "part", "target"}}}));
    EXPECT_THAT(GetLostNames(pool.Repair({.discards_lost = true})), Not(Contains("target/")));
    EXPECT_THAT(pool.ListStoredNames("source"), ElementsAre("earlier"));
    EXPECT_THAT(pool.ListStoredNames("target"), ElementsAre("earlier", "part"));
    EXPECT_THAT(pool.ListStoredNames(kLostNamespace), IsEmpty());
    EXPECT_THAT(pool.FindProblems(), IsEmpty());
  }
}

TEST(LostShareTest, RemovalsInTwoNamespacesSurviveTheLossOfEitherShare) {
  for (const std::string name : {"source", "target"}) {
    SCOPED_TRACE(name);
    LostShareCluster pool;
    pool.DeleteObjects(
        pool.CommitAndCrash(name, {{Remove{"source", "earlier"}, Remove{"target", "earlier"}}}));
    pool.Repair({.discards_lost = true});
    EXPECT_THAT(pool.ListStoredNames("source"), IsEmpty());
    EXPECT_THAT(pool.ListStoredNames("target"), IsEmpty());
  }
}

TEST(LostShareTest, ALostRemovalLeavesALaterVersionOfItsName) {
  LostShareCluster pool;
  sim::SimNode& source = *pool.leaders["source"];
  const std::vector<std::string> keys = pool.RecordSegments(
      source, [&] { return Commit(source, {{Rename{"source", "earlier", "moved", "target"}}}); });
  pool.CommitAndCrash("source", {{CreatePut(source, "source", "earlier")}});
  pool.DeleteObjects(keys);
  pool.Repair(kDiscard);
  EXPECT_THAT(pool.ListStoredNames("source"), ElementsAre("earlier"));
  EXPECT_THAT(pool.ListStoredNames("target"), ElementsAre("earlier", "moved"));
}

TEST(LostShareTest, ALostRemovalIsNotRepeatedIfABindingIsLostToo) {
  LostShareCluster pool;
  sim::SimNode& source = *pool.leaders["source"];
  ASSERT_THAT(Publish(source, "third", "earlier"), IsCommitted());
  ASSERT_NE(source.core().components().own_log.Find(ShardId("third")), nullptr);
  pool.DeleteObjects(pool.CommitAndCrash("source", {{Rename{"source", "earlier", "moved", "third"},
                                                     CreatePut(source, "target", "marker")}}));
  pool.Repair(kDiscard);
  EXPECT_THAT(pool.ListStoredNames("source"), ElementsAre("earlier"));
  EXPECT_THAT(pool.ListStoredNames("third"), ElementsAre("earlier"));
}

TEST(LostShareTest, ADropWithALostResolutionRemovesNoPartOfALaterExchange) {
  LostShareCluster pool;
  sim::SimNode& source = *pool.leaders["source"];
  ASSERT_THAT(Publish(source, "source", "part-dropped"), IsCommitted());
  ASSERT_THAT(Publish(*pool.leaders["target"], "target", "part-exchanged"), IsCommitted());
  std::vector<std::string> keys = pool.RecordSegments(source, [&] {
    return Commit(source, {{Drop{"source", "part-"}, Remove{"target", "earlier"}}});
  });
  std::ranges::copy(pool.CommitAndCrash("source", {{ExchangeNamespaces{"source", "target"}}}),
                    std::back_inserter(keys));
  const auto removes_intent_or_decision = [](const pb::Change& change) {
    return std::ranges::any_of(change.removed(), [](const pb::Part& part) {
      return part.name().starts_with(kIntentPrefix) || part.name().starts_with(kDecisionPrefix);
    });
  };
  std::erase_if(keys, [&](const std::string& key) {
    const auto segment = sim::DecodeOrAbort<pb::Segment>(pool.GetObjects().Get(key)->body);
    return std::ranges::none_of(segment.changes(), removes_intent_or_decision);
  });
  pool.DeleteObjects(keys);
  pool.Repair(kDiscard);
  EXPECT_THAT(pool.ListStoredNames("source"), ElementsAre("part-exchanged"));
  EXPECT_THAT(pool.ListStoredNames("target"), ElementsAre("earlier"));
  EXPECT_THAT(pool.ListStoredNames(kLostNamespace),
              Contains(testing::StartsWith("target/earlier/")));
  EXPECT_THAT(pool.FindProblems(), IsEmpty());
}

TEST(LostShareTest, PartOfADividedRenameIsListedIfItsBytesAreDeleted) {
  LostShareCluster pool;
  ASSERT_THAT(Publish(*pool.leaders["source"], "source", "part", std::string(2048, 'x')),
              IsCommitted());
  pool.DeleteObjects(pool.CommitAndCrash("target", {{Rename{"source", "part", "part", "target"}}}));
  pool.DeleteObjects(pool.GetObjects().ListKeys("blobs/"));
  EXPECT_THAT(GetLostNames(pool.Repair(kDiscard)), Contains("source/part"));
}

TEST(LostShareTest, DeletedNamespaceGetsItsLostMarker) {
  LostShareCluster pool;
  ASSERT_THAT(Commit(*pool.leaders["target"], {{DeleteNamespace{"target-old"}}}), IsCommitted());
  ASSERT_NE(pool.leaders["target"]->core().components().own_log.Find(ShardId(kDeletionNamespace)),
            nullptr);
  pool.DeleteObjects(pool.CommitAndCrash("target", {{DeleteNamespace{"source"}}}));
  pool.Repair(kDiscard);
  sim::SimNode& node = pool.cluster.StartNode("node");
  const auto list_namespaces = [&] {
    return node.Run(node.core().ListNamespaces({}, kNoDeadline))->namespace_names;
  };
  ASSERT_THAT(list_namespaces(), Contains("source"));
  ASSERT_TRUE(node.Run(RepairDeletionMarkers(node.core(), 30s)).ok());
  EXPECT_THAT(list_namespaces(), testing::AllOf(Contains("target"), Not(Contains("source"))));
}

}  // namespace
}  // namespace deed
