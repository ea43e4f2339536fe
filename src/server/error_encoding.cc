#include "server/error_encoding.h"

namespace deed {

bool IsRequestError(StatusCode code) {
  return code == StatusCode::kInvalidArgument || code == StatusCode::kTooLarge ||
         code == StatusCode::kOperationIdReused;
}

int GetHttpStatus(StatusCode code) {
  switch (code) {
    case StatusCode::kInvalidArgument:
      return 400;
    case StatusCode::kNotFound:
      return 404;
    case StatusCode::kExpired:
      return 410;
    case StatusCode::kPreconditionFailed:
      return 412;
    case StatusCode::kTooLarge:
      return 413;
    case StatusCode::kOperationIdReused:
      return 422;
    default:
      return 503;
  }
}

int GetHttpStatus(const Outcome& outcome) {
  switch (outcome.kind) {
    case OutcomeKind::kCommitted:
      return 200;
    case OutcomeKind::kRefused:
      return 412;
    case OutcomeKind::kUnresolved:
      break;
  }
  return outcome.reason == Reason::kOverloaded ? 503 : 504;
}

Json EncodeError(const Status& error) {
  return {{"error", GetCodeName(error.code())}, {"message", error.message()}};
}

Status DecodeError(const Json& json) {
  const std::string name = GetString(json, "error");
  constexpr int kMaxCodeCount = 64;
  for (int index = 1; index < kMaxCodeCount; ++index) {
    if (const auto code = static_cast<StatusCode>(index); GetCodeName(code) == name) {
      return {code, GetString(json, "message")};
    }
  }
  return {StatusCode::kUnavailable, GetString(json, "message")};
}

}  // namespace deed
