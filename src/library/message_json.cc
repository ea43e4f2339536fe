#include "library/message_json.h"

#include "base/bytes.h"
#include "catalog/file_list.h"
#include "catalog/version.h"
#include "deed/operation_id.h"
#include "format/collector.pb.h"
#include "format/ids.h"
#include "format/records.pb.h"
#include "gc/index_root.h"

// NOLINTBEGIN(misc-no-recursion): no stored message type contains itself.
namespace deed {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using Json = nlohmann::ordered_json;

constexpr size_t kOperationIdBytes = 16;

std::string FormatOperationId(std::string_view bytes) {
  return OperationId{CopyBytes<kOperationIdBytes>(bytes)}.ToString();
}

Json EncodeBytes(const std::string& field_name, const std::string& bytes) {
  if (field_name == "object_id" || field_name.ends_with("_bound")) {
    return FormatObjectId(bytes);
  }
  if (field_name == "operation_id" && !bytes.empty()) {
    return FormatOperationId(bytes);
  }
  if (field_name == "operation_ids") {
    Json ids = Json::array();
    for (size_t offset = 0; offset < bytes.size(); offset += kOperationIdBytes) {
      ids.push_back(FormatOperationId(std::string_view(bytes).substr(offset)));
    }
    return ids;
  }
  if (field_name == "files") {
    const Result<pb::FileList> files = DecodeFileList(bytes);
    return files.ok() ? EncodeMessageAsJson(*files)["files"] : Json(EncodeHex(bytes));
  }
  if (field_name == "compressed_receipts" || field_name.ends_with("filter")) {
    return {{"size", bytes.size()}};
  }
  return field_name == "last_key" ? bytes : EncodeHex(bytes);
}

Json EncodeNestedMessage(const Message& message) {
  if (const auto* version = dynamic_cast<const pb::Version*>(&message)) {
    return FormatVersion(*version);
  }
  if (const auto* object = dynamic_cast<const pb::CollectorObject*>(&message)) {
    return GetCollectorKey(*object);
  }
  return EncodeMessageAsJson(message);
}

// `index` selects an element of a repeated field.
Json EncodeValue(const Message& message, const FieldDescriptor* field, int index) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
#define DEED_GET_FIELD(Type)                                                  \
  (field->is_repeated() ? reflection.GetRepeated##Type(message, field, index) \
                        : reflection.Get##Type(message, field))
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return EncodeNestedMessage(DEED_GET_FIELD(Message));
    case FieldDescriptor::CPPTYPE_STRING:
      return field->type() == FieldDescriptor::TYPE_BYTES
                 ? EncodeBytes(field->name(), DEED_GET_FIELD(String))
                 : Json(DEED_GET_FIELD(String));
    case FieldDescriptor::CPPTYPE_UINT64:
      // Ids and digests, which a JSON number cannot hold exactly.
      return field->type() == FieldDescriptor::TYPE_FIXED64
                 ? Json(LogId{DEED_GET_FIELD(UInt64)}.ToString())
                 : Json(DEED_GET_FIELD(UInt64));
    case FieldDescriptor::CPPTYPE_INT64:
      return DEED_GET_FIELD(Int64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return DEED_GET_FIELD(UInt32);
    case FieldDescriptor::CPPTYPE_BOOL:
      return DEED_GET_FIELD(Bool);
    case FieldDescriptor::CPPTYPE_ENUM:
      return DEED_GET_FIELD(Enum)->name();
    default:
      return nullptr;  // No stored message has such a field.
  }
#undef DEED_GET_FIELD
}

}  // namespace

std::string FormatObjectId(std::string_view encoded) {
  const std::optional<ObjectId> id = ObjectId::Decode(encoded);
  return id ? id->ToKey() : EncodeHex(encoded);
}

Json EncodeMessageAsJson(const Message& message) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  Json object = Json::object();
  for (int field_index = 0; field_index < message.GetDescriptor()->field_count(); ++field_index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(field_index);
    if (field->is_repeated()) {
      Json& values = object[field->name()] = Json::array();
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        values.push_back(EncodeValue(message, field, index));
      }
    } else if (!field->has_presence() || reflection.HasField(message, field)) {
      object[field->name()] = EncodeValue(message, field, 0);
    }
  }
  return object;
}

}  // namespace deed
// NOLINTEND(misc-no-recursion)
