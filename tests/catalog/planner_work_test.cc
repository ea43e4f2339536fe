// The work of a transaction, not its number of mutations, decides where it is planned.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "catalog/manifest.h"
#include "catalog/planner.h"

namespace deed {
namespace {

class PlannerWorkTest : public testing::Test {
 protected:
  void AddParts(const std::string& prefix, int part_count, int file_count) {
    pb::FileList files;
    for (int index = 0; index < file_count; ++index) {
      pb::File& file = *files.add_files();
      file.set_path(fmt::format("column_{}", index));
      file.add_extents()->set_hash(std::string(32, 'h'));
    }
    pb::Part part;
    *part.mutable_content() = *BuildContent(files, {pb::Span()});
    for (int index = 0; index < part_count; ++index) {
      part.set_name(fmt::format("{}{}", prefix, index));
      ASSERT_TRUE(table_.Insert(SerializePart(part)).ok());
    }
  }

  static pb::Operation CreateOperation(pb::Mutation::Type type, const std::string& prefix,
                                       int count, bool removes_file = false) {
    pb::Operation operation;
    const bool has_name = type != pb::Mutation::DROP && type != pb::Mutation::SNAPSHOT;
    for (int index = 0; index < count; ++index) {
      pb::Mutation& mutation = *operation.add_mutations();
      mutation.set_type(type);
      mutation.set_source_namespace("table");
      mutation.set_source_name(has_name ? prefix + std::to_string(index) : prefix);
      mutation.add_sources()->set_name(mutation.source_name());
      mutation.set_target_namespace("copy");
      mutation.set_target_name(std::to_string(index));
      if (removes_file) {
        mutation.add_remove_paths("column_0");
      }
    }
    return operation;
  }

  bool IsSmall(const pb::Operation& operation) const {
    const PlannerInput input{
        .home = "copy",
        .namespaces = {{"copy", {.term = 1}},
                       {"table", {.term = 1, .parts = table_, .last_index = 1}}},
        .max_parts_per_change = 100};
    EXPECT_EQ(PlanOperation(operation, input).back().header.receipt().refusal(), pb::Receipt::NONE);
    return PlanSmallOperation(operation, input).has_value();
  }

  PartTable table_;
};

TEST_F(PlannerWorkTest, LargeManifestsExceedTheBudgetWithFewMutations) {
  AddParts("narrow", 50, 10);
  AddParts("wide", 50, 2000);
  for (const auto type : {pb::Mutation::CLONE, pb::Mutation::RENAME, pb::Mutation::REMOVE}) {
    EXPECT_TRUE(IsSmall(CreateOperation(type, "narrow", 50)));
    EXPECT_TRUE(IsSmall(CreateOperation(type, "wide", 4)));
    EXPECT_FALSE(IsSmall(CreateOperation(type, "wide", 50)));
  }
  for (const auto type : {pb::Mutation::CLONE, pb::Mutation::CONCATENATE}) {
    EXPECT_TRUE(IsSmall(CreateOperation(type, "narrow", 50, /*removes_file=*/true)));
    EXPECT_FALSE(IsSmall(CreateOperation(type, "wide", 4, /*removes_file=*/true)));
  }
  EXPECT_TRUE(IsSmall(CreateOperation(pb::Mutation::REQUIRE, "wide", 50)));
  EXPECT_TRUE(IsSmall(CreateOperation(pb::Mutation::DROP, "wide", 1)));  // It is deferred.
  EXPECT_FALSE(IsSmall(CreateOperation(pb::Mutation::DROP, "wide", 2)));
}

TEST_F(PlannerWorkTest, DropCountsOnlyThePartsWithItsPrefix) {
  AddParts("few", 3, 1);
  AddParts("many", 200, 1);
  // Two drops in one namespace are not deferred.
  EXPECT_TRUE(IsSmall(CreateOperation(pb::Mutation::DROP, "few", 2)));
  EXPECT_FALSE(IsSmall(CreateOperation(pb::Mutation::DROP, "many", 2)));
  EXPECT_FALSE(IsSmall(CreateOperation(pb::Mutation::SNAPSHOT, "", 1)));
}

TEST_F(PlannerWorkTest, ViewIsUnaffectedByLaterChanges) {
  AddParts("a", 2, 1);
  const PartTable view = table_;
  EXPECT_EQ(&view.map(), &table_.map());
  EXPECT_NE(table_.Extract("a0"), nullptr);
  AddParts("b", 1, 1);
  EXPECT_NE(view.FindResident("a0"), nullptr);
  EXPECT_EQ(view.FindResident("b0"), nullptr);
  EXPECT_EQ(table_.FindResident("a0"), nullptr);
}

}  // namespace
}  // namespace deed
