#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace deed {

// Writes the same text as FormatCompactJson without a tree, which costs several allocations for
// each value. Keys must need no escapes. An empty key denotes an element of an array, or the root.
class JsonWriter {
 public:
  explicit JsonWriter(size_t expected_bytes) { text_.reserve(expected_bytes); }

  void BeginObject(std::string_view key = {}) { Begin(key, '{'); }
  void EndObject() { text_ += '}'; }
  void BeginArray(std::string_view key) { Begin(key, '['); }
  void EndArray() { text_ += ']'; }

  void AddString(std::string_view key, std::string_view value);
  void AddInteger(std::string_view key, uint64_t value);

  // Returns the text with a line feed.
  std::string TakeLine() && { return std::move(text_ += '\n'); }

 private:
  void Begin(std::string_view key, char bracket);
  void AppendKey(std::string_view key);

  std::string text_;
};

}  // namespace deed
