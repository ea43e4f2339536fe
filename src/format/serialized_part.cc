#include "format/serialized_part.h"

#include <algorithm>
#include <new>

#include "base/errors.h"
#include "format/wire.h"

namespace deed {
namespace {

constexpr size_t kTypicalFieldBytes = 256;
constexpr size_t kTypicalSpanBytes = 48;

SpanFields ReadSpan(std::string_view bytes) {
  WireReader reader(bytes);
  return {.object_id = reader.ReadBytes(pb::Span::kObjectIdFieldNumber),
          .offset = reader.ReadInteger(pb::Span::kOffsetFieldNumber),
          .size = reader.ReadInteger(pb::Span::kSizeFieldNumber),
          .object_size = reader.ReadInteger(pb::Span::kObjectSizeFieldNumber),
          .write_time_ms = reader.ReadInteger(pb::Span::kWriteTimeMsFieldNumber),
          .is_shared = reader.ReadInteger(pb::Span::kIsSharedFieldNumber) != 0,
          .erased_epoch = reader.ReadInteger(pb::Span::kErasedEpochFieldNumber)};
}

void AppendSpan(const SpanFields& span, std::string& output) {
  const size_t start = BeginField(pb::Content::kSpansFieldNumber, output);
  AppendBytes(pb::Span::kObjectIdFieldNumber, span.object_id, output);
  AppendInteger(pb::Span::kOffsetFieldNumber, span.offset, output);
  AppendInteger(pb::Span::kSizeFieldNumber, span.size, output);
  AppendInteger(pb::Span::kObjectSizeFieldNumber, span.object_size, output);
  AppendInteger(pb::Span::kWriteTimeMsFieldNumber, span.write_time_ms, output);
  AppendInteger(pb::Span::kIsSharedFieldNumber, span.is_shared ? 1 : 0, output);
  AppendInteger(pb::Span::kErasedEpochFieldNumber, span.erased_epoch, output);
  EndField(start, output);
}

ContentFields ReadContent(std::string_view bytes) {
  WireReader reader(bytes);
  return {.manifest_id = reader.ReadBytes(pb::Content::kManifestIdFieldNumber),
          .size = reader.ReadInteger(pb::Content::kSizeFieldNumber),
          .files = reader.ReadBytes(pb::Content::kFilesFieldNumber),
          .spans = reader.ReadRepeated(pb::Content::kSpansFieldNumber)};
}

// Reads the name and the version.
PartFields ReadIdentity(WireReader& reader) {
  const std::string_view name = reader.ReadBytes(pb::Part::kNameFieldNumber);
  WireReader version(reader.ReadBytes(pb::Part::kVersionFieldNumber));
  return {
      .name = name,
      .term = version.ReadInteger(pb::Version::kTermFieldNumber),
      .index = version.ReadInteger(pb::Version::kIndexFieldNumber),
      .term_nonce = static_cast<uint32_t>(version.ReadInteger(pb::Version::kTermNonceFieldNumber)),
      .bound_index = version.ReadInteger(pb::Version::kBoundIndexFieldNumber)};
}

// Returns the bytes that precede those of the files.
std::string EncodeHead(const PartFields& fields) {
  std::string head;
  head.reserve(kTypicalFieldBytes);
  AppendBytes(pb::Part::kNameFieldNumber, fields.name, head);
  const size_t version_start = BeginField(pb::Part::kVersionFieldNumber, head);
  AppendInteger(pb::Version::kTermFieldNumber, fields.term, head);
  AppendInteger(pb::Version::kIndexFieldNumber, fields.index, head);
  AppendInteger(pb::Version::kTermNonceFieldNumber, fields.term_nonce, head);
  AppendInteger(pb::Version::kBoundIndexFieldNumber, fields.bound_index, head);
  EndField(version_start, head);
  AppendBytes(pb::Part::kOwnerFieldNumber, fields.owner, head);
  AppendBytes(pb::Part::kOperationIdFieldNumber, fields.operation_id, head);
  AppendInteger(pb::Part::kCommitTimeMsFieldNumber, fields.commit_time_ms, head);

  const ContentFields& content = fields.content;
  const size_t content_start = head.size();
  AppendBytes(pb::Content::kManifestIdFieldNumber, content.manifest_id, head);
  AppendInteger(pb::Content::kSizeFieldNumber, content.size, head);
  if (!content.files.empty()) {
    AppendFieldHeader(pb::Content::kFilesFieldNumber, content.files.size(), head);
  }
  const size_t content_size =
      head.size() - content_start + content.files.size() + content.spans.size();
  head.insert(content_start, EncodeFieldHeader(pb::Part::kContentFieldNumber, content_size));
  return head;
}

}  // namespace

SerializedPart* SerializedPart::Allocate(size_t size) {
  return new (::operator new(sizeof(SerializedPart) + size)) SerializedPart(size);
}

std::string_view SerializedPart::name() const {
  return WireReader(bytes()).ReadBytes(pb::Part::kNameFieldNumber);
}

pb::Version SerializedPart::version() const {
  WireReader reader(bytes());
  const PartFields fields = ReadIdentity(reader);
  pb::Version version;
  version.set_term(fields.term);
  version.set_index(fields.index);
  version.set_term_nonce(fields.term_nonce);
  return version;
}

std::string_view SerializedPart::operation_id() const {
  WireReader reader(bytes());
  ReadIdentity(reader);
  reader.ReadBytes(pb::Part::kOwnerFieldNumber);
  return reader.ReadBytes(pb::Part::kOperationIdFieldNumber);
}

PartFields SerializedPart::GetFields() const {
  WireReader reader(bytes());
  PartFields fields = ReadIdentity(reader);
  fields.owner = reader.ReadBytes(pb::Part::kOwnerFieldNumber);
  fields.operation_id = reader.ReadBytes(pb::Part::kOperationIdFieldNumber);
  fields.commit_time_ms = reader.ReadInteger(pb::Part::kCommitTimeMsFieldNumber);
  fields.content = ReadContent(reader.ReadBytes(pb::Part::kContentFieldNumber));
  fields.attributes = reader.ReadRepeated(pb::Part::kAttributesFieldNumber);
  fields.ttl_ms = reader.ReadInteger(pb::Part::kTtlMsFieldNumber);
  fields.sequence = reader.ReadInteger(pb::Part::kSequenceFieldNumber);
  fields.ttl_delay_ms = reader.ReadInteger(pb::Part::kTtlDelayMsFieldNumber);
  fields.is_ttl_pending = reader.ReadInteger(pb::Part::kIsTtlPendingFieldNumber) != 0;
  return fields;
}

absl::InlinedVector<SpanFields, 2> SerializedPart::GetSpans() const {
  absl::InlinedVector<SpanFields, 2> spans;
  for (WireReader reader(GetFields().content.spans); !reader.IsAtEnd();) {
    spans.push_back(ReadSpan(reader.ReadBytes(pb::Content::kSpansFieldNumber)));
  }
  return spans;
}

pb::Part SerializedPart::Decode() const {
  pb::Part part;
  DEED_CHECK(part.ParseFromArray(bytes().data(), static_cast<int>(size_)));
  return part;
}

pb::Content SerializedPart::DecodeContent() const { return std::move(*Decode().mutable_content()); }

PartPointer SerializePart(const pb::Part& part) {
  SerializedPart* serialized = SerializedPart::Allocate(part.ByteSizeLong());
  part.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(serialized->data()));
  return serialized;
}

