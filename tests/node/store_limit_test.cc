#include "routing/packs/pack_writer.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

constexpr const char* kServerError = "PUT .*: (500 InternalError|503 ServiceUnavailable)";

class StoreLimitTest : public ::testing::Test {
 public:
  StoreLimitTest() {
    EXPECT_THAT(Publish(leader, "shared", "first"), IsCommitted());
    EXPECT_THAT(Publish(peer, "shared", "second"), IsCommitted());
  }

  // Publishes part i with `contents[i]`, all at once, and returns the outcomes.
  static std::vector<Outcome> PublishAll(sim::SimNode& node,
                                         const std::vector<std::string>& contents) {
    std::vector<Put> puts;
    puts.reserve(contents.size());
    for (const std::string& content : contents) {
      puts.push_back(CreatePut(node, "shared", std::to_string(puts.size()), content));
    }
    std::vector<Outcome> outcomes(puts.size());
    const auto commit = [&](size_t index) -> Task<Status> {
      outcomes[index] = ExpectOutcome(co_await node.core().Commit({{puts[index]}}));
      co_return Status();
    };
    EXPECT_TRUE(node.Run(RunInParallel(node.runtime(), puts.size(), puts.size(), commit)).ok());
    return outcomes;
  }

  static void ExpectCommitted(sim::SimNode& node, const std::vector<std::string>& contents) {
    EXPECT_THAT(PublishAll(node, contents), testing::Each(IsCommitted()));
    for (size_t index = 0; index < contents.size(); ++index) {
      EXPECT_TRUE(node.Run(node.Fetch({"shared", std::to_string(index)}))->at("data.bin") ==
                  contents[index]);
    }
  }

  static std::vector<std::string> CreateContents(size_t count, size_t size_bytes) {
    std::vector<std::string> contents;
    contents.reserve(count);
    for (size_t index = 0; index < count; ++index) {
      contents.emplace_back(size_bytes + index, static_cast<char>('a' + index));
    }
    return contents;
  }

  // Commits a transaction without a payload that has about `size_bytes` of attributes.
  static Outcome CommitAttributes(sim::SimNode& node, size_t size_bytes) {
    const Upload upload = *node.Run(node.StageFiles({}));
    Transaction transaction;
    for (size_t index = 0; index < size_bytes / 1000; ++index) {
      transaction.mutations.emplace_back(Put{.namespace_name = "shared",
                                             .name = fmt::format("{}_{}", size_bytes, index),
                                             .upload = upload,
                                             .attributes = {{"a", std::string(1000, 'x')}}});
    }
    return Commit(node, std::move(transaction));
  }

  sim::Cluster cluster{{.latency = kS3Latency}};
  sim::SimNode& leader = cluster.StartNode("leader");
  sim::SimNode& peer = cluster.StartNode("peer");
};

