#include "format/unknown_fields.h"

#include "base/errors.h"
#include "format/peer.pb.h"

namespace deed {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

Status CheckOwnFields(const Message& message) {
  const auto& fields = message.GetReflection()->GetUnknownFields(message);
  for (int index = 0; index < fields.field_count(); ++index) {
    const int number = fields.field(index).number();
    if (!message.GetDescriptor()->IsReservedNumber(number)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "field {} of {} is unknown to the receiving node; upgrade deedstore", number,
                       message.GetTypeName());
    }
  }
  return {};
}

// The parser limits the depth of `message`.
Status CheckAllFields(const Message& message) {  // NOLINT(misc-no-recursion)
  DEED_RETURN_IF_ERROR(CheckOwnFields(message));
  const google::protobuf::Descriptor& descriptor = *message.GetDescriptor();
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  for (int field_index = 0; field_index < descriptor.field_count(); ++field_index) {
    const FieldDescriptor* field = descriptor.field(field_index);
    if (field->cpp_type() != FieldDescriptor::CPPTYPE_MESSAGE) {
      continue;
    }
    if (field->is_repeated()) {
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        DEED_RETURN_IF_ERROR(CheckAllFields(reflection.GetRepeatedMessage(message, field, index)));
      }
    } else if (reflection.HasField(message, field)) {
      DEED_RETURN_IF_ERROR(CheckAllFields(reflection.GetMessage(message, field)));
    }
  }
  return {};
}

}  // namespace

Status CheckRequestIsKnown(const pb::Request& request) {
  switch (request.body_case()) {
    case pb::Request::BODY_NOT_SET:  // An unknown body parses as a ping with an unknown field.
      return CheckOwnFields(request);
    case pb::Request::kExecute:
      return CheckAllFields(request.execute());
    case pb::Request::kShard:
      return CheckAllFields(request.shard());
    default:
      return {};
  }
}

}  // namespace deed
