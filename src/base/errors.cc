#include "base/errors.h"

#include <cstdio>
#include <cstdlib>

namespace deed {

std::string_view GetCodeName(StatusCode code) {
  switch (code) {
    case StatusCode::kOk:
      return "ok";
    case StatusCode::kInvalidArgument:
      return "invalid_argument";
    case StatusCode::kTooLarge:
      return "too_large";
    case StatusCode::kMissingObject:
      return "missing_object";
    case StatusCode::kNotFound:
      return "not_found";
    case StatusCode::kExpired:
      return "expired";
    case StatusCode::kOperationIdReused:
      return "operation_id_reused";
    case StatusCode::kPreconditionFailed:
      return "precondition_failed";
    case StatusCode::kOverloaded:
      return "overloaded";
    case StatusCode::kUnavailable:
      return "unavailable";
    case StatusCode::kPermissionDenied:
      return "permission_denied";
    case StatusCode::kMisconfigured:
      return "misconfigured";
    case StatusCode::kCorrupt:
      return "corrupt";
    case StatusCode::kUnsupportedFormat:
      return "unsupported_format";
  }
  return "unknown";
}

Status AddContext(const Status& error, std::string_view context) {
  return error.WithMessage(fmt::format("{}: {}", context, error.message()));
}

void AbortOnFailedCheck(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", file, line, condition);
  std::abort();
}

}  // namespace deed
