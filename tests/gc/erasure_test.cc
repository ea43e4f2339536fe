// An erasure succeeds only once the removed data is deleted (S35), on virtual time.
#include <gmock/gmock.h>

#include "data/staged_upload.h"
#include "fsck/fsck.h"
#include "gc/erasure_summary.h"
#include "gc/state_register.h"
#include "node/node_components.h"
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

  static Upload StageBlob(sim::SimNode& node) {
    const Upload upload = *node.Run(node.StageFiles(MakeBlobFiles("secret")));
    EXPECT_TRUE(node.Run(upload->WaitForContent(kNoDeadline)).ok());
    return upload;
  }

  static Outcome CommitTransaction(sim::SimNode& node, Transaction transaction) {
    return *node.Run(node.core().Commit(std::move(transaction)));
  }

  // Returns an operation that is unresolved, because the store fails the writes to `key_prefix`.
  Outcome CommitDuringFault(sim::SimNode& node, const Upload& upload, std::string key_prefix,
                            std::optional<OperationId> id = std::nullopt) {
    cluster_.server().SetFaults({{.key_prefix = std::move(key_prefix),
                                  .methods = {StoreMethod::kPut},
                                  .error_before_apply = 1}});
    const Outcome outcome = CommitTransaction(node, {{Put{"table", "part", upload}}, id, 500ms});
    cluster_.server().SetFaults({});
    EXPECT_EQ(outcome.kind, OutcomeKind::kUnresolved);
    return outcome;
  }

  void ExpectCommitAfterErasure(sim::SimNode& node, const Upload& upload) {
    EXPECT_TRUE(Erase(node).ok());
    ASSERT_EQ(CommitTransaction(node, {{Put{"table", "part", upload}}}).kind,
              OutcomeKind::kCommitted);
    ExpectFiles(node, "part", MakeBlobFiles("secret"));
  }

  // Returns during the last request of an erasure. "table" then has the parts "0" to "199" in a
  // full pack, and "target" has another leader.
  auto StartErasureBesideFullPack() {
    cluster_.default_config().tuning.placement.min_tenure = 60min;  // The logs are not merged.
    options().collector.interval = 8s;
    sim::SimNode& node = cluster_.StartNode("node");
    sim::SimNode& target = cluster_.StartNode("target");
    EXPECT_TRUE(target.Run(target.Publish({"target", "part", {}}, {{"data", "live"}})).ok());
    for (int index = 0; index < 200; ++index) {
      Publish(node, std::to_string(index), {{"data", fmt::format("live-{}", index)}});
    }
    EXPECT_TRUE(Erase(node).ok());  // It moves the parts into one pack.
    Publish(node, "part", {{"secret-path", "secret-content"}});
    Commit(node, Remove{"table", "part"});
    const auto report = StartErasure(node, /*retention=*/0s, /*timeout=*/2min);
    // A rename before the second request would make that request repack the pack.
    const EpochTracker& epochs = node.core().components().epochs;
    for (int count = 0; count < 2; ++count) {
      const uint64_t number = epochs.erasure_request_number();
      cluster_.scheduler().RunUntil([&] { return epochs.erasure_request_number() > number; });
    }
    return std::make_pair(std::ref(node), report);
  }

  // Once a second, a mutation passes a part of a full pack from "table" to the leader of "target".
  void ExpectErasureDuringImports(Mutation (*create_mutation)(const std::string& name)) {
    const auto [node, report] = StartErasureBesideFullPack();
    for (int index = 0; !report.IsReady(); ++index) {
      RunFor(1s);
      Commit(node, create_mutation(std::to_string(index)));
    }
    EXPECT_EQ(report.Get().status().message(), "");
    EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
  }

  // Runs `step` with a new name until an erasure ends.
  void ExpectErasureDuring(sim::SimNode& node,
                           const std::function<void(const std::string&)>& step) {
    const auto report = StartErasure(node, /*retention=*/0s, /*timeout=*/2min);
    for (int index = 0; !report.IsReady(); ++index) {
      step(fmt::format("name-{}", index));
      RunFor(200ms);
    }
    EXPECT_EQ(report.Get().status().message(), "");
    EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
  }

  // The parts "kept" and "part" share a segment.
  static void PublishPair(sim::SimNode& node) {
    std::ignore = CommitTransaction(
        node, {{Put{"table", "kept", *node.Run(node.StageFiles({{"data", "live"}}))},
                Put{"table", "part", *node.Run(node.StageFiles({{"data", "secret"}}))}}});
  }

  static void PublishBesideRemovedPart(sim::SimNode& node) {
    PublishPair(node);
    Commit(node, Remove{"table", "part"});
  }

  // The node tracks no part, and the run in `run_key_` has a part that is removed.
  sim::SimNode& StartNodeWithStoredSecret() {
    NodeTuning& tuning = cluster_.default_config().tuning;
    tuning.leader.catalog.flush_bytes = 1;
    tuning.repack.tracked_manifest_bytes = 0;
    tuning.unload.idle_timeout = 60min;
    sim::SimNode& node = cluster_.StartNode("node");
    PublishPair(node);
    RunFor(2s);
    const ShardLeaderPointer shard = node.core().components().own_log.Find(ShardId("table"));
    run_key_ = GetCopyKey(*shard->state().part_table().runs().GetRuns().at(0), 0);
    for (int index = 0; index < 3; ++index) {
      Publish(node, fmt::format("large-{}", index), MakeBlobFiles("live"));
    }
    Commit(node, Remove{"table", "part"});
    return node;
  }

  // Readers see `mutation` of "table", whose leader applies it only a minute or more later.
  void ExpectErasureAfterUnappliedMutation(Mutation mutation) {
    options().collector.undo_period = 60min;
    cluster_.default_config().tuning.sharding.inquiry_delay = 3min;
    sim::SimNode& leader = cluster_.StartNode("leader");
    sim::SimNode& home = cluster_.StartNode("home");
    Publish(leader, "part", {{"secret-path", "secret-content"}});
    ASSERT_TRUE(home.Run(home.Publish({"audit", "request", {}}, {{"data", "1"}})).ok());
    SpawnFuture(home.tasks(),
                home.core().Commit({{Remove{"audit", "request"}, std::move(mutation)}}));
    cluster_.scheduler().RunUntil([&] { return GetCounter("shard.commits") > 0; });
    cluster_.scheduler().RunFor(15ms);  // The decision is sent, and not proven.
    cluster_.CrashNode(home);
    RunFor(1s);
    sim::SimNode& reader = cluster_.StartNode("reader", NodeMode::kReadOnly);
    cluster_.network().SetAllLinks("reader", sim::LinkState::kRefusing);
    ASSERT_EQ(reader.Run(reader.core().Resolve({"table", "part"})).code(), StatusCode::kNotFound);

    EXPECT_TRUE(Erase(leader).ok());
    EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
  }

  std::string run_key_;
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

