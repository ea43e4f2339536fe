// The id records of the plain ids of clients (S215), on virtual time.
#include <vector>

#include "attempt/listing.h"
#include "pool/id_records.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::IsEmpty;

class IdRecordTest : public ::testing::Test {
 protected:
  static constexpr Duration kRetention = 10min;

  IdRecordTest() {
    cluster_.default_config().options.pool_settings.receipt_retention =
        std::chrono::duration_cast<std::chrono::milliseconds>(kRetention);
    for (const char* server_id : {"n0", "n1"}) {
      nodes_.push_back(&cluster_.StartNode(server_id));
    }
  }

  sim::SimNode& GetNode() { return *nodes_[0]; }
  OperationId CreateId() { return GetNode().core().CreateOperationId(); }

  // Puts one part into each of the namespaces.
  static Task<Result<Outcome>> CommitPuts(sim::SimNode& node, std::vector<std::string> names,
                                          OperationId id, IdSource id_source = IdSource::kClient) {
    const Upload upload = *co_await node.StageFiles({{"data", "content"}});
    Transaction transaction{.operation_id = id};
    for (const std::string& name : names) {
      transaction.mutations.emplace_back(Put{name, "part", upload});
    }
    co_return co_await node.core().Commit(std::move(transaction), nullptr, nullptr, nullptr,
                                          {.id_source = id_source});
  }
  Result<Outcome> Submit(std::vector<std::string> names, OperationId id,
                         IdSource id_source = IdSource::kClient) {
    return GetNode().Run(CommitPuts(GetNode(), std::move(names), id, id_source));
  }
  Result<Outcome> Abort(const std::string& namespace_name, OperationId id) {
    return nodes_[1]->Run(nodes_[1]->core().AbortForClient({namespace_name, id}));
  }

  // They are in two directories, and their ids are `lead` ahead of the clock.
  void CreateRecords(size_t count, std::chrono::milliseconds lead) {
    sim::SimNode& node = GetNode();
    const IdRecord record({"a"});
    const uint64_t time_ms = CreateId().GetTimestampMs() + lead.count();
    const auto create = [&](size_t index) -> Task<Status> {
      std::array<uint8_t, 16> bytes = node.runtime().GenerateBytes<16>();
      bytes.back() = index % 2;
      const OperationId id = OperationId::Create(time_ms, bytes);
      co_return (co_await record.CreateOrRead(node.pool(), id, kNoDeadline)).status();
    };
    EXPECT_TRUE(node.Run(RunInParallel(node.runtime(), count, 64, create)).ok());
  }

