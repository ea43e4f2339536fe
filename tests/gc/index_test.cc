// The index against a std::map.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "gc/blob_search.h"
#include "gc/index_lookup.h"
#include "gc/index_merge.h"
#include "gc/run_writer.h"
#include "tests/gc/collector_fixture.h"

namespace deed {
namespace {

using Model = std::map<std::string, IndexValue>;

// Omits the objects without references, and the sizes.
Model KeepReferences(Model model) {
  std::erase_if(model, [](const auto& entry) { return !entry.second.HasReferences(); });
  std::ranges::for_each(model, [](auto& entry) { entry.second.object_size = 0; });
  return model;
}

class UnusedHost final : public CollectorHost {
 public:
  Task<bool> IsReachable(std::string /*peer_address*/) override { co_return true; }
  Task<Status> VerifyConditions(TimePoint /*deadline*/) override { co_return Status(); }
  Task<Status> AdoptNamespace(std::string /*namespace_name*/, TimePoint /*deadline*/) override {
    co_return Status();
  }
};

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
      const int64_t amount = random_.GenerateBelow(3) == 0
                                 ? -model_[id].count
                                 : static_cast<int64_t>(random_.GenerateBelow(5)) - 1;
      deltas[id] = {amount, amount * (1LL << 40), 7};
    }
    return deltas;
  }

  // An incomplete round condemns nothing, so all garbage collects among the candidates.
  void ApplyRound(const Model& deltas) {
    EntrySorter changes(client_.runtime, 16, 1);
    for (const auto& [object_id, delta] : deltas) {
      changes.Add({object_id, delta});
      client_.runtime.Run(changes.SortIfFull());
      model_[object_id] += delta;
      changed_ids_.insert(object_id);
    }
    Result<MergeResult> result = client_.runtime.Run(MergeIndex(
        actor_, {std::make_shared<pb::IndexRoot>(root_)}, changes, {}, false, kNoDeadline));
    ASSERT_TRUE(result.ok()) << result.status().message();
    result->root.set_round(root_.round() + 1);
    *result->root.mutable_cut() = root_.cut();
    root_ = result->root;
  }

  Model Scan() {
    Model found;
    const Result<std::vector<IndexEntry>> entries = ScanIndex(client_, root_);
    for (const IndexEntry& entry : *entries) {
      found[entry.object_id] = entry.value;
    }
    return found;
  }

  // Expects that each object that ever changed is in the index or a candidate, and not both.
  void ExpectIndexMatches() {
    const Model indexed = Scan();
    ASSERT_EQ(KeepReferences(indexed), KeepReferences(model_));
    std::multiset<std::string> known_ids;
    std::ranges::for_each(indexed, [&](const auto& entry) { known_ids.insert(entry.first); });
    for (const pb::GarbageList& list : root_.candidates()) {
      const auto entries = client_.runtime.Run(actor_.cache.ReadEntries(list.run(), kNoDeadline));
      std::ranges::for_each(*entries,
                            [&](const auto& entry) { known_ids.insert(entry.object_id); });
    }
    ASSERT_TRUE(std::ranges::equal(known_ids, changed_ids_));
  }

  Result<Model> LookUp(const std::set<std::string>& query_set, RunCache& cache) {
    const std::vector<std::string_view> queries(query_set.begin(), query_set.end());
    Model found;
    const auto add = [&](size_t index, const IndexEntry& entry) {
      EXPECT_EQ(entry.object_id, queries[index]);
      found[entry.object_id] += entry.value;
    };
    DEED_RETURN_IF_ERROR(
        client_.runtime.Run(LookUpEntries(cache, root_, queries, add, kNoDeadline)));
    return found;
  }

  IndexTest() {
    for (uint64_t index = 0; index < 4; ++index) {
      root_.add_cut()->set_log_id(index << 62);
    }
  }

  static constexpr uint64_t kPassRoundCount = 6;
  sim::Scheduler scheduler_{static_cast<uint64_t>(GetParam())};
  SeededRandom random_ = scheduler_.CreateRandom();
  sim::SimRuntime server_runtime_{scheduler_};
  ModelServer server_{server_runtime_, {.latency = kS3Latency}};
  sim::StoreClient client_{scheduler_, server_, "client"};
  UnusedHost host_;
  ActorContext actor_{client_.pool,
                      host_,
                      1,
                      {},
                      {.index = {.block_bytes = 128,
                                 .max_run_entry_count = 20,
                                 .min_slice_entry_count = 1,
                                 .max_pass_round_count = kPassRoundCount,
                                 .merge_buffer_bytes = 1024,
                                 .cache_bytes = 8192}}};
  pb::IndexRoot root_;
  Model model_;
  std::set<std::string> changed_ids_;
};

