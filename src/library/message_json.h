#pragma once

#include <google/protobuf/message.h>

#include <nlohmann/json.hpp>

namespace deed {

// Returns a stored message with all its fields. Ids appear as in keys and API replies, nested
// encodings are decoded, and other bytes are hexadecimal.
nlohmann::ordered_json EncodeMessageAsJson(const google::protobuf::Message& message);

// Returns the key of an encoded ObjectId, or hexadecimal for any other bytes.
std::string FormatObjectId(std::string_view encoded);

}  // namespace deed
