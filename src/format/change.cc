#include "format/change.h"

#include <google/protobuf/io/coded_stream.h>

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

}  // namespace

void AppendField(int field_number, const Change& change, std::string& output) {
  const size_t header_size = change.header.ByteSizeLong();
  AppendFieldHeader(field_number,
                    header_size + GetFieldBytes(change.removed) + GetFieldBytes(change.added),
                    output);
  AppendWithCachedSizes(change.header, header_size, output);
  AppendParts(pb::Change::kRemovedFieldNumber, change.removed, output);
  AppendParts(pb::Change::kAddedFieldNumber, change.added, output);
}

}  // namespace deed
