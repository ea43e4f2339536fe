// A small request must not make the leader copy manifests without bound.
#include <gtest/gtest.h>

#include "catalog/planner.h"

namespace deed {
namespace {

// Plans `count` copies of a namespace whose only part has 16 MiB of attributes.
pb::Receipt::Refusal PlanCopies(pb::Mutation::Type type, int count) {
  pb::Change change;
  change.add_added()->set_name("part");
  change.mutable_added(0)->add_attributes()->set_value(std::string(size_t{16} << 20, 'x'));
  const auto source = std::make_shared<NamespaceState>();
  EXPECT_TRUE(source->Apply(change, {}).ok());
  PlannerInput input{
      .home = "0", .namespaces = {{"source", {1, source}}}, .max_parts_per_change = 1};
  pb::Operation operation;
  for (int index = 0; index < count; ++index) {
    pb::Mutation& mutation = *operation.add_mutations();
    mutation.set_type(type);
    mutation.set_source_namespace("source");
    mutation.set_source_name("part");
    mutation.set_target_namespace(std::to_string(index));
    mutation.set_target_name("copy");
    input.namespaces[mutation.target_namespace()] = {1, std::make_shared<NamespaceState>()};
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
