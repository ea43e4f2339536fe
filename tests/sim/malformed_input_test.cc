// Inputs that pass their checksums, and that once aborted the process. See journal/bugs.md.
#include <gtest/gtest.h>

#include "format/keys.h"
#include "format/peer.pb.h"
#include "gc/index_root.h"
#include "gc/run_cache.h"
#include "gc/run_format.h"
#include "log/checkpoint.h"
#include "routing/writes/operation_validation.h"
#include "sim/cluster/cluster.h"

namespace deed::sim {
namespace {

class MalformedObjectTest : public testing::Test {
 protected:
  void StoreMessage(const std::string& key, ObjectKind kind,
                    const google::protobuf::MessageLite& message) {
    const Cord body =
        EncodeObject({kind, message.SerializeAsString()}, node_.pool().CreateAttemptId());
    ASSERT_TRUE(cluster_.server().objects().Overwrite(key, body).ok());
  }

  template <typename T>
  void ExpectCorrupt(Task<Result<T>> task, const std::string& expected_cause) {
    const Status status = node_.Run(std::move(task)).status();
    EXPECT_EQ(status.code(), StatusCode::kCorrupt);
    EXPECT_TRUE(status.message().contains(expected_cause)) << status.message();
  }

  Cluster cluster_;
  SimNode& node_ = cluster_.StartNode("node");
  const TimePoint deadline_ = node_.runtime().GetTime() + 1min;
};

TEST_F(MalformedObjectTest, BindingWithoutTermsIsCorrupt) {
  pb::Register binding;
  binding.set_revision(1);
  StoreMessage(GetBindingKey("table"), ObjectKind::kRegister, binding);
  ExpectCorrupt(node_.core().Resolve({"table", "part"}), "binding");
}

TEST_F(MalformedObjectTest, CheckpointTermWithoutASnapshotIsCorrupt) {
  pb::Checkpoint checkpoint;
  checkpoint.set_log_id(1);
  checkpoint.set_number(2);
  checkpoint.add_terms();
  StoreMessage(ObjectId::ForCheckpoint({1}, 2).ToKey(), ObjectKind::kCheckpoint, checkpoint);
  ExpectCorrupt(ReadCheckpoint(node_.pool(), {1}, 2, deadline_), "no snapshot");
}

TEST_F(MalformedObjectTest, EmptyTierOrBlockIsCorrupt) {
  pb::IndexRoot root;
  root.set_round(1);
  root.add_tiers();
  const pb::CollectorObject name = CreateObjectName(node_.pool(), 1, "");
  ASSERT_TRUE(
      node_
          .Run(WriteCollectorObject(node_.pool(), name,
                                    {ObjectKind::kIndexRoot, root.SerializeAsString()}, deadline_))
          .ok());
  ExpectCorrupt(ReadIndexRoot(node_.pool(), name, deadline_), "a tier is malformed");
  ExpectCorrupt(ReadRunBlocks(node_.pool(), name, {}, deadline_), "is empty");
}

TEST(MalformedInputTest, RunWhoseKeysDoNotRiseIsMalformed) {
  RunBuilder builder({}, false);
  builder.Add({ObjectId::ForSegment({1}, 2).encoded(), {1, 1, 1}});
  builder.CloseRun();
  const std::string entry = builder.TakeCompletedRuns().front().payload;
  const std::string payload = entry + entry;
  RunCursor cursor(payload);
  EXPECT_TRUE(cursor.Advance());
  EXPECT_FALSE(cursor.Advance());
  EXPECT_TRUE(cursor.is_malformed());
}

TEST(MalformedInputTest, ExtentWhoseBoundsWrapIsCorrupt) {
  pb::Content content;
  content.add_spans()->set_object_id(ObjectId::ForSegment({1}, 2).encoded());
  content.mutable_spans(0)->set_size(100);
  pb::Extent extent;
  extent.set_size(10);
  EXPECT_TRUE(LocateExtent(extent, content.spans()).ok());
  extent.set_offset(UINT64_MAX);
  EXPECT_EQ(LocateExtent(extent, content.spans()).code(), StatusCode::kCorrupt);
}

TEST(MalformedInputTest, PeerOperationWithAShortIdIsRejected) {
  pb::Operation operation;
  operation.set_operation_id(std::string(ViewBytes(OperationId::Create(1, {}).bytes)));
  EXPECT_TRUE(ValidatePeerOperation(operation, "table", 0).ok());
  operation.mutable_operation_id()->pop_back();
  EXPECT_EQ(ValidatePeerOperation(operation, "table", 0).code(), StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace deed::sim