PartPointer SerializePart(const PartFields& fields) {
  const std::string head = EncodeHead(fields);
  std::string tail;
  AppendInteger(pb::Part::kTtlMsFieldNumber, fields.ttl_ms, tail);
  AppendInteger(pb::Part::kSequenceFieldNumber, fields.sequence, tail);
  AppendInteger(pb::Part::kTtlDelayMsFieldNumber, fields.ttl_delay_ms, tail);
  AppendInteger(pb::Part::kIsTtlPendingFieldNumber, fields.is_ttl_pending ? 1 : 0, tail);
  const ContentFields& content = fields.content;
  SerializedPart* serialized =
      SerializedPart::Allocate(head.size() + content.files.size() + content.spans.size() +
                               fields.attributes.size() + tail.size());
  char* end = serialized->data();
  for (const std::string_view piece : {std::string_view(head), content.files, content.spans,
                                       fields.attributes, std::string_view(tail)}) {
    end = std::copy(piece.begin(), piece.end(), end);
  }
  return serialized;
}

ContentFields GetContentFields(const pb::Content& content, std::string& span_buffer) {
  span_buffer.clear();
  for (const pb::Span& span : content.spans()) {
    AppendField(pb::Content::kSpansFieldNumber, span, span_buffer);
  }
  return {content.manifest_id(), content.size(), content.files(), span_buffer};
}

PartFields GetFieldsForCopy(const SerializedPart& part, std::string& span_buffer,
                            bool is_snapshot) {
  PartFields fields = part.GetFields();
  span_buffer.clear();
  for (WireReader reader(fields.content.spans); !reader.IsAtEnd();) {
    SpanFields span = ReadSpan(reader.ReadBytes(pb::Content::kSpansFieldNumber));
    if (MayHoldSeveralExtents(span.object_id)) {
      span.write_time_ms = span.write_time_ms == 0 ? fields.commit_time_ms : span.write_time_ms;
      span.is_shared = span.is_shared || is_snapshot;
    }
    AppendSpan(span, span_buffer);
  }
  fields.content.spans = span_buffer;
  return fields;
}

PartPointer SummarizePart(const SerializedPart& part, bool keeps_attributes) {
  PartFields fields = part.GetFields();
  fields.content.files = fields.content.spans = {};
  if (!keeps_attributes) {
    fields.attributes = {};
  }
  return SerializePart(fields);
}

PartPointer LocateSpans(PartPointer part, const ObjectId& object, uint64_t offset) {
  auto spans = part->GetSpans();
  if (std::ranges::none_of(spans, &std::string_view::empty, &SpanFields::object_id)) {
    return part;
  }
  for (SpanFields& span : spans) {
    if (span.object_id.empty()) {
      span.object_id = object.encoded();
      span.offset += offset;
    }
  }
  return ReplaceSpans(*part, spans);
}

PartPointer ReplaceSpans(const SerializedPart& part, std::span<const SpanFields> spans) {
  std::string span_buffer;
  span_buffer.reserve(spans.size() * kTypicalSpanBytes);
  for (const SpanFields& span : spans) {
    AppendSpan(span, span_buffer);
  }
  PartFields fields = part.GetFields();
  fields.content.spans = span_buffer;
  return SerializePart(fields);
}

}  // namespace deed
