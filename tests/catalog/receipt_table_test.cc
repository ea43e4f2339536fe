#include "catalog/receipt_table.h"

#include <gtest/gtest.h>

#include <random>

#include "base/bytes.h"
#include "format/compression.h"

namespace deed {
namespace {

OperationId CreateId(uint64_t timestamp_ms, uint64_t number) {
  std::string bytes(8, '\0');
  AppendBigEndian(number, 8, bytes);
  return OperationId::Create(timestamp_ms, CopyBytes<16>(bytes));
}

// The ids of a backlog: up to 10 s old and in no order, over several groups of runs.
TEST(ReceiptTableTest, FindsExactlyTheInsertedIdsWhileRunsAreDropped) {
  std::mt19937_64 random(1);
  ReceiptTable table;
  std::vector<OperationId> ids;
  uint64_t horizon_ms = 0;
  for (uint64_t number = 0; number < 100'000; ++number) {
    const uint64_t now_ms = 20'000 + number / 2;
    const OperationId& id = ids.emplace_back(CreateId(now_ms - random() % 10'000, number));
    ASSERT_FALSE(*table.Find(id));
    pb::Receipt receipt;
    receipt.set_operation_id(std::string(ViewBytes(id.bytes)));
    receipt.set_content_digest(number);
    ASSERT_TRUE(table.Insert(receipt, {}).ok());
    if (number % 1000 == 0) {
      horizon_ms = now_ms - 20'000;
      table.DropBefore(horizon_ms);
    }
    const uint64_t earlier = random() % ids.size();
    const std::optional<pb::Receipt> found = *table.Find(ids[earlier]);
    ASSERT_TRUE(found ? found->content_digest() == earlier
                      : ids[earlier].GetTimestampMs() < horizon_ms);
  }
  EXPECT_FALSE(*table.Find(ids.front()));
  table.DropBefore(1'000'000);
  EXPECT_TRUE(table.empty());
  EXPECT_EQ(table.GetEncodedBytes(), 0);
}

TEST(ReceiptTableTest, ReadsTheSingleFrameOfFormatVersion1) {
  pb::ReceiptRun run;
  pb::ReceiptList list;
  for (uint64_t number = 0; number < 512; ++number) {
    run.mutable_operation_ids()->append(ViewBytes(CreateId(1, number).bytes));
    list.add_receipts()->set_content_digest(number);
  }
  run.set_compressed_receipts(Compress(list.SerializeAsString()));
  ReceiptTable table;
  ASSERT_TRUE(table.InsertRun(run).ok());
  for (uint64_t number = 0; number < 512; ++number) {
    EXPECT_EQ(table.Find(CreateId(1, number))->value_or(pb::Receipt()).content_digest(), number);
  }
}

}  // namespace
}  // namespace deed
