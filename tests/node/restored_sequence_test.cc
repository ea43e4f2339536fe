// The sequences of a restored table are unique, and stay small (S151), on virtual time.
#include <map>
#include <ranges>
#include <set>

#include "catalog/token_codec.h"
#include "deed/limits.h"
#include "service/restore.h"
#include "service/restore_record.h"
#include "service/sequence_offsets.h"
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
    other_node_ = &cluster_.StartNode("second");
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
    return *node_->Run(node_->core().ListParts(table, {.limit = 10'000}, kNoDeadline));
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

  // Gives the source each sequence that the next part of the empty target may get.
  void FillSourceWithNextSequences(const std::string& source) {
    const uint64_t used_sequence = InsertPart("target", "dropped", ++fill_count_ * 1'000'000'000);
    ASSERT_THAT(Commit(*node_, {{Drop{"target"}}}), IsCommitted());
    std::vector<Mutation> puts;
    for (uint64_t index = 1; index <= 1500; ++index) {
      puts.emplace_back(Put{.namespace_name = source,
                            .name = fmt::format("p{}", index),
                            .is_empty = true,
                            .sequence = used_sequence + index});
    }
    ASSERT_THAT(Commit(*node_, {std::move(puts)}), IsCommitted());
  }

  // Runs the restore until `write` has ended too. Only a restore without a restart may be refused.
  void ExpectUniqueSequences(RestoreRequest request, bool restarts, Future<Result<Outcome>> write) {
    request.keeps_existing = true;
    request.restarts = restarts;
    const Result<RestoreProgress> progress = node_->Run(RestoreParts(
        node_->runtime(), node_->core(), {}, request, kNoDeadline, SourceAccess::kWrite));
    ASSERT_THAT(ExpectOutcome(node_->Run(write.Take())), IsCommitted());
    const auto sequences = ListSequences("target");
    const auto values = std::views::values(sequences);
    EXPECT_EQ(std::set(values.begin(), values.end()).size(), sequences.size());
    const bool is_refused = !restarts && progress.code() == StatusCode::kPreconditionFailed;
    EXPECT_EQ(sequences.size(), is_refused ? 1 : 1501) << progress.status().message();
  }

  Task<Result<Outcome>> InsertAfterDelay(Duration delay) {
    co_await Sleep(node_->runtime(), delay);
    const Put put{.namespace_name = "target", .name = "own", .is_empty = true};
    co_return co_await node_->core().Commit({{put}});
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  sim::SimNode* node_ = nullptr;
  sim::SimNode* other_node_ = nullptr;
  uint64_t fill_count_ = 0;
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

TEST_P(RestoredSequenceTest, AWriteDuringARestoreFollowsTheLargestStatedSequence) {
  FillSource(kMaxSequence - (kPartCount - 1) * uint64_t{1'000'000}, /*step=*/1'000'000);
  RestoreRequest request = CreateRequest("source", "target");
  request.keeps_existing = true;
  ASSERT_TRUE(RestoreBatch(request));
  for (const char* name : {"a", "b", "c", "d"}) {
    EXPECT_GT(InsertPart("target", name), kMaxSequence);
  }
  RestoreTable(request);
  EXPECT_EQ(ListSequences("target").size(), kPartCount + 4);
}

TEST_P(RestoredSequenceTest, ARevisionFarAheadOfItsSourceRaisesNoSequence) {
  FillSource(1000);
  RestoreRequest request = CreateRequest("source", "target");
  const std::string pool_id = GetPoolIdBytes(node_->core());
  const TokenCodec codec(pool_id, "source");
  pb::RevisionToken revision = *codec.DecodeRevision("revision", request.revision);
  revision.mutable_shards(0)->mutable_position()->set_index(kMaxSequence);
  request.revision = codec.EncodeRevision(revision);
  const Result<RestoreProgress> progress = node_->Run(RestoreParts(
      node_->runtime(), node_->core(), {}, request, kNoDeadline, SourceAccess::kWrite));
  EXPECT_THAT(progress.status().message(), ::testing::HasSubstr("has reached only"));
  EXPECT_LT(InsertPart("target", "own"), 1'000'000'000);
}

TEST_P(RestoredSequenceTest, ARestartOfTheOwnStateAvoidsTheRangeOfAnUnfinishedRestart) {
  FillSource(1'000'000);
  InsertPart("target", "dropped", ListSequences("source").rbegin()->second);
  const OperationId drop_id = Commit(*node_, {{Drop{"target"}}}).operation_id;
  RestoreRequest request = CreateRequest("source", "target");
  request.keeps_existing = request.restarts = true;
  ASSERT_TRUE(RestoreBatch(request));
  RestoreTable({.namespace_name = "target",
                .to_namespace = "target",
                .before = drop_id,
                .keeps_existing = true,
                .restarts = true});
  RestoreTable(request);
  const auto sequences = ListSequences("target");
  const auto values = std::views::values(sequences);
  EXPECT_EQ(std::set(values.begin(), values.end()).size(), kPartCount + 1);
}

TEST_P(RestoredSequenceTest, RestartsOfTwoTablesThatHadOneNameRepeatNoSequence) {
  FillSource(1'000'000);
  InsertPart("third", "exchanged", ListSequences("source").rbegin()->second);
  RestoreRequest first = CreateRequest("source", "target");
  first.keeps_existing = first.restarts = true;
  ASSERT_TRUE(RestoreBatch(first));
  ASSERT_THAT(Commit(*node_, {{ExchangeNamespaces{"source", "third"}}}), IsCommitted());
  RestoreRequest second = CreateRequest("source", "target");
  second.keeps_existing = second.restarts = true;
  RestoreTable(second);
  EXPECT_GT(ListSequences("target").at("exchanged"), ListSequences("source").at("exchanged"));
}

TEST_P(RestoredSequenceTest, AnOwnStateAfterAnUnfinishedRestartKeepsItsSequences) {
  FillSource(1'000'000);
  RestoreRequest first = CreateRequest("source", "target");
  first.keeps_existing = first.restarts = true;
  ASSERT_TRUE(RestoreBatch(first));
  const auto expected = ListSequences("target");
  const OperationId drop_id = Commit(*node_, {{Drop{"target", "p01"}}}).operation_id;
  RestoreRequest undo{.namespace_name = "target",
                      .to_namespace = "target",
                      .before = drop_id,
                      .call_id = node_->core().CreateOperationId()};
  undo.prefix = "p01";
  undo.keeps_existing = undo.restarts = true;
  RestoreTable(undo);
  EXPECT_EQ(ListSequences("target"), expected);
}

TEST_P(RestoredSequenceTest, RestartsOfARefilledSourceRepeatNoSequence) {
  FillSource(1'000'000);
  InsertPart("third", "copied", ListSequences("source").rbegin()->second);
  RestoreRequest first = CreateRequest("source", "target");
  first.keeps_existing = first.restarts = true;
  ASSERT_TRUE(RestoreBatch(first));
  ASSERT_THAT(Commit(*node_, {{Drop{"source"}}}), IsCommitted());
  ASSERT_THAT(Commit(*node_, {{Snapshot{"third", "source"}}}), IsCommitted());
  RestoreRequest second = CreateRequest("source", "target");
  second.keeps_existing = second.restarts = true;
  RestoreTable(second);
  EXPECT_GT(ListSequences("target").at("copied"), ListSequences("source").at("copied"));
}

TEST_P(RestoredSequenceTest, ARestartCommitsBesideMergesThatStateSequences) {
  FillSource(1'000'000);
  uint64_t sequence = 2'000'000;
  InsertPart("target", "merged", sequence);
  RestoreRequest request = CreateRequest("source", "target");
  request.keeps_existing = request.restarts = true;
  bool is_finished = false;
  const auto put_parts = [&]() -> Task<Status> {
    while (!is_finished) {
      Transaction transaction;
      transaction.mutations.emplace_back(Put{.namespace_name = "target",
                                             .name = "merged",
                                             .overwrite = true,
                                             .is_empty = true,
                                             .sequence = ++sequence});
      DEED_CO_RETURN_IF_ERROR((co_await node_->core().Commit(std::move(transaction))).status());
    }
    co_return Status();
  };
  const auto writer = SpawnFuture(node_->tasks(), put_parts());
  RestoreTable(request);
  is_finished = true;
  EXPECT_TRUE(node_->Run(writer.Take()).ok());
  EXPECT_EQ(ListSequences("target").size(), kPartCount + 1);
}

// An unfinished restart causes the offset, although the target is empty.
TEST_P(RestoredSequenceTest, ASnapshotAtTheStartOfARestartWithAnOffsetRepeatsNoSequence) {
  FillSource(1'000'000);
  InsertPart("second", "restarted", 1'000'000);
  InsertPart("third", "copied", 2 * kSequenceOffsetUnit + 1'000'000);
  for (int round = 1; round <= 30; ++round) {
    const std::string target = fmt::format("target{}", round);
    RestoreRequest request = CreateRequest("source", target);
    request.keeps_existing = request.restarts = true;
    ASSERT_TRUE(RestoreBatch(request));
    for (const PartInfo& part : ListTable(target).parts) {
      ASSERT_THAT(Commit(*node_, {{Remove{target, part.name}}}), IsCommitted());
    }
    request = CreateRequest("second", target);
    request.keeps_existing = request.restarts = true;
    const auto restart =
        SpawnFuture(node_->tasks(), RestoreParts(node_->runtime(), node_->core(), {}, request,
                                                 kNoDeadline, SourceAccess::kWrite));
    cluster_.scheduler().RunFor(round * 10ms);
    std::ignore = Commit(*other_node_, {{Snapshot{"third", target}}});  // It may be refused.
    ASSERT_TRUE(node_->Run(restart.Take()).ok());
    auto sequences = ListSequences(target);
    EXPECT_NE(sequences["copied"], sequences.at("restarted")) << round;
  }
}

TEST_P(RestoredSequenceTest, RestartsOfTwoStatesOfOneTableKeepTheirSequences) {
  FillSource(1'000'000);
  RestoreRequest first = CreateRequest("source", "target");
  first.keeps_existing = first.restarts = true;
  ASSERT_TRUE(RestoreBatch(first));
  InsertPart("source", "later");
  InsertPart("source", "merged", 5'000'000);
  RestoreRequest second = CreateRequest("source", "target");
  second.keeps_existing = second.restarts = true;
  RestoreTable(second);
  EXPECT_EQ(ListSequences("target"), ListSequences("source"));
}

TEST_P(RestoredSequenceTest, AnUndoOrASnapshotAtTheStartOfARestartRepeatsNoSequence) {
  const auto start_restore = [&](sim::SimNode& node, RestoreRequest request) {
    return SpawnFuture(
        node.tasks(), RestoreParts(node.runtime(), node.core(), {}, std::move(request), kNoDeadline,
                                   SourceAccess::kWrite));
  };
  for (uint64_t round = 1; round <= 60; ++round) {
    for (const char* table : {"source", "target", "third"}) {
      ASSERT_THAT(Commit(*node_, {{Drop{table}}}), IsCommitted());
      InsertPart(table, table, round * 1'000'000'000'000);
    }
    const OperationId drop_id = Commit(*node_, {{Drop{"target"}}}).operation_id;
    RestoreRequest request = CreateRequest("source", "target");
    request.keeps_existing = request.restarts = true;
    const auto restart = start_restore(*node_, request);
    cluster_.scheduler().RunFor(static_cast<int>(round) * 5ms);
    if (round % 2 == 0) {  // Either may be refused.
      std::ignore = Commit(*other_node_, {{Snapshot{"third", "target"}}});
    } else {
      const auto undo = start_restore(*other_node_, {.namespace_name = "target",
                                                     .to_namespace = "target",
                                                     .before = drop_id,
                                                     .keeps_existing = true});
      std::ignore = other_node_->Run(undo.Take());
    }
    ASSERT_TRUE(node_->Run(restart.Take()).ok());
    const auto sequences = ListSequences("target");
    const auto values = std::views::values(sequences);
    EXPECT_EQ(std::set(values.begin(), values.end()).size(), sequences.size()) << round;
  }
}

TEST_P(RestoredSequenceTest, AWriteAtTheStartOfARestoreRepeatsNoSequence) {
  for (Duration delay = 0ms; delay < 80ms; delay += 8ms) {
    for (const bool restarts : {false, true}) {
      const std::string source = fmt::format("source{}", fill_count_);
      SCOPED_TRACE(source);
      FillSourceWithNextSequences(source);
      const RestoreRequest request = CreateRequest(source, "target");
      ExpectUniqueSequences(request, restarts,
                            SpawnFuture(node_->tasks(), InsertAfterDelay(delay)));
    }
  }
}

TEST_P(RestoredSequenceTest, AnUndecidedWriteFromBeforeARestoreRepeatsNoSequence) {
  for (int step = 0; step < 6; ++step) {  // The write takes three of the delayed PUTs.
    const bool restarts = step % 2 == 1;
    const std::string source = fmt::format("source{}", fill_count_);
    FillSourceWithNextSequences(source);
    ASSERT_THAT(Publish(*node_, "home", "own"), IsCommitted());
    ASSERT_THAT(Publish(*other_node_, "slow", source), IsCommitted());
    other_node_->store().SetInterceptor([](const sim::StoreEvent& event) -> Duration {
      return event.method == StoreMethod::kPut && !event.is_reply ? 500ms : 0ms;
    });
    const Rename move{
        .namespace_name = "home", .name = "own", .to_name = "own", .to_namespace = "target"};
    const auto write =
        SpawnFuture(node_->tasks(), node_->core().Commit({{move, Remove{"slow", source}}}));
    cluster_.scheduler().RunFor(100ms + step / 2 * 500ms);
    ExpectUniqueSequences(CreateRequest(source, "target"), restarts, write);
    other_node_->store().SetInterceptor(nullptr);
  }
}

TEST_P(RestoredSequenceTest, ARestoreBesideACloneRepeatsNoSequence) {
  FillSourceWithNextSequences("source");
  const Clone clone{
      .namespace_name = "source", .name = "p999", .to_name = "p999", .to_namespace = "target"};
  ASSERT_THAT(Commit(*node_, {{clone}}), IsCommitted());
  RestoreRequest request = CreateRequest("source", "target");
  EXPECT_THAT(node_->Run(RestoreParts(node_->runtime(), node_->core(), {}, request, kNoDeadline))
                  .status()
                  .message(),
              ::testing::HasSubstr("which another part of namespace"));
  request.restarts = true;
  RestoreTable(request);
  const auto sequences = ListSequences("target");
  EXPECT_GT(sequences.at("p1"), sequences.at("p999"));
}

TEST_P(RestoredSequenceTest, ConcurrentRestartsOfTwoTablesRepeatNoSequence) {
  std::vector<RestoreRequest> requests;
  for (const std::string source : {"a", "b"}) {
    for (int index = 0; index < kPartCount; ++index) {  // The first batches have no common one.
      InsertPart(source, fmt::format("{}{:02}", source, source == "a" ? index : 99 - index),
                 1'000'000'000 + index * 1000);
    }
    RestoreRequest& request = requests.emplace_back(CreateRequest(source, "target"));
    request.prefix = source;
    request.keeps_existing = request.restarts = true;
  }
  std::vector<Future<Result<RestoreProgress>>> restores;
  restores.reserve(requests.size());
  for (const RestoreRequest& request : requests) {
    restores.push_back(
        SpawnFuture(node_->tasks(), RestoreParts(node_->runtime(), node_->core(), {}, request,
                                                 kNoDeadline, SourceAccess::kWrite, 10)));
  }
  for (const auto& restore : restores) {
    EXPECT_EQ(node_->Run(restore.Take()).status().message(), "");
  }
  const auto sequences = ListSequences("target");
  const auto values = std::views::values(sequences);
  EXPECT_EQ(std::set(values.begin(), values.end()).size(), 2 * kPartCount);
}

TEST_P(RestoredSequenceTest, TheRestartsOfAllPrefixesAddOneOffsetBesideAWriter) {
  FillSource(InsertPart("target", "own"), /*step=*/1'000'000);  // Only p00 repeats a sequence.
  const auto source = ListSequences("source");
  RestoreRequest request = CreateRequest("source", "target");
  request.keeps_existing = request.restarts = true;
  const BackgroundLoad load(*node_, "target");
  std::vector<Future<Result<RestoreProgress>>> restores;
  for (const char* prefix : {"p3", "p2", "p1", "p0"}) {
    request.prefix = prefix;
    request.call_id = node_->core().CreateOperationId();
    restores.push_back(SpawnFuture(
        node_->tasks(), RestoreParts(node_->runtime(), node_->core(), {}, request, kNoDeadline)));
    cluster_.scheduler().RunFor(10ms);
  }
  for (const auto& restore : restores) {
    EXPECT_EQ(node_->Run(restore.Take()).status().message(), "");
  }
  const auto target = ListSequences("target");
  for (const auto& [name, sequence] : source) {
    EXPECT_EQ(target.at(name) - sequence, target.at("p00") - source.at("p00")) << name;
  }
}

TEST_P(RestoredSequenceTest, TheFeedShowsOnlyTheRestoredParts) {
  FillSource(1'000'000'000);
  std::string revision = ListTable("target").revision;
  RestoreTable(CreateRequest("source", "target"));
  for (size_t part_count = 0; part_count < kPartCount;) {
    const Result<ChangePage> page = node_->Run(node_->core().ReadChanges({"target", revision}));
    ASSERT_TRUE(page.ok() && !page->changes.empty()) << page.status().message();
    for (const ChangeEntry& change : page->changes) {
      EXPECT_EQ(change.added.size(), 10);
      part_count += change.added.size();
    }
    revision = page->revision;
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

TEST_P(RestoredSequenceTest, TheRestartOfALaterPrefixKeepsTheOrderOrFails) {
  InsertPart("target", "own", 1'000'000'000);
  InsertPart("source", "old", 1'000'000'000);
  InsertPart("source", "new", 1'000'001'000);
  RestoreRequest request = CreateRequest("source", "target");
  request.keeps_existing = request.restarts = true;
  request.prefix = "new";
  RestoreTable(request);
  const auto expected = ListSequences("target");
  for (const char* prefix : {"old", ""}) {
    request.prefix = prefix;
    request.call_id = node_->core().CreateOperationId();
    const Result<RestoreProgress> progress = node_->Run(RestoreParts(
        node_->runtime(), node_->core(), {}, request, kNoDeadline, SourceAccess::kWrite));
    EXPECT_EQ(progress.code(), StatusCode::kPreconditionFailed);
    EXPECT_EQ(ListSequences("target"), expected);
  }
  ASSERT_THAT(Commit(*node_, {{Remove{"target", "new"}}}), IsCommitted());
  RestoreTable(request);
  const auto sequences = ListSequences("target");
  EXPECT_LT(sequences.at("own"), sequences.at("old"));
  EXPECT_EQ(sequences.at("old") + 1000, sequences.at("new"));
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
