#include "catalog/receipt_table.h"

#include <gtest/gtest.h>

#include <random>

#include "base/bytes.h"
#include "format/compression.h"
#include "format/size_limits.h"
#include "tests/catalog/snapshot_pieces.h"

namespace deed {
namespace {

OperationId CreateNumberedId(uint64_t timestamp_ms, uint64_t number) {
  std::string bytes(8, '\0');
  AppendBigEndian(number, 8, bytes);
  return OperationId::Create(timestamp_ms, CopyBytes<16>(bytes));
}

// The ids of a backlog: up to 10 s old and in no order, over several groups of blocks.
TEST(ReceiptTableTest, FindsExactlyTheInsertedIdsWhileBlocksAreDropped) {
  std::mt19937_64 random(1);
  ReceiptTable table;
  std::vector<OperationId> ids;
  uint64_t horizon_ms = 0;
  for (uint64_t number = 0; number < 100'000; ++number) {
    const uint64_t now_ms = 20'000 + number / 2;
    const OperationId& id = ids.emplace_back(CreateNumberedId(now_ms - random() % 10'000, number));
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
  EXPECT_EQ(table.unarchived_bytes(), 0);
}

TEST(ReceiptTableTest, CompletesTheSlotsOfMoreReceiptsThanABlockHolds) {
  ReceiptTable table;
  pb::Slot slot;
  slot.set_log_id(1);
  slot.set_sequence(2);
  for (uint64_t number = 0; number < 2000; ++number) {
    pb::Receipt receipt;
    receipt.set_operation_id(std::string(ViewBytes(CreateNumberedId(1, number).bytes)));
    ASSERT_TRUE(table.Insert(receipt, slot).ok());
  }
  slot.set_attempt_id("0123456789abcdef");
  table.CompleteSlot(slot);
  EXPECT_FALSE(table.TakeSnapshot().blocks.empty());
  for (const uint64_t number : {0, 1999}) {
    EXPECT_EQ(
        table.Find(CreateNumberedId(1, number))->value_or(pb::Receipt()).slot().SerializeAsString(),
        slot.SerializeAsString());
  }
}

TEST(ReceiptTableTest, OnlyDerivedIdsShareAReceipt) {
  // Before format version 3, these bits marked a derived id.
  const auto create_marked_id = [](uint64_t timestamp_ms) {
    OperationId id = OperationId::Derive(timestamp_ms, "key");
    id.bytes[6] = 0x7d;
    id.bytes[7] = 0xee;
    return id;
  };
  ReceiptTable table;
  pb::Receipt receipt;
  receipt.set_operation_id(std::string(ViewBytes(create_marked_id(1).bytes)));
  ASSERT_TRUE(table.Insert(receipt, {}).ok());
  EXPECT_TRUE(*table.Find(create_marked_id(1)));
  EXPECT_FALSE(*table.Find(create_marked_id(2)));
  EXPECT_TRUE(*table.Find(OperationId::Derive(2, "key")));
}

TEST(ReceiptTableTest, SplitsAnOversizedBlockOfFormatVersion2) {
  std::mt19937_64 random(1);
  std::vector<uint64_t> words(kMaxReceiptBlockBytes / 16 + 1);
  std::ranges::generate(words, random);
  ReceiptBlockBuilder builder;
  pb::Receipt receipt;
  receipt.mutable_slot()->set_attempt_id(words.data(), words.size() * sizeof(uint64_t));
  for (const uint64_t number : {0, 1}) {
    receipt.set_operation_id(std::string(ViewBytes(CreateNumberedId(1, number).bytes)));
    builder.Add(CreateNumberedId(1, number), receipt.SerializeAsString());
  }
  ReceiptTable table;
  ASSERT_TRUE(table.InsertBlock(std::move(builder).Finish()).ok());
  for (const std::string& piece : EncodePieces({.receipts = table.TakeSnapshot()})) {
    EXPECT_LE(piece.size(), kMaxReceiptBlockBytes);
  }
  EXPECT_TRUE(table.Find(CreateNumberedId(1, 1))->value_or(pb::Receipt()).SerializeAsString() ==
              receipt.SerializeAsString());
}

TEST(ReceiptTableTest, ReadsTheSingleFrameOfFormatVersion1) {
  pb::ReceiptBlock block;
  pb::ReceiptList list;
  for (uint64_t number = 0; number < 512; ++number) {
    block.mutable_operation_ids()->append(ViewBytes(CreateNumberedId(1, number).bytes));
    list.add_receipts()->set_content_digest(number);
  }
  block.set_compressed_receipts(Compress(list.SerializeAsString()));
  ReceiptTable table;
  ASSERT_TRUE(table.InsertBlock(block).ok());
  for (uint64_t number = 0; number < 512; ++number) {
    EXPECT_EQ(table.Find(CreateNumberedId(1, number))->value_or(pb::Receipt()).content_digest(),
              number);
  }
}

}  // namespace
}  // namespace deed
