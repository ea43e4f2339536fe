#include "emulator/model/object_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>
#include <thread>

#include "emulator/model/seeded_random.h"

namespace deed {
namespace {

std::string GenerateText(SeededRandom& random, size_t max_length) {
  std::string text(random.GenerateBelow(max_length + 1), '\0');
  for (char& character : text) {
    character = "ab/0"[random.GenerateBelow(4)];
  }
  return text;
}

// Computes a whole listing from its definition.
std::vector<std::string> ComputeListing(const std::set<std::string>& keys, const ListQuery& query) {
  std::set<std::string> entries;
  for (std::string key : keys) {
    const size_t position = key.find(query.delimiter, query.prefix.size());
    if (!query.delimiter.empty() && position != std::string::npos) {
      key.resize(position + query.delimiter.size());
    }
    if (key.starts_with(query.prefix) && key > query.start_after) {
      entries.insert(key);
    }
  }
  return {entries.begin(), entries.end()};
}

std::vector<std::string> ListAllPages(const ObjectTable& table, ListQuery query) {
  std::vector<std::string> entries;
  while (true) {
    const ObjectPage page = table.List(query);
    for (const ListEntry& entry : page.entries) {
      entries.push_back(entry.key);
    }
    if (!page.next_start_after) {
      return entries;
    }
    EXPECT_EQ(page.entries.size(), query.max_entry_count);
    query.start_after = *page.next_start_after;
  }
}

TEST(ObjectTableTest, ListsLikeTheDefinitionWithAnyShardCount) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SeededRandom random(seed, 0);
    ObjectTable table(1 + random.GenerateBelow(9));
    std::set<std::string> keys;
    for (int count = 0; count < 100; ++count) {
      ASSERT_TRUE(table.Overwrite(*keys.insert(GenerateText(random, 5) + "a").first, Cord()).ok());
    }
    const ListQuery query{GenerateText(random, 2), GenerateText(random, 2), GenerateText(random, 3),
                          1 + random.GenerateBelow(7)};
    ASSERT_EQ(ListAllPages(table, query), ComputeListing(keys, query)) << "seed " << seed;
  }
}

TEST(ObjectTableTest, ConcurrentConditionalWritesLoseNoUpdate) {
  constexpr int kThreadCount = 4;
  constexpr int kIncrementCount = 1000;
  ObjectTable table(4);
  ASSERT_TRUE(table.Overwrite("counter", Cord("0")).ok());
  const auto increment_counter = [&] {
    for (int count = 0; count < kIncrementCount;) {
      const StoredObject current = *table.Get("counter");
      const Cord next(std::to_string(std::stoi(std::string(current.body)) + 1));
      count += table.Put("counter", MakeStoredObject(next), {.required_etag = current.etag}).ok();
      EXPECT_EQ(table.ListKeys().size(), 1);
    }
  };
  std::vector<std::jthread> threads(kThreadCount);
  std::ranges::generate(threads, [&] { return std::jthread(increment_counter); });
  threads.clear();
  EXPECT_EQ(table.Get("counter")->body, std::to_string(kThreadCount * kIncrementCount));
}

TEST(ObjectTableTest, CorruptKeepsTheEtag) {
  ObjectTable table;
  ASSERT_TRUE(table.Overwrite("key", Cord("123456789")).ok());
  ASSERT_TRUE(table.Corrupt("key", 1).ok());
  EXPECT_EQ(table.Get("key")->body, "133456789");
  EXPECT_EQ(table.Get("key")->etag, "25f9e794323b453885f5181f1b624d0b");
}

}  // namespace
}  // namespace deed
