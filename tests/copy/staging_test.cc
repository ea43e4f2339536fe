// A run or a worker that a recovery has overtaken leaves no copy in the recovered pool (S161).
#include <string>
#include <vector>

#include "backup/destination.h"
#include "backup/part_staging.h"
#include "sim/backup/command_process.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

TEST(StagingTest, ACopyNeedsTheClaimOfARun) {
  sim::Cluster cluster({.latency = kExpressLatency});
  sim::SimNode& node = cluster.StartNode("server");
  const sim::PoolEnvironment pool{cluster.server(), cluster.zonal_buckets(), cluster.network(),
                                  cluster.default_config()};
  const auto list_parts = [&](const std::string& namespace_name, const std::string& prefix) {
    return node.Run(node.core().ListParts(namespace_name, {.prefix = prefix}, kNoDeadline))->parts;
  };
  ASSERT_THAT(Publish(node, "t", "p"), IsCommitted());
  const PartInfo info = list_parts("t", "").at(0);
  AddedPart part{{.name = info.name, .version = info.version, .size = info.size},
                 ComputeVersionDigest("t", info)};
  const std::vector<StagingJob> jobs{{"t", &part}};
  const auto stage_part = [&](const std::vector<NodeClient>& clients) -> Task<Status> {
    StagingPipeline pipeline(clients.front(), clients.front(), "process", {});
    DEED_CO_RETURN_IF_ERROR(co_await pipeline.AddJobs(jobs));
    co_return co_await pipeline.Finish();
  };
  for (const bool has_claim : {false, true}) {
    if (has_claim) {
      ASSERT_THAT(Publish(node, kBackupNamespace, kClaimName), IsCommitted());
    }
    const sim::CommandProcess process(cluster.scheduler(), fmt::format("worker-{}", has_claim),
                                      {&pool}, stage_part);
    ASSERT_TRUE(cluster.scheduler().RunUntil([&] { return process.has_exited(); }));
    EXPECT_EQ(process.exit_status().code(),
              has_claim ? StatusCode::kOk : StatusCode::kPreconditionFailed);
    EXPECT_EQ(list_parts(kBackupNamespace, kStagedCopyPrefix).size(), has_claim ? 1 : 0);
  }
}

}  // namespace
}  // namespace deed
