// Validators for the options of a program. Every numeric option needs one, because CLI11 alone
// reads "" as 0 and "010" as 8.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <limits>
#include <string>

#include "base/numbers.h"

namespace deed {

// Replaces `text` with the digits of `value`, and returns an empty string, or returns the error.
inline std::string RewriteArgument(const Result<uint64_t>& value, std::string& text) {
  if (value.ok()) {
    text = std::to_string(*value);
  }
  return value.status().message();
}

// Pass it to Option::transform, since Option::check would discard the rewritten argument.
inline CLI::Validator RequireInteger(uint64_t min_value = 0,
                                     uint64_t max_value = std::numeric_limits<uint64_t>::max()) {
  return {[=](std::string& text) {
            return RewriteArgument(ParseInteger(text, min_value, max_value), text);
          },
          ""};
}

// Pass it to Option::transform too.
inline CLI::Validator RequireByteCount(uint64_t min_bytes = 0,
                                       uint64_t max_bytes = std::numeric_limits<int64_t>::max()) {
  return {[=](std::string& text) {
            return RewriteArgument(ParseByteCount(text, min_bytes, max_bytes), text);
          },
          ""};
}

inline CLI::Validator RequireDecimal(double min_value, double max_value) {
  return {[=](const std::string& text) -> std::string {
            return ParseDecimal(text, min_value, max_value).status().message();
          },
          ""};
}

// Keeps an unset shell variable from selecting an option's default.
inline CLI::Validator RequireNonEmpty() {
  return {[](const std::string& text) { return text.empty() ? "must not be empty" : ""; }, ""};
}

// Makes `positional`, a vector, take all further arguments as they are. By default, CLI11 splits an
// argument of the form "[a,b]".
inline CLI::Option* TakeLiteralArguments(CLI::Option* positional) {
  return positional
      ->expected(CLI::detail::expected_max_vector_size, CLI::detail::expected_max_vector_size)
      ->allow_extra_args(false)
      ->take_all()
      ->option_text("TEXT ...");
}

}  // namespace deed