TEST_P(IndexTest, ScansAndLookupsMatchTheModel) {
  server_.SetFaults({{.drop_reply = 0.02, .read_error = 0.02, .corrupt_read = 0.02}});
  int max_tier_count = 0;
  for (int round = 0; round < 40; ++round) {
    ApplyRound(DrawDeltas());
    ASSERT_NO_FATAL_FAILURE(ExpectIndexMatches());
    ASSERT_EQ(KeepReferences(*LookUp(changed_ids_, actor_.cache)), KeepReferences(model_));
    max_tier_count = std::max(max_tier_count, root_.tiers_size());
    ASSERT_LE(root_.base().runs_size(), 2 + CountEntries(root_.base()) / 5);
  }
  EXPECT_GE(max_tier_count, 3);
  EXPECT_LE(max_tier_count, kPassRoundCount + 2);
}

TEST_P(IndexTest, FindsAllGarbageWithinOnePass) {
  for (int round = 0; round < 20; ++round) {
    ApplyRound(DrawDeltas());
  }
  Model removals;
  for (const auto& [object_id, value] : KeepReferences(model_)) {
    removals[object_id] = {-value.count, -value.referenced_bytes};
  }
  ApplyRound(removals);
  for (uint64_t round = 0; round < kPassRoundCount + 2; ++round) {
    ApplyRound({});
  }
  EXPECT_THAT(Scan(), testing::IsEmpty());
  EXPECT_EQ(SumGarbage(root_, 0).object_count, changed_ids_.size());
  EXPECT_EQ(root_.totals().ByteSizeLong(), 0);
}

TEST_P(IndexTest, FindsRemovedSegmentsAtOnceDuringAPassOverBlobs) {
  const auto add_blobs = [&](int count) {
    Model deltas;
    while (std::cmp_less(deltas.size(), count)) {
      deltas[ObjectId::ForBlob(client_.runtime.GenerateBytes<32>(), 1).encoded()] = {1, 5, 9};
    }
    return deltas;
  };
  const auto encode = [](uint64_t number) { return ObjectId::ForSegment({0}, number).encoded(); };
  ApplyRound(add_blobs(1000));
  for (uint64_t round = 0; round < 2 * kPassRoundCount; ++round) {
    Model deltas = add_blobs(50);
    deltas[encode(round)] = {1, 5, 9};
    if (round > 0) {
      deltas[encode(round - 1)] = {-1, -5, 0};
    }
    ApplyRound(deltas);
    ASSERT_NO_FATAL_FAILURE(ExpectIndexMatches());
    ASSERT_FALSE(root_.tiers().empty());
    ASSERT_EQ(SumGarbage(root_, 0).object_count, round);
  }
}

TEST_P(IndexTest, MergesPendingRunsOfFormat3WithBlobsAndOtherObjects) {
  Model additions;
  while (additions.size() < 200) {
    additions[DrawObjectId()] = {1, 1LL << 40, 7};
  }
  ApplyRound(additions);
  ASSERT_THAT(root_.tiers(), testing::IsEmpty());
  // Format 3 has one cursor, which may be in either range, and no pending run spans it.
  const std::string cursor = GetParam() % 2 == 0 ? "b\x40" : "p";
  std::array<std::vector<IndexEntry>, 2> runs;
  for (const auto& [object_id, value] : KeepReferences(model_)) {
    const IndexValue removal{-value.count, -value.referenced_bytes};
    runs.at(object_id < cursor ? 0 : 1).push_back({object_id, removal});
    model_[object_id] += removal;
  }
  RunWriter writer(client_.pool, root_.round(), {.block_bytes = 128});
  pb::Tier& tier = *root_.add_tiers();
  for (const std::vector<IndexEntry>& entries : runs) {
    ASSERT_TRUE(client_.runtime.Run(writer.Add(entries, kNoDeadline)).ok());
    tier = *client_.runtime.Run(writer.Finish(kNoDeadline));
  }
  root_.set_merge_cursor(cursor);
  for (uint64_t round = 0; round < kPassRoundCount + 2; ++round) {
    ApplyRound(DrawDeltas());
    ASSERT_NO_FATAL_FAILURE(ExpectIndexMatches());
  }
  EXPECT_TRUE(std::ranges::all_of(root_.tiers(), &pb::Tier::round));
}

