#pragma once

#include <gmock/gmock.h>

#include "deed/status.h"

namespace deed {

// Matches a Result whose error has `code` and a message that contains `text`.
MATCHER_P2(FailsWith, code, text, "") {
  *result_listener << GetCodeName(arg.code()) << ": " << arg.status().message();
  return arg.code() == code && arg.status().message().contains(text);
}

}  // namespace deed
