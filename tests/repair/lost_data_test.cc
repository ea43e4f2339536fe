// A repair removes only the parts and receipts that it has just found unreadable (S74).
#include "tests/repair/repair_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class LostDataTest : public ::testing::Test, public RepairCluster {
 protected:
  // Publishes "lost" and "intact" in "table", and deletes the blob of the former.
  sim::SimNode& StartNodeWithLostBlob() {
    sim::SimNode& node = cluster.StartNode("node");
    EXPECT_THAT(Publish(node, "table", "lost", blob_content_), IsCommitted());
    EXPECT_THAT(Publish(node, "table", "intact"), IsCommitted());
    DeleteObjects(GetObjects().ListKeys("blobs/"));
    return node;
  }

  // Returns a repair that has found the blob missing, and has not looked for its parts yet.
  std::unique_ptr<sim::RepairProcess> StartRepairAndFindBlobMissing() {
    auto repair = StartRepair(kDiscard);
    repair->PauseAt([](const sim::StoreEvent& event) {
      return event.is_reply && event.key.starts_with("blobs/") &&
             event.code == StatusCode::kMissingObject;
    });
    EXPECT_FALSE(repair->RunUntilPaused());
    return repair;
  }

  // Returns a repair that has listed its losses, and is starting its node.
  std::unique_ptr<sim::RepairProcess> StartRepairAndListLosses() {
    auto repair = StartRepair(kDiscard);
    repair->PauseAt([has_read_blob = false](const sim::StoreEvent& event) mutable {
      has_read_blob = has_read_blob || event.key.starts_with("blobs/");
      return has_read_blob && event.key == kPoolKey;
    });
    EXPECT_FALSE(repair->RunUntilPaused());
    return repair;
  }

  // Stores the parts "a", "b" and "c" in one segment below the floor. Returns its key.
  std::string StoreThreePartsInOneObject() {
    sim::SimNode& node = cluster.StartNode("node");
    Transaction transaction;
    for (const char* name : {"a", "b", "c"}) {
      transaction.mutations.emplace_back(CreatePut(node, "table", name, std::string(500, *name)));
    }
    const auto keys = RecordSegments(node, [&] { return Commit(node, std::move(transaction)); });
    cluster.CloseNode(node);
    sim::SimNode& actor = cluster.StartNode("actor");
    EXPECT_TRUE(actor.Run(actor.core().RunCollector({}, kNoDeadline)).ok());
    cluster.CloseNode(actor);
    return keys.at(0);
  }

  void Truncate(const std::string& key, size_t size) {
    ASSERT_TRUE(GetObjects().Overwrite(key, GetObjects().Get(key)->body.Subcord(0, size)).ok());
  }

  const std::string blob_content_ = std::string(2048, 'x');
};

