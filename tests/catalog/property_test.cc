// Seeded transactions through the planner, the state machine and snapshots, against CatalogModel.
#include <gtest/gtest.h>

#include <array>
#include <random>
#include <set>

#include "catalog/manifest.h"
#include "catalog/planner.h"
#include "catalog/queries.h"
#include "catalog/version.h"
#include "log/reference_deltas.h"
#include "tests/catalog/catalog_model.h"
#include "tests/catalog/snapshot_pieces.h"

namespace deed {
namespace {

constexpr std::array kNamespaces{"a", "b", "c"};
constexpr std::array kNames{"p", "p1", "p2", "q", "q1"};
constexpr std::array kPaths{"x", "y", "z"};
// Enough for receipts to move into compressed runs.
constexpr uint64_t kOperationCount = 3500;

class CatalogPropertyTest : public testing::TestWithParam<uint64_t> {
 protected:
  CatalogPropertyTest() {
    for (const char* name : kNamespaces) {
      states_[name] = std::make_shared<NamespaceState>();
    }
  }

  bool DrawOneIn(uint64_t count) { return random_() % count == 0; }
  std::string DrawFrom(const auto& values) { return values[random_() % values.size()]; }

  // The hash of each extent is the id of its object, so a wrong span index shows.
  pb::Content DrawContent() {
    pb::FileList files;
    std::vector<pb::Span> spans;
    for (const char* path : kPaths) {
      if (DrawOneIn(2)) {
        pb::File& file = *files.add_files();
        file.set_path(path);
        pb::Extent& extent = *file.add_extents();
        extent.set_hash(ObjectId::ForPack(random_() % 20, {}).encoded());
        extent.set_span_index(spans.size());
        spans.emplace_back().set_object_id(extent.hash());
        spans.back().set_size(1 + random_() % 100);
      }
    }
    return *BuildContent(files, spans);
  }

  void DrawCondition(const std::string& namespace_name, const std::string& name, auto& condition) {
    if (DrawOneIn(3)) {
      const PartPointer part = states_[namespace_name]->FindPart(name);
      condition.set_if_version(part && !DrawOneIn(4) ? FormatVersion(part->version()) : "1-1");
    }
  }

  pb::Mutation DrawMutation(bool is_first) {
    pb::Mutation mutation;
    // The model lacks `if_owner_prefix`, and so the types from CONDITIONAL_DROP on.
    auto type = static_cast<pb::Mutation::Type>(random_() % pb::Mutation::CONDITIONAL_DROP);
    // The order of a snapshot's versions is unspecified if earlier mutations changed its source.
    type = DrawOneIn(3) || (type == pb::Mutation::SNAPSHOT && !is_first) ? pb::Mutation::PUT : type;
    mutation.set_type(type);
    if (type != pb::Mutation::PUT) {
      mutation.set_source_namespace(DrawFrom(kNamespaces));
      mutation.set_source_name(type == pb::Mutation::DROP && DrawOneIn(2) ? "" : DrawFrom(kNames));
      mutation.set_ignore_missing(type == pb::Mutation::REMOVE && DrawOneIn(2));
      DrawCondition(mutation.source_namespace(), mutation.source_name(), mutation);
    }
    if (!std::set{pb::Mutation::REMOVE, pb::Mutation::REQUIRE, pb::Mutation::DROP}.contains(type)) {
      DrawTarget(mutation);
    }
    for (int count = 0; type == pb::Mutation::CONCATENATE && count < 2; ++count) {
      pb::Mutation::Source& source = *mutation.add_sources();
      source.set_name(DrawFrom(kNames));
      DrawCondition(mutation.source_namespace(), source.name(), source);
    }
    return mutation;
  }

  void DrawTarget(pb::Mutation& mutation) {
    const bool is_put = mutation.type() == pb::Mutation::PUT;
    const bool is_clone = mutation.type() == pb::Mutation::CLONE;
    mutation.set_target_namespace(DrawFrom(kNamespaces));
    mutation.set_target_name(DrawFrom(kNames));
    mutation.set_overwrite((is_put || is_clone) && DrawOneIn(2));
    if (is_put && !mutation.overwrite()) {
      DrawCondition(mutation.target_namespace(), mutation.target_name(), mutation);
    }
    if (is_put || (is_clone && DrawOneIn(2))) {
      mutation.set_has_upload(true);
      *mutation.mutable_content() = DrawContent();
    }
    if (is_clone && DrawOneIn(3)) {
      mutation.add_remove_paths(DrawFrom(kPaths));
    }
  }

