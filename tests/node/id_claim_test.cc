// The claims of operation ids (S48), on virtual time.
#include <fmt/core.h>

#include <set>
#include <vector>

#include "attempt/register.h"
#include "data/staged_upload.h"
#include "format/keys.h"
#include "format/shard_name.h"
#include "node/node_components.h"
#include "routing/writes/operation_encoding.h"
#include "service/restore.h"
#include "sim/cluster/forgotten_claim.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class IdClaimTest : public ::testing::Test {
 protected:
  explicit IdClaimTest(Duration min_tenure = PlacementTuning().min_tenure) {
    cluster_.default_config().tuning.placement.min_tenure = min_tenure;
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

  Result<Outcome> Abort(const std::string& namespace_name, OperationId id) {
    return GetNode().Run(GetNode().core().AbortOperation({namespace_name, id}));
  }
  Result<Outcome> Wait(const std::string& namespace_name, OperationId id) {
    return GetNode().Run(GetNode().core().WaitForOperation({namespace_name, id, 1s}));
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
TEST_F(IdClaimTest, ConcurrentUsesOfAnIdCommitOnceInASplitNamespace) {
  Split("t");
  nodes_.push_back(&cluster_.StartNode("n3"));
  for (int round = 0; round < 6; ++round) {
    const OperationId id = CreateId();
    std::vector<Transaction> transactions;
    for (int index = 0; index < 12; ++index) {
      transactions.push_back(
          {{CreatePut(*nodes_[index % 4], "t", fmt::format("p{}_{}", round, index))}, id});
    }
    std::vector<Future<Result<Outcome>>> outcomes;
    for (int index = 0; index < 12; ++index) {
      sim::SimNode& node = *nodes_[index % 4];
      outcomes.push_back(SpawnFuture(node.tasks(), node.core().Commit(transactions[index])));
    }
    cluster_.scheduler().RunFor(5s);
    std::multiset<StatusCode> codes;
    for (const Future<Result<Outcome>>& outcome : outcomes) {
      codes.insert(outcome.Get().code());
    }
    EXPECT_EQ(codes.count(StatusCode::kOperationIdReused), 11);
    const Outcome outcome = ExpectOutcome(Abort("t", id));
    EXPECT_THAT(outcome, IsCommitted());
    EXPECT_THAT(outcome.parts, SizeIs(1));
  }
}

TEST_F(IdClaimTest, AGeneratedIdNeedsNoClaimAndCannotBeReused) {
  Split("t");
  sim::SimNode& node = GetNode();
  const uint64_t claim_count = cluster_.GetCounters()["node.id_claims"];
  std::vector<OperationId> ids(12);
  for (size_t index = 0; index < ids.size(); ++index) {
    ids[index] = Publish(node, "t", fmt::format("p{}", index)).operation_id;
  }
  EXPECT_EQ(cluster_.GetCounters()["node.id_claims"], claim_count);
  for (const OperationId& id : ids) {
    EXPECT_EQ(node.Run(node.core().Commit({{CreatePut(node, "t", "other")}, id})).code(),
              StatusCode::kOperationIdReused);
  }
}

class IdClaimWithoutMovesTest : public IdClaimTest {
 protected:
  IdClaimWithoutMovesTest() : IdClaimTest(/*min_tenure=*/60min) {}
};

// A claim that is only in memory is lost if enough processes resume from memory snapshots.
TEST_F(IdClaimWithoutMovesTest, NoOperationIsExecutedBeforeItsClaimIsStored) {
  Split("t");
  sim::SimNode& node = GetNode();
  ASSERT_THAT(Publish(node, "t", "first"), IsCommitted());  // The node learns the map.
  const auto find_leader = [&](uint32_t shard_number) {
    return *std::ranges::find_if(nodes_, [&](sim::SimNode* leader) {
      return leader->core().components().own_log.Find(ShardId(GetShardName("t", shard_number))) !=
             nullptr;
    });
  };
  int checked_count = 0;
  for (int index = 0; index < 60; ++index) {
    const OperationId id = CreateId();
    const Transaction transaction{{CreatePut(node, "t", id.ToString())}, id, 50ms};
    const pb::ShardMap map = node.core().components().shard_maps.Get("t");
    // The first rounds let each leader serve claims without a fault.
    if (sim::SimNode* claim_leader =
            index < 30 ? nullptr : find_leader(GetShardOfId(map, ViewBytes(id.bytes)));
        claim_leader != nullptr &&
        claim_leader !=
            find_leader(GetShardOfName(map, GetCurrentGeneration(map), id.ToString()))) {
      cluster_.server().SetFaults({{.methods = {StoreMethod::kPut},
                                    .client = claim_leader->address(),
                                    .error_before_apply = 1}});
      EXPECT_EQ(Commit(node, transaction).kind, OutcomeKind::kUnresolved);
      cluster_.server().SetFaults({});
      ++checked_count;
    }
    ASSERT_THAT(Commit(node, {transaction.mutations, id}), IsCommitted());
  }
  EXPECT_GE(checked_count, 3);
}

TEST_F(IdClaimTest, AReuseIsDetectedAfterAnEarlierReleaseHasLostAClaim) {
  Split("t");
  sim::SimNode& node = GetNode();
  ASSERT_THAT(Publish(node, "t", "first"), IsCommitted());
  int forgotten_count = 0;
  for (int round = 0; round < 12; ++round) {
    const OperationId id = CreateId();
    const std::optional<pb::ShardMap> map = sim::StoreClaimLease(nodes_, "t", id);
    if (map &&
        node.Run(sim::CommitWithoutClaim(node, *map, CreatePut(node, "t", id.ToString()), id))) {
      ++forgotten_count;
      const Put reuse = CreatePut(node, "t", fmt::format("reuse{}", round));
      EXPECT_EQ(node.Run(node.core().Commit({{reuse}, id})).code(), StatusCode::kOperationIdReused);
      EXPECT_THAT(ExpectOutcome(Wait("t", id)), IsCommitted());
    }
  }
  EXPECT_GE(forgotten_count, 3);
}

TEST_F(IdClaimTest, AnOperationThatARejectedUseHasStoppedIsReportedAsReused) {
  Split("t");
  sim::SimNode& node = GetNode();
  ASSERT_THAT(Publish(node, "t", "part"), IsCommitted());
  NodeComponents& components = node.core().components();
  const OperationId id = CreateId();
  pb::Request fence;
  pb::Operation& claim = *fence.mutable_execute() =
      EncodeTransaction({Remove{"t", "part"}})->operation;
  claim.set_operation_id(std::string(ViewBytes(id.bytes)));
  const pb::ShardMap map = components.shard_maps.Get("t");
  fence.set_namespace_name(GetShardName("t", GetHomeShard(map, "t", claim)));
  fence.set_generation(GetCurrentGeneration(map));
  fence.set_is_id_fenced(true);
  claim.clear_mutations();
  ASSERT_TRUE(node.Run(components.sender.SendAbort(fence, kNoDeadline)).ok());

  EXPECT_EQ(node.Run(node.core().Commit({{Remove{"t", "part"}}, id})).code(),
            StatusCode::kOperationIdReused);
  EXPECT_TRUE(node.Run(node.core().Resolve({"t", "part"})).ok());
}

TEST_F(IdClaimTest, AClaimDoesNotCountInANewGeneration) {
  sim::SimNode& node = GetNode();
  NodeComponents& components = node.core().components();
  EncodedTransaction encoded = *EncodeTransaction({Remove{"a", "part"}, Remove{"t", "part"}});
  encoded.operation.set_operation_id(std::string(ViewBytes(CreateId().bytes)));
  ShardMapCache maps;
  IdClaims claims({node.runtime(), maps, components.sender, components.sharded_reader},
                  encoded.home, encoded.operation, {"t"});
  ASSERT_TRUE(node.Run(claims.Acquire(node.runtime().GetTime() + 10s)).ok());
  EXPECT_TRUE(claims.AreComplete());
  pb::ShardMap map;
  map.add_generations()->set_shard_count(3);
  maps.Update("t", map);
  EXPECT_FALSE(claims.AreComplete());
}

TEST_F(IdClaimTest, ARetryDoesNotRepeatTheClaimsOfAFence) {
  Split("t");
  ASSERT_THAT(Publish(GetNode(), "t", "part"), IsCommitted());
  sim::SimNode& node = GetNode();
  NodeComponents& components = node.core().components();
  EncodedTransaction encoded = *EncodeTransaction({Remove{"t", "part"}});
  encoded.operation.set_operation_id(std::string(ViewBytes(CreateId().bytes)));
  FenceCache fences;
  const auto run_fence = [&] {
    IdClaims claims({node.runtime(), components.shard_maps, components.sender,
                     components.sharded_reader, &fences},
                    encoded.home, encoded.operation, {"t"});
    claims.RequireHomeFence();
    return node.Run(claims.Acquire(node.runtime().GetTime() + 10s))->has_value();
  };
  EXPECT_FALSE(run_fence());
  const uint64_t claim_count = cluster_.GetCounters()["node.fence_claims"];
  EXPECT_GT(claim_count, 0);
  EXPECT_FALSE(run_fence());
  EXPECT_EQ(cluster_.GetCounters()["node.fence_claims"], claim_count);

  encoded.operation.set_mutation_digest(encoded.operation.mutation_digest() + 2);
  EXPECT_TRUE(run_fence()) << "another use of the id must be denied";
  EXPECT_GT(cluster_.GetCounters()["node.fence_claims"], claim_count);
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
  IdClaims::Denial denial{"t", {}};
  denial.reply.set_code(pb::Reply::OK);
  pb::Receipt& claim = *denial.reply.mutable_receipt();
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