TEST_F(LostDataTest, TruncatedObjectLosesOnlyThePartsThatItLacks) {
  Truncate(StoreThreePartsInOneObject(), 1200);
  EXPECT_THAT(GetLostNames(Repair()), ElementsAre("table/c"));
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("table/c"));
  EXPECT_THAT(ListStoredNames("table"), ElementsAre("a", "b"));
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(LostDataTest, TrailerIsNotAppendedToAReplyThatWasDamagedInTransit) {
  sim::SimNode& node = cluster.StartNode("node");
  ASSERT_THAT(Publish(node, "table", "part", blob_content_), IsCommitted());
  const std::string key = GetObjects().ListKeys("blobs/").at(0);
  Truncate(key, GetObjects().Get(key)->body.size() - kTrailerBytes);
  const auto repair = StartRepair();
  // The first read of the whole object gets a flipped bit.
  bool has_injected = false;
  repair->PauseAt([&](const sim::StoreEvent& event) {
    if (event.key == key && event.is_bulk_read && !event.is_reply &&
        !std::exchange(has_injected, true)) {
      cluster.server().SetFaults({{.key_prefix = key, .corrupt_read = 1}});
    } else if (event.key == key && event.is_reply) {
      cluster.server().SetFaults({});
    }
    return false;
  });
  ASSERT_TRUE(repair->RunUntilPaused());
  EXPECT_TRUE(has_injected);
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(LostDataTest, KeepsAPartWhoseUploadHasRestoredTheBlobDuringTheCheck) {
  sim::SimNode& node = StartNodeWithLostBlob();
  ASSERT_THAT(FindProblems(), SizeIs(1));
  RunFor(2min);  // The node reads the list of damaged blobs.
  const auto repair = StartRepairAndFindBlobMissing();
  ASSERT_THAT(Publish(node, "table", "new", blob_content_), IsCommitted());
  EXPECT_THAT(FinishRepair(*repair).losses, IsEmpty());
  EXPECT_THAT(ListNames(node, "table"), ElementsAre("intact", "lost", "new"));
}

TEST_F(LostDataTest, KeepsAPartWhoseBlobIsRestoredAfterTheCheck) {
  sim::SimNode& node = cluster.StartNode("node");
  ASSERT_THAT(Publish(node, "table", "part", blob_content_), IsCommitted());
  const std::string key = GetObjects().ListKeys("blobs/").at(0);
  const Cord body = GetObjects().Get(key)->body;
  DeleteObjects({key});
  const auto repair = StartRepairAndListLosses();
  ASSERT_TRUE(GetObjects().Overwrite(key, body).ok());
  EXPECT_THAT(FinishRepair(*repair).losses, IsEmpty());
  EXPECT_THAT(ListNames(node, "table"), ElementsAre("part"));
}

TEST_F(LostDataTest, RemovesALostPartThatIsRenamedAfterTheCheck) {
  sim::SimNode& node = StartNodeWithLostBlob();
  const auto repair = StartRepairAndListLosses();
  ASSERT_THAT(Commit(node, {{Rename{"table", "lost", "renamed", "other"}}}), IsCommitted());
  const RepairReport report = FinishRepair(*repair);
  EXPECT_THAT(GetLostNames(report), ElementsAre("other/renamed"));
  EXPECT_THAT(report.remaining_problems, IsEmpty());
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(LostDataTest, RemovesALostDroppedPartAndKeepsTheUndoOfTheOthers) {
  sim::SimNode& node = StartNodeWithLostBlob();
  const Outcome drop = Commit(node, {{Drop{"table"}}});
  EXPECT_THAT(GetLostNames(Repair()), ElementsAre("table/lost"));
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("table/lost"));
  EXPECT_THAT(FindProblems(), IsEmpty());

  const Result<RestoreReport> point = node.Run(node.core().FindRestorePoint(
      {.namespace_name = "table", .to_namespace = "table", .before = drop.operation_id}));
  ASSERT_TRUE(point.ok()) << point.status().message();
  const Result<PartPage> page =
      node.Run(node.core().ListParts("table", {.revision = point->revision}, kNoDeadline));
  ASSERT_TRUE(page.ok()) << page.status().message();
  ASSERT_THAT(page->parts, SizeIs(1));
  EXPECT_EQ(page->parts[0].name, "intact");
}

TEST_F(LostDataTest, ViewOfALostPartKeepsItsIntactPartsUnderAnotherRevision) {
  GetConfig().options.collector.retention = 1s;
  sim::SimNode& node = StartNodeWithLostBlob();
  const Result<View> view = node.Run(node.core().OpenView({"table", 60min}));
  ASSERT_TRUE(view.ok());
  ASSERT_THAT(Commit(node, {{Remove{"table", "intact"}}}), IsCommitted());
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("table/lost"));
  EXPECT_THAT(FindProblems(), IsEmpty());
  ASSERT_THAT(Publish(node, "table", "later"), IsCommitted());
  RunFor(10min);

  const auto list = [&](const std::string& revision) {
    return node.Run(node.core().ListParts("table", {.revision = revision}, kNoDeadline));
  };
  EXPECT_EQ(list(view->revision).code(), StatusCode::kExpired);
  const Result<View> renewed = node.Run(node.core().RenewView({"table", view->id}));
  ASSERT_TRUE(renewed.ok()) << renewed.status().message();
  const Result<PartPage> page = list(renewed->revision);
  ASSERT_TRUE(page.ok()) << page.status().message();
  ASSERT_THAT(page->parts, SizeIs(1));
  EXPECT_TRUE(node.Run(node.Fetch({"table", "intact", page->parts[0].version})).ok());
}

TEST_F(LostDataTest, DiscardsALostReceiptRun) {
  GetConfig().tuning.leader.receipts.archive_interval = 1s;
  GetConfig().tuning.leader.receipts.min_bytes_per_run = 1;
  sim::SimNode& node = cluster.StartNode("first");
  const Transaction removal{{Remove{"table", "part", {}, /*ignore_missing=*/true}},
                            node.core().CreateOperationId()};
  ASSERT_THAT(Commit(node, removal), IsCommitted());
  RunFor(3s);
  ASSERT_THAT(GetObjects().ListKeys("packs/"), SizeIs(1));
  DeleteObjects(GetObjects().ListKeys("packs/"));
  EXPECT_THAT(Repair().remaining_problems, SizeIs(1));
  EXPECT_THAT(Repair({.verify_data = true}).remaining_problems, SizeIs(1));

  EXPECT_THAT(Repair(kDiscard).losses, SizeIs(1));
  EXPECT_THAT(FindProblems(), IsEmpty());
  sim::SimNode& other = cluster.StartNode("second");
  EXPECT_EQ(Commit(other, removal).reason, Reason::kBelowHorizon);
  EXPECT_THAT(Publish(other, "table", "part"), IsCommitted());
}

TEST_F(LostDataTest, FindsALostBlobOfARoundAfterThePin) {
  GetConfig().options.collector = {.interval = 1s};
  sim::SimNode& node = cluster.StartNode("node");
  ASSERT_THAT(Publish(node, "table", "first"), IsCommitted());
  const auto repair = StartRepair({.is_dry_run = true});
  repair->PauseAt([](const sim::StoreEvent& event) {
    return event.method == StoreMethod::kList && event.key.starts_with("packs/");
  });
  ASSERT_FALSE(repair->RunUntilPaused());
  RunFor(10s);
  ASSERT_THAT(Publish(node, "table", "lost", blob_content_), IsCommitted());
  DeleteObjects(GetObjects().ListKeys("blobs/"));
  EXPECT_THAT(GetLostNames(FinishRepair(*repair)), ElementsAre("table/lost"));
}

}  // namespace
}  // namespace deed
