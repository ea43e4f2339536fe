#include "emulator/synthetic_blobs.h"

#include <gtest/gtest.h>

#include <set>

namespace deed {
namespace {

constexpr SyntheticBlobLayout kTestLayout{.blob_count = 100, .extents_per_blob = 3};

std::unique_ptr<ObjectTable> CreateSyntheticTable(size_t shard_index, size_t shard_count) {
  auto blobs = std::make_shared<SyntheticBlobs>(kTestLayout, "pool/", shard_index, shard_count);
  auto table = std::make_unique<ObjectTable>(4);
  table->SetSyntheticObjects(blobs);
  EXPECT_TRUE(table->List({}).entries.empty());
  blobs->CreateBlobs();
  return table;
}

std::string GetSyntheticKey(uint64_t index) {
  return "pool/" + kTestLayout.GetBlobId(index).ToKey();
}

std::vector<std::string> ListInSmallPages(const ObjectTable& table, const std::string& prefix) {
  std::vector<std::string> keys;
  for (std::optional<std::string> start_after = ""; start_after;) {
    const ObjectPage page =
        table.List({.prefix = prefix, .start_after = *start_after, .max_entry_count = 7});
    std::ranges::transform(page.entries, std::back_inserter(keys), &ListEntry::key);
    start_after = page.next_start_after;
  }
  return keys;
}

TEST(SyntheticBlobsTest, BehaveLikeStoredObjects) {
  const std::unique_ptr<ObjectTable> table = CreateSyntheticTable(0, 1);
  std::set<std::string> keys = {"pool/a", "pool/blobs/8", "pool/gc/state"};
  for (const std::string& key : keys) {
    ASSERT_TRUE(table->Overwrite(key, Cord("stored")).ok());
  }
  for (uint64_t index = 0; index < kTestLayout.blob_count; ++index) {
    keys.insert(GetSyntheticKey(index));
  }
  EXPECT_TRUE(std::string(table->Get(GetSyntheticKey(10))->body).starts_with("00000000000a0000"));
  EXPECT_EQ(table->Put(GetSyntheticKey(10), {}, {.requires_absence = true}).code(),
            StatusCode::kPreconditionFailed);
  ASSERT_TRUE(table->Overwrite(GetSyntheticKey(20), Cord("replaced")).ok());
  ASSERT_TRUE(table->Overwrite(GetSyntheticKey(30), Cord("replaced")).ok());
  EXPECT_EQ(table->Get(GetSyntheticKey(20))->body, "replaced");
  for (const uint64_t index : {0, 30, 31, 99}) {
    ASSERT_TRUE(table->Delete(GetSyntheticKey(index)).ok());
    EXPECT_FALSE(table->Contains(GetSyntheticKey(index)));
    keys.erase(GetSyntheticKey(index));
  }
  for (const std::string prefix : {"", "pool/blobs/", "pool/blobs/8", "pool/blobs/g", "pool/gc"}) {
    std::vector<std::string> expected;
    std::ranges::copy_if(keys, std::back_inserter(expected),
                         [&](const std::string& key) { return key.starts_with(prefix); });
    EXPECT_EQ(ListInSmallPages(*table, prefix), expected) << prefix;
  }
}

TEST(SyntheticBlobsTest, EachBelongsToOneShard) {
  constexpr size_t kSyntheticShardCount = 7;
  const SyntheticBlobs blobs(kTestLayout, "pool/", 0, kSyntheticShardCount);
  uint64_t blob_index = 0;
  for (size_t shard_index = 0; shard_index < kSyntheticShardCount; ++shard_index) {
    for (const std::string& key :
         ListInSmallPages(*CreateSyntheticTable(shard_index, kSyntheticShardCount), "")) {
      EXPECT_EQ(key, GetSyntheticKey(blob_index++));
      EXPECT_EQ(blobs.FindShardIndex(key), shard_index);
    }
  }
  EXPECT_EQ(blob_index, kTestLayout.blob_count);
  EXPECT_EQ(blobs.FindShardIndex(GetSyntheticKey(0) + "0"), std::nullopt);
}

}  // namespace
}  // namespace deed
