#include <gmock/gmock.h>

#include "deed/limits.h"
#include "tests/library/node_fixture.h"

namespace deed {
namespace {

using AttributionTest = NodeFixture;

TEST_F(AttributionTest, StoresThePrincipalOfEachTransaction) {
  const std::unique_ptr<Node> node = OpenNode();
  Publish(*node, "part", {{"file", "content"}});
  const std::string revision = node->ListParts(kNamespace)->revision;
  Transaction removal{.mutations = {Remove{kNamespace, "part"}},
                      .principal = std::string(kMaxPrincipalBytes + 1, 'a')};
  EXPECT_THAT(node->Commit(removal), FailsWith(StatusCode::kTooLarge, "principal"));
  removal.principal = "\xff";
  EXPECT_THAT(node->Commit(removal), FailsWith(StatusCode::kInvalidArgument, "principal"));
  removal.principal = "user:alice";
  EXPECT_EQ(node->Commit(removal)->principal, "user:alice");
  EXPECT_EQ(node->ReadChanges({kNamespace, revision})->changes.at(0).principal, "user:alice");

  const std::unique_ptr<Node> reader = OpenNode(NodeMode::kReadOnly);
  ChangeRequest request{.namespace_name = kNamespace, .reads_log = true};
  const Result<ChangePage> page = reader->ReadChanges(request);
  ASSERT_EQ(page.status().message(), "");
  EXPECT_THAT(page->changes,
              testing::ElementsAre(testing::Field(&ChangeEntry::principal, "node:server-0"),
                                   testing::Field(&ChangeEntry::principal, "user:alice")));
  request.after = page->revision;
  EXPECT_THAT(reader->ReadChanges(request)->changes, testing::IsEmpty());
  request.after = revision;
  EXPECT_THAT(reader->ReadChanges(request), FailsWith(StatusCode::kInvalidArgument, "after"));
}

TEST_F(AttributionTest, EmbeddedNodeHasTheMetricsOfItsCalls) {
  const std::unique_ptr<Node> node = OpenNode();
  Publish(*node, "part", {{"file", "content"}});
  EXPECT_EQ(node->Read(*node->Resolve({kNamespace, "part"}), {{"file"}})->front(), "content");
  EXPECT_FALSE(node->Resolve({"\xff", "part"}).ok());
  const Result<std::string> metrics = node->GetMetrics();
  ASSERT_EQ(metrics.status().message(), "");
  for (const std::string line : {
           R"(deed_namespace_requests_total{deed_namespace="db.table",kind="read"} 2)",
           R"(deed_namespace_requests_total{deed_namespace="",kind="read"} 1)",
           R"(deed_namespace_request_bytes_total{deed_namespace="db.table",kind="write"} 7)",
           R"(deed_principal_request_bytes_total{deed_principal="node:server-0",kind="read"} 7)",
           R"(deed_operations_total{outcome="committed"} 1)",
           "deed_publish_duration_seconds_count 1",
           "deed_collector_state_readable 1",
       }) {
    EXPECT_THAT(*metrics, testing::HasSubstr(line + "\n"));
  }
}

}  // namespace
}  // namespace deed
