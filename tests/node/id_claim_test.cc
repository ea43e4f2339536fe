// The claims and the reuse of operation ids (S48, S220), on virtual time.
#include <fmt/core.h>

#include <map>
#include <set>
#include <vector>

#include "attempt/register.h"
#include "catalog/queries.h"
#include "data/staged_upload.h"
#include "format/keys.h"
#include "format/shard_name.h"
#include "node/node_components.h"
#include "routing/writes/operation_encoding.h"
#include "service/restore.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class IdClaimTest : public ::testing::Test {
 protected:
  IdClaimTest() {
    cluster_.default_config().options.max_shard_count = 3;
    cluster_.default_config().options.split_load = 50;
    for (const char* server_id : {"n0", "n1", "n2"}) {
      nodes_.push_back(&cluster_.StartNode(server_id));
    }
  }

  sim::SimNode& GetNode() { return *nodes_[0]; }
  OperationId CreateId() { return GetNode().core().CreateOperationId(); }

  void Split(const std::string& namespace_name) {
    {
      const BackgroundLoad load(*nodes_[1], namespace_name);
      for (int count = 0; count < 10'000 && cluster_.GetCounters()["shard.splits"] == 0; ++count) {
        cluster_.scheduler().RunFor(5ms);
      }
    }
    ASSERT_GT(cluster_.GetCounters()["shard.splits"], 0);
    cluster_.scheduler().RunFor(20s);
  }

  Result<Outcome> Abort(const std::string& namespace_name, OperationId id,
                        std::optional<std::string> first_name = {}) {
    return GetNode().Run(GetNode().core().AbortOperation({.home_namespace = namespace_name,
                                                          .operation_id = id,
                                                          .first_name = std::move(first_name)}));
  }
  Result<Outcome> Wait(const std::string& namespace_name, OperationId id,
                       std::optional<std::string> first_name = {}) {
    return GetNode().Run(
        GetNode().core().WaitForOperation({namespace_name, id, 1s, {}, std::move(first_name)}));
  }
  Result<Outcome> TryCommit(std::vector<Mutation> mutations, OperationId id) {
    return GetNode().Run(GetNode().core().Commit({std::move(mutations), id}));
  }
  Put CreateEmptyPut(const std::string& name, const std::string& namespace_name = "t") {
    return {.namespace_name = namespace_name, .name = name, .is_empty = true};
  }

  // Returns the map of "t", which is split.
  pb::ShardMap GetMap() {
    EXPECT_TRUE(GetNode().Run(GetNode().core().ListParts("t", {.limit = 1}, kNoDeadline)).ok());
    return GetNode().core().components().shard_maps.Get("t");
  }
  // Returns a name that starts with `prefix`, and belongs to that shard of "t".
  std::string FindName(uint32_t shard_number, std::string prefix = "name") {
    const pb::ShardMap map = GetMap();
    for (int index = 0; index < 1000; ++index) {
      std::string name = fmt::format("{}{}", prefix, index);
      if (GetShardOfName(map, GetCurrentGeneration(map), name) == shard_number) {
        return name;
      }
    }
    ADD_FAILURE() << "the namespace has no shard " << shard_number;
    return prefix;
  }

  // Logs a claim without a home in that shard of "t", as releases before 0.7 did in the home.
  void StoreHomeClaim(const std::vector<Mutation>& mutations, const OperationId& id,
                      uint32_t shard_number) {
    pb::Request claim;
    claim.set_namespace_name(GetShardName("t", shard_number));
    claim.set_generation(GetCurrentGeneration(GetMap()));
    claim.mutable_execute()->set_operation_id(std::string(ViewBytes(id.bytes)));
    claim.mutable_execute()->set_mutation_digest(
        EncodeTransaction(mutations)->operation.mutation_digest());
    const Result<pb::Reply> reply =
        GetNode().Run(GetNode().core().components().sender.SendAbort(claim, kNoDeadline));
    ASSERT_TRUE(reply.ok() && reply->receipt().has_slot());
  }

  // The pool then looks like one that a version without claims has created.
  void SetMinClaimedTimestamp(std::optional<uint64_t> timestamp_ms) {
    const auto update = [&](pb::CollectorState& state) {
      state.clear_min_claimed_timestamp_ms();
      if (timestamp_ms) {
        state.set_min_claimed_timestamp_ms(*timestamp_ms);
      }
      return true;
    };
    sim::SimNode& node = GetNode();
    ASSERT_TRUE(node.Run(UpdateRegister<pb::CollectorState>(node.pool(), kCollectorStateKey, update,
                                                            kNoDeadline))
                    .ok());
  }

  // Skips the claims and the check of the id, like an earlier version. Requires an unsplit home.
  void ExecuteInHome(const std::vector<Mutation>& mutations, const OperationId& id) {
    EncodedTransaction encoded = *EncodeTransaction(mutations);
    encoded.operation.set_operation_id(std::string(ViewBytes(id.bytes)));
    Submission submission;
    submission.request.message.set_namespace_name(encoded.home);
    *submission.request.message.mutable_execute() = encoded.operation;
    sim::SimNode& node = GetNode();
    const Result<pb::Reply> reply = node.Run(
        node.core().components().sender.SendOnce(submission, node.runtime().GetTime() + 10s));
    ASSERT_TRUE(reply.ok() && reply->receipt().has_slot());
    ASSERT_EQ(reply->receipt().refusal(), pb::Receipt::NONE);
  }

  // Returns the undo of a drop of "t".
  RestoreRequest PublishAndDrop() {
    EXPECT_THAT(Publish(GetNode(), "t", "part"), IsCommitted());
    return {.namespace_name = "t",
            .to_namespace = "copy",
            .before = Commit(GetNode(), {{Drop{"t"}}}).operation_id,
            .call_id = CreateId()};
  }
  Status Restore(const RestoreRequest& request, SourceAccess access = SourceAccess::kWrite) {
    sim::SimNode& node = GetNode();
    return node.Run(RestoreParts(node.runtime(), node.core(), {}, request, kNoDeadline, access))
        .status();
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  std::vector<sim::SimNode*> nodes_;
};

