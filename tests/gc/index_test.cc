// The index against a std::map.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "gc/compaction.h"
#include "gc/index_scanner.h"
#include "gc/run_writer.h"
#include "tests/gc/collector_fixture.h"

namespace deed {
namespace {

using Model = std::map<std::string, IndexValue>;

std::vector<IndexEntry> ToEntries(const Model& model) {
  std::vector<IndexEntry> entries;
  for (const auto& [object_id, value] : model) {
    if (value != IndexValue()) {
      entries.push_back({object_id, value});
    }
  }
  return entries;
}

class IndexTest : public testing::TestWithParam<int> {
 protected:
  // Few distinct hashes, some of which differ only after the bytes that block bounds keep.
  std::string DrawObjectId() {
    const uint64_t number = random_.GenerateBelow(60);
    const LogId log{random_.GenerateBelow(4) << 62};
    Sha256Digest hash = ComputeSha256(std::to_string(number % 10));
    hash.back() = number;
    const std::array ids = {ObjectId::ForSegment(log, number), ObjectId::ForCheckpoint(log, number),
                            ObjectId::ForPack(number, {CopyBytes<16>(log.ToString())}),
                            ObjectId::ForBlob(hash, random_.GenerateBelow(6))};
    return ids.at(random_.GenerateBelow(ids.size())).encoded();
  }

  Model DrawDeltas() {
    Model deltas;
    for (uint64_t count = random_.GenerateBelow(80); count > 0; --count) {
      const std::string id = DrawObjectId();
      const auto amount = static_cast<int64_t>(random_.GenerateBelow(5)) - 2;
      deltas[id] = random_.GenerateBelow(3) == 0 ? IndexValue() - model_[id]
                                                 : IndexValue{amount, amount * (1LL << 40), amount};
    }
    return deltas;
  }

  // Compacts the tiers and adds one, as a round does.
  void ApplyRound(const Model& deltas) {
    const CompactedTiers compacted =
        *client_.runtime.Run(CompactTiers(client_.pool, cache_, root_, tuning_, kNoDeadline));
    RunWriter writer(client_.pool, root_.round() + 1, 0, tuning_, &cache_);
    ASSERT_TRUE(client_.runtime.Run(writer.Add(ToEntries(deltas), kNoDeadline)).ok());
    const pb::Tier tier = *client_.runtime.Run(writer.Finish(kNoDeadline));
    root_.clear_tiers();
    if (!tier.runs().empty()) {
      *root_.add_tiers() = tier;
    }
    root_.mutable_tiers()->MergeFrom(compacted.tiers);
    for (const auto& [object_id, delta] : deltas) {
      model_[object_id] += delta;
    }
    root_.set_round(root_.round() + 1);
    root_.mutable_totals()->set_object_count(std::ssize(ToEntries(model_)));
  }

  Result<std::vector<IndexEntry>> Scan() {
    IndexScanner scanner(client_.pool, root_.tiers());
    std::vector<IndexEntry> entries;
    while (true) {
      DEED_ASSIGN_OR_RETURN(const auto batch, client_.runtime.Run(scanner.ReadBatch(kNoDeadline)));
      if (batch.empty()) {
        return entries;
      }
      entries.insert(entries.end(), batch.begin(), batch.end());
    }
  }

  Result<Model> LookUp(const std::set<std::string>& query_set, RunCache& cache) {
    const std::vector<std::string_view> queries(query_set.begin(), query_set.end());
    Model found;
    const auto add = [&](size_t index, const IndexEntry& entry) {
      EXPECT_TRUE(entry.object_id.starts_with(queries[index]));
      found[entry.object_id] += entry.value;
    };
    DEED_RETURN_IF_ERROR(
        client_.runtime.Run(LookUpEntries(cache, root_.tiers(), queries, add, kNoDeadline)));
    return found;
  }

  void ExpectLookupsMatch(size_t max_query_bytes) {
    std::set<std::string> queries;
    for (uint64_t count = 1 + random_.GenerateBelow(100); count > 0; --count) {
      queries.insert(DrawObjectId().substr(0, max_query_bytes));
    }
    Model expected = model_;
    std::erase_if(expected, [&](const auto& entry) {
      return !queries.contains(entry.first.substr(0, max_query_bytes));
    });
    ASSERT_EQ(ToEntries(*LookUp(queries, cache_)), ToEntries(expected));
  }

