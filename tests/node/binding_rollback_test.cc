// A binding that is rolled back before the new term has a checkpoint (S78).
#include "fsck/fsck.h"
#include "pool/binding.h"
#include "repair/repair.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using testing::ElementsAre;

// The parameter is true if the earlier revision has an unloaded term.
class BindingRollbackTest : public testing::TestWithParam<bool> {
 protected:
  BindingRollbackTest() {
    sim::SimNode& first = cluster_.StartNode("first");
    EXPECT_THAT(Publish(first, "table", "a"), IsCommitted());
    for (int count = 0; GetParam() && !IsUnloaded(ReadTableBinding(first)) && count < 60; ++count) {
      cluster_.scheduler().RunUntil([] { return false; }, 1min);
    }
    EXPECT_EQ(IsUnloaded(ReadTableBinding(first)), GetParam());
    cluster_.CloseNode(first);
    old_binding_ = objects_.Get(GetBindingKey("table"))->body;
    cluster_.default_config().options.collector.is_enabled = false;
  }

  static pb::Binding ReadTableBinding(sim::SimNode& node) {
    return node.Run(ReadBinding(node.pool(), ShardId("table"), kNoDeadline))->value;
  }

  void CommitInNextTermAndRollBack(const Mutation& mutation) {
    sim::SimNode& second = cluster_.StartNode("second");
    EXPECT_NE(Commit(second, {{mutation}}).kind, OutcomeKind::kUnresolved);
    cluster_.CrashNode(second);
    ASSERT_TRUE(objects_.Overwrite(GetBindingKey("table"), old_binding_).ok());
  }

  static StatusCode Resolve(sim::SimNode& node, std::string name) {
    return node.Run(node.core().Resolve({"table", std::move(name)})).code();
  }

  void ExpectRepairWithoutLoss() {
    sim::SimNode& admin = cluster_.StartNode("admin", NodeMode::kReadOnly);
    const Result<RepairReport> report = admin.Run(RepairStoredObjects(admin.pool(), {}, 30s));
    ASSERT_TRUE(report.ok()) << report.status().message();
    EXPECT_THAT(report->losses, testing::IsEmpty());
    EXPECT_THAT(report->remaining_problems, testing::IsEmpty());
  }

  sim::Cluster cluster_;
  ObjectTable& objects_ = cluster_.server().objects();
  Cord old_binding_;
};

TEST_P(BindingRollbackTest, NamespaceIsCorruptUntilTheRepair) {
  sim::SimNode& reader = cluster_.StartNode("reader", NodeMode::kReadOnly);
  EXPECT_EQ(Resolve(reader, "a"), StatusCode::kOk);
  CommitInNextTermAndRollBack(Rename{"table", "a", "b"});
  EXPECT_EQ(Resolve(reader, "b"), StatusCode::kCorrupt);

  sim::SimNode& third = cluster_.StartNode("third");
  EXPECT_EQ(Resolve(third, "b"), StatusCode::kCorrupt);
  EXPECT_EQ(Publish(third, "table", "b", "second owner").kind, OutcomeKind::kUnresolved);
  ExpectRepairWithoutLoss();
  EXPECT_THAT(Publish(third, "table", "c"), IsCommitted());
  EXPECT_THAT(ListNames(third, "table"), ElementsAre("b", "c"));
}

TEST_P(BindingRollbackTest, TermIsNotServedByASecondLog) {
  CommitInNextTermAndRollBack(Rename{"table", "a", "b"});
  sim::SimNode& third = cluster_.StartNode("third");
  // A contender that had loaded the namespace earlier binds the same term after the rollback.
  const ShardId shard("table");
  const uint64_t term = GetCurrentTerm(ReadTableBinding(third)).term() + 1;
  const LogId log{ParseBigEndian(*DecodeHex(third.core().GetStatus().log_id))};
  const auto add_term = [&](pb::Binding& binding) {
    pb::Binding::Term& added = *binding.add_terms();
    added.set_term(term);
    added.set_log_id(log.value);
    return true;
  };
  ASSERT_TRUE(third.Run(UpdateBinding(third.pool(), shard, add_term, kNoDeadline)).ok());
  EXPECT_EQ(third
                .Run(RecordServedTerm(third.pool(), shard, term, log, MarkerRevision(),
                                      /*is_new_shard=*/true, kNoDeadline))
                .code(),
            StatusCode::kCorrupt);
  EXPECT_EQ(Resolve(third, "b"), StatusCode::kCorrupt);
  ExpectRepairWithoutLoss();
  EXPECT_THAT(ListNames(third, "table"), ElementsAre("b"));
}

TEST_P(BindingRollbackTest, RepairRestoresATermWithoutRecords) {
  sim::SimNode& second = cluster_.StartNode("second");
  cluster_.server().SetFaults({{.key_prefix = "logs/" + second.core().GetStatus().log_id + "/0",
                                .methods = {StoreMethod::kPut},
                                .throttle = 1}});
  EXPECT_EQ(Commit(second, {.mutations = {Remove{"table", "a"}}, .timeout = 1500ms}).kind,
            OutcomeKind::kUnresolved);
  cluster_.CrashNode(second);
  cluster_.server().SetFaults({});
  ASSERT_TRUE(objects_.Overwrite(GetBindingKey("table"), old_binding_).ok());
  sim::SimNode& third = cluster_.StartNode("third");
  EXPECT_EQ(Resolve(third, "a"), StatusCode::kCorrupt);
  ExpectRepairWithoutLoss();
  EXPECT_THAT(ListNames(third, "table"), ElementsAre("a"));
}

INSTANTIATE_TEST_SUITE_P(Binding, BindingRollbackTest, testing::Bool());

}  // namespace
}  // namespace deed
