#include "catalog/namespace_state.h"

#include <gtest/gtest.h>

#include <random>

#include "catalog/horizon.h"
#include "catalog/manifest.h"
#include "tests/catalog/snapshot_pieces.h"

namespace deed {
namespace {

constexpr uint64_t kRetentionMs = 900'000;

OperationId CreateId(uint64_t timestamp_ms, uint8_t suffix = 0) {
  std::array<uint8_t, 16> bytes{};
  bytes.back() = suffix;
  return OperationId::Create(timestamp_ms, bytes);
}

void AddReceipt(NamespaceState& state, const OperationId& id, uint64_t sequence = 0) {
  pb::Change change;
  change.mutable_receipt()->set_operation_id(std::string(ViewBytes(id.bytes)));
  change.mutable_receipt()->set_message(id.ToString());
  pb::Slot slot;
  slot.set_sequence(sequence);
  ASSERT_TRUE(state.Apply(change, slot).ok());
}

NamespaceState Reload(const NamespaceState& state) {
  NamespaceState loaded;
  for (const std::string& bytes : EncodePieces(state.TakeSnapshot())) {
    pb::SnapshotPiece piece;
    EXPECT_TRUE(piece.ParseFromString(bytes));
    EXPECT_TRUE(loaded.LoadPiece(DecodedPiece(std::move(piece))).ok());
  }
  return loaded;
}

void Serve(NamespaceState& state, ServiceHistory& service, uint64_t start_ms, uint64_t end_ms) {
  for (uint64_t now_ms = start_ms; now_ms < end_ms; now_ms += 1000) {
    service.RecordService(now_ms, now_ms);
    if (pb::Change change; PlanExpiry(state, service.GetExpiryLimitMs(now_ms), change)) {
      ASSERT_TRUE(state.Apply(change, {}).ok());
    }
  }
}

TEST(NamespaceStateTest, FindsEachReceiptInOverlappingBlocksAndAfterASnapshot) {
  std::mt19937 random(1);
  NamespaceState state;
  std::vector<OperationId> ids;
  for (uint64_t index = 0; index < 5000; ++index) {
    ids.push_back(CreateId(index + 5000 * (random() % 3)));
    AddReceipt(state, ids.back(), index);
  }
  ASSERT_GT(state.receipts().TakeSnapshot().blocks.size(), 5);
  const NamespaceState loaded = Reload(state);
  for (uint64_t index = 0; index < ids.size(); index += 7) {
    const std::optional<pb::Receipt> receipt = *loaded.receipts().Find(ids[index]);
    ASSERT_TRUE(receipt);
    EXPECT_EQ(receipt->operation_id(), ViewBytes(ids[index].bytes));
    EXPECT_EQ(receipt->message(), ids[index].ToString());
    EXPECT_EQ(receipt->slot().sequence(), index);
    EXPECT_FALSE(*loaded.receipts().Find(CreateId(ids[index].GetTimestampMs(), 1)));
  }
}

TEST(NamespaceStateTest, SnapshotKeepsSmallAndLargeManifestsAcrossPieces) {
  NamespaceState state;
  pb::Change change;
  for (int index = 0; index < 200; ++index) {
    pb::Part& part = *change.add_added();
    part.set_name(std::to_string(index));
    part.mutable_content()->set_files(std::string(index * index, 'x'));
    part.mutable_content()->add_spans()->set_offset(index);
  }
  ASSERT_TRUE(state.Apply(change, {}).ok());
  EXPECT_GT(EncodePieces(state.TakeSnapshot()).size(), 1);
  const NamespaceState loaded = Reload(state);
  for (const pb::Part& part : change.added()) {
    EXPECT_EQ(loaded.FindPart(part.name())->bytes(), part.SerializeAsString());
  }
}

// Another copy of the operation may have been executed and archived during the read (S32).
TEST(OutcomeSearchTest, ReadsARunThatWasAddedDuringTheSearch) {
  NamespaceState state;
  const auto add_run = [&](uint64_t offset) {
    pb::Change change;
    pb::ReceiptRun& run = *change.mutable_receipt_edit()->add_added_runs();
    run.mutable_span()->set_object_id(ObjectId::ForPack(1, {}).encoded());
    run.mutable_span()->set_offset(offset);
    run.mutable_span()->set_size(2);
    run.set_index_size(1);
    run.set_max_time_ms(9);
    return state.Apply(change, {});
  };
  pb::Operation operation;
  operation.set_operation_id(std::string(ViewBytes(CreateId(5).bytes)));
  OutcomeSearch search(operation);
  for (const uint64_t offset : {0, 2}) {
    ASSERT_TRUE(add_run(offset).ok());
    ASSERT_FALSE(search.FindOutcome(state));
    ASSERT_EQ(search.pending_runs().size(), 1);
    EXPECT_EQ(search.pending_runs()[0]->span().offset(), offset);
    ASSERT_TRUE(search.RecordBlock(*search.pending_runs()[0], nullptr).ok());
  }
  EXPECT_EQ(search.FindOutcome(state).value_or(pb::Reply()).code(), pb::Reply::NO_RECEIPT);
}

TEST(HorizonTest, ClockJumpDoesNotShortenRetentionOrPassTheNewestReceipt) {
  constexpr uint64_t kStartMs = 1'000'000'000;
  NamespaceState state;
  ServiceHistory service(kRetentionMs);
  AddReceipt(state, CreateId(kStartMs));
  Serve(state, service, kStartMs, kStartMs + kRetentionMs / 2);
  Serve(state, service, 2 * kStartMs, 2 * kStartMs + kRetentionMs / 2);
  EXPECT_TRUE(*state.receipts().Find(CreateId(kStartMs)));
  Serve(state, service, 3 * kStartMs, 3 * kStartMs + 2 * kRetentionMs);
  EXPECT_EQ(state.receipts().unarchived_bytes(), 0);
  EXPECT_EQ(state.horizon().horizon_ms(), kStartMs + 1);
}

void AddLateReceipt(NamespaceState& state, const OperationId& id, uint64_t now_ms) {
  pb::Change change;
  change.mutable_receipt()->set_operation_id(std::string(ViewBytes(id.bytes)));
  PlanLateReceipt(state.horizon(), now_ms, kRetentionMs, change);
  ASSERT_TRUE(state.Apply(change, {}).ok());
}

TEST(HorizonTest, ASlowClientDelaysTheExpiryByTheErrorOfItsClock) {
  constexpr uint64_t kStartMs = 1'000'000'000;
  constexpr uint64_t kErrorMs = kRetentionMs / 2;
  NamespaceState state;
  ServiceHistory service(kRetentionMs);
  uint64_t now_ms = kStartMs;
  for (; now_ms < kStartMs + 5 * kRetentionMs; now_ms += 1000) {
    AddLateReceipt(state, CreateId(now_ms - kErrorMs), now_ms);
    Serve(state, service, now_ms, now_ms + 1);
    const uint64_t commit_time_ms = std::max(kStartMs, now_ms - kRetentionMs);
    ASSERT_TRUE(*state.receipts().Find(CreateId(commit_time_ms - kErrorMs)));
    ASSERT_LE(state.horizon().late_receipts_size(), 20);
  }
  state = Reload(state);
  EXPECT_TRUE(*state.receipts().Find(CreateId(now_ms - kRetentionMs - kErrorMs)));
  EXPECT_FALSE(*state.receipts().Find(CreateId(now_ms - 3 * kRetentionMs)));
  Serve(state, service, now_ms, now_ms + 2 * kRetentionMs);
  EXPECT_EQ(state.receipts().unarchived_bytes(), 0);
  EXPECT_EQ(state.horizon().late_receipts_size(), 0);
}

TEST(HorizonTest, ALogTimeFromWrongClocksKeepsNoReceipt) {
  NamespaceState state;
  AddLateReceipt(state, CreateId(5000), /*now_ms=*/1'000'000'000);
  pb::Change change;
  ASSERT_TRUE(PlanExpiry(state, 9000, change, /*max_log_time_ms=*/9000 + 2 * kRetentionMs));
  ASSERT_TRUE(state.Apply(change, {}).ok());
  EXPECT_FALSE(*state.receipts().Find(CreateId(5000)));
}

TEST(HorizonTest, ReceiptsExpireAWeekLateWithoutService) {
  constexpr uint64_t kWeekMs = uint64_t{7} * 24 * 3'600'000;
  EXPECT_EQ(ServiceHistory(kRetentionMs).GetFinalExpiryLimitMs(kWeekMs + kRetentionMs + 5), 5);
}

TEST(HorizonTest, ClocksThatAreBehindDoNotLowerAHorizonOfThisFormat) {
  NamespaceState state;
  pb::Change old_format;
  old_format.mutable_horizon()->add_service_times_ms(1);
  ASSERT_TRUE(state.Apply(old_format, {}).ok());
  AddReceipt(state, CreateId(5000));
  pb::Change change;
  ASSERT_TRUE(PlanExpiry(state, 9000, change));
  EXPECT_FALSE(RevokeFutureHorizon(change.horizon(), 2, 1));
}

TEST(ManifestTest, IdDependsOnPathsAndContentButNotOnOrderOrLocations) {
  const auto build = [](const std::vector<std::string>& paths, char hash, uint64_t offset) {
    pb::FileList files;
    for (const std::string& path : paths) {
      pb::File& file = *files.add_files();
      file.set_path(path);
      file.add_extents()->set_hash(std::string(32, hash));
      file.mutable_extents(0)->set_offset(offset);
    }
    return BuildContent(files, {pb::Span()});
  };
  const std::string id = build({"a", "b"}, 'x', 0)->manifest_id();
  EXPECT_EQ(build({"b", "a"}, 'x', 7)->manifest_id(), id);
  EXPECT_NE(build({"a", "c"}, 'x', 0)->manifest_id(), id);
  EXPECT_NE(build({"a", "b"}, 'y', 0)->manifest_id(), id);
  EXPECT_EQ(build({"a", "a"}, 'x', 0).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(build({"a", "a.b", "a/b"}, 'x', 0).code(), StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace deed
