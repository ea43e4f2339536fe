// Construction and propagation of Status values, and assertions on invariants.
#pragma once

#include <fmt/core.h>

#include <string_view>
#include <utility>

#include "deed/status.h"

namespace deed {

template <typename... Arguments>
[[gnu::cold, gnu::noinline]] Status MakeError(StatusCode code,
                                              fmt::format_string<Arguments...> format,
                                              Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Returns `error` with "context: " before its message.
[[gnu::cold]] Status AddContext(const Status& error, std::string_view context);

// Returns true if the same request may succeed later.
inline bool IsTransient(StatusCode code) {
  return code == StatusCode::kUnavailable || code == StatusCode::kOverloaded;
}

[[noreturn]] void AbortOnFailedCheck(const char* condition, const char* file, int line);

}  // namespace deed

// Aborts the process if an invariant does not hold, in every build type. Not for input validation.
#define DEED_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::deed::AbortOnFailedCheck(#condition, __FILE__, __LINE__))

#define DEED_CONCATENATE_TOKENS(a, b) a##b
#define DEED_CONCATENATE(a, b) DEED_CONCATENATE_TOKENS(a, b)

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define DEED_PROPAGATE_STATUS(return_keyword, ...)                                  \
  if (::deed::Status deed_status = (__VA_ARGS__); !deed_status.ok()) [[unlikely]] { \
    return_keyword deed_status;                                                     \
  }                                                                                 \
  static_assert(true)

#define DEED_PROPAGATE_RESULT(return_keyword, result, target, ...) \
  auto result = (__VA_ARGS__);                                     \
  if (!result.ok()) [[unlikely]] {                                 \
    return_keyword result.status();                                \
  }                                                                \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

#define DEED_RETURN_IF_ERROR(...) DEED_PROPAGATE_STATUS(return, __VA_ARGS__)
#define DEED_CO_RETURN_IF_ERROR(...) DEED_PROPAGATE_STATUS(co_return, __VA_ARGS__)
#define DEED_ASSIGN_OR_RETURN(target, ...) \
  DEED_PROPAGATE_RESULT(return, DEED_CONCATENATE(deed_result_, __LINE__), target, __VA_ARGS__)
#define DEED_CO_ASSIGN_OR_RETURN(target, ...) \
  DEED_PROPAGATE_RESULT(co_return, DEED_CONCATENATE(deed_result_, __LINE__), target, __VA_ARGS__)