TEST_F(StoreLimitTest, OversizedPartIsRefusedAndOtherTablesContinue) {
  const BackgroundLoad load(leader, "other");
  cluster.scheduler().RunFor(1s);
  cluster.server().SetDefects({.max_body_bytes = 500'000});
  const Outcome outcome = Publish(peer, "shared", "large", std::string(600'000, 'x'));
  EXPECT_THAT(outcome, IsRefused(Reason::kUploadLost));
  EXPECT_THAT(outcome.message, HasSubstr("413"));
  EXPECT_THAT(Publish(peer, "shared", "large", "smaller"), IsCommitted());
  cluster.scheduler().RunFor(1min);
  EXPECT_EQ(load.failed_count(), 0);
  EXPECT_LT(load.max_latency(), 3s);
  EXPECT_EQ(cluster.GetCounters()["log.seals_created"], 1);
}

TEST_F(StoreLimitTest, PartsOfAnOversizedBatchAreCommitted) {
  cluster.server().SetDefects({.max_body_bytes = 500'000});
  ExpectCommitted(leader, CreateContents(12, 400'000));
  EXPECT_GT(cluster.GetCounters()["log.seals_created"], 0);
}

TEST_F(StoreLimitTest, LargeOperationCommitsOnceTheLimitIsRaised) {
  cluster.server().SetDefects({.max_body_bytes = 500'000});
  for (sim::SimNode* node : {&leader, &peer}) {  // Either may lead afterwards.
    const std::string name = node->address();
    EXPECT_THAT(Publish(*node, name, "large", std::string(600'000, 'x')),
                IsRefused(Reason::kUploadLost));
  }
  const uint64_t seal_count = cluster.GetCounters()["log.seals_created"];
  EXPECT_EQ(CommitAttributes(peer, 700'000).reason, Reason::kStoreError);

  cluster.server().SetDefects({.max_body_bytes = 2'000'000});
  EXPECT_THAT(CommitAttributes(peer, 700'000), IsCommitted());
  EXPECT_EQ(CommitAttributes(leader, 3'000'000).reason, Reason::kStoreError);
  cluster.server().SetDefects({});
  EXPECT_THAT(CommitAttributes(leader, 3'000'000), IsCommitted());
  EXPECT_EQ(cluster.GetCounters()["log.seals_created"], seal_count);
}

TEST_F(StoreLimitTest, LastingRejectionOfAllWritesEndsAPublishBeforeItsTimeout) {
  for (sim::SimNode* node : {&leader, &peer}) {
    node->store().SetWriteError({StatusCode::kMisconfigured, "400 InvalidArgument"});
  }
  for (sim::SimNode* node : {&leader, &leader, &peer}) {
    const TimePoint start_time = cluster.runtime().GetTime();
    const Outcome outcome =
        Commit(*node, {.mutations = {CreatePut(*node, "shared", "part")}, .timeout = 60s});
    EXPECT_EQ(outcome.kind, OutcomeKind::kUnresolved);
    EXPECT_EQ(outcome.reason, Reason::kStoreError);
    EXPECT_THAT(outcome.message, HasSubstr("400 InvalidArgument"));
    EXPECT_LT(cluster.runtime().GetTime() - start_time, 12s);
  }
  for (sim::SimNode* node : {&leader, &peer}) {
    node->store().SetWriteError({});
  }
  EXPECT_THAT(Publish(leader, "shared", "last"), IsCommitted());
}

TEST_F(StoreLimitTest, LastingRejectionOfAllWritesEndsATransactionAcrossLeadersBeforeItsTimeout) {
  ASSERT_THAT(Publish(peer, "other", "first"), IsCommitted());
  const auto create_transaction = [this] {
    return Transaction{
        .mutations = {CreatePut(leader, "shared", "part"), CreatePut(leader, "other", "part")},
        .timeout = 60s};
  };
  const auto result = SpawnFuture(leader.tasks(), leader.core().Commit(create_transaction()));
  // The claim of the id precedes the first lock, and fails like a publish.
  ASSERT_TRUE(cluster.scheduler().RunUntil(
      [this] { return cluster.GetCounters()["shard.peer_requests"] > 0; }, 10s));
  for (sim::SimNode* node : {&leader, &peer}) {
    node->store().SetWriteError({StatusCode::kMisconfigured, "400 InvalidArgument"});
  }
  const TimePoint start_time = cluster.runtime().GetTime();
  const Outcome outcome = ExpectOutcome(leader.Run(result.Take()));
  EXPECT_EQ(outcome.kind, OutcomeKind::kUnresolved);
  EXPECT_EQ(outcome.reason, Reason::kStoreError);
  EXPECT_THAT(outcome.message, HasSubstr("400 InvalidArgument"));
  EXPECT_LT(cluster.runtime().GetTime() - start_time, 12s);
  for (sim::SimNode* node : {&leader, &peer}) {
    node->store().SetWriteError({});
  }
  EXPECT_THAT(Commit(leader, create_transaction()), IsCommitted());
}

TEST_F(StoreLimitTest, PublishOutlastsAShortRejectionOfWrites) {
  leader.store().SetWriteError({StatusCode::kPermissionDenied, "403 AccessDenied"});
  const auto end_fault = [this]() -> Task<> {
    co_await Sleep(leader.runtime(), 2s);
    leader.store().SetWriteError({});
  };
  leader.tasks().Spawn(end_fault());
  EXPECT_THAT(Publish(leader, "shared", "part"), IsCommitted());
}

TEST_F(StoreLimitTest, ForwardedPublishCommitsIfOnlyTheLeadersWritesAreRejected) {
  leader.store().SetWriteError({StatusCode::kMisconfigured, "400 InvalidArgument"});
  EXPECT_THAT(Publish(peer, "shared", "part"), IsCommitted());
}

TEST_F(StoreLimitTest, OutcomeNamesTheErrorOfTheSegmentsWrite) {
  // If all of its writes failed, the leader would hand the namespace over.
  cluster.server().SetFaults(
      {{.key_prefix = "logs/", .client = "leader", .error_before_apply = 1}});
  for (sim::SimNode* node : {&peer, &leader}) {
    const Outcome outcome =
        Commit(*node, {.mutations = {CreatePut(*node, "shared", "part")}, .timeout = 2s});
    EXPECT_EQ(outcome.kind, OutcomeKind::kUnresolved);
    EXPECT_THAT(outcome.message, ContainsRegex(kServerError));
  }
  EXPECT_THAT(leader.core().GetStatus().store_error, ContainsRegex(kServerError));
}

TEST_F(StoreLimitTest, ConcurrentPayloadsShareAPack) {
  PackWriter packs(peer.pool(), peer.core().GetReferenceSource());
  const std::vector<std::string> contents = CreateContents(20, 20'000);
  const auto store = [&](size_t index) -> Task<Status> {
    const Cord payload(contents[index]);
    DEED_CO_ASSIGN_OR_RETURN(
        const PackWriter::Location location,
        co_await packs.StorePayload(PackQueue::kForeground,
                                    PackWriter::PayloadKey::Create({}, payload), payload,
                                    kNoDeadline));
    const Cord body = cluster.server().objects().Get(location.pack->id.ToKey())->body;
    EXPECT_TRUE(body.Subcord(location.offset, contents[index].size()) == contents[index]);
    co_return Status();
  };
  EXPECT_TRUE(peer.Run(RunInParallel(peer.runtime(), contents.size(), 20, store)).ok());
  EXPECT_LE(cluster.GetCounters()["data.packs_written"], 2);
}

TEST_F(StoreLimitTest, ThrottledLogSendsLargerBatchesAndReportsItsLimit) {
  const BackgroundLoad load(leader, "shared");
  cluster.server().SetLimits({.writes_per_second = 8});
  cluster.scheduler().RunFor(20s);
  const size_t initial_commit_count = load.committed_count();
  const uint64_t initial_write_count =
      cluster.server().GetCounters().GetRequestCount(StoreMethod::kPut);
  cluster.scheduler().RunFor(60s);
  EXPECT_GE(load.committed_count() - initial_commit_count, 5800);
  EXPECT_LE(cluster.server().GetCounters().GetRequestCount(StoreMethod::kPut) - initial_write_count,
            1.1 * 8 * 60);
  EXPECT_EQ(leader.core().GetStatus().store_limits.at(0).kind, "writes");
}

}  // namespace
}  // namespace deed
