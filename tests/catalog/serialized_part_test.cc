// The hand-written wire code of SerializedPart and Change, against protobuf's own.
#include "format/serialized_part.h"

#include <google/protobuf/util/message_differencer.h>
#include <gtest/gtest.h>

#include <random>

#include "format/change.h"

namespace deed {
namespace {

using google::protobuf::util::MessageDifferencer;

class SerializedPartTest : public testing::Test {
 protected:
  // A quarter of the values are zero or empty, and the others need varints of every length.
  uint64_t DrawInteger() { return random_() % 4 == 0 ? 0 : random_() >> (random_() % 64); }
  std::string DrawText() {
    std::string text(DrawInteger() % 300, static_cast<char>('a' + random_() % 26));
    return text;
  }

  pb::Part DrawPart() {
    pb::Part part;
    part.set_name(DrawText());
    part.mutable_version()->set_term(DrawInteger());
    part.mutable_version()->set_index(DrawInteger());
    part.mutable_version()->set_term_nonce(static_cast<uint32_t>(DrawInteger()));
    part.set_owner(DrawText());
    part.set_operation_id(DrawText());
    part.set_commit_time_ms(DrawInteger());
    pb::Content& content = *part.mutable_content();
    content.set_manifest_id(DrawText());
    content.set_size(DrawInteger());
    content.set_files(DrawText());
    for (size_t count = random_() % 4; count > 0; --count) {
      pb::Span& span = *content.add_spans();
      span.set_object_id(DrawText());
      span.set_offset(DrawInteger());
      span.set_size(DrawInteger());
      span.set_object_size(DrawInteger());
      span.set_write_time_ms(DrawInteger());
    }
    for (size_t count = random_() % 3; count > 0; --count) {
      part.add_attributes()->set_key(DrawText());
    }
    return part;
  }

  std::mt19937_64 random_{1};
};

TEST_F(SerializedPartTest, FieldsSerializeToTheBytesOfProtobuf) {
  for (int count = 0; count < 2000; ++count) {
    const pb::Part part = DrawPart();
    const PartPointer serialized = SerializePart(part);
    ASSERT_EQ(serialized->name(), part.name());
    ASSERT_EQ(serialized->version().index(), part.version().index());
    PartFields fields = serialized->GetFields();
    ASSERT_EQ(SerializePart(fields)->bytes(), part.SerializeAsString());
    std::string span_buffer;
    fields.content = GetContentFields(part.content(), span_buffer);
    ASSERT_EQ(SerializePart(fields)->bytes(), part.SerializeAsString());
  }
}

TEST_F(SerializedPartTest, OnlySpansWithoutAnObjectAreLocated) {
  const ObjectId segment = ObjectId::ForSegment({7}, 3);
  for (int count = 0; count < 2000; ++count) {
    pb::Part part = DrawPart();
    const PartPointer located = LocateSpans(SerializePart(part), segment, 1000);
    for (pb::Span& span : *part.mutable_content()->mutable_spans()) {
      if (span.object_id().empty()) {
        span.set_object_id(segment.encoded());
        span.set_offset(span.offset() + 1000);
      }
    }
    ASSERT_EQ(located->bytes(), part.SerializeAsString());
  }
}

TEST_F(SerializedPartTest, UnknownFieldsAreKeptAndSkipped) {
  pb::Part part = DrawPart();
  const std::string known_bytes = part.SerializeAsString();
  // Field 1 as an integer, and field 15.
  ASSERT_TRUE(part.ParseFromString("\x08\x01\x7a\x01x" + known_bytes));
  const PartPointer serialized = SerializePart(part);
  EXPECT_TRUE(MessageDifferencer::Equals(serialized->Decode(), part));
  EXPECT_EQ(SerializePart(serialized->GetFields())->bytes(), known_bytes);
}

TEST_F(SerializedPartTest, ChangeParsesAsItsMessage) {
  pb::Change expected;
  expected.set_namespace_name("table");
  expected.mutable_receipt()->set_message("text");
  Change change{expected};
  for (int count = 0; count < 50; ++count) {
    change.removed.push_back(SerializePart(*expected.add_removed() = DrawPart()));
    change.added.push_back(SerializePart(*expected.add_added() = DrawPart()));
  }
  std::string bytes;
  AppendField(pb::Segment::kChangesFieldNumber, change, bytes);
  pb::Segment segment;
  ASSERT_TRUE(segment.ParseFromString(bytes));
  ASSERT_EQ(segment.changes_size(), 1);
  EXPECT_TRUE(MessageDifferencer::Equals(segment.changes(0), expected));
}

}  // namespace
}  // namespace deed
