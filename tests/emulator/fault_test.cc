#include <algorithm>

#include "tests/emulator/model_fixture.h"

namespace deed {
namespace {

class FaultTest : public testing::Test, public ModelFixture {
 public:
  // Returns the keys of all pages, and counts the empty pages that have a successor.
  std::vector<std::string> ListAllKeys() {
    std::vector<std::string> keys;
    ListRequest request;
    do {
      const ListReply page = *runtime.Run(store.List(request, GetDeadline()));
      std::ranges::transform(page.objects, std::back_inserter(keys), &ListedObject::key);
      request.continuation_token = page.continuation_token;
      empty_page_count += page.objects.empty() && !page.continuation_token.empty() ? 1 : 0;
    } while (!request.continuation_token.empty());
    return keys;
  }

  size_t empty_page_count = 0;
};

TEST_F(FaultTest, WriteFaultsHaveTheirStatusAndEffect) {
  const auto create_with_fault = [&](const FaultSettings& settings) {
    server.SetFaults({settings});
    const StatusCode code = Create("key");
    return std::pair(code, server.objects().Delete("key").ok());
  };
  EXPECT_EQ(create_with_fault({.reset_after_apply = 1}), std::pair(StatusCode::kUnavailable, true));
  EXPECT_EQ(create_with_fault({.error_after_apply = 1}), std::pair(StatusCode::kUnavailable, true));
  EXPECT_EQ(create_with_fault({.duplicate_apply = 1}),
            std::pair(StatusCode::kPreconditionFailed, true));
  EXPECT_EQ(create_with_fault({.spurious_412 = 1}),
            std::pair(StatusCode::kPreconditionFailed, false));
  EXPECT_EQ(create_with_fault({.throttle = 1}), std::pair(StatusCode::kOverloaded, false));
  EXPECT_FALSE(create_with_fault({.error_before_apply = 1}).second);
  const TimePoint deadline = GetDeadline();
  EXPECT_EQ(create_with_fault({.drop_reply = 1}), std::pair(StatusCode::kUnavailable, true));
  EXPECT_EQ(scheduler.GetTime(), deadline);
}

TEST_F(FaultTest, LateWriteChecksItsConditionWhenItIsApplied) {
  server.SetFaults({{.late_apply = 1, .late_apply_ms = 5000, .max_fault_count = 2}});
  EXPECT_EQ(Create("free", "late"), StatusCode::kUnavailable);
  EXPECT_EQ(Create("taken", "late"), StatusCode::kUnavailable);
  EXPECT_EQ(Create("taken", "prompt"), StatusCode::kOk);
  scheduler.RunFor(4990ms);
  EXPECT_EQ(Get("free").code(), StatusCode::kMissingObject);
  scheduler.RunFor(20ms);
  EXPECT_EQ(Get("free")->body, "late");
  EXPECT_EQ(Get("taken")->body, "prompt");
}

TEST_F(FaultTest, LateDeleteRemovesANewerObject) {
  server.SetFaults({{.methods = {StoreMethod::kDelete}, .late_apply = 1}});
  EXPECT_EQ(Delete({"key"}).code(), StatusCode::kUnavailable);
  EXPECT_EQ(Create("key"), StatusCode::kOk);
  runtime.Run(server.WaitUntilIdle());
  EXPECT_EQ(Get("key").code(), StatusCode::kMissingObject);
}

TEST_F(FaultTest, ReadFaultsLeaveTheObjectIntact) {
  Create("key", "b");
  server.SetFaults({{.read_error = 1}});
  EXPECT_EQ(Get("key").code(), StatusCode::kUnavailable);
  EXPECT_EQ(runtime.Run(store.List({}, GetDeadline())).code(), StatusCode::kUnavailable);
  server.SetFaults({{.truncated_read = 1}});
  EXPECT_EQ(Get("key").code(), StatusCode::kUnavailable);
  server.SetFaults({{.corrupt_read = 1}});
  EXPECT_EQ(Get("key")->body, "c");
  server.SetFaults({});
  EXPECT_EQ(Get("key")->body, "b");
}

TEST_F(FaultTest, WriteFaultsHitOnlyTheReadsThatMethodsNames) {
  Create("key");
  server.SetFaults({{.drop_reply = 1}});
  EXPECT_TRUE(Get("key").ok());
  server.SetFaults({{.methods = {StoreMethod::kGet}, .drop_reply = 1}});
  EXPECT_EQ(Get("key").code(), StatusCode::kUnavailable);
  EXPECT_EQ(Create("other"), StatusCode::kOk);
}

TEST_F(FaultTest, ShortPagesOmitNoKeyAndIncompletePagesDo) {
  const std::vector<std::string> keys = GenerateKeys("", 2500);
  CreateConcurrently(keys);
  EXPECT_EQ(ListAllKeys(), keys);
  EXPECT_EQ(server.GetCounters().GetRequestCount(StoreMethod::kList), 3);
  server.SetFaults({{.short_list = 1}});
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(ListAllKeys(), keys);
  }
  EXPECT_GT(empty_page_count, 0);
  server.SetFaults({{.incomplete_list = 1}});
  const std::vector<std::string> listed_keys = ListAllKeys();
  EXPECT_LT(listed_keys.size(), keys.size());
  EXPECT_TRUE(std::ranges::includes(keys, listed_keys));
}

TEST_F(FaultTest, DeleteReportsExactlyTheKeysThatRemain) {
  const std::vector<std::string> keys = GenerateKeys("", 1000);
  CreateConcurrently(keys);
  server.SetFaults({{.delete_key_error = 0.3}});
  std::vector<std::string> failed_keys;
  std::ranges::transform(*Delete(keys), std::back_inserter(failed_keys), &DeleteFailure::key);
  EXPECT_EQ(server.objects().ListKeys(), failed_keys);
  EXPECT_NEAR(failed_keys.size(), 300, 60);
  EXPECT_EQ(server.GetCounters().GetFaultCount(Fault::kDeleteKeyError), failed_keys.size());
}

TEST_F(FaultTest, FiltersSelectKeysAndClients) {
  server.SetFaults({{.client = "other", .throttle = 1},
                    {.key_prefix = "logs/", .client = "client", .spurious_412 = 1}});
  EXPECT_EQ(Create("logs/1"), StatusCode::kPreconditionFailed);
  EXPECT_EQ(Create("blobs/1"), StatusCode::kOk);
  EXPECT_EQ(server.GetCounters("logs/").GetFaultCount(Fault::kSpurious412), 1);
}

TEST_F(FaultTest, RateLimitAdmitsItsRate) {
  server.SetFaults({{.max_requests_per_second = 100}});
  EXPECT_EQ(CreateConcurrently(GenerateKeys("a", 500)), 100);
  scheduler.RunFor(500ms);
  EXPECT_NEAR(CreateConcurrently(GenerateKeys("b", 500)), 50, 1);
  EXPECT_EQ(Create("key"), StatusCode::kOverloaded);
}

TEST_F(FaultTest, EachFaultHasItsOwnProbability) {
  server.SetFaults({{.error_after_apply = 0.5, .spurious_412 = 0.3, .throttle = 0.1}});
  EXPECT_NEAR(CreateConcurrently(GenerateKeys("", 10'000)), 1000, 150);
  EXPECT_NEAR(server.GetCounters().GetFaultCount(Fault::kErrorAfterApply), 5000, 200);
  EXPECT_NEAR(server.GetCounters().GetFaultCount(Fault::kSpurious412), 3000, 200);
}

TEST(DeterminismTest, SeedsDetermineFaultsAndLatencies) {
  const auto run_workload = [](uint64_t model_seed, std::optional<uint64_t> fault_seed) {
    ModelFixture fixture({.latency = kS3Latency, .seed = model_seed});
    fixture.server.SetFaults({{.spurious_412 = 0.5, .seed = fault_seed}});
    fixture.CreateConcurrently(GenerateKeys("", 100));
    return std::pair(fixture.server.objects().ListKeys(), fixture.scheduler.GetElapsedTime());
  };
  EXPECT_EQ(run_workload(1, {}), run_workload(1, {}));
  EXPECT_NE(run_workload(1, {}).first, run_workload(2, {}).first);
  EXPECT_NE(run_workload(1, {}).second, run_workload(2, {}).second);
  EXPECT_EQ(run_workload(1, 7).first, run_workload(2, 7).first);
}

}  // namespace
}  // namespace deed
