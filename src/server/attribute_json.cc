#include "server/attribute_json.h"

#include <string>
#include <utility>

#include "base/bytes.h"
#include "base/names.h"

namespace deed {
namespace {

std::optional<std::string> DecodeAttributeValue(const Json& value) {
  if (value.is_string()) {
    return value.get<std::string>();
  }
  const auto hex = value.find("hex");
  return hex != value.end() && hex->is_string() && value.size() == 1
             ? DecodeHex(hex->get<std::string>())
             : std::nullopt;
}

}  // namespace

Json EncodeAttributes(const Attributes& attributes) {
  Json::object_t fields;  // Unlike its operator[], emplace_back does not search them.
  fields.reserve(attributes.size());
  for (const auto& [key, value] : attributes) {
    fields.emplace_back(key, IsValidUtf8(value) ? Json(value) : Json{{"hex", EncodeHex(value)}});
  }
  return fields;
}

std::optional<Attributes> DecodeAttributes(const Json& object) {
  if (!object.is_object()) {
    return std::nullopt;
  }
  Attributes attributes;
  for (const auto& [key, encoded_value] : object.items()) {
    std::optional<std::string> value = DecodeAttributeValue(encoded_value);
    if (!value) {
      return std::nullopt;
    }
    attributes.emplace(key, *std::move(value));
  }
  return attributes;
}

}  // namespace deed
