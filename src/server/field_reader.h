#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "deed/part.h"
#include "server/attribute_json.h"
#include "server/json.h"

namespace deed {

// Reads the fields of one object, and keeps the first error for Finish.
class FieldReader {
 public:
  explicit FieldReader(const Json& object) : object_(object) {}

  const Json* Find(std::string_view key, Json::value_t type) {
    known_keys_.push_back(key);
    const auto field = object_.find(key);
    if (field == object_.end() || field->is_null()) {
      return nullptr;
    }
    if (field->type() != type) {
      Fail(key,
           fmt::format("must have type {}, not {}", Json(type).type_name(), field->type_name()));
      return nullptr;
    }
    return &*field;
  }

  std::optional<std::string> ReadOptional(std::string_view key) {
    const Json* field = Find(key, Json::value_t::string);
    if (field == nullptr) {
      return std::nullopt;
    }
    if (field->get_ref<const std::string&>().empty()) {
      Fail(key, "must not be empty");
    }
    return field->get<std::string>();
  }

  std::string ReadRequired(std::string_view key) {
    std::optional<std::string> value = ReadOptional(key);
    if (!value) {
      Fail(key, "is required");
    }
    return std::move(value).value_or("");
  }

  bool ReadFlag(std::string_view key) {
    const Json* field = Find(key, Json::value_t::boolean);
    return field != nullptr && field->get<bool>();
  }

  std::optional<uint64_t> ReadUnsigned(std::string_view key) {
    known_keys_.push_back(key);
    const auto field = object_.find(key);
    if (field == object_.end() || field->is_null()) {
      return std::nullopt;
    }
    if (!field->is_number_unsigned()) {
      Fail(key, "must be an integer from 0 to 2^64 - 1");
      return std::nullopt;
    }
    return field->get<uint64_t>();
  }

  std::vector<std::string> ReadStrings(std::string_view key) {
    const Json* field = Find(key, Json::value_t::array);
    if (field == nullptr) {
      return {};
    }
    if (!std::ranges::all_of(*field, &Json::is_string)) {
      Fail(key, "must contain only strings");
      return {};
    }
    return field->get<std::vector<std::string>>();
  }

  std::optional<Attributes> ReadAttributes() {
    const Json* field = Find("attributes", Json::value_t::object);
    if (field == nullptr) {
      return std::nullopt;
    }
    std::optional<Attributes> attributes = DecodeAttributes(*field);
    if (!attributes) {
      Fail("attributes", R"(must have only strings or {"hex": "..."} as values)");
    }
    return attributes;
  }

  void Fail(std::string_view key, std::string_view problem) {
    if (status_.ok()) {
      status_ = MakeError(StatusCode::kInvalidArgument, "field \"{}\" {}", key, problem);
    }
  }

  const Status& GetStatus() const { return status_; }

  // Reports a field that was not read before any other error, which it probably caused.
  Status Finish() const {
    for (const auto& field : object_.items()) {
      if (std::ranges::find(known_keys_, field.key()) == known_keys_.end()) {
        return MakeError(StatusCode::kInvalidArgument, "unknown field {}; expected one of: {}",
                         QuoteText(field.key()), fmt::join(known_keys_, ", "));
      }
    }
    return status_;
  }

 private:
  const Json& object_;
  std::vector<std::string_view> known_keys_;
  Status status_;
};

}  // namespace deed
