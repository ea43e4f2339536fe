// The sequences of a restored table are unique, and stay small (S151), on virtual time.
#include <map>

#include "service/restore.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

// With the parameter, the target is split.
class RestoredSequenceTest : public ::testing::TestWithParam<bool> {
 protected:
  static constexpr int kPartCount = 40;

  RestoredSequenceTest() {
    cluster_.default_config().options.max_shard_count = 2;
    cluster_.default_config().options.split_load = 50;
    node_ = &cluster_.StartNode("first");
    cluster_.StartNode("second");
    if (GetParam()) {
      {
        const BackgroundLoad load(*node_, "target");
        cluster_.scheduler().RunFor(3s);
      }
      cluster_.scheduler().RunFor(1s);
      EXPECT_GT(cluster_.GetCounters()["shard.splits"], 0);
      EXPECT_THAT(Commit(*node_, {{Drop{"target"}}}), IsCommitted());
    }
  }

  uint64_t InsertPart(const std::string& table, const std::string& name, uint64_t sequence = 0) {
    const Put put{.namespace_name = table, .name = name, .is_empty = true, .sequence = sequence};
    return Commit(*node_, {{put}}).parts.at(0).sequence;
  }

  // The later names get the higher sequences.
  void FillSource(uint64_t first_sequence, uint64_t step = 100) {
    for (int index = 0; index < kPartCount; ++index) {
      InsertPart("source", fmt::format("p{:02}", index), first_sequence + index * step);
    }
  }

  PartPage ListTable(const std::string& table) {
    return *node_->Run(node_->core().ListParts(table, {}, kNoDeadline));
  }

  RestoreRequest CreateRequest(const std::string& source, const std::string& target) {
    return {.namespace_name = source,
            .to_namespace = target,
            .revision = ListTable(source).revision,
            .call_id = node_->core().CreateOperationId()};
  }

  // Binds at most ten parts, and returns true if more remain.
  bool RestoreBatch(RestoreRequest& request) {
    const Result<RestoreProgress> progress = node_->Run(RestoreParts(
        node_->runtime(), node_->core(), {}, request, TimePoint::min(), SourceAccess::kWrite, 10));
    EXPECT_TRUE(progress.ok()) << progress.status().message();
    request.start_after = progress.ok() ? progress->next_start_after : "";
    return !request.start_after.empty();
  }

  void RestoreTable(RestoreRequest request) {
    while (RestoreBatch(request)) {
    }
  }

  std::map<std::string, uint64_t> ListSequences(const std::string& table) {
    std::map<std::string, uint64_t> sequences;
    for (const PartInfo& part : ListTable(table).parts) {
      sequences[part.name] = part.sequence;
    }
    return sequences;
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  sim::SimNode* node_ = nullptr;
};

TEST_P(RestoredSequenceTest, AWriteDuringARestoreFollowsAllRestoredParts) {
  FillSource(1'000'000'000, /*step=*/1'000'000);
  RestoreRequest request = CreateRequest("source", "target");
  ASSERT_TRUE(RestoreBatch(request));
  const uint64_t max_sequence = ListSequences("source").rbegin()->second;
  for (const char* name : {"a", "b", "c", "d"}) {
    EXPECT_GT(InsertPart("target", name), max_sequence);
  }
}

TEST_P(RestoredSequenceTest, ARestartLiftsItsPartsAboveOneWithTheSameSequence) {
  const uint64_t used_sequence = InsertPart("target", "own", 1'000'000'000);
  FillSource(used_sequence - 3000);  // Its last batch has the repeated one.
  RestoreRequest request = CreateRequest("source", "target");
  request.keeps_existing = request.restarts = true;
  RestoreTable(request);
  const auto source = ListSequences("source");
  const auto target = ListSequences("target");
  ASSERT_EQ(target.size(), kPartCount + 1);
  EXPECT_GT(target.at("p00"), used_sequence);
  for (const auto& [name, sequence] : source) {
    EXPECT_EQ(target.at(name) - target.at("p00"), sequence - source.at("p00"));
  }
  EXPECT_GT(InsertPart("target", "later"), target.rbegin()->second);
}

TEST_P(RestoredSequenceTest, TheRepetitionOfAnInterruptedRestartAddsItsOffset) {
  const uint64_t used_sequence = InsertPart("target", "own", 1'000'000'000);
  FillSource(used_sequence - 3000);  // Its last batch has the repeated one.
  const auto source = ListSequences("source");
  RestoreRequest request = CreateRequest("source", "target");
  request.keeps_existing = true;
  for (const bool restarts : {true, false, true, false}) {  // Each call is interrupted.
    request.restarts = restarts;
    request.call_id = node_->core().CreateOperationId();
    request.start_after = "";
    const size_t part_count = ListSequences("target").size();
    while (RestoreBatch(request) && ListSequences("target").size() == part_count) {
    }
    EXPECT_GT(InsertPart("target", fmt::format("later{}", part_count)),
              ListSequences("target").at("p00") + source.at("p39") - source.at("p00"));
  }
  const auto target = ListSequences("target");
  ASSERT_EQ(target.size(), kPartCount + 5);
  EXPECT_GT(target.at("p00"), used_sequence);
  for (const auto& [name, sequence] : source) {
    EXPECT_EQ(target.at(name) - target.at("p00"), sequence - source.at("p00")) << name;
  }
}

TEST_P(RestoredSequenceTest, ARestartIntoAnEmptiedTargetAddsNoEarlierOffset) {
  FillSource(InsertPart("target", "own", 1'000'000'000));
  RestoreRequest request = CreateRequest("source", "target");
  request.keeps_existing = request.restarts = true;
  RestoreTable(request);
  ASSERT_THAT(Commit(*node_, {{Drop{"target"}}}), IsCommitted());
  request.call_id = node_->core().CreateOperationId();
  RestoreTable(request);
  EXPECT_EQ(ListSequences("target"), ListSequences("source"));
}

TEST_P(RestoredSequenceTest, ARestartKeepsSequencesThatNoOtherPartHas) {
  const uint64_t used_sequence = InsertPart("target", "own", 1'000'000'000);
  FillSource(used_sequence - 3001);
  RestoreRequest request = CreateRequest("source", "target");
  request.keeps_existing = request.restarts = true;
  RestoreTable(request);
  auto expected = ListSequences("source");
  expected["own"] = used_sequence;
  EXPECT_EQ(ListSequences("target"), expected);
}

TEST_P(RestoredSequenceTest, ExchangesWithRestoredCopiesDoNotDoubleTheSequences) {
  FillSource(1);
  uint64_t sequence = 0;
  for (int cycle = 0; cycle < 20; ++cycle) {
    const std::string copy = fmt::format("copy{}", cycle);
    sequence = InsertPart("source", fmt::format("q{:02}", cycle));
    RestoreTable(CreateRequest("source", copy));
    ASSERT_THAT(Commit(*node_, {{ExchangeNamespaces{"source", copy}}}), IsCommitted());
  }
  EXPECT_LT(sequence, 20'000);
}

INSTANTIATE_TEST_SUITE_P(Targets, RestoredSequenceTest, ::testing::Bool());

}  // namespace
}  // namespace deed
