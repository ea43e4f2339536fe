// The protobuf wire format, for messages whose fields stay serialized.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace deed {

inline uint32_t GetIntegerTag(int field_number) { return static_cast<uint32_t>(field_number) << 3; }
inline uint32_t GetBytesTag(int field_number) { return GetIntegerTag(field_number) | 2; }

namespace internal {

inline constexpr uint8_t kVarintContinuation = 0x80;

inline void AppendVarint(uint64_t value, std::string& output) {
  for (; value >= kVarintContinuation; value >>= 7) {
    output.push_back(static_cast<char>(value | kVarintContinuation));
  }
  output.push_back(static_cast<char>(value));
}

}  // namespace internal

// Appends the tag and the size that precede a string or an embedded message.
inline void AppendFieldHeader(int field_number, size_t size, std::string& output) {
  internal::AppendVarint(GetBytesTag(field_number), output);
  internal::AppendVarint(size, output);
}

inline std::string EncodeFieldHeader(int field_number, size_t size) {
  std::string header;
  AppendFieldHeader(field_number, size, header);
  return header;
}

// Appends the fields of `message`, whose ByteSizeLong has just returned `size`.
inline void AppendWithCachedSizes(const google::protobuf::MessageLite& message, size_t size,
                                  std::string& output) {
  output.resize(output.size() + size);
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(output.data() + output.size() - size));
}

// Appends `message` as an embedded message.
inline void AppendField(int field_number, const google::protobuf::MessageLite& message,
                        std::string& output) {
  const size_t size = message.ByteSizeLong();
  AppendFieldHeader(field_number, size, output);
  AppendWithCachedSizes(message, size, output);
}

// These two omit an empty or zero value, as proto3 does.
inline void AppendBytes(int field_number, std::string_view bytes, std::string& output) {
  if (!bytes.empty()) {
    AppendFieldHeader(field_number, bytes.size(), output);
    output += bytes;
  }
}

inline void AppendInteger(int field_number, uint64_t value, std::string& output) {
  if (value != 0) {
    internal::AppendVarint(GetIntegerTag(field_number), output);
    internal::AppendVarint(value, output);
  }
}

// These enclose the fields of an embedded message. EndField takes the result of BeginField.
inline size_t BeginField(int field_number, std::string& output) {
  AppendFieldHeader(field_number, 0, output);
  return output.size();
}

inline void EndField(size_t start, std::string& output) {
  std::string size;
  internal::AppendVarint(output.size() - start, size);
  output.replace(start - 1, 1, size);
}

// Reads a message that this process serialized; it does not validate. The caller reads all fields
// in the order of their numbers, which are below 16. An absent field reads as empty or zero.
class WireReader {
 public:
  explicit WireReader(std::string_view bytes) : unread_(bytes) {}

  bool IsAtEnd() const { return unread_.empty(); }

  uint64_t ReadInteger(int field_number) {
    if (!IsAtTag(GetIntegerTag(field_number))) {
      return 0;
    }
    unread_.remove_prefix(1);
    return ReadVarint();
  }

  std::string_view ReadBytes(int field_number) {
    if (!IsAtTag(GetBytesTag(field_number))) {
      return {};
    }
    unread_.remove_prefix(1);
    const size_t size = ReadVarint();
    const std::string_view bytes = unread_.substr(0, size);
    unread_.remove_prefix(size);
    return bytes;
  }

  // Returns all elements of a repeated message field, with their tags.
  std::string_view ReadRepeated(int field_number) {
    const std::string_view start = unread_;
    while (IsAtTag(GetBytesTag(field_number))) {
      ReadBytes(field_number);
    }
    return start.substr(0, start.size() - unread_.size());
  }

 private:
  bool IsAtTag(uint32_t tag) const {
    return !unread_.empty() && static_cast<uint8_t>(unread_.front()) == tag;
  }

  uint64_t ReadVarint() {
    uint64_t value = 0;
    for (int shift = 0;; shift += 7) {
      const auto byte = static_cast<uint8_t>(unread_.front());
      unread_.remove_prefix(1);
      value |= static_cast<uint64_t>(byte & ~internal::kVarintContinuation) << shift;
      if (byte < internal::kVarintContinuation) {
        return value;
      }
    }
  }

  std::string_view unread_;
};

}  // namespace deed