  const IndexTuning tuning_ = kSmallIndexTuning;
  sim::Scheduler scheduler_{static_cast<uint64_t>(GetParam())};
  SeededRandom random_ = scheduler_.CreateRandom();
  sim::SimRuntime server_runtime_{scheduler_};
  ModelServer server_{server_runtime_, {.latency = kS3Latency}};
  sim::StoreClient client_{scheduler_, server_, "client"};
  RunCache cache_{client_.pool, tuning_.cache_bytes};
  pb::IndexRoot root_;
  Model model_;
};

TEST_P(IndexTest, ScansAndLookupsMatchTheModel) {
  server_.SetFaults({{.drop_reply = 0.02, .read_error = 0.02, .corrupt_read = 0.02}});
  for (int round = 0; round < 60; ++round) {
    ApplyRound(DrawDeltas());
    ASSERT_EQ(*Scan(), ToEntries(model_));
    ExpectLookupsMatch(std::string::npos);
    ExpectLookupsMatch(kBlobPrefixBytes);
    ASSERT_LE(root_.tiers_size(), tuning_.max_level0_tier_count + 5);
  }
  EXPECT_GE(root_.tiers().rbegin()->level(), 4);
}

TEST_P(IndexTest, ShrinksWhenItsEntriesCancel) {
  for (int round = 0; round < 30; ++round) {
    ApplyRound(DrawDeltas());
  }
  Model removals;
  for (const auto& [object_id, value] : model_) {
    removals[object_id] = IndexValue() - value;
  }
  ApplyRound(removals);
  for (int round = 0; round < 10; ++round) {
    ApplyRound({});
  }
  EXPECT_THAT(root_.tiers(), testing::IsEmpty());
}

TEST_P(IndexTest, DamagedOrMissingRunFailsInsteadOfGivingPartialSums) {
  for (int round = 0; round < 20; ++round) {
    ApplyRound(DrawDeltas());
  }
  const pb::Tier& tier = root_.tiers(GetParam() % root_.tiers_size());
  const pb::Run& run = tier.runs(GetParam() % tier.runs_size());
  const std::string key = GetCollectorKey(run.object());
  std::set<std::string> queries;
  const auto entries = client_.runtime.Run(ReadRunEntries(client_.pool, run, kNoDeadline));
  for (const IndexEntry& entry : *entries) {
    queries.insert(entry.object_id);
  }
  ASSERT_TRUE(GetParam() % 2 == 0
                  ? server_.objects().Delete(key).ok()
                  : server_.objects().Corrupt(key, random_.GenerateBelow(run.payload_size())).ok());
  RunCache empty_cache(client_.pool, tuning_.cache_bytes);
  for (const Status& status : {Scan().status(), LookUp(queries, empty_cache).status()}) {
    EXPECT_EQ(status.code(), StatusCode::kCorrupt);
    EXPECT_THAT(status.message(), testing::HasSubstr(key));
  }
}

TEST_P(IndexTest, CacheKeepsOnlyTheRetainedRuns) {
  RunCache cache(client_.pool, size_t{1} << 20);
  google::protobuf::RepeatedPtrField<pb::Tier> tiers;
  for (uint64_t number = 0; number < 2; ++number) {
    RunWriter writer(client_.pool, 1, 0, tuning_, &cache);
    const IndexEntry entry{ObjectId::ForSegment({1}, number).encoded(), {.count = 1}};
    ASSERT_TRUE(client_.runtime.Run(writer.Add({entry}, kNoDeadline)).ok());
    *tiers.Add() = *client_.runtime.Run(writer.Finish(kNoDeadline));
  }
  const pb::Run superseded = tiers[1].runs(0);
  EXPECT_TRUE(cache.FindPayload(superseded).has_value());
  tiers.RemoveLast();
  cache.RetainRuns(tiers);
  EXPECT_FALSE(cache.FindPayload(superseded).has_value());
  EXPECT_EQ(ComputeCrc32c(cache.FindPayload(tiers[0].runs(0)).value_or("")),
            tiers[0].runs(0).payload_crc32c());
}

INSTANTIATE_TEST_SUITE_P(Seeds, IndexTest, testing::Range(0, 8));

TEST(RunCursorTest, RejectsEveryTruncatedEntry) {
  RunBuilder builder({}, false);
  builder.Add({ObjectId::ForSegment({1}, 2).encoded(), {-300, 70'000, 5}});
  builder.CloseRun();
  const std::string payload = builder.TakeCompletedRuns().front().payload;
  for (size_t size = 1; size <= payload.size(); ++size) {
    RunCursor cursor(std::string_view(payload).substr(0, size));
    EXPECT_EQ(cursor.Advance(), size == payload.size());
    EXPECT_EQ(cursor.is_malformed(), size < payload.size());
  }
}

}  // namespace
}  // namespace deed
