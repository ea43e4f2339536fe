#include "sharding/shard_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace deed {
namespace {

// A policy with a configured split_load.
class FixedLoadPolicy {
 public:
  explicit FixedLoadPolicy(uint32_t shard_count)
      : policy_({.split_load = 1500}, ShardingTuning(), shard_count, /*leader_capacity=*/0, {}) {}

  std::optional<uint32_t> AddSample(ShardLoad load, uint32_t max_shard_count, TimePoint now) {
    return policy_.AddSample(load, {}, {}, max_shard_count, now)
        .transform([](const ShardPlan& plan) { return plan.shard_count; });
  }

 private:
  ShardPolicy policy_;
};

TEST(ShardPolicyTest, ASplitIsSizedByTheOfferedLoad) {
  FixedLoadPolicy policy(/*shard_count=*/1);
  const ShardLoad load{.served = 6000, .offered = 30'000};
  EXPECT_EQ(policy.AddSample(load, 256, TimePoint(250ms)), std::nullopt);
  EXPECT_EQ(policy.AddSample(load, 256, TimePoint(500ms)), 60);
  EXPECT_EQ(policy.AddSample(load, 30, TimePoint(750ms)), 30);
}

TEST(ShardPolicyTest, TheBacklogAfterASplitCausesNoFurtherOne) {
  FixedLoadPolicy policy(/*shard_count=*/10);
  const ShardLoad load{.served = 1500};
  for (TimePoint time; time < TimePoint(5s); time += 250ms) {
    EXPECT_EQ(policy.AddSample(load, 256, time), std::nullopt);
  }
  EXPECT_EQ(policy.AddSample(load, 256, TimePoint(5s)), 30);
}

TEST(ShardPolicyTest, AFloodOfManyCallersIsSplitAfterOneSample) {
  FixedLoadPolicy policy(/*shard_count=*/1);
  ShardLoad load{.served = 100, .offered = 5000, .recently_offered = 5000, .caller_count = 1};
  EXPECT_EQ(policy.AddSample(load, 256, {}), std::nullopt);
  load.caller_count = 50;
  EXPECT_EQ(FixedLoadPolicy(1).AddSample(load, 256, {}), 20);
}

TEST(ShardPolicyTest, ASmallOverloadMustLastForSeconds) {
  FixedLoadPolicy policy(/*shard_count=*/1);
  const ShardLoad load{.served = 1650};
  for (TimePoint time; time < TimePoint(4s); time += 250ms) {
    EXPECT_EQ(policy.AddSample(load, 256, time), std::nullopt);
  }
  EXPECT_EQ(policy.AddSample(load, 256, TimePoint(6s)), 4);
}

class MeasuredPolicyTest : public testing::Test {
 protected:
  // Starts a policy with default options. Returns its first plan within `duration`.
  std::optional<ShardPlan> RunPolicy(Duration duration, ShardPlan current = {}) {
    policy_.emplace(NodeOptions(), ShardingTuning(), current.shard_count, current.leader_capacity,
                    time_);
    return ContinuePolicy(duration);
  }

  std::optional<ShardPlan> ContinuePolicy(Duration duration) {
    std::optional<ShardPlan> plan;
    for (const TimePoint end_time = time_ + duration; !plan && time_ < end_time; time_ += 250ms) {
      std::vector<RequestSample> requests(100);
      for (size_t index = 0; index < requests.size(); ++index) {
        const size_t key_count = index % 10 == 0 ? merge_key_count_ : insert_key_count_;
        std::generate_n(std::back_inserter(requests[index].key_hashes), key_count,
                        [this] { return ++last_key_hash_; });
        if (requires_schema_) {
          requests[index].key_hashes.push_back(0);
        }
      }
      plan = policy_.value().AddSample(load_, usage_, std::move(requests), max_shard_count_, time_);
    }
    return plan;
  }

  void SetShardLoad(double load) {
    load_ = {.served = load, .forwarded = load, .caller_count = 100};
    usage_.total_load = 1.1 * load;
  }

  ShardLoad load_{.served = 10'000, .forwarded = 10'000, .caller_count = 100};
  LeaderUsage usage_{.total_load = 11'000};
  uint32_t max_shard_count_ = 256;
  size_t insert_key_count_ = 1;
  size_t merge_key_count_ = 1;
  bool requires_schema_ = false;

 private:
  std::optional<ShardPolicy> policy_;
  TimePoint time_;
  uint32_t last_key_hash_ = 0;
};

TEST_F(MeasuredPolicyTest, OnlyASaturatedThreadOrLinkCausesASplit) {
  SetShardLoad(1e6);
  EXPECT_FALSE(RunPolicy(1min));
  usage_.has_standing_queue = true;
  EXPECT_FALSE(RunPolicy(2s));
  EXPECT_TRUE(RunPolicy(3s));
  usage_ = {.are_uploads_delayed = true, .total_load = usage_.total_load};
  EXPECT_TRUE(RunPolicy(2s));
  usage_.are_uploads_delayed = false;
  load_.arrival_delay = 300ms;
  EXPECT_FALSE(RunPolicy(250ms));
  EXPECT_TRUE(RunPolicy(500ms));
  load_.caller_count = 1;
  EXPECT_FALSE(RunPolicy(1min));
}

TEST_F(MeasuredPolicyTest, TheWorkOfOtherTablesAndOfLocalCallersCausesNoSplit) {
  usage_ = {.has_standing_queue = true, .are_uploads_delayed = true, .total_load = 30'000};
  EXPECT_FALSE(RunPolicy(1min));
  SetShardLoad(10'000);
  load_.forwarded = 0;
  EXPECT_FALSE(RunPolicy(1min));
}

TEST_F(MeasuredPolicyTest, ALeaderThatSlowsDownHasTimeToBeReplaced) {
  load_.offered = load_.recently_offered = 10'000;
  EXPECT_FALSE(RunPolicy(5s));
  load_.served = load_.forwarded = 2000;
  usage_ = {.has_standing_queue = true, .total_load = 2200};
  EXPECT_FALSE(ContinuePolicy(3s));
  EXPECT_TRUE(ContinuePolicy(10s));
}

TEST_F(MeasuredPolicyTest, ASaturationAtASustainedLoadCausesASplitOnlyIfItLasts) {
  load_.offered = load_.recently_offered = 10'000;
  EXPECT_FALSE(RunPolicy(5s));
  for (int fault_index = 0; fault_index < 3; ++fault_index) {
    usage_.are_uploads_delayed = true;
    for (const double offered_load : {5000, 15'000}) {  // A delay, and then its backlog.
      load_.offered = load_.recently_offered = offered_load;
      EXPECT_FALSE(ContinuePolicy(1500ms));
    }
    usage_.are_uploads_delayed = false;
    load_.offered = load_.recently_offered = 10'000;
    EXPECT_FALSE(ContinuePolicy(5s));
  }
  usage_.are_uploads_delayed = true;
  EXPECT_TRUE(ContinuePolicy(5s));
}

TEST_F(MeasuredPolicyTest, ASaturationAtAHigherLoadCausesASplitAtOnce) {
  load_.offered = load_.recently_offered = 10'000;
  EXPECT_FALSE(RunPolicy(7s));
  usage_.are_uploads_delayed = true;
  load_.offered = load_.recently_offered = 50'000;
  EXPECT_TRUE(ContinuePolicy(750ms));
}

TEST_F(MeasuredPolicyTest, CreditsDoNotHideASaturatedThread) {
  load_.offered = load_.recently_offered = 30'000;
  EXPECT_FALSE(RunPolicy(1min));
  usage_.has_standing_queue = true;
  EXPECT_FALSE(ContinuePolicy(250ms));
  usage_.has_standing_queue = false;
  EXPECT_TRUE(ContinuePolicy(250ms));
}

TEST_F(MeasuredPolicyTest, ALeaderThatServesInBurstsIsNotTakenForAFastOne) {
  load_.offered = load_.recently_offered = 15'000;
  usage_.has_standing_queue = true;
  load_.served = 1000;
  std::optional<ShardPlan> plan = RunPolicy(250ms);
  for (const double served_load : {19'000, 1000, 19'000}) {
    load_.served = served_load;
    plan = ContinuePolicy(250ms);
  }
  EXPECT_TRUE(plan);
}

TEST_F(MeasuredPolicyTest, MergesAcrossShardsNeedMoreShardsAndGainNothingFromFew) {
  usage_.has_standing_queue = true;
  EXPECT_EQ(RunPolicy(1min).value().shard_count, 4);
  merge_key_count_ = 9;
  EXPECT_THAT(RunPolicy(1min).value().shard_count,
              testing::AllOf(testing::Gt(20), testing::Lt(30)));
  max_shard_count_ = 4;
  EXPECT_FALSE(RunPolicy(1min));
}

TEST_F(MeasuredPolicyTest, ABypassDoesNotHideAFullLink) {
  load_.bypass_fraction = 0.05;
  EXPECT_FALSE(RunPolicy(1min));
  load_.bypass_fraction = 0.15;
  EXPECT_TRUE(RunPolicy(1s));
}

TEST_F(MeasuredPolicyTest, AStarvedLeaderGetsOnlyTheShardsThatThreadsNeed) {
  merge_key_count_ = 9;
  usage_.has_standing_queue = true;
  SetShardLoad(500);
  load_.offered = load_.recently_offered = 5000;
  const ShardPlan split = RunPolicy(1s).value();
  EXPECT_EQ(split.shard_count, 32);
  SetShardLoad(100);
  load_.offered = load_.recently_offered = 5000;
  EXPECT_FALSE(RunPolicy(1min, split));
  load_.offered = load_.recently_offered = 50'000;
  EXPECT_GT(RunPolicy(1min, split).value().shard_count, 100);
}

TEST_F(MeasuredPolicyTest, AStarvedLeaderDoesNotSplitASmallNamespace) {
  SetShardLoad(30);
  load_.offered = load_.recently_offered = 500;
  usage_.has_standing_queue = usage_.are_uploads_delayed = true;
  EXPECT_FALSE(RunPolicy(1min));
}

TEST_F(MeasuredPolicyTest, OneLargeSampleOfAShardCausesNoFurtherSplit) {
  merge_key_count_ = 9;
  SetShardLoad(300);
  EXPECT_FALSE(RunPolicy(10s, {.shard_count = 32, .leader_capacity = 500}));
  SetShardLoad(3000);
  EXPECT_FALSE(ContinuePolicy(250ms));
  EXPECT_TRUE(ContinuePolicy(1s));
}

TEST_F(MeasuredPolicyTest, AFullLinkThatOtherNodesFillCausesNoFurtherSplit) {
  usage_.are_uploads_delayed = usage_.is_link_shared = true;
  const ShardPlan split = RunPolicy(2s).value();
  SetShardLoad(20'000.0 / split.shard_count);
  EXPECT_FALSE(RunPolicy(1min, split));
  usage_.is_link_shared = false;
  EXPECT_GT(ContinuePolicy(2s).value().shard_count, split.shard_count);
}

TEST_F(MeasuredPolicyTest, OneStarvedLeaderAmongManyCausesNoFurtherSplit) {
  const ShardPlan split{.shard_count = 18, .leader_capacity = 10'000};
  usage_.has_standing_queue = true;
  SetShardLoad(2500);
  EXPECT_FALSE(RunPolicy(1min, split));
  SetShardLoad(6000);
  EXPECT_TRUE(ContinuePolicy(3s));
}

TEST_F(MeasuredPolicyTest, TheBacklogOfAStallCausesNoFurtherSplit) {
  for (const ShardPlan& split : {ShardPlan{18, 10'000}, ShardPlan{32, 500}}) {
    SetShardLoad(3000);
    EXPECT_FALSE(RunPolicy(10s, split));
    SetShardLoad(0);
    EXPECT_FALSE(ContinuePolicy(3s));
    SetShardLoad(12'000);
    EXPECT_FALSE(ContinuePolicy(1s));
    EXPECT_TRUE(ContinuePolicy(3s));
  }
}

TEST(RequestMixTest, AShardWithAFewBusyKeysGainsFromASplit) {
  RequestMix mix(/*sampled_shard_count=*/10);
  for (uint32_t index = 0; index < 100; ++index) {
    mix.AddSamples({{.key_hashes = {index % 4}}});
  }
  EXPECT_NEAR(mix.GetMaxWork(10), 0.1, 1e-9);
  EXPECT_NEAR(mix.GetMaxWork(20), 0.05, 1e-9);
  EXPECT_NEAR(mix.GetMaxWork(200), 0.025, 0.002);
}

TEST_F(MeasuredPolicyTest, InsertsAcrossShardsAreSplitOnlyIfTheLeaderFallsBehind) {
  insert_key_count_ = 2;
  usage_.has_standing_queue = usage_.are_uploads_delayed = true;
  EXPECT_FALSE(RunPolicy(1min));
  load_.offered = 15'000;
  EXPECT_TRUE(RunPolicy(2s));
}

TEST_F(MeasuredPolicyTest, ANameThatAllInsertsRequirePreventsASplitAndUndoesOne) {
  usage_.has_standing_queue = true;
  load_.offered = load_.recently_offered = 50'000;
  const ShardPlan split = RunPolicy(1s).value();
  requires_schema_ = true;
  EXPECT_FALSE(RunPolicy(1min));
  EXPECT_EQ(RunPolicy(6s, split).value().shard_count, 1);
}

TEST_F(MeasuredPolicyTest, TheMeasuredCapacityDecidesLaterSplitsAndJoins) {
  usage_.has_standing_queue = true;
  const ShardPlan split = RunPolicy(3s).value();
  usage_.has_standing_queue = false;
  SetShardLoad(10'000.0 / split.shard_count);
  EXPECT_FALSE(RunPolicy(10min, split));
  SetShardLoad(30'000.0 / split.shard_count);
  EXPECT_GT(RunPolicy(6s, split).value().shard_count, 2 * split.shard_count);
  SetShardLoad(3000.0 / split.shard_count);
  EXPECT_FALSE(RunPolicy(NodeOptions().join_delay, split));
  EXPECT_EQ(ContinuePolicy(1s).value().shard_count, 1);
}

TEST_F(MeasuredPolicyTest, ATableWithoutAMeasuredCapacityStaysSplitWhileItIsBusy) {
  merge_key_count_ = 9;
  SetShardLoad(500);
  EXPECT_FALSE(RunPolicy(10min, {.shard_count = 50}));
  SetShardLoad(10);
  EXPECT_EQ(ContinuePolicy(10min).value().shard_count, 1);
}

pb::Request CreateLoadReport(uint64_t process_id, float load, uint32_t send_time_ms = 0) {
  pb::Request request;
  request.mutable_caller()->set_id(process_id);
  request.set_offered_load(load);
  request.set_send_time_ms(send_time_ms);
  return request;
}

TEST(LoadMeterTest, TheReportsOfEarlierIntervalsCountOnlyAsRecentlyOffered) {
  LoadMeter meter;
  meter.RecordReport(CreateLoadReport(/*process_id=*/1, 100), {});
  EXPECT_EQ(meter.TakeSample(250ms).offered, 100);
  meter.RecordReport(CreateLoadReport(/*process_id=*/2, 10), {});
  const ShardLoad load = meter.TakeSample(250ms);
  EXPECT_EQ(load.offered, 10);
  EXPECT_EQ(load.recently_offered, 110);
  meter.TakeSample(250ms);
  meter.TakeSample(250ms);
  EXPECT_EQ(meter.TakeSample(250ms).recently_offered, 10);
}

TEST(LoadMeterTest, TheArrivalDelayIsAMedianAndIgnoresTheOriginsOfClocks) {
  LoadMeter meter;
  for (const auto& [origin_ms, delay] :
       {std::pair(7U, 0ms), {UINT32_MAX - 5, 300ms}, {1U << 31, 900ms}}) {
    meter.RecordReport(CreateLoadReport(origin_ms, 1, origin_ms), TimePoint(1s));
    meter.RecordReport(CreateLoadReport(origin_ms, 1, origin_ms + 20), TimePoint(1020ms + delay));
  }
  EXPECT_EQ(meter.TakeSample(250ms).arrival_delay, 300ms);
}

TEST(LoadMeterTest, RequestSamplesCoverTheWholeIntervalAndAreTakenOnlyOnDemand) {
  LoadMeter meter;
  const auto record_operations = [&] {
    pb::Request request;
    request.set_namespace_name("t");
    for (const char* name : {"a", "b"}) {
      pb::Mutation& mutation = *request.mutable_execute()->add_mutations();
      mutation.set_target_namespace("t");
      mutation.set_target_name(name);
      for (int index = 0; index < 3200; ++index) {
        meter.RecordOperation(request, OperationId::Create(1, {}), /*divisible_load=*/1);
      }
    }
  };
  record_operations();
  EXPECT_TRUE(meter.TakeRequestSamples().empty());
  record_operations();
  RequestMix mix;
  mix.AddSamples(meter.TakeRequestSamples());
  EXPECT_NEAR(mix.GetCrossShardFraction(), 0.5, 0.02);
}

}  // namespace
}  // namespace deed
