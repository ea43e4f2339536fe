#include "sorted/sorted_run.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <set>

#include "sorted/bloom_filter.h"
#include "sorted/merging_cursor.h"
#include "sorted/sorted_run_builder.h"
#include "sorted/tier_cursor.h"

namespace deed {
namespace {

using EntryMap = std::map<std::string, std::string>;

std::string FormatKey(uint64_t number) { return fmt::format("part_{:06}", number); }

BuiltSortedRun BuildRun(const EntryMap& entries, size_t block_bytes = 64) {
  SortedRunBuilder builder({.block_bytes = block_bytes});
  for (const auto& [key, value] : entries) {
    builder.Add(0, key, value);
    builder.AddFilterKey(key);
  }
  return builder.Finish();
}

EntryMap CreateEvenEntries(uint64_t count) {
  EntryMap entries;
  for (uint64_t index = 0; index < count; ++index) {
    entries[FormatKey(2 * index)] = fmt::format("value {}", index);
  }
  return entries;
}

// Has in memory only what was requested before the last call of LoadMissing.
class ColdTier final : public TierSource {
 public:
  void AddRun(BuiltSortedRun run, std::string first_key, std::string last_key) {
    runs_.push_back({std::move(run), std::move(first_key), std::move(last_key)});
  }

  size_t LoadMissing() {
    const size_t count = missing_.size();
    loaded_.merge(missing_);
    return count;
  }

  size_t GetRunCount() const override { return runs_.size(); }
  std::string_view GetFirstKey(size_t index) const override { return runs_[index].first_key; }
  std::string_view GetLastKey(size_t index) const override { return runs_[index].last_key; }

  SortedRunIndexPointer FindIndex(size_t run_index) override {
    const BuiltSortedRun& run = runs_[run_index].built;
    return IsLoaded(run_index, run.index_range) ? DecodeSortedRun(run.index_range, run.bytes)->index
                                                : nullptr;
  }

  SortedBlockPointer FindBlock(size_t run_index, const RunRange& range) override {
    return IsLoaded(run_index, range)
               ? *SortedBlock::Decode(*ExtractRunRange(range, runs_[run_index].built.bytes))
               : nullptr;
  }

  size_t read_count() const { return loaded_.size(); }

 private:
  struct Run {
    BuiltSortedRun built;
    std::string first_key;
    std::string last_key;
  };

  bool IsLoaded(size_t run_index, const RunRange& range) {
    if (loaded_.contains({run_index, range.offset})) {
      return true;
    }
    missing_.emplace(run_index, range.offset);
    return false;
  }