TEST_F(ErasureTest, DeletesAnUnrecordedBlobThatTheSweepHasPassed) {
  sim::SimNode& node = cluster_.StartNode("node");
  Publish(node, "part", MakeBlobFiles("secret"));
  const std::string key = objects().ListKeys("blobs/").at(0);
  const Cord body = objects().Get(key)->body;
  Commit(node, Remove{"table", "part"});
  ASSERT_TRUE(Erase(node).ok());
  // The listing of these keys takes many rounds, even at full speed.
  for (int index = 0; index < 100'000; ++index) {
    ASSERT_TRUE(objects().Overwrite(fmt::format("a/{}", index), Cord()).ok());
  }
  node.store().SetInterceptor([](const sim::StoreEvent& event) {
    return event.method == StoreMethod::kList ? Duration(500ms) : Duration::zero();
  });
  ASSERT_TRUE(objects().Overwrite(key, body).ok());  // As by the late write of a crashed node.

  EXPECT_TRUE(node.Run(node.core().EraseGarbage(0s, GetDeadline(), {.skips_sweep = true})).ok());
  EXPECT_TRUE(objects().Contains(key));
  EXPECT_EQ(Erase(node).message(), "");
  EXPECT_FALSE(objects().Contains(key));
}

TEST_F(ErasureTest, FailsAfterTheOtherDeletionsIfTheSweepDoesNotFinish) {
  sim::SimNode& node = cluster_.StartNode("node");
  PublishAndDrop(node);
  node.store().SetInterceptor([](const sim::StoreEvent& event) {
    return event.method == StoreMethod::kList && event.key.empty() ? Duration(1min)
                                                                   : Duration::zero();
  });
  EXPECT_THAT(Erase(node).message(), testing::HasSubstr("--skip-sweep"));
  EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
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

TEST_F(ErasureTest, TimesOutBehindABacklogAndSucceedsOnceThatIsFolded) {
  tuning().max_round_entry_count = 8;
  cluster_.default_config().tuning.leader.log.checkpoint_segment_count = 1;
  sim::SimNode& node = cluster_.StartNode("node");
  for (int index = 0; index < 200; ++index) {
    Publish(node, fmt::format("filler-{}", index), MakeBlobFiles(std::to_string(index)));
  }
  PublishAndDrop(node);
  EXPECT_EQ(node.Run(StartErasure(node, 0s, 5s).Take()).code(), StatusCode::kUnavailable);
  EXPECT_TRUE(ReadIndex().root->is_behind());
  EXPECT_THAT(FindKeysContaining("secret"), Not(IsEmpty()));
  ASSERT_TRUE(Erase(node).ok());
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

TEST_F(ErasureTest, RevokesAnUploadWhoseUnresolvedOperationHasCommitted) {
  sim::SimNode& node = cluster_.StartNode("node");
  Publish(node, "other", MakeInlineFiles("other"));
  const Upload upload = StageBlob(node);
  const OperationId id = CommitDuringFault(node, upload, "logs/").operation_id;
  ASSERT_EQ(node.Run(node.core().WaitForOperation({"table", id}))->kind, OutcomeKind::kCommitted);
  Commit(node, Remove{"table", "part"});
  EXPECT_TRUE(Erase(node).ok());
  EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
  // A retry still gets the first outcome.
  EXPECT_EQ(CommitTransaction(node, {{Put{"table", "part", upload}}, id}).kind,
            OutcomeKind::kCommitted);
}

TEST_F(ErasureTest, RevokesAnUploadThatOutlivesItsCommit) {
  sim::SimNode& node = cluster_.StartNode("node");
  const Upload upload = StageBlob(node);
  Commit(node, Put{"table", "part", upload});
  Commit(node, Remove{"table", "part"});
  EXPECT_TRUE(Erase(node).ok());
  EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
  EXPECT_EQ(CommitTransaction(node, {{Put{"table", "second", upload}}}).reason,
            Reason::kUploadLost);
}

TEST_F(ErasureTest, KeepsAnUploadWhoseOperationHasNotCommitted) {
  sim::SimNode& node = cluster_.StartNode("node");
  const Upload upload = StageBlob(node);
  const OperationId id = CommitDuringFault(node, upload, "namespaces/").operation_id;
  EXPECT_TRUE(Erase(node).ok());
  EXPECT_EQ(CommitTransaction(node, {{Put{"table", "part", upload}}, id}).kind,
            OutcomeKind::kCommitted);
  ExpectFiles(node, "part", MakeBlobFiles("secret"));
}

TEST_F(ErasureTest, KeepsAnUploadWhoseOperationIdWasReused) {
  sim::SimNode& node = cluster_.StartNode("node");
  const OperationId id = CommitTransaction(node, {{Drop{"table"}}}).operation_id;
  const Upload upload = StageBlob(node);
  ASSERT_EQ(node.Run(node.core().Commit({{Put{"table", "part", upload}}, id})).code(),
            StatusCode::kOperationIdReused);
  ExpectCommitAfterErasure(node, upload);
}

TEST_F(ErasureTest, KeepsAnUploadWhoseReusedOperationIdWasUnresolved) {
  sim::SimNode& first = cluster_.StartNode("first");
  const OperationId id = CommitTransaction(first, {{Drop{"table"}}}).operation_id;
  cluster_.CrashNode(first);
  sim::SimNode& node = cluster_.StartNode("node");
  const Upload upload = StageBlob(node);
  std::ignore = CommitDuringFault(node, upload, "namespaces/", id);
  ExpectCommitAfterErasure(node, upload);
}

TEST_F(ErasureTest, KeepsAnUploadWhoseOnlyTryWasBelowTheHorizon) {
  options().pool_settings.receipt_retention = 20s;
  sim::SimNode& node = cluster_.StartNode("node");
  Publish(node, "other", MakeInlineFiles("other"));
  RunFor(2min);
  const Upload upload = StageBlob(node);
  const OperationId id = OperationId::Create(/*timestamp_ms=*/1, {});
  ASSERT_EQ(CommitTransaction(node, {{Put{"table", "part", upload}}, id}).reason,
            Reason::kBelowHorizon);
  ExpectCommitAfterErasure(node, upload);
}

TEST_F(ErasureTest, KeepsAnUploadWhoseUnresolvedOperationHasFallenBelowTheHorizon) {
  options().pool_settings.receipt_retention = 20s;
  sim::SimNode& node = cluster_.StartNode("node");
  const Upload upload = StageBlob(node);
  const OperationId id = CommitDuringFault(node, upload, "namespaces/").operation_id;
  for (int index = 0; index < 4; ++index) {
    RunFor(30s);
    Publish(node, std::to_string(index), MakeInlineFiles("other"));
  }
  ExpectCommitAfterErasure(node, upload);
  EXPECT_EQ(CommitTransaction(node, {{Drop{"table"}}, id}).reason, Reason::kBelowHorizon);
}

TEST_F(ErasureTest, RevokesAnUploadWhoseCommittedOperationIdIsReusedLater) {
  sim::SimNode& node = cluster_.StartNode("node");
  Publish(node, "other", MakeInlineFiles("other"));
  const Upload upload = StageBlob(node);
  const OperationId id = CommitDuringFault(node, upload, "logs/").operation_id;
  ASSERT_EQ(node.Run(node.core().Commit({{Put{"table", "second", upload}}, id})).code(),
            StatusCode::kOperationIdReused);
  Commit(node, Remove{"table", "part"});
  EXPECT_TRUE(Erase(node).ok());
  EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
}

TEST_F(ErasureTest, WaitsForTheResolutionOfADecidedRemoval) {
  ExpectErasureAfterUnappliedMutation(Remove{"table", "part"});
}

TEST_F(ErasureTest, EndsTheUndoOfADropThatIsResolvedDuringIt) {
  ExpectErasureAfterUnappliedMutation(Drop{"table"});
}

TEST_F(ErasureTest, FinishesWhileEachRoundFindsTheSealedLogOfACommand) {
  options().collector.interval = 8s;  // The server then takes at least 2 s to join a round.
  sim::SimNode& node = cluster_.StartNode("node");
  PublishAndDrop(node);
  const auto report = StartErasure(node, /*retention=*/0s, /*timeout=*/2min);
  for (int index = 0; !report.IsReady(); ++index) {
    sim::SimNode& command = cluster_.StartNode(fmt::format("cli-{}", index), NodeMode::kTransient);
    Publish(command, std::to_string(index), MakeBlobFiles(std::to_string(index)));
    cluster_.CloseNode(command);
  }
  EXPECT_EQ(report.Get().status().message(), "");
  EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
}

TEST_F(ErasureTest, FinishesWhileCommandsCreateTables) {
  options().collector.interval = 8s;
  sim::SimNode& node = cluster_.StartNode("node");
  PublishAndDrop(node);
  const auto report = StartErasure(node, /*retention=*/0s, /*timeout=*/2min);
  for (int index = 0; !report.IsReady(); ++index) {
    const std::string name = fmt::format("cli-{}", index);
    sim::SimNode& command = cluster_.StartNode(name, NodeMode::kTransient);
    ASSERT_TRUE(command.Run(command.Publish({name, "part", {}}, {{"data", name}})).ok());
    RunFor(index % 4 * 700ms);
    cluster_.CloseNode(command);
  }
  EXPECT_EQ(report.Get().status().message(), "");
  EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
}

TEST_F(ErasureTest, FinishesWhilePartsOfAnOldPackAreRenamed) {
  ExpectErasureDuringImports(
      [](const std::string& name) -> Mutation { return Rename{"table", name, name, "target"}; });
}

TEST_F(ErasureTest, FinishesWhileAPartOfAnOldPackIsCloned) {
  ExpectErasureDuringImports(
      [](const std::string& name) -> Mutation { return Clone{"table", "0", name, "target"}; });
}

TEST_F(ErasureTest, FinishesWhileAPartIsRenamedFasterThanItIsCopied) {
  cluster_.default_config().tuning.placement.min_tenure = 60min;  // The logs are not merged.
  const std::vector<std::string> tables = {"table", "t1", "t2", "t3", "t4", "t5", "t6", "t7"};
  std::vector<sim::SimNode*> leaders;
  std::vector<TimePoint> copy_end_times(tables.size());
  for (size_t index = 0; index < tables.size(); ++index) {
    sim::SimNode& leader = *leaders.emplace_back(&cluster_.StartNode(tables[index]));
    ASSERT_TRUE(leader.Run(leader.Publish({tables[index], "own", {}}, MakeBlobFiles("live"))).ok());
    leader.store().SetInterceptor([&, index](const sim::StoreEvent& event) -> Duration {
      if (event.is_reply || event.method != StoreMethod::kPut || !event.key.starts_with("packs/")) {
        return 0s;
      }
      copy_end_times[index] = cluster_.scheduler().GetTime() + 3s;
      return 3s;
    });
  }
  PublishBesideRemovedPart(*leaders[0]);
  const auto report = StartErasure(*leaders[0], /*retention=*/0s, /*timeout=*/2min);
  // The part leaves each leader that starts to copy it.
  size_t owner_index = 0;
  while (!report.IsReady()) {
    RunFor(50ms);
    if (copy_end_times[owner_index] > cluster_.scheduler().GetTime()) {
      const size_t next_index = (owner_index + 1) % tables.size();
      Commit(*leaders[0], Rename{tables[owner_index], "kept", "kept", tables[next_index]});
      owner_index = next_index;
    }
  }
  for (sim::SimNode* leader : leaders) {
    leader->store().SetInterceptor(nullptr);
  }
  EXPECT_EQ(report.Get().status().message(), "");
  EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
  ExpectFiles(*leaders[0], "kept", {{"data", "live"}}, tables[owner_index]);
}

TEST_F(ErasureTest, TimeoutNamesTheServerThatHasNotJoinedARound) {
  options().collector.interval = 10min;
  sim::SimNode& server = cluster_.StartNode("server");
  PublishAndDrop(server);
  sim::SimNode& command = cluster_.StartNode("command", NodeMode::kTransient);
  server.store().SetInterceptor([](const sim::StoreEvent& event) -> Duration {
    return !event.is_reply && event.key == kCollectorStateKey ? 1min : 0min;
  });
  for (Duration timeout = 1s; timeout < 1500ms; timeout += 37ms) {
    const Status status = command.Run(StartErasure(command, 0s, timeout).Take()).status();
    EXPECT_THAT(status.message(), testing::StartsWith("timeout while erasing: "));
    EXPECT_THAT(status.message(), testing::HasSubstr("of server \"server\""));
  }
}

TEST_F(ErasureTest, PauseStopsTheRepackOfARequest) {
  sim::SimNode& node = cluster_.StartNode("node");
  Publish(node, "part", MakeInlineFiles("live"));
  // An erasure that was killed just before the pause leaves this state.
  EditState(node, [](pb::CollectorState& state) {
    state.set_is_paused(true);
    state.set_erasure_request_number(state.announced_round() * kMaxErasureRequestsPerRound + 1);
    state.set_announced_round(state.announced_round() + 1);
    state.set_erase_until_clock_ms(UINT64_MAX);
  });
  RunFor(30s);
  EXPECT_EQ(GetCounter("repack.relocated_parts"), 0);
  EditState(node, [](pb::CollectorState& state) { state.set_is_paused(false); });
  RunFor(30s);
  EXPECT_EQ(GetCounter("repack.relocated_parts"), 1);
}

TEST_F(ErasureTest, FinishesWhileNewTablesRenameTheirPartsAndAreDropped) {
  options().collector.undo_period = 60min;
  sim::SimNode& node = cluster_.StartNode("node");
  PublishAndDrop(node);
  ExpectErasureDuring(node, [&](const std::string& table) {
    ASSERT_TRUE(node.Run(node.Publish({table, "temporary", {}}, {{"data", "live"}})).ok());
    Commit(node, Rename{table, "temporary", "part"});
    Commit(node, Drop{table});
  });
}

TEST_F(ErasureTest, FinishesWhileAPartOfAnUnloadedTableIsCloned) {
  cluster_.default_config().tuning.unload = {.idle_timeout = 2s, .min_led_time = 2s};
  sim::SimNode& node = cluster_.StartNode("node");
  for (const char* name : {"part", "other"}) {
    ASSERT_TRUE(node.Run(node.Publish({"idle", name, {}}, {{"data", name}})).ok());
  }
  RunFor(1min);
  ASSERT_EQ(GetCounter("node.shards_unloaded"), 1);
  PublishAndDrop(node);
  ExpectErasureDuring(
      node, [&](const std::string& name) { Commit(node, Clone{"idle", "part", name, "table"}); });
}

TEST_F(ErasureTest, FinishesWhileCommandsCloneAPart) {
  sim::SimNode& node = cluster_.StartNode("node");
  PublishBesideRemovedPart(node);
  ExpectErasureDuring(node, [&](const std::string& table) {
    sim::SimNode& command = cluster_.StartNode(table, NodeMode::kTransient);
    Commit(command, Clone{"table", "kept", "kept", table});
    cluster_.CloseNode(command);
  });
}

TEST_F(ErasureTest, FinishesWhileATableKeepsChangingItsLeader) {
  options().collector.interval = 8s;
  sim::SimNode* leader = &cluster_.StartNode("first");
  sim::SimNode* other = &cluster_.StartNode("second");
  PublishBesideRemovedPart(*leader);
  ExpectErasureDuring(*leader, [&](const std::string& /*name*/) {
    std::swap(leader, other);
    ASSERT_TRUE(leader
                    ->Run(leader->core().components().directory.Establish(
                        ShardId("table"), LeaderDirectory::Goal::kLocalLeader, GetDeadline()))
                    .ok());
    RunFor(2s);
  });
}

TEST_F(ErasureTest, ErasesRunsAndTheSegmentsOfUntrackedParts) {
  sim::SimNode& node = StartNodeWithStoredSecret();
  EXPECT_EQ(Erase(node).message(), "");
  EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
  EXPECT_FALSE(objects().Contains(run_key_));
  ExpectFiles(node, "kept", {{"data", "live"}});
}

TEST_F(ErasureTest, PeriodErasesRunsAndTheSegmentsOfUntrackedPartsAcrossRestarts) {
  options().collector.erasure_period = 5min;
  sim::SimNode* node = &StartNodeWithStoredSecret();
  options().collector.is_enabled = true;
  for (int index = 0; index < 4; ++index) {
    cluster_.CrashNode(*node);
    node = &cluster_.StartNode("node");
    Publish(*node, std::to_string(index), MakeBlobFiles("live"));
    RunFor(2min);
  }
  EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
  EXPECT_FALSE(objects().Contains(run_key_));
  ExpectFiles(*node, "kept", {{"data", "live"}});
}

// The part shares a segment with removed bytes, and leaves each table before its repack.
TEST_F(ErasureTest, FollowsAPartThatCommandsMoveThroughNewTables) {
  options().collector.interval = 8s;
  sim::SimNode& node = cluster_.StartNode("node");
  const auto get_name = [](int index) { return fmt::format("cli-{}", index); };
  sim::SimNode& first = cluster_.StartNode(get_name(0), NodeMode::kTransient);
  std::ignore = CommitTransaction(
      first, {{Put{get_name(0), "kept", *first.Run(first.StageFiles({{"data", "live"}}))},
               Put{get_name(0), "part", *first.Run(first.StageFiles({{"data", "secret"}}))}}});
  Commit(first, Remove{get_name(0), "part"});
  cluster_.CloseNode(first);
  const std::vector<std::string> keys = FindKeysContaining("secret");
  ASSERT_THAT(keys, Not(IsEmpty()));
  cluster_.server().SetFaults(
      {{.key_prefix = keys.front(), .methods = {StoreMethod::kGet}, .error_before_apply = 1}});
  const auto report = StartErasure(node, /*retention=*/0s, /*timeout=*/20min);
  const TimePoint end_time = cluster_.scheduler().GetTime() + 2min;
  for (int index = 1; cluster_.scheduler().GetTime() < end_time; ++index) {
    sim::SimNode& command = cluster_.StartNode(get_name(index), NodeMode::kTransient);
    ASSERT_TRUE(command.Run(command.Publish({get_name(index), "own", {}}, {{"data", "1"}})).ok());
    Commit(command, Rename{get_name(index - 1), "kept", "kept", get_name(index)});
    cluster_.CloseNode(command);
  }
  EXPECT_FALSE(report.IsReady());
  cluster_.server().SetFaults({});
  EXPECT_EQ(node.Run(report.Take()).status().message(), "");
  EXPECT_THAT(FindKeysContaining("secret"), IsEmpty());
}

}  // namespace
}  // namespace deed
