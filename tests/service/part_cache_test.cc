#include "service/part_cache.h"

#include <gtest/gtest.h>

#include "tests/service/test_account.h"

namespace deed {
namespace {

Part CreatePartWithFiles(const std::string& version, size_t file_count) {
  return {.namespace_name = "t",
          .info = {.name = "p", .version = version},
          .files = std::vector<FileInfo>(file_count)};
}

class PartCacheTest : public testing::Test {
 protected:
  PartCache::Admission AddPart(PartCache& cache, const std::string& version, size_t file_count) {
    return cache.Add(CreatePartWithFiles(version, file_count), {}, MemoryReservation(account_));
  }

  SharedPart FindPart(PartCache& cache, const PartCache::Key& key, Duration age = {}) {
    return cache.Find(key, TimePoint(age), MemoryReservation(account_));
  }

  std::shared_ptr<MemoryAccount> account_ = CreateAccount(300'000);
};

TEST_F(PartCacheTest, LargePartCountsOnceWhileItIsInUse) {
  PartCache cache;
  PartCache::Admission first = AddPart(cache, "1", 1000);
  ASSERT_NE(first.part, nullptr);
  EXPECT_EQ(AddPart(cache, "1", 1000).part, first.part);
  EXPECT_EQ(FindPart(cache, {"t", "p", "1"}), first.part);
  EXPECT_EQ(account_->reserved_bytes, first.size_bytes);
  EXPECT_EQ(AddPart(cache, "2", 1000).part, nullptr);
  EXPECT_EQ(FindPart(cache, {"t", "p", "2"}), nullptr);

  first.part = nullptr;
  EXPECT_EQ(account_->reserved_bytes, 0);
  MemoryReservation reservation(account_);
  ASSERT_TRUE(reservation.TryResize(MemoryClass::kManifest, 300'000));
  EXPECT_NE(AddPart(cache, "small", 10).part, nullptr);
  EXPECT_NE(cache.Add(CreatePartWithFiles("2", 1000), {}, std::move(reservation)).part, nullptr);
  EXPECT_EQ(account_->reserved_bytes, 0);
}

TEST_F(PartCacheTest, ExpiresEntriesAndEvictsTheOldest) {
  PartCache cache(/*max_bytes=*/100'000, /*max_age=*/10s);
  AddPart(cache, "1", 200);
  AddPart(cache, "2", 200);
  EXPECT_NE(FindPart(cache, {"t", "p", "1"}, 9s), nullptr);
  EXPECT_EQ(FindPart(cache, {"t", "other", "1"}), nullptr);
  EXPECT_EQ(FindPart(cache, {"other", "p", "1"}), nullptr);
  AddPart(cache, "3", 200);
  EXPECT_EQ(FindPart(cache, {"t", "p", "1"}), nullptr);
  EXPECT_NE(FindPart(cache, {"t", "p", "2"}), nullptr);
  EXPECT_EQ(FindPart(cache, {"t", "p", "3"}, 10s), nullptr);
}

}  // namespace
}  // namespace deed