  void ExecuteRandomOperation(uint64_t sequence) {
    pb::Operation operation;
    operation.set_operation_id(std::string(ViewBytes(OperationId::Create(sequence, {}).bytes)));
    operation.set_owner("server " + std::to_string(sequence));
    for (uint64_t count = DrawOneIn(2) ? 1 : 1 + random_() % 4; count > 0; --count) {
      operation.mutable_mutations()->Add(DrawMutation(operation.mutations().empty()));
    }
    PlannerInput input{.home = *GetMutatedNamespaces(operation).begin(),
                       .max_parts_per_change = static_cast<int>(1 + random_() % 3)};
    for (const auto& [name, state] : states_) {
      input.namespaces[name] = {
          .term = 1, .parts = state->part_table(), .last_index = state->last_index()};
    }
    pb::Slot slot;
    slot.set_sequence(sequence);
    std::string logged_bytes;
    for (const Change& change : PlanOperation(operation, input)) {
      ASSERT_TRUE(states_[change.header.namespace_name()]->Apply(change, slot).ok());
      AppendField(pb::Segment::kChangesFieldNumber, change, logged_bytes);
    }
    pb::Segment segment;
    ASSERT_TRUE(segment.ParseFromString(logged_bytes));
    for (const pb::Change& change : segment.changes()) {
      references_.AddChange(change);
    }
    outcomes_.push_back({input.home, operation.operation_id(), model_.Execute(operation)});
    CheckReceipt(sequence);
  }

  void CheckReceipt(uint64_t sequence) {
    const ExpectedOutcome& expected = outcomes_[sequence];
    const pb::Reply reply = FindOutcome(*states_[expected.home], expected.operation_id);
    ASSERT_EQ(reply.code(), pb::Reply::OK);
    ASSERT_EQ(reply.receipt().refusal(), expected.refusal);
    ASSERT_EQ(reply.receipt().slot().sequence(), sequence);
  }

  void CheckParts() {
    for (const auto& [namespace_name, state] : states_) {
      std::map<std::string, ModelPart> parts;
      for (const auto& [name, part] : state->parts()) {
        const pb::Part decoded = part->Decode();
        parts[decoded.name()] = {decoded.version().index(), decoded.owner(),
                                 DecodeModelFiles(decoded.content()),
                                 part->GetFields().GetSequence()};
      }
      ASSERT_TRUE(parts == model_.namespaces[namespace_name].parts) << namespace_name;
    }
  }

  // The sum of all deltas is one reference for each extent of each bound or dropped part.
  void CheckReferences() {
    std::map<std::string, std::pair<int64_t, int64_t>> expected;
    for (const auto& [namespace_name, state] : states_) {
      PartTable::ResidentCursor cursor(state->part_table(), /*includes_dropped=*/true);
      while (const PartPointer* part = cursor.Next()) {
        const pb::Content content = (*part)->DecodeContent();
        const Result<pb::FileList> files = DecodeFiles(content);
        for (const pb::File& file : files->files()) {
          for (const pb::Extent& extent : file.extents()) {
            const pb::Span& span = content.spans(static_cast<int>(extent.span_index()));
            ASSERT_EQ(span.object_id(), extent.hash());
            expected[extent.hash()].first += 1;
            expected[extent.hash()].second += static_cast<int64_t>(span.size());
          }
        }
      }
    }
    for (const auto& [object_id, delta] : references_.entries()) {
      ASSERT_EQ(std::pair(delta.count(), delta.referenced_bytes()), expected[object_id]);
    }
    ASSERT_EQ(expected.size(), references_.entries().size());
  }

  void ReloadFromSnapshot(const std::string& namespace_name) {
    auto loaded = std::make_shared<NamespaceState>();
    for (const std::string& bytes : EncodePieces(states_[namespace_name]->TakeSnapshot())) {
      pb::SnapshotPiece piece;
      ASSERT_TRUE(piece.ParseFromString(bytes));
      ASSERT_TRUE(loaded->LoadPiece(DecodedPiece(std::move(piece))).ok());
    }
    states_[namespace_name] = std::move(loaded);
  }

  struct ExpectedOutcome {
    std::string home;
    std::string operation_id;
    pb::Receipt::Refusal refusal;
  };

  std::mt19937_64 random_{GetParam()};
  std::map<std::string, std::shared_ptr<NamespaceState>> states_;
  ReferenceDeltas references_;
  CatalogModel model_;
  std::vector<ExpectedOutcome> outcomes_;
};

TEST_P(CatalogPropertyTest, PartsReceiptsAndReferencesMatchTheModel) {
  for (uint64_t sequence = 0; sequence < kOperationCount; ++sequence) {
    SCOPED_TRACE(sequence);
    ASSERT_NO_FATAL_FAILURE(ExecuteRandomOperation(sequence));
    if (DrawOneIn(100)) {
      ASSERT_NO_FATAL_FAILURE(ReloadFromSnapshot(DrawFrom(kNamespaces)));
    }
    ASSERT_NO_FATAL_FAILURE(CheckParts());
    ASSERT_NO_FATAL_FAILURE(CheckReferences());
    ASSERT_NO_FATAL_FAILURE(CheckReceipt(random_() % outcomes_.size()));
  }
  EXPECT_FALSE(states_["a"]->receipts().TakeSnapshot().blocks.empty());
  for (const auto refusal : {pb::Receipt::NONE, pb::Receipt::ALREADY_EXISTS, pb::Receipt::NOT_FOUND,
                             pb::Receipt::VERSION_MISMATCH}) {
    EXPECT_GT(std::ranges::count(outcomes_, refusal, &ExpectedOutcome::refusal), 100);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CatalogPropertyTest, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace deed
