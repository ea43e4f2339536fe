// The answers of the gateway that depend on the age of a write or of a listing, on virtual time.
#include "gateway/object_listing.h"
#include "s3_server/s3_error.h"
#include "sim/gateway/sim_gateway.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

TEST(RetryAgeTest, WinnerGetsNoConflictWithinTheReceiptRetention) {
  sim::Cluster cluster;
  cluster.default_config().options.pool_settings.receipt_retention = 180min;
  sim::SimGateway gateway(cluster.StartNode("node"));
  const auto create_object = [&](std::string content) {
    return gateway.node().Run(gateway.WriteObject(
        {"bucket", "key", std::move(content), /*requires_absence=*/true}, 1min));
  };
  ASSERT_THAT(ExpectOutcome(create_object("winner")), IsCommitted());
  gateway.node().runtime().ShiftWallClock(120min);
  EXPECT_EQ(create_object("winner").code(), StatusCode::kUnavailable);
  EXPECT_THAT(ExpectOutcome(create_object("loser")), IsRefused(Reason::kAlreadyExists));
  gateway.node().runtime().ShiftWallClock(120min);
  EXPECT_THAT(ExpectOutcome(create_object("winner")), IsRefused(Reason::kAlreadyExists));
}

TEST(RetryAgeTest, CallsOfTwoBucketsHaveTheirOwnStartTimes) {
  RetryTable retries;
  const auto record_try = [&](std::string bucket, uint64_t time_ms) {
    return retries.RecordTry(
        {.key = "call", .signing_time_ms = time_ms, .bucket = std::move(bucket)});
  };
  EXPECT_EQ(record_try("first", kRetryWindowMs + 1), 1);
  EXPECT_EQ(record_try("second", kRetryWindowMs + 2), 2);
  EXPECT_EQ(record_try("first", kRetryWindowMs + 3), 1);
}

TEST(RetryAgeTest, StepOfTheClockHidesNoLostInstantOfAListing) {
  sim::Cluster cluster;
  cluster.default_config().options.collector = {.interval = 1s, .retention = 5s};
  sim::SimGateway gateway(cluster.StartNode("node"));
  sim::SimNode& node = gateway.node();
  const PoolClient client(gateway.service(), 1min);
  const auto list_page = [&](std::string revision) {
    return node.Run(ListBucketPage(client, "bucket", {.revision = std::move(revision)}, 8min));
  };
  ASSERT_THAT(Publish(node, "bucket", "source"), IsCommitted());
  node.runtime().ShiftWallClock(-9min);
  const Result<PartPage> first_page = list_page("");
  ASSERT_TRUE(first_page.ok());
  node.runtime().ShiftWallClock(9min);
  ASSERT_THAT(Commit(node, {{Remove{"bucket", "source"}}}), IsCommitted());
  cluster.scheduler().RunFor(1min);
  const Result<PartPage> second_page = list_page(first_page->revision);
  ASSERT_FALSE(second_page.ok());
  EXPECT_EQ(DescribeS3Error(second_page.status()).error, S3ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace deed