TEST_F(IdClaimTest, AnyMutatedNamespaceReportsTheOutcome) {
  Split("t");
  EXPECT_THAT(Publish(GetNode(), "t", "part"), IsCommitted());
  EXPECT_THAT(Publish(GetNode(), "u", "part"), IsCommitted());
  const Outcome first =
      Commit(GetNode(), {{Rename{"t", "part", "moved", "detached"}, Remove{"u", "part"}}});
  ASSERT_THAT(first, IsCommitted());
  for (const char* name : {"t", "u", "detached"}) {
    for (const Outcome& outcome : {ExpectOutcome(Abort(name, first.operation_id)),
                                   ExpectOutcome(Wait(name, first.operation_id))}) {
      ASSERT_THAT(outcome, IsCommitted());
      EXPECT_EQ(outcome.home_namespace, "detached");
      EXPECT_EQ(outcome.parts.at(0).namespace_name, "detached");
    }
  }
}

TEST_F(IdClaimTest, AnAbortInAnyMutatedNamespaceRefusesTheOperation) {
  EXPECT_THAT(Publish(GetNode(), "t", "part"), IsCommitted());
  const OperationId id = CreateId();
  EXPECT_THAT(ExpectOutcome(Abort("t", id)), IsRefused(Reason::kAborted));
  EXPECT_THAT(Commit(GetNode(), {{Rename{"t", "part", "part", "detached"}}, id}),
              IsRefused(Reason::kAborted));
  EXPECT_THAT(ExpectOutcome(Wait("detached", id)), IsRefused(Reason::kAborted));
  EXPECT_THAT(ListNames(GetNode(), "t"), ElementsAre("part"));
}

TEST_F(IdClaimTest, OperationsWithACommonNamespaceCannotShareAnId) {
  sim::SimNode& node = GetNode();
  const Rename rename{"t", "part", "part", "detached"};
  const OperationId publish_id =
      Commit(node, {{CreatePut(node, "t", "part")}, CreateId()}).operation_id;
  EXPECT_EQ(node.Run(node.core().Commit({{rename}, publish_id})).code(),
            StatusCode::kOperationIdReused);
  const OperationId rename_id = Commit(node, {{rename}, CreateId()}).operation_id;
  EXPECT_EQ(node.Run(node.core().Commit({{CreatePut(node, "t", "other")}, rename_id})).code(),
            StatusCode::kOperationIdReused);
  EXPECT_THAT(Commit(node, {{rename}, rename_id}), IsCommitted());
  EXPECT_THAT(ListNames(node, "t"), IsEmpty());
}