  size_t CountRecords() {
    size_t count = 0;
    const auto visit = [&](const ListedObject& /*object*/) { ++count; };
    EXPECT_TRUE(GetNode()
                    .Run(ListAllObjects(GetNode().pool(), {.prefix = kIdRecordPrefix}, visit, 30s))
                    .ok());
    return count;
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  std::vector<sim::SimNode*> nodes_;
};

TEST_F(IdRecordTest, AReuseInAnUnrelatedNamespaceIsRejected) {
  const OperationId id = CreateId();
  ASSERT_THAT(ExpectOutcome(Submit({"a"}, id)), IsCommitted());
  EXPECT_EQ(Submit({"b"}, id).code(), StatusCode::kOperationIdReused);
  EXPECT_THAT(ListNames(GetNode(), "b"), IsEmpty());
  EXPECT_THAT(ExpectOutcome(Submit({"a"}, id)), IsCommitted());
}

TEST_F(IdRecordTest, OneOfTwoConcurrentUsesCommits) {
  const OperationId id = CreateId();
  std::vector<StatusCode> codes;
  const auto submit = [&](sim::SimNode& node, std::string name) -> Task<> {
    std::vector<std::string> names = {std::move(name)};
    codes.push_back((co_await CommitPuts(node, std::move(names), id)).code());
  };
  nodes_[0]->tasks().Spawn(submit(*nodes_[0], "a"));
  nodes_[1]->tasks().Spawn(submit(*nodes_[1], "b"));
  cluster_.scheduler().RunFor(1min);
  EXPECT_THAT(codes,
              ::testing::UnorderedElementsAre(StatusCode::kOk, StatusCode::kOperationIdReused));
  EXPECT_EQ(ListNames(GetNode(), "a").size() + ListNames(GetNode(), "b").size(), 1);
}

TEST_F(IdRecordTest, AnAbortInAnUnrelatedNamespaceDoesNotRefuseACommittedOperation) {
  const OperationId id = CreateId();
  ASSERT_THAT(ExpectOutcome(Submit({"a", "b"}, id)), IsCommitted());
  EXPECT_EQ(Abort("c", id).code(), StatusCode::kInvalidArgument);
  EXPECT_THAT(ExpectOutcome(Abort("b", id)), IsCommitted());
}

TEST_F(IdRecordTest, AnAbortBeforeTheOperationRefusesItInEveryNamespace) {
  const OperationId id = CreateId();
  ASSERT_THAT(ExpectOutcome(Abort("c", id)), IsRefused(Reason::kAborted));
  EXPECT_THAT(ExpectOutcome(Submit({"a"}, id)), IsRefused(Reason::kAborted));
  EXPECT_THAT(ExpectOutcome(Abort("b", id)), IsRefused(Reason::kAborted));
  EXPECT_THAT(ListNames(GetNode(), "a"), IsEmpty());
}

TEST_F(IdRecordTest, AnOperationThatHasOnlyItsRecordCanBeAbortedInAnyOfItsNamespaces) {
  const OperationId id = CreateId();
  const IdRecord record({"a", "b"});
  ASSERT_TRUE(GetNode().Run(record.CreateOrRead(GetNode().pool(), id, kNoDeadline)).ok());
  EXPECT_THAT(ExpectOutcome(Abort("b", id)), IsRefused(Reason::kAborted));
  EXPECT_THAT(ExpectOutcome(Submit({"a", "b"}, id)), IsRefused(Reason::kAborted));
}

TEST_F(IdRecordTest, AWaitInEachNamespaceOfAnAbortedOperationReportsItsRefusal) {
  const OperationId id = CreateId();
  ASSERT_THAT(ExpectOutcome(Abort("a", id)), IsRefused(Reason::kAborted));
  ASSERT_THAT(ExpectOutcome(Submit({"a", "b"}, id)), IsRefused(Reason::kAborted));
  EXPECT_THAT(ExpectOutcome(GetNode().Run(GetNode().core().WaitForOperation({"b", id, 1s}))),
              IsRefused(Reason::kAborted));
}

TEST_F(IdRecordTest, TheKeyOfARestoreIsReservedInThePool) {
  const auto claim_key = [&](const std::string& target, OperationId id) {
    return GetNode().Run(GetNode().core().ClaimRestoreKey({target, id})).code();
  };
  const OperationId key = CreateId();
  ASSERT_EQ(claim_key("a", key), StatusCode::kOk);
  EXPECT_EQ(claim_key("b", key), StatusCode::kOk);
  EXPECT_EQ(Abort("c", key).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(Submit({"c"}, key).code(), StatusCode::kOperationIdReused);

  const OperationId aborted_key = CreateId();
  ASSERT_THAT(ExpectOutcome(Abort("c", aborted_key)), IsRefused(Reason::kAborted));
  EXPECT_EQ(claim_key("a", aborted_key), StatusCode::kOperationIdReused);
}

// An earlier release has stored no record, so a later use of the id may get it.
TEST_F(IdRecordTest, AnOperationWithoutARecordKeepsItsOutcome) {
  for (const bool is_abort : {false, true}) {
    const std::string home = is_abort ? "a" : "b";
    const OperationId id = CreateId();
    ASSERT_THAT(ExpectOutcome(Submit({home}, id, IdSource::kInternal)), IsCommitted());
    ASSERT_TRUE((is_abort ? Abort("c", id) : Submit({"c"}, id)).ok());
    EXPECT_THAT(ExpectOutcome(Submit({home}, id)), IsCommitted());
    EXPECT_THAT(ExpectOutcome(Abort(home, id)), IsCommitted());
  }
}

TEST_F(IdRecordTest, AnAlignedOrDerivedIdGetsNoRecord) {
  EXPECT_THAT(ExpectOutcome(Submit({"a"}, CreateId().AlignWith("a", "part"))), IsCommitted());
  const OperationId derived = OperationId::Derive(CreateId().GetTimestampMs(), "key");
  EXPECT_THAT(ExpectOutcome(Submit({"b"}, derived)), IsCommitted());
  EXPECT_EQ(CountRecords(), 0);
}

TEST_F(IdRecordTest, ThrottledRecordsLimitNoOtherWrite) {
  sim::SimNode& node = GetNode();
  cluster_.server().SetFaults({{.key_prefix = kIdRecordPrefix, .throttle = 0.9}});
  const auto submit = [](sim::SimNode& node, OperationId id) -> Task<> {
    std::vector<std::string> names = {"a"};
    std::ignore = co_await CommitPuts(node, std::move(names), id);
  };
  for (int count = 0; count < 1000; ++count) {
    node.tasks().Spawn(submit(node, CreateId()));
    cluster_.scheduler().RunFor(5ms);
  }
  ASSERT_GT(cluster_.GetCounters()["attempt.rate_limits_started"], 0);
  const TimePoint start_time = node.runtime().GetTime();
  EXPECT_THAT(Publish(node, "b", "part"), IsCommitted());
  EXPECT_LT((node.runtime().GetTime() - start_time) / 1ms, 1000);
}

// Each directory has more than a page of records, and its live ones follow its expired ones.
TEST_F(IdRecordTest, TheCollectorDeletesOnlyTheRecordsOfExpiredIds) {
  constexpr size_t kCountPerAge = 2400;
  CreateRecords(kCountPerAge, 0min);
  CreateRecords(kCountPerAge, 60min);
  cluster_.scheduler().RunFor(kRetention - 1min);
  EXPECT_EQ(CountRecords(), 2 * kCountPerAge);
  cluster_.scheduler().RunFor(kRetention / 2);
  EXPECT_EQ(CountRecords(), kCountPerAge);
}

TEST_F(IdRecordTest, TheSweepSkipsTheRecords) {
  CreateRecords(20'000, 600min);
  sim::SimNode& node = GetNode();
  const uint64_t pass_count = cluster_.GetCounters()["gc.sweep_passes"];
  for (int count = 0; count < 6; ++count) {
    ASSERT_THAT(Publish(node, "a", std::to_string(count)), IsCommitted());
    ASSERT_TRUE(node.Run(node.core().RunCollector({}, kNoDeadline)).ok());
  }
  EXPECT_GT(cluster_.GetCounters()["gc.sweep_passes"], pass_count);
}

}  // namespace
}  // namespace deed
