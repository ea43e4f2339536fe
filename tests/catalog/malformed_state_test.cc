// Stored bytes can pass their checksums and still be malformed.
#include <gtest/gtest.h>

#include "catalog/namespace_state.h"
#include "catalog/queries.h"
#include "format/compression.h"
#include "tests/catalog/snapshot_pieces.h"

namespace deed {
namespace {

constexpr const char* kId = "0123456789abcdef";

TEST(MalformedStateTest, ChangeThatDoesNotFollowFromTheStateIsCorrupt) {
  pb::Change bind;
  bind.add_added()->set_name("a");
  pb::Change remove_other_version;
  remove_other_version.add_removed()->set_name("a");
  remove_other_version.mutable_removed(0)->mutable_version()->set_index(7);
  pb::Change remove_absent;
  remove_absent.add_removed()->set_name("b");
  pb::Change short_id;
  short_id.mutable_receipt()->set_operation_id("id");
  pb::Change huge_span;
  huge_span.add_added()->mutable_content()->add_spans()->set_size(uint64_t{1} << 62);
  for (const pb::Change& change :
       {bind, remove_other_version, remove_absent, short_id, huge_span}) {
    NamespaceState state;
    ASSERT_TRUE(state.Apply(bind, {}).ok());
    EXPECT_EQ(state.Apply(change, {}).code(), StatusCode::kCorrupt) << change.ShortDebugString();
  }
}

// Reporting no receipt instead would execute the operation a second time.
TEST(MalformedStateTest, UndecodableReceiptBlockFailsTheLookup) {
  using std::string_literals::operator""s;
  const std::string empty_list = "\x28\xb5\x2f\xfd\x20\x00\x01\x00\x00"s;
  const std::string declares_one_tib = "\x28\xb5\x2f\xfd\xe0\0\0\0\0\0\1\0\0\x01\0\0"s;
  for (const std::string& frame : {""s, "not zstd"s, empty_list, declares_one_tib}) {
    pb::SnapshotPiece piece;
    piece.add_receipt_blocks()->set_operation_ids(kId);
    piece.mutable_receipt_blocks(0)->set_compressed_receipts(frame);
    NamespaceState state;
    ASSERT_TRUE(state.LoadPiece(DecodedPiece(piece)).ok());
    EXPECT_EQ(GetReplyError(FindOutcome(state, kId)).code(), StatusCode::kCorrupt);
  }
}

TEST(MalformedStateTest, ReceiptAboveTheSizeLimitIsCorruptWithoutBeingDecoded) {
  for (const size_t message_mib : {25, 26}) {
    pb::ReceiptList list;
    list.add_receipts()->set_message(std::string(message_mib << 20, 'x'));
    pb::SnapshotPiece piece;
    piece.add_receipt_blocks()->set_operation_ids(kId);
    piece.mutable_receipt_blocks(0)->set_compressed_receipts(Compress(list.SerializeAsString()));
    NamespaceState state;
    ASSERT_TRUE(state.LoadPiece(DecodedPiece(piece)).ok());
    EXPECT_EQ(GetReplyError(FindOutcome(state, kId)).code(),
              message_mib == 25 ? StatusCode::kOk : StatusCode::kCorrupt);
  }
}

TEST(MalformedStateTest, UnsortedReceiptBlockIsCorrupt) {
  pb::SnapshotPiece piece;
  piece.add_receipt_blocks()->set_operation_ids(std::string(16, 'z') + kId);
  EXPECT_EQ(NamespaceState().LoadPiece(DecodedPiece(piece)).code(), StatusCode::kCorrupt);
}

}  // namespace
}  // namespace deed
