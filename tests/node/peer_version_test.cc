// Nodes of different releases in one pool.
#include "node/node_components.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

class PeerVersionTest : public ::testing::Test {
 protected:
  PeerVersionTest() {
    EXPECT_THAT(Publish(leader_, "table", "part"), IsCommitted());
    EXPECT_THAT(Publish(caller_, "table", "forwarded"), IsCommitted());
  }

  static pb::Process DescribeAsLaterRelease(sim::SimNode& node, uint32_t min_version) {
    pb::Process process = node.core().components().verifier.DescribeCaller();
    process.set_protocol_version(kPeerProtocolVersion + 1);
    process.set_min_protocol_version(min_version);
    return process;
  }

  pb::Reply ResolveAsLaterRelease(uint32_t min_version) {
    const NodeIdentity& callee = leader_.core().components().identity;
    pb::Request request;
    request.set_namespace_name("table");
    request.set_timeout_ms(1000);
    request.mutable_resolve()->set_name("part");
    request.set_callee_process_id(callee.process_id);
    *request.mutable_caller() = DescribeAsLaterRelease(caller_, min_version);
    const Result<Cord> bytes = caller_.Run(caller_.core().components().transport->Call(
        callee.peer_address, EncodePeerRequest({request}), caller_.runtime().GetTime() + 1s));
    pb::Reply reply;
    EXPECT_TRUE(bytes.ok() && reply.ParseFromString(std::string(*bytes)));
    return reply;
  }

  sim::Cluster cluster_;
  sim::SimNode& leader_ = cluster_.StartNode("leader");
  sim::SimNode& caller_ = cluster_.StartNode("caller");
};

TEST_F(PeerVersionTest, ServesALaterCallerThatImplementsThisVersion) {
  EXPECT_EQ(ResolveAsLaterRelease(kPeerProtocolVersion).parts_size(), 1);
}

TEST_F(PeerVersionTest, AnswersAnIncompatibleCallerWithItsVersion) {
  const pb::Reply reply = ResolveAsLaterRelease(kPeerProtocolVersion + 1);
  EXPECT_EQ(reply.code(), pb::Reply::UNVERIFIED);
  EXPECT_EQ(reply.callee().protocol_version(), kPeerProtocolVersion);
}

TEST_F(PeerVersionTest, RejectsAnIncompatibleCallee) {
  const Status status = caller_.Run(caller_.core().components().verifier.VerifyCallee(
      DescribeAsLaterRelease(leader_, kPeerProtocolVersion + 1), caller_.runtime().GetTime() + 1s));
  EXPECT_THAT(status.message(), ::testing::HasSubstr("needs peer protocol version"));
}

}  // namespace
}  // namespace deed