  std::vector<Run> runs_;
  std::set<std::pair<size_t, uint64_t>> loaded_;
  std::set<std::pair<size_t, uint64_t>> missing_;
};

TierLookup FindWithReads(ColdTier& tier, const std::string& key) {
  TierLookup lookup = FindInTier(tier, 0, key, HashFilterKey(key));
  while (tier.LoadMissing() > 0) {
    EXPECT_EQ(lookup.state, CursorState::kMissingBlock);
    lookup = FindInTier(tier, 0, key, HashFilterKey(key));
  }
  return lookup;
}

// Adds runs that also have entries outside their bounds. Returns the visible entries.
EntryMap FillRandomTier(ColdTier& tier, std::mt19937& random) {
  EntryMap visible;
  for (uint64_t first = random() % 100; first < 500;) {
    const uint64_t last = first + random() % 150;
    EntryMap entries;
    for (uint64_t count = 1 + random() % 200; count > 0; --count) {
      entries[FormatKey(random() % 600)] = std::string(random() % 3, 'v') + FormatKey(count);
    }
    visible.insert(entries.lower_bound(FormatKey(first)), entries.upper_bound(FormatKey(last)));
    tier.AddRun(BuildRun(entries, 1 + random() % 200), FormatKey(first), FormatKey(last));
    first = last + 1 + random() % 20;
  }
  return visible;
}

TEST(SortedRunTest, KeepsSectionsAndStatisticsApart) {
  SortedRunBuilder builder({.section_count = 3});
  builder.Add(2, "", "filter");
  builder.Add(0, "a", "").push_back(-5);
  builder.Add(0, "ab", std::string(1000, 'x')).push_back(INT64_MIN);
  builder.EndBlock(0);
  builder.Add(0, "b", "last");
  const BuiltSortedRun built = builder.Finish();
  EXPECT_TRUE(builder.IsEmpty());
  EXPECT_LT(built.bytes.size(), 200);

  const Result<DecodedSortedRun> run = DecodeSortedRun(built.index_range, built.bytes);
  ASSERT_TRUE(run.ok());
  ASSERT_EQ(run->sections[0].size(), 2);
  EXPECT_EQ(run->sections[0][0]->GetValue(1), std::string(1000, 'x'));
  EXPECT_EQ(run->index->GetBlocks(0)[0].statistics, (std::vector<int64_t>{-5, INT64_MIN}));
  EXPECT_TRUE(run->index->GetBlocks(0)[1].statistics.empty());
  EXPECT_TRUE(run->sections[1].empty());
  EXPECT_EQ(run->sections[2][0]->GetValue(0), "filter");
  EXPECT_TRUE(run->index->GetBlocks(3).empty());
}

TEST(SortedRunTest, DetectsEveryChangedByteAndTruncation) {
  const BuiltSortedRun built = BuildRun(CreateEvenEntries(30));
  for (size_t offset = 0; offset < built.bytes.size(); ++offset) {
    std::string bytes = built.bytes;
    bytes[offset] ^= 1;
    EXPECT_EQ(DecodeSortedRun(built.index_range, bytes).code(), StatusCode::kCorrupt);
    EXPECT_EQ(DecodeSortedRun(built.index_range, bytes.substr(0, offset)).code(),
              StatusCode::kCorrupt);
  }
}

TEST(SortedRunTest, RejectsMalformedBlocksAndIndexes) {
  using std::string_view_literals::operator""sv;
  EXPECT_TRUE(SortedBlock::Decode("\0\0\1a\0\1\1b\0"sv).ok());
  for (const std::string_view bytes : {""sv, "\0"sv, "\2\0\1a\0"sv, "\1frame"sv, "\0\1\1a\0"sv,
                                       "\0\0\1a\5v"sv, "\0\0\1b\0\0\1a\0"sv, "\0\0\1a\0\1\0\0"sv}) {
    EXPECT_EQ(SortedBlock::Decode(bytes).code(), StatusCode::kCorrupt);
  }
  const BuiltSortedRun built = BuildRun(CreateEvenEntries(30));
  const std::string bytes = built.index->Encode();
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(SortedRunIndex::Decode(built.index_range, bytes.substr(0, size)).ok());
  }
  EXPECT_FALSE(SortedRunIndex::Decode({.offset = built.index_range.offset - 1}, bytes).ok());
}

TEST(BloomFilterTest, PassesAllItsKeysAndFewOthers) {
  for (const uint64_t key_count : {0, 30, 100'000}) {
    std::vector<uint64_t> hashes;
    for (uint64_t index = 0; index < key_count; ++index) {
      hashes.push_back(HashFilterKey(FormatKey(index)));
    }
    const std::string filter = BuildBloomFilter(hashes, 20);
    for (const uint64_t hash : hashes) {
      ASSERT_TRUE(MayContainHash(filter, hash));
    }
    size_t pass_count = 0;
    for (uint64_t index = 0; index < 600'000; ++index) {
      pass_count += MayContainHash(filter, HashFilterKey(FormatKey(key_count + index))) ? 1 : 0;
    }
    EXPECT_LT(pass_count, 100) << "40 are expected; key_count=" << key_count;
  }
  EXPECT_TRUE(MayContainHash("", 1));
}

TEST(BloomFilterTest, HashIsStable) { EXPECT_EQ(HashFilterKey("123456789"), 0x995dc9bbdf1939fa); }

TEST(TierCursorTest, LookupReadsOneBlockOnlyForPresentKey) {
  ColdTier tier;
  tier.AddRun(BuildRun(CreateEvenEntries(100)), FormatKey(0), FormatKey(198));
  for (uint64_t number = 1; number < 200; number += 2) {
    EXPECT_EQ(FindWithReads(tier, FormatKey(number)).state, CursorState::kAtEnd);
  }
  EXPECT_EQ(tier.read_count(), 1);
  EXPECT_EQ(FindWithReads(tier, FormatKey(100)).value, "value 50");
  EXPECT_EQ(tier.read_count(), 2);
}

TEST(TierCursorTest, ReadsNoBlockBeyondEndKey) {
  ColdTier tier;
  tier.AddRun(BuildRun({{"a", ""}, {"c", ""}}, 1), "a", "c");
  TierCursor cursor(tier, 0, "c");
  EXPECT_EQ(cursor.Seek("b"), CursorState::kMissingBlock);
  tier.LoadMissing();
  EXPECT_EQ(cursor.Advance(), CursorState::kAtEnd);
  EXPECT_EQ(tier.LoadMissing(), 0);
}

TEST(TierCursorTest, LookupFindsExactlyTheVisibleEntries) {
  for (uint32_t seed = 0; seed < 10; ++seed) {
    std::mt19937 random(seed);
    ColdTier tier;
    const EntryMap expected = FillRandomTier(tier, random);
    EntryMap actual;
    for (uint64_t number = 0; number < 600; ++number) {
      if (const TierLookup lookup = FindWithReads(tier, FormatKey(number));
          lookup.state == CursorState::kAtEntry) {
        actual[FormatKey(number)] = lookup.value;
      }
    }
    ASSERT_EQ(actual, expected) << "seed=" << seed;
  }
}

TEST(MergingCursorTest, ResumesAfterMissingBlocksWithoutSkippingEntries) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const std::string first_key = FormatKey(random() % 300);
    const std::string end_key = FormatKey(300 + random() % 400);
    std::deque<ColdTier> tiers(random() % 6);
    std::deque<TierCursor> cursors;
    std::vector<EntryCursor*> inputs;
    std::multimap<std::string, std::string> expected;
    for (ColdTier& tier : tiers) {
      const EntryMap visible = FillRandomTier(tier, random);
      expected.insert(visible.lower_bound(first_key), visible.lower_bound(end_key));
      inputs.push_back(&cursors.emplace_back(tier, 0, end_key));
    }
    MergingCursor cursor(inputs);
    std::vector<std::pair<std::string, std::string>> actual;
    for (CursorState state = cursor.Seek(first_key); state != CursorState::kAtEnd;
         state = cursor.Advance()) {
      if (state == CursorState::kMissingBlock) {
        tiers[random() % tiers.size()].LoadMissing();
        continue;
      }
      ASSERT_TRUE(actual.empty() || actual.back().first < cursor.GetKey());
      for (const size_t input_index : cursor.input_indexes()) {
        actual.emplace_back(cursor.GetKey(), cursor.GetValue(input_index));
      }
    }
    ASSERT_EQ(actual, decltype(actual)(expected.begin(), expected.end())) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace deed
