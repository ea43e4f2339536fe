// A small request must not make the leader copy manifests without bound.
#include <gtest/gtest.h>

#include "catalog/planner.h"

namespace deed {
namespace {

// Plans `count` copies of a namespace whose only part has 16 MiB of attributes.
pb::Receipt::Refusal PlanCopies(pb::Mutation::Type type, int count) {
  pb::Part part;
  part.set_name("part");
  part.add_attributes()->set_value(std::string(size_t{16} << 20, 'x'));
  NamespaceView source{.term = 1, .last_index = 1};
  EXPECT_TRUE(source.parts.Insert(SerializePart(part)).ok());
  PlannerInput input{.home = "0", .namespaces = {{"source", source}}, .max_parts_per_change = 1};
  pb::Operation operation;
  for (int index = 0; index < count; ++index) {
    pb::Mutation& mutation = *operation.add_mutations();
    mutation.set_type(type);
    mutation.set_source_namespace("source");
    mutation.set_source_name("part");
    mutation.set_target_namespace(std::to_string(index));
    mutation.set_target_name("copy");
    input.namespaces[mutation.target_namespace()] = {.term = 1};
  }
  return PlanOperation(operation, input).back().header.receipt().refusal();
}

TEST(PlannerLimitTest, AttributesOfClonesCount) {
  EXPECT_EQ(PlanCopies(pb::Mutation::CLONE, 7), pb::Receipt::NONE);
  EXPECT_EQ(PlanCopies(pb::Mutation::CLONE, 8), pb::Receipt::INVALID_MANIFEST);
}

TEST(PlannerLimitTest, SnapshotsAfterTheFirstCount) {
  EXPECT_EQ(PlanCopies(pb::Mutation::SNAPSHOT, 32), pb::Receipt::NONE);
  EXPECT_EQ(PlanCopies(pb::Mutation::SNAPSHOT, 33), pb::Receipt::INVALID_MANIFEST);
}

}  // namespace
}  // namespace deed
