// Varints and length-prefixed strings, with a reader that validates them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "format/wire.h"

namespace deed {

inline void AppendUnsigned(uint64_t value, std::string& output) {
  internal::AppendVarint(value, output);
}

inline void AppendSigned(int64_t value, std::string& output) {
  AppendUnsigned((static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63), output);
}

inline void AppendSized(std::string_view bytes, std::string& output) {
  AppendUnsigned(bytes.size(), output);
  output += bytes;
}

// After a read beyond the end, is_malformed() is true and every read returns zero or nothing.
class ByteDecoder {
 public:
  explicit ByteDecoder(std::string_view bytes) : unread_(bytes) {}

  uint64_t ReadUnsigned() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && !unread_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(unread_.front());
      unread_.remove_prefix(1);
      value |= static_cast<uint64_t>(byte & ~internal::kVarintContinuation) << shift;
      if (byte < internal::kVarintContinuation) {
        return value;
      }
    }
    SetMalformed();
    return 0;
  }

  int64_t ReadSigned() {
    const uint64_t value = ReadUnsigned();
    return static_cast<int64_t>(value >> 1) ^ -static_cast<int64_t>(value & 1);
  }

  std::string_view ReadBytes(uint64_t size) {
    if (size > unread_.size()) {
      SetMalformed();
      return {};
    }
    const std::string_view bytes = unread_.substr(0, size);
    unread_.remove_prefix(size);
    return bytes;
  }

  std::string_view ReadSized() { return ReadBytes(ReadUnsigned()); }

  void SetMalformed() {
    is_malformed_ = true;
    unread_ = {};
  }

  bool IsAtEnd() const { return unread_.empty(); }
  bool is_malformed() const { return is_malformed_; }
  std::string_view unread() const { return unread_; }

 private:
  std::string_view unread_;
  bool is_malformed_ = false;
};

}  // namespace deed