TEST_F(IdClaimTest, ARejectedReuseDoesNotHideAnOutcomeWithoutClaims) {
  sim::SimNode& node = GetNode();
  EXPECT_THAT(Publish(node, "detached", "part"), IsCommitted());
  EXPECT_THAT(Publish(node, "t", "part"), IsCommitted());
  const Remove remove{"detached", "part"};
  const std::vector<Mutation> mutations{remove, Remove{"t", "part"}};
  // As after a commit by 0.3.0, the home has a receipt for `mutations`, and "t" has no claim.
  const OperationId id = CreateId();
  ExecuteInHome(mutations, id);

  EXPECT_EQ(node.Run(node.core().Commit({{remove, Remove{"t", "other"}}, id})).code(),
            StatusCode::kOperationIdReused);
  EXPECT_THAT(Commit(node, {mutations, id}), IsCommitted());
}

TEST_F(IdClaimTest, AnAbortBeforeTheClaimsReportsNoHome) {
  const OperationId id = CreateId();
  for (const Outcome& outcome :
       {ExpectOutcome(Abort("t", id)), ExpectOutcome(Wait("t", id)),
        Commit(GetNode(), {{Rename{"t", "part", "part", "detached"}}, id})}) {
    EXPECT_THAT(outcome, IsRefused(Reason::kAborted));
    EXPECT_EQ(outcome.home_namespace, "");
  }
}