TEST_P(IndexTest, FirstRoundMergesTheLevelsOfFormat2) {
  const auto encode = [](uint64_t number) { return ObjectId::ForPack(number, {}).encoded(); };
  const auto write = [&](std::vector<IndexEntry> entries) {
    RunWriter writer(client_.pool, 1, {});
    EXPECT_TRUE(client_.runtime.Run(writer.Add(std::move(entries), kNoDeadline)).ok());
    return *client_.runtime.Run(writer.FinishLists(kNoDeadline));
  };
  // Object 1 is deleted, 2 is a candidate, and 3 is a candidate that has a reference again.
  *root_.add_tiers() = ToTier(write({{encode(1), {-1, -5, -9}}, {encode(3), {1, 5, 9}}}));
  *root_.add_tiers() = ToTier(write({{encode(1), {1, 5, 9}}, {encode(4), {2, 10, 9}}}));
  *root_.mutable_candidates() = write({{encode(2), {1, 0, 9}}, {encode(3), {1, 0, 9}}});
  ApplyRound({});
  EXPECT_THAT(root_.tiers(), testing::IsEmpty());
  EXPECT_EQ(Scan(), (Model{{encode(3), {1, 5, 9}}, {encode(4), {2, 10, 9}}}));
  EXPECT_EQ(SumGarbage(root_, 0).object_count, 1);
  EXPECT_EQ(root_.totals().object_bytes(), 18);
}

TEST_P(IndexTest, DamagedOrMissingRunFailsInsteadOfGivingPartialSums) {
  for (int round = 0; round < 20; ++round) {
    ApplyRound(DrawDeltas());
  }
  const pb::Run& run = root_.base().runs(GetParam() % root_.base().runs_size());
  const std::string key = GetCollectorKey(run.object());
  ASSERT_TRUE(GetParam() % 2 == 0
                  ? server_.objects().Delete(key).ok()
                  : server_.objects().Corrupt(key, random_.GenerateBelow(run.payload_size())).ok());
  RunCache empty_cache(client_.pool, 8192);
  for (const Status& status :
       {ScanIndex(client_, root_).status(), LookUp(changed_ids_, empty_cache).status()}) {
    EXPECT_EQ(status.code(), StatusCode::kCorrupt);
    EXPECT_THAT(status.message(), testing::HasSubstr(key));
  }
}

TEST_P(IndexTest, ProbeFindsEveryBlobAndDecidesAMissWithOneRequest) {
  std::vector<IndexEntry> entries(5000);
  for (IndexEntry& entry : entries) {
    const auto size = static_cast<int64_t>(1 + random_.GenerateBelow(8 << 20));
    entry = {ObjectId::ForBlob(client_.runtime.GenerateBytes<32>(), 1).encoded(), {1, size, size}};
  }
  std::ranges::sort(entries, {}, &IndexEntry::object_id);
  RunWriter writer(client_.pool, 1, {.block_bytes = 1024});
  ASSERT_TRUE(client_.runtime.Run(writer.Add(entries, kNoDeadline)).ok());
  const pb::Run run = client_.runtime.Run(writer.Finish(kNoDeadline))->runs(0);
  const auto search = [&](const std::string& object_id) {
    RunCache cache(client_.pool, 1 << 20);
    Model found;
    const std::string prefix = object_id.substr(0, kBlobPrefixBytes);
    EXPECT_TRUE(client_.runtime.Run(SearchRunForBlob(cache, run, prefix, found, kNoDeadline)).ok());
    return found;
  };
  const uint64_t get_count = server_.GetCounters().GetRequestCount(StoreMethod::kGet);
  for (int index = 0; index < 100; ++index) {
    EXPECT_THAT(search(ObjectId::ForBlob(client_.runtime.GenerateBytes<32>(), 1).encoded()),
                testing::IsEmpty());
  }
  EXPECT_LE(server_.GetCounters().GetRequestCount(StoreMethod::kGet) - get_count, 110);
  for (size_t index = 0; index < entries.size(); index += 49) {
    EXPECT_EQ(search(entries[index].object_id),
              (Model{{entries[index].object_id, entries[index].value}}));
  }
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
