#pragma once

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/message_lite.h>

#include <array>
#include <cstdint>
#include <string>

namespace deed {

// Returns the protobuf tag and size that precede a string or an embedded message. It lets bytes
// that are already serialized become a field without being parsed.
inline std::string EncodeFieldHeader(int field_number, size_t size) {
  using google::protobuf::io::CodedOutputStream;
  constexpr uint32_t kLengthDelimitedType = 2;
  std::array<uint8_t, 16> header{};
  uint8_t* end = CodedOutputStream::WriteTagToArray(
      static_cast<uint32_t>(field_number) << 3 | kLengthDelimitedType, header.data());
  return {header.data(), CodedOutputStream::WriteVarint64ToArray(size, end)};
}

// Appends `message` as an embedded message.
inline void AppendField(int field_number, const google::protobuf::MessageLite& message,
                        std::string& output) {
  const size_t size = message.ByteSizeLong();
  output += EncodeFieldHeader(field_number, size);
  output.resize(output.size() + size);
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(output.data() + output.size() - size));
}

}  // namespace deed