TEST_F(IdClaimTest, AnAlignedIdIsRejectedInAnotherHomeWithoutAWrite) {
  sim::SimNode& node = GetNode();
  const OperationId id = Publish(node, "t", "part").operation_id;
  EXPECT_EQ(node.Run(node.core().Commit({{CreatePut(node, "u", "part")}, id})).code(),
            StatusCode::kInvalidArgument);
  EXPECT_EQ(node.Run(node.core().Commit({{Rename{"t", "part", "part", "detached"}}, id})).code(),
            StatusCode::kInvalidArgument);
  EXPECT_EQ(Abort("u", id).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(Wait("u", id).code(), StatusCode::kInvalidArgument);
  EXPECT_THAT(node.Run(node.core().ListNamespaces({}, kNoDeadline))->namespace_names,
              ElementsAre("t"));
}

TEST_F(IdClaimTest, AnAlignedIdIsAbortedOnlyInItsHome) {
  sim::SimNode& node = GetNode();
  ASSERT_THAT(Publish(node, "t", "part"), IsCommitted());
  const std::vector<Mutation> rename{Rename{"t", "part", "part", "detached"}};
  const OperationId aborted_id = AlignOperationId(CreateId(), rename);
  EXPECT_THAT(ExpectOutcome(Abort("detached", aborted_id)), IsRefused(Reason::kAborted));
  EXPECT_THAT(Commit(node, {rename, aborted_id}), IsRefused(Reason::kAborted));
  EXPECT_EQ(ExpectOutcome(Wait("t", aborted_id)).home_namespace, "detached");

  const OperationId id = AlignOperationId(CreateId(), rename);
  EXPECT_EQ(Abort("t", id).code(), StatusCode::kInvalidArgument);
  EXPECT_THAT(Commit(node, {rename, id}), IsCommitted());
  EXPECT_THAT(ExpectOutcome(Abort("t", id)), IsCommitted());
}

TEST_F(IdClaimTest, AStoredIdThatOnlyLooksAlignedKeepsItsOutcome) {
  ASSERT_THAT(Publish(GetNode(), "t", "part"), IsCommitted());
  const OperationId id = CreateId().AlignWith("other", "");
  ExecuteInHome({Remove{"t", "part"}}, id);
  EXPECT_THAT(Commit(GetNode(), {{Remove{"t", "part"}}, id}), IsCommitted());
  EXPECT_THAT(ExpectOutcome(Wait("t", id)), IsCommitted());
  EXPECT_THAT(ExpectOutcome(Abort("t", id)), IsCommitted());
}

TEST_F(IdClaimTest, AnAbortDoesNotRefuseACommitOfAVersionWithoutClaims) {
  sim::SimNode& node = GetNode();
  ASSERT_THAT(Publish(node, "t", "part"), IsCommitted());
  const OperationId id = CreateId();
  ExecuteInHome({Rename{"t", "part", "part", "detached"}}, id);
  SetMinClaimedTimestamp(std::nullopt);
  ASSERT_TRUE(node.Run(node.core().RunCollector({}, node.runtime().GetTime() + 600s)).ok());
  EXPECT_EQ(Abort("t", id).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(Wait("t", id).code(), StatusCode::kInvalidArgument);
  EXPECT_THAT(ExpectOutcome(Abort("detached", id)), IsCommitted());
  EXPECT_THAT(ExpectOutcome(Abort("t", CreateId())), IsRefused(Reason::kAborted));
}

// The caller's clock is a week ahead, and a round of 0.5.0 has stored its own time plus an hour.
TEST_F(IdClaimTest, AnAbortDoesNotRefuseSuchACommitWithALaterTimestamp) {
  ASSERT_THAT(Publish(GetNode(), "t", "part"), IsCommitted());
  const OperationId current_id = CreateId();
  const OperationId id =
      OperationId::Create(current_id.GetTimestampMs() + 7 * 86'400'000, current_id.bytes);
  ExecuteInHome({Rename{"t", "part", "part", "detached"}}, id);
  SetMinClaimedTimestamp(current_id.GetTimestampMs() + 3'600'000);
  EXPECT_EQ(Abort("t", id).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(Wait("t", id).code(), StatusCode::kInvalidArgument);
}

TEST_F(IdClaimTest, AnAbortInANewPoolSearchesNoOtherNamespace) {
  EXPECT_THAT(ExpectOutcome(Abort("t", CreateId())), IsRefused(Reason::kAborted));
  EXPECT_EQ(cluster_.GetCounters()["node.unclaimed_commit_searches"], 0);
}

TEST_F(IdClaimTest, ACommitOfTheIdWithOtherContentDoesNotCommitAnUpload) {
  sim::SimNode& node = GetNode();
  ASSERT_THAT(Publish(node, "t", "first"), IsCommitted());
  std::vector<Upload> uploads;
  for (const char byte : {'a', 'b'}) {
    uploads.push_back(*node.Run(node.StageFiles({{"data.bin", std::string(3 << 20, byte)}})));
    ASSERT_TRUE(node.Run(uploads.back()->WaitForContent(kNoDeadline)).ok());
  }
  const OperationId id = CreateId();
  cluster_.server().SetFaults(
      {{.key_prefix = "logs/", .methods = {StoreMethod::kPut}, .error_before_apply = 1}});
  for (const Upload& upload : uploads) {
    ASSERT_EQ(Commit(node, {{Put{"t", "part", upload}}, id, 200ms}).kind, OutcomeKind::kUnresolved);
  }
  cluster_.server().SetFaults({});
  ASSERT_THAT(ExpectOutcome(Abort("t", id)), IsCommitted());
  EXPECT_TRUE(*node.Run(node.core().IsUploadCommitted(uploads[0])));
  EXPECT_FALSE(*node.Run(node.core().IsUploadCommitted(uploads[1])));
}

TEST_F(IdClaimTest, AnotherNodeCommitsAnUploadWhoseBlobsWereLate) {
  sim::SimNode& node = GetNode();
  sim::SimNode& other = *nodes_[1];
  ASSERT_THAT(Publish(node, "t", "first"), IsCommitted());
  const sim::FileMap files{{"data.bin", std::string(3 << 20, 'a')}};
  cluster_.server().SetFaults({{.methods = {StoreMethod::kPut}, .error_before_apply = 1}});
  const Upload upload = *node.Run(node.StageFiles(files));
  const OperationId id = CreateId();
  ASSERT_EQ(Commit(node, {{Put{"t", "part", upload}}, id, 200ms}).kind, OutcomeKind::kUnresolved);
  cluster_.server().SetFaults({});
  ASSERT_TRUE(node.Run(upload->WaitForContent(kNoDeadline)).ok());
  ASSERT_THAT(Commit(other, {{Put{"t", "part", *other.Run(other.StageFiles(files))}}, id}),
              IsCommitted());
  EXPECT_TRUE(*node.Run(node.core().IsUploadCommitted(upload)));
}

// A new node has no map, and so starts with the wrong shard.
TEST_F(IdClaimTest, ConcurrentUsesOfAnIdCommitOnceInEachShard) {
  Split("t");
  nodes_.push_back(&cluster_.StartNode("n3"));
  for (int round = 0; round < 6; ++round) {
    const OperationId id = CreateId();
    std::vector<std::string> names;
    for (int index = 0; index < 12; ++index) {
      names.push_back(FindName(1 + index % 2, fmt::format("p{}_{}_", round, index)));
    }
    std::vector<Future<Result<Outcome>>> outcomes;
    for (int index = 0; index < 12; ++index) {
      sim::SimNode& node = *nodes_[index / 3];
      outcomes.push_back(
          SpawnFuture(node.tasks(), node.core().Commit({{CreateEmptyPut(names[index])}, id})));
    }
    cluster_.scheduler().RunFor(5s);
    std::multiset<StatusCode> codes;
    for (int index = 0; index < 12; ++index) {
      const Result<Outcome>& outcome = outcomes[index].Get();
      codes.insert(outcome.code());
      EXPECT_EQ(GetNode().Run(GetNode().core().Resolve({"t", names[index]})).ok(), outcome.ok());
      for (const Result<Outcome>& answer :
           {Wait("t", id, names[index]), Abort("t", id, names[index])}) {
        ASSERT_EQ(answer.code(), outcome.code());
        EXPECT_EQ(answer.ok() ? answer->parts.at(0).name : names[index], names[index]);
      }
    }
    EXPECT_EQ(codes.count(StatusCode::kOk), 2);
    EXPECT_EQ(codes.count(StatusCode::kOperationIdReused), 10);
    EXPECT_THAT(ExpectOutcome(Abort("t", id)).parts, SizeIs(1));
  }
}

TEST_F(IdClaimTest, APlainIdNeedsNoClaimInASplitHome) {
  Split("t");
  const uint64_t claim_count = cluster_.GetCounters()["node.id_claims"];
  for (int index = 0; index < 12; ++index) {
    const OperationId id = CreateId();
    Put put = CreateEmptyPut(fmt::format("part{}", index));
    ASSERT_THAT(ExpectOutcome(TryCommit({put}, id)), IsCommitted());
    put.overwrite = true;
    EXPECT_EQ(TryCommit({put}, id).code(), StatusCode::kOperationIdReused);
  }
  EXPECT_EQ(cluster_.GetCounters()["node.id_claims"], claim_count);
}

TEST_F(IdClaimTest, TheOutcomeOfAnotherFirstNameIsAnError) {
  const OperationId id = CreateId();
  ASSERT_THAT(ExpectOutcome(TryCommit({CreateEmptyPut("first")}, id)), IsCommitted());
  for (const char* name : {"second", ""}) {
    EXPECT_EQ(Wait("t", id, name).code(), StatusCode::kOperationIdReused);
    EXPECT_EQ(Abort("t", id, name).code(), StatusCode::kOperationIdReused);
  }
  EXPECT_THAT(ExpectOutcome(Wait("t", id, "first")), IsCommitted());
  EXPECT_EQ(Wait("t", id, "\xff").code(), StatusCode::kInvalidArgument);
}

// The caller may have stated a wrong name, so `aborted` would deny the commit.
TEST_F(IdClaimTest, AnAbortBesideACommitInAnotherShardIsAnError) {
  Split("t");
  const std::string first = FindName(1);
  const std::string second = FindName(2);
  const OperationId id = CreateId();
  ASSERT_THAT(ExpectOutcome(TryCommit({CreateEmptyPut(first)}, id)), IsCommitted());
  const Outcome pending = ExpectOutcome(Wait("t", id, second));
  EXPECT_EQ(pending.kind, OutcomeKind::kUnresolved);
  EXPECT_EQ(pending.first_name, second);
  EXPECT_EQ(Abort("t", id, second).code(), StatusCode::kOperationIdReused);
  EXPECT_EQ(TryCommit({CreateEmptyPut(second)}, id).code(), StatusCode::kOperationIdReused);
  EXPECT_EQ(Wait("t", id, second).code(), StatusCode::kOperationIdReused);
  EXPECT_THAT(ExpectOutcome(Wait("t", id)), IsCommitted());
}

TEST_F(IdClaimTest, AnAbortWithAnyFirstNameRefusesTheIdInAllShards) {
  Split("t");
  const OperationId id = CreateId();
  EXPECT_THAT(ExpectOutcome(Abort("t", id, FindName(1))), IsRefused(Reason::kAborted));
  EXPECT_THAT(ExpectOutcome(TryCommit({CreateEmptyPut(FindName(2))}, id)),
              IsRefused(Reason::kAborted));
}

TEST_F(IdClaimTest, AnIdKeepsItsOutcomeAndItsAbortThroughASplit) {
  const OperationId committed_id = CreateId();
  const OperationId aborted_id = CreateId();
  const OperationId unsent_id = CreateId();
  ASSERT_THAT(ExpectOutcome(TryCommit({CreateEmptyPut("first")}, committed_id)), IsCommitted());
  ASSERT_THAT(ExpectOutcome(Abort("t", aborted_id, "second")), IsRefused(Reason::kAborted));
  Split("t");
  EXPECT_THAT(ExpectOutcome(TryCommit({CreateEmptyPut("first")}, committed_id)), IsCommitted());
  EXPECT_THAT(ExpectOutcome(Abort("t", committed_id, "first")), IsCommitted());
  EXPECT_THAT(ExpectOutcome(TryCommit({CreateEmptyPut("second")}, aborted_id)),
              IsRefused(Reason::kAborted));
  EXPECT_THAT(ExpectOutcome(TryCommit({CreateEmptyPut("third")}, unsent_id)), IsCommitted());
  EXPECT_THAT(ExpectOutcome(Wait("t", unsent_id, "third")), IsCommitted());
}

TEST_F(IdClaimTest, TheFirstNameSelectsAmongTheClaimsOfAnId) {
  Split("t");
  const OperationId id = CreateId();
  const std::map<std::string, std::string> names = {{"a", FindName(1)}, {"b", FindName(2)}};
  for (const auto& [home, name] : names) {
    ASSERT_THAT(
        ExpectOutcome(TryCommit({CreateEmptyPut(name, home), CreateEmptyPut("in_" + home)}, id)),
        IsCommitted());
  }
  for (const auto& [home, name] : names) {
    EXPECT_EQ(ExpectOutcome(Abort("t", id, name)).home_namespace, home);
    EXPECT_EQ(TryCommit({CreateEmptyPut(name)}, id).code(), StatusCode::kOperationIdReused);
  }
  EXPECT_EQ(Abort("t", id).code(), StatusCode::kOperationIdReused);
}

TEST_F(IdClaimTest, EachOfTwoDropsWithOneIdCanBeUndone) {
  Split("t");
  const OperationId id = CreateId();
  const std::vector<std::string> prefixes = {FindName(1, "x"), FindName(2, "y")};
  for (const std::string& prefix : prefixes) {
    ASSERT_THAT(Publish(GetNode(), "t", prefix + "/part"), IsCommitted());
    ASSERT_THAT(ExpectOutcome(TryCommit({Drop{"t", prefix}}, id)), IsCommitted());
  }
  for (const std::string& prefix : prefixes) {
    const Status status =
        Restore({.namespace_name = "t", .to_namespace = "t", .before = id, .prefix = prefix});
    ASSERT_TRUE(status.ok()) << status.message();
    EXPECT_TRUE(GetNode().Run(GetNode().core().Resolve({"t", prefix + "/part"})).ok());
  }
}

TEST_F(IdClaimTest, AStoredClaimInTheHomeNeitherStopsNorHidesItsOperation) {
  Split("t");
  const std::string name = FindName(2);
  const OperationId id = CreateId();
  StoreHomeClaim({CreateEmptyPut(name)}, id, 1);
  EXPECT_THAT(ExpectOutcome(TryCommit({CreateEmptyPut(name)}, id)), IsCommitted());
  EXPECT_THAT(ExpectOutcome(Abort("t", id)), IsCommitted());
  EXPECT_THAT(ExpectOutcome(Wait("t", id, name)), IsCommitted());
  EXPECT_EQ(TryCommit({CreateEmptyPut(FindName(1))}, id).code(), StatusCode::kOperationIdReused);

  const OperationId unsent_id = CreateId();
  StoreHomeClaim({Remove{"t", name}}, unsent_id, 1);
  EXPECT_THAT(ExpectOutcome(Abort("t", unsent_id, name)), IsRefused(Reason::kAborted));
  EXPECT_THAT(ExpectOutcome(TryCommit({Remove{"t", name}}, unsent_id)),
              IsRefused(Reason::kAborted));
}

TEST_F(IdClaimTest, AnOperationThatARejectedUseHasStoppedIsReportedAsReused) {
  Split("t");
  const std::string name = FindName(1);
  ASSERT_THAT(Publish(GetNode(), "t", name), IsCommitted());
  const OperationId id = CreateId();
  StoreHomeClaim({Remove{"t", name}}, id, 1);
  EXPECT_EQ(TryCommit({Remove{"t", name}}, id).code(), StatusCode::kOperationIdReused);
  EXPECT_TRUE(GetNode().Run(GetNode().core().Resolve({"t", name})).ok());
}

// The receipts of release 0.6 have no first name, and its claims are in the shard of their id.
TEST_F(IdClaimTest, AFirstNameFindsTheReceiptsOfAnEarlierRelease) {
  Split("t");
  const std::string name = FindName(2);
  const OperationId id = CreateId();
  const auto ask = [&](uint32_t shard_number, const pb::Receipt& receipt) {
    const auto query = [&](std::string shard_name, uint32_t) -> Task<Result<pb::Reply>> {
      pb::Reply reply = MakeReply(pb::Reply::OK);
      reply.mutable_receipt()->set_refusal(pb::Receipt::ABORTED);
      if (GetShardNumber(shard_name) == shard_number) {
        *reply.mutable_receipt() = receipt;
      }
      co_return reply;
    };
    sim::SimNode& node = GetNode();
    return node
        .Run(AskPossibleHomes(node.runtime(), node.core().components().shard_maps, "t",
                              {std::string(ViewBytes(id.bytes)), name}, query, kNoDeadline))
        ->receipt();
  };
  pb::Receipt commit;
  commit.mutable_slot()->set_sequence(1);
  EXPECT_EQ(ask(2, commit).refusal(), pb::Receipt::NONE);
  EXPECT_TRUE(MatchesFirstName(ask(2, commit), name));
  EXPECT_FALSE(MatchesFirstName(ask(1, commit), name));
  pb::Receipt claim = commit;
  claim.set_refusal(pb::Receipt::ABORTED);
  claim.mutable_claim()->set_home_namespace("a");
  EXPECT_EQ(ask(1, claim).claim().home_namespace(), "a");
  EXPECT_TRUE(MatchesFirstName(ask(1, claim), name));
}

// A claim that is only in memory is lost in a crash, and an abort would then deny the commit.
TEST_F(IdClaimTest, NoOperationIsExecutedBeforeItsClaimIsStored) {
  sim::SimNode& node = GetNode();
  sim::SimNode& claim_leader = *nodes_[1];
  ASSERT_THAT(Publish(node, "a", "first"), IsCommitted());
  ASSERT_THAT(Publish(claim_leader, "t", "first"), IsCommitted());
  ASSERT_NE(claim_leader.core().components().own_log.Find(ShardId("t")), nullptr);
  cluster_.server().SetFaults({{.methods = {StoreMethod::kPut},
                                .client = claim_leader.address(),
                                .error_before_apply = 1}});
  const std::vector<Mutation> mutations{Remove{"a", "first"}, Remove{"t", "first"}};
  const OperationId id = CreateId();
  const uint64_t request_count = cluster_.GetCounters()["shard.peer_requests"];
  const Outcome outcome = Commit(node, {mutations, id, 100ms});
  EXPECT_EQ(outcome.kind, OutcomeKind::kUnresolved);
  EXPECT_EQ(outcome.first_name, "first");
  EXPECT_EQ(cluster_.GetCounters()["shard.peer_requests"], request_count);
  cluster_.server().SetFaults({});
  EXPECT_THAT(Commit(node, {mutations, id}), IsCommitted());
  EXPECT_GT(cluster_.GetCounters()["shard.peer_requests"], request_count);
}

TEST_F(IdClaimTest, ARestoreIsNeverReportedAsRefused) {
  const RestoreRequest request = PublishAndDrop();
  ASSERT_TRUE(Restore(request).ok());
  const OperationId key = request.call_id.value_or(OperationId());
  for (const char* name : {"t", "copy"}) {
    EXPECT_EQ(Abort(name, key).code(), StatusCode::kInvalidArgument);
    EXPECT_EQ(Wait(name, key).code(), StatusCode::kInvalidArgument);
  }
  const Result<Part> part = GetNode().Run(GetNode().core().Resolve({"copy", "part"}));
  ASSERT_TRUE(part.ok());
  EXPECT_THAT(ExpectOutcome(Abort("copy", part->info.operation_id)), IsCommitted());
}

TEST_F(IdClaimTest, TheHomeOfAnAlignedRestoreKeyIsTheTarget) {
  RestoreRequest request = PublishAndDrop();
  request.call_id = CreateId().AlignWith("t", "");
  EXPECT_EQ(Restore(request).code(), StatusCode::kInvalidArgument);
  request.call_id = CreateId().AlignWith("copy", "");
  EXPECT_TRUE(Restore(request).ok());
}

TEST_F(IdClaimTest, AReaderOfTheSourceClaimsItsKeyOnlyInTheTarget) {
  const RestoreRequest request = PublishAndDrop();
  ASSERT_TRUE(Restore(request, SourceAccess::kRead).ok());
  const OperationId key = request.call_id.value_or(OperationId());
  EXPECT_THAT(Commit(GetNode(), {{CreatePut(GetNode(), "t", "other")}, key}), IsCommitted());
  EXPECT_EQ(Abort("copy", key).code(), StatusCode::kInvalidArgument);
}

TEST_F(IdClaimTest, AnUnretainedDropOutsideTheHomeIsExpired) {
  sim::SimNode& node = GetNode();
  ASSERT_THAT(Publish(node, "t", "part"), IsCommitted());
  const Transaction transaction{{Snapshot{"t", "archive"}, Drop{"t", "", /*is_permanent=*/true}}};
  const Outcome committed = Commit(node, transaction);
  ASSERT_THAT(committed, IsCommitted());
  EXPECT_EQ(Restore({"t", "copy", committed.operation_id}).code(), StatusCode::kExpired);
  const Outcome refused = Commit(node, transaction);
  ASSERT_EQ(refused.kind, OutcomeKind::kRefused);
  EXPECT_EQ(Restore({"t", "copy", refused.operation_id}).code(), StatusCode::kNotFound);
}

TEST_F(IdClaimTest, ARestoreWithAnAbortedKeyBindsNothing) {
  const RestoreRequest request = PublishAndDrop();
  EXPECT_THAT(ExpectOutcome(Abort("t", request.call_id.value_or(OperationId()))),
              IsRefused(Reason::kAborted));
  EXPECT_EQ(Restore(request).code(), StatusCode::kOperationIdReused);
  EXPECT_THAT(ListNames(GetNode(), "copy"), IsEmpty());
}

// A rejected use has left its claim in another shard, which keeps that receipt longer.
TEST(ExpiredClaimTest, AnOperationWhoseReceiptHasExpiredIsNotReportedAsReused) {
  sim::Cluster cluster;
  cluster.default_config().options.pool_settings.receipt_retention = 20s;
  sim::SimNode& node = cluster.StartNode("n0");
  ASSERT_THAT(Publish(node, "t", "part"), IsCommitted());
  const OperationId id = node.core().CreateOperationId();
  ASSERT_THAT(Commit(node, {{Remove{"t", "part"}}, id}), IsCommitted());
  for (int index = 0; index < 12; ++index) {
    cluster.scheduler().RunFor(10s);
    ASSERT_THAT(Publish(node, "t", fmt::format("p{}", index)), IsCommitted());
  }
  EncodedTransaction encoded = *EncodeTransaction({Remove{"t", "part"}});
  encoded.operation.set_operation_id(std::string(ViewBytes(id.bytes)));
  pb::Reply denial;
  denial.set_code(pb::Reply::OK);
  pb::Receipt& claim = *denial.mutable_receipt();
  claim.set_operation_id(encoded.operation.operation_id());
  claim.set_refusal(pb::Receipt::ABORTED);
  claim.set_mutation_digest(encoded.operation.mutation_digest() + 2);
  claim.mutable_slot()->set_sequence(1);
  NodeComponents& components = node.core().components();
  IdClaims claims(
      {node.runtime(), components.shard_maps, components.sender, components.sharded_reader},
      encoded.home, encoded.operation, {"t"});
  const Result<pb::Reply> reply =
      node.Run(claims.AnswerDeniedOperation(denial, node.runtime().GetTime() + 10s));
  ASSERT_TRUE(reply.ok());
  EXPECT_EQ(reply->code(), pb::Reply::BELOW_HORIZON);
}

// A leader of 0.3.0 ignores unknown fields, and rejects the types above CONCATENATE.
TEST(OperationEncodingTest, AConditionalDropHasATypeThatOlderLeadersReject) {
  const auto get_type = [](const Drop& drop) {
    return EncodeTransaction({drop})->operation.mutations(0).type();
  };
  EXPECT_GT(get_type({.namespace_name = "t", .if_owner_prefix = "n"}), pb::Mutation::CONCATENATE);
  EXPECT_EQ(get_type({.namespace_name = "t"}), pb::Mutation::DROP);
}

}  // namespace
}  // namespace deed
