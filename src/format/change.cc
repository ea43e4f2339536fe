#include "format/change.h"

#include <google/protobuf/io/coded_stream.h>

#include <utility>

#include "base/errors.h"
#include "format/wire.h"

namespace deed {
namespace {

size_t GetFieldBytes(const std::vector<PartPointer>& parts) {
  size_t total_size = 0;
  for (const PartPointer& part : parts) {
    const size_t size = part->bytes().size();
    total_size += 1 + google::protobuf::io::CodedOutputStream::VarintSize64(size) + size;
  }
  return total_size;
}

void AppendParts(int field_number, const std::vector<PartPointer>& parts, std::string& output) {
  for (const PartPointer& part : parts) {
    AppendFieldHeader(field_number, part->bytes().size(), output);
    output += part->bytes();
  }
}

bool DiffersOnlyInSpans(const SerializedPart& removed, const SerializedPart& added) {
  return removed.name() == added.name() &&
         ReplaceSpans(removed, added.GetSpans())->bytes() == added.bytes();
}

// Appends the mappings to `output`, and returns the other added parts.
std::vector<PartPointer> AppendSpanMappings(const Change& change, std::string& output) {
  std::vector<PartPointer> other_parts;
  for (size_t index = 0; index < change.added.size(); ++index) {
    const PartPointer& part = change.added[index];
    if (index >= change.removed.size() || !DiffersOnlyInSpans(*change.removed[index], *part)) {
      other_parts.push_back(part);
      continue;
    }
    const size_t start = BeginField(pb::Change::kSpanMappingsFieldNumber, output);
    AppendInteger(pb::SpanMapping::kRemovedIndexFieldNumber, index, output);
    output += part->GetFields().content.spans;
    EndField(start, output);
  }
  return other_parts;
}

void AppendChange(int field_number, const Change& change, const std::vector<PartPointer>& added,
                  std::string_view mappings, std::string& output) {
  const size_t header_size = change.header.ByteSizeLong();
  AppendFieldHeader(
      field_number,
      header_size + GetFieldBytes(change.removed) + GetFieldBytes(added) + mappings.size(), output);
  AppendWithCachedSizes(change.header, header_size, output);
  AppendParts(pb::Change::kRemovedFieldNumber, change.removed, output);
  AppendParts(pb::Change::kAddedFieldNumber, added, output);
  output += mappings;
}

}  // namespace

void AppendField(int field_number, const Change& change, std::string& output) {
  if (!change.header.is_relocation()) {
    AppendChange(field_number, change, change.added, {}, output);
    return;
  }
  std::string mappings;
  const std::vector<PartPointer> added = AppendSpanMappings(change, mappings);
  AppendChange(field_number, change, added, mappings, output);
}

Status ExpandSpanMappings(pb::Segment& segment) {
  for (pb::Change& change : *segment.mutable_changes()) {
    uint64_t min_index = 0;  // So the segment at most doubles.
    for (const pb::SpanMapping& mapping : change.span_mappings()) {
      if (mapping.removed_index() < min_index ||
          std::cmp_greater_equal(mapping.removed_index(), change.removed_size())) {
        return MakeError(StatusCode::kCorrupt, "corrupt record: a span mapping has the index {}",
                         mapping.removed_index());
      }
      min_index = mapping.removed_index() + 1;
      pb::Part& part = *change.add_added() =
          change.removed(static_cast<int>(mapping.removed_index()));
      *part.mutable_content()->mutable_spans() = mapping.spans();
    }
    change.clear_span_mappings();
  }
  return {};
}

}  // namespace deed
