#include "catalog/lock_table.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

LockTable::Lock CreateNameLock(uint64_t try_id, const std::string& name, bool is_shared) {
  LockTable::Lock lock;
  lock.intent.set_try_id(try_id);
  lock.intent.mutable_scope()->add_names(name);
  if (is_shared) {
    lock.intent.mutable_scope()->add_shared_names(name);
  }
  return lock;
}

bool IsAnyLock(const LockTable::Lock& /*lock*/) { return true; }

TEST(LockTableTest, ASharedNameOverlapsOnlyWritersAndPrefixes) {
  LockTable table;
  const LockTable::Lock* reader = &table.Add(CreateNameLock(1, "schema", /*is_shared=*/true));
  const LockTable::Lock* writer = &table.Add(CreateNameLock(2, "schema2", /*is_shared=*/false));
  EXPECT_EQ(table.FindOverlap(reader->intent.scope(), IsAnyLock), nullptr);
  EXPECT_EQ(table.FindOverlap(CreateNameLock(3, "schema", false).intent.scope(), IsAnyLock),
            reader);
  EXPECT_EQ(table.FindOverlap(CreateNameLock(3, "schema2", true).intent.scope(), IsAnyLock),
            writer);
  pb::Scope prefix;
  prefix.add_prefixes("sch");
  EXPECT_EQ(table.FindWriter(prefix, IsAnyLock), writer);
  table.Erase(2);
  EXPECT_EQ(table.FindWriter(prefix, IsAnyLock), nullptr);
  EXPECT_EQ(table.FindOverlap(prefix, IsAnyLock), reader);
  table.Erase(1);
  EXPECT_EQ(table.FindOverlap(prefix, IsAnyLock), nullptr);
}

// In quadratic time, this would take 10^11 steps.
TEST(LockTableTest, ManyTriesShareOneName) {
  constexpr uint64_t kTryCount = 300'000;
  LockTable table;
  for (uint64_t try_id = 1; try_id <= kTryCount; ++try_id) {
    const LockTable::Lock& lock = table.Add(CreateNameLock(try_id, "schema", /*is_shared=*/true));
    ASSERT_EQ(table.FindOverlap(lock.intent.scope(), IsAnyLock), nullptr);
  }
  const LockTable::Lock writer = CreateNameLock(0, "schema", /*is_shared=*/false);
  for (uint64_t try_id = kTryCount; try_id >= 1; --try_id) {
    ASSERT_NE(table.FindOverlap(writer.intent.scope(), IsAnyLock), nullptr);
    table.Erase(try_id);
  }
  EXPECT_EQ(table.FindOverlap(writer.intent.scope(), IsAnyLock), nullptr);
}

}  // namespace
}  // namespace deed
