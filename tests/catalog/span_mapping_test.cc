#include <gtest/gtest.h>

#include "format/change.h"

namespace deed {
namespace {

PartPointer CreateMappedPart(const std::string& name, const std::string& object_id,
                             char file_byte) {
  pb::Part part;
  part.set_name(name);
  part.mutable_version()->set_index(1);
  part.mutable_content()->set_files(std::string(1000, file_byte));
  part.mutable_content()->add_spans()->set_object_id(object_id);
  return SerializePart(part);
}

TEST(SpanMappingTest, RelocationStoresAnUnchangedFileListOnce) {
  Change change{.removed = {CreateMappedPart("a", "old", 'x'), CreateMappedPart("b", "old", 'x')},
                .added = {CreateMappedPart("a", "new", 'y'), CreateMappedPart("b", "new", 'x')}};
  change.header.set_is_relocation(true);
  std::string bytes;
  AppendField(pb::Segment::kChangesFieldNumber, change, bytes);
  EXPECT_LT(bytes.size(), 3200);

  pb::Segment segment;
  ASSERT_TRUE(segment.ParseFromString(bytes));
  ASSERT_TRUE(ExpandSpanMappings(segment).ok());
  ASSERT_EQ(segment.changes(0).added_size(), 2);
  for (const int index : {0, 1}) {
    EXPECT_EQ(segment.changes(0).added(index).SerializeAsString(), change.added[index]->bytes());
  }
}

TEST(SpanMappingTest, RejectsARepeatedOrAnExcessIndex) {
  for (const uint32_t second_index : {0, 2}) {
    pb::Segment segment;
    pb::Change& change = *segment.add_changes();
    change.add_removed();
    change.add_removed();
    change.add_span_mappings();
    change.add_span_mappings()->set_removed_index(second_index);
    EXPECT_EQ(ExpandSpanMappings(segment).code(), StatusCode::kCorrupt);
  }
}

}  // namespace
}  // namespace deed
