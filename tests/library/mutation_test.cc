#include <gmock/gmock.h>

#include "catalog/receipt_table.h"
#include "deed/limits.h"
#include "tests/library/node_fixture.h"

namespace deed {
namespace {

using testing::ElementsAre;

class MutationTest : public NodeFixture {
 protected:
  Outcome Commit(std::vector<Mutation> mutations, std::optional<OperationId> id = {}) {
    const Result<Outcome> outcome = node_->Commit({std::move(mutations), id, 5min});
    EXPECT_EQ(outcome.status().message(), "");
    return outcome.ok() ? *outcome : Outcome();
  }

  Part Resolve(const std::string& name) { return *node_->Resolve({kNamespace, name}); }

  // Returns the names of the parts, then the common prefixes, then "..." if the page is truncated.
  std::vector<std::string> List(ListOptions options = {}) {
    const PartPage page = *node_->ListParts(kNamespace, std::move(options));
    std::vector<std::string> entries;
    std::ranges::transform(page.parts, std::back_inserter(entries), &PartInfo::name);
    entries.insert(entries.end(), page.common_prefixes.begin(), page.common_prefixes.end());
    if (page.is_truncated) {
      entries.emplace_back("...");
    }
    return entries;
  }

  std::unique_ptr<Node> node_ = OpenNode();
};

TEST_F(MutationTest, AStatedSequenceLeavesRoomForThoseOfLaterParts) {
  Put put{.namespace_name = kNamespace, .name = "part", .is_empty = true};
  put.sequence = kMaxSequence + 1;
  EXPECT_EQ(node_->Commit({{put}}).code(), StatusCode::kInvalidArgument);
  put.sequence = kMaxSequence;
  EXPECT_EQ(Commit({put}).kind, OutcomeKind::kCommitted);
}

TEST_F(MutationTest, ConcatenateJoinsFilesAtUnevenOffsets) {
  std::string joined(5 * kMiB + 100, '\0');
  for (size_t index = 0; index < joined.size(); ++index) {
    joined[index] = static_cast<char>(index % 251);
  }
  Publish(*node_, "a", {{"data", joined.substr(0, 70)}, {"first", "1"}});
  Publish(*node_, "b", {{"data", joined.substr(70, 3 * kMiB)}});
  Publish(*node_, "c", {{"data", ""}, {"last", "2"}});
  Publish(*node_, "d", {{"data", joined.substr(70 + 3 * kMiB)}});
  const Concatenate::Source first{"a", Resolve("a").info.version};
  EXPECT_EQ(Commit({Concatenate{kNamespace, {first, {"b"}, {"c"}, {"d"}}, "a"}}).kind,
            OutcomeKind::kCommitted);
  EXPECT_THAT(List(), ElementsAre("a"));
  ExpectFiles(*node_, "a", {{"data", joined}, {"first", "1"}, {"last", "2"}});
  for (const size_t offset : {size_t{69}, size_t{70}, 2 * kMiB + 69, 3 * kMiB + 69, 5 * kMiB}) {
    EXPECT_EQ(*ReadToString(*node_, Resolve("a"), {"data", offset, 200}),
              joined.substr(offset, 200));
  }
}

TEST_F(MutationTest, RefusedConcatenateKeepsItsSources) {
  Publish(*node_, "a", {{"x", "1"}});
  Publish(*node_, "b", {{"x/y", "2"}});
  const auto get_reason = [&](std::vector<Concatenate::Source> sources, const char* to_name) {
    return Commit({Concatenate{kNamespace, std::move(sources), to_name}}).reason;
  };
  EXPECT_EQ(get_reason({{"a"}, {"b"}}, "c"), Reason::kInvalidManifest);
  EXPECT_EQ(get_reason({{"a"}, {"a"}}, "c"), Reason::kNotFound);
  EXPECT_EQ(get_reason({{"a", "9-9"}}, "c"), Reason::kVersionMismatch);
  EXPECT_EQ(get_reason({{"a"}}, "b"), Reason::kAlreadyExists);
  EXPECT_EQ(node_->Commit({{Concatenate{kNamespace, {}, "c"}}}).code(),
            StatusCode::kInvalidArgument);
  EXPECT_THAT(List(), ElementsAre("a", "b"));
}

TEST_F(MutationTest, RequireGuardsAnOverwritingClone) {
  Publish(*node_, "source", {{"x", "new"}});
  Publish(*node_, "target", {{"x", "old"}});
  const std::vector<Mutation> mutations = {
      Remove{.namespace_name = kNamespace, .name = "missing", .ignore_missing = true},
      Require{kNamespace, "target", Resolve("target").info.version},
      Clone{
          .namespace_name = kNamespace, .name = "source", .to_name = "target", .overwrite = true}};
  EXPECT_EQ(Commit(mutations).kind, OutcomeKind::kCommitted);
  ExpectFiles(*node_, "target", {{"x", "new"}});
  const Outcome second = Commit(mutations);
  EXPECT_EQ(second.reason, Reason::kVersionMismatch);
  EXPECT_EQ(second.mutation_index, 1);
}

TEST_F(MutationTest, AttributesFollowAPartOutsideItsManifestId) {
  const Attributes attributes = {{"type", "text"}};
  Put put{kNamespace, "a", *Stage(*node_, {{"x", "1"}}), {}, false, attributes};
  const Clone replacing{
      .namespace_name = kNamespace, .name = "a", .to_name = "c", .attributes = Attributes()};
  EXPECT_EQ(
      Commit({put, Clone{kNamespace, "a", "b"}, replacing, Rename{kNamespace, "b", "d"}}).kind,
      OutcomeKind::kCommitted);
  EXPECT_EQ(Resolve("d").attributes, attributes);
  EXPECT_EQ(Resolve("c").attributes, Attributes());
  EXPECT_EQ(Resolve("c").info.manifest_id, Resolve("d").info.manifest_id);
  put.attributes["large"] = std::string(kMaxAttributeBytes, 'x');
  EXPECT_EQ(node_->Commit({{put}}).code(), StatusCode::kTooLarge);
}

TEST_F(MutationTest, DelimiterGroupsNamesAndDropTakesAPrefix) {
  for (const char* name : {"a", "b/1", "b/2/x", "b/\u00e9", "b0", "c/1"}) {
    Publish(*node_, name, {});
  }
  EXPECT_THAT(List({.delimiter = "/"}), ElementsAre("a", "b0", "b/", "c/"));
  EXPECT_THAT(List({.limit = 2, .delimiter = "/"}), ElementsAre("a", "b/", "..."));
  EXPECT_THAT(List({.start_after = "b/", .limit = 2, .delimiter = "/"}), ElementsAre("b0", "c/"));
  EXPECT_THAT(List({.prefix = "b/", .delimiter = "/"}), ElementsAre("b/1", "b/\u00e9", "b/2/"));
  EXPECT_EQ(Commit({Drop{kNamespace, "b/"}}).kind, OutcomeKind::kCommitted);
  EXPECT_THAT(List(), ElementsAre("a", "b0", "c/1"));
}

TEST_F(MutationTest, IdsDerivedFromOneKeyExecuteOnce) {
  const uint64_t now_ms = node_->CreateOperationId().GetTimestampMs();
  const Put put{kNamespace, "a", *Stage(*node_, {{"x", "1"}})};
  const Outcome first = Commit({put}, OperationId::Derive(now_ms, "key"));
  for (const uint64_t time_ms : {now_ms - 5000, now_ms + 5000}) {
    const Outcome repeated = Commit({put}, OperationId::Derive(time_ms, "key"));
    EXPECT_EQ(repeated.kind, OutcomeKind::kCommitted);
    EXPECT_EQ(repeated.operation_id, first.operation_id);
  }
  EXPECT_EQ(Commit({put}, OperationId::Derive(now_ms, "other")).reason, Reason::kAlreadyExists);
}

TEST(ReceiptTableTest, FindsDerivedIdsInRestoredBlocksUntilTheyAreDropped) {
  ReceiptTable table;
  for (uint64_t time_ms = 1; time_ms <= 2000; ++time_ms) {
    pb::Receipt receipt;
    receipt.set_operation_id(
        std::string(ViewBytes(OperationId::Derive(time_ms, std::to_string(time_ms)).bytes)));
    ASSERT_TRUE(table.Insert(receipt, {}).ok());
  }
  ReceiptTable restored;
  for (const ReceiptBlockPointer& block : table.TakeSnapshot().blocks) {
    ASSERT_TRUE(restored.InsertBlock(*block).ok());
  }
  for (ReceiptTable* receipts : {&table, &restored}) {
    EXPECT_TRUE(*receipts->Find(OperationId::Derive(9000, "7")));
    receipts->DropBefore(600);
    EXPECT_FALSE(*receipts->Find(OperationId::Derive(9000, "7")));
    EXPECT_TRUE(*receipts->Find(OperationId::Derive(9000, "600")));
  }
}

}  // namespace
}  // namespace deed
