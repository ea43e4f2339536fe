// Net deltas and checkpoints of several objects, as their writer and their readers see them.
#include "replica/replica_loader.h"
#include "sim/world/store_client.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAreArray;

class CheckpointLoadTest : public ::testing::Test {
 protected:
  LogOptions& GetLogOptions() { return cluster_.default_config().tuning.leader.log; }

  std::vector<std::string> LoadNames(ReplicaLoader& loader) {
    const Status status = client_.runtime.Run(loader.Refresh(kNoDeadline));
    EXPECT_TRUE(status.ok()) << status.message();
    std::vector<std::string> names;
    for (const auto& [name, part] : loader.state().parts()) {
      names.emplace_back(name);
    }
    return names;
  }

  std::vector<size_t> ListCheckpointPayloadSizes() {
    std::vector<size_t> sizes;
    ObjectTable& objects = cluster_.server().objects();
    for (const std::string& key : objects.ListKeys("logs/")) {
      const Cord body = objects.Get(key)->body;
      const Trailer trailer = *DecodeTrailer(body);
      EXPECT_EQ(trailer.format_version, kFormatVersion);
      if (trailer.kind == ObjectKind::kCheckpoint) {
        sizes.push_back(body.size() - trailer.metadata_size - kTrailerBytes);
      }
    }
    return sizes;
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  sim::StoreClient client_{cluster_.scheduler(), cluster_.server(), "reader"};
  LogTailCache tails_{client_.pool};
};

TEST_F(CheckpointLoadTest, FollowerMatchesTheLeaderWhenDeltasOverlapItsSegments) {
  GetLogOptions().checkpoint_segment_count = 20;
  GetLogOptions().section_cost_bytes = 0;
  sim::SimNode& leader = cluster_.StartNode("leader");
  for (int index = 0; index < 300; ++index) {
    ASSERT_THAT(Publish(leader, "table", fmt::format("cold_{}", index)), IsCommitted());
  }
  ReplicaLoader follower(client_.pool, tails_, ShardId("table"));
  for (int index = 0; index < 200; ++index) {
    Transaction merge{{CreatePut(leader, "table", fmt::format("new_{}", index)),
                       Remove{"table", fmt::format("cold_{}", index)}}};
    if (index % 3 == 2) {
      merge.mutations.emplace_back(Remove{"table", fmt::format("new_{}", index - 2)});
    }
    ASSERT_THAT(Commit(leader, std::move(merge)), IsCommitted());
    if (index % 17 == 0) {
      ASSERT_THAT(LoadNames(follower), ElementsAreArray(ListNames(leader, "table")));
    }
  }
  EXPECT_GT(client_.runtime.counters().GetAll().at("node.overlapping_deltas_read"), 0);
  ReplicaLoader loader(client_.pool, tails_, ShardId("table"));
  EXPECT_THAT(LoadNames(loader), ElementsAreArray(ListNames(leader, "table")));
}

TEST_F(CheckpointLoadTest, SuccessorWritesItsSnapshotInBoundedObjects) {
  constexpr size_t kObjectBytes = 1024;
  GetLogOptions().checkpoint_object_bytes = kObjectBytes;
  GetLogOptions().section_bytes = 512;
  sim::SimNode& leader = cluster_.StartNode("leader");
  for (int index = 0; index < 200; ++index) {
    ASSERT_THAT(Publish(leader, "table", std::to_string(index)), IsCommitted());
  }
  cluster_.CrashNode(leader);
  sim::SimNode& successor = cluster_.StartNode("successor");
  ASSERT_THAT(Publish(successor, "table", "last"), IsCommitted());
  cluster_.scheduler().RunFor(10s);

  ReplicaLoader loader(client_.pool, tails_, ShardId("table"));
  EXPECT_EQ(LoadNames(loader).size(), 201);
  EXPECT_EQ(loader.binding().value.terms_size(), 1);
  EXPECT_GT(loader.GetCurrentView().checkpoint->retained_size(), 2 * kMaxUnnamedCheckpointCount);
  EXPECT_THAT(ListCheckpointPayloadSizes(), ::testing::Each(::testing::Lt(2 * kObjectBytes)));
}

}  // namespace
}  // namespace deed
