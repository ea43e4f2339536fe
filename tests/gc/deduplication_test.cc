// A duplicate uploads no blob, in whichever phase of a round it arrives (S17), on virtual time.
#include "data/staged_upload.h"
#include "gc/state_register.h"
#include "tests/gc/collector_fixture.h"

namespace deed {
namespace {

class DeduplicationTest : public CollectorFixture {
 protected:
  // Returns a node that reads `gc/state` only every 5 s, and has not seen the announced round.
  sim::SimNode& StartLaggingNode() {
    options().collector.interval = 30s;
    sim::SimNode& node = cluster_.StartNode("lagging");
    const auto announce = [](pb::CollectorState& state) {
      state.set_announced_round(state.committed_round() + 1);
      state.clear_previous_index();
      return true;
    };
    EXPECT_TRUE(node.Run(StateRegister(node.pool()).Update(announce, GetDeadline())).ok());
    return node;
  }

  void ExpectNoSecondBlob(sim::SimNode& node) {
    Publish(node, "duplicate", files_);
    EXPECT_EQ(objects().ListKeys("blobs/").size(), 1);
    ExpectFiles(node, "duplicate", files_);
  }

  const sim::FileMap files_ = MakeBlobFiles("a");
  sim::SimNode& first_ = cluster_.StartNode("first");
};

TEST_F(DeduplicationTest, FindsAnIndexedBlobBeforeTheNodeHasSeenTheAnnouncement) {
  Publish(first_, "original", files_);
  RunRounds(first_, 4);
  ExpectNoSecondBlob(StartLaggingNode());
}

TEST_F(DeduplicationTest, FindsABlobOfTheRoundThatTheNodeHasNotSeen) {
  sim::SimNode& lagging = StartLaggingNode();
  RunFor(1s);
  Publish(first_, "original", files_);
  ASSERT_GT(first_.core().GetStatus().epoch, lagging.core().GetStatus().epoch);
  ExpectNoSecondBlob(lagging);
}

TEST_F(DeduplicationTest, FindsABlobThatWasOnlyHeldAtTheCutOfTheIndex) {
  Upload upload = *first_.Run(first_.StageFiles(files_));
  ASSERT_TRUE(first_.Run(upload->WaitForContent(GetDeadline())).ok());
  RunRounds(first_, 3);
  Commit(first_, Put{"table", "original", std::move(upload)});
  ExpectNoSecondBlob(first_);
}

}  // namespace
}  // namespace deed
