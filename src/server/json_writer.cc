#include "server/json_writer.h"

#include <algorithm>

#include "server/json.h"

namespace deed {

void JsonWriter::AddString(std::string_view key, std::string_view value) {
  AppendKey(key);
  const auto needs_no_escape = [](char character) {
    return character >= ' ' && character <= '~' && character != '"' && character != '\\';
  };
  if (std::ranges::all_of(value, needs_no_escape)) {
    text_ += '"';
    text_ += value;
    text_ += '"';
  } else {
    text_ += FormatCompactJson(value);
  }
}

void JsonWriter::AddInteger(std::string_view key, uint64_t value) {
  AppendKey(key);
  text_ += std::to_string(value);
}

void JsonWriter::Begin(std::string_view key, char bracket) {
  AppendKey(key);
  text_ += bracket;
}

void JsonWriter::AppendKey(std::string_view key) {
  if (!text_.empty() && text_.back() != '{' && text_.back() != '[') {
    text_ += ',';
  }
  if (!key.empty()) {
    text_ += '"';
    text_ += key;
    text_ += "\":";
  }
}

}  // namespace deed
