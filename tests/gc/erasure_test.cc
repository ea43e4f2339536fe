// An erasure succeeds only once the removed data is deleted (S35), on virtual time.
#include <gmock/gmock.h>

#include "fsck/fsck.h"
#include "gc/erasure_summary.h"
#include "gc/state_register.h"
#include "runtime/combinators.h"
#include "tests/gc/collector_fixture.h"

namespace deed {
namespace {

using ::testing::IsEmpty;
using ::testing::Not;

class ErasureTest : public CollectorFixture {
 protected:
  auto StartErasure(sim::SimNode& node, Duration retention = 0s, Duration timeout = 5min) {
    return SpawnFuture(node.tasks(), node.core().EraseGarbage(retention, GetDeadline(timeout)));
  }

  Status Erase(sim::SimNode& node) { return node.Run(StartErasure(node).Take()).status(); }

  std::vector<std::string> FindKeysContaining(const std::string& text) {
    std::vector<std::string> keys = objects().ListKeys();
    std::erase_if(keys, [&](const std::string& key) {
      return !std::string(objects().Get(key)->body).contains(text);
    });
    return keys;
  }

  void EditState(sim::SimNode& node, void (*edit)(pb::CollectorState&)) {
    const auto apply = [edit](pb::CollectorState& state) {
      edit(state);
      return true;
    };
    ASSERT_TRUE(node.Run(StateRegister(node.pool()).Update(apply, GetDeadline())).ok());
  }

  static void PublishAndDrop(sim::SimNode& node) {
    Publish(node, "part", {{"secret-path", "secret-content"}});
    Commit(node, Drop{"table"});
  }
};

Task<> PublishPart(sim::SimNode& node, std::string name) {
  std::ignore = co_await node.Publish({"other", std::move(name), {}}, {{"data", "live"}});
}

// Each segment gets the bytes of a part that stays.
Task<> PublishRepeatedly(sim::SimNode& node) {
  for (int index = 0;; ++index) {
    node.tasks().Spawn(PublishPart(node, std::to_string(index)));
    co_await Sleep(node.runtime(), 4ms);
  }
}

TEST_F(ErasureTest, ErasesTheRecordsThatEndAnUndo) {
  options().collector.undo_period = 60min;
  // The end of the undo is then logged long after the leader has read the request.
  cluster_.default_config().tuning.leader.maintenance_interval = 4s;
  sim::SimNode& node = cluster_.StartNode("node");
  node.tasks().Spawn(PublishRepeatedly(node));
  PublishAndDrop(node);
  EXPECT_TRUE(Erase(node).ok());
  EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
}

TEST_F(ErasureTest, ARepetitionDeletesTheKeysThatWereRefused) {
  options().collector.retention = 60min;
  sim::SimNode& node = cluster_.StartNode("node");
  Publish(node, "part", MakeBlobFiles("a"));
  Commit(node, Remove{"table", "part"});
  cluster_.server().SetFaults({{.delete_key_error = 1}});
  EXPECT_FALSE(Erase(node).ok());
  EXPECT_THAT(objects().ListKeys("blobs/"), Not(IsEmpty()));
  EXPECT_GT(ReadStatus().backlog_object_count, 0);  // Without the sweep, only this finds them.
  cluster_.server().SetFaults({});
  EXPECT_TRUE(Erase(node).ok());
  EXPECT_THAT(objects().ListKeys("blobs/"), IsEmpty());
}

TEST_F(ErasureTest, RenewsARequestThatAnotherErasureHasWithdrawn) {
  sim::SimNode& node = cluster_.StartNode("node");
  PublishAndDrop(node);
  const auto report = StartErasure(node);
  while (GetActiveErasureRequest(ReadIndex().state) == 0) {
    ASSERT_FALSE(report.IsReady());
  }
  EditState(node, [](pb::CollectorState& state) { state.clear_erase_until_clock_ms(); });
  EXPECT_TRUE(node.Run(report.Take()).ok());
  EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
}

TEST_F(ErasureTest, LeadersExecuteARequestAfterARepairHasResetItsNumber) {
  options().collector.undo_period = 60min;
  sim::SimNode& node = cluster_.StartNode("node");
  PublishAndDrop(node);
  ASSERT_TRUE(Erase(node).ok());
  EditState(node, [](pb::CollectorState& state) { state.clear_erasure_request_number(); });
  PublishAndDrop(node);
  EXPECT_TRUE(Erase(node).ok());
  EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
}

TEST_F(ErasureTest, CondemnsAgainAfterARebuildHasVoidedItsMarkers) {
  options().collector.retention = 60min;
  sim::SimNode& node = cluster_.StartNode("node");
  PublishAndDrop(node);
  const auto report = StartErasure(node, /*retention=*/2min, /*timeout=*/20min);
  RunFor(1min);
  ASSERT_THAT(FindKeysContaining("secret"), Not(IsEmpty()));
  EditState(node, [](pb::CollectorState& state) { state.set_is_paused(true); });
  ASSERT_TRUE(node.Run(CheckPool(node.pool(), options().pool_settings.member_shard_count,
                                 {.rebuild_index = true}, 30s))
                  .ok());
  EditState(node, [](pb::CollectorState& state) { state.set_is_paused(false); });
  EXPECT_TRUE(node.Run(report.Take()).ok());
  EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
}

}  // namespace
}  // namespace deed
